package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.virtual.Impairments;
import app.dunhollow.db.transport.virtual.VirtualLink;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What repair symbols and repeated segments add to the data. */
class RepetitionCostTest extends SessionFixture {
  private static final ByteString MESSAGE = Bytes.wrap(new byte[420]);

  private final List<RecordedStream> receivers = new ArrayList<>();

  RepetitionCostTest() {
    super(1);
    virtualNetwork.setDefaultDelayMillis(900);
  }

  @Test
  void steadyFanOutGetsFewSymbols() {
    List<VirtualLink> links = connectPeers(6, 0.03);

    assertThat(measureOverhead(links, 200, 600)).isLessThan(1.4);
  }

  @Test
  void fastFanOutRestoresMostLossesBeforeTheirRetransmission() {
    List<VirtualLink> links = connectPeers(6, 0.03);
    measureOverhead(links, 50, 400);
    long backlogCount = 0;

    for (int index = 1; index <= 1_000; index++) {
      measureOverhead(links, 50, 1);
      backlogCount += 400 + index - receivers.get(index % 6).messages.size();
    }

    // The mean delay by Little's law. Retransmissions alone give 1,420 ms.
    assertThat(backlogCount / 1_000.0 * 50).isLessThan(1_250);
  }

  @Test
  void onlySessionAndRareFanOutKeepTheirSymbols() {
    List<VirtualLink> links = new ArrayList<>(connectPeers(1, 0.03));
    assertThat(measureOverhead(links, 200, 100)).isGreaterThan(2.0);

    links.addAll(connectPeers(5, 0.03));
    assertThat(measureOverhead(links, 20_000, 10)).isGreaterThan(2.0);
  }

  @Test
  void smallMessagesShowThatAPathLosesNothing() {
    virtualNetwork.setDefaultDelayMillis(150);
    List<VirtualLink> links = connectPeers(1, 0);
    measureOverhead(links, 200, 1_500);

    assertThat(measureOverhead(links, 200, 100)).isLessThan(1.2);
  }

  @Test
  void connectionsThatShareAnUplinkRepeatLittle() {
    virtualNetwork.blockDatagrams();
    virtualNetwork.emulateSlowStart(14_000);
    server.transport.getUplink().setBytesPerSecond(375_000);
    serve(Bytes.wrap(new byte[150_000]));
    List<RecordedStream> streams = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      TestPeer peer = addPeer();
      virtualNetwork.setDelayMillis(peer.transport, server.transport, 50 + random.nextInt(850));
      streams.add(request(peer));
      scheduler.advanceTime(200);
    }

    waitUntil(() -> streams.stream().allMatch(stream -> stream.receivedBytes == 150_000), 60_000);

    assertThat(virtualNetwork.getByteCount() / (60 * 150_000.0)).isLessThan(1.45);
  }

  private List<VirtualLink> connectPeers(int count, double lossRate) {
    List<VirtualLink> links = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      TestPeer peer = addPeer();
      links.add(getLink(server, peer));
      links.get(index).setImpairments(new Impairments(lossRate, 1, 0, 0));
      receivers.add(peer.open(server));
    }
    scheduler.advanceTime(10_000);
    return links;
  }

  /** Sends {@code count} messages to each peer, and returns the links' bytes over their size. */
  private double measureOverhead(List<VirtualLink> links, long intervalMillis, int count) {
    long initialBytes = links.stream().mapToLong(VirtualLink::getByteCount).sum();
    for (int index = 0; index < count; index++) {
      server.accepted.forEach(accepted -> accepted.stream.sendMessage(MESSAGE));
      scheduler.advanceTime(intervalMillis);
    }
    long sentBytes = links.stream().mapToLong(VirtualLink::getByteCount).sum() - initialBytes;
    return (double) sentBytes / links.size() / count / MESSAGE.size();
  }
}
