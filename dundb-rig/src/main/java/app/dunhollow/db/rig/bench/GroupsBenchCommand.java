package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElseGet;

import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench groups}: the start of a device that is in many hosted groups. */
@Command(
    name = "groups",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Starts a device with many groups in new processes, alternating with one that has one.")
final class GroupsBenchCommand implements Callable<Integer> {
  private static final int HOST_COUNT = 3;
  private static final int LOAD_THREAD_COUNT = 4;
  private static final int ROW_COUNT = 100;
  private static final Duration SETTLE_TIME = Duration.ofSeconds(15);
  private static final String WRITE = "INSERT INTO turns (marker) VALUES ('first write')";

  /** One process. The bytes are those of both directions, with IP headers, until it has synced. */
  record Start(
      double writtenSeconds,
      double syncedSeconds,
      long byteCount,
      long descriptorCount,
      long heapBytes) {}

  /** {@code unchanged} has the starts without a write. */
  record GroupsReport(
      int groupCount,
      List<Start> single,
      List<Start> many,
      List<Start> unchanged,
      List<String> failures)
      implements Report {
    @Override
    public List<String> formatLines() {
      return List.of(
          groupCount + " groups",
          Distribution.of(single, Start::writtenSeconds).formatLine("first write, 1 group, s", 2),
          Distribution.of(many, Start::writtenSeconds).formatLine("first write, s", 2),
          Distribution.of(many, Start::syncedSeconds).formatLine("all synced, s", 2),
          Distribution.of(many, Start::descriptorCount).formatLine("descriptors", 0),
          Distribution.of(many, start -> start.heapBytes() / 1e6).formatLine("heap, MB", 0),
          Distribution.of(unchanged, start -> start.byteCount() / 1e3)
              .formatLine("unchanged sync, KB", 1));
    }
  }

  @Option(names = "--groups", description = "Groups of the device, each with 100 rows.")
  int groupCount = 100;

  @Option(names = "--runs", description = "Starts of each kind.")
  int runCount = 5;

  @Option(names = "--cores", description = "Cores for the device's process.")
  int coreCount = 4;

  @Mixin LinkOptions linkOptions = new LinkOptions(50, 50);
  @Mixin TestbedOptions options = new TestbedOptions();

  private final List<String> failures = new ArrayList<>();
  private int startCount;

  @Override
  public Integer call() throws Exception {
    linkOptions.requirePacketLevel("This benchmark");
    requireAtLeast("--groups", groupCount, 1);
    requireAtLeast("--runs", runCount, 1);
    requireAtLeast("--cores", coreCount, 1);
    return linkOptions.runCommand(this::runBenchmark);
  }

  private int runBenchmark() throws IOException, InterruptedException {
    try (Testbed testbed = new Testbed(options, linkOptions.createNetwork(options.getSeed()))) {
      testbed.startHosts(HOST_COUNT);
      EmulatedDevice single = testbed.startNode("single", testbed.getFleetOptions());
      EmulatedDevice many = testbed.startNode("many", testbed.getFleetOptions());
      String singleId = createGroups(single, 1)[0];
      String[] groupIds = createGroups(many, groupCount);
      Tasks.sleep(SETTLE_TIME);
      single.process().terminate();
      many.process().terminate();
      StartLauncher launcher =
          new StartLauncher(
              requireNonNullElseGet(options.getBuilds().findOtherBuild(), Build::getCurrent),
              many.dataDirectory().resolveSibling("starts"),
              GroupsProbe.class);
      GroupsReport report =
          new GroupsReport(
              groupCount, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), failures);
      Random random = new Random(options.getSeed());
      for (int run = 0; run < runCount; run++) {
        String groupId = groupIds[random.nextInt(groupCount)];
        report.unchanged().add(measureStart(testbed, launcher, many.dataDirectory()));
        report
            .single()
            .add(measureStart(testbed, launcher, single.dataDirectory(), singleId, WRITE));
        report.many().add(measureStart(testbed, launcher, many.dataDirectory(), groupId, WRITE));
      }
      return report.publishTo(options.getOutputDirectory());
    }
  }

  private String[] createGroups(EmulatedDevice founder, int count) {
    Dataset dataset =
        new GeneratedDataset(options.getSeed(), ROW_COUNT, GeneratedDataset.DEFAULT_TABLE_COUNT, 2);
    DatasetSummary summary = DatasetSummary.compute(dataset);
    String[] groupIds = new String[count];
    Tasks.runOnThreads(
        LOAD_THREAD_COUNT,
        count,
        index -> {
          groupIds[(int) index] =
              new DatasetGroup(founder, dataset, summary, ROW_COUNT).getGroupId();
          founder.awaitReplicated(groupIds[(int) index]);
        });
    founder
        .client()
        .send("POST", "/v1/device/sync", Map.of("timeout_ms", 100_000))
        .requireSuccess();
    return groupIds;
  }

  private Start measureStart(
      Testbed testbed, StartLauncher launcher, Path directory, String... write)
      throws IOException, InterruptedException {
    String name = "start" + startCount++;
    EmulatedMachine machine = testbed.getNetwork().createMachine(name, EmulatedMachine.Role.DEVICE);
    machine.configureLink(linkOptions.getProfile(), new Random(options.getSeed()));
    List<String> command = StartLauncher.getPrefix(testbed, machine, coreCount);
    command.addAll(launcher.getAppCommand(List.of(), directory.toString()));
    command.addAll(List.of(write));
    long startNanos = System.nanoTime();
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    BufferedReader output = process.inputReader(UTF_8);
    output.readLine();
    double writtenSeconds = (System.nanoTime() - startNanos) / 1e9;
    boolean synced = Boolean.parseBoolean(output.readLine());
    double syncedSeconds = (System.nanoTime() - startNanos) / 1e9;
    long byteCount = machine.getSentByteCount() + machine.getReceivedByteCount();
    List<Long> resources = output.lines().map(Long::valueOf).toList();
    if (process.waitFor() != 0) {
      throw new IllegalStateException(name + " has exit code " + process.exitValue());
    }
    if (!synced) {
      failures.add(name + " has not synced all groups");
    }
    return new Start(writtenSeconds, syncedSeconds, byteCount, resources.get(0), resources.get(1));
  }
}
