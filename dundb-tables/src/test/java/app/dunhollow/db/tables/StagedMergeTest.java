package app.dunhollow.db.tables;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.StagedMerge;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.merge.TableConflict;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import app.dunhollow.db.tables.storage.FileVerifier;
import app.dunhollow.db.tables.storage.RowCursor;
import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two clones of one member get the same writes. One merges a snapshot into a copy meanwhile, and
 * the other merges it afterward in one transaction.
 */
class StagedMergeTest {
  private static final int KEY_COUNT = 40;
  private static final String INSERT_NOTES =
      "WITH RECURSIVE n(i) AS (SELECT %d UNION ALL SELECT i + 1 FROM n WHERE i < %d) INSERT INTO notes (id, body, done) SELECT 'k' || i, 'milk ' || i, 0 FROM n";
  private static final String COUNT_NOTES = "SELECT count(*) FROM notes";

  @TempDir Path directory;
  private final VirtualScheduler scheduler = new VirtualScheduler();

  /** It is often ahead, so that the snapshot also wins over writes during its merge. */
  private final TestClock builderClock = new TestClock();

  private final Random random = new Random(1);
  private final List<TestDevice> devices = new ArrayList<>();
  private final List<Map.Entry<MachineId, ByteString>> concurrentCommits = new ArrayList<>();
  private TestDevice builder;
  private TestDevice peer;
  private TestDevice staging;
  private TestDevice reference;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("dundb.snapshot.seeds", 40));
  }

  @BeforeEach
  void createDevices() throws IOException {
    builder =
        addDevice(
            new TestDevice(directory, new Environment(builderClock, new Random(2), scheduler)));
    builder.execute(
        "CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT, done INTEGER, likes INTEGER COUNTER DEFAULT 0)",
        "CREATE INDEX by_body ON notes (body)",
        "CREATE VIRTUAL TABLE search USING fts5(body, content='notes')",
        "CREATE TABLE tags (id INTEGER PRIMARY KEY, label TEXT)",
        "CREATE TABLE visits (page INTEGER)",
        INSERT_NOTES.formatted(1, KEY_COUNT / 2));
    peer = addDevice(new TestDevice(directory, createEnvironment(3)));
    peer.receiveFrom(builder);
    try (TestDevice member = new TestDevice(directory, createEnvironment(4))) {
      member.receiveFrom(builder);
      member.execute(
          "CREATE LOCAL TABLE drafts (id TEXT PRIMARY KEY, body TEXT)",
          "CREATE LOCAL TABLE clicks (page INTEGER)",
          "INSERT INTO drafts VALUES ('k1', 'first'), ('k2', 'second')");
      member.query("SELECT * FROM search('milk')");
      staging = addDevice(member.createClone(createDirectory("staging"), createEnvironment(5)));
      reference = addDevice(member.createClone(createDirectory("direct"), createEnvironment(5)));
    }
    staging.database.getStaging().setMinStagedBytes(1);
  }

  @AfterEach
  void closeDevices() {
    devices.forEach(TestDevice::close);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void resultEqualsOneMergeAfterTheWrites(int seed) {
    random.setSeed(seed);
    for (int index = 0; index < 60; index++) {
      scheduler.advanceTime(random.nextInt(3));
      if (random.nextInt(3) == 0) {
        writeOnMember();
      } else {
        builderClock.wallMillis = scheduler.getWallMillis() + random.nextInt(2) * 1_000L;
        builder.execute(generateStatement());
      }
    }
    changeSchemaOnBuilder(seed);
    TestSnapshot snapshot = TestSnapshot.build(builder, 1 + random.nextInt(800));
    int writePercent = List.of(20, 100, 300).get(random.nextInt(3));

    StagedMerge merge = startMerge(snapshot);
    for (int stepCount = 0; merge.getStatus() == StagedMerge.Status.RUNNING; stepCount++) {
      runStep(merge);
      for (int percent = random.nextInt(100); percent < writePercent && stepCount < 60; ) {
        writeOnMember();
        percent += 100;
      }
    }
    writeOnMember();
    assertEqualDevices();
    assertThat(merge.tryFinish()).isTrue();
    commitRecords(staging, Map.of());
    snapshot.installInto(reference, trackCommits());

    assertEqualDevices();
    List.of(staging, reference).forEach(TestDevice::migrateLateRows);
    assertThat(staging.dumpDatabase()).isEqualTo(reference.dumpDatabase());
    staging = addDevice(staging.reopen());
    assertThat(staging.dumpDatabase()).isEqualTo(reference.dumpDatabase());
    assertIntactFile();
  }

  @Test
  void mergeOfFewRowsIsNotStaged() {
    builder.execute(INSERT_NOTES.formatted(100, 1_099));
    TestSnapshot snapshot = TestSnapshot.build(builder, 10_000);

    assertThat(compareSnapshot(snapshot, reference).stageMerge(snapshot.chunks(), trackCommits()))
        .isNull();
  }

  @Test
  void mergeOfFewRowsInManyChunksIsStaged() {
    builder.execute(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 6000) INSERT INTO tags SELECT i, hex(randomblob(500)) FROM n");
    reference.receiveFrom(builder);
    builder.execute("UPDATE tags SET label = 'edited' WHERE id % 20 = 0");
    TestSnapshot snapshot = TestSnapshot.build(builder, 20_000);

    assertThat(compareSnapshot(snapshot, reference).stageMerge(snapshot.chunks(), trackCommits()))
        .isNotNull();
  }

  @Test
  void openCursorKeepsItsStateAndNewOnesSeeTheMergeAtItsCommit() {
    StagedMerge merge = prepareMergeOfNewRows();
    try (RowCursor cursor = staging.database.openCursor("SELECT id FROM notes", List.of())) {
      assertThat(merge.tryFinish()).isTrue();
      assertThat(staging.query(COUNT_NOTES)).isEqualTo("[[20]]");

      staging.execute("DELETE FROM notes WHERE id = 'k100'");
      scheduler.advanceTime(1);

      assertThat(staging.query(COUNT_NOTES)).isEqualTo("[[119]]");
      assertThat(StatementResult.readFrom(cursor, false).rows()).hasSize(20);
    }
    // The close of the former file's last connection must leave the new file's WAL.
    staging.execute("DELETE FROM notes WHERE id = 'k101'");
    assertThat(staging.query(COUNT_NOTES)).isEqualTo("[[118]]");
    assertThat(readAfterCrash(files -> {})).isEqualTo("[[118]]");
    assertIntactFile();
  }

  @Test
  void uncommittedWritesJoinTheCommitOfTheMerge() {
    StagedMerge merge = prepareMergeOfNewRows();
    peer.execute("INSERT INTO notes (id) VALUES ('uncommitted')");
    staging.database.applyCommit(peer.id, peer.commits.get(0).payload(), false);

    assertThat(merge.tryFinish()).isTrue();
    commitRecords(staging, Map.of());

    assertThat(staging.query(COUNT_NOTES)).isEqualTo("[[121]]");
    assertIntactFile();
  }

  @Test
  void rollbackAfterTheFinishReturnsToTheFormerFile() {
    assertThat(prepareMergeOfNewRows().tryFinish()).isTrue();

    staging.database.rollback();
    staging.execute("INSERT INTO notes (id) SELECT 'count ' || count(*) FROM notes");

    assertThat(staging.query("SELECT id FROM notes WHERE id LIKE 'count%'"))
        .isEqualTo("[[count 20]]");
    assertIntactFile();
  }

  @Test
  void crashBeforeTheCommitLeavesNoRowOfTheSnapshot() {
    StagedMerge merge = prepareMergeOfNewRows();
    staging.execute("INSERT INTO notes (id) VALUES ('acknowledged')");
    assertThat(readAfterCrash(files -> {})).isEqualTo("[[21]]");

    assertThat(merge.tryFinish()).isTrue();

    assertThat(readAfterCrash(files -> {})).isEqualTo("[[21]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashDuringTheReplacementLeavesTheWholeMerge(boolean hasFormerWal) {
    StagedMerge merge = prepareMergeOfNewRows();
    staging.execute("INSERT INTO notes (id) VALUES ('acknowledged')");
    assertThat(merge.tryFinish()).isTrue();

    String count =
        readAfterCrash(
            file -> {
              assertThat(getSibling(file, "-merge").renameTo(getSibling(file, "-merged"))).isTrue();
              assertThat(getSibling(file, "-merge-wal").delete()).isTrue();
              assertThat(hasFormerWal || getSibling(file, "-wal").delete()).isTrue();
            });

    assertThat(count).isEqualTo("[[121]]");
  }

  @Test
  void failedReplacementFailsTheCommitAndKeepsTheFormerFile() throws IOException {
    assertThat(prepareMergeOfNewRows().tryFinish()).isTrue();
    Path obstacle = Files.createDirectory(getSibling(staging.file, "-merged").toPath());

    assertThatThrownBy(() -> commitRecords(staging, Map.of())).isInstanceOf(StorageException.class);
    Files.delete(obstacle);
    staging.database.rollback();

    staging.execute("INSERT INTO notes (id) VALUES ('later')");
    assertThat(staging.query(COUNT_NOTES)).isEqualTo("[[21]]");
    assertIntactFile();
  }

  @ParameterizedTest
  @ValueSource(strings = {"column", "local table", "search index", "erasure", "rollback", "clear"})
  void changeThatTheCopyCannotFollowDiscardsIt(String change) {
    builder.execute("CREATE VIRTUAL TABLE labels USING fts5(label, content='tags')");
    staging.receiveFrom(builder);
    StagedMerge merge = prepareMergeOfNewRows();

    switch (change) {
      case "column" -> staging.execute("ALTER TABLE tags ADD COLUMN color TEXT");
      case "local table" -> staging.execute("CREATE LOCAL TABLE settings (name TEXT)");
      case "search index" -> staging.query("SELECT * FROM labels('red')");
      case "erasure" -> staging.database.getHistoryEraser().eraseDeletedRecords();
      case "rollback" -> staging.database.rollback();
      default -> staging.database.clearForReplay();
    }
    commitRecords(staging, Map.of());

    assertThat(merge.tryFinish()).isFalse();
    assertIntactFile();
  }

  private StagedMerge prepareMergeOfNewRows() {
    builder.execute(INSERT_NOTES.formatted(100, 199));
    StagedMerge merge = startMerge(TestSnapshot.build(builder, 500));
    while (merge.getStatus() == StagedMerge.Status.RUNNING) {
      runStep(merge);
    }
    return merge;
  }

  private StagedMerge startMerge(TestSnapshot snapshot) {
    StagedMerge merge =
        compareSnapshot(snapshot, staging).stageMerge(snapshot.chunks(), trackCommits());
    commitRecords(staging, Map.of());
    return requireNonNull(merge);
  }

  private static SnapshotCheck compareSnapshot(TestSnapshot snapshot, TestDevice device) {
    SnapshotCheck check =
        device.database.beginSnapshotCheck(snapshot.chunks().get(0), BigInteger.ZERO);
    snapshot.chunks().stream().skip(1).forEach(check::compareChunk);
    return check;
  }

  private void runStep(StagedMerge merge) {
    AtomicBoolean hasEnded = new AtomicBoolean();
    merge.runStep(() -> hasEnded.set(true));
    assertThat(scheduler.runUntil(hasEnded::get, 1)).isTrue();
  }

  private Consumer<SnapshotInstaller> trackCommits() {
    AtomicInteger addedCount = new AtomicInteger();
    return installer ->
        concurrentCommits
            .subList(addedCount.getAndSet(concurrentCommits.size()), concurrentCommits.size())
            .forEach(commit -> installer.addConcurrentCommit(commit.getKey(), commit.getValue()));
  }

  private void changeSchemaOnBuilder(int seed) {
    switch (seed % 5) {
      case 0 ->
          builder.execute(
              "ALTER TABLE notes ADD COLUMN color TEXT DEFAULT 'red'",
              "CREATE TABLE lists (id INTEGER PRIMARY KEY)",
              "INSERT INTO lists VALUES (1)");
      case 1 -> builder.execute("DROP TABLE tags");
      case 2 ->
          builder.execute(
              "ALTER TABLE notes ADD COLUMN status TEXT",
              "UPDATE notes SET status = 'state ' || done",
              "ALTER TABLE notes DROP COLUMN done");
      case 3 ->
          builder.migrate(
              "titles", "ALTER TABLE tags ADD COLUMN title TEXT; UPDATE tags SET title = label");
      default -> {}
    }
  }

  private String generateStatement() {
    int key = 1 + random.nextInt(KEY_COUNT);
    int value = random.nextInt(4);
    return switch (random.nextInt(9)) {
      case 0 -> "REPLACE INTO notes (id, body) VALUES ('k%d', 'milk %d')".formatted(key, value);
      case 1 -> "DELETE FROM notes WHERE id = 'k%d'".formatted(key);
      case 2 -> "UPDATE notes SET likes = likes + 1 WHERE id = 'k%d'".formatted(key / 4);
      case 3 -> "UPDATE notes SET done = %d WHERE id LIKE 'k%%%d'".formatted(value, key % 10);
      case 4 -> "REPLACE INTO tags (id, label) VALUES (%d, 'tag %d')".formatted(key % 8, value);
      case 5 -> "DELETE FROM tags WHERE id = %d".formatted(key % 8);
      case 6 -> "INSERT INTO visits VALUES (%d)".formatted(value);
      default -> "UPDATE notes SET body = 'eggs %d' WHERE id = 'k%d'".formatted(value, key / 2);
    };
  }

  private String generateLocalStatement() {
    int key = random.nextInt(5);
    return switch (random.nextInt(5)) {
      case 0 -> "REPLACE INTO drafts VALUES ('k%d', 'draft %d')".formatted(key, random.nextInt());
      case 1 -> "DELETE FROM drafts WHERE id = 'k%d'".formatted(key);
      case 2 -> "UPDATE OR REPLACE drafts SET id = 'k%d' WHERE id = 'k1'".formatted(key);
      case 3 -> "INSERT INTO clicks VALUES (%d)".formatted(key);
      default -> "UPDATE clicks SET page = page + 1 WHERE page = %d".formatted(key);
    };
  }

  /** Makes one change of any kind on both clones. */
  private void writeOnMember() {
    int commitCount = staging.commits.size();
    Consumer<TestDevice> write = generateWrite();
    List.of(staging, reference).forEach(write);
    staging.commits.stream()
        .skip(commitCount)
        .forEach(commit -> concurrentCommits.add(Map.entry(staging.id, commit.payload())));
  }

  private Consumer<TestDevice> generateWrite() {
    String sql = generateStatement();
    ByteString key = ByteString.copyFromUtf8("record " + random.nextInt(6));
    ByteString value = Bytes.wrap(new byte[List.of(0, 10, 5_000).get(random.nextInt(3))]);
    return switch (random.nextInt(10)) {
      case 0 -> {
        String localSql = generateLocalStatement();
        yield device -> device.execute(localSql);
      }
      case 1 -> device -> commitRecords(device, Map.of(key, value));
      case 2 -> {
        int commitCount = peer.commits.size();
        peer.execute(sql);
        List<ByteString> payloads =
            peer.commits.stream().skip(commitCount).map(commit -> commit.payload()).toList();
        payloads.forEach(payload -> concurrentCommits.add(Map.entry(peer.id, payload)));
        yield device -> {
          payloads.forEach(payload -> device.database.applyCommit(peer.id, payload, false));
          device.database.markReplicated();
          commitRecords(device, Map.of());
        };
      }
      case 3 ->
          device ->
              device.database.listConflicts().stream()
                  .limit(1)
                  .forEach(
                      conflict -> {
                        device.database.dismissConflict(conflict.id());
                        commitRecords(device, Map.of());
                      });
      case 4 ->
          device ->
              device.runTransaction(
                  transaction -> {
                    transaction.execute(device.database.parseStatement(sql), List.of());
                    device
                        .database
                        .getIdempotencyStore()
                        .saveRecord(key.toStringUtf8(), key, value, false);
                  });
      case 5 ->
          device ->
              assertThatThrownBy(
                  () ->
                      device.runTransaction(
                          transaction -> {
                            transaction.execute(device.database.parseStatement(sql), List.of());
                            transaction.finish();
                            throw new IllegalStateException("The log refuses the commit");
                          }));
      default -> device -> device.execute(sql);
    };
  }

  private static void commitRecords(TestDevice device, Map<ByteString, ByteString> records) {
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.putAll(records);
    device.database.commit(changes);
  }

  private void assertEqualDevices() {
    assertThat(describeDevice(staging)).isEqualTo(describeDevice(reference));
    // The encoding is deterministic, so this compares versions, tombstones and lost values.
    assertThat(TestSnapshot.build(staging, 100_000))
        .isEqualTo(TestSnapshot.build(reference, 100_000));
  }

  private static List<String> describeDevice(TestDevice device) {
    List<String> lines = device.dumpDatabase();
    lines.add(device.query("SELECT body FROM search('milk OR eggs') ORDER BY 1"));
    device.database.listConflicts().stream()
        .map(StagedMergeTest::describeConflict)
        .sorted()
        .forEach(lines::add);
    device.database.scan(
        ByteString.EMPTY,
        GroupStore.END_KEY,
        (key, value) -> lines.add(key.toStringUtf8() + "=" + value.size()));
    device
        .database
        .getTableStore()
        .getConnection()
        .queryRows(
            "SELECT name, hex(value) FROM _dundb_properties WHERE name NOT LIKE 'migration backlog%' AND name <> 'local root pages' ORDER BY 1")
        .forEach(row -> lines.add(row.toString()));
    return lines;
  }

  private static String describeConflict(TableConflict conflict) {
    return List.of(conflict.kind(), conflict.table(), conflict.primaryKey(), conflict.lostValues())
        .toString();
  }

  /** Verifies the checksums and the indexes, that commits are durable, and that no copy is left. */
  private void assertIntactFile() {
    List<StorageException> damage = new ArrayList<>();
    new FileVerifier(
            staging.file,
            staging.database.getTableStore().getGroupId(),
            createEnvironment(6),
            damage::add)
        .startVerification();
    assertThat(damage).isEmpty();
    assertThat(staging.database.getTableStore().getConnection().queryValue("PRAGMA synchronous"))
        .as("FULL")
        .isEqualTo(2L);
    assertThat(staging.file.getParent()).isDirectoryNotContaining("glob:**-merge*");
  }

  /**
   * Counts the notes in a copy of the present files, after {@code changeFiles} has got its path.
   */
  private String readAfterCrash(Consumer<Path> changeFiles) {
    try (Stream<Path> files = Files.list(staging.file.getParent())) {
      Path image = Files.createTempDirectory(directory, "crash");
      for (Path file : files.filter(path -> !path.toString().endsWith("-shm")).toList()) {
        Files.copy(file, image.resolve(file.getFileName()));
      }
      changeFiles.accept(image.resolve(staging.file.getFileName()));
      TestDevice restarted = addDevice(staging.openImage(image, createEnvironment(7)));
      assertThat(image).isDirectoryNotContaining("glob:**-merge*");
      return restarted.query(COUNT_NOTES);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static File getSibling(Path file, String suffix) {
    return file.resolveSibling(file.getFileName() + suffix).toFile();
  }

  private Path createDirectory(String name) throws IOException {
    return Files.createDirectory(directory.resolve(name));
  }

  private Environment createEnvironment(int seed) {
    return new Environment(scheduler, new Random(seed), scheduler);
  }

  private TestDevice addDevice(TestDevice device) {
    devices.add(device);
    return device;
  }
}
