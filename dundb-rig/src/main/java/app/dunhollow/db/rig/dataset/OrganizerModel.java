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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The live rows of an organizer app, and the seeded operations that change them. Its tables repeat
 * five kinds: lists, and their items, events, messages and completions.
 *
 * <p>A row is held as the seeds of its values, which takes about 100 bytes. So an operation returns
 * a supplier that computes its values, and that is valid until the next operation.
 */
public final class OrganizerModel {
  private static final int ROWS_PER_LIST = 100;
  private static final long START_MILLIS = 1_830_297_600_000L;
  private static final long QUARTER_HOUR_MILLIS = 900_000;
  private static final int MEMBER_COUNT = 5;

  private static final Column STATUS = new Column("status", ColumnType.TEXT);
  private static final Column BODY = new Column("body", ColumnType.TEXT);
  private static final Column CHECKED = new Column("checked", ColumnType.BOOLEAN);
  private static final List<Column> AUDIT_COLUMNS =
      List.of(
          new Column("created_by", ColumnType.TEXT),
          new Column("created_at", ColumnType.TIMESTAMP),
          new Column("updated_at", ColumnType.TIMESTAMP));
  private static final List<String> KIND_NAMES =
      List.of("lists", "items", "events", "messages", "completions");

  /** Each kind of child table, as often as its share of the inserts. */
  private static final int[] CHILD_KINDS = {
    1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3, 4, 4, 4, 4
  };

  private static final List<String> STATUSES = List.of("open", "done", "in_progress", "cancelled");
  private static final List<String> COLORS =
      List.of("red", "green", "blue", "yellow", "purple", "gray");

  private final SplittableRandom random;
  private final List<DatasetTable> tables;
  private final long meanIntervalMillis;
  private final List<String> memberIds = new ArrayList<>();
  private final List<List<Row>> listsByFamily = new ArrayList<>();

  /** The rows that can be deleted, in the order of their insertion. */
  private final List<Row> childRows = new ArrayList<>();

  private final long[] lastItemSeeds;
  private long nowMillis = START_MILLIS;
  private int remainingListCount;

  /**
   * @param maxListCount lists are never deleted, so this must not exceed the final row count
   * @param meanIntervalMillis the mean time between two operations
   */
  OrganizerModel(long seed, List<DatasetTable> tables, int maxListCount, long meanIntervalMillis) {
    random = new SplittableRandom(seed);
    this.tables = tables;
    this.meanIntervalMillis = meanIntervalMillis;
    remainingListCount = maxListCount;
    for (int index = 0; index < MEMBER_COUNT; index++) {
      memberIds.add(ValueGenerator.generateUuid(random));
    }
    for (int index = 0; index < tables.size(); index += KIND_NAMES.size()) {
      listsByFamily.add(new ArrayList<>());
    }
    lastItemSeeds = new long[listsByFamily.size()];
  }

  static List<DatasetTable> createTables(int tableCount) {
    return IntStream.range(0, tableCount).mapToObj(OrganizerModel::createTable).toList();
  }

  private static DatasetTable createTable(int index) {
    int kind = index % KIND_NAMES.size();
    int family = index / KIND_NAMES.size();
    Column listId = new Column("list_id", ColumnType.TEXT, true, "lists_" + family);
    List<Column> columns = new ArrayList<>();
    switch (kind) {
      case 0 ->
          Collections.addAll(
              columns,
              ValueGenerator.TITLE,
              new Column("color", ColumnType.TEXT),
              new Column("archived", ColumnType.BOOLEAN));
      case 1 ->
          Collections.addAll(
              columns,
              listId,
              ValueGenerator.TITLE,
              new Column("quantity", ColumnType.INTEGER),
              CHECKED,
              new Column("note", ColumnType.TEXT));
      case 2 ->
          Collections.addAll(
              columns,
              listId,
              ValueGenerator.TITLE,
              new Column("starts_at", ColumnType.TIMESTAMP),
              new Column("minutes", ColumnType.INTEGER),
              STATUS);
      case 3 -> Collections.addAll(columns, listId, BODY, STATUS);
      default ->
          Collections.addAll(
              columns,
              new Column("item_id", ColumnType.TEXT, true, null),
              new Column("points", ColumnType.INTEGER),
              STATUS);
    }
    columns.addAll(AUDIT_COLUMNS);
    return new DatasetTable(KIND_NAMES.get(kind) + "_" + family, columns);
  }

  SplittableRandom getRandom() {
    return random;
  }

  boolean canDeleteRow() {
    return !childRows.isEmpty();
  }

  boolean canUpdateRow() {
    return canDeleteRow() || listsByFamily.stream().anyMatch(lists -> !lists.isEmpty());
  }

