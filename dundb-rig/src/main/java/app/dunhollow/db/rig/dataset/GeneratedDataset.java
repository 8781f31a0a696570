package app.dunhollow.db.rig.dataset;

import app.dunhollow.db.rig.dataset.DatasetTable.Column;
import app.dunhollow.db.rig.dataset.RowOperation.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A seeded history of an organizer app. Table sizes are Zipf-distributed, updates prefer recent
 * rows, and one row in 21 is deleted. An update sets {@code updated_at} and one other column. A
 * commit is a run of consecutive operations on any tables.
 *
 * <p>A row is held as the seeds of its values, which takes about 80 bytes.
 */
public final class GeneratedDataset implements Dataset {
  public static final int DEFAULT_TABLE_COUNT = 40;
  public static final double DEFAULT_OPERATIONS_PER_ROW = 2.2;

  private static final int LIVE_ROWS_PER_DELETE = 20;
  private static final int MIN_COLUMN_COUNT = 5;
  private static final int UPDATED_AT_INDEX = 0;
  private static final List<Column> COLUMNS =
      List.of(
          new Column("updated_at", ColumnType.TIMESTAMP),
          ValueGenerator.TITLE,
          new Column("body", ColumnType.TEXT),
          new Column("done", ColumnType.BOOLEAN),
          ValueGenerator.OWNER,
          new Column("quantity", ColumnType.INTEGER),
          new Column("price", ColumnType.REAL),
          new Column("due_at", ColumnType.TIMESTAMP));
  private static final List<String> TABLE_NAMES =
      List.of(
          "chores", "messages", "events", "groceries", "notes", "expenses", "meals", "contacts");

  private final long seed;
  private final int rowCount;
  private final long deleteCount;
  private final long updateCount;
  private final List<DatasetTable> tables = new ArrayList<>();

  /**
   * Defines a history that leaves exactly {@code rowCount} rows.
   *
   * @param operationsPerRow inserts, updates and deletes per live row; at least 1
   */
  public GeneratedDataset(long seed, int rowCount, int tableCount, double operationsPerRow) {
    if (rowCount < 0
        || tableCount < 1
        || !Double.isFinite(operationsPerRow)
        || operationsPerRow < 1) {
      throw new IllegalArgumentException(
          "Expected rowCount >= 0, tableCount >= 1 and operationsPerRow >= 1, got %d, %d and %s"
              .formatted(rowCount, tableCount, operationsPerRow));
    }
    this.seed = seed;
    this.rowCount = rowCount;
    long extraOperationCount = Math.round(rowCount * (operationsPerRow - 1));
    deleteCount = Math.min(rowCount / LIVE_ROWS_PER_DELETE, extraOperationCount / 2);
    updateCount = extraOperationCount - 2 * deleteCount;
    for (int index = 0; index < tableCount; index++) {
      int repetition = index / TABLE_NAMES.size();
      String name = TABLE_NAMES.get(index % TABLE_NAMES.size());
      int columnCount = MIN_COLUMN_COUNT + (index + 1) % (COLUMNS.size() - MIN_COLUMN_COUNT + 1);
      tables.add(
          new DatasetTable(
              repetition == 0 ? name : name + "_" + repetition, COLUMNS.subList(0, columnCount)));
    }
  }

  @Override
  public List<DatasetTable> getTables() {
    return Collections.unmodifiableList(tables);
  }

  @Override
  public void forEachCommit(Consumer<List<RowOperation>> visitor) {
    History history = new History();
    while (history.hasNextOperation()) {
      List<RowOperation> operations = new ArrayList<>();
      while (history.hasNextOperation() && operations.size() < MAX_OPERATIONS_PER_COMMIT) {
        operations.add(history.applyNextOperation().get());
      }
      visitor.accept(operations);
    }
  }

  @Override
  public void forEachLiveRow(BiConsumer<DatasetTable, List<Object>> visitor) {
    History history = new History();
    while (history.hasNextOperation()) {
      history.applyNextOperation();
    }
    for (List<Row> rows : history.rowsByTable) {
      rows.forEach(row -> visitor.accept(row.table, row.toInsert().getParams()));
    }
  }

  /** The live rows at one point of the history. */
  private final class History {
    private final SplittableRandom random = new SplittableRandom(seed);
    private final List<List<Row>> rowsByTable =
        tables.stream().<List<Row>>map(table -> new ArrayList<>()).toList();
    private long remainingInserts = rowCount + deleteCount;
    private long remainingUpdates = updateCount;
    private long remainingDeletes = deleteCount;

    boolean hasNextOperation() {
      return remainingInserts + remainingUpdates + remainingDeletes > 0;
    }

    /** The result computes the operation's values, and is valid until the next call. */
    Supplier<RowOperation> applyNextOperation() {
      while (true) {
        int tableIndex = ValueGenerator.drawZipfIndex(random, tables.size());
        List<Row> rows = rowsByTable.get(tableIndex);
        long selector = random.nextLong(remainingInserts + remainingUpdates + remainingDeletes);
        if (selector < remainingInserts) {
          remainingInserts--;
          Row row = new Row(tables.get(tableIndex), random);
          rows.add(row);
          return row::toInsert;
        }
        if (rows.isEmpty()) {
          continue;
        }
        if (selector < remainingInserts + remainingDeletes) {
          remainingDeletes--;
          Row row = rows.remove(random.nextInt(rows.size()));
          return () -> row.toOperation(Kind.DELETE);
        }
        remainingUpdates--;
        Row row = rows.get(rows.size() - 1 - ValueGenerator.drawZipfIndex(random, rows.size()));
        int columnIndex = random.nextInt(UPDATED_AT_INDEX + 1, row.valueSeeds.length);
        row.valueSeeds[UPDATED_AT_INDEX] = random.nextInt();
        row.valueSeeds[columnIndex] = random.nextInt();
        return () -> row.toOperation(Kind.UPDATE, UPDATED_AT_INDEX, columnIndex);
      }
    }
  }

  private static final class Row {
    private final DatasetTable table;
    private final long idSeed;
    private final int[] valueSeeds;

    Row(DatasetTable table, SplittableRandom random) {
      this.table = table;
      idSeed = random.nextLong();
      valueSeeds = random.ints(table.columns().size()).toArray();
    }

    RowOperation toInsert() {
      return toOperation(Kind.INSERT, IntStream.range(0, valueSeeds.length).toArray());
    }

    RowOperation toOperation(Kind kind, int... columnIndexes) {
      Map<Column, Object> values = new LinkedHashMap<>();
      for (int index : columnIndexes) {
        Column column = table.columns().get(index);
        SplittableRandom random = new SplittableRandom(idSeed + valueSeeds[index]);
        values.put(column, ValueGenerator.generateValue(column, random));
      }
      String id = ValueGenerator.generateUuid(new SplittableRandom(idSeed));
      return new RowOperation(kind, table, id, values);
    }
  }
}
