package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench restore}: from an account key to the first write in one of its groups. */
@Command(
    name = "restore",
    showDefaultValues = true,
    sortOptions = false,
    description = "Times the restore of an account while every other device is offline.")
final class RestoreBenchCommand implements Callable<Integer> {
  private static final int HOST_COUNT = 3;
  private static final int BATCH_SIZE = 100;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private record Sample(double firstWriteSeconds, double listedSeconds, double syncedSeconds) {}

  record RestoreReport(
      long seed,
      LinkProfile link,
      String workload,
      double budgetSeconds,
      Distribution plainJoinSeconds,
      Distribution firstWriteSeconds,
      Distribution listedSeconds,
      Distribution syncedSeconds,
      List<String> failures)
      implements Report {
    @Override
    public List<String> formatLines() {
      return List.of(
          workload + ", seed " + seed,
          link.formatLine(),
          "two join budgets (s): %.3f".formatted(2 * budgetSeconds),
          plainJoinSeconds.formatLine("join by invitation (s)", 3),
          firstWriteSeconds.formatLine("restore, first write (s)", 3),
          listedSeconds.formatLine("restore, group listed (s)", 3),
          syncedSeconds.formatLine("restore, all synced (s)", 3));
    }
  }

  @Option(names = "--groups", description = "Groups of the account, the large one included.")
  int groupCount = 12;

  @Option(names = "--rows", description = "Live rows in each group but one.")
  int rowCount = 1_000;

  @Option(names = "--large-rows", description = "Live rows in the large group.")
  int largeRowCount = 100_000;

  @Option(names = "--rounds", description = "Timed restores, each on a new device.")
  int roundCount = 10;

  @Option(
      names = "--warmup-rounds",
      description = "Untimed restores in the same process; 0 uses a new process for each.")
  int warmupRoundCount = 5;

  @Option(
      names = "--from-list",
      description = "The app waits until all groups are listed, and then opens one.")
  boolean opensFromList;

  @Mixin LinkOptions linkOptions = new LinkOptions(50, 50);
  @Mixin TestbedOptions options = new TestbedOptions();

