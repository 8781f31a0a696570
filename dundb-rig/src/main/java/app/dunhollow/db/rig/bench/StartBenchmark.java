package app.dunhollow.db.rig.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElseGet;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.rig.bench.StartLauncher.Kind;
import app.dunhollow.db.rig.bench.StartReport.Start;
import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.dataset.DatasetTable;
import app.dunhollow.db.rig.dataset.RowDigest;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.LinkProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Joins a hosted group from new processes, one at a time. Each has a new invitation that follows
 * some edits and has reached the hosts, and its rows are compared with the dataset afterward.
 */
final class StartBenchmark {
  private static final int HOST_COUNT = 3;
  private static final int LOAD_BATCH_SIZE = 10;
  private static final int HOST_WARMUP_JOIN_COUNT = 40;

  /** The time in which a link reaches its recipient, at the least. */
  private static final long INVITATION_AGE_MILLIS = 1_000;

  private static final String FIRST_WRITE = "INSERT INTO turns (marker) VALUES ('first write')";
  private static final List<String> APP_PHASES =
      List.of("main", "opened", "redeemed", "writable", "written");

  private final StartBenchCommand options;
  private final Testbed testbed;
  private final long encodedByteCount;
  private final Random random;
  private final Dataset dataset;
  private final DatasetGroup group;
  private final Path directory;
  private final StartLauncher launcher;
  private final List<Start> starts = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();

  StartBenchmark(StartBenchCommand options, Testbed testbed)
      throws IOException, InterruptedException {
    this.options = options;
    this.testbed = testbed;
    long seed = options.testbedOptions.getSeed();
    random = new Random(seed);
    dataset = options.datasetOptions.createDataset(seed);
    encodedByteCount =
        DatasetEncoder.measureByteCount(
            dataset, options.datasetOptions.authorCount, LOAD_BATCH_SIZE);
    testbed.startHosts(HOST_COUNT);
    EmulatedDevice founder = testbed.startNode("founder", testbed.getFleetOptions());
    directory = founder.dataDirectory().resolveSibling("starts");
    Build build = options.testbedOptions.getBuilds().findOtherBuild();
    launcher =
        new StartLauncher(
            requireNonNullElseGet(build, Build::getCurrent), directory, StartProbe.class);
    List<EmulatedDevice> authors = new ArrayList<>(List.of(founder));
    if (options.datasetOptions.authorCount > 1) {
      authors.addAll(
          testbed.startDevices("author", options.datasetOptions.authorCount - 1, List.of()));
    }
    group = new DatasetGroup(authors, dataset, DatasetSummary.compute(dataset), LOAD_BATCH_SIZE);
    DonorWarmUp.runJoins(testbed, founder, HOST_WARMUP_JOIN_COUNT, seed + 1);
  }

  StartReport measureStarts() throws IOException, InterruptedException {
    long[] startTicks = readCpuTicks();
    Duration earlierLateTime = testbed.getNetwork().getLateTime();
    for (int run = 0; run < options.runCount; run++) {
      for (LinkProfile profile : options.linkOptions.getProfiles()) {
        for (Kind kind : options.launchers) {
          for (int coreCount : options.coreCounts) {
            measureStart(profile, kind, coreCount);
          }
        }
      }
    }
    long[] endTicks = readCpuTicks();
    return new StartReport(
        group.getSummary().rowCount(),
        starts,
        100.0 * (endTicks[1] - startTicks[1]) / (endTicks[0] - startTicks[0]),
        testbed.getNetwork().getLateTime().minus(earlierLateTime).toMillis(),
        failures);
  }

  private void measureStart(LinkProfile profile, Kind kind, int coreCount)
      throws IOException, InterruptedException {
    if (options.updateCount > 0) {
      group.updateRows(options.updateCount, options.datasetOptions.editPattern);
    }
    group.renewInvitation(true);
    String name = "joiner" + starts.size();
    EmulatedMachine machine = testbed.getNetwork().createMachine(name, EmulatedMachine.Role.DEVICE);
    machine.configureLink(profile, random);
    Path dataDirectory = directory.resolve(name);
    List<String> command = StartLauncher.getPrefix(testbed, machine, coreCount);
    command.addAll(createCommand(kind, dataDirectory.toString()));
    Thread.sleep(INVITATION_AGE_MILLIS);
    machine.resetCounters();

    Path log = directory.resolve(name + ".log");
    long startNanos = System.nanoTime();
    Process process = new ProcessBuilder(command).redirectError(log.toFile()).start();
    String output = process.inputReader(UTF_8).readLine();
    long outputNanos = System.nanoTime();
    double cpuSeconds = process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
    if (process.waitFor() != 0 || output == null) {
      throw new IllegalStateException(name + " has failed:\n" + Files.readString(log));
    }

    Map<String, Long> phaseNanos = new LinkedHashMap<>();
    phaseNanos.put("first_packet", machine.getFirstContactNanos());
    if (kind == Kind.APP) {
      String[] times = output.split(" ", -1);
      IntStream.range(0, times.length)
          .forEach(index -> phaseNanos.put(APP_PHASES.get(index), Long.parseLong(times[index])));
    } else {
      phaseNanos.put("writable", outputNanos);
    }
    long originNanos =
        options.pauseMillis > 0 ? phaseNanos.getOrDefault("opened", startNanos) : startNanos;
    Map<String, Double> phaseSeconds = new LinkedHashMap<>();
    phaseNanos.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(phase -> phaseSeconds.put(phase.getKey(), (phase.getValue() - originNanos) / 1e9));
    JoinBounds bounds =
        JoinBounds.compute(
            machine.getRoundTrip(), encodedByteCount, profile.getSustainedDownMegabits());
    String variant = profile.name() + " " + kind + " cores=" + coreCount;
    starts.add(new Start(variant, bounds, phaseSeconds, cpuSeconds));
    checkRows(dataDirectory);
  }

  private List<String> createCommand(Kind kind, String dataDirectory) {
    return kind == Kind.APP
        ? launcher.getAppCommand(
            options.appJvmOptions,
            dataDirectory,
            group.getInvitation(),
            FIRST_WRITE,
            Integer.toString(options.pauseMillis))
        : launcher.getCliCommand(kind, "join", "--data-dir", dataDirectory, group.getInvitation());
  }

  /** The rig's own namespace has no route to the hosts, so this device receives nothing more. */
  private void checkRows(Path dataDirectory) {
    RowDigest digest = new RowDigest();
    try (Device device = Device.builder(dataDirectory).open()) {
      Group joined = device.getGroup(group.getGroupId());
      for (DatasetTable table : dataset.getTables()) {
        joined
            .query(table.getSelectSql())
            .rows()
            .forEach(row -> digest.addRow(table.name(), row.getValues()));
      }
    }
    if (!digest.toHex().equals(group.getSummary().digest())) {
      failures.add(dataDirectory.getFileName() + " does not have the rows of the dataset");
    }
  }

  /** Returns the machine's total and stolen CPU time. See proc_stat(5). */
  private static long[] readCpuTicks() throws IOException {
    String[] fields = Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1);
    long[] ticks = Arrays.stream(fields, 1, 9).mapToLong(Long::parseLong).toArray();
    return new long[] {Arrays.stream(ticks).sum(), ticks[7]};
  }
}
