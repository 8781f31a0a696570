package app.dunhollow.db.tables.merge;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.ColumnHistory;
import app.dunhollow.db.tables.schema.Relation;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableRows;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores the conflicts of this device, and derives those that are conditions of the tables. */
public final class ConflictLog {
  private static final long MAX_LISTED_COUNT = 10_000;
  private static final long MAX_LISTED_BYTES = 16 * 1024 * 1024;
  private static final String SELECT_OLDEST =
      """
      WITH sizes AS (
        SELECT id, length(key) + length(lost_values) AS size FROM _dundb_conflicts ORDER BY id LIMIT ?),
      offsets AS (SELECT id, sum(size) OVER (ORDER BY id) - size AS start FROM sizes)
      SELECT * FROM _dundb_conflicts WHERE id IN (SELECT id FROM offsets WHERE start < ?) ORDER BY id
      """;

  private final SqlConnection connection;
  private final Clock clock;
  private boolean changed;

  public ConflictLog(SqlConnection connection, Clock clock) {
    this.connection = connection;
    this.clock = clock;
  }

  /** Returns the oldest stored conflicts, then the conditions of the tables of {@code catalog}. */
  public List<TableConflict> listConflicts(Catalog catalog) {
    List<TableConflict> conflicts = new ArrayList<>();
    for (List<Object> row :
        connection.queryRows(SELECT_OLDEST, MAX_LISTED_COUNT, MAX_LISTED_BYTES)) {
      conflicts.add(readConflict(row, catalog));
    }
    for (CatalogTable table : catalog.getVisibleTables()) {
      if (table.isDropped()) {
        addCondition(conflicts, TableConflict.Kind.TABLE_DROPPED, table, List.of());
      } else if (!table.getName().equals(table.getDefinition().name())) {
        addCondition(conflicts, TableConflict.Kind.TABLE_RENAMED, table, List.of());
      }
    }
    for (Relation relation : Relation.listRelations(catalog)) {
      connection
          .queryRows(relation.toChildSql(false) + " LIMIT ?", MAX_LISTED_COUNT)
          .forEach(
              key -> addCondition(conflicts, TableConflict.Kind.ORPHAN, relation.child(), key));
      ReferenceCycles.listKeys(connection, relation, MAX_LISTED_COUNT)
          .forEach(key -> addCondition(conflicts, TableConflict.Kind.CYCLE, relation.child(), key));
    }
    for (CatalogTable table : catalog.getVisibleTables()) {
      Set<List<Object>> keys = new LinkedHashSet<>();
      for (UniqueKey uniqueKey : UniqueKey.listKeys(catalog, table)) {
        if (connection.canEvaluateKey(uniqueKey)) {
          keys.addAll(
              connection.queryRows(uniqueKey.toDuplicatesSql() + " LIMIT ?", MAX_LISTED_COUNT));
        }
      }
      keys.forEach(key -> addCondition(conflicts, TableConflict.Kind.DUPLICATE, table, key));
      CounterChecks.listKeys(connection, catalog, table, MAX_LISTED_COUNT)
          .forEach(key -> addCondition(conflicts, TableConflict.Kind.CHECK_FAILED, table, key));
    }
    return conflicts;
  }

  /** Returns the stored conflict {@code row} with the present names of its table and columns. */
  private static TableConflict readConflict(List<Object> row, Catalog catalog) {
    BinaryReader reader = new BinaryReader((ByteString) row.get(4));
    Map<String, @Nullable Object> values = reader.readValues();
    CatalogTable table = reader.hasRemaining() ? catalog.findTableById(reader.copyBytes()) : null;
    if (table != null) {
      Map<String, @Nullable Object> valuesById = new HashMap<>();
      while (reader.hasRemaining()) {
        valuesById.put(reader.readText(), values.get(reader.readText()));
      }
      values = nameValues(listNames(table, valuesById.keySet()), valuesById);
    }
    return new TableConflict(
        (Long) row.get(0),
        TableConflict.Kind.valueOf((String) row.get(1)),
        table == null ? (String) row.get(2) : getListedName(table),
        RowKeys.decodeKey((ByteString) row.get(3)),
        values,
        (Long) row.get(5));
  }

  private static String getListedName(CatalogTable table) {
    return table.isHidden() ? table.getDefinition().name() : table.getName();
  }

  /** Returns whether a conflict was recorded or dismissed since the previous call. */
  boolean takeChanged() {
    boolean wasChanged = changed;
    changed = false;
    return wasChanged;
  }

  public void dismissConflict(long id) {
    changed = true;
    connection.getWriteTracker().addDismissedConflict(id);
    connection.execute("DELETE FROM _dundb_conflicts WHERE id = ?", id);
  }

  /** Removes the conflicts after {@code afterId} that concern {@code keys} of a table. */
  void deleteConflicts(long afterId, ByteString tableId, Collection<ByteString> keys) {
    List<Object> parameters = new ArrayList<>(List.of(afterId));
    parameters.addAll(keys);
    String sql =
        "SELECT id, lost_values FROM _dundb_conflicts WHERE id > ? AND key IN ("
            + Names.joinSql(keys, ", ", key -> "?")
            + ")";
    for (List<Object> row : connection.queryRows(sql, parameters.toArray())) {
      BinaryReader reader = new BinaryReader((ByteString) row.get(1));
      reader.readValues();
      if (reader.hasRemaining() && reader.copyBytes().equals(tableId)) {
        dismissConflict((Long) row.get(0));
      }
    }
  }

  void addChange(ConflictLog other) {
    changed |= other.changed;
  }

  /** Removes the conflicts that were detected before {@code wallMillis}. */
  void eraseConflicts(long wallMillis) {
    connection.getWriteTracker().stop();
    changed |=
        !connection
            .queryRows("DELETE FROM _dundb_conflicts WHERE detected_at < ? RETURNING 1", wallMillis)
            .isEmpty();
  }

