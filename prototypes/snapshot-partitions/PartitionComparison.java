package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.rig.dataset.*;
import app.dunhollow.db.tables.*;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.merge.RowHistory;
import app.dunhollow.db.tables.row.*;
import app.dunhollow.db.tables.snapshot.column.*;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.storage.VerifiedScan;
import com.google.protobuf.ByteString;
import java.nio.file.*;
import java.util.*;
import java.util.function.Consumer;

/**
 * Cuts the same rows into chunks by key range and by insertion time, edits them, and prints the
 * bytes of each snapshot and of its changed chunks. See journal/snapshot-partitions.md.
 *
 * <p>Arguments: live rows, and RECENT or UNIFORM.
 */
public final class PartitionComparison {
  /** A hash and a size in the manifest, and a key, a digest and a bound in the header. */
  private static final int INDEX_BYTES_PER_CHUNK = 72;

  private static final int RECENT_ROW_COUNT = 400;

  private record Row(ByteString table, KeyedRow row) {
    long getTimestamp() {
      return row.state().base().version().timestamp();
    }
  }

  private enum Layout { KEY, TIME, TIME_ACROSS_TABLES, TIME_WITH_RECENT_TIER }

  private final VirtualScheduler clock = new VirtualScheduler();
  private final Random random = new Random(1);
  private final List<MachineId> authors = new ArrayList<>();
  private final GroupDatabase database;

  private PartitionComparison(Path file) {
    while (authors.size() < 3) {
      authors.add(Identity.generate(random).getId());
    }
    database = new GroupDatabase(file, new GroupId(Hashes.computeHash("partitions")), authors.get(0),
        new Environment(clock, random, clock), changes -> {});
  }

  public static void main(String[] arguments) throws Exception {
    new PartitionComparison(Files.createTempDirectory("partitions").resolve("rows.db"))
        .compareLayouts(Integer.parseInt(arguments[0]), EditPattern.valueOf(arguments[1]));
  }

  private void compareLayouts(int rowCount, EditPattern pattern) {
    GeneratedDataset dataset =
        new GeneratedDataset(1, rowCount, 40, new GeneratedDataset.Workload(4.4, 0.7, pattern, 730, 1));
    runTransaction(transaction -> transaction.ensureSchema(dataset.getSchema()));
    dataset.forEachCommit(operations -> applyOperation(operations.get(0)));
    List<Row> initial = readRows();
    List<ByteString> whole = new ArrayList<>();
    try (var source = database.openSnapshot()) {
      whole.add(source.writeChunks(whole::add));
    }
    OrganizerModel model = dataset.createFinalModel();
    for (int index = 0; index < 10; index++) {
      applyOperation(model.updateRow(pattern).get());
    }
    List<Row> afterUpdates = readRows();
    for (int index = 0; index < 140; index++) {
      int selector = random.nextInt(44);
      applyOperation((selector < 17 ? model.insertRow() : selector < 24 ? model.deleteRow(pattern)
          : model.updateRow(pattern)).get());
    }
    List<Row> afterWeek = readRows();
    System.out.printf("%d rows, %s; with a shared vocabulary: %d KB%n", rowCount, pattern,
        whole.stream().mapToInt(ByteString::size).sum() / 1000);
    long cutoff = initial.stream().map(Row::getTimestamp).sorted(Comparator.reverseOrder())
        .skip(RECENT_ROW_COUNT).findFirst().orElse(0L);
    for (Layout layout : Layout.values()) {
      for (int chunkValueKiB : new int[] {24, 48, 96, 192}) {
        Comparator<Row> order = createOrder(layout, cutoff);
        List<Row> bounds = selectBounds(initial, order, chunkValueKiB * 1024);
        List<List<Row>> chunks = assignRows(initial, bounds, order);
        System.out.printf("  %-22s %3d KiB: %4d chunks, %5d KB; 10 updates %4d KB; 150 edits %4d KB%n",
            layout, chunkValueKiB, chunks.size(), measureUpload(List.of(), chunks),
            measureUpload(chunks, assignRows(afterUpdates, bounds, order)),
            measureUpload(chunks, assignRows(afterWeek, bounds, order)));
      }
    }
  }

