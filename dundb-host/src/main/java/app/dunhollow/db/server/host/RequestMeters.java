package app.dunhollow.db.server.host;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.LongStream;

/** The outcomes and latencies of the requests of devices. */
final class RequestMeters {
  final Counter refusals;
  final Timer joinLatency;
  final Timer reconnectLatency;

  RequestMeters(MeterRegistry registry) {
    refusals =
        Counter.builder("dundb.refusals")
            .description("Refused device streams")
            .tag("reason", "request_refused")
            .register(registry);
    joinLatency =
        describeLatency("join", "From a join request to its acceptance").register(registry);
    reconnectLatency =
        describeLatency("reconnect", "From a stream to its session").register(registry);
  }

  private static Timer.Builder describeLatency(String name, String description) {
    return Timer.builder("dundb." + name + ".latency")
        .description(description)
        .serviceLevelObjectives(
            LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1_000, 2_500, 10_000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new));
  }
}
