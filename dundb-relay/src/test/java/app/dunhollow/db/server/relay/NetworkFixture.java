package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.SocketTransport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A relay on loopback, with machines and proxies that are closed after each test. */
abstract class NetworkFixture {
  static final Address ANY_PORT = Address.parse("127.0.0.1:0");

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  final Random random = new Random(1);
  MeterRegistry meters;
  RelayServer relay;
  Address relayAddress;

  @BeforeEach
  void startDefaultRelay() {
    startRelay(RelayServer.builder(ANY_PORT));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(RecordingStream.TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left for the condition").isPositive();
      Thread.sleep(5);
    }
  }

  <T extends AutoCloseable> T closeAfterTest(T resource) {
    resources.push(resource);
    return resource;
  }

  void startRelay(RelayServer.Builder builder) {
    meters = new SimpleMeterRegistry();
    relay = closeAfterTest(builder.meterRegistry(meters).start());
    relayAddress = relay.getAddress().toRelayed();
  }

  TestMachine startMachine() {
    return startMachine(options -> {});
  }

  TestMachine startMachine(Consumer<SocketTransport.Builder> options) {
    return closeAfterTest(new TestMachine(Identity.generate(random), options));
  }

  TestProxy startProxy(TestProxy.Negotiation negotiation) throws IOException {
    return closeAfterTest(new TestProxy(ServerSocketFactory.getDefault(), negotiation));
  }

  TestProxy startForwarder(Address target) throws IOException {
    return startProxy((input, output) -> target.getServerUri().getPort());
  }

  long readGauge(String name) {
    return (long) meters.get("dundb.relay." + name).gauge().value();
  }

  long countRefusals(String reason) {
    return (long) meters.get("dundb.relay.refusals").tag("reason", reason).counter().count();
  }
}
