package app.dunhollow.db.transport.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.transport.noise.TicketStore;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.packet.Requests;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that dials three hosts, of which it prefers the first. */
class RetryBudgetTest extends SlowLinkFixture {
  private final List<TestPeer> hosts = List.of(server, addServer("b:1"), addServer("c:1"));
  private final List<RecordedStream> dials = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {25, 900})
  void onlyADeviceOnAShortPathSendsOnePacketAtATime(int delayMillis) {
    startOutage(delayMillis);
    long packetCount = countUplinkPackets();

    scheduler.advanceTime(60_000);

    assertThat(countUplinkPackets() - packetCount < 80).isEqualTo(delayMillis == 25);
    virtualNetwork.healAllLinks();
    waitUntil(dials.get(0)::isAnswered, 1_000 + 4 * delayMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 2_000, 3_000})
  void preferredHostAnswersFirstWhicheverIsProbedAtTheHeal(int extraMillis) {
    startOutage(25);
    scheduler.advanceTime(extraMillis);

    virtualNetwork.healAllLinks();
    waitUntil(dials.get(0)::isAnswered, 1_100);

    assertThat(hosts.subList(1, 3)).allMatch(host -> host.accepted.isEmpty());
  }

  @ParameterizedTest
  @EnumSource
  void anyOneHostIsFoundWithinASweep(Protocol protocol) {
    selectProtocol(protocol);
    startOutage(25);

    virtualNetwork.healLinks(client.transport, hosts.get(2).transport);

    waitUntil(dials.get(2)::isAnswered, 5_200);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 900})
  void outageThatEndsOnAnUnreportedNetworkWithoutUdpEndsOverTcp(int delayMillis) {
    startOutage(25);
    virtualNetwork.blockDatagrams();
    virtualNetwork.setDefaultDelayMillis(delayMillis);

    virtualNetwork.healAllLinks();

    waitUntil(
        () -> dials.stream().anyMatch(RecordedStream::isAnswered),
        delayMillis == 25 ? 7_500 : 32_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void onlyReachableHostIsFoundOverTcpAfterAnUnreportedLossOfUdp(int hostIndex) {
    connectAndIsolate(25);
    virtualNetwork.blockDatagrams();
    virtualNetwork.healLinks(client.transport, hosts.get(hostIndex).transport);

    dialHosts();

    waitUntil(dials.get(hostIndex)::isAnswered, 7_500);
  }

  @Test
  void reportedNetworkChangeEndsTheBudget() {
    startOutage(25);
    virtualNetwork.blockDatagrams();
    virtualNetwork.healAllLinks();

    client.network.notifyNetworkChanged();

    waitUntil(dials.get(0)::isAnswered, 400);
  }

  @Test
  void deviceWithoutUdpKeepsFewConnectionsOpening() {
    virtualNetwork.blockDatagrams();
    startOutage(25);
    long dialCount = client.transport.getDialCount();

    scheduler.advanceTime(60_000);

    assertThat(client.transport.getDialCount() - dialCount).isLessThan(90);
    assertThat(client.transport.getSocketCount()).isLessThanOrEqualTo(6);
  }

  @Test
  void refusalAfterAnOutagePostponesTheOtherHostsAndOpensNoConnection() {
    startOutage(25);
    server.network.setHandshakeAdmission(
        (purpose, start, refuser) -> {
          refuser.refuse(4_000, false);
          return true;
        });
    virtualNetwork.healAllLinks();
    waitUntil(() -> !dials.get(0).dialFailures.isEmpty(), 1_600);
    long packetCount = countUplinkPackets();
    long dialCount = client.transport.getDialCount();

    scheduler.advanceTime(3_500);

    assertThat(countUplinkPackets()).isEqualTo(packetCount);
    assertThat(client.transport.getDialCount()).isEqualTo(dialCount);
    // The refusals are not authenticated.
    waitUntil(() -> dials.get(1).isAnswered() || dials.get(2).isAnswered(), 9_000);
  }

  @Test
  void deviceWithoutUdpRetriesOnItsRefusedConnection() {
    virtualNetwork.blockDatagrams();
    startOutage(25);
    dials.subList(1, 3).forEach(dial -> dial.stream.close());
    int[] flightCount = new int[1];
    server.network.setHandshakeAdmission(
        (purpose, start, refuser) -> {
          if (++flightCount[0] < 5) {
            refuser.refuse(2_000, true);
          } else {
            start.run();
          }
          return true;
        });
    virtualNetwork.healAllLinks();
    waitUntil(() -> !dials.get(0).dialFailures.isEmpty(), 1_600);
    long dialCount = client.transport.getDialCount();

    waitUntil(dials.get(0)::isAnswered, 8_500);

    // One socket tries UDP again.
    assertThat(client.transport.getDialCount()).isLessThanOrEqualTo(dialCount + 1);
  }

  @Test
  void hostsThatAnswerTurnsAndDropFlightsGetFewerOfBothAndNoConnections() {
    startOutage(25);
    for (TestPeer host : hosts) {
      host.packets.interceptor =
          (packet, delivery) -> {
            if (!Requests.isRequest(packet)) {
              delivery.accept(packet);
            }
          };
    }
    virtualNetwork.healAllLinks();
    scheduler.advanceTime(10_000);
    long packetCount = countUplinkPackets();

    scheduler.advanceTime(60_000);

    assertThat(countUplinkPackets() - packetCount).isLessThan(70);
    hosts.forEach(host -> host.packets.interceptor = (packet, delivery) -> delivery.accept(packet));
    waitUntil(() -> dials.stream().anyMatch(RecordedStream::isAnswered), 3_500);
  }

  @Test
  void joinDoesNotWaitForATurn() {
    startOutage(25);
    virtualNetwork.healAllLinks();

    RecordedStream join = request(client);

    waitUntil(join::isAnswered, 60);
  }

  @Test
  void newProcessKnowsItsPathFromItsTicket() {
    TicketStore tickets = new TicketStore(scheduler, List.of(), () -> {});
    server.handshakerSetup = (handshaker, clock) -> handshaker.issueTickets(clock);
    client.handshakerSetup = (handshaker, clock) -> handshaker.useTickets(tickets);
    server.start();
    client.start();
    virtualNetwork.setDefaultDelayMillis(25);
    connectClient();
    scheduler.advanceTime(1_000);
    client.network.close();
    client.start();
    long packetCount = countUplinkPackets();

    client.network.declareHost(server.identity.getId());
    client.open(server.transport.getEndpoint(), DialPriority.HIGH, () -> REPLY);
    scheduler.advanceTime(40);

    assertThat(countUplinkPackets() - packetCount).isOne();
  }

  private void startOutage(int delayMillis) {
    connectAndIsolate(delayMillis);
    dialHosts();
    scheduler.advanceTime(20_000);
  }

  private void connectAndIsolate(int delayMillis) {
    virtualNetwork.setDefaultDelayMillis(delayMillis);
    hosts.forEach(host -> client.network.declareHost(host.identity.getId()));
    connectClient().stream.close();
    scheduler.advanceTime(60_000);
    virtualNetwork.isolateMachine(client.transport);
  }

  private void dialHosts() {
    for (TestPeer host : hosts) {
      DialPriority priority = host.equals(server) ? DialPriority.HIGH : DialPriority.NORMAL;
      dials.add(client.open(host.transport.getEndpoint(), priority, () -> REPLY));
    }
  }

  private long countUplinkPackets() {
    return hosts.stream().mapToLong(host -> getLink(client, host).getPacketCount()).sum();
  }
}
