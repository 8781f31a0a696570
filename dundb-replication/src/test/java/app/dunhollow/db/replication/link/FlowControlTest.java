package app.dunhollow.db.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlowControlTest extends LinkFixture {
  @Test
  void firstEightMebibytesNeedNoCredit() {
    server.replies = Collections.nCopies(32, generateBytes(MEBIBYTE / 4));
    RecordingListener opened = client.openStream(server);

    assertWithin(3_600, () -> opened.messages.size() == 32);
  }

  @Test
  void receiverThatStopsReleasingBlocksOnlyItsOwnStream() {
    RecordingListener blocked = connectClient();
    blocked.releasing = false;
    RecordingListener sender = server.accepted.get(0);
    Collections.nCopies(12, generateBytes(MEBIBYTE)).forEach(sender.stream::sendMessage);
    RecordingListener other = connectClient();
    assertThat(blocked.messages).hasSize(1 + 8);
    assertThat(sender.stream.isWritable()).isFalse();
    assertThat(other.messages).hasSize(1);

    blocked.messages.forEach(message -> blocked.stream.releaseBytes(message.size()));

    assertWithin(1_800, () -> blocked.messages.size() == 1 + 12);
    assertThat(sender.writableEventCount).isEqualTo(1);
  }

  @Test
  void smallMessageOvertakesTransferOfAnotherStream() {
    network.getLink(server.transport, client.transport).setBytesPerSecond(MEBIBYTE);
    RecordingListener bulk = connectClient();
    RecordingListener interactive = connectClient();

    server.accepted.get(0).stream.sendMessage(generateBytes(5 * MEBIBYTE));
    server.accepted.get(1).stream.sendMessage(LinkMachine.REPLY);

    assertWithin(1_000, () -> interactive.messages.size() == 2);
    assertThat(bulk.messages).hasSize(1);
  }

  @Test
  void messagesOfEverySizeArriveInOrderBeforeTheClose() {
    ByteString opening = generateBytes(PeerStream.MAX_UNAUTHORIZED_MESSAGE_BYTES);
    RecordingListener opened = client.openStream(server.transport.getEndpoint(), opening);
    List<ByteString> expected = new ArrayList<>();
    for (int size : new int[] {0, 1, 8_191, 8_192, 8_193, PeerStream.MAX_MESSAGE_BYTES, 0, 7}) {
      expected.add(generateBytes(size));
    }
    expected.forEach(opened.stream::sendMessage);
    assertWithin(3_600, () -> opened.connected);
    opened.stream.close();
    scheduler.advanceTime(10_000);

    assertThat(server.accepted.get(0).openingMessage).isEqualTo(opening);
    assertThat(server.accepted.get(0).messages).isEqualTo(expected);
    assertThat(server.accepted.get(0).closeReason).isEqualTo("Stream closed by the peer");
  }

  @Test
  void oversizedOpeningMessageClosesTheStream() {
    RecordingListener opened =
        client.openStream(server.transport.getEndpoint(), generateBytes(MEBIBYTE));
    scheduler.advanceTime(2_000);

    assertThat(opened.closeReason).isEqualTo("Opening message has 1048576 bytes, limit 524288");
  }

  @Test
  void streamCountIsLimitedUntilOneStreamIsAuthorized() {
    server.authorizing = false;
    List<RecordingListener> early = openStreams(1_000);
    assertThat(server.accepted).hasSizeBetween(500, 512);
    assertThat(early).filteredOn(opened -> !opened.isClosed()).hasSameSizeAs(server.accepted);

    server.accepted.get(0).stream.markAuthorized();

    assertThat(openStreams(1_000)).allMatch(opened -> opened.messages.size() == 1);
  }

  private List<RecordingListener> openStreams(int streamCount) {
    List<RecordingListener> streams = new ArrayList<>();
    for (int index = 0; index < streamCount; index++) {
      streams.add(client.openStream(server));
    }
    scheduler.advanceTime(8_000);
    return streams;
  }
}
