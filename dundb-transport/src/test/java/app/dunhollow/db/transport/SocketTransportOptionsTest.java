package app.dunhollow.db.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.error.InvalidRequestException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketTransportOptionsTest {
  private static final Address ANY_PORT = Address.parse("127.0.0.1:0");

  private final SocketTransport.Builder builder =
      SocketTransport.builder(Identity.generate(new Random(1)));

  @Test
  void reportsAPortInUseAndFreesItOnClose() {
    try (SocketTransport holderOfThreads = builder.open()) {
      assertThat(holderOfThreads.getNetwork().getLocalAddresses()).isEmpty();
      Address address;
      try (SocketTransport first = builder.listen(ANY_PORT).open()) {
        address = first.getListenAddress();
        assertThatThrownBy(builder.listen(address)::open)
            .isInstanceOf(InvalidRequestException.class)
            .hasMessageContainingAll(address.toString(), "in use");
      }
      for (int round = 0; round < 20; round++) {
        try (SocketTransport next = builder.open()) {
          assertThat(next.getNetwork().getLocalAddresses()).containsExactly(address);
        }
      }
    }
  }

  @Test
  void sessionTasksStayOnTheirNetworkThread() throws Exception {
    TransportThreads threads = TransportThreads.acquire();
    try {
      Scheduler scheduler = threads.getEventLoops();
      CompletableFuture<Boolean> sameThread = new CompletableFuture<>();

      scheduler.execute(
          () -> {
            Thread first = Thread.currentThread();
            scheduler.execute(() -> sameThread.complete(first.equals(Thread.currentThread())));
          });

      assertThat(sameThread.get(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      threads.release();
    }
  }

  @Test
  void closesConnectionsPastTheLimit() throws IOException {
    try (SocketTransport transport = builder.listen(ANY_PORT).maxIncomingConnections(1).open()) {
      URI uri = transport.getListenAddress().getServerUri();
      try (Socket first = new Socket(uri.getHost(), uri.getPort());
          Socket second = new Socket(uri.getHost(), uri.getPort())) {
        second.setSoTimeout(10_000);
        assertThat(second.getInputStream().read()).isEqualTo(-1);
        first.setSoTimeout(100);
        assertThatThrownBy(first.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  void publishesAdvertisedAddressesAndRelaysInPlaceOfTheListenAddress() {
    builder
        .listen(ANY_PORT)
        .advertise(Address.parse("wss://localhost/sync"))
        .relay(Address.parse("localhost:7400"));
    try (SocketTransport transport = builder.open()) {
      assertThat(transport.getNetwork().getLocalAddresses())
          .extracting(Address::uri)
          .containsExactly("wss://localhost/sync", "relay+tcp://localhost:7400");
    }
  }

  @Test
  void refusesUnsupportedSchemes() {
    assertThatThrownBy(() -> builder.relay(Address.parse("https://localhost")))
        .hasMessageContaining("expected tcp, ws or wss");
    assertThatThrownBy(builder.listen(Address.parse("wss://localhost:0"))::open)
        .hasMessageContaining("reverse proxy");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "localhost:1080",
        "socks4://user:secret@localhost:1",
        "socks5://user:secret@localhost:70000",
        "socks5://user:secret@",
        "http://a b:secret@localhost",
        "socks5://zoë:secret@localhost:1"
      })
  void refusesAnInvalidProxyWithoutRevealingItsPassword(String uri) {
    assertThatThrownBy(() -> builder.proxy(uri))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("Invalid proxy")
        .hasMessageNotContaining("secret")
        .hasNoCause();
  }
}
