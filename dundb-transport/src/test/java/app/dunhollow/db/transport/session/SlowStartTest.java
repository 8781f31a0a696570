package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.transport.packet.PacketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transfers with UDP blocked, on connections that have TCP's initial window. */
class SlowStartTest extends SlowLinkFixture {
  private static final int INITIAL_WINDOW_BYTES = 13_000;
  private static final long MARGIN_MILLIS = 400;
  private static final String RELAY = "relay+tcp://relay:1";

  SlowStartTest() {
    virtualNetwork.emulateSlowStart(INITIAL_WINDOW_BYTES);
    getLink(client, server).blockDatagramsAfter(0);
  }

  @Test
  void joinUsesEveryInitialWindowInItsSecondFlight() {
    long millis = download(generateBytes(200_000));

    assertThat(millis).isLessThan(3 * ROUND_TRIP_MILLIS + MARGIN_MILLIS);
    scheduler.advanceTime(10_000);
    assertThat(getLink(server, client).getByteCount()).isLessThan(220_000);
  }

  @ParameterizedTest
  @CsvSource({
    "900, 14, 130000, 5800",
    "900, 17, 130000, 5800",
    "50, 14, 130000, 450",
    "50, 14, 70000, 350"
  })
  void filterAfterTheHandshakeCostsNoRoundTrip(
      long delayMillis, int upstreamCount, int byteCount, long limitMillis) {
    virtualNetwork.setDefaultDelayMillis(delayMillis);
    getLink(client, server).blockDatagramsAfter(upstreamCount);
    getLink(server, client).blockDatagramsAfter(2);

    assertThat(download(generateBytes(byteCount))).isLessThan(limitMillis);
  }

  @Test
  void reconnectUploadsItsBacklogInOneFlight() {
    RecordedStream opened = reconnect();

    opened.sendBulk(generateBytes(200_000));

    waitUntil(() -> getAccepted().receivedBytes == 200_000, ROUND_TRIP_MILLIS / 2 + MARGIN_MILLIS);
  }

  @Test
  void uploadAvoidsAConnectionWhoseSynWasRepeated() {
    List<Runnable> firstEvents = new ArrayList<>();
    client.packets.openingExecutor = firstEvents::add;
    scheduler.schedule(
        ROUND_TRIP_MILLIS + 990,
        () -> {
          client.packets.openingExecutor = Runnable::run;
          firstEvents.forEach(Runnable::run);
        });
    List<PacketChannel> channels = new ArrayList<>();
    Set<PacketChannel> dataChannels = new HashSet<>();
    server.packets.firewall = channels::add;
    server.packets.interceptor =
        (packet, delivery) -> {
          if (packet.length > 1_000) {
            dataChannels.add(channels.get(channels.size() - 1));
          }
          delivery.accept(packet);
        };

    reconnect().sendBulk(generateBytes(200_000));

    waitUntil(() -> getAccepted().receivedBytes == 200_000, 2 * ROUND_TRIP_MILLIS);
    assertThat(dataChannels).hasSizeGreaterThan(10).doesNotContain(channels.get(0));
  }

