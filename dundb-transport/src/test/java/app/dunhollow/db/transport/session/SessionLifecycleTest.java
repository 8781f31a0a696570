package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.virtual.VirtualLink;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a session survives, what ends it, and that it leaves nothing behind. */
class SessionLifecycleTest extends SlowLinkFixture {
  @Test
  @ExpectedToFail("A closed virtual connection sends no TCP reset")
  void backlogOfAnEndedSessionDoesNotKeepItsPeerAlive() {
    virtualNetwork.blockDatagrams();
    RecordedStream opened = connectClient();
    getLink(server, client).getBottleneck().setBytesPerSecond(2_000);
    getAccepted().stream.sendMessage(generateBytes(60_000));
    scheduler.advanceTime(100);

    server.network.close();

    waitUntil(() -> opened.suspected || opened.isClosed(), 8_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestAfterAChangeOfAddressIsAnsweredInTwoRoundTrips(boolean reported) {
    RecordedStream opened = connectClient();
    changeAddress(reported);

    RecordedStream next = client.open(server);

    waitUntil(next::isAnswered, 2 * ROUND_TRIP_MILLIS + 10);
    scheduler.advanceTime(60_000);
    assertThat(List.of(opened, getAccepted()))
        .allMatch(end -> end.suspicionCount == 0 && !end.isClosed());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeOfAddressInterruptsADownloadForAtMostTwoRoundTrips(boolean reported) {
    getLink(server, client).getBottleneck().setBytesPerSecond(125_000);
    RecordedStream opened = connectClient();
    opened.messages.clear();
    ByteString content = generateBytes(2 * MEBIBYTE);
    getAccepted().sendBulk(content);
    scheduler.advanceTime(6_000);
    AtomicInteger payloadCount = new AtomicInteger();
    client.packets.interceptor =
        (packet, delivery) -> {
          payloadCount.addAndGet(packet.length / 1_000);
          delivery.accept(packet);
        };
    waitUntil(() -> payloadCount.get() > 0, 1_000);
    scheduler.advanceTime(0);

    changeAddress(reported);
    payloadCount.set(0);

    assertThat(waitUntil(() -> payloadCount.get() > 0, 60_000))
        .isLessThanOrEqualTo(2 * ROUND_TRIP_MILLIS + 100);
    waitUntil(() -> opened.receivedBytes > content.size(), 60_000);
    assertThat(opened.getReceived().equals(content)).isTrue();
    assertThat(List.of(opened.suspicionCount, getAccepted().suspicionCount)).containsOnly(0);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 6000, 0",
    "true, -6000, 0",
    "false, 6000, 0",
    "true, 0, 5000",
    "false, 0, 5000"
  })
  void clockJumpOrPauseEndsTheSessionBeforeItEncryptsAgain(
      boolean initiator, long jumpMillis, long pauseMillis) {
    RecordedStream opened = connectClient();
    TestPeer peer = initiator ? client : server;
    RecordedStream end = initiator ? opened : getAccepted();
    VirtualLink link = getLink(peer, initiator ? server : client);
    long sentBytes = link.getByteCount();
    long sentCount = link.getPacketCount();

    peer.clockOffsetMillis = jumpMillis;
    peer.threads.pauseFor(pauseMillis);
    end.stream.sendMessage(REPLY);

    waitUntil(end::isClosed, pauseMillis);
    assertThat(end.closeReason).contains(pauseMillis > 0 ? "paused" : "jumped");
    assertThat(link.getByteCount() - sentBytes)
        .isEqualTo((link.getPacketCount() - sentCount) * PacketCodec.createReset(0).length);
    waitUntil(() -> opened.isClosed() && getAccepted().isClosed(), 900);
    assertThat(connectClient().messages).containsExactly(REPLY);
  }

  @Test
  void shortPauseKeepsTheSession() {
    RecordedStream opened = connectClient();

    for (int index = 0; index < 20; index++) {
      (index % 2 == 0 ? client : server).threads.pauseFor(1_400);
      scheduler.advanceTime(10_100);
    }

    assertThat(opened.suspicionCount).isZero();
    assertThat(opened.closeReason).isNull();
  }

  @Test
  void sessionThatEndsDuringASearchLeavesNoSocket() {
    TestPeer peer = addServer("first:1", "ws://second");
    RecordedStream opened = client.open(peer);
    scheduler.advanceTime(12_000);
    peer.transport.powerOff();
    scheduler.advanceTime(10_000);

    client.clockOffsetMillis = 60_000;
    scheduler.advanceTime(60_000);

    assertThat(opened.closeReason).contains("jumped");
    assertThat(client.transport.getSocketCount()).isZero();
  }

  @Test
  void randomFaultsLeaveNoSessionSocketOrTimer() {
    for (int seed = 0; seed < 20; seed++) {
      SessionFixture fixture = TestLink.REORDERING.createFixture(seed);
      fixture.serve(generateBytes(20_000));
      List<RecordedStream> streams = new ArrayList<>();
      for (int step = 0; step < 200; step++) {
        runRandomStep(fixture, streams);
        fixture.scheduler.advanceTime(random.nextInt(1 << random.nextInt(14)));
      }
      fixture.virtualNetwork.healAllLinks();
      fixture.scheduler.advanceTime(40_000);
      assertThat(fixture.download(REPLY)).as("seed %d", seed).isLessThan(10_000);
      Stream.concat(streams.stream(), fixture.server.accepted.stream())
          .forEach(end -> end.stream.close());
      fixture.scheduler.advanceTime(120_000);
      long taskCount = fixture.client.threads.taskCount + fixture.server.threads.taskCount;

      fixture.scheduler.advanceTime(3_600_000);

      assertThat(fixture.client.threads.taskCount + fixture.server.threads.taskCount)
          .as("seed %d", seed)
          .isEqualTo(taskCount)
          .isLessThan(20_000);
      assertThat(fixture.client.transport.getSocketCount()).as("seed %d", seed).isZero();
      assertThat(fixture.client.network.getPeerIds()).isEmpty();
      assertThat(fixture.server.network.getPeerIds()).isEmpty();
    }
  }

  private void runRandomStep(SessionFixture fixture, List<RecordedStream> streams) {
    TestPeer peer = random.nextBoolean() ? fixture.client : fixture.server;
    switch (random.nextInt(12)) {
      case 0 ->
          fixture
              .getLink(peer, peer.equals(fixture.client) ? fixture.server : fixture.client)
              .cut();
      case 1, 2 -> fixture.virtualNetwork.healAllLinks();
      case 3 ->
          fixture.virtualNetwork.resetConnections(
              fixture.client.transport, fixture.server.transport);
      case 4 -> peer.network.notifyNetworkChanged();
      case 5 -> peer.clockOffsetMillis += random.nextInt(8_000);
      case 6 -> peer.threads.pauseFor(random.nextInt(5_000));
      case 7 -> fixture.server.network.setForeground(random.nextBoolean());
      case 8 -> streams.forEach(end -> end.stream.close());
      default -> streams.add(fixture.request(fixture.client));
    }
  }

  private void changeAddress(boolean reported) {
    virtualNetwork.resetConnections(client.transport, server.transport);
    if (reported) {
      client.network.notifyNetworkChanged();
    }
    server.packets.interceptor =
        (packet, delivery) -> {
          assertThat(Requests.isRequest(packet)).as("new handshake").isFalse();
          delivery.accept(packet);
        };
  }
}
