package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.virtual.Impairments;
import app.dunhollow.db.transport.wire.DialPurpose;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device's session with a host, through an outage or an overload. */
class KeptSessionTest extends SlowLinkFixture {
  @ParameterizedTest
  @ValueSource(ints = {25, 900})
  void onlyASessionOnAShortPathIsResumable(int delayMillis) {
    RecordedStream opened = connectToHost(delayMillis);

    assertThat(opened.stream.isResumable()).isEqualTo(delayMillis == 25);
    assertThat(getAccepted().stream.isResumable()).isEqualTo(delayMillis == 25);
  }

  @ParameterizedTest
  @CsvSource({"DATAGRAM, 0", "DATAGRAM, 0.2", "STREAM, 0"})
  void suspicionEndsOnlyAfterTheBacklog(Protocol protocol, double lossRate) {
    selectProtocol(protocol);
    RecordedStream opened = connectToHost(25);
    for (int index = 0; index < 20; index++) {
      virtualNetwork.cutLinks(client.transport, server.transport);
      long expectedBytes = opened.receivedBytes + 100 + 4_000L * index;
      getAccepted().stream.sendMessage(generateBytes(100));
      scheduler.advanceTime(15_000);
      getAccepted().stream.sendMessage(generateBytes(4_000 * index));
      assertThat(opened.suspected).isTrue();
      getLink(server, client).setImpairments(new Impairments(lossRate, 1, 0, 0));

      virtualNetwork.healAllLinks();
      waitUntil(() -> !opened.suspected, 10_000);

      assertThat(opened.receivedBytes).isEqualTo(expectedBytes);
      scheduler.advanceTime(10_000);
    }
    assertThat(server.accepted).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void restartedHostEndsTheSessionAtItsFirstTurn(Protocol protocol) {
    selectProtocol(protocol);
    RecordedStream opened = connectToHost(25);
    server.transport.powerOff();
    scheduler.advanceTime(15_000);

    server.start();

    waitUntil(opened::isClosed, 1_100);
  }

  @Test
  void sessionMovesToTcpIfUdpStopsWorking() {
    RecordedStream opened = connectToHost(25);

    virtualNetwork.blockDatagrams();
    waitUntil(() -> opened.suspected, 4_100);

    waitUntil(() -> !opened.suspected, 1_500);
  }

  @Test
  void reconnectWithAnAnswerTakesFourPackets() {
    connectToHost(25).stream.close();
    scheduler.advanceTime(60_000);
    serve(REPLY);
    long packetCount = countPackets();

    RecordedStream opened =
        client.open(server.transport.getEndpoint(), DialPriority.HIGH, () -> REPLY);
    scheduler.advanceTime(1_900);

    assertThat(opened.isAnswered()).isTrue();
    assertThat(opened.stream.isResumable()).isTrue();
    assertThat(countPackets() - packetCount).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateAnswersOfABusyHostCauseNoRepetition(boolean busy) {
    RecordedStream opened = connectToHost(25);
    setBusy(busy);
    long packetCount = getLink(client, server).getPacketCount();

    getLink(client, server).setDelayMillis(500);
    opened.stream.sendMessage(REPLY);
    scheduler.advanceTime(1_000);

    assertThat(getLink(client, server).getPacketCount() - packetCount == 1).isEqualTo(busy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void busyHostThatDropsPacketsForSecondsIsNotSuspected(boolean busy) {
    RecordedStream opened = connectToHost(25);
    setBusy(busy);

    getLink(client, server).cut();
    opened.stream.sendMessage(REPLY);

    assertThat(scheduler.runUntil(() -> opened.suspected, 5_000)).isEqualTo(!busy);
    waitUntil(() -> opened.suspected, 2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void busyHostSendsNoRepairSymbols(boolean busy) {
    RecordedStream opened = connectToHost(150);
    setBusy(busy);
    long byteCount = getLink(server, client).getByteCount();

    getAccepted().stream.sendMessage(generateBytes(10_000));
    scheduler.advanceTime(1_000);

    assertThat(opened.receivedBytes).isGreaterThanOrEqualTo(10_000);
    assertThat(getLink(server, client).getByteCount() - byteCount < 11_000).isEqualTo(busy);
  }

  @Test
  void busyHostThatFallsSilentIsSuspectedAsUsual() {
    RecordedStream opened = connectToHost(25);
    setBusy(true);

    virtualNetwork.cutLinks(client.transport, server.transport);

    waitUntil(() -> opened.suspected, 4_100);
  }

  @Test
  void deviceWhoseNewSessionsKeepFailingDialsRarely() {
    RecordedStream opened = connectToHost(25);
    opened.stream.close();
    scheduler.advanceTime(60_000);
    // Handshakes pass and nothing else does, which is the worst case of a congested network.
    server.packets.interceptor =
        (packet, delivery) -> {
          if (Requests.isRequest(packet) || packet.length == 16) {
            delivery.accept(packet);
          }
        };
    long endMillis = scheduler.getMonotonicMillis() + 120_000;

    int dialCount = 0;
    for (; scheduler.getMonotonicMillis() < endMillis; dialCount++) {
      RecordedStream dialed =
          client.open(server.transport.getEndpoint(), DialPriority.HIGH, () -> REPLY);
      waitUntil(() -> dialed.suspected || dialed.isClosed(), 10_000);
      dialed.stream.close();
    }

    assertThat(dialCount).isLessThan(25);
  }

  @Test
  void repeatedFailurePostponesTheDialsOfAllOtherHostsByAtMostThreeSeconds() {
    List<TestPeer> others = List.of(addServer("b:1"), addServer("c:1"));
    RecordedStream opened = connectToHost(25);
    for (int index = 0; index < 2; index++) {
      virtualNetwork.healAllLinks();
      scheduler.advanceTime(5_000);
      virtualNetwork.cutLinks(client.transport, server.transport);
      waitUntil(() -> opened.suspected, 5_000);
    }

    others.forEach(other -> client.network.declareHost(other.identity.getId()));
    List<RecordedStream> dials = others.stream().map(client::open).toList();

    assertThat(waitUntil(() -> dials.stream().allMatch(RecordedStream::isAnswered), 3_100))
        .isGreaterThan(1_400);
  }

  private RecordedStream connectToHost(int delayMillis) {
    virtualNetwork.setDefaultDelayMillis(delayMillis);
    server.network.followPeerModes();
    client.network.declareHost(server.identity.getId());
    RecordedStream opened = connectClient();
    scheduler.advanceTime(40_000);
    return opened;
  }

  private void setBusy(boolean busy) {
    server.network.setHandshakeAdmission(
        new HandshakeAdmission() {
          @Override
          public boolean submitHandshake(DialPurpose purpose, Runnable start, Refuser refuser) {
            start.run();
            return true;
          }

          @Override
          public boolean isBusy() {
            return busy;
          }
        });
    scheduler.advanceTime(2_500);
  }
}
