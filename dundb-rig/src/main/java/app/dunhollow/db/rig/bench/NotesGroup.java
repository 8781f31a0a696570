package app.dunhollow.db.rig.bench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.rig.cluster.DeviceClient.Statement;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.dataset.ValueGenerator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The group of the reconnect and heal benchmarks. Each commit inserts a new note and updates one of
 * a few contended topics, so a device's note count tells whether it holds every commit.
 */
final class NotesGroup {
  private static final int TOPIC_COUNT = 50;

  /** More would exceed the setup's timeout on a machine of eight cores. */
  private static final int MAX_CONCURRENT_JOIN_COUNT = 40;

  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL, author TEXT, topic_id TEXT)",
          "CREATE TABLE topics (id TEXT PRIMARY KEY NOT NULL, last_note_id TEXT)");

  private final String groupId;
  private final String invitation;
  private final AtomicLong commitCount = new AtomicLong();
  private final Map<String, CountWatcher> watchersByName = new ConcurrentHashMap<>();

  NotesGroup(EmulatedDevice founder) {
    groupId = founder.client().createGroup("notes", SCHEMA);
    invitation = founder.client().createInvitation(groupId);
  }

  String getGroupId() {
    return groupId;
  }

  long getCommitCount() {
    return commitCount.get();
  }

  /** Joins all {@code devices}, and writes one note on each. */
  void addMembers(List<EmulatedDevice> devices, Random random) {
    Tasks.runOnThreads(
        Math.min(devices.size(), MAX_CONCURRENT_JOIN_COUNT),
        devices.size(),
        index -> {
          EmulatedDevice device = devices.get((int) index);
          device.joinAndAwaitWritable(invitation, EmulatedDevice.SETUP_TIMEOUT);
          writeNote(device, random);
          device.awaitReplicated(groupId);
        });
  }

  void writeNotes(EmulatedDevice author, int noteCount, Random random) {
    for (int index = 0; index < noteCount; index++) {
      writeNote(author, random);
    }
  }

  void writeNote(EmulatedDevice author, Random random) {
    String noteId = new UUID(random.nextLong(), random.nextLong()).toString();
    String topicId = "topic-" + ValueGenerator.drawZipfIndex(random, TOPIC_COUNT);
    List<Statement> statements =
        List.of(
            Statement.of("INSERT INTO notes VALUES (?, ?, ?)", noteId, author.getName(), topicId),
            Statement.of("INSERT OR REPLACE INTO topics VALUES (?, ?)", topicId, noteId));
    author.client().execute(groupId, statements).requireSuccess();
    commitCount.incrementAndGet();
  }

  /** Starts the live queries that {@link #awaitAllCommits} needs. */
  void watchDevices(List<EmulatedDevice> devices) {
    devices.forEach(
        device ->
            watchersByName.put(
                device.getName(), new CountWatcher(device, groupId, "SELECT count(*) FROM notes")));
  }

  /**
   * Waits until {@code device} holds every acknowledged commit.
   *
   * @return the seconds from {@code startNanos} to that result; infinite after a timeout
   */
  double awaitAllCommits(EmulatedDevice device, long startNanos) {
    return requireNonNull(watchersByName.get(device.getName()))
        .awaitCount(commitCount.get(), startNanos);
  }

  boolean haveEqualRows(List<EmulatedDevice> devices) {
    String sql = "SELECT * FROM notes UNION ALL SELECT *, NULL FROM topics ORDER BY id";
    return devices.stream()
            .map(device -> device.client().queryRows(groupId, sql))
            .distinct()
            .count()
        == 1;
  }
}
