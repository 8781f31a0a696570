package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.virtual.Impairments;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A device with an uplink of 5 Mbit/s forwards each small message to many peers. */
class FanOutTest extends SessionFixture {
  private static final int PEER_COUNT = 30;
  private static final int UPLINK_BYTES_PER_SECOND = 625_000;
  private static final ByteString MESSAGE = Bytes.wrap(new byte[2_000]);

  private final List<TestPeer> receivingPeers = new ArrayList<>();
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
      TestPeer peer = addPeer();
      peer.transport.setPublicHost("relay");
      getLink(server, peer).setImpairments(new Impairments(0.03, 1, 0, 0));
      receivingPeers.add(peer);
      receivers.add(peer.open(server));
    }
    scheduler.advanceTime(3_000);
  }

  @Test
  void repairSymbolsDoNotOverloadAnUplinkThatTheMessagesFit() {
    long byteCount = sendMessages(0.7, 4_000);

    waitUntilReceived(byteCount, 3_000);
    assertThat(virtualNetwork.getByteCount()).isLessThan(PEER_COUNT * byteCount * 3 / 2);
  }

  @Test
  void messagesThatFitALosslessUplinkArriveWithinOneRoundTrip() {
    receivingPeers.forEach(
        peer -> getLink(server, peer).setImpairments(new Impairments(0, 1, 0, 0)));

    waitUntilReceived(sendMessages(0.7, 6_000), 1_000);
  }

  @Test
  void overloadedUplinkKeepsDeliveringAtItsRate() {
    long byteCount = sendMessages(1.5, 6_000);

    // With their headers and their delay, the messages alone need 4.5 s more.
    waitUntilReceived(byteCount, 7_000);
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
