package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Address;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract of a stream on every kind of route. */
class RouteTest extends NetworkFixture {
  private TestMachine target;

  @BeforeEach
  void startTarget() throws InterruptedException {
    target = startMachine(options -> options.listen(ANY_PORT).relay(relayAddress));
    waitUntil(() -> readGauge("registrations") == 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tcp", "ws", "relay+tcp", "relay+ws"})
  void deliversMessagesInOrderInBothDirectionsBeforeClosing(String scheme) throws Exception {
    ByteString content = Bytes.generateRandom(random, 100_000);
    TestMachine dialer = startMachine();
    RecordingStream outgoing = dialer.dial(target, publishAddress(scheme), content);
    RecordingStream incoming = target.takeStream();
    assertThat(incoming.takeMessage().equals(content)).isTrue();
    outgoing.awaitOpen();
    List<ByteString> messages = new ArrayList<>(List.of(ByteString.EMPTY, content));
    for (int index = 0; index < 250; index++) { // More than a stream's window.
      messages.add(content.substring(random.nextInt(content.size())));
    }

    transferMessages(outgoing, incoming, messages, () -> {});
    transferMessages(incoming, outgoing, messages, incoming.stream::close);

    assertThat(outgoing.awaitClose()).contains("closed");
    dialer.close();
    waitUntil(
        () ->
            target.transport.getNetwork().countSessions() == 0 && readGauge("buffered.bytes") == 0);
  }

  /** Connecting takes one round trip; the flights after it must be one request and its response. */
  @ParameterizedTest
  @CsvSource({"socks5,tcp,2", "socks5,relay+tcp,2", "http,tcp,2", "socks5,ws,2", "http,relay+ws,2"})
  void firstResponseNeedsNoFurtherRoundTrip(
      String proxyScheme, String scheme, int expectedFlightCount) throws Exception {
    TestProxy proxy =
        startProxy(
            proxyScheme.equals("http")
                ? TestProxy::negotiateHttpConnect
                : TestProxy.createSocksNegotiation("device-7", "p@ss:word"));
    proxy.maxFlightCount = expectedFlightCount;
    TestMachine dialer =
        startMachine(
            options ->
                options.proxy(
                    proxyScheme + "://device-7:p%40ss:word@localhost:" + proxy.getPort()));

    RecordingStream outgoing = dialer.dial(target, publishAddress(scheme));
    RecordingStream incoming = target.takeStream();
    incoming.sendText("response to " + incoming.takeText());

    assertThat(outgoing.takeText()).isEqualTo("response to first");
    assertThat(incoming.stream.getPeer()).isEqualTo(dialer.identity.getId());
    assertThat(proxy.tunnels)
        .extracting(TestProxy.Tunnel::getFlightCount)
        .containsExactly(expectedFlightCount);
  }

  @Test
  void proxyThatDropsEarlyDataCostsOneRoundTrip() throws Exception {
    TestProxy proxy = startProxy(TestProxy::negotiateHttpConnect);
    proxy.renamedHeader = "Dundb-Early-Data";
    proxy.maxFlightCount = 4;

    RecordingStream outgoing =
        startMachine(options -> options.proxy(proxy.getHttpUri()))
            .dial(target, publishAddress("ws"));
    target.takeStream().sendText("response");

    assertThat(outgoing.takeText()).isEqualTo("response");
    assertThat(proxy.tunnels.get(0).getFlightCount()).isEqualTo(4);
  }

  @Test
  void refusesADialForAnotherKey() throws Exception {
    RecordingStream outgoing =
        startMachine().dial(startMachine(), target.transport.getListenAddress());

    assertThat(outgoing.awaitClose()).contains("for another machine");
    assertThat(target.accepted).isEmpty();
  }

  @Test
  void reportsWhyADialFailed() throws Exception {
    TestMachine dialer = startMachine();
    Address direct = target.transport.getListenAddress();

    assertThat(dialer.dial(target, relay.getAddress()).awaitClose()).contains("belongs to a relay");
    assertThat(dialer.dial(target, direct.toRelayed()).awaitClose()).contains("not to a relay");
    assertThat(dialer.dial(target, formatAddress("quic", "127.0.0.1")).awaitClose())
        .contains("Unsupported scheme");
    target.close();
    assertThat(dialer.dial(target, direct).awaitClose()).contains("refused", direct.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"tcp", "relay+tcp"})
  void closingATransportEndsItsConnections(String scheme) throws Exception {
    RecordingStream outgoing = startMachine().dial(target, formatAddress(scheme, "127.0.0.1"));
    outgoing.awaitOpen();

    target.close();

    assertThat(outgoing.awaitClose()).isNotEmpty();
    waitUntil(() -> readGauge("sockets") == 0 && readGauge("registrations") == 0);
  }

  private Address formatAddress(String scheme, String host) {
    Address server =
        scheme.startsWith("relay") ? relayAddress : target.transport.getListenAddress();
    return new Address(scheme + "://" + host + ":" + server.getServerUri().getPort());
  }

  private static void transferMessages(
      RecordingStream sender,
      RecordingStream receiver,
      List<ByteString> messages,
      Runnable afterSending)
      throws Exception {
    FutureTask<Void> sending =
        new FutureTask<>(
            () -> {
              for (ByteString message : messages) {
                assertThat(sender.sendWhenWritable(message, RecordingStream.TIMEOUT_SECONDS))
                    .isTrue();
              }
              afterSending.run();
              return null;
            });
    new Thread(sending).start();
    assertMessagesReceived(receiver, messages);
    sending.get();
  }

  private static void assertMessagesReceived(RecordingStream receiver, List<ByteString> messages)
      throws InterruptedException {
    for (ByteString expected : messages) {
      assertThat(receiver.takeMessage().equals(expected)).isTrue();
    }
  }

  /**
   * Returns an address of the target with {@code scheme}, and registers it there if it is relayed.
   */
  private Address publishAddress(String scheme) throws InterruptedException {
    Address address = formatAddress(scheme, "localhost");
    if (address.isRelayed()) {
      target.transport.getNetwork().registerAtRelay(address);
      waitUntil(() -> readGauge("registrations") == 2);
    }
    return address;
  }
}
