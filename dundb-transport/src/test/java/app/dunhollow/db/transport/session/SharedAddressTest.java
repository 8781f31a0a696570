package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.virtual.Bottleneck;
import app.dunhollow.db.transport.virtual.Impairments;
import app.dunhollow.db.transport.virtual.VirtualLink;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedAddressTest {
  private static final int TRANSFER_BYTES = 500_000;

  /** 40 transfers fill the link for 1.1 s, and with equal shares none would end before 1 s. */
  @ParameterizedTest
  @CsvSource({"true, 20, 40, 1000000", "false, 3, 30, 300000"})
  void slowSharedLinkIsFilledButNotOverloaded(boolean fromHost, int megabits, int count, int size) {
    SessionFixture fixture = new SessionFixture(1);
    if (fromHost) {
      fixture.server.network.followPeerModes();
    }
    fixture.serve(Bytes.wrap(new byte[size]));
    fixture.server.transport.getUplink().setBytesPerSecond(megabits * 125_000L);
    fixture.server.transport.getUplink().setQueueMillis(100);
    List<RecordedStream> streams = new ArrayList<>();
    List<VirtualLink> links = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      TestPeer peer = fixture.addPeer();
      peer.transport.setPublicHost("school or relay");
      fixture.virtualNetwork.setDelayMillis(
          peer.transport, fixture.server.transport, 50 + fixture.random.nextInt(850));
      links.add(fixture.getLink(fixture.server, peer));
      streams.add(fixture.request(peer));
      fixture.scheduler.advanceTime(fromHost ? 20 : 100);
    }

    long floorMillis = (long) count * size / (megabits * 125L);
    fixture.waitUntil(
        () -> streams.stream().allMatch(stream -> stream.receivedBytes == size),
        floorMillis + 7_000);

    assertThat(links.stream().mapToLong(VirtualLink::getByteCount).sum())
        .isLessThan(7L * count * size / 4);
  }

  /** The first flights exceed the link thirty times, which says nothing about its rate. */
  @Test
  void rateFallsToThatOfAVerySlowLink() {
    SessionFixture fixture = new SessionFixture(1);
    fixture.server.transport.getUplink().setBytesPerSecond(125_000);
    fixture.server.transport.getUplink().setQueueMillis(100);

    long sentBytes = downloadFromHost(fixture, 100, 50_000, Impairments.NONE, 60_000);

    assertThat(sentBytes).isLessThan(3 * 100 * 50_000);
  }

  @Test
  void randomLossDoesNotThrottleAFewTransfersOfAHost() {
    downloadFromHost(new SessionFixture(1), 8, 1_370_000, new Impairments(0.22, 1, 0, 0), 5_000);
  }

  /** Returns the bytes that the host has sent. */
  private static long downloadFromHost(
      SessionFixture fixture, int count, int size, Impairments impairments, long timeoutMillis) {
    fixture.server.network.followPeerModes();
    fixture.serve(Bytes.wrap(new byte[size]));
    List<RecordedStream> streams = new ArrayList<>();
    List<VirtualLink> links = new ArrayList<>();
    List<TestPeer> peers = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      TestPeer peer = fixture.addPeer();
      peers.add(peer);
      peer.transport.setPublicHost("school");
      // A virtual connection has no congestion control.
      peer.packets.blocksConnections = true;
      links.add(fixture.getLink(fixture.server, peer));
      links.get(index).setImpairments(impairments);
      links.get(index).getBottleneck().setBytesPerSecond(2_500_000);
      streams.add(fixture.request(peer));
      fixture.scheduler.advanceTime(10);
    }
    fixture.waitUntil(
        () -> {
          // A joiner dials again if its session was not confirmed in time.
          streams.replaceAll(
              stream ->
                  stream.isClosed() ? fixture.request(peers.get(streams.indexOf(stream))) : stream);
          return streams.stream().allMatch(stream -> stream.receivedBytes == size);
        },
        timeoutMillis);
    return links.stream().mapToLong(VirtualLink::getByteCount).sum();
  }

  @Test
  void transfersToOneAddressEndInTurn() {
    SessionFixture fixture = new SessionFixture(1);
    fixture.server.network.followPeerModes();
    fixture.serve(Bytes.generateRandom(fixture.random, TRANSFER_BYTES));
    Bottleneck uplink = new Bottleneck();
    uplink.setBytesPerSecond(150_000_000 / 8);
    uplink.setQueueMillis(100);
    List<RecordedStream> streams = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      var peer = fixture.addPeer();
      peer.transport.setPublicHost("school");
      fixture.getLink(fixture.server, peer).getBottleneck().setBytesPerSecond(20_000_000 / 8);
      fixture.getLink(fixture.server, peer).addBottleneck(uplink);
      streams.add(fixture.request(peer));
    }

    fixture.scheduler.runUntil(() -> false, 900);
    assertThat(streams)
        .filteredOn(stream -> stream.receivedBytes == TRANSFER_BYTES)
        .hasSizeGreaterThan(12);
    fixture.scheduler.runUntil(() -> false, 1_100);
    assertThat(streams).allMatch(stream -> stream.receivedBytes == TRANSFER_BYTES);
  }
}
