package app.dunhollow.db.server.metrics;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.transport.socket.ServerLocation;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/**
 * The operator's endpoints of a host or relay: {@code /metrics} for Prometheus, {@code /health}
 * (200 while the process runs) and {@code /ready} (200 or 503). It has no authentication.
 */
public final class MetricsServer implements AutoCloseable {
  private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final String host;
  private final HttpServer server;
  private final PrometheusMeterRegistry registry;
  private final BooleanSupplier ready;

  /** A thread per running request, so that a stalled client cannot block a health check. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("dundb-metrics", true));

  private MetricsServer(
      String host, HttpServer server, PrometheusMeterRegistry registry, BooleanSupplier ready) {
    this.host = host;
    this.server = server;
    this.registry = registry;
    this.ready = ready;
    server.createContext("/", this::handleRequest);
    server.setExecutor(executor);
    server.start();
  }

  /** Returns a registry with the meters for memory, threads, CPU and file descriptors. */
  public static PrometheusMeterRegistry createRegistry() {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    new JvmMemoryMetrics().bindTo(registry);
    new JvmThreadMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    return registry;
  }

  /** Binds {@code address}, whose port may be 0, or throws {@link InvalidRequestException}. */
  public static MetricsServer start(
      Address address, PrometheusMeterRegistry registry, BooleanSupplier ready) {
    ServerLocation location = ServerLocation.parse(address);
    try {
      return new MetricsServer(
          address.getServerUri().getHost(),
          HttpServer.create(new InetSocketAddress(location.host(), location.port()), 0),
          registry,
          ready);
    } catch (IOException e) {
      throw new InvalidRequestException(
          "Cannot serve metrics on " + address + ": " + e.getMessage(), e);
    }
  }

  /** Returns the bound {@code host:port}. */
  public String getAddress() {
    return host + ":" + getPort();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      switch (exchange.getRequestURI().getPath()) {
        case "/metrics" -> sendResponse(exchange, HttpURLConnection.HTTP_OK, registry.scrape());
        case "/health" -> sendResponse(exchange, HttpURLConnection.HTTP_OK, "ok\n");
        case "/ready" -> {
          if (ready.getAsBoolean()) {
            sendResponse(exchange, HttpURLConnection.HTTP_OK, "ready\n");
          } else {
            sendResponse(exchange, HttpURLConnection.HTTP_UNAVAILABLE, "not ready\n");
          }
        }
        default ->
            sendResponse(
                exchange,
                HttpURLConnection.HTTP_NOT_FOUND,
                "Unknown path, expected /metrics, /health or /ready\n");
      }
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, String text)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", CONTENT_TYPE);
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
      return;
    }
    byte[] body = text.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