  /** Removes the DELETED conflicts of a row whose values its restored {@code state} has. */
  public void dismissRestoredValues(ByteString tableId, ByteString key, RowState state) {
    for (List<Object> row :
        connection.queryRows(
            "SELECT id, lost_values FROM _dundb_conflicts WHERE kind = ? AND key = ?",
            TableConflict.Kind.DELETED.name(),
            key)) {
      BinaryReader reader = new BinaryReader((ByteString) row.get(1));
      Map<String, @Nullable Object> values = reader.readValues();
      boolean isRestored = reader.hasRemaining() && reader.copyBytes().equals(tableId);
      while (isRestored && reader.hasRemaining()) {
        String storedId = reader.readText();
        Object value = values.get(reader.readText());
        Cell cell = state.findVisibleCell(storedId);
        isRestored =
            Increments.findSum(state, storedId) != null
                || (cell != null && Objects.equals(cell.value(), value));
      }
      if (isRestored) {
        dismissConflict((Long) row.get(0));
      }
    }
  }

  void recordConflict(
      TableConflict.Kind kind, String table, ByteString key, Map<String, @Nullable Object> values) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeValues(values);
    insertConflict(kind, table, key, writer);
  }

  /**
   * Also stores the ids of {@code table} and of the columns, whose names a migration can change.
   */
  public void recordLostValues(
      TableConflict.Kind kind,
      CatalogTable table,
      ByteString key,
      Map<String, @Nullable Object> valuesById) {
    Map<String, String> names = listNames(table, valuesById.keySet());
    BinaryWriter writer = new BinaryWriter();
    writer.writeValues(nameValues(names, valuesById));
    writer.writeBytes(table.getId());
    names.forEach(
        (storedId, name) -> {
          writer.writeText(storedId);
          writer.writeText(name);
        });
    insertConflict(kind, getListedName(table), key, writer);
  }

  private void insertConflict(
      TableConflict.Kind kind, String table, ByteString key, BinaryWriter writer) {
    changed = true;
    connection.execute(
        "INSERT INTO _dundb_conflicts VALUES (NULL, ?, ?, ?, ?, ?)",
        kind.name(),
        table,
        key,
        writer.toByteString(),
        clock.getWallMillis());
  }

  /**
   * Records the values of this device in {@code row} that a drop hides without having seen them.
   */
  void recordDroppedValues(TableRows rows, KeyedRow row, OwnAuthors ownAuthors) {
    CatalogTable table = requireNonNull(rows.getTable());
    RowState state = row.state();
    DropMarks marks = rows.getDropMarks();
    Map<String, Set<Version>> equal =
        new EqualWrites(connection).readVersions(table.getId(), row.key());
    Map<String, @Nullable Object> values = new HashMap<>();
    Map<String, @Nullable Object> updatedValues = new HashMap<>();
    for (Column column : table.getStoredColumns()) {
      Cell cell = table.getAliases().mergeValues(state).findVisibleCell(column.id());
      // A mark does not name equal writes, which may have been seen if their winner was.
      if (cell != null
          && !marks.coversVersion(state, cell.version())
          && (ownAuthors.test(cell.version().author())
              || equal.getOrDefault(column.id(), Set.of()).stream()
                  .map(Version::author)
                  .anyMatch(ownAuthors))) {
        values.put(column.id(), cell.value());
        if (state.cells().containsKey(column.id())) {
          updatedValues.put(column.id(), Increments.addSum(state, column.id(), cell.value()));
        }
      }
    }
    List<Increments.SessionTotal> totals =
        Increments.listTotals(state.cells().get(Increments.COLUMN_ID));
    totals.removeIf(total -> !total.anchor().equals(state.base().anchor()));
    for (Increments.SessionTotal total : ownAuthors.selectOwnTotals(totals)) {
      if (!marks.coversTotal(state, total)) {
        values.put(
            total.columnId(),
            total.sum()
                - marks.findSeenSum(state, total)
                + (values.get(total.columnId()) instanceof Long lost ? lost : 0));
      }
    }
    values.putAll(updatedValues);
    if (!values.isEmpty()) {
      recordLostValues(TableConflict.Kind.DELETED, table, row.key(), values);
    }
  }

  /**
   * Returns a distinct name for each of {@code storedIds}, in the order of the columns of {@code
   * table}. A dropped column has its last name, and an unknown one its id.
   */
  private static Map<String, String> listNames(CatalogTable table, Set<String> storedIds) {
    Map<String, String> names = new LinkedHashMap<>();
    Stream.concat(table.getStoredColumns().stream(), table.getDroppedColumns().stream())
        .filter(column -> storedIds.contains(column.id()))
        .forEach(column -> names.put(column.id(), column.name()));
    storedIds.forEach(id -> names.putIfAbsent(id, id));
    names.remove(EqualWrites.ROW_COLUMN_ID);
    Set<String> usedNames = new HashSet<>();
    names.replaceAll(
        (id, name) -> ColumnHistory.createUnusedName(name, candidate -> !usedNames.add(candidate)));
    return names;
  }

  private static Map<String, @Nullable Object> nameValues(
      Map<String, String> names, Map<String, @Nullable Object> valuesById) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    names.forEach((storedId, name) -> values.put(name, valuesById.get(storedId)));
    return values;
  }

  private void addCondition(
      List<TableConflict> conflicts,
      TableConflict.Kind kind,
      CatalogTable table,
      List<Object> key) {
    conflicts.add(
        new TableConflict(
            -1L - conflicts.size(),
            kind,
            table.getName(),
            key,
            new HashMap<>(),
            clock.getWallMillis()));
  }
}
