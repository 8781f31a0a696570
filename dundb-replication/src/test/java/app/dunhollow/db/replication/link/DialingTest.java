package app.dunhollow.db.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DialingTest extends LinkFixture {
  private static final String RELAY = "relay+tcp://relay:1";

  @Test
  void replyArrivesAfterTwoRoundTripsAndOverlappingAttemptsAreAcceptedOnce() {
    RecordingListener opened = client.openStream(server);

    assertWithin(3_600, () -> !opened.messages.isEmpty());
    scheduler.advanceTime(20_000);

    assertThat(client.transport.getDialCount()).isGreaterThanOrEqualTo(4);
    assertThat(server.accepted).hasSize(1);
    assertThat(server.accepted.get(0).openingMessage).isEqualTo(LinkMachine.HELLO);
    assertThat(opened.messages).containsExactly(LinkMachine.REPLY);
    assertThat(opened.closeReason).isNull();
    assertThat(server.transport.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void streamsInBothDirectionsShareOneConnection() {
    connectClient();
    RecordingListener forward = client.openStream(server);
    RecordingListener backward = server.openStream(client);

    assertWithin(1_800, () -> !forward.messages.isEmpty() && !backward.messages.isEmpty());
    assertThat(server.transport.getDialCount()).isZero();
    assertThat(client.transport.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void simultaneousDialsKeepTheirStreamsAndConvergeOnOneConnection() {
    List<RecordingListener> first = List.of(client.openStream(server), server.openStream(client));
    scheduler.advanceTime(60_000);
    assertThat(first).allMatch(opened -> opened.messages.size() == 1 && !opened.isClosed());

    List<RecordingListener> second = List.of(client.openStream(server), server.openStream(client));
    first.forEach(opened -> opened.stream.close());
    scheduler.advanceTime(20_000);

    assertThat(second).allMatch(opened -> opened.messages.size() == 1 && !opened.isClosed());
    assertThat(client.transport.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void clonesStayConnectedAtTheSameTime() {
    RecordingListener original = connectClient();
    RecordingListener clone = addMachine(client.transport.getId(), "clone:1").openStream(server);
    scheduler.advanceTime(60_000);

    assertThat(List.of(original, clone))
        .allMatch(opened -> opened.messages.size() == 1 && !opened.isClosed());
  }

  @Test
  void dialingContinuesThroughAnHourLongPartition() {
    network.cutLinks(client.transport, server.transport);
    RecordingListener opened = client.openStream(server);
    scheduler.advanceTime(3_600_000);
    assertThat(client.transport.getConnectionCount()).isLessThan(15);

    network.healAllLinks();

    assertWithin(1_000 + 3_600, () -> !opened.messages.isEmpty());
  }

  @Test
  void lowPriorityPeersShareOneRateUntilALinkRecovers() {
    network.setDefaultDelayMillis(50);
    List<RecordingListener> streams = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      LinkMachine peer = addMachine("peer-" + index + ":1");
      network.cutLinks(client.transport, peer.transport);
      RecordingListener listener = new RecordingListener();
      listener.stream =
          client.network.openStream(
              peer.transport.getEndpoint(), DialPriority.LOW, () -> LinkMachine.HELLO, listener);
      streams.add(listener);
    }
    scheduler.advanceTime(60_000);
    assertThat(client.transport.getDialCount()).isBetween(13L * 60, 15L * 60);

    network.healAllLinks();

    assertWithin(1_750, () -> streams.stream().noneMatch(opened -> opened.messages.isEmpty()));
  }

  @Test
  void machineCutOffFromFortyPeersLimitsItsSocketsAndHealsThroughEitherRelay() {
    Address workingRelay = Address.parse("relay+tcp://working:1");
    Address stoppedRelay = Address.parse("relay+tcp://stopped:1");
    List<RecordingListener> streams = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      LinkMachine peer = addMachine(stoppedRelay.uri(), workingRelay.uri());
      network.cutLinks(client.transport, peer.transport);
      streams.add(client.openStream(peer));
    }
    scheduler.advanceTime(60_000);
    assertThat(client.transport.getConnectionCount()).isBetween(40, 7 * 40);

    network.setRelayRunning(stoppedRelay, false);
    network.healAllLinks();

    assertWithin(
        2_000 + 3_600, () -> streams.stream().noneMatch(opened -> opened.messages.isEmpty()));
  }

  @Test
  void refusalIsReportedOnceAndDialingContinues() {
    server.transport.killProcess();
    RecordingListener opened = client.openStream(server);
    scheduler.advanceTime(10_000);
    assertThat(opened.dialFailures).hasSize(1);

    LinkMachine restarted = new LinkMachine(server.transport, environment);

    assertWithin(4_600, () -> !opened.messages.isEmpty());
    assertThat(restarted.accepted).hasSize(1);
  }

  @Test
  void closingThePendingStreamStopsDialing() {
    network.cutLinks(client.transport, server.transport);
    RecordingListener opened = client.openStream(server);
    scheduler.advanceTime(3_000);
    opened.stream.close();
    long dialCount = client.transport.getDialCount();
    scheduler.advanceTime(5_000);

    assertThat(client.transport.getDialCount()).isEqualTo(dialCount);
    assertThat(client.transport.getConnectionCount()).isZero();
  }

  @Test
  void incomingConnectionSatisfiesPendingStream() {
    client.transport.setDirectlyReachable(false);
    RecordingListener pending = server.openStream(client);
    connectClient();

    assertThat(pending.messages).containsExactly(LinkMachine.REPLY);
    assertThat(server.transport.getConnectionCount()).isEqualTo(1);
  }

  @Test
  void oneWayAttemptNeitherSatisfiesPendingStreamsNorBlocksLaterAttempts() {
    LinkMachine relayed = addMachine(RELAY);
    network.getLink(relayed.transport, client.transport).cut();
    RecordingListener pending = relayed.openStream(client);
    RecordingListener opened = client.openStream(relayed);
    scheduler.advanceTime(6_000);
    assertThat(relayed.accepted).hasSize(1);
    assertThat(pending.connected).isFalse();

    network.healAllLinks();

    assertWithin(6_400, () -> !opened.messages.isEmpty() && !pending.messages.isEmpty());
    assertThat(relayed.accepted).map(RecordingListener::isClosed).containsExactly(true, false);
  }

  @Test
  void directAddressWinsAgainstAnEquallyFastRelay() {
    RecordingListener opened = client.openStream(addMachine(RELAY, "peer:1"));
    scheduler.advanceTime(5_000);
    network.setRelayRunning(new Address(RELAY), false);
    scheduler.advanceTime(30_000);

    assertThat(opened.messages).hasSize(1);
    assertThat(opened.closeReason).isNull();
  }

  @Test
  void relayedPairMovesToDirectConnection() {
    LinkMachine peer = addMachine(RELAY, "peer:1");
    peer.transport.setDirectlyReachable(false);
    RecordingListener relayed = client.openStream(peer);
    assertWithin(3_600, () -> !relayed.messages.isEmpty());

    peer.transport.setDirectlyReachable(true);
    assertWithin(60_000, relayed::isClosed);
    RecordingListener direct = client.openStream(peer);
    network.setRelayRunning(new Address(RELAY), false);

    assertWithin(1_800, () -> !direct.messages.isEmpty());
  }

  @Test
  void attemptsOverTlsAreNotCancelledEarlyWhileManyPeersAreUnreachable() {
    // The virtual network opens in two round trips; at this delay they last as long as four.
    network.setDefaultDelayMillis(1_800);
    List<RecordingListener> streams = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      LinkMachine peer = addMachine("wss://peer" + index);
      network.cutLinks(client.transport, peer.transport);
      streams.add(client.openStream(peer));
      scheduler.advanceTime(1_000);
    }
    scheduler.advanceTime(20_000);

    network.healAllLinks();

    assertWithin(
        1_000 + 7_200, () -> streams.stream().noneMatch(stream -> stream.messages.isEmpty()));
  }

  @Test
  void discoveredAddressIsDialedAtOnce() {
    Endpoint withoutAddress = new Endpoint(server.transport.getId(), List.of());
    RecordingListener opened = client.openStream(withoutAddress, LinkMachine.HELLO);
    scheduler.advanceTime(5_100);
    assertThat(opened.dialFailures).hasSize(1);

    client.network.addDiscoveredAddress(withoutAddress.id(), Address.parse("server:1"));

    assertWithin(3_600, () -> !opened.messages.isEmpty());
  }

  @Test
  void backgroundModeBacksOffUntilTheNetworkChanges() {
    client.network.setForeground(false);
    network.cutLinks(client.transport, server.transport);
    RecordingListener opened = client.openStream(server);
    scheduler.advanceTime(3_600_000);
    assertThat(client.transport.getDialCount()).isBetween(12L, 35L);

    network.healAllLinks();
    client.network.notifyNetworkChanged();

    assertWithin(3_600, () -> !opened.messages.isEmpty());
  }

  @Test
  void closingTheNetworkEndsOpenPendingAndLaterStreams() {
    RecordingListener open = connectClient();
    RecordingListener pending = client.openStream(addMachine("other:1"));
    client.network.close();
    RecordingListener later = client.openStream(server);
    scheduler.advanceTime(900);

    assertThat(List.of(open, pending, later, server.accepted.get(0)))
        .allMatch(RecordingListener::isClosed);
    assertThat(client.transport.getConnectionCount()).isZero();
  }
}
