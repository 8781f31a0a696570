package app.dunhollow.db.server.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.transport.socket.BufferBudget;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** The meters of a relay. None is labelled with a key or an address. */
final class RelayMetrics {
  /** Why the relay refused or ended a connection. */
  enum Refusal {
    INVALID_REQUEST,
    INVALID_PROOF,
    TOO_MANY_REGISTRATIONS,
    TARGET_NOT_REGISTERED,
    TARGET_UNAVAILABLE,
    BUFFER_LIMIT
  }

  private final Counter dials;
  private final Counter forwardedBytes;
  private final Map<Refusal, Counter> refusals = new EnumMap<>(Refusal.class);
  private final AtomicInteger streamCount = new AtomicInteger();

  RelayMetrics(MeterRegistry registry, RoutingTable routes, BufferBudget budget) {
    Gauge.builder("dundb.relay.registrations", routes::getRegistrationCount)
        .description("Registered machines")
        .register(registry);
    Gauge.builder("dundb.relay.parked.dials", routes::getParkedCount)
        .description("Dials that wait for their target to register")
        .register(registry);
    Gauge.builder("dundb.relay.streams", streamCount::get)
        .description("Connections that are being forwarded")
        .register(registry);
    Gauge.builder("dundb.relay.buffered.bytes", budget::getTotalBytes)
        .description("Memory of the packets that await forwarding")
        .register(registry);
    dials =
        Counter.builder("dundb.relay.dials")
            .description("Requests to forward a connection")
            .register(registry);
    forwardedBytes =
        Counter.builder("dundb.relay.forwarded.bytes")
            .description("Bytes received for forwarding, in both directions")
            .register(registry);
    for (Refusal refusal : Refusal.values()) {
      refusals.put(
          refusal,
          Counter.builder("dundb.relay.refusals")
              .description("Connections that the relay refused or ended")
              .tag("reason", refusal.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
  }

  void countDial() {
    dials.increment();
  }

  void countForwardedBytes(int byteCount) {
    forwardedBytes.increment(byteCount);
  }

  void countRefusal(Refusal refusal) {
    requireNonNull(refusals.get(refusal)).increment();
  }

  void addStreams(int delta) {
    streamCount.addAndGet(delta);
  }
}
