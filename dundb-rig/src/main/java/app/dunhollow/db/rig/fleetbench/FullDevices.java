package app.dunhollow.db.rig.fleetbench;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.dataset.EditPattern;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.dataset.OrganizerModel;
import app.dunhollow.db.rig.dataset.RowOperation;
import app.dunhollow.db.rig.fleetbench.device.OperationKind;
import app.dunhollow.db.rig.fleetbench.device.OperationLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Joins as users meet them, beside the load: an inviter edits an old group and invites, and a
 * second later a new process joins and checks every row. The emulated links do not apply to these
 * production devices. Thread-safe.
 */
final class FullDevices implements AutoCloseable {
  /** A new JVM takes two to six CPU seconds from the load devices. */
  static final int JOIN_INTERVAL_SECONDS = 10;

  private static final int GROUP_COUNT = 5;
  private static final int ROW_COUNT = 1_000;
  private static final int OPERATIONS_PER_ROW = 10;
  private static final int LOAD_BATCH_SIZE = 10;
  private static final int UPDATE_COUNT = 10;
  private static final Duration INVITATION_AGE = Duration.ofSeconds(1);
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(60);
  private static final String WRITE_TABLE = "CREATE TABLE first_writes (id TEXT PRIMARY KEY)";

  /** Its monitor keeps the rows unchanged during a join, and delays the group's next one. */
  private record SampleGroup(Group group, OrganizerModel model) {}

  private final Path directory;
  private final Consumer<String> failureHandler;
  private final Device inviter;
  private final List<SampleGroup> groups = new ArrayList<>();
  private final AtomicInteger joinerCount = new AtomicInteger();

  /** Founds the groups. */
  FullDevices(
      Path directory, FleetCredential credential, long seed, Consumer<String> failureHandler) {
    this.directory = directory;
    this.failureHandler = failureHandler;
    inviter =
        Device.builder(directory.resolve("inviter")).fleetCredential(credential.encode()).open();
    while (groups.size() < GROUP_COUNT) {
      groups.add(foundGroup(seed + groups.size()));
    }
  }

  /** Runs the main job once, and records it in {@code operations}, which it locks. */
  void joinGroup(OperationLog operations, long scheduledNanos, int timeoutMillis) {
    int number = joinerCount.incrementAndGet();
    SampleGroup sample = groups.get(number % GROUP_COUNT);
    long startNanos = scheduledNanos + INVITATION_AGE.toNanos();
    OperationLog.Operation join;
    synchronized (operations) {
      join = operations.startOperation(OperationKind.FULL_JOIN, startNanos, timeoutMillis);
    }
    synchronized (sample) {
      for (int count = 0; count < UPDATE_COUNT; count++) {
        executeOperations(sample.group, List.of(sample.model.updateRow(EditPattern.RECENT).get()));
      }
      String invitation = sample.group.createInvitation().text();
      Tasks.sleepUntil(startNanos);
      String[] result = runJoiner("joiner-" + number, invitation, timeoutMillis).split(" ", -1);
      if (result.length < 2) {
        return;
      }
      if (!result[1].equals(DatasetSummary.summarizeRows(sample.model::forEachLiveRow).digest())) {
        failureHandler.accept("A full device has wrong rows after its join");
      }
      synchronized (operations) {
        join.finish(Long.parseLong(result[0]));
      }
    }
  }

  @Override
  public void close() {
    inviter.close();
  }

  private SampleGroup foundGroup(long seed) {
    GeneratedDataset dataset =
        new GeneratedDataset(
            seed, ROW_COUNT, GeneratedDataset.DEFAULT_TABLE_COUNT, OPERATIONS_PER_ROW);
    List<String> schema = new ArrayList<>(dataset.getSchema());
    schema.add(WRITE_TABLE);
    Group group = inviter.createGroup("sample", schema);
    dataset.forEachBatch(LOAD_BATCH_SIZE, operations -> executeOperations(group, operations));
    // An old group has had invitations before.
    group.createInvitation();
    if (!group.awaitReplicated(SETUP_TIMEOUT).replicated()) {
      failureHandler.accept("A group of the full devices was not replicated");
    }
    return new SampleGroup(group, dataset.createFinalModel());
  }

  private static void executeOperations(Group group, List<RowOperation> operations) {
    group.executeBatch(
        null,
        operations.stream()
            .map(operation -> new SqlStatement(operation.getSql(), operation.getParams()))
            .toList());
  }

  /** Returns the output of a {@link JoinerProcess}. */
  private String runJoiner(String name, String invitation, int timeoutMillis) {
    Path dataDirectory = directory.resolve(name);
    Path log = directory.resolve(name + ".log");
    try {
      Process process =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-cp",
                  System.getProperty("java.class.path"),
                  JoinerProcess.class.getName(),
                  dataDirectory.toString(),
                  invitation,
                  Integer.toString(timeoutMillis))
              .redirectError(log.toFile())
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      if (process.onExit().join().exitValue() != 0) {
        failureHandler.accept("A full device failed: " + Files.readString(log));
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Directories.deleteTree(dataDirectory);
    }
  }
}
