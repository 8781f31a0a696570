package app.dunhollow.db.rig.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.rig.cluster.Tasks;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

class SimulationTest {

  @Test
  void quickSeedRangePassesAndReachesFaults() {
    assertThat(runCommand("--seeds", "60", "--replay-every", "10"))
        .contains("60 seeds, 0 failed")
        .containsPattern("CRASH_BEFORE_FSYNC +[1-9]")
        .containsPattern("AUTHOR_CHAIN_FORKED +[1-9]")
        .containsPattern("MIGRATION_ATTEMPTED +[1-9]")
        .containsPattern("SECOND_GROUP_JOINED +[1-9]")
        .containsPattern("REPLICA_ERASED_BY_HOST +[1-9]")
        .containsPattern("CORRUPT_RECORD_REPLACED +[1-9]")
        .containsPattern("STALE_HOST_RETURNED +[1-9]")
        .containsPattern("INVITATION_EXPIRED +[1-9]")
        .containsPattern("GROUP_FORGOTTEN +[1-9]")
        .containsPattern("REPLICATED_DEVICE_DESTROYED +[1-9]")
        .containsPattern("HEAL_IN_BACKGROUND +[1-9]")
        .containsPattern("DELETED_GROUP_RESTORED +[1-9]")
        .containsPattern("FULL_HEAL_WITH_BACKLOG +[1-9]");
  }

  @Test
  void everySeedThatOnceFailedPasses() throws IOException {
    List<String> rows = readRegressionRows();

    // A parallel stream would leave cores idle, because a few seeds take most of the time.
    Queue<String> firstLines = new ConcurrentLinkedQueue<>();
    Tasks.runOnThreads(
        Runtime.getRuntime().availableProcessors(),
        rows.size(),
        index -> firstLines.add(runRegressionSeed(rows.get((int) index))));

    assertThat(firstLines).isNotEmpty().filteredOn(line -> !line.startsWith("State")).isEmpty();
  }

  @Test
  @ExpectedToFail("It takes 9.5 s")
  void healOfClonesOnSlowLinksLeavesASecondOfSlack() throws IOException {
    assertDefaultSlack(11579);
  }

  @Test
  @ExpectedToFail("It takes 9.5 s")
  void partialHealThroughTwoHostsLeavesASecondOfSlack() throws IOException {
    assertDefaultSlack(54785);
  }

  @Test
  @ExpectedToFail("It takes 9.5 s")
  void partialHealOfTwoGroupsLeavesASecondOfSlack() throws IOException {
    assertDefaultSlack(206973);
  }

  @Test
  void idleDeviceCatchesUp() {
    assertThat(
            runCommand(
                "--first-seed", "9219810", "--seeds", "1", "--without=COMPACTION,LARGE_HOSTS"))
        .contains("1 seeds, 0 failed");
  }

  @Test
  @ExpectedToFail("A partial heal takes 11.2 s; see journal/late-heals.md")
  void partialHealWithZonesIsTimely() {
    assertThat(
            runCommand(
                "--first-seed", "14002177", "--seeds", "1", "--without=COMPACTION,LARGE_HOSTS"))
        .contains("1 seeds, 0 failed");
  }

  @Test
  void deviceBecomesReplicatedAfterAFullDisk() {
    assertThat(
            runCommand(
                "--first-seed", "14000021", "--seeds", "1", "--without=COMPACTION,LARGE_HOSTS"))
        .contains("1 seeds, 0 failed");
  }

  @Test
  @ExpectedToFail("A joiner awaits a key after its inviter's disk was erased; not diagnosed")
  void joinCompletesAfterItsInviterIsErased() {
    assertThat(
            runCommand(
                "--first-seed", "9316185", "--seeds", "1", "--without=COMPACTION,LARGE_HOSTS"))
        .contains("1 seeds, 0 failed");
  }

  @Test
  @ExpectedToFail("A device that shares its key with a clone stays unreplicated; not diagnosed")
  void clonedDeviceBecomesReplicated() {
    assertThat(runCommand("--first-seed", "91005807", "--seeds", "1"))
        .contains("1 seeds, 0 failed");
  }