  @Test
  void fullWindowReopensAfterAllAcknowledgementsWereLost() {
    getLink(server, client).getBottleneck().setBytesPerSecond(100_000);
    serve(generateBytes(30_000));
    RecordedStream opened = request(client);
    scheduler.advanceTime(ROUND_TRIP_MILLIS + 1);
    client.packets.openingExecutor = event -> {};
    scheduler.advanceTime(ROUND_TRIP_MILLIS);

    server.packets.firewall = channel -> false;
    scheduler.advanceTime(ROUND_TRIP_MILLIS / 2 + MARGIN_MILLIS);
    server.packets.firewall = channel -> true;

    waitUntil(() -> opened.receivedBytes == 30_000, 4 * ROUND_TRIP_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "13000, true"})
  void proxyGetsParallelConnectionsOnlyIfTheTransferPauses(int windowBytes, boolean parallel) {
    virtualNetwork.emulateSlowStart(windowBytes);
    getLink(server, client).getBottleneck().setBytesPerSecond(2_500_000);
    client.packets.usesProxy = true;

    download(generateBytes(MEBIBYTE));
    getAccepted().sendBulk(generateBytes(MEBIBYTE));

    scheduler.advanceTime(2 * ROUND_TRIP_MILLIS);
    assertThat(server.transport.getSocketCount() >= 8).isEqualTo(parallel);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "6000, 5"})
  void messagesAvoidTheConnectionsThatDiedInACut(int messageBytes, int hopCount) {
    RecordedStream opened = reconnect();
    scheduler.advanceTime(ROUND_TRIP_MILLIS + MARGIN_MILLIS);
    List<PacketChannel> liveChannels = new ArrayList<>();
    client.packets.firewall =
        channel ->
            (liveChannels.isEmpty() && liveChannels.add(channel)) || liveChannels.contains(channel);
    waitUntil(() -> !liveChannels.isEmpty(), ROUND_TRIP_MILLIS);
    opened.messages.clear();

    for (int count = 0; count < 3; count++) {
      getAccepted().stream.sendMessage(generateBytes(messageBytes));
      scheduler.advanceTime(10);
    }

    waitUntil(() -> opened.messages.size() == 3, hopCount * ROUND_TRIP_MILLIS / 2);
  }

  @Test
  void overtakenPacketIsNotTakenForADuplicate() {
    RecordedStream opened = reconnect();
    List<Runnable> deliveries = new ArrayList<>();
    server.packets.interceptor =
        (packet, delivery) -> deliveries.add(() -> delivery.accept(packet));
    scheduler.advanceTime(MARGIN_MILLIS);
    opened.sendBulk(generateBytes(100_000));
    scheduler.advanceTime(ROUND_TRIP_MILLIS / 2 + 1);

    Collections.shuffle(deliveries, random);
    deliveries.forEach(Runnable::run);

    waitUntil(() -> getAccepted().receivedBytes == 100_000, 1);
  }

  @Test
  void relayedPeerIsDialedOnlyOnceAConnectedServerHasMissedItsAnswer() {
    virtualNetwork.blockDatagrams();
    TestPeer member = addServer(RELAY);
    server.packets.firewall = channel -> false;
    client.open(server.transport.getEndpoint(), DialPriority.HIGH, () -> REPLY);
    scheduler.advanceTime(ROUND_TRIP_MILLIS + MARGIN_MILLIS);

    RecordedStream opened = client.open(member);

    assertThat(waitUntil(opened::isAnswered, 7 * ROUND_TRIP_MILLIS))
        .isGreaterThan(4 * ROUND_TRIP_MILLIS);
  }

  @Test
  void unlikelyPeersCostNoConnectionIfALikelyOneAnswersThroughTheRelay() {
    virtualNetwork.blockDatagrams();
    RecordedStream likely = client.open(addServer(RELAY));
    scheduler.advanceTime(ROUND_TRIP_MILLIS + MARGIN_MILLIS);
    int socketCount = client.transport.getSocketCount();

    for (int index = 0; index < 10; index++) {
      client.open(addServer(RELAY).transport.getEndpoint(), DialPriority.LOW, () -> REPLY);
    }
    waitUntil(likely::isAnswered, ROUND_TRIP_MILLIS);

    // Each dial has one datagram socket.
    assertThat(client.transport.getSocketCount()).isLessThanOrEqualTo(socketCount + 10);
  }

  @Test
  void unlikelyPeerIsDialedOnceTheLikelyOneHasMissedItsAnswer() {
    virtualNetwork.blockDatagrams();
    TestPeer silent = addServer(RELAY);
    silent.packets.firewall = channel -> false;
    client.open(silent);
    scheduler.advanceTime(ROUND_TRIP_MILLIS + MARGIN_MILLIS);

    RecordedStream opened =
        client.open(addServer(RELAY).transport.getEndpoint(), DialPriority.LOW, () -> REPLY);

    assertThat(waitUntil(opened::isAnswered, 5 * ROUND_TRIP_MILLIS))
        .isGreaterThan(4 * ROUND_TRIP_MILLIS);
  }

  private RecordedStream reconnect() {
    RecordedStream opened =
        client.open(server.transport.getEndpoint(), DialPriority.HIGH, () -> REPLY);
    waitUntil(opened::isAnswered, 3 * ROUND_TRIP_MILLIS);
    return opened;
  }
}
