package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the states of one table history for a reusable snapshot: the summaries of all, and selected
 * ones in the order of their base's timestamp and then of their key. No index has that order, so
 * writes pay nothing for it. SQLite sorts the keys in bounded memory.
 */
public final class TimeOrderedRows {
  private static final String TIMESTAMP_FUNCTION = "_dundb_base_timestamp";

  /** The result columns of all queries. The key's values, or the encoded key, come last. */
  private static final int ROW_NUMBER_INDEX = 0;

  private static final int METADATA_INDEX = 1;
  private static final int KEY_INDEX = 2;

  /** Receives a state's summary. Its {@code rowNumber} is null if the state is hidden. */
  public interface SummaryVisitor {
    void visitSummary(RowSummary summary, ByteString key, @Nullable Long rowNumber);
  }

  /** Selects states by their position. */
  public interface PositionFilter {
    boolean includesPosition(long timestamp, ByteString key);
  }

  /**
   * Bounds that hold for all selected states.
   *
   * @param rowNumbers disjoint ranges, which include the row numbers of the visible ones
   * @param hiddenKeys the keys of the hidden ones, or null if there are too many to list
   */
  public record Bounds(
      long firstTimestamp,
      long lastTimestamp,
      List<Interval> rowNumbers,
      @Nullable List<ByteString> hiddenKeys) {}

  /** The row numbers from {@code first} to {@code last}, inclusive. */
  public record Interval(long first, long last) {}

  private final SqlConnection connection;
  private final TableRows rows;
  private final long tableNumber;

  public TimeOrderedRows(TableStore store, ByteString tableId) {
    connection = store.getConnection();
    rows = store.getRows(tableId);
    tableNumber = rows.getTableNumber();
  }

  /**
   * Visits every state. Unless {@code needsKeys}, a visible row's key is empty, and is not read.
   */
  public void scanSummaries(boolean needsKeys, SummaryVisitor visitor) {
    CatalogTable table = rows.getTable();
    List<String> queries = new ArrayList<>(List.of(toHiddenSql()));
    if (table != null) {
      queries.add(
          needsKeys
              ? toVisibleSql(table, "")
              : "SELECT row_number, state FROM _dundb_visible WHERE table_number = ?1");
    }
    for (String sql : queries) {
      try (RowCursor cursor = connection.query(sql, tableNumber)) {
        for (StateRecord next = readRecord(cursor); next != null; next = readRecord(cursor)) {
          visitor.visitSummary(next.summary(), next.key(), next.rowNumber());
        }
      }
    }
  }

  /** Visits the {@code live} or the other states that {@code filter} includes, in order. */
  public void scanRows(
      boolean live, Bounds bounds, PositionFilter filter, Consumer<KeyedRow> visitor) {
    if (!connection.canCompile("SELECT " + TIMESTAMP_FUNCTION + "(x'')")) {
      connection.createFunction(TIMESTAMP_FUNCTION, new TimestampFunction());
    }
    try (RowCursor visible = querySortedVisible(bounds);
        RowCursor hidden = querySortedHidden(bounds)) {
      StateRecord nextVisible = readRecord(visible);
      StateRecord nextHidden = readRecord(hidden);
      while (nextVisible != null || nextHidden != null) {
        StateRecord next;
        if (nextHidden == null || (nextVisible != null && nextVisible.isBefore(nextHidden))) {
          next = requireNonNull(nextVisible);
          nextVisible = readRecord(visible);
        } else {
          next = nextHidden;
          nextHidden = readRecord(hidden);
        }
        if (next.summary().live() == live
            && filter.includesPosition(next.summary().timestamp(), next.key())) {
          visitor.accept(
              KeyedRow.fromEncodedKey(
                  next.key(), rows.readState(next.key(), next.rowNumber(), next.metadata())));
        }
      }
    }
  }

