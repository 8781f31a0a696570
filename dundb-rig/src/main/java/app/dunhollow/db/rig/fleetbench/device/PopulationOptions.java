package app.dunhollow.db.rig.fleetbench.device;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.error.InvalidRequestException;
import picocli.CommandLine.Option;

/** The groups and load devices of a fleet benchmark. */
public final class PopulationOptions {
  @Option(names = "--groups", description = "Groups whose devices take part in the load.")
  public int groupCount = 2_000;

  @Option(names = "--group-size", description = "Devices per group; 0 for the target's mix.")
  int groupSize;

  @Option(names = "--groups-per-device", description = "0 for the target's mix.")
  int groupsPerDevice;

  @Option(
      names = "--joined-percent",
      description = "Share of the groups that get the joins. The others hold only 1 KiB of rows.")
  double joinedPercent = 100;

  @Option(
      names = "--group-bytes",
      description = "Encoded rows of a group that gets joins; 0 for the target's mix.")
  int groupBytes = 35 * 1024;

  @Option(
      names = "--import-groups",
      description = "Write the groups without joins to the hosts' disks, instead of founding them.")
  public boolean importsGroups;

  @Option(names = "--member-commits", description = "One-row commits in each member's history.")
  int memberCommitCount = 1;

  @Option(names = "--tcp-percent", description = "Share of the devices that cannot use UDP.")
  double tcpPercent = 10;

  @Option(
      names = "--no-backoff-percent",
      description = "Share of the devices that dial again at once after a refusal.")
  double noBackoffPercent;

  @Option(
      names = "--one-upstream",
      description = "Every group ranks host 0 first, so that host gets all devices.")
  boolean oneUpstream;

  @Option(names = "--delay-ms", description = "One-way delay between a load device and a host.")
  public int delayMillis;

  @Option(
      names = "--down-mbit",
      description = "Each load device's downlink, or 0 for no limit. Its uplink has a quarter.")
  public int downlinkMegabits;

  @Option(names = "--seed", description = "Seed of the groups and of the load.")
  public long seed = 1;

  public void checkRanges() {
    requireAtLeast("--groups", groupCount, 1);
    requireAtLeast("--group-size", groupSize, 0);
    requireAtLeast("--groups-per-device", groupsPerDevice, 0);
    requireAtLeast("--group-bytes", groupBytes, 0);
    requireAtLeast("--member-commits", memberCommitCount, 0);
    requireAtLeast("--delay-ms", delayMillis, 0);
    requireAtLeast("--down-mbit", downlinkMegabits, 0);
    checkPercent("--joined-percent", joinedPercent);
    checkPercent("--tcp-percent", tcpPercent);
    checkPercent("--no-backoff-percent", noBackoffPercent);
  }

  private static void checkPercent(String option, double percent) {
    if (!(percent >= 0 && percent <= 100)) {
      throw new InvalidRequestException(option + " is " + percent + ", expected 0 to 100");
    }
  }
}
