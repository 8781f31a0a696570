package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.transport.noise.TicketStore;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.virtual.VirtualLink;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A short path to a host, on which a queue delays all packets toward that host by seconds. */
class LateAnswerTest extends SlowLinkFixture {
  private static final int DELAY_MILLIS = 25;

  private final VirtualLink uplink = getLink(client, server);

  @BeforeEach
  void startProcesses() {
    TicketStore tickets = new TicketStore(scheduler, List.of(), () -> {});
    server.handshakerSetup = (handshaker, clock) -> handshaker.issueTickets(clock);
    client.handshakerSetup = (handshaker, clock) -> handshaker.useTickets(tickets);
    server.start();
    server.network.followPeerModes();
    virtualNetwork.setDefaultDelayMillis(DELAY_MILLIS);
    restartClient();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 4_000, 8_000})
  void lateAnswerToADialStartsAWorkingSession(int queueMillis) {
    endFirstSession();
    uplink.setDelayMillis(queueMillis);

    RecordedStream opened = dialHost();

    waitUntil(opened::isAnswered, queueMillis + 100);
    RecordedStream accepted = server.accepted.get(1);
    opened.stream.sendMessage(REPLY);
    waitUntil(() -> accepted.receivedBytes > 0, queueMillis + 100);
  }

  @Test
  void dialWhoseProbesAreAnsweredLateSendsAboutOnePacketInFourSeconds() {
    endFirstSession();
    uplink.setDelayMillis(4_000);
    server.packets.interceptor =
        (packet, delivery) -> {
          if (!Requests.isRequest(packet)) {
            delivery.accept(packet);
          }
        };
    dialHost();
    scheduler.advanceTime(10_000);
    long packetCount = uplink.getPacketCount();

    scheduler.advanceTime(60_000);

    assertThat(uplink.getPacketCount() - packetCount).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_500, 4_000})
  void sessionLearnsTheQueueAndThenRepeatsNothing(int queueMillis) {
    RecordedStream opened = connectClient();
    scheduler.advanceTime(40_000);
    uplink.setDelayMillis(queueMillis);
    exchangeMessages(opened, 3);
    long packetCount = uplink.getPacketCount();

    exchangeMessages(opened, 10);

    assertThat(uplink.getPacketCount() - packetCount).isLessThanOrEqualTo(20);
    assertThat(opened.suspected).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextProcessKeepsTheShortPathAfterALateOrFailedSession(boolean fails) {
    endFirstSession();
    uplink.setDelayMillis(1_500);
    RecordedStream opened = dialHost();
    waitUntil(opened::isAnswered, 2_000);
    scheduler.advanceTime(fails ? 0 : 5_000);
    uplink.cut();
    restartClient();
    long packetCount = uplink.getPacketCount();

    dialHost();
    scheduler.advanceTime(10_000);

    assertThat(uplink.getPacketCount() - packetCount).isLessThan(15);
  }

  @Test
  void pathThatStaysLongReplacesTheStoredOne() {
    endFirstSession();
    virtualNetwork.setDefaultDelayMillis(900);
    restartClient();
    dialHost();
    scheduler.advanceTime(40_000);
    restartClient();

    RecordedStream opened = dialHost();
    scheduler.advanceTime(10_000);

    assertThat(opened.isAnswered()).isTrue();
    assertThat(opened.stream.isResumable()).isFalse();
  }

  @Test
  void sessionBetweenHostsOutlastsQueuesThatGrowAtBoth() {
    client.network.followPeerModes();
    RecordedStream opened = connectClient();
    scheduler.advanceTime(5_000);

    for (int index = 0; index < 100; index++) {
      uplink.setDelayMillis(index < 10 ? 400 : index < 40 ? 1_900 : 4_000);
      getLink(server, client).setDelayMillis(uplink.getDelayMillis());
      opened.stream.sendMessage(REPLY);

      assertThat(scheduler.runUntil(() -> opened.suspected || opened.isClosed(), 300)).isFalse();
    }
  }

  private void endFirstSession() {
    connectClient().stream.close();
    scheduler.advanceTime(60_000);
    serve(REPLY);
  }

  private void restartClient() {
    client.network.close();
    client.start();
    client.network.declareHost(server.identity.getId());
  }

  private RecordedStream dialHost() {
    return client.open(server.transport.getEndpoint(), DialPriority.HIGH, () -> REPLY);
  }

  /** Each exchange needs one message and one acknowledgement of the device. */
  private void exchangeMessages(RecordedStream opened, int count) {
    for (int index = 0; index < count; index++) {
      opened.stream.sendMessage(REPLY);
      getAccepted().stream.sendMessage(REPLY);
      scheduler.advanceTime(7_000);
    }
  }
}
