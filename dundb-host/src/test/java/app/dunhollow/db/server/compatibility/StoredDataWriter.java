package app.dunhollow.db.server.compatibility;

import static app.dunhollow.db.server.compatibility.StoredCluster.queryColumn;
import static app.dunhollow.db.server.compatibility.StoredCluster.waitUntil;
import static app.dunhollow.db.server.compatibility.StoredCluster.waitUntilReplicated;
import static app.dunhollow.db.server.compatibility.StoredCluster.waitUntilWritable;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.internal.files.GroupFiles;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.tables.GroupDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the archive of one release for {@link StoredDataTest}. CONTRIBUTING.md has the command.
 */
class StoredDataWriter {
  private static final InvitationOptions LONG_LIVED =
      InvitationOptions.DEFAULT.withExpiresIn(Duration.ofDays(36_500));

  /** Past the first chunk of the snapshot, and before its last one. */
  private static final long PARTIAL_JOIN_BYTES = 90_000;

  /** Longer than the delays after which a machine builds a snapshot and saves its sync progress. */
  private static final long QUIESCENCE_MILLIS = 5_000;

  private static final Pattern EXCLUDED_PATH =
      Pattern.compile("librocksdbjni|/native/|/LOG|/warm-up/");

  @TempDir private Path root;
  private StoredCluster cluster;

  @Test
  void writeArchive() throws Exception {
    String release = System.getProperty("dundb.release");
    assertThat(release).as("system property dundb.release").isNotBlank();
    Path archive = StoredCluster.ARCHIVE_DIRECTORY.resolve(release + ".zip");
    assertThat(archive).doesNotExist();

    GroupId groupId;
    Path accountRoot = Files.createDirectory(root.resolve(StoredAccount.DIRECTORY_NAME));
    try (StoredCluster newCluster = new StoredCluster(root);
        StoredCluster accountCluster = new StoredCluster(accountRoot)) {
      StoredAccount.writeData(accountCluster, accountRoot);
      cluster = newCluster;
      Group founder = foundGroup();
      waitUntilReplicated(founder);
      Thread.sleep(QUIESCENCE_MILLIS);
      Group member = joinGroup("member", founder, LONG_LIVED.withMaxUses(1));
      Group removed = joinGroup("removed", founder, LONG_LIVED);
      createConflict(founder, member);
      removeMember(founder, removed);
      waitUntil(() -> queryColumn(member, "SELECT * FROM titles").contains("After the rotation"));
      startPartialJoin(founder);
      cluster.stopHost();
      member.executeBatch(StoredRows.IDEMPOTENCY_KEY, StoredRows.UNSENT_WRITE);

      // The devices stay open, so that their latest commits are in SQLite's WAL, as after a crash.
      Thread.sleep(QUIESCENCE_MILLIS);
      zipDirectories(archive);
      groupId = GroupId.parse(founder.getId());
    }
    verifySnapshots(groupId);
  }

  /** The public API does not show whether the joins have used a snapshot. */
  private void verifySnapshots(GroupId groupId) {
    VirtualScheduler scheduler = new VirtualScheduler();
    Environment environment = new Environment(scheduler, new SecureRandom(), scheduler);
    MachineId reader = Identity.generate(environment.random()).getId();
    for (String name : List.of("founder", "member", "joiner")) {
      Path file = new GroupFiles(root.resolve(name).resolve("groups")).getDatabaseFile(groupId);
      try (GroupDatabase database =
          new GroupDatabase(file, groupId, reader, environment, changes -> {})) {
        SnapshotStore snapshots = new SnapshotStore(groupId, new RecordStore(database));
        assertThat(name.equals("joiner") ? snapshots.getPartial() : snapshots.getCurrent())
            .as("snapshot of %s; delete the archive and run again", name)
            .isNotNull();
      }
    }
  }

  private Group foundGroup() throws IOException {
    cluster.createFleet();
    cluster.startHost("host");

    Group founder = cluster.openDevice("founder").createGroup("Home", StoredRows.SCHEMA);
    founder.seed(StoredRows.DEFAULT_LISTS);
    founder.execute("DELETE FROM lists WHERE id = 2");
    founder.execute("INSERT INTO chores VALUES ('a', 'Initial', 1)");
    founder.execute("INSERT INTO drafts VALUES ('dropped')");
    founder.execute("DROP TABLE drafts");
    MigratedRows.createTables(founder);
    founder.execute("CREATE TABLE padding (number INTEGER PRIMARY KEY, value BLOB)");
    for (int number = 0; number < StoredRows.PADDING_ROW_COUNT; number++) {
      founder.execute("INSERT INTO padding VALUES (?, randomblob(10000))", number);
    }
    List<Object> samples = StoredRows.generateSamples();
    founder.runTransaction(
        transaction -> {
          for (int index = 0; index < samples.size(); index++) {
            transaction.execute(
                "INSERT INTO samples VALUES (?, 'tag', ?)", index, samples.get(index));
          }
        });
    return founder;
  }

  private Group joinGroup(String directoryName, Group founder, InvitationOptions options) {
    Device device = cluster.openDevice(directoryName);
    return waitUntilWritable(device.joinGroup(founder.createInvitation(options).text()));
  }

  /** The restart also moves the host's records from its write-ahead log to table and blob files. */
  private void createConflict(Group founder, Group member) throws InterruptedException {
    cluster.stopHost();
    MigratedRows.migrateConcurrently(founder, member);
    member.execute("UPDATE chores SET title = 'Loser'");
    long loserMillis = System.currentTimeMillis();
    waitUntil(() -> System.currentTimeMillis() > loserMillis);
    founder.execute("UPDATE chores SET title = 'Winner'");
    cluster.startHost("host");
    waitUntil(() -> !member.getConflicts().isEmpty());
    waitUntilReplicated(member);
  }

  private static void removeMember(Group founder, Group removed) throws InterruptedException {
    removed.execute("INSERT INTO chores VALUES ('b', 'By the removed member', 1)");
    waitUntil(() -> queryColumn(founder, "SELECT id FROM chores").contains("b"));
    founder.removeMember(removed.getStatus().memberId());
    founder.rotateKey();
    founder.execute("ALTER TABLE chores ADD COLUMN points INTEGER DEFAULT 1");
    founder.execute("INSERT INTO chores VALUES ('c', 'After the rotation', 1, 5)");
    waitUntil(() -> removed.getStatus().state() == GroupState.REMOVED);
  }

  private void startPartialJoin(Group founder) throws IOException, InterruptedException {
    String invitation = founder.createInvitation(LONG_LIVED).text();
    Files.writeString(cluster.getInvitationFile(), invitation);
    waitUntilReplicated(founder);
    cluster.getProxy().limitDownstreamBytes(PARTIAL_JOIN_BYTES);
    Group joiner = cluster.openDevice("joiner").joinGroup(invitation);
    waitUntil(() -> joiner.getStatus().bytesReceived() > 0);
    Thread.sleep(QUIESCENCE_MILLIS);
  }

  private void zipDirectories(Path archive) throws IOException {
    Files.createDirectories(archive.getParent());
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive));
        Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        String name = root.toUri().relativize(file.toUri()).getPath();
        if (!EXCLUDED_PATH.matcher(name).find()) {
          output.putNextEntry(new ZipEntry(name));
          Files.copy(file, output);
        }
      }
    }
  }
}
