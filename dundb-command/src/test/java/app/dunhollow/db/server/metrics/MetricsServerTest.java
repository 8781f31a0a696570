package app.dunhollow.db.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.relay.RelayServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MetricsServerTest {
  private static final Address ANY_PORT = Address.parse("127.0.0.1:0");

  private final HttpClient client = HttpClient.newHttpClient();
  private final PrometheusMeterRegistry registry = MetricsServer.createRegistry();
  private final AtomicBoolean ready = new AtomicBoolean();
  private final MetricsServer server = MetricsServer.start(ANY_PORT, registry, ready::get);

  @AfterEach
  void closeServer() {
    server.close();
  }

  @Test
  void isHealthyBeforeItIsReady() throws Exception {
    assertThat(fetchPath("/health").statusCode()).isEqualTo(200);
    assertThat(fetchPath("/ready").statusCode()).isEqualTo(503);
    ready.set(true);
    assertThat(fetchPath("/ready").statusCode()).isEqualTo(200);
    assertThat(fetchPath("/other").statusCode()).isEqualTo(404);
  }

  @Test
  void exposesTheMetersOfARelay() throws Exception {
    RelayServer.builder(ANY_PORT).meterRegistry(registry).start().close();

    assertThat(fetchPath("/metrics").body())
        .contains(
            "dundb_relay_registrations 0",
            "dundb_relay_forwarded_bytes_total 0",
            "dundb_relay_refusals_total{reason=\"invalid_proof\"} 0",
            "jvm_memory_used_bytes");
  }

  @Test
  void reportsAPortInUse() {
    Address address = Address.parse("127.0.0.1:" + server.getPort());

    assertThatThrownBy(() -> MetricsServer.start(address, registry, ready::get))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContainingAll(address.toString(), "in use");
  }

  private HttpResponse<String> fetchPath(String path) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path)).build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
