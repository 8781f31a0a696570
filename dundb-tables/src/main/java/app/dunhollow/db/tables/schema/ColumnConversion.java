package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Says that a migration has computed values from a column, and then replaced or dropped it. Its
 * change is the DROP_COLUMN of a column that cannot exist, so no catalog depends on it.
 *
 * @param timestamps by author, the latest of the column's values that the migration has read
 */
public record ColumnConversion(
    ByteString tableId, String storedId, String columnName, Map<String, BigInteger> timestamps) {
  /** No stored id has an upper-case ASCII letter. */
  private static final String MARKER = "CONVERTED";

  private static final Pattern TIMESTAMP_ENTRY = Pattern.compile("(.+):([0-9]+)");

  /** Returns null unless {@code change} is a conversion. */
  public static @Nullable ColumnConversion parse(SchemaChange change) {
    List<String> ids = change.storedIds();
    if (change.action() != SchemaChange.Action.DROP_COLUMN
        || ids.size() < 2
        || !ids.get(0).equals(MARKER)) {
      return null;
    }
    Map<String, BigInteger> timestamps = new HashMap<>();
    for (String entry : ids.subList(2, ids.size())) {
      Matcher matcher = TIMESTAMP_ENTRY.matcher(entry);
      if (matcher.matches()) {
        timestamps.put(matcher.group(1), new BigInteger(matcher.group(2)));
      }
    }
    String columnName = ((Definition.Table) change.definition()).columns().get(0).name();
    return new ColumnConversion(change.tableId(), ids.get(1), columnName, timestamps);
  }

  public SchemaChange toChange(Version version, int revision) {
    List<String> ids = new ArrayList<>(List.of(MARKER, storedId));
    new TreeMap<>(timestamps).forEach((author, timestamp) -> ids.add(author + ":" + timestamp));
    return new SchemaChange(
        version,
        SchemaStatement.parseDefinition("CREATE TABLE _ (" + Names.quote(columnName) + ")"),
        0,
        SchemaChange.Action.DROP_COLUMN,
        revision,
        tableId,
        ids);
  }

  /** Returns the column's value in {@code state}, and the sum of its increments. */
  public List<Cell> listCells(RowState state) {
    List<Cell> cells = new ArrayList<>();
    Cell value = state.findVisibleCell(storedId);
    Cell sum = Increments.findSum(state, storedId);
    if (value != null && state.isVisible()) {
      cells.add(value);
    }
    if (sum != null && state.isVisible()) {
      cells.add(sum);
    }
    return cells;
  }

  public void addReadVersion(Version version) {
    timestamps.merge(version.author().toString(), toTimestamp(version), BigInteger::max);
  }

  public boolean hasReadVersion(Version version) {
    BigInteger latest = timestamps.get(version.author().toString());
    return latest != null && toTimestamp(version).compareTo(latest) <= 0;
  }

  /** Appends the salt, which orders the versions of one author within a millisecond. */
  private static BigInteger toTimestamp(Version version) {
    return version
        .overflow()
        .add(BigInteger.valueOf(version.timestamp()))
        .shiftLeft(Long.SIZE)
        .add(BigInteger.valueOf(version.salt()));
  }
}
