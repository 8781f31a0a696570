package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What migrations have done to the columns of a table. Row states name a column by its <em>stored
 * id</em>, which is the id that it was created with and never changes.
 *
 * @param storedIds by present column id; a missing one equals that id
 * @param formerColumns the renamed, redefined and dropped columns, the latest first
 * @param aliases the second stored ids of columns
 */
public record ColumnHistory(
    Map<String, String> storedIds,
    List<FormerColumn> formerColumns,
    ColumnAliases aliases,
    AbsentValues absentValues) {
  static final ColumnHistory EMPTY =
      new ColumnHistory(Map.of(), List.of(), ColumnAliases.NONE, AbsentValues.NONE);

  /** Leaves room for a suffix within the limit on names. */
  private static final int MAX_PREFIX_CHARACTERS = 100;

  /** The definition that the column with {@code storedId} had before a migration. */
  public record FormerColumn(String storedId, Column column) {}

  /** Returns {@code name} if {@code isUsed} is false for it, and otherwise adds a suffix. */
  public static String createUnusedName(String name, Predicate<String> isUsed) {
    int prefixLength = Math.min(MAX_PREFIX_CHARACTERS, name.codePointCount(0, name.length()));
    String candidate = name;
    for (int number = 1; isUsed.test(Names.normalize(candidate)); number++) {
      candidate = name.substring(0, name.offsetByCodePoints(0, prefixLength)) + "$" + number;
    }
    return candidate;
  }

  public String getStoredId(String columnId) {
    return storedIds.getOrDefault(columnId, columnId);
  }

  /** Returns this history after a migration of {@code changedColumns} that gives {@code newIds}. */
  ColumnHistory withChange(Collection<Column> changedColumns, Map<String, String> newIds) {
    List<FormerColumn> allColumns = new ArrayList<>();
    changedColumns.forEach(
        column -> allColumns.add(new FormerColumn(getStoredId(column.id()), column)));
    allColumns.addAll(formerColumns);
    Map<String, String> allIds = new HashMap<>(storedIds);
    allIds.putAll(newIds);
    return new ColumnHistory(allIds, allColumns, aliases, absentValues);
  }

  ColumnHistory withAlias(String columnId, String storedId, String aliasId) {
    Map<String, String> allIds = new HashMap<>(storedIds);
    allIds.put(columnId, storedId);
    Map<String, String> aliasIds = new HashMap<>(aliases.storedIds());
    aliasIds.put(aliasId, storedId);
    return new ColumnHistory(allIds, formerColumns, new ColumnAliases(aliasIds), absentValues);
  }

  ColumnHistory withAbsentValues(AbsentValues values) {
    return new ColumnHistory(storedIds, formerColumns, aliases, absentValues.mergeWith(values));
  }
}