  private @Nullable RowCursor querySortedVisible(Bounds bounds) {
    CatalogTable table = rows.getTable();
    if (table == null || bounds.rowNumbers().isEmpty()) {
      return null;
    }
    String intervals =
        Names.joinSql(
            bounds.rowNumbers(), ",", each -> "[" + each.first() + "," + each.last() + "]");
    return querySorted(
        toVisibleSql(table, "json_each(?4) AS _dundb_interval CROSS JOIN ")
            + " AND _dundb_record.row_number BETWEEN _dundb_interval.value ->> 0 AND _dundb_interval.value ->> 1",
        Names.joinSql(
            table.getDefinition().keyIds(), ", ", id -> RowQueries.qualify(id) + " COLLATE BINARY"),
        bounds,
        "[" + intervals + "]");
  }

  private @Nullable RowCursor querySortedHidden(Bounds bounds) {
    List<ByteString> keys = bounds.hiddenKeys();
    if (keys == null) {
      return querySorted(toHiddenSql(), HiddenKeys.UNPACKED_SQL, bounds);
    }
    return keys.isEmpty()
        ? null
        : querySorted(
            toHiddenSql() + " AND key IN (SELECT unhex(value) FROM json_each(?4))",
            HiddenKeys.UNPACKED_SQL,
            bounds,
            "["
                + Names.joinSql(
                    keys, ",", key -> '"' + Bytes.encodeHex(HiddenKeys.packKey(key)) + '"')
                + "]");
  }

  private RowCursor querySorted(String sql, String keySql, Bounds bounds, Object... others) {
    String timestamp = TIMESTAMP_FUNCTION + "(_dundb_record.state)";
    String sorted =
        sql + " AND " + timestamp + " BETWEEN ?2 AND ?3 ORDER BY " + timestamp + ", " + keySql;
    List<Object> parameters =
        new ArrayList<>(List.of(tableNumber, bounds.firstTimestamp(), bounds.lastTimestamp()));
    Collections.addAll(parameters, others);
    return connection.query(sorted, parameters.toArray());
  }

  private static String toHiddenSql() {
    return "SELECT NULL, state, key FROM _dundb_hidden AS _dundb_record WHERE table_number = ?1";
  }

  private static String toVisibleSql(CatalogTable table, String outerSource) {
    return "SELECT _dundb_record.row_number, _dundb_record.state, "
        + RowQueries.toKeySql(table)
        + " FROM "
        + outerSource
        + "_dundb_visible AS _dundb_record CROSS JOIN "
        + RowQueries.toSourceSql(table)
        + " ON "
        + RowQueries.toRowNumberSql(table)
        + " = _dundb_record.row_number WHERE _dundb_record.table_number = ?1";
  }

  private @Nullable StateRecord readRecord(@Nullable RowCursor cursor) {
    @Nullable Object[] values = cursor == null ? null : cursor.readValues();
    if (values == null) {
      return null;
    }
    Long rowNumber = values[ROW_NUMBER_INDEX] instanceof Long number ? number : null;
    ByteString metadata = TableRows.toBytes(values[METADATA_INDEX]);
    ByteString key =
        rowNumber == null && values.length > KEY_INDEX
            ? HiddenKeys.unpackKey(TableRows.toBytes(values[KEY_INDEX]))
            : values.length == KEY_INDEX
                ? ByteString.EMPTY
                : RowKeys.encodeKey(TableRows.toKeyValues(values, KEY_INDEX, values.length));
    try {
      return new StateRecord(RowMetadata.summarizeState(metadata), key, rowNumber, metadata);
    } catch (MalformedDataException e) {
      throw connection.reportDamage("The metadata of a row is malformed", e);
    }
  }

  private record StateRecord(
      RowSummary summary, ByteString key, @Nullable Long rowNumber, ByteString metadata) {
    boolean isBefore(StateRecord other) {
      int order = Long.compare(summary.timestamp(), other.summary.timestamp());
      return (order != 0 ? order : Bytes.ORDER.compare(key, other.key)) < 0;
    }
  }

  /** Returns the timestamp of the base in a row's metadata, which a summary scan has parsed. */
  private static final class TimestampFunction extends org.sqlite.Function {
    @Override
    protected void xFunc() throws SQLException {
      result(RowMetadata.readTimestamp(Bytes.wrap(value_blob(0))));
    }
  }
}
