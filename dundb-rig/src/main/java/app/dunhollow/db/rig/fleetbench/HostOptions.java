package app.dunhollow.db.rig.fleetbench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the hosts of a fleet benchmark run. */
final class HostOptions {
  @Option(
      names = "--zones",
      description = "Zones, to which the hosts are assigned in turn; 0 for none.")
  int zoneCount;

  @Option(names = "--hosts", description = "Host processes.")
  int hostCount = 3;

  @Option(
      names = "--build",
      paramLabel = "DIR",
      description = "Runs the hosts of another checkout, which its bin/dundb has built.")
  @Nullable Path buildDirectory;

  @Option(
      names = "--dormant-groups",
      description = "Further groups of one commit, written to the hosts' disks before they start.")
  int dormantGroupCount;

  @Option(
      names = "--host-cpus",
      description = "CPU list for taskset. Repeatable: the hosts take the lists in turn.")
  List<String> cpuLists = new ArrayList<>();

  @Option(names = "--jvm-option", description = "An option for the hosts' JVMs. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--data-dir", description = "Parent of the temporary data directory.")
  @Nullable Path dataDirectory;

  @Option(names = "--log-dir", description = "Keeps the hosts' logs.")
  @Nullable Path logDirectory;

  void checkRanges() {
    requireAtLeast("--hosts", hostCount, 1);
    requireAtLeast("--dormant-groups", dormantGroupCount, 0);
  }
}
