package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.virtual.VirtualLink;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageTest extends SlowLinkFixture {
  private static final int BACKLOG_BYTES = 30_000;

  @ParameterizedTest
  @CsvSource({"60000, false, 1", "60000, true, 2", "3700000, false, 2"})
  void onlyARecentlyValidatedAddressGetsItsBacklogInOneRoundTrip(
      long outageMillis, boolean newAddress, int expectedRoundTripCount) {
    RecordedStream redialed = redialDuringOutage(outageMillis);
    if (newAddress) {
      client.transport.setPublicHost("another address");
    }

    virtualNetwork.healAllLinks();

    long millis = waitUntil(() -> redialed.receivedBytes == BACKLOG_BYTES, 10_000);
    assertThat(millis / ROUND_TRIP_MILLIS).isEqualTo(expectedRoundTripCount);
  }

  @Test
  void addressThatASessionHasJustMovedToCountsAsValidated() {
    RecordedStream first = connectClient();
    client.transport.setPublicHost("another address");
    virtualNetwork.resetConnections(client.transport, server.transport);
    first.stream.close();
    RecordedStream redialed = redialDuringOutage(60_000);

    virtualNetwork.healAllLinks();

    waitUntil(() -> redialed.receivedBytes == BACKLOG_BYTES, 1_000 + ROUND_TRIP_MILLIS);
  }

  @Test
  void oneValidationAllowsOneUnconfirmedAnswer() {
    redialDuringOutage(60_000);
    VirtualLink uplink = getLink(client, server);
    VirtualLink downlink = getLink(server, client);
    long initialExcessBytes = downlink.getByteCount() - 3 * uplink.getByteCount();

    uplink.heal();
    scheduler.advanceTime(120_000);

    assertThat(server.accepted).hasSizeGreaterThan(10);
    assertThat(downlink.getByteCount() - 3 * uplink.getByteCount() - initialExcessBytes)
        .isLessThanOrEqualTo(48_000);
  }

  @ParameterizedTest
  @CsvSource({"900, true", "50, false"})
  void reconnectOverTcpUsesParallelConnectionsOnlyOnALongPath(
      int delayMillis, boolean expectsParallelConnections) {
    virtualNetwork.setDefaultDelayMillis(delayMillis);
    virtualNetwork.blockDatagrams();
    RecordedStream redialed = redialDuringOutage(60_000);
    int initialSocketCount = server.transport.getSocketCount();

    virtualNetwork.healAllLinks();

    waitUntil(redialed::isAnswered, 10_000);
    scheduler.advanceTime(delayMillis + 500);
    assertThat(server.transport.getSocketCount() - initialSocketCount >= 10)
        .isEqualTo(expectsParallelConnections);
  }

  @Test
  void backlogUsesUdpAlthoughASynIsTheFirstPacketAfterTheOutage() {
    virtualNetwork.setDefaultDelayMillis(50);
    RecordedStream redialed = redialDuringOutage(10_000);
    VirtualLink uplink = getLink(client, server);
    uplink.blockDatagramsAfter(0);
    virtualNetwork.healAllLinks();
    long initialDialCount = client.transport.getDialCount();
    waitUntil(() -> client.transport.getDialCount() > initialDialCount, 10_000);
    scheduler.advanceTime(10);
    uplink.blockDatagramsAfter(Long.MAX_VALUE);
    List<PacketChannel> arrivalChannels = new ArrayList<>();
    client.packets.firewall = arrivalChannels::add;

    waitUntil(() -> redialed.receivedBytes == BACKLOG_BYTES, 200);

    assertThat(arrivalChannels).noneMatch(PacketChannel::isReliable);
  }

  @Test
  void dialOnAReportedNewNetworkGetsItsBacklogInOneRoundTrip() {
    RecordedStream redialed = redialDuringOutage(10_000);
    client.transport.setPublicHost("another address");
    virtualNetwork.healAllLinks();

    client.network.notifyNetworkChanged();

    waitUntil(() -> redialed.receivedBytes == BACKLOG_BYTES, ROUND_TRIP_MILLIS + 10);
  }

  @Test
  void dialIsNotAbandonedWithinItsFirstRoundTripForASessionOfThePeer() {
    TestPeer peer = addServer("peer:1");
    server.open(peer);
    scheduler.advanceTime(ROUND_TRIP_MILLIS * 3 / 2 - 400);

    RecordedStream opened = peer.open(server);

    waitUntil(opened::isAnswered, ROUND_TRIP_MILLIS);
  }

  @Test
  void earlyAnswerSavesMostLowPriorityHandshakes() {
    virtualNetwork.setDefaultDelayMillis(50);
    List<TestPeer> peers = new ArrayList<>();
    List<RecordedStream> streams = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      TestPeer peer = addServer("peer:1");
      peers.add(peer);
      streams.add(client.open(peer.transport.getEndpoint(), DialPriority.LOW, () -> REPLY));
    }

    waitUntil(streams.get(0)::isAnswered, 110);
    streams.subList(0, 39).forEach(opened -> opened.stream.close());

    waitUntil(streams.get(39)::isAnswered, 1_000);
    assertThat(peers).filteredOn(peer -> !peer.accepted.isEmpty()).hasSizeLessThan(10);
  }

  @Test
  void pauseEndsAnUnconfirmedSession() {
    client.open(server);
    waitUntil(() -> !server.accepted.isEmpty(), ROUND_TRIP_MILLIS);
    scheduler.advanceTime(1_000);
    client.transport.powerOff();

    server.threads.pauseFor(15_000);

    waitUntil(getAccepted()::isClosed, 15_100);
  }

  private RecordedStream redialDuringOutage(long outageMillis) {
    RecordedStream first = connectClient();
    virtualNetwork.isolateMachine(client.transport);
    waitUntil(() -> first.suspected, 10_000);
    first.stream.close();
    serve(generateBytes(BACKLOG_BYTES));
    RecordedStream redialed =
        client.open(server.transport.getEndpoint(), DialPriority.HIGH, () -> REPLY);
    scheduler.advanceTime(outageMillis);
    return redialed;
  }
}
