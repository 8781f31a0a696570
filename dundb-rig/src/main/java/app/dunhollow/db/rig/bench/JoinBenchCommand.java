package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import app.dunhollow.db.rig.dataset.Dataset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench join}: the options of {@link JoinBenchmark}. */
@Command(
    name = "join",
    showDefaultValues = true,
    sortOptions = false,
    description = "Times joins, from redeeming the invitation to the first acknowledged write.")
final class JoinBenchCommand implements Callable<Integer> {
  /** Who serves the joiners. */
  enum Donor {
    HOSTS,
    RELAYED_MEMBER,
    DIRECT_MEMBER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Mixin DatasetOptions datasetOptions = new DatasetOptions();

  @Option(
      names = "--load-batch",
      description = "Commits of the dataset that are loaded as one transaction.")
  int loadBatchSize = 1;

  @Option(names = "--former-members", description = "Members that have written and been removed.")
  int formerMemberCount;

  @Option(
      names = "--cohort-size",
      description = "Former members that share an invitation, and are removed in a row.")
  int cohortSize = 1;

  @Option(
      names = "--updates-before-invitation",
      description =
          "Updates before each batch's invitation, which is then redeemed after --invitation-age-ms. The inviter is on the joiners' link.")
  int updateCount;

  @Option(
      names = "--invitation-age-ms",
      description = "With --updates-before-invitation: time from the invitation to its redemption.")
  int invitationAgeMillis = 1_000;

  @Option(
      names = "--inviter-paused",
      description = "With --updates-before-invitation: the inviter is paused during the joins.")
  boolean inviterPaused;

  @Mixin LinkOptions linkOptions = new LinkOptions(50, 50);

  @Option(names = "--donor", description = "One of: ${COMPLETION-CANDIDATES}.")
  Donor donor = Donor.HOSTS;

  @Option(
      names = "--donor-uplink-mbit",
      description = "Byte-level uplink of each donor; 0 is unlimited.")
  double donorUplinkMegabits;

  @Option(names = "--joiners", description = "Timed joins, each on a new device.")
  int joinerCount = 10;

  @Option(
      names = "--arrival-window-s",
      description = "Joiners arrive at random within this time; with 0, one after another.")
  int arrivalWindowSeconds;

  @Option(
      names = "--batch",
      description =
          "Joins that overlap. Each batch gets a new invitation, and is checked and erased before the next. With 0, all joiners stay.")
  int batchSize;

  @Option(names = "--start-interval-ms", description = "Time between the starts within a batch.")
  int startIntervalMillis = 100;

  @Option(
      names = "--groups",
      description = "Groups with the same rows, which the joiners take in turn.")
  int groupCount = 1;

  @Option(
      names = "--competing-flow",
      description = "Runs a TCP CUBIC download on each joiner's link, and reports its share.")
  boolean competingFlow;

  @Option(names = "--cold-jvm", description = "Runs each timed join as the first one of a new JVM.")
  boolean coldJvm;

  @Option(names = "--one-core", description = "Pins each cold JVM to one core, with taskset.")
  boolean oneCore;

  @Option(
      names = "--join-at-start",
      description = "Joins as soon as the cold JVM is ready, instead of after its idle time.")
  boolean joinAtStart;

  @Option(
      names = "--warmup-joins",
      description = "Untimed joins of another group, per joiner process.")
  int warmupJoinCount = 20;

  @Option(
      names = "--donor-warmup-joins",
      description = "Untimed joins of small groups that the donors serve first.")
  int donorWarmupJoinCount;

  @Option(
      names = "--rounds",
      description =
          "Runs of the scenario in the same JVMs, each with a new group. The last one is the result.")
  int roundCount = 1;

  @Option(
      names = "--joiner-jvm-option",
      paramLabel = "OPTION",
      description = "Option for the joiners' JVMs, such as a heap limit; repeatable.")
  List<String> joinerJvmOptions = new ArrayList<>();

  @Option(
      names = "--joiner-option",
      paramLabel = "OPTION",
      description = "Network option for the joiners, such as --lan-discovery; repeatable.")
  List<String> joinerOptions = new ArrayList<>();

  @Option(names = "--devices-per-process", description = "Timed joiners that share a warm JVM.")
  int devicesPerProcess = 150;

  @Option(
      names = "--settle-s",
      description = "Idle time before the first timed join, in which donors build a snapshot.")
  int settleSeconds = 8;

