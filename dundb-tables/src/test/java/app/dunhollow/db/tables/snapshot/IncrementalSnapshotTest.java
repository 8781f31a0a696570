package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.snapshot.RandomHistory.NOTES;
import static app.dunhollow.db.tables.snapshot.TestDraft.NO_BASE;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.tables.TestDevice;
import app.dunhollow.db.tables.merge.RowHistory;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.HeaderChunk;
import app.dunhollow.db.tables.snapshot.format.InstallProgress;
import app.dunhollow.db.tables.snapshot.format.TableManifest;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IncrementalSnapshotTest {
  private static final String INSERT_NOTES =
      "WITH RECURSIVE n(i) AS (SELECT %d UNION ALL SELECT i + 1 FROM n WHERE i < %d) INSERT OR IGNORE INTO notes (id, a) SELECT 'k' || i, 'note ' || i FROM n";
  private static final String TALLIES =
      "CREATE TABLE IF NOT EXISTS tallies (id TEXT PRIMARY KEY, n INTEGER COUNTER DEFAULT 0, created_at INTEGER, updated_at)";
  private static final int DEFAULT_BYTES = SnapshotEncoder.DEFAULT_CHUNK_VALUE_BYTES;

  /** A row as a snapshot holds it; of its history, all that devices have in common. */
  private record HeldRow(ByteString tableId, KeyedRow row, long historyDigest) {}

  @TempDir Path directory;
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Random random = new Random(1);
  private final RandomHistory history = new RandomHistory(random, scheduler);
  private final List<TestDevice> devices = new ArrayList<>();

  static IntStream listSeeds() {
    return SnapshotTest.listSeeds();
  }

  @AfterEach
  void closeDevices() {
    devices.forEach(TestDevice::close);
  }

  /** Any device builds on any earlier snapshot, even one that is ahead of it or concurrent. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void anySeriesOfSnapshotsHoldsExactlyTheRowsOfAFreshOne(int seed) {
    random.setSeed(seed);
    List<TestDevice> authors = List.of(createDevice(), createDevice(), createDevice());
    authors.get(0).execute(NOTES, TALLIES, INSERT_NOTES.formatted(1, 40));
    authors.forEach(author -> author.receiveFrom(authors.get(0)));
    int chunkValueBytes = 1 + random.nextInt(3_000);
    List<TestSnapshot> snapshots = new ArrayList<>(List.of(NO_BASE));
    int reusedCount = 0;
    for (int step = 0; step < 30; step++) {
      TestDevice builder = history.selectElement(authors);
      history.writeCommits(authors, random.nextInt(6));
      writeTally(history.selectElement(authors));
      if (random.nextBoolean()) {
        authors.forEach(builder::receiveFrom);
      }
      TestSnapshot base =
          random.nextInt(4) == 0 ? history.selectElement(snapshots) : snapshots.get(step);
      TestDraft draft = new TestDraft(base);
      draft.urgent = random.nextBoolean();
      random
          .ints(random.nextInt(20), 1, base.chunks().size() + 1)
          .forEach(draft.storedIndexes::clear);

      TestSnapshot snapshot = draft.buildSnapshot(builder, chunkValueBytes);

      // A merge would hide an overwritten value or a deleted row, so the chunks are compared.
      assertThat(listRows(builder, snapshot))
          .containsExactlyInAnyOrderElementsOf(listRows(builder, TestSnapshot.build(builder, 500)));
      assertRangesStartAtHeldKeys(builder, snapshot);
      assertThat(countEqualChunks(builder, snapshot)).isEqualTo(snapshot.chunks().size() - 1);
      snapshots.add(snapshot);
      reusedCount += draft.countReusedChunks();
      if (step % 10 == 9) {
        TestDevice joiner = createDevice();
        assertThat(snapshot.installInto(joiner)).isTrue();
        SnapshotTest.assertEqualState(joiner, builder);
      }
    }
    assertThat(reusedCount).isPositive();
  }

  @Test
  void updateReplacesOneChunkAndDeleteTwo() {
    TestDevice builder = createBuilder(20_000);
    TestSnapshot first = new TestDraft(NO_BASE).buildSnapshot(builder, DEFAULT_BYTES);
    assertThat(first.chunks()).hasSizeGreaterThan(20);

    builder.execute("UPDATE notes SET a = 'edited' WHERE id = 'k5000'");
    TestDraft afterUpdate = new TestDraft(first);
    TestSnapshot second = afterUpdate.buildSnapshot(builder, DEFAULT_BYTES);
    builder.execute("DELETE FROM notes WHERE id = 'k15000'");
    TestDraft afterDelete = new TestDraft(second);
    afterDelete.buildSnapshot(builder, DEFAULT_BYTES);

    assertThat(afterUpdate.newChunks).hasSize(1);
    assertThat(afterDelete.newChunks).hasSize(2);
  }

  @Test
  void deviceWithTheSameCommitsReproducesEveryChunk() {
    TestDevice builder = createBuilder(3_000);
    builder.execute(
        "DELETE FROM notes WHERE id LIKE 'k1%'", "UPDATE notes SET c = 1 WHERE id LIKE '%7'");
    TestSnapshot snapshot = new TestDraft(NO_BASE).buildSnapshot(builder, 20_000);
    TestDevice member = createDevice();
    member.receiveFrom(builder);
    member.execute("UPDATE notes SET a = 'edited' WHERE id = 'k2000'");
    TestDraft draft = new TestDraft(snapshot);
    draft.storedIndexes.clear();

    try (SnapshotSource source = member.database.openSnapshot()) {
      source.reproduceChunks(draft);
    }

    assertThat(draft.reproducedCount).isGreaterThan(20).isEqualTo(snapshot.chunks().size() - 2);
  }

  @Test
  void chunkThatIsNotStoredIsNotTakenOnTheWordOfItsHeader() {
    TestDevice builder = createBuilder(300);
    TestSnapshot valid = new TestDraft(NO_BASE).buildSnapshot(builder, 5_000);
    TestDraft draft = new TestDraft(valid.withChunk(1, valid.chunks().get(2)));
    draft.storedIndexes.clear();

    assertThat(draft.buildSnapshot(builder, 5_000).installInto(createDevice())).isTrue();
    assertThat(draft.newChunks).hasSize(1);
  }

  @Test
  void lossOfAConcurrentWriteReplacesItsChunkAlthoughNoRowChanges() {
    TestDevice builder = createBuilder(1);
    TestDevice loser = createDevice();
    loser.receiveFrom(builder);
    loser.execute("UPDATE notes SET a = 'lost'");
    scheduler.advanceTime(10);
    builder.execute("UPDATE notes SET a = 'kept'");
    TestSnapshot base = new TestDraft(NO_BASE).buildSnapshot(builder, 100);
    builder.receiveFrom(loser);

    assertThat(new TestDraft(base).buildSnapshot(builder, 100).installInto(loser)).isTrue();

    assertThat(loser.database.listConflicts().toString()).contains("lost");
  }

  @Test
  void chunkCountFollowsTheRowsThroughManySmallBuilds() {
    TestDevice builder = createBuilder(1);
    builder.execute(TALLIES);
    TestSnapshot snapshot = NO_BASE;
    for (int step = 0; step < 300; step++) {
      scheduler.advanceTime(10);
      builder.execute(
          INSERT_NOTES.formatted(5 * step, 5 * step + 4),
          "INSERT INTO tallies (id) VALUES (uuid())",
          "DELETE FROM notes WHERE id = 'k" + random.nextInt(5 * step + 1) + "'");
      snapshot = new TestDraft(snapshot).buildSnapshot(builder, 20_000);
    }

    int freshCount = new TestDraft(NO_BASE).buildSnapshot(builder, 20_000).chunks().size();
    assertThat(snapshot.chunks()).hasSizeLessThan(2 * freshCount);
  }

  @Test
  void largeRowHasAChunkOfItsOwn() {
    TestDevice builder = createBuilder(5);
    builder.execute("UPDATE notes SET c = randomblob(100000) WHERE id IN ('k2', 'k4')");
    TestSnapshot base = new TestDraft(NO_BASE).buildSnapshot(builder, DEFAULT_BYTES);
    builder.execute("UPDATE notes SET a = 'edited' WHERE id = 'k1'", INSERT_NOTES.formatted(6, 6));
    TestDraft draft = new TestDraft(base);

    draft.buildSnapshot(builder, DEFAULT_BYTES);

    assertThat(draft.newChunks).singleElement().matches(chunk -> chunk.size() < 1_000);
  }

  @Test
  void rowThatMergedPastTheChunkLimitIsSplitInEachSnapshot() {
    TestDevice builder = createDevice();
    builder.execute(
        "CREATE TABLE files (id TEXT PRIMARY KEY, name, c0, c1, c2)",
        "INSERT INTO files (id, name) VALUES ('a', 'before'), ('b', 'large'), ('c', 'after')");
    TestSnapshot initial = new TestDraft(NO_BASE).buildSnapshot(builder, 1_000);
    for (int index = 0; index < 3; index++) {
      TestDevice author = createDevice();
      assertThat(initial.installInto(author)).isTrue();
      author.execute("UPDATE files SET c" + index + " = zeroblob(75e5) WHERE id = 'b'");
      builder.receiveFrom(author);
    }
    TestSnapshot split = new TestDraft(initial).buildSnapshot(builder, DEFAULT_BYTES);
    builder.execute("UPDATE files SET name = 'edited' WHERE id = 'b'");
    TestDevice joiner = createDevice();

    assertThat(new TestDraft(split).buildSnapshot(builder, DEFAULT_BYTES).installInto(joiner))
        .isTrue();

    assertThat(
            joiner.query(
                "SELECT name, length(c0) + length(c1) + length(c2) FROM files ORDER BY id"))
        .isEqualTo("[[before, null], [edited, 22500000], [after, null]]");
  }

  @Test
  void missingSwappedOrSurplusChunkIsRefused() {
    List<ByteString> chunks =
        new TestDraft(NO_BASE).buildSnapshot(createBuilder(100), 5_000).chunks();
    List<ByteString> swapped = new ArrayList<>(chunks);
    Collections.swap(swapped, 1, 2);
    List<ByteString> surplus = new ArrayList<>(chunks);
    surplus.add(chunks.get(1));

    assertThat(List.of(chunks.subList(0, chunks.size() - 1), swapped, surplus))
        .noneMatch(invalid -> new TestSnapshot(invalid).installInto(createDevice()));
  }

  @Test
  void corruptHeaderOfTheBaseCausesNoWrongRow() {
    TestDevice builder = createBuilder(60);
    TestSnapshot base = new TestDraft(NO_BASE).buildSnapshot(builder, 2_000);
    builder.execute("DELETE FROM notes WHERE id = 'k7'");
    List<HeldRow> expected = listRows(builder, TestSnapshot.build(builder, 500));
    for (int attempt = 0; attempt < 200; attempt++) {
      byte[] body = base.decodeHeader().toByteArray();
      body[random.nextInt(body.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      HeaderChunk header =
          HeaderChunk.newBuilder()
              .setFormatVersion(5)
              .setCompressedBody(Compression.compressBytes(body))
              .build();
      TestDraft draft = new TestDraft(base.withChunk(0, header.toByteString()));
      draft.storedIndexes.clear();

      assertThat(listRows(builder, draft.buildSnapshot(builder, 2_000)))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private void writeTally(TestDevice author) {
    String id = "'t" + random.nextInt(4) + "'";
    long time = scheduler.getWallMillis() - random.nextInt(3);
    author.execute(
        TALLIES,
        "INSERT OR IGNORE INTO tallies VALUES (%s, 0, %d, %2$d)".formatted(id, time),
        random.nextBoolean()
            ? "UPDATE tallies SET n = n + 1 WHERE id = " + id
            : "UPDATE tallies SET updated_at = %s WHERE id = %s"
                .formatted(
                    history.selectElement(List.of(time, Long.MIN_VALUE + 1, "NULL", 0.5)), id));
  }

  /** Verifies {@code snapshot}, and returns what its chunks hold. */
  private static List<HeldRow> listRows(TestDevice device, TestSnapshot snapshot) {
    return device.database.readCommitted(
        store -> {
          List<HeldRow> rows = new ArrayList<>();
          SnapshotVerifier verifier =
              new SnapshotVerifier(
                  store, snapshot.chunks().get(0), BigInteger.ZERO, InstallProgress.newBuilder());
          for (ByteString chunk : snapshot.chunks().subList(1, snapshot.chunks().size())) {
            verifier.addChunk(
                verifier.decodeChunk(chunk),
                (tableId, segment) -> {
                  for (KeyedRow row : segment.rows()) {
                    RowHistory held = segment.histories().get(row.key());
                    rows.add(
                        new HeldRow(
                            tableId, row, held == null ? 0 : held.computeDigest(row.key())));
                  }
                });
          }
          assertThat(verifier.isComplete()).isTrue();
          return rows;
        });
  }

  /** Returns how many chunks of {@code snapshot} a next build on {@code device} could reuse. */
  private static int countEqualChunks(TestDevice device, TestSnapshot snapshot) {
    HeaderBody header = snapshot.decodeHeader();
    List<ByteString> tableIds =
        header.getTablesList().stream().map(TableManifest::getGenesis).toList();
    return device.database.readCommitted(
        store ->
            new ChunkSurvey(store, new ChunkLayout(header), tableIds, timestamp -> {})
                .findEqualChunks()
                .cardinality());
  }

  /** A key that the header kept after its row's deletion would outlast an erasure of that key. */
  private static void assertRangesStartAtHeldKeys(TestDevice device, TestSnapshot snapshot) {
    List<HeldRow> rows = listRows(device, snapshot);
    for (TableManifest table : snapshot.decodeHeader().getTablesList()) {
      for (ByteString prefix : table.getLiveRanges().getKeysList()) {
        assertThat(rows)
            .anyMatch(
                held -> held.row().state().isVisible() && held.row().key().startsWith(prefix));
      }
    }
  }

  private TestDevice createBuilder(int rowCount) {
    TestDevice builder = createDevice();
    builder.execute(NOTES, INSERT_NOTES.formatted(1, rowCount));
    scheduler.advanceTime(10);
    return builder;
  }

  private TestDevice createDevice() {
    TestDevice device = new TestDevice(directory, new Environment(scheduler, random, scheduler));
    devices.add(device);
    return device;
  }
}
