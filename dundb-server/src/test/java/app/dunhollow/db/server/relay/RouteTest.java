package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Connection;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract of a connection on every kind of route. */
class RouteTest extends NetworkFixture {
  private TestMachine target;

  @BeforeEach
  void startTarget() throws InterruptedException {
    target = startMachine(options -> options.listen(ANY_PORT).relay(relayAddress));
    waitUntil(() -> readGauge("registrations") == 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tcp", "ws", "relay+tcp", "relay+ws"})
  void deliversFramesInOrderInBothDirectionsBeforeClosing(String scheme) throws Exception {
    ByteString content = Bytes.generateRandom(random, Connection.MAX_FRAME_BYTES);
    RecordingConnection outgoing = startMachine().dial(target, publishAddress(scheme), content);
    RecordingConnection incoming = target.takeConnection();
    assertThat(incoming.takeFrame().equals(content)).isTrue();
    outgoing.awaitOpen();
    List<ByteString> frames = new ArrayList<>(List.of(ByteString.EMPTY, content));
    for (int index = 0; index < 250; index++) { // More than a stream's window.
      frames.add(content.substring(random.nextInt(content.size())));
    }

    sendFrames(outgoing, frames);
    assertFramesReceived(incoming, frames);
    sendFrames(incoming, frames);
    incoming.connection.close();

    assertFramesReceived(outgoing, frames);
    assertThat(outgoing.awaitClose()).contains("closed");
    waitUntil(
        () ->
            target.transport.getConnectionCount() == 0
                && readGauge("streams") == 0
                && readGauge("buffered.bytes") == 0);
  }

  /** Connecting takes one round trip; the flights after it must be one request and its response. */
  @ParameterizedTest
  @CsvSource({"socks5,tcp,2", "socks5,relay+tcp,2", "http,tcp,2", "socks5,ws,4", "http,relay+ws,4"})
  void firstResponseNeedsNoFurtherRoundTrip(
      String proxyScheme, String scheme, int expectedFlightCount) throws Exception {
    TestProxy proxy =
        startProxy(
            proxyScheme.equals("http")
                ? TestProxy::negotiateHttpConnect
                : TestProxy.createSocksNegotiation("device-7", "p@ss:word"));
    TestMachine dialer =
        startMachine(
            options ->
                options.proxy(
                    proxyScheme + "://device-7:p%40ss:word@localhost:" + proxy.getPort()));

    RecordingConnection outgoing = dialer.dial(target, publishAddress(scheme));
    RecordingConnection incoming = target.takeConnection();
    incoming.sendText("response to " + incoming.takeText());

    assertThat(outgoing.takeText()).isEqualTo("response to first");
    assertThat(incoming.connection.getPeer()).isEqualTo(dialer.identity.getId());
    assertThat(proxy.tunnels)
        .extracting(TestProxy.Tunnel::getFlightCount)
        .containsExactly(expectedFlightCount);
  }

  @Test
  void refusesADialForAnotherKey() throws Exception {
    RecordingConnection outgoing =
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
    RecordingConnection outgoing = startMachine().dial(target, formatAddress(scheme, "127.0.0.1"));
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

  private static void sendFrames(RecordingConnection sender, List<ByteString> frames)
      throws InterruptedException {
    for (ByteString frame : frames) {
      assertThat(sender.sendWhenWritable(frame, RecordingConnection.TIMEOUT_SECONDS)).isTrue();
    }
  }

  private static void assertFramesReceived(RecordingConnection receiver, List<ByteString> frames)
      throws InterruptedException {
    for (ByteString expected : frames) {
      assertThat(receiver.takeFrame().equals(expected)).isTrue();
    }
  }

  /**
   * Returns an address of the target with {@code scheme}, and registers it there if it is relayed.
   */
  private Address publishAddress(String scheme) throws InterruptedException {
    Address address = formatAddress(scheme, "localhost");
    if (address.isRelayed()) {
      target.transport.registerAtRelay(address);
      waitUntil(() -> readGauge("registrations") == 2);
    }
    return address;
  }
}
