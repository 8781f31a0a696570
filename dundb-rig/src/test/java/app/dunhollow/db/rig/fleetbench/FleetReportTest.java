package app.dunhollow.db.rig.fleetbench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.rig.fleetbench.Measurements.HostUsage;
import app.dunhollow.db.rig.fleetbench.Measurements.Interval;
import app.dunhollow.db.rig.fleetbench.Measurements.Origin;
import app.dunhollow.db.rig.fleetbench.Measurements.PhaseMeasurements;
import app.dunhollow.db.rig.fleetbench.Measurements.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetReportTest {
  private static final Phase PHASE = Phase.parse("seconds=10,joins=1,event=erase");

  private final Measurements host =
      new Measurements(
          new Origin(1, 0, 3),
          0,
          0,
          List.of(
              new PhaseMeasurements(
                  PHASE,
                  Map.of(),
                  List.of(new HostUsage(0, 1, 100, 1_000, 2)),
                  0,
                  new Interval(2_000, 4_000))),
          0,
          List.of());

  @Test
  void mergesTheTimingsOfAllGeneratorsWithTheEventOfTheHost(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("measurements");
    createGenerator(
            2,
            new Timing(3_000, 30, false, null),
            new Timing(5_000, Double.POSITIVE_INFINITY, false, "timeout"),
            new Timing(9_990, 20, false, null))
        .writeFile(file);

    FleetReport report =
        FleetReport.mergeMeasurements(
            List.of(
                Measurements.readFile(file),
                host,
                createGenerator(
                    1, new Timing(1_999, 70, false, null), new Timing(2_500, 900, true, null))));

    FleetReport.OperationResult joins = report.phases().get(0).operations().get(0);
    assertThat(joins.throughput()).isEqualTo(0.3);
    assertThat(joins.latencyMillis().p50()).isEqualTo(70);
    assertThat(joins.latencyMillis().p99()).isInfinite();
    assertThat(joins.otherGroupsLatencyMillis().max()).isEqualTo(30);
    assertThat(report.phases().get(0).refillMegabytesPerSecond()).isEqualTo(20);
    assertThat(report.failures()).containsExactly("1 joins in phase 1: timeout");
  }

  @Test
  void refusesAMissingOrRepeatedMachine() {
    for (List<Measurements> machines :
        List.of(
            List.of(host, createGenerator(1)),
            List.of(host, createGenerator(1), createGenerator(1)))) {
      assertThatThrownBy(() -> FleetReport.mergeMeasurements(machines))
          .hasMessageContaining("one file from each of the 3 machines");
    }
  }

  @Test
  void onlyTheGeneratorsShareTheLoadAndTheirSharesAddUp() {
    MachineOptions machine = new MachineOptions();
    machine.hostAddresses = List.of("a:1");
    machine.generatorCount = 3;
    int[] shares = new int[5];
    for (int index = 0; index < shares.length; index++) {
      machine.machineIndex = index;
      shares[index] = machine.computeShare(140);
    }

    assertThat(shares).containsExactly(0, 46, 47, 47, 0);
  }

  private static Measurements createGenerator(int machineIndex, Timing... joins) {
    return new Measurements(
        new Origin(1, machineIndex, 3),
        1,
        40_000,
        List.of(new PhaseMeasurements(PHASE, Map.of("join", List.of(joins)), List.of(), 1, null)),
        0,
        List.of());
  }
}
