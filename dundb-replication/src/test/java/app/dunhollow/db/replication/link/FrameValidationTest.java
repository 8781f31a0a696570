package app.dunhollow.db.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.replication.link.wire.LinkFrame;
import app.dunhollow.db.replication.link.wire.LinkSegment;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameValidationTest extends LinkFixture {
  private static final LinkSegment OPEN =
      LinkSegment.newBuilder().setStreamId(7).setOpen(true).setEndOfMessage(true).build();

  private final List<String> closeReasons = new ArrayList<>();

  @Test
  void unknownVersionIsNamedInTheCloseReason() {
    dialServer(ByteString.fromHex("02"));

    assertClosedWith("Unsupported link frame version 2, expected 1");
  }

  @Test
  void malformedFrameClosesTheConnectionAndItsStreams() {
    dialServer(encodeSegment(OPEN)).sendFrame(ByteString.fromHex("010aff"));

    assertClosedWith("Malformed link frame");
    assertThat(server.accepted.get(0).closeReason).contains("Malformed link frame");
  }

  @Test
  void secondOpenOfOneStreamClosesTheConnection() {
    dialServer(encodeSegment(OPEN)).sendFrame(encodeSegment(OPEN));

    assertClosedWith("Stream is already open: streamId=7");
  }

  @Test
  void oversizedUnauthorizedMessageClosesTheConnection() {
    sendUnauthorizedData(false);

    assertClosedWith("Message exceeds the limit of 524288 bytes");
  }

  @Test
  void dataBeyondTheCreditClosesTheConnection() {
    sendUnauthorizedData(true);

    assertClosedWith("Data sent without credit");
    assertThat(server.accepted.get(0).messages).hasSize(11);
  }

  @Test
  void replayedFirstFrameIsNotAcceptedAndLeavesTheOriginalOpen() {
    server.network.followPeerHeartbeats();
    LinkFrame confirmation = LinkFrame.newBuilder().setRequestsSlowHeartbeats(true).build();
    dialServer(encodeSegment(OPEN)).sendFrame(FrameCodec.encodeFrame(confirmation));
    dialServer(encodeSegment(OPEN));

    assertThat(server.accepted).map(RecordingListener::isClosed).containsExactly(false);
  }

  private void sendUnauthorizedData(boolean endOfMessage) {
    server.authorizing = false;
    Connection connection = dialServer(encodeSegment(OPEN));
    server.accepted.get(0).releasing = false;
    LinkSegment.Builder data = LinkSegment.newBuilder().setStreamId(7);
    data.setData(generateBytes(50_000)).setEndOfMessage(endOfMessage);
    Collections.nCopies(20, encodeSegment(data.build())).forEach(connection::sendFrame);
  }

  private void assertClosedWith(String expectedReason) {
    scheduler.advanceTime(1_800);
    assertThat(String.join("", closeReasons)).contains(expectedReason);
    assertThat(server.transport.getConnectionCount()).isZero();
  }

  private static ByteString encodeSegment(LinkSegment segment) {
    return FrameCodec.encodeFrame(LinkFrame.newBuilder().addSegments(segment).build());
  }

  private Connection dialServer(ByteString firstFrame) {
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void onOpen() {}

          @Override
          public void onFrame(ByteString frame) {
            try {
              closeReasons.add(FrameCodec.decodeFrame(frame).getCloseReason());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }

          @Override
          public void onWritable() {}

          @Override
          public void onClose(String reason) {}
        };
    Connection connection =
        client.transport.dial(
            server.transport.getId(), Address.parse("server:1"), () -> firstFrame, listener);
    scheduler.advanceTime(3_600);
    return connection;
  }
}
