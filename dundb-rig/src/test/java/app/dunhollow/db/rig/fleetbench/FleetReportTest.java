package app.dunhollow.db.rig.fleetbench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.rig.fleetbench.Measurements.Origin;
import app.dunhollow.db.rig.fleetbench.Measurements.Usage;
import app.dunhollow.db.rig.fleetbench.device.DeviceShard;
import app.dunhollow.db.rig.fleetbench.device.Load;
import app.dunhollow.db.rig.fleetbench.device.OperationKind;
import app.dunhollow.db.rig.fleetbench.device.OperationLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetReportTest {
  private static final List<Phase> PHASES = List.of(Phase.parse("seconds=2,joins=2"));
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final Measurements host =
      new Measurements(
          new Origin(1, 0, 3),
          PHASES,
          List.of(),
          Map.of(),
          Collections.nCopies(
              2,
              new Usage(
                  Map.of(0, 0.5),
                  Map.of("gc", 0.1, "worker", 0.4),
                  0,
                  1,
                  0.25,
                  0,
                  DeviceShard.Sample.ZERO)),
          List.of(),
          List.of(),
          true,
          Map.of("host-0", Map.of("group-1", Map.of("chain", 1L))),
          List.of());

  @Test
  void mergesTheTimingsOfAllGeneratorsWithTheUsageAndTheDiskOfTheHost(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("measurements");
    createGenerator(2, 30, 25_000).writeFile(file);

    FleetReport report =
        FleetReport.mergeMeasurements(
            List.of(Measurements.readFile(file), host, createGenerator(1, 70, 900)), 0);

    IntervalResult interval = report.intervals().get(0);
    assertThat(interval.operations().get(0).p50Millis()).isBetween(70.0, 72.1);
    assertThat(interval.operations().get(0).p99Millis()).isInfinite();
    assertThat(interval.stolenCores()).isEqualTo(0.25);
    assertThat(interval.formatLines())
        .contains(
            "  per join: hosts 250000.0 us, generator 100000.0 us; packets 14.00 up, 30.00 down");
    assertThat(interval.formatLines()).contains("  hosts' threads: worker 0.40, gc 0.10");
    assertThat(report.failures())
        .containsExactly(
            "LOST: no disk has a replicated write of group-2 of [host-0]: chain at sequence 1",
            "1 unfinished in 0-2 s: join");
  }

  @Test
  void splitsAPhaseIntoIntervals() {
    FleetReport report =
        FleetReport.mergeMeasurements(
            List.of(host, createGenerator(1, 70, 900), createGenerator(2, 30, 800)), 1);

    assertThat(report.intervals())
        .extracting(interval -> Math.round(interval.operations().get(0).maxMillis() / 100))
        .containsExactly(1L, 9L);
  }

  @Test
  void refusesAMissingOrRepeatedMachine() {
    for (List<Measurements> machines :
        List.of(
            List.of(host, createGenerator(1)),
            List.of(host, createGenerator(1), createGenerator(1)))) {
      assertThatThrownBy(() -> FleetReport.mergeMeasurements(machines, 0))
          .hasMessageContaining("one file from each of the 3 machines");
    }
  }

  @Test
  void sharesOfALoadAddUp() {
    Load load = Phase.parse("seconds=1,commits=10,online=140").load();

    assertThat(IntStream.range(0, 3).map(index -> load.computeShare(index, 3).onlineCount()))
        .containsExactly(46, 47, 47);
  }

  @Test
  void refusesMalformedPhasesAndEvents() {
    assertThatThrownBy(() -> Phase.parse("seconds=1,joins=-1")).hasMessageContaining("joins is");
    assertThatThrownBy(() -> Phase.parse("seconds=1,event=kill")).hasMessageContaining("[event]");
    assertThatThrownBy(() -> Event.parse("kind=slow,at=1")).hasMessageContaining("requires cores");
    assertThatThrownBy(() -> Event.parse("kind=kill,hosts=0-2")).hasMessageContaining("0+3+6");
  }

  /** The generator has one join in each second, with these latencies. */
  private static Measurements createGenerator(int machineIndex, long... latencyMillis) {
    OperationLog log = new OperationLog(0);
    for (int second = 0; second < latencyMillis.length; second++) {
      long startNanos = TimeUnit.SECONDS.toNanos(second);
      log.startOperation(OperationKind.JOIN, startNanos, Phase.DEFAULT_TIMEOUT_MILLIS)
          .finish(startNanos + latencyMillis[second] * NANOS_PER_MILLI);
    }
    return new Measurements(
        new Origin(1, machineIndex, 3),
        PHASES,
        List.of(),
        log.getHistograms(),
        Collections.nCopies(
            2,
            new Usage(
                Map.of(), Map.of(), 0.1, 1, 0, 0, new DeviceShard.Sample(14, 0, 30, 0, 0, 0, 1))),
        List.of(),
        List.of(
            new WriteCheck.ExpectedGroup(
                "group-" + machineIndex, List.of("host-0"), Map.of("chain", 1L))),
        true,
        Map.of(),
        List.of());
  }
}
