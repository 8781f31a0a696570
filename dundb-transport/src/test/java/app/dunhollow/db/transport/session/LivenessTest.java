package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.packet.Protocol;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LivenessTest extends SlowLinkFixture {
  /** The ping interval, its tolerance, and one retransmission timeout. */
  private static final long SUSPICION_MILLIS = 2_000 + 500 + 2_050;

  @ParameterizedTest
  @EnumSource
  void silentCutIsSuspectedAtBothEndsAndThenEndsTheSession(Protocol protocol) {
    selectProtocol(protocol);
    RecordedStream opened = connectClient();

    virtualNetwork.isolateMachine(client.transport);

    waitUntil(() -> opened.suspected && getAccepted().suspected, SUSPICION_MILLIS);
    assertThat(opened.closeReason).isNull();
    waitUntil(() -> opened.isClosed() && getAccepted().isClosed(), 30_000);
    assertThat(client.transport.getSocketCount()).isZero();
    assertThat(client.threads.taskCount + server.threads.taskCount).isLessThan(400);
  }

  @ParameterizedTest
  @CsvSource({"DATAGRAM, true", "DATAGRAM, false", "STREAM, true", "STREAM, false"})
  void oneWayCutIsSuspectedAtBothEndsAndLosesNothing(Protocol protocol, boolean upstream) {
    selectProtocol(protocol);
    List<RecordedStream> ends = List.of(connectClient(), getAccepted());
    ends.forEach(end -> end.messages.clear());

    (upstream ? getLink(client, server) : getLink(server, client)).cut();
    waitUntil(() -> ends.stream().allMatch(end -> end.suspected), 2 * SUSPICION_MILLIS);
    ends.forEach(end -> end.stream.sendMessage(REPLY));
    scheduler.advanceTime(10_000);
    virtualNetwork.healAllLinks();

    waitUntil(
        () -> ends.stream().allMatch(end -> !end.suspected && end.isAnswered()),
        1_000 + 3 * ROUND_TRIP_MILLIS);
    assertThat(ends).allMatch(end -> !end.isClosed() && end.messages.size() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1_000, 1_500})
  void recentlyUsedSessionSuspectsACutASecondEarlier(int phaseMillis) {
    RecordedStream opened = connectClient();
    scheduler.advanceTime(phaseMillis);

    virtualNetwork.isolateMachine(client.transport);

    waitUntil(() -> opened.suspected, SUSPICION_MILLIS - 1_000);
  }

  @Test
  void acknowledgementThatAStallDelayedDoesNotPostponeTheNextSuspicion() {
    selectProtocol(Protocol.STREAM);
    connectClient();
    getLink(client, server).stallAfterBytes(0);
    getAccepted().stream.sendMessage(REPLY);
    scheduler.advanceTime(8_000);
    virtualNetwork.healAllLinks();
    waitUntil(() -> !getAccepted().suspected, ROUND_TRIP_MILLIS);

    virtualNetwork.isolateMachine(client.transport);

    waitUntil(() -> getAccepted().suspected, 7_000);
  }

  @Test
  void connectionThatResumesAfterAStallDoesNotStallAgain() {
    selectProtocol(Protocol.STREAM);
    RecordedStream opened = connectClient();

    for (int count = 0; count < 3; count++) {
      getLink(server, client).stallAfterBytes(0);
      scheduler.advanceTime(ROUND_TRIP_MILLIS);
      virtualNetwork.healAllLinks();
      scheduler.advanceTime(2 * ROUND_TRIP_MILLIS);
    }

    assertThat(opened.stallCount).isOne();
  }

  @Test
  void returnToForegroundDetectsAOneWayCutDespiteIncomingMessages() {
    RecordedStream opened = connectInBackground();
    getLink(client, server).cut();

    client.network.setForeground(true);
    for (int index = 0; index < 10; index++) {
      getAccepted().stream.sendMessage(REPLY);
      scheduler.advanceTime(500);
    }

    assertThat(opened.suspected).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"STREAM, 45000", "DATAGRAM, 90000"})
  void saturatedOneMegabitLinkStaysOpenInBothDirections(Protocol protocol, long limitMillis) {
    selectProtocol(protocol);
    getLink(client, server).getBottleneck().setBytesPerSecond(125_000);
    getLink(server, client).getBottleneck().setBytesPerSecond(125_000);
    ByteString content = generateBytes(4 * MEBIBYTE);
    serve(content);
    RecordedStream opened = client.open(server);

    opened.sendBulk(content);
    scheduler.advanceTime(limitMillis);

    assertThat(List.of(opened, getAccepted()))
        .allSatisfy(
            end -> {
              assertThat(end.suspicionCount).isZero();
              assertThat(end.receivedBytes).isEqualTo(content.size());
            });
  }

  @ParameterizedTest
  @CsvSource({"STREAM, 40", "STREAM, 150", "DATAGRAM, 40", "DATAGRAM, 150"})
  void transfersSharingFiveMegabitUplinkAllComplete(Protocol protocol, int transferCount) {
    selectProtocol(protocol);
    server.transport.getUplink().setBytesPerSecond(625_000);
    RecordedStream idle = connectClient();
    serve(generateBytes(200_000));

    List<RecordedStream> streams =
        Stream.generate(() -> addPeer().open(server)).limit(transferCount).toList();

    long millis =
        waitUntil(
            () ->
                streams.stream()
                    .allMatch(opened -> opened.isClosed() || opened.receivedBytes == 200_000),
            600_000);
    assertThat(streams).map(opened -> opened.closeReason).containsOnlyNulls();
    assertThat(idle.closeReason).isNull();
    assertThat(millis).isLessThan(60_000);
  }

  @ParameterizedTest
  @EnumSource
  void linkOfTwoKilobytesPerSecondCompletesATransfer(Protocol protocol) {
    selectProtocol(protocol);
    getLink(server, client).getBottleneck().setBytesPerSecond(2_000);

    assertThat(download(generateBytes(100_000))).isLessThan(300_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"WORST", "BURSTY", "MOBILE"})
  void lossNeverRaisesSuspicionInTenIdleMinutes(TestLink link) {
    for (int seed = 0; seed < 20; seed++) {
      SessionFixture fixture = link.createFixture(seed);
      RecordedStream opened = fixture.request(fixture.client);

      fixture.scheduler.advanceTime(600_000);

      assertThat(List.of(opened, fixture.server.accepted.get(0)))
          .as("seed %d", seed)
          .allMatch(end -> end.suspicionCount == 0 && !end.isClosed());
      assertThat(fixture.client.threads.taskCount).isLessThan(2_000);
    }
  }

  /** The keepalives to two relays take 720 of a device's 6,000 packets an hour. */
  @Test
  void idleSessionOnALossyLinkNeedsAtMost5280PacketsAnHour() {
    SessionFixture fixture = TestLink.WORST.createFixture(1);
    fixture.request(fixture.client);
    fixture.scheduler.advanceTime(60_000);
    LongSupplier countPackets =
        () ->
            fixture.getLink(fixture.client, fixture.server).getPacketCount()
                + fixture.getLink(fixture.server, fixture.client).getPacketCount();
    List<Long> hourlyCounts = new ArrayList<>();
    while (hourlyCounts.size() < 20) {
      long initialCount = countPackets.getAsLong();
      fixture.scheduler.advanceTime(600_000);
      hourlyCounts.add(6 * (countPackets.getAsLong() - initialCount));
    }
    assertThat(hourlyCounts).allMatch(count -> count >= 3_600 && count <= 5_280);
  }

  @Test
  void foregroundDeviceDetectsCutFromBackgroundPeer() {
    RecordedStream opened = connectClient();
    server.network.setForeground(false);
    scheduler.advanceTime(100_000);
    assertThat(opened.suspicionCount).isZero();

    virtualNetwork.isolateMachine(client.transport);

    waitUntil(() -> opened.suspected, SUSPICION_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backgroundModeSlowsPingsAndForegroundRestoresThem(boolean peerIsHost) {
    if (peerIsHost) {
      server.network.followPeerModes();
    } else {
      server.network.setForeground(false);
    }
    RecordedStream opened = connectClient();
    long packetCount = countPackets();
    client.threads.taskCount = 0;

    client.network.setForeground(false);
    scheduler.advanceTime(610_000);
    assertThat(countPackets() - packetCount).isBetween(48L, 54L);
    assertThat(client.threads.taskCount).isLessThan(1_000 / 6);

    client.network.setForeground(true);
    scheduler.advanceTime(10_000);
    assertThat(opened.suspicionCount + getAccepted().suspicionCount).isZero();
    virtualNetwork.isolateMachine(client.transport);
    if (peerIsHost) {
      // A host hears an idle device only every 15 s; see HeartbeatTest.
      getAccepted().stream.sendMessage(REPLY);
    }
    waitUntil(() -> opened.suspected && getAccepted().suspected, SUSPICION_MILLIS);
  }

  @Test
  @ExpectedToFail("A host hears an idle device only every 15 s, so it suspects a cut after 17 s")
  void hostSuspectsTheCutOfAnIdleDevice() {
    server.network.followPeerModes();
    RecordedStream opened = connectClient();
    client.network.setForeground(false);
    scheduler.advanceTime(610_000);
    client.network.setForeground(true);
    scheduler.advanceTime(10_000);

    virtualNetwork.isolateMachine(client.transport);

    waitUntil(() -> opened.suspected && getAccepted().suspected, SUSPICION_MILLIS);
  }

  @Test
  void networkChangeFindsDeadSessionInBackgroundMode() {
    RecordedStream opened = connectInBackground();
    virtualNetwork.isolateMachine(client.transport);

    client.network.notifyNetworkChanged();

    waitUntil(() -> opened.suspected, 3_500);
  }

  @ParameterizedTest
  @EnumSource
  void sessionWithoutStreamsCloses(Protocol protocol) {
    selectProtocol(protocol);
    connectClient().stream.close();

    scheduler.advanceTime(17_000);

    assertThat(List.of(client, server))
        .allMatch(peer -> peer.network.countSessions() + peer.transport.getSocketCount() == 0);
  }

  private RecordedStream connectInBackground() {
    server.network.followPeerModes();
    RecordedStream opened = connectClient();
    client.network.setForeground(false);
    scheduler.advanceTime(10_000);
    return opened;
  }
}
