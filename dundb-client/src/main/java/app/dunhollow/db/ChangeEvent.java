package app.dunhollow.db;

import app.dunhollow.db.tables.Limits;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What has changed in a group since the previous event.
 *
 * @param tables the tables whose rows or definitions changed
 * @param schemaChanged whether a table, a column, an index or a view was added or dropped
 * @param membersChanged whether members, devices, roles or invitations changed
 * @param conflictsChanged whether {@link Group#getConflicts} has new elements or has lost some. An
 *     event can follow the one for the rows that caused them.
 * @param primaryKeys by table, the keys of all rows that were inserted, updated or deleted. A table
 *     is absent if its definition changed, or if its keys would exceed the event's limit of 1,000.
 */
public record ChangeEvent(
    Set<String> tables,
    boolean schemaChanged,
    boolean membersChanged,
    boolean conflictsChanged,
    Map<String, Set<Row>> primaryKeys) {
  /** Copies the collections, with the tables in alphabetical order. */
  public ChangeEvent {
    tables = Collections.unmodifiableSet(new TreeSet<>(tables));
    Map<String, Set<Row>> copies = new TreeMap<>(primaryKeys);
    copies.replaceAll((table, keys) -> Collections.unmodifiableSet(new LinkedHashSet<>(keys)));
    primaryKeys = Collections.unmodifiableMap(copies);
  }

  /** Creates an event that names no rows. */
  public ChangeEvent(
      Set<String> tables, boolean schemaChanged, boolean membersChanged, boolean conflictsChanged) {
    this(tables, schemaChanged, membersChanged, conflictsChanged, Map.of());
  }

  /** Returns one event with the changes of this and {@code other}. */
  public ChangeEvent mergeWith(ChangeEvent other) {
    Set<String> allTables = new TreeSet<>(tables);
    allTables.addAll(other.tables);
    Map<String, Set<Row>> allKeys = new TreeMap<>();
    int keyCount = 0;
    for (String table : allTables) {
      Set<Row> keys = new LinkedHashSet<>(primaryKeys.getOrDefault(table, Set.of()));
      keys.addAll(other.primaryKeys.getOrDefault(table, Set.of()));
      if (hasAllKeys(table)
          && other.hasAllKeys(table)
          && keyCount + keys.size() <= Limits.MAX_EVENT_ROWS) {
        keyCount += keys.size();
        allKeys.put(table, keys);
      }
    }
    return new ChangeEvent(
        allTables,
        schemaChanged || other.schemaChanged,
        membersChanged || other.membersChanged,
        conflictsChanged || other.conflictsChanged,
        allKeys);
  }

  private boolean hasAllKeys(String table) {
    return primaryKeys.containsKey(table) || !tables.contains(table);
  }
}