  public Supplier<RowOperation> insertRow() {
    advanceClock();
    int family = (int) (StrictMath.pow(random.nextDouble(), 2.5) * listsByFamily.size());
    int listTableIndex = family * KIND_NAMES.size();
    List<Row> lists = listsByFamily.get(family);
    if (remainingListCount > 0 && (lists.isEmpty() || random.nextInt(ROWS_PER_LIST) == 0)) {
      remainingListCount--;
      lists.add(new Row(tables.get(listTableIndex), 0));
      return lists.get(lists.size() - 1)::toInsert;
    }
    int tableIndex =
        Math.min(
            tables.size() - 1, listTableIndex + CHILD_KINDS[random.nextInt(CHILD_KINDS.length)]);
    // New rows mostly belong to the newest lists, and a completion to the newest item.
    long parentSeed =
        tableIndex - listTableIndex == KIND_NAMES.size() - 1
            ? lastItemSeeds[family]
            : lists.isEmpty()
                ? 0
                : lists.get(lists.size() - 1 - ValueGenerator.drawZipfIndex(random, lists.size()))
                    .idSeed;
    Row row = new Row(tables.get(tableIndex), parentSeed);
    if (tableIndex - listTableIndex == 1) {
      lastItemSeeds[family] = row.idSeed;
    }
    childRows.add(row);
    return row::toInsert;
  }

  /** Sets {@code updated_at}, and a text in one update of five, otherwise a status. */
  public Supplier<RowOperation> updateRow(EditPattern pattern) {
    advanceClock();
    List<Row> rows = childRows;
    for (int family = 0; rows.isEmpty(); family++) {
      rows = listsByFamily.get(family);
    }
    Row row = rows.get(pattern.drawIndex(random, rows.size()));
    List<Column> columns = row.table.columns();
    int textIndex = Math.max(columns.indexOf(ValueGenerator.TITLE), columns.indexOf(BODY));
    int statusIndex = Math.max(columns.indexOf(CHECKED), columns.indexOf(STATUS));
    int columnIndex =
        statusIndex < 0 || (textIndex >= 0 && random.nextInt(5) == 0) ? textIndex : statusIndex;
    row.updateCounts[columnIndex]++;
    row.updatedMillis = nowMillis;
    return () -> row.toOperation(Kind.UPDATE, columnIndex, columns.size() - 1);
  }

  public Supplier<RowOperation> deleteRow(EditPattern pattern) {
    advanceClock();
    int index = pattern.drawIndex(random, childRows.size());
    Row row = childRows.remove(index);
    return () -> row.toOperation(Kind.DELETE);
  }

  /** Streams the live rows table by table: the id, then the values in column order. */
  public void forEachLiveRow(BiConsumer<DatasetTable, List<@Nullable Object>> visitor) {
    Map<String, List<Row>> rowsByTable = new LinkedHashMap<>();
    List<List<Row>> rowLists = new ArrayList<>(listsByFamily);
    rowLists.add(childRows);
    for (List<Row> rows : rowLists) {
      for (Row row : rows) {
        rowsByTable.computeIfAbsent(row.table.name(), name -> new ArrayList<>()).add(row);
      }
    }
    for (List<Row> rows : rowsByTable.values()) {
      rows.forEach(row -> visitor.accept(row.table, row.toInsert().getParams()));
    }
  }

  private void advanceClock() {
    nowMillis += 1 + (long) (meanIntervalMillis * random.nextExponential());
  }

  private static String toUuid(long seed) {
    return ValueGenerator.generateUuid(new SplittableRandom(seed));
  }

  private final class Row {
    final DatasetTable table;
    final long idSeed = random.nextLong();

    /** Zero if the row has no parent. */
    final long parentSeed;

    final long createdMillis = nowMillis;
    final int[] updateCounts;
    long updatedMillis = nowMillis;

    Row(DatasetTable table, long parentSeed) {
      this.table = table;
      this.parentSeed = parentSeed;
      updateCounts = new int[table.columns().size()];
    }

    RowOperation toInsert() {
      return toOperation(Kind.INSERT, IntStream.range(0, updateCounts.length).toArray());
    }

    RowOperation toOperation(Kind kind, int... columnIndexes) {
      Map<Column, @Nullable Object> values = new LinkedHashMap<>();
      for (int index : columnIndexes) {
        values.put(table.columns().get(index), computeValue(index));
      }
      return new RowOperation(kind, table, toUuid(idSeed), values, nowMillis);
    }

    private @Nullable Object computeValue(int columnIndex) {
      Column column = table.columns().get(columnIndex);
      int updateCount = updateCounts[columnIndex];
      SplittableRandom source =
          new SplittableRandom(idSeed + 1 + columnIndex + (long) updateCount * updateCounts.length);
      return switch (column.name()) {
        case "list_id", "item_id" -> parentSeed == 0 ? null : toUuid(parentSeed);
        case "color" -> COLORS.get(source.nextInt(COLORS.size()));
        case "status" ->
            STATUSES.get((int) (StrictMath.pow(source.nextDouble(), 2) * STATUSES.size()));
        case "archived", "checked" -> (long) (updateCount % 2);
        case "quantity" -> source.nextLong(1, 5);
        case "points" -> source.nextLong(1, 11);
        case "minutes" -> 15 * source.nextLong(1, 9);
        case "note" -> source.nextInt(5) == 0 ? ValueGenerator.generateValue(column, source) : null;
        case "starts_at" ->
            (createdMillis / QUARTER_HOUR_MILLIS + source.nextInt(3_000)) * QUARTER_HOUR_MILLIS;
        case "created_by" -> memberIds.get(source.nextInt(MEMBER_COUNT));
        case "created_at" -> createdMillis;
        case "updated_at" -> updatedMillis;
        default -> ValueGenerator.generateValue(column, source);
      };
    }
  }
}