  private final List<String> failures = new ArrayList<>();
  private final List<DatasetGroup> groups = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    requireAtLeast("--groups", groupCount, 2);
    requireAtLeast("--rounds", roundCount, 1);
    requireAtLeast("--warmup-rounds", warmupRoundCount, 0);
    return linkOptions.runCommand(this::runBenchmark);
  }

  private int runBenchmark() throws IOException {
    try (Testbed testbed = new Testbed(options, linkOptions.createNetwork(options.getSeed()))) {
      String accountKey = prepareAccount(testbed);
      testbed.setDeviceLink(linkOptions.getProfile());
      int deviceCount = 2 * (warmupRoundCount + roundCount);
      List<EmulatedDevice> warmDevices =
          warmupRoundCount == 0 ? List.of() : testbed.startDevices("phone", deviceCount, List.of());
      List<Sample> samples = new ArrayList<>();
      List<Double> plainJoins = new ArrayList<>();
      for (int index = 0; index < deviceCount; index++) {
        EmulatedDevice device =
            warmDevices.isEmpty()
                ? testbed.startNode("phone" + index, List.of())
                : warmDevices.get(index);
        DatasetGroup group = groups.get(index / 2 % (groupCount - 1));
        if (index % 2 == 0) {
          long startNanos = System.nanoTime();
          group.joinAndWrite(device, TIMEOUT);
          plainJoins.add((System.nanoTime() - startNanos) / 1e9);
        } else {
          samples.add(measureRestore(device, accountKey, group));
        }
        stopDevice(device, warmDevices.isEmpty());
      }
      return createReport(
              samples.subList(warmupRoundCount, samples.size()),
              plainJoins.subList(warmupRoundCount, plainJoins.size()))
          .publishTo(options.getOutputDirectory());
    }
  }

  /** Each group has a removed member, and so a rotated key. */
  private String prepareAccount(Testbed testbed) {
    testbed.startHosts(HOST_COUNT);
    EmulatedDevice owner = testbed.startNode("owner", testbed.getFleetOptions());
    EmulatedDevice formerMember = testbed.startNode("former-member", List.of());
    String accountKey =
        owner
            .client()
            .send("POST", "/v1/account", null)
            .requireSuccess()
            .path("account_key")
            .asText();
    for (int index = 0; index < groupCount; index++) {
      Dataset dataset = createDataset(index);
      DatasetGroup group =
          new DatasetGroup(owner, dataset, DatasetSummary.compute(dataset), BATCH_SIZE);
      group.addFormerMembers(List.of(formerMember), 1);
      group.renewInvitation(true);
      groups.add(group);
    }
    awaitAccount(owner);
    owner.process().kill();
    formerMember.process().kill();
    return accountKey;
  }

  private Dataset createDataset(int groupIndex) {
    return new GeneratedDataset(
        options.getSeed() + groupIndex,
        groupIndex == groupCount - 1 ? largeRowCount : rowCount,
        GeneratedDataset.DEFAULT_TABLE_COUNT,
        GeneratedDataset.DEFAULT_OPERATIONS_PER_ROW);
  }

  private Sample measureRestore(EmulatedDevice device, String accountKey, DatasetGroup group) {
    DeviceClient client = device.client();
    long startNanos = System.nanoTime();
    client.send("POST", "/v1/account/restore", Map.of("account_key", accountKey)).requireSuccess();
    while (!isListed(client, group) && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
      Tasks.sleep(POLL_INTERVAL);
    }
    long listedNanos = System.nanoTime();
    client.awaitStatus(group.getGroupId(), "writable", TIMEOUT);
    group.writeFirstRow(device);
    long writeNanos = System.nanoTime();
    awaitAccount(device);
    long syncedNanos = System.nanoTime();
    if (!groups.stream().allMatch(each -> each.hasExpectedRowCount(device))
        || !group.hasExpectedRows(device)) {
      failures.add(device.getName() + " has wrong rows");
    }
    return new Sample(
        (writeNanos - startNanos) / 1e9,
        (listedNanos - startNanos) / 1e9,
        (syncedNanos - startNanos) / 1e9);
  }

  private boolean isListed(DeviceClient client, DatasetGroup group) {
    return opensFromList
        ? client.send("GET", "/v1/groups", null).requireSuccess().path("groups").size()
            == groupCount
        : client.send("GET", "/v1/groups/" + group.getGroupId() + "/status", null).isSuccess();
  }

  private void awaitAccount(EmulatedDevice device) {
    JsonNode status =
        device
            .client()
            .send("GET", "/v1/account?wait=synced&timeout_ms=50000", null)
            .requireSuccess();
    if (!status.path("synced").asBoolean()) {
      failures.add(device.getName() + " has not synced its account: " + status);
    }
  }

  /** A device that stayed online would link the next one. */
  private static void stopDevice(EmulatedDevice device, boolean hasOwnProcess) {
    if (hasOwnProcess) {
      device.process().kill();
      return;
    }
    DeviceClient client = device.client();
    client.send("DELETE", "/v1/account", null).requireSuccess();
    client
        .send("GET", "/v1/groups", null)
        .requireSuccess()
        .findValuesAsText("group_id")
        .forEach(client::forgetGroup);
  }

  private RestoreReport createReport(List<Sample> samples, List<Double> plainJoins) {
    LinkProfile link = linkOptions.getProfile();
    Duration roundTrip =
        Duration.ofMillis((long) link.delay().minMillis() + link.delay().maxMillis());
    return new RestoreReport(
        options.getSeed(),
        link,
        "%d groups of %d rows and one of %d".formatted(groupCount - 1, rowCount, largeRowCount),
        JoinBounds.compute(
                roundTrip,
                DatasetEncoder.measureByteCount(createDataset(0), 1, BATCH_SIZE),
                link.getSustainedDownMegabits())
            .budgetSeconds(),
        Distribution.of(plainJoins, Double::doubleValue),
        Distribution.of(samples, Sample::firstWriteSeconds),
        Distribution.of(samples, Sample::listedSeconds),
        Distribution.of(samples, Sample::syncedSeconds),
        failures);
  }
}