  @Option(
      names = "--timeout-s",
      description = "A longer join is unfinished and counts as infinite.")
  int timeoutSeconds = 180;

  @Option(
      names = "--kill-host",
      description = "Kills the serving host halfway through the arrival window.")
  boolean killHost;

  @Option(
      names = "--interruptions",
      description =
          "Resets, crashes and silent cuts during each join but the first, which is clean.")
  int interruptionCount;

  @Mixin TestbedOptions testbedOptions = new TestbedOptions();

  @Override
  public Integer call() throws Exception {
    checkOptions();
    return linkOptions.runCommand(this::runBenchmark);
  }

  private void checkOptions() {
    requireAtLeast("--cohort-size", cohortSize, 1);
    requireAtLeast("--batch", batchSize, 0);
    requireAtLeast("--start-interval-ms", startIntervalMillis, 0);
    requireAtLeast("--groups", groupCount, 1);
    requireAtLeast("--former-members", formerMemberCount, 0);
    requireAtLeast("--updates-before-invitation", updateCount, inviterPaused ? 1 : 0);
    requireAtLeast("--invitation-age-ms", invitationAgeMillis, 0);
    if (updateCount > 0 && datasetOptions.datasetFile != null) {
      throw new IllegalArgumentException("--updates-before-invitation cannot edit a --dataset");
    }
    if (inviterPaused && donor != Donor.HOSTS) {
      throw new IllegalArgumentException(
          "--inviter-paused needs --donor hosts, but it is " + donor);
    }
    if ((oneCore || joinAtStart) && !coldJvm) {
      throw new IllegalArgumentException("--one-core and --join-at-start need --cold-jvm");
    }
    int linkCount = linkOptions.getProfiles().size();
    if (linkCount > 1 && updateCount > 0) {
      throw new IllegalArgumentException(
          "--updates-before-invitation needs one --link, but there are " + linkCount);
    }
    if (donor != Donor.HOSTS && (donor == Donor.DIRECT_MEMBER ? 1 : groupCount) % linkCount != 0) {
      throw new IllegalArgumentException(
          "Each founder has one link, so %d profiles in --link need --donor hosts, or relayed-member with a multiple of %d --groups"
              .formatted(linkCount, linkCount));
    }
    if (competingFlow) {
      linkOptions.requirePacketLevel("--competing-flow");
    }
    if (donorUplinkMegabits > 0 && linkOptions.isPacketLevel()) {
      throw new IllegalArgumentException(
          "--donor-uplink-mbit is for byte-level links; with --link, a member has --up-mbit");
    }
    requireAtLeast("--joiners", joinerCount, 1);
    requireAtLeast("--donor-uplink-mbit", donorUplinkMegabits, 0);
    requireAtLeast("--arrival-window-s", arrivalWindowSeconds, killHost ? 1 : 0);
    requireAtLeast("--warmup-joins", warmupJoinCount, 0);
    requireAtLeast("--devices-per-process", devicesPerProcess, 1);
    requireAtLeast("--load-batch", loadBatchSize, 1);
    requireAtLeast("--timeout-s", timeoutSeconds, 1);
    requireAtLeast("--donor-warmup-joins", donorWarmupJoinCount, 0);
    requireAtLeast("--interruptions", interruptionCount, 0);
    if (interruptionCount > 0
        && (!coldJvm || arrivalWindowSeconds > 0 || batchSize > 0 || joinerCount < 2)) {
      throw new IllegalArgumentException(
          "--interruptions needs --cold-jvm, --arrival-window-s 0, --batch 0 and at least 2 --joiners");
    }
    requireAtLeast("--rounds", roundCount, 1);
    if (roundCount > 1 && (coldJvm || killHost)) {
      throw new IllegalArgumentException(
          "--cold-jvm and --kill-host need --rounds 1, but it is " + roundCount);
    }
    if (killHost && donor != Donor.HOSTS) {
      throw new IllegalArgumentException("--kill-host needs --donor hosts, but it is " + donor);
    }
  }

  private int runBenchmark() throws IOException {
    Dataset dataset = datasetOptions.createDataset(testbedOptions.getSeed());
    try (Testbed testbed =
        new Testbed(testbedOptions, linkOptions.createNetwork(testbedOptions.getSeed()))) {
      return new JoinBenchmark(this, testbed, dataset)
          .measureJoins()
          .publishTo(testbedOptions.getOutputDirectory());
    }
  }
}
