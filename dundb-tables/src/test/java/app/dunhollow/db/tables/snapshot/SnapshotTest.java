package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.snapshot.RandomHistory.LINKS;
import static app.dunhollow.db.tables.snapshot.RandomHistory.NOTES;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.TestDevice;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.HeaderChunk;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SnapshotTest {
  private static final String INSERT_NOTES =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) INSERT INTO notes (id, a) SELECT 'k' || i, 'note ' || i FROM n";
  @TempDir Path directory;
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Random random = new Random(1);
  private final RandomHistory history = new RandomHistory(random, scheduler);
  private final List<TestDevice> devices = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("dundb.snapshot.seeds", 15));
  }

  @AfterEach
  void closeDevices() {
    devices.forEach(TestDevice::close);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void snapshotsAndRemainingCommitsEqualAllCommits(int seed) {
    random.setSeed(seed);
    List<TestDevice> authors = List.of(createDevice(), createDevice(), createDevice());
    TestDevice receiver = createDevice();
    List<Runnable> deliveries = new ArrayList<>();
    history.writeCommits(authors);
    for (TestDevice author : authors) {
      int coveredCount = random.nextInt(4) == 0 ? 0 : author.commits.size();
      if (coveredCount > 0) {
        TestSnapshot snapshot = TestSnapshot.build(author, 1 + random.nextInt(600));
        deliveries.add(() -> assertThat(snapshot.installInto(receiver)).isTrue());
      }
      deliveries.add(
          () ->
              author.commits.stream()
                  .skip(coveredCount)
                  .forEach(
                      commit ->
                          receiver.database.applyCommit(
                              author.id, commit.payload(), commit.needsAdmin())));
    }
    history.writeCommits(authors);
    history.writeCommits(List.of(receiver));
    Collections.shuffle(deliveries, random);
    deliveries.forEach(Runnable::run);
    receiver.database.commit(new TreeMap<>(Bytes.ORDER));

    TestDevice expected = createDevice();
    devices.forEach(expected::receiveFrom);
    assertEqualState(receiver, expected);
  }

  @Test
  void rowThatMergedPastTheChunkLimitIsSplit() {
    TestDevice builder = createDevice();
    builder.execute(
        "CREATE TABLE files (id TEXT PRIMARY KEY, name NOT NULL, c0, c1, c2, c3, c4, c5)",
        "INSERT INTO files (id, name) VALUES ('a', 'before'), ('b', 'large'), ('c', 'after')");
    TestSnapshot initial = TestSnapshot.build(builder, 1_000);
    for (int index = 0; index < 6; index++) {
      TestDevice author = createDevice();
      assertThat(initial.installInto(author)).isTrue();
      author.execute("UPDATE files SET c" + index + " = zeroblob(75e5) WHERE id = 'b'");
      builder.receiveFrom(author);
    }
    TestDevice joiner = createDevice();

    assertThat(TestSnapshot.readChunks(builder.database.openSnapshot()).installInto(joiner))
        .isTrue();

    assertThat(
            joiner.query(
                "SELECT name, length(c0) + length(c1) + length(c2) + length(c3) + length(c4) + length(c5) FROM files ORDER BY id"))
        .isEqualTo("[[before, null], [large, 45000000], [after, null]]");
    try (SnapshotSource expected = builder.database.openSnapshot();
        SnapshotSource actual = joiner.database.openSnapshot()) {
      assertThat(actual.computeTableDigests()).isEqualTo(expected.computeTableDigests());
    }
  }

  @Test
  void installationResumesAtEveryChunk() {
    TestDevice donor = createDonor(30);
    List<ByteString> chunks = TestSnapshot.build(donor, 300).chunks();
    assertThat(chunks).hasSizeGreaterThan(4);
    for (int committedCount = 1; committedCount <= chunks.size(); committedCount++) {
      TestDevice joiner = createDevice();
      SnapshotInstaller interrupted = joiner.database.beginSnapshot(chunks.get(0), BigInteger.ZERO);
      installChunks(interrupted, chunks, 1, committedCount);
      joiner.database.commit(new TreeMap<>(Bytes.ORDER));
      installChunks(interrupted, chunks, committedCount, chunks.size());
      joiner.database.rollback();

      SnapshotInstaller resumed = joiner.database.beginSnapshot(chunks.get(0), BigInteger.ZERO);
      installChunks(resumed, chunks, committedCount, chunks.size());

      assertThat(resumed.finish()).isTrue();
      joiner.database.commit(new TreeMap<>(Bytes.ORDER));
      assertEqualState(joiner, donor);
    }
  }

  @Test
  void snapshotWithoutOneOfItsChunksIsIncomplete() {
    List<ByteString> chunks = TestSnapshot.build(createDonor(30), 300).chunks();
    for (int missingIndex = 1; missingIndex < chunks.size(); missingIndex++) {
      GroupDatabase database = createDevice().database;
      installChunks(
          database.beginSnapshot(chunks.get(0), BigInteger.ZERO), chunks, 1, missingIndex);

      SnapshotInstaller resumed = database.beginSnapshot(chunks.get(0), BigInteger.ZERO);
      installChunks(resumed, chunks, missingIndex + 1, chunks.size());

      assertThat(resumed.finish()).isFalse();
    }
  }

  @Test
  void snapshotHoldsTheStateAtItsOpening() {
    TestDevice donor = createDonor(5);
    SnapshotSource source = donor.database.openSnapshot();
    donor.execute("DELETE FROM notes", LINKS);
    TestDevice joiner = createDevice();

    assertThat(TestSnapshot.readChunks(source).installInto(joiner)).isTrue();

    assertThat(joiner.query("SELECT count(*) FROM notes")).isEqualTo("[[5]]");
    assertThat(joiner.database.getCatalog().findTable("links")).isNull();
    assertThat(joiner.database.readGroupName()).isEqualTo("Family");
  }

  @Test
  void rowsAreSplitAtTheFieldLimit() {
    TestDevice donor = createDonor(1);
    for (int index = 0; index < 100; index++) {
      donor.execute("ALTER TABLE notes ADD COLUMN extra" + index);
    }
    donor.execute("DELETE FROM notes", INSERT_NOTES.formatted(700));
    TestSnapshot snapshot = TestSnapshot.build(donor, Integer.MAX_VALUE);
    TestDevice joiner = createDevice();

    assertThat(snapshot.installInto(joiner)).isTrue();

    assertThat(snapshot.chunks()).hasSize(3);
    assertEqualState(joiner, donor);
  }

  @Test
  void seedsAndVersionsAtTheMaximumTimestampAreKept() {
    Clock clock =
        new Clock() {
          @Override
          public long getWallMillis() {
            return Long.MAX_VALUE;
          }

          @Override
          public long getMonotonicMillis() {
            return 0;
          }
        };
    TestDevice donor = new TestDevice(directory, new Environment(clock, random, scheduler));
    devices.add(donor);
    donor.execute(NOTES);
    donor.runTransaction(
        transaction ->
            transaction.seed(donor.database.parseStatement(INSERT_NOTES.formatted(2)), List.of()));
    donor.execute("UPDATE notes SET a = 'edited' WHERE id = 'k1'");
    TestDevice joiner = createDevice();

    assertThat(TestSnapshot.build(donor, 300).installInto(joiner)).isTrue();

    assertEqualState(joiner, donor);
    assertThat(joiner.database.findLastChange("notes", List.of("k1")).overflow()).isPositive();
  }

  @Test
  void tableIsReportedOnceItsLastChunkIsCommitted() {
    List<ByteString> chunks = TestSnapshot.build(createDonor(30), 300).chunks();
    GroupDatabase joiner = createDevice().database;
    SnapshotInstaller installer = joiner.beginSnapshot(chunks.get(0), BigInteger.ZERO);
    for (int index = 1; index < chunks.size(); index++) {
      installer.installChunk(index, chunks.get(index));
      assertThat(joiner.getInstalledTableNames()).isEmpty();
      joiner.commit(new TreeMap<>(Bytes.ORDER));
    }

    assertThat(joiner.getInstalledTableNames()).containsExactly("notes");
  }

  @Test
  void longColumnIdCannotMultiplyTheSizeOfAChunk() {
    TestSnapshot snapshot = TestSnapshot.build(createDonor(100), 100_000);
    HeaderBody header =
        snapshot.decodeHeader().toBuilder().setColumnIds(0, "a".repeat(200_000)).build();
    TestDevice joiner = createDevice();

    assertThat(snapshot.withChunk(0, SnapshotHeader.encodeHeader(header, 1)).installInto(joiner))
        .isFalse();

    assertThat(joiner.database.listConflicts().toString()).contains("Field count is");
  }

  @Test
  void unknownFormatVersionIsReported() {
    TestDevice joiner = createDevice();
    ByteString header = HeaderChunk.newBuilder().setFormatVersion(6).build().toByteString();

    assertThat(joiner.database.hasUnknownSnapshotFormat(header)).isTrue();
    assertThat(
            List.of(
                ByteString.EMPTY,
                ByteString.fromHex("ff"),
                TestSnapshot.build(joiner, 500).chunks().get(0)))
        .noneMatch(joiner.database::hasUnknownSnapshotFormat);
    assertThat(new TestSnapshot(List.of(header)).installInto(joiner)).isFalse();

    assertThat(joiner.database.listConflicts().toString())
        .contains("Format version is 6, expected 1 to 5");
  }

  @Test
  void corruptChunkIsRefusedOrHasTheSameRows() {
    TestDevice donor = createDonor(10);
    history.writeCommits(List.of(donor, createDevice()));
    TestSnapshot snapshot = TestSnapshot.build(donor, 500);
    TestDevice joiner = createDevice();
    int refusedCount = 0;
    for (int attempt = 0; attempt < 250; attempt++) {
      int index = 1 + random.nextInt(snapshot.chunks().size() - 1);
      if (snapshot.withChunk(index, flipBit(snapshot.chunks().get(index))).installInto(joiner)) {
        assertThat(readTables(joiner)).isEqualTo(readTables(donor));
      } else {
        refusedCount++;
      }
      joiner.database.clear();
    }
    assertThat(refusedCount).isGreaterThan(200);
  }

  @Test
  void corruptHeaderLeavesTheDatabaseUsable() {
    TestDevice donor = createDonor(10);
    TestSnapshot snapshot = TestSnapshot.build(donor, 500);
    TestDevice joiner = createDevice();
    for (int attempt = 0; attempt < 150; attempt++) {
      byte[] body = flipBit(snapshot.decodeHeader().toByteString()).toByteArray();
      HeaderChunk header =
          HeaderChunk.newBuilder()
              .setFormatVersion(1)
              .setCompressedBody(Compression.compressBytes(body))
              .build();
      snapshot.withChunk(0, header.toByteString()).installInto(joiner);
      joiner.database.clear();
    }

    assertThat(snapshot.installInto(joiner)).isTrue();
    assertEqualState(joiner, donor);
  }

  private ByteString flipBit(ByteString input) {
    byte[] bytes = input.toByteArray();
    int index = random.nextInt(bytes.length);
    bytes[index] = (byte) (bytes[index] ^ (1 << random.nextInt(Byte.SIZE)));
    return Bytes.wrap(bytes);
  }

  private static void installChunks(
      SnapshotInstaller installer, List<ByteString> chunks, int startIndex, int endIndex) {
    IntStream.range(startIndex, endIndex)
        .forEach(index -> installer.installChunk(index, chunks.get(index)));
  }

  static void assertEqualState(TestDevice actual, TestDevice expected) {
    assertThat(actual.database.getCatalog().toSql())
        .isEqualTo(expected.database.getCatalog().toSql());
    assertThat(readTables(actual)).isEqualTo(readTables(expected));
    // The encoding is deterministic, so this also compares versions, tombstones and hidden cells.
    assertThat(TestSnapshot.build(actual, 100_000).withoutLosses())
        .isEqualTo(TestSnapshot.build(expected, 100_000).withoutLosses());
  }

  private static List<String> readTables(TestDevice device) {
    return device.database.getCatalog().getVisibleTables().stream()
        .map(table -> device.query("SELECT * FROM " + Names.quote(table.getName()) + " ORDER BY 1"))
        .toList();
  }

  private TestDevice createDonor(int rowCount) {
    TestDevice donor = createDevice();
    donor.runTransaction(transaction -> transaction.setGroupName("Family"));
    donor.execute(NOTES, INSERT_NOTES.formatted(rowCount));
    return donor;
  }

  private TestDevice createDevice() {
    TestDevice device = new TestDevice(directory, new Environment(scheduler, random, scheduler));
    devices.add(device);
    return device;
  }
}
