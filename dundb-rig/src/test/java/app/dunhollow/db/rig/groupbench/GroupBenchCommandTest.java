package app.dunhollow.db.rig.groupbench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import app.dunhollow.db.rig.groupbench.GroupBenchCommand.GroupReport;
import app.dunhollow.db.rig.groupbench.GroupBenchCommand.Measurement;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class GroupBenchCommandTest {
  @Test
  void twoDevicesReceiveEachCommitOnceAfterOneDelay() {
    GroupReport report = runBenchmark("--devices=2", "--loss-percent=0", "--phases=LOAD");

    Measurement load = report.measurements().get(0);
    assertThat(report.failures()).isEmpty();
    assertThat(load.seconds().p50()).isBetween(0.9, 1.0);
    // A commit travels without its author, key id and parent.
    assertThat(load.bytesByPurpose().get("useful"))
        .isBetween(load.minimumBytes() * 80 / 100, load.minimumBytes() * 82 / 100);
    assertThat(load.bytesByPurpose().values()).allMatch(byteCount -> byteCount >= 0);
  }

  @Test
  void healTakesAtLeastOneRoundTrip() {
    GroupReport report = runBenchmark("--devices=4", "--phases=ISOLATED");

    assertThat(report.failures()).isEmpty();
    assertThat(report.measurements().get(0).seconds().max()).isBetween(1.8, 10.0);
  }

  @Test
  void groupWithOneOnlineDeviceIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> runBenchmark("--devices=3", "--offline=2"))
        .withMessageContaining("offline=2");
  }

  private static GroupReport runBenchmark(String... arguments) {
    return CommandLine.populateCommand(new GroupBenchCommand(), arguments).runPhases();
  }
}
