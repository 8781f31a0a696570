package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.virtual.VirtualLink;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions through a relay, with restarts, cuts, new addresses, clones and stalled readers. */
class RelayFaultTest extends VirtualRelay {
  private final Machine target = new Machine(Identity.generate(random));
  private final Machine dialer = new Machine(Identity.generate(random));

  @Test
  void idleDialProbesAnUnregisteredMachineCheaplyAndFindsItAgain() {
    RecordingStream outgoing = new RecordingStream();
    dialer.sessions.openStream(
        new Endpoint(target.identity.getId(), List.of(ADDRESS)),
        DialPriority.IDLE,
        () -> ByteString.EMPTY,
        outgoing);
    scheduler.advanceTime(30_000);
    long byteCount = network.getByteCount();

    scheduler.advanceTime(60_000);

    assertThat(network.getByteCount() - byteCount).isLessThan(21 * 70);
    target.registerAtRelay(ADDRESS);
    waitUntil(outgoing::isConnected, 4_000);
  }

  @Test
  void dialCompletesWhenItsTargetRegisters() {
    RecordingStream outgoing = dialer.dial(target);
    scheduler.advanceTime(20_000);

    Cancellable firstRequest = target.registerAtRelay(ADDRESS);
    Cancellable secondRequest = target.registerAtRelay(ADDRESS);
    firstRequest.cancel();
    firstRequest.cancel();

    waitUntil(outgoing::isConnected, 1_400);
    secondRequest.cancel();
    waitUntil(() -> readGauge("registrations") == 0, 50);
    assertThat(target.sockets.getSocketCount()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listProtocolPairs")
  void sessionSurvivesARestartOfTheRelay(Protocol targetProtocol, Protocol dialerProtocol)
      throws Exception {
    RecordingStream outgoing = connect(targetProtocol, dialerProtocol);

    transport.powerOff();
    startRelay();

    assertExchangeWithin(outgoing, 5_000);
  }

  @ParameterizedTest
  @MethodSource("listProtocolPairs")
  void sessionSurvivesASilentCutOfItsRegistration(Protocol targetProtocol, Protocol dialerProtocol)
      throws Exception {
    RecordingStream outgoing = connect(targetProtocol, dialerProtocol);

    network.isolateMachine(target.sockets);
    scheduler.advanceTime(12_000);
    network.healAllLinks();

    assertExchangeWithin(outgoing, 3_000);
  }

  @Test
  void registrationMovesToTcpWhenOnlyItsOutgoingDatagramsAreLost() throws Exception {
    RecordingStream outgoing = connect(Protocol.DATAGRAM, Protocol.DATAGRAM);

    target.selectProtocol(Protocol.STREAM);
    for (int index = 0; index < 3; index++) {
      new Machine(Identity.generate(random)).dial(target);
      scheduler.advanceTime(330);
    }

    assertExchangeWithin(outgoing, 10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 3_000})
  void registrationThatLostItsFirstDatagramsReturnsToUdp(long lossMillis) {
    target.selectProtocol(Protocol.STREAM);
    target.registerAtRelay(ADDRESS);
    scheduler.advanceTime(lossMillis);
    assertThat(transport.getSocketCount()).isOne();
    assertThat(readGauge("registrations")).isOne();

    target.selectProtocol(Protocol.DATAGRAM);

    waitUntil(() -> transport.getSocketCount() == 0, lossMillis + 1_000);
    assertThat(readGauge("registrations")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newAddressOfEitherEndCostsTwoRoundTrips(boolean ofTarget) throws Exception {
    network.setDefaultDelayMillis(100);
    RecordingStream outgoing = connect(Protocol.DATAGRAM, Protocol.DATAGRAM);

    network.resetConnections((ofTarget ? target : dialer).sockets, transport);

    assertExchangeWithin(outgoing, 3 * 400);
  }

  @Test
  void dialerWithAnotherIpAddressKeepsItsSession() throws Exception {
    RecordingStream outgoing = connect(Protocol.DATAGRAM, Protocol.DATAGRAM);

    dialer.sockets.setPublicHost("other");
    network.resetConnections(dialer.sockets, transport);

    assertExchangeWithin(outgoing, 1_000);
  }

  @ParameterizedTest
  @EnumSource
  void registrationReturnsAfterAnHourLongCut(Protocol protocol) throws Exception {
    connect(protocol, protocol);
    network.isolateMachine(target.sockets);
    scheduler.advanceTime(3_600_000);
    assertThat(readGauge("registrations") + readGauge("streams")).isZero();
    assertThat(target.sockets.getSocketCount()).isLessThan(25);

    network.healAllLinks();

    waitUntil(dialer.dial(target)::isConnected, 3_000);
  }

  @ParameterizedTest
  @CsvSource({"true, 120", "false, 24"})
  void idleRegistrationSendsFewKeepalives(boolean foreground, long expectedCount) {
    target.sessions.setForeground(foreground);
    target.registerAtRelay(ADDRESS);

    assertThat(
            scheduler.runUntil(
                () -> scheduler.getMonotonicMillis() > 1_000 && readGauge("registrations") == 0,
                600_000))
        .isFalse();

    assertThat(network.getLink(target.sockets, transport).getPacketCount())
        .isBetween(expectedCount - 3, expectedCount + 3);
  }

  @Test
  void silentPeersDoNotSlowTheDialsOfAMachineWhoseRelaysAnswer() {
    dialer.registerAtRelay(ADDRESS);
    dialer.registerAtRelay(Address.parse("relay+tcp://relay:2"));
    List<Machine> peers =
        Stream.generate(() -> new Machine(Identity.generate(random))).limit(30).toList();
    peers.forEach(peer -> peer.registerAtRelay(ADDRESS));
    scheduler.advanceTime(1_000);
    peers.forEach(peer -> network.isolateMachine(peer.sockets));
    peers.forEach(dialer::dial);
    scheduler.advanceTime(8_000);
    long initialPacketCount = network.getLink(dialer.sockets, transport).getPacketCount();

    scheduler.advanceTime(5_000);

    assertThat(network.getLink(dialer.sockets, transport).getPacketCount() - initialPacketCount)
        .isGreaterThanOrEqualTo(5L * peers.size());
  }

  @Test
  void idleMachineIsReachableInTimeAfterAllOfItsRelaysRestart() {
    target.registerAtRelay(ADDRESS);
    target.registerAtRelay(Address.parse("relay+tcp://relay:2"));
    scheduler.advanceTime(2_000);

    transport.powerOff();
    startRelay();

    waitUntil(dialer.dial(target)::isConnected, 10_000);
  }

  @Test
  void secondIdleRegistrationSendsAKeepaliveEvery20Seconds() {
    target.registerAtRelay(ADDRESS);
    target.registerAtRelay(Address.parse("relay+tcp://relay:2"));

    scheduler.advanceTime(600_000);

    assertThat(network.getLink(target.sockets, transport).getPacketCount()).isBetween(144L, 156L);
  }

  @Test
  void lossOfTheFirstRegistrationRenewsTheOthers() {
    target.registerAtRelay(Address.parse("relay+tcp://first:1"));
    target.registerAtRelay(ADDRESS);
    scheduler.advanceTime(42_000);

    transport.powerOff();
    startRelay();

    waitUntil(dialer.dial(target)::isConnected, 10_000);
  }

  @Test
  void backgroundKeepalivesLeaveTogether() {
    target.sessions.setForeground(false);
    target.registerAtRelay(ADDRESS);
    scheduler.advanceTime(7_000);
    target.registerAtRelay(Address.parse("relay+tcp://relay:2"));
    scheduler.advanceTime(60_000);
    VirtualLink uplink = network.getLink(target.sockets, transport);
    long initialPacketCount = uplink.getPacketCount();

    waitUntil(() -> uplink.getPacketCount() > initialPacketCount, 25_000);
    waitUntil(() -> uplink.getPacketCount() == initialPacketCount + 2, 1);
  }

  @Test
  void machinesWithOneKeyStayRegisteredAndEitherAnswersADial() throws Exception {
    RecordingStream outgoing = connect(Protocol.DATAGRAM, Protocol.DATAGRAM);
    Machine clone = new Machine(target.identity);
    clone.registerAtRelay(ADDRESS);
    scheduler.advanceTime(120_000);
    assertThat(readGauge("registrations")).isEqualTo(2);
    assertExchangeWithin(outgoing, 200);

    RecordingStream second = new Machine(Identity.generate(random)).dial(target);
    second.sendText("once");
    scheduler.advanceTime(60_000);
    assertThat(second.isClosed()).isFalse();
    assertThat(List.of(target.accepted.get(1), clone.accepted.get(0)))
        .filteredOn(RecordingStream::hasMessage)
        .hasSize(1);

    target.sockets.powerOff();
    waitUntil(new Machine(Identity.generate(random)).dial(target)::isConnected, 200);
  }

  @Test
  void stalledReaderBlocksOnlyItsOwnSessionAndLosesNothing() throws Exception {
    RecordingStream outgoing = connect(Protocol.STREAM, Protocol.STREAM);
    Machine slow = new Machine(Identity.generate(random));
    slow.selectProtocol(Protocol.STREAM);
    RecordingStream stalled = slow.dial(target);
    scheduler.advanceTime(2_000);
    ByteString content = Bytes.generateRandom(random, 16 << 20);
    long initialBytes = network.getByteCount();

    network.getLink(transport, slow.sockets).stallAfterBytes(0);
    target.accepted.get(1).stream.sendMessage(content);
    scheduler.advanceTime(1_000);

    assertThat(network.getByteCount() - initialBytes).isLessThan(12 << 20);
    assertExchangeWithin(outgoing, 200);
    network.healAllLinks();
    waitUntil(stalled::hasMessage, 10_000);
    assertThat(stalled.takeMessage().equals(content)).isTrue();
  }

  static Stream<Arguments> listProtocolPairs() {
    return Stream.of(Protocol.values())
        .flatMap(first -> Stream.of(Protocol.values()).map(second -> Arguments.of(first, second)));
  }

  private RecordingStream connect(Protocol targetProtocol, Protocol dialerProtocol)
      throws InterruptedException {
    target.selectProtocol(targetProtocol);
    dialer.selectProtocol(dialerProtocol);
    target.registerAtRelay(ADDRESS);
    scheduler.advanceTime(1_000);
    RecordingStream outgoing = dialer.dial(target);
    scheduler.advanceTime(10_000);
    assertExchangeWithin(outgoing, 400);
    return outgoing;
  }

  private void assertExchangeWithin(RecordingStream outgoing, long timeoutMillis)
      throws InterruptedException {
    RecordingStream incoming = target.accepted.get(0);
    outgoing.sendText("up");
    incoming.sendText("down");
    long startMillis = scheduler.getMonotonicMillis();
    waitUntil(() -> outgoing.hasMessage() && incoming.hasMessage(), 60_000);
    assertThat(scheduler.getMonotonicMillis() - startMillis).isLessThanOrEqualTo(timeoutMillis);
    assertThat(List.of(incoming.takeText(), outgoing.takeText())).containsExactly("up", "down");
  }
}
