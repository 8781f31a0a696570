package app.dunhollow.db.rig.fleetbench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import picocli.CommandLine.Option;

/** The groups and links of a {@link Population}. */
final class PopulationOptions {
  @Option(names = "--groups", description = "Groups, most of them dormant.")
  int groupCount = 2_000;

  @Option(names = "--group-bytes", description = "Encoded rows per group; 500 rows by default.")
  int groupBytes = 35 * 1024;

  @Option(names = "--group-commits", description = "One-row commits in each group's history.")
  int commitCount;

  @Option(
      names = "--one-upstream",
      description = "Every group ranks host 0 first, so that host gets all devices.")
  boolean oneUpstream;

  @Option(names = "--delay-ms", description = "One-way delay between a load device and a host.")
  int delayMillis;

  @Option(names = "--seed", description = "Seed of the data and of the choice of groups.")
  long seed = 1;

  void checkRanges() {
    requireAtLeast("--groups", groupCount, 1);
    requireAtLeast("--group-bytes", groupBytes, 1);
    requireAtLeast("--group-commits", commitCount, 0);
    requireAtLeast("--delay-ms", delayMillis, 0);
  }
}
