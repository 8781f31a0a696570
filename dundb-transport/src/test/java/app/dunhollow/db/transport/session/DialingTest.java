package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.transport.packet.Protocol;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DialingTest extends SlowLinkFixture {
  private static final String RELAY = "relay+tcp://relay:1";

  @ParameterizedTest
  @CsvSource({"NORMAL, 12000", "LOW, 5000"})
  void firstAttemptAllowsASmallAnswerInOneRoundTrip(DialPriority priority, int byteCount) {
    serve(generateBytes(byteCount));

    RecordedStream opened = client.open(server.transport.getEndpoint(), priority, () -> REPLY);

    waitUntil(() -> opened.receivedBytes == byteCount, ROUND_TRIP_MILLIS + 100);
  }

  @ParameterizedTest
  @CsvSource({
    "DATAGRAM, NORMAL, 1800",
    "DATAGRAM, BULK, 1800",
    "STREAM, BULK, 3600",
    "STREAM, NORMAL, 3850"
  })
  void overlappingAttemptsAreAcceptedOnce(
      Protocol protocol, DialPriority priority, long limitMillis) {
    selectProtocol(protocol);
    RecordedStream opened = client.open(server.transport.getEndpoint(), priority, () -> REPLY);

    waitUntil(opened::isAnswered, limitMillis);
    scheduler.advanceTime(15_000);

    assertThat(client.transport.getDialCount()).isGreaterThan(1);
    assertThat(server.accepted).map(accepted -> accepted.opening).containsExactly(REPLY);
    assertThat(opened.messages).containsExactly(REPLY);
    assertThat(opened.closeReason).isNull();
    assertThat(client.transport.getSocketCount()).isOne();
  }

  @Test
  void streamsInBothDirectionsShareOneSession() {
    client.onAccept = server.onAccept;
    connectClient();
    RecordedStream forward = client.open(server);
    RecordedStream backward = server.open(client);

    waitUntil(() -> forward.isAnswered() && backward.isAnswered(), ROUND_TRIP_MILLIS);

    assertThat(server.transport.getDialCount()).isZero();
    assertThat(client.network.countSessions()).isOne();
  }

  @Test
  void simultaneousDialsKeepTheirStreamsAndConvergeOnOneSession() {
    TestPeer peer = addServer("peer:1");
    List<RecordedStream> first = List.of(peer.open(server), server.open(peer));
    scheduler.advanceTime(60_000);
    assertThat(first).allMatch(opened -> opened.messages.size() == 1 && !opened.isClosed());

    List<RecordedStream> second = List.of(peer.open(server), server.open(peer));
    first.forEach(opened -> opened.stream.close());
    scheduler.advanceTime(20_000);

    assertThat(second).allMatch(opened -> opened.messages.size() == 1 && !opened.isClosed());
    assertThat(peer.network.countSessions()).isOne();
  }

  @Test
  void clonesStayConnectedAtTheSameTime() {
    RecordedStream original = connectClient();
    RecordedStream clone = new TestPeer(this, client.identity, List.of()).open(server);

    scheduler.advanceTime(60_000);

    assertThat(List.of(original, clone))
        .allMatch(opened -> opened.messages.size() == 1 && !opened.isClosed());
  }

  @ParameterizedTest
  @CsvSource({"tcp://peer:1, 2800", "wss://peer, 4600"})
  void dialingContinuesThroughAnHourLongPartition(String address, long limitMillis) {
    TestPeer peer = addServer(address);
    virtualNetwork.isolateMachine(client.transport);
    RecordedStream opened = client.open(peer);
    scheduler.advanceTime(3_600_000);
    // One attempt a second, each with a timeout of 15 s.
    assertThat(client.transport.getSocketCount()).isLessThanOrEqualTo(16);

    virtualNetwork.healAllLinks();

    waitUntil(opened::isAnswered, limitMillis);
  }

  @Test
  void lowPriorityPeersShareOneRate() {
    virtualNetwork.setDefaultDelayMillis(50);
    List<RecordedStream> streams = openCutStreams(50, DialPriority.LOW, "ws://peer");
    scheduler.advanceTime(60_000);
    assertThat(client.transport.getDialCount()).isBetween(13L * 60, 15L * 60);

    virtualNetwork.healAllLinks();

    waitUntil(() -> streams.stream().allMatch(RecordedStream::isAnswered), 50 * 70 + 200);
  }

  @Test
  void machineCutOffFromFortyPeersLimitsItsSocketsAndHealsThroughEitherRelay() {
    List<RecordedStream> streams =
        openCutStreams(40, DialPriority.NORMAL, RELAY, "relay+tcp://working:1");
    scheduler.advanceTime(60_000);
    assertThat(client.transport.getSocketCount()).isBetween(40, 7 * 40);

    virtualNetwork.setRelayRunning(new Address(RELAY), false);
    virtualNetwork.healAllLinks();

    waitUntil(() -> streams.stream().allMatch(RecordedStream::isAnswered), 5_600);
  }

  @Test
  void refusalIsReportedOnceAndDialingContinues() {
    server.transport.killProcess();
    RecordedStream opened = client.open(server);
    scheduler.advanceTime(10_000);
    assertThat(opened.dialFailures).hasSize(1);

    server.start();

    waitUntil(opened::isAnswered, 4_600);
    assertThat(server.accepted).hasSize(1);
  }

  @Test
  void closingThePendingStreamStopsDialing() {
    RecordedStream opened = openCutStreams(1, DialPriority.NORMAL, "peer:1").get(0);
    scheduler.advanceTime(3_000);

    opened.stream.close();
    long dialCount = client.transport.getDialCount();
    scheduler.advanceTime(10_000);

    assertThat(client.transport.getDialCount()).isEqualTo(dialCount);
    assertThat(client.transport.getSocketCount()).isZero();
  }

  @Test
  void incomingSessionSatisfiesPendingStream() {
    TestPeer peer = addServer("peer:1");
    peer.transport.setDirectlyReachable(false);
    RecordedStream pending = server.open(peer);

    peer.open(server);

    waitUntil(pending::isAnswered, 8_000);
    assertThat(server.transport.getSocketCount()).isLessThanOrEqualTo(1);
  }

  @Test
  void oneWayAttemptNeitherSatisfiesPendingStreamsNorBlocksLaterAttempts() {
    client.onAccept = server.onAccept;
    getLink(server, client).cut();
    RecordedStream pending = server.open(client);
    RecordedStream opened = client.open(server);
    scheduler.advanceTime(6_000);
    assertThat(server.accepted).isNotEmpty();
    assertThat(pending.connected).isFalse();

    virtualNetwork.healAllLinks();

    waitUntil(() -> opened.isAnswered() && pending.isAnswered(), 6_400);
    assertThat(server.accepted).map(RecordedStream::isClosed).containsExactly(true, false);
  }

  @Test
  void directAddressWinsAgainstAnEquallyFastRelay() {
    RecordedStream opened = client.open(addServer(RELAY, "peer:1"));
    scheduler.advanceTime(10_000);

    assertStreamNeedsNoRelay(opened);
  }

  @Test
  void sessionThatLostItsFirstDatagramMovesToUdpAtOnce() {
    virtualNetwork.setDefaultDelayMillis(50);
    getLink(client, server).blockDatagramsAfter(0);
    RecordedStream opened = client.open(server);
    scheduler.advanceTime(100);
    getLink(client, server).blockDatagramsAfter(Long.MAX_VALUE);
    waitUntil(opened::isAnswered, 400);
    assertThat(server.transport.getSocketCount()).isOne();

    // The connection stays on standby for 5 s.
    waitUntil(() -> server.transport.getSocketCount() == 0, 5_100);
    assertThat(opened.isClosed()).isFalse();
  }

  @Test
  void relayedSessionMovesToADirectPath() {
    TestPeer peer = addServer(RELAY, "peer:1");
    peer.transport.setDirectlyReachable(false);
    RecordedStream opened = client.open(peer);
    scheduler.advanceTime(10_000);

    peer.transport.setDirectlyReachable(true);
    scheduler.advanceTime(50_000);

    assertStreamNeedsNoRelay(opened);
  }

  @Test
  void attemptsOverTlsAreNotCancelledEarlyWhileManyPeersAreUnreachable() {
    // At this delay, two round trips last as long as the four of TLS and WebSocket at 900 ms.
    virtualNetwork.setDefaultDelayMillis(1_800);
    List<RecordedStream> streams = openCutStreams(12, DialPriority.NORMAL, "wss://peer");
    scheduler.advanceTime(32_000);

    virtualNetwork.healAllLinks();

    waitUntil(() -> streams.stream().allMatch(RecordedStream::isAnswered), 1_000 + 7_200);
  }

  @Test
  void discoveredAddressIsDialedAtOnce() {
    RecordedStream opened =
        client.open(
            new Endpoint(server.identity.getId(), List.of()), DialPriority.HIGH, () -> REPLY);
    scheduler.advanceTime(5_100);
    assertThat(opened.dialFailures).hasSize(1);

    client.network.addDiscoveredAddress(server.identity.getId(), Address.parse("server:1"));

    waitUntil(opened::isAnswered, ROUND_TRIP_MILLIS);
  }

  @Test
  void backgroundModeBacksOffUntilTheNetworkChanges() {
    client.network.setForeground(false);
    virtualNetwork.isolateMachine(client.transport);
    RecordedStream opened = client.open(server);
    scheduler.advanceTime(3_600_000);
    assertThat(client.transport.getDialCount()).isBetween(12L, 35L);
    assertThat(countPackets()).isBetween(12L, 35L);

    virtualNetwork.healAllLinks();
    client.network.notifyNetworkChanged();

    waitUntil(opened::isAnswered, ROUND_TRIP_MILLIS);
  }

  @Test
  void closingTheNetworkEndsOpenPendingAndLaterStreams() {
    RecordedStream open = connectClient();
    RecordedStream pending = client.open(addServer("other:1"));

    client.network.close();
    RecordedStream later = client.open(server);
    scheduler.advanceTime(900);

    assertThat(List.of(open, pending, later, getAccepted())).allMatch(RecordedStream::isClosed);
    assertThat(client.transport.getSocketCount()).isZero();
  }

  @Test
  void firstAnswerAfterACutRepeatsEveryDialAtOnce() {
    virtualNetwork.setDefaultDelayMillis(50);
    RecordedStream first = openCutStreams(1, DialPriority.NORMAL, "first:1").get(0);
    scheduler.advanceTime(500);
    RecordedStream second = openCutStreams(1, DialPriority.NORMAL, "second:1").get(0);
    scheduler.advanceTime(10_200);

    virtualNetwork.healAllLinks();

    waitUntil(first::isAnswered, 400);
    waitUntil(second::isAnswered, 100);
  }

  private void assertStreamNeedsNoRelay(RecordedStream opened) {
    virtualNetwork.setRelayRunning(new Address(RELAY), false);
    long dialCount = client.transport.getDialCount();
    scheduler.advanceTime(30_000);

    assertThat(client.transport.getDialCount()).isEqualTo(dialCount);
    assertThat(opened.messages).hasSize(1);
    assertThat(opened.suspicionCount).isZero();
    assertThat(opened.closeReason).isNull();
  }

  private List<RecordedStream> openCutStreams(
      int peerCount, DialPriority priority, String... addresses) {
    List<RecordedStream> streams = new ArrayList<>();
    for (int index = 0; index < peerCount; index++) {
      TestPeer peer = addServer(addresses);
      virtualNetwork.cutLinks(client.transport, peer.transport);
      streams.add(client.open(peer.transport.getEndpoint(), priority, () -> REPLY));
    }
    return streams;
  }
}
