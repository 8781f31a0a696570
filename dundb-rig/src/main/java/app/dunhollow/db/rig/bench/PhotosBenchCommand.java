package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.rig.bench.AttachmentFiles.Added;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench photos}: what attachments cost joins and rows on a phone's link. */
@Command(
    name = "photos",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Times joins, first photos and rows in a group with attachments, beside one without.")
final class PhotosBenchCommand implements Callable<Integer> {
  private static final long VIDEO_BYTES = 12_000_000;
  private static final Duration MESSAGE_INTERVAL = Duration.ofMillis(310);

  record Join(boolean hasPhotos, long receivedBytes, double seconds) {}

  /** {@code joins} are in their order, in which both groups grow. */
  record PhotosReport(
      Map<String, Distribution> results,
      List<Join> joins,
      long emulatorLateMillis,
      List<String> failures)
      implements Report {
    @Override
    public List<String> formatLines() {
      List<String> lines = new ArrayList<>();
      results.forEach((label, result) -> lines.add(result.formatLine(label, 3)));
      lines.add("the emulator was late for " + emulatorLateMillis + " ms");
      return lines;
    }
  }

  @Option(names = "--photos", description = "Photos of 1-3 MB in the group.")
  int photoCount = 300;

  @Option(names = "--joins", description = "Timed joins of each group.")
  int joinCount = 100;

  @Option(names = "--reads", description = "Joiners that then read a photo.")
  int readCount = 20;

  @Option(names = "--messages", description = "Timed rows with and without a transfer.")
  int messageCount = 40;

  @Mixin LinkOptions linkOptions = new LinkOptions(50, 50);
  @Mixin TestbedOptions options = new TestbedOptions();

  private final Map<String, List<Double>> samples = new LinkedHashMap<>();
  private final List<Join> joins = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    requireAtLeast("--photos", photoCount, 1);
    requireAtLeast("--joins", joinCount, 0);
    requireAtLeast("--messages", messageCount, 0);
    return linkOptions.runCommand(this::runBenchmark);
  }

  private int runBenchmark() throws IOException {
    try (Testbed testbed = new Testbed(options, linkOptions.createNetwork(options.getSeed()))) {
      testbed.startHosts(3);
      EmulatedDevice founder = testbed.startNode("founder", testbed.getFleetOptions());
      testbed.setDeviceLink(linkOptions.getProfile());
      if (joinCount > 0) {
        measureJoins(testbed, founder);
      }
      if (messageCount > 0) {
        measureRows(testbed, founder);
      }
      Map<String, Distribution> results = new LinkedHashMap<>();
      samples.forEach(
          (label, values) -> results.put(label, Distribution.of(values, Double::doubleValue)));
      return new PhotosReport(
              results, joins, testbed.getNetwork().getLateTime().toMillis(), List.of())
          .publishTo(options.getOutputDirectory());
    }
  }

  /** Each joiner is a new device of one warm process. The groups take turns. */
  private void measureJoins(Testbed testbed, EmulatedDevice founder) {
    Random random = new Random(options.getSeed());
    List<String> groupIds = List.of(foundGroup(founder), foundGroup(founder));
    List<Added> photos = new ArrayList<>();
    for (int index = 0; index < photoCount; index++) {
      photos.add(
          AttachmentFiles.addFile(
              founder.client(), groupIds.get(0), random.nextInt(1_000_000, 3_000_000)));
      AttachmentFiles.insertRow(founder.client(), groupIds.get(1), null);
    }
    List<String> invitations = groupIds.stream().map(founder.client()::createInvitation).toList();
    groupIds.forEach(groupId -> AttachmentFiles.awaitReplicated(founder.client(), groupId));
    int warmUpCount = Math.max(4, joinCount / 5 * 2);
    List<EmulatedDevice> joiners =
        testbed.startDevices("joiner", warmUpCount + 2 * joinCount, List.of());
    for (int index = 0; index < joiners.size(); index++) {
      EmulatedDevice joiner = joiners.get(index);
      String groupId = groupIds.get(index % 2);
      joiner.machine().resetCounters();
      long startNanos = System.nanoTime();
      joiner.joinAndAwaitWritable(invitations.get(index % 2), EmulatedDevice.SETUP_TIMEOUT);
      joiner
          .client()
          .execute(groupId, "INSERT INTO messages (body) VALUES ('Hello')")
          .requireSuccess();
      boolean timed = index >= warmUpCount;
      if (timed) {
        Join join =
            new Join(
                index % 2 == 0,
                joiner.machine().getReceivedByteCount(),
                (System.nanoTime() - startNanos) / 1e9);
        joins.add(join);
        String label = join.hasPhotos() ? "join with photos" : "join without";
        addSample(label + ", s", join.seconds());
        addSample(label + ", KB", join.receivedBytes() / 1e3);
      }
      if (index % 2 == 0 && (timed ? index - warmUpCount < 2 * readCount : index < 6)) {
        Added photo = photos.get(random.nextInt(photos.size()));
        double seconds = AttachmentFiles.readFile(joiner.client(), groupId, photo);
        double transferSeconds =
            photo.size() * 8 / 1e6 / linkOptions.getProfile().rates().downMegabits();
        double roundTripSeconds = joiner.machine().getRoundTrip().toNanos() / 1e9;
        if (timed) {
          addSample("first photo / floor", seconds / (roundTripSeconds + transferSeconds));
          addSample(
              "first photo / budget",
              seconds / (2 * roundTripSeconds + 1.5 * transferSeconds + 0.2));
        }
      }
      joiner.client().forgetGroup(groupId);
    }
  }

  private void measureRows(Testbed testbed, EmulatedDevice founder) {
    String groupId = foundGroup(founder);
    String invitation = founder.client().createInvitation(groupId);
    EmulatedDevice author = testbed.startNode("author", List.of());
    EmulatedDevice reader = testbed.startNode("reader", List.of());
    author.joinAndAwaitWritable(invitation, EmulatedDevice.SETUP_TIMEOUT);
    reader.joinAndAwaitWritable(invitation, EmulatedDevice.SETUP_TIMEOUT);
    CountWatcher watcher = new CountWatcher(reader, groupId, "SELECT count(*) FROM messages");
    AtomicLong rowCount = new AtomicLong();
    DoubleSupplier sendMessage =
        () -> {
          Tasks.sleep(MESSAGE_INTERVAL);
          long startNanos = System.nanoTime();
          author
              .client()
              .execute(groupId, "INSERT INTO messages (body) VALUES ('Dinner is ready')")
              .requireSuccess();
          return watcher.awaitCount(rowCount.incrementAndGet(), startNanos);
        };
    var unused = sendMessage.getAsDouble();
    IntStream.range(0, messageCount)
        .forEach(index -> addSample("row, idle link, s", sendMessage.getAsDouble()));

    author.machine().resetCounters();
    long startNanos = System.nanoTime();
    Added video = AttachmentFiles.addFile(author.client(), groupId, VIDEO_BYTES);
    sendMessagesDuring(
        () -> AttachmentFiles.awaitReplicated(author.client(), groupId),
        "row during upload, s",
        sendMessage);
    addSample("upload, Mbit/s", VIDEO_BYTES * 8e3 / (System.nanoTime() - startNanos));
    addSample("sent / size", (double) author.machine().getSentByteCount() / VIDEO_BYTES);
    sendMessagesDuring(
        () ->
            addSample(
                "download, Mbit/s",
                VIDEO_BYTES * 8e-6 / AttachmentFiles.readFile(reader.client(), groupId, video)),
        "row during download, s",
        sendMessage);

    author.machine().resetCounters();
    Added interrupted = AttachmentFiles.addFile(author.client(), groupId, VIDEO_BYTES);
    Tasks.waitUntil(
        EmulatedDevice.SETUP_TIMEOUT, () -> author.machine().getSentByteCount() > VIDEO_BYTES / 2);
    author.process().kill();
    author.process().start();
    AttachmentFiles.awaitReplicated(author.client(), groupId);
    addSample(
        "sent / size, with a kill", (double) author.machine().getSentByteCount() / VIDEO_BYTES);
    AttachmentFiles.readFile(founder.client(), groupId, interrupted);
  }

  private void sendMessagesDuring(Runnable transfer, String label, DoubleSupplier sendMessage) {
    CompletableFuture<Void> running = Tasks.runAsync(transfer);
    for (int count = 0; count < messageCount && !running.isDone(); count++) {
      addSample(label, sendMessage.getAsDouble());
    }
    Tasks.awaitAll(List.of(running));
  }

  private static String foundGroup(EmulatedDevice founder) {
    String groupId = founder.client().createGroup("Home", AttachmentFiles.SCHEMA);
    Tasks.waitUntil(
        EmulatedDevice.SETUP_TIMEOUT,
        () -> founder.client().getStatus(groupId).path("feature_level").asInt() > 1);
    return groupId;
  }

  private synchronized void addSample(String label, double value) {
    samples.computeIfAbsent(label, unused -> new ArrayList<>()).add(value);
  }
}
