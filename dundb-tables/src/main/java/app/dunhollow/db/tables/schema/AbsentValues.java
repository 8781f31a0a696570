package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What rows without a value show in the columns whose default a rebuild has changed. Like a {@link
 * ColumnConversion}, it replicates as the DROP_COLUMN of a column that cannot exist.
 *
 * @param literals by stored id, a constant default, or an empty text for NULL
 */
public record AbsentValues(Map<String, String> literals) {
  static final AbsentValues NONE = new AbsentValues(Map.of());

  private static final String MARKER = "ABSENT";

  /** Returns null unless {@code change} is a result of {@link #toChange}. */
  static @Nullable AbsentValues parse(SchemaChange change) {
    List<String> ids = change.storedIds();
    if (change.action() != SchemaChange.Action.DROP_COLUMN || ids.indexOf(MARKER) != 0) {
      return null;
    }
    List<Column> columns = ((Definition.Table) change.definition()).columns();
    Map<String, String> literals = new HashMap<>();
    for (int index = 0; index < Math.min(columns.size(), ids.size() - 1); index++) {
      literals.put(ids.get(index + 1), columns.get(index).getConstantDefaultSql());
    }
    return new AbsentValues(literals);
  }

  public SchemaChange toChange(ByteString tableId, Version version, int revision) {
    List<String> ids = new ArrayList<>(List.of(MARKER));
    List<String> columns = new ArrayList<>();
    new TreeMap<>(literals)
        .forEach(
            (storedId, literal) -> {
              ids.add(storedId);
              columns.add("c" + columns.size() + (literal.isEmpty() ? "" : " DEFAULT " + literal));
            });
    return new SchemaChange(
        version,
        SchemaStatement.parseDefinition("CREATE TABLE _ (" + String.join(", ", columns) + ")"),
        0,
        SchemaChange.Action.DROP_COLUMN,
        revision,
        tableId,
        ids);
  }

  AbsentValues mergeWith(AbsentValues later) {
    Map<String, String> merged = new HashMap<>(literals);
    merged.putAll(later.literals);
    return new AbsentValues(merged);
  }
}