  @Test
  @ExpectedToFail("A synced device joins again after a clone has left; not diagnosed")
  void syncedDeviceDoesNotJoinAgainAfterItsCloneLeaves() {
    assertThat(
            runCommand(
                "--first-seed", "9319821", "--seeds", "1", "--without=COMPACTION,LARGE_HOSTS"))
        .contains("1 seeds, 0 failed");
  }

  @Test
  void idleGroupSendsOnlyHeartbeats() {
    assertThat(
            runCommand(
                "--first-seed", "9300367", "--seeds", "1", "--without=COMPACTION,LARGE_HOSTS"))
        .contains("1 seeds, 0 failed");
  }

  @Test
  @ExpectedToFail("Some heals exceed their budget; see journal/late-heals.md")
  void everySeedWithALateHealPasses() {
    assertSeedsPass(
        157, 71986, 80196, 80271, 5000955, 5003902, 7000938, 7001561, 8000411, 39410245, 39410295,
        44005333, 44010812, 90001386, 90002193);
  }

  @Test
  @ExpectedToFail("The retry budget delays the dial of the only reachable host by 9 and 15 s")
  void everySeedWithADelayedDialPasses() {
    assertSeedsPass(8002001, 91002219);
  }

  @Test
  @ExpectedToFail("No member dials an earlier one that uses the same relay")
  void memberThatReachesOnlyALaterMemberSyncsWithoutHosts() {
    assertSeedsPass(90001951);
  }

  @Test
  @ExpectedToFail("Two synced clones join again; not diagnosed")
  void seedsFromTheSearchWithCheckpointsPass() {
    assertSeedsPass(50705, 382186);
  }

  @Test
  void seedReplaysExactlyWithAndWithoutTrace(@TempDir Path directory) {
    Set<Feature> features = EnumSet.allOf(Feature.class);
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();

    SeedResult traced = Simulation.runSeed(21, features, directory, firstTrace::add);
    Simulation.runSeed(21, features, directory, secondTrace::add);

    assertThat(secondTrace).hasSizeGreaterThan(100).isEqualTo(firstTrace);
    assertThat(Simulation.runSeed(21, features, directory, null)).isEqualTo(traced);
  }

  /** Stops at the first failure, so an expected failure costs one run. */
  private static void assertSeedsPass(long... seeds) {
    for (long seed : seeds) {
      assertThat(runCommand("--first-seed", Long.toString(seed), "--seeds", "1"))
          .contains("1 seeds, 0 failed");
    }
  }

  /** Runs the row of {@code seed} without its lower slack. */
  private static void assertDefaultSlack(long seed) throws IOException {
    for (String row : readRegressionRows()) {
      if (row.startsWith(seed + ",")) {
        assertThat(runRegressionSeed(row.substring(0, row.lastIndexOf(',')))).startsWith("State");
      }
    }
  }

  private static List<String> readRegressionRows() throws IOException {
    try (InputStream input = SimulationTest.class.getResourceAsStream("regression-seeds.csv")) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(row -> !row.startsWith("#"))
          .toList();
    }
  }

  /** Returns the first line of the report, which is the failure if there is one. */
  private static String runRegressionSeed(String row) {
    String[] columns = row.split(",", -1);
    List<String> arguments =
        new ArrayList<>(List.of("--first-seed", columns[0], "--seeds", "1", "--threads", "1"));
    if (columns.length > 3) {
      arguments.add("--min-slack=" + columns[3]);
    }
    for (Feature feature : Feature.values()) {
      if (!columns[1].contains(feature.name())) {
        arguments.add("--without=" + feature);
      }
    }
    return runCommand(arguments.toArray(String[]::new)).lines().findFirst().orElseThrow();
  }

  private static String runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    new CommandLine(new SimulateCommand()).setOut(new PrintWriter(output)).execute(arguments);
    return output.toString();
  }
}