  private static Comparator<Row> createOrder(Layout layout, long cutoff) {
    Comparator<Row> byTable = Comparator.comparing(Row::table, Bytes.ORDER);
    Comparator<Row> byKey = Comparator.comparing(row -> row.row().key(), Bytes.ORDER);
    Comparator<Row> byTime = byTable.thenComparing(row -> !row.row().state().isVisible())
        .thenComparingLong(Row::getTimestamp).thenComparing(byKey);
    return switch (layout) {
      case KEY -> byTable.thenComparing(byKey);
      case TIME -> byTime;
      case TIME_ACROSS_TABLES -> Comparator.comparingLong(Row::getTimestamp).thenComparing(byTime);
      case TIME_WITH_RECENT_TIER ->
          Comparator.comparing((Row row) -> row.getTimestamp() > cutoff).thenComparing(byTime);
    };
  }

  /** Returns the first row of each chunk. */
  private static List<Row> selectBounds(List<Row> rows, Comparator<Row> order, int chunkValueBytes) {
    List<Row> bounds = new ArrayList<>();
    long[] valueBytes = {chunkValueBytes};
    for (Row row : rows.stream().sorted(order).toList()) {
      if (valueBytes[0] >= chunkValueBytes) {
        bounds.add(row);
        valueBytes[0] = 0;
      }
      ChunkWriter.forEachValue(row.row(), value -> valueBytes[0] += ColumnReader.measureValue(value));
    }
    return bounds;
  }

  private static List<List<Row>> assignRows(List<Row> rows, List<Row> bounds, Comparator<Row> order) {
    List<List<Row>> chunks = new ArrayList<>();
    bounds.forEach(bound -> chunks.add(new ArrayList<>()));
    for (Row row : rows.stream().sorted(order).toList()) {
      int index = Collections.binarySearch(bounds, row, order);
      chunks.get(index >= 0 ? index : Math.max(0, -index - 2)).add(row);
    }
    return chunks;
  }

  /** Returns the KB of the index, and of the {@code chunks} that differ from {@code previous}. */
  private static long measureUpload(List<List<Row>> previous, List<List<Row>> chunks) {
    long byteCount = (long) INDEX_BYTES_PER_CHUNK * chunks.size();
    for (int index = 0; index < chunks.size(); index++) {
      if (previous.isEmpty() || !previous.get(index).equals(chunks.get(index))) {
        byteCount += measureChunk(chunks.get(index));
      }
    }
    return byteCount / 1000;
  }

  /** Encodes {@code rows} with a vocabulary of their own. */
  private static long measureChunk(List<Row> rows) {
    VocabularyBuilder builder = new VocabularyBuilder();
    rows.forEach(row -> ChunkWriter.forEachValue(row.row(), builder::addValue));
    Vocabulary vocabulary = builder.build();
    long[] byteCount = {Compression.compressBytes(vocabulary.toByteArray()).size()};
    ChunkWriter writer = new ChunkWriter(vocabulary, new HeaderIndexes(HeaderBody.newBuilder()),
        Integer.MAX_VALUE, chunk -> byteCount[0] += chunk.size());
    Row previous = null;
    for (Row row : rows.stream().sorted(Comparator.comparing(Row::table, Bytes.ORDER)).toList()) {
      if (previous != null && !previous.table().equals(row.table())) {
        writer.closeSegment();
      }
      writer.addRow(row.row(), row.row().state().listColumns(), new RowHistory(Map.of(), Map.of()));
      previous = row;
    }
    writer.flushChunk();
    return byteCount[0];
  }

  private List<Row> readRows() {
    database.commit(new TreeMap<>(Bytes.ORDER));
    return database.readCommitted(store -> {
      List<Row> rows = new ArrayList<>();
      for (ByteString table : VerifiedScan.listTableIds(store)) {
        store.getRows(table).scanStates((key, state) -> rows.add(new Row(table, KeyedRow.fromEncodedKey(key, state))));
      }
      return rows;
    });
  }

  private void applyOperation(RowOperation operation) {
    clock.advanceTime(Math.max(0, operation.timeMillis() - clock.getWallMillis()) + random.nextInt(4));
    if (random.nextInt(10) == 0) {
      database.setAuthor(authors.get(random.nextInt(authors.size())), authors::contains);
    }
    runTransaction(transaction ->
        transaction.execute(database.parseStatement(operation.getSql()), operation.getParams()));
  }

  private void runTransaction(Consumer<LocalTransaction> body) {
    LocalTransaction transaction = database.beginTransaction();
    body.accept(transaction);
    transaction.finish();
    transaction.release();
  }
}
