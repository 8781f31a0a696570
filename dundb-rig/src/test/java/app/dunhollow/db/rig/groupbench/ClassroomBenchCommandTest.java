package app.dunhollow.db.rig.groupbench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import app.dunhollow.db.rig.groupbench.ClassroomBenchCommand.ClassroomReport;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ClassroomBenchCommandTest {
  @Test
  void isolatedJoinersNeedTheTimeOfTheirSharedLink() {
    ClassroomReport report = runBenchmark("--joiners=20", "--site-mbit=30");

    assertThat(report.failures()).isEmpty();
    assertThat(report.seconds().max()).isBetween(report.floorSeconds(), 2 * report.floorSeconds());
    assertThat(report.sentFactor()).isBetween(1.0, 1.6);
  }

  @Test
  void joinersWithoutUdpShareTheSnapshotOnTheirLocalNetwork() {
    ClassroomReport report =
        runBenchmark("--link=school-local", "--joiners=40", "--arrival-window-s=10", "--block-udp");

    assertThat(report.failures()).isEmpty();
    assertThat(report.sentFactor()).isLessThan(0.7);
    assertThat(report.bytesByPurpose().values()).allMatch(byteCount -> byteCount >= 0);
  }

  @Test
  void unknownLinkIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> runBenchmark("--link=library"))
        .withMessageContaining("library");
  }

  private static ClassroomReport runBenchmark(String... arguments) {
    return CommandLine.populateCommand(new ClassroomBenchCommand(), arguments).runJoins();
  }
}
