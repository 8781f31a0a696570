package app.dunhollow.db.server.host;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.LongStream;

/** The outcomes and latencies of the requests of devices. */
final class RequestMeters {
  final Counter hostRefusals;
  final Counter groupRefusals;
  final Counter inputRefusals;
  final Timer joinLatency;
  final Timer reconnectLatency;

  RequestMeters(MeterRegistry registry) {
    hostRefusals = describeRefusals("host_overloaded").register(registry);
    groupRefusals = describeRefusals("group_overloaded").register(registry);
    inputRefusals = describeRefusals("request_refused").register(registry);
    joinLatency =
        describeLatency("join", "From a join request to its acceptance").register(registry);
    reconnectLatency =
        describeLatency("reconnect", "From a stream to its session").register(registry);
  }

  private static Counter.Builder describeRefusals(String reason) {
    return Counter.builder("dundb.refusals")
        .description("Refused device streams")
        .tag("reason", reason);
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
