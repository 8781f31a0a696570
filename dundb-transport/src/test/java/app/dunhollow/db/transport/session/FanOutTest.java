package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A device with an uplink of 5 Mbit/s forwards each small message to many peers. */
class FanOutTest extends SessionFixture {
  private static final int PEER_COUNT = 30;
  private static final int UPLINK_BYTES_PER_SECOND = 625_000;
  private static final ByteString MESSAGE = Bytes.wrap(new byte[1_000]);

  private final List<RecordedStream> receivers = new ArrayList<>();

  FanOutTest() {
    super(1);
  }

  @BeforeEach
  void connectPeers() {
    virtualNetwork.setDefaultDelayMillis(500);
    server.transport.getUplink().setBytesPerSecond(UPLINK_BYTES_PER_SECOND);
    server.transport.getUplink().setQueueMillis(1_000);
    for (int index = 0; index < PEER_COUNT; index++) {
      receivers.add(addPeer().open(server));
    }
    scheduler.advanceTime(3_000);
  }

  @Test
  void repairSymbolsDoNotOverloadAnUplinkThatTheMessagesFit() {
    long byteCount = sendMessages(0.7, 6_000);

    waitUntilReceived(byteCount, 1_000);
  }

  /** Returns the bytes for each peer. {@code loadFactor} is their rate over the uplink's. */
  private long sendMessages(double loadFactor, long durationMillis) {
    long intervalMillis =
        (long) (1_000.0 * PEER_COUNT * MESSAGE.size() / UPLINK_BYTES_PER_SECOND / loadFactor);
    long messageCount = durationMillis / intervalMillis;
    for (int count = 0; count < messageCount; count++) {
      server.accepted.forEach(accepted -> accepted.stream.sendMessage(MESSAGE));
      scheduler.advanceTime(intervalMillis);
    }
    return messageCount * MESSAGE.size();
  }

  private void waitUntilReceived(long byteCount, long timeoutMillis) {
    waitUntil(
        () -> receivers.stream().allMatch(stream -> stream.receivedBytes == byteCount),
        timeoutMillis);
  }
}
