package app.dunhollow.db.server.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Clock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** The meters of a relay. None is labelled with a key or an address. */
final class RelayMetrics {
  /** Why the relay refused a packet. */
  enum Refusal {
    INVALID_REQUEST,
    INVALID_PROOF,
    TARGET_NOT_REGISTERED,
    UNAUTHORIZED,
    RATE_LIMITED,
    OVERLOADED
  }

  private final Counter forwardedBytes;
  private final Map<Refusal, Counter> refusals = new EnumMap<>(Refusal.class);

  RelayMetrics(MeterRegistry registry, RoutingTable routes, Clock clock) {
    Gauge.builder(
            "dundb.relay.registrations",
            () -> routes.countRegistrations(registration -> true, clock.getMonotonicMillis()))
        .description("Registered machines")
        .register(registry);
    Gauge.builder(
            "dundb.relay.unauthorized.registrations",
            () ->
                routes.countRegistrations(Registration::isUnauthorized, clock.getMonotonicMillis()))
        .description("Registered machines that have shown no authorization of this relay's fleet")
        .register(registry);
    Gauge.builder("dundb.relay.streams", () -> routes.countDialers(clock.getMonotonicMillis()))
        .description("Dialers whose packets are being forwarded")
        .register(registry);
    FunctionCounter.builder("dundb.relay.dials", routes, RoutingTable::getDialCount)
        .description("Dialers that have reached a registered machine")
        .register(registry);
    forwardedBytes =
        Counter.builder("dundb.relay.forwarded.bytes")
            .description("Bytes received for forwarding, in both directions")
            .register(registry);
    for (Refusal refusal : Refusal.values()) {
      refusals.put(
          refusal,
          Counter.builder("dundb.relay.refusals")
              .description("Packets that the relay refused")
              .tag("reason", refusal.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
  }

  void countForwardedBytes(int byteCount) {
    forwardedBytes.increment(byteCount);
  }

  void countDiscardedPackets(int packetCount) {
    requireNonNull(refusals.get(Refusal.OVERLOADED)).increment(packetCount);
  }

  void countRefusal(Refusal refusal) {
    requireNonNull(refusals.get(refusal)).increment();
  }
}
