package app.dunhollow.db.tables;

import app.dunhollow.db.tables.row.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The merge rules of docs/sql-reference.md as a sequential fold, which shares no logic with the
 * merge.
 */
final class SpecificationFold {
  /** In the order in which operations at one position run. */
  enum Kind {
    INSERT,
    UPDATE,
    DELETE,
    INSERT_IF_ABSENT,
    SEED,
    INCREMENT
  }

  /**
   * One change of the row with {@code key}.
   *
   * @param position its own version, or for a conditional insert the delete that its author saw, or
   *     for an increment that of the insert of its row
   * @param seenUpdate for a conditional insert, the latest update that its author held
   */
  record Operation(
      Kind kind,
      long key,
      Map<String, Long> values,
      Version version,
      Version position,
      Version seenUpdate) {}

  private SpecificationFold() {}

  /** Creates the operation of an author that held {@code history}. */
  static Operation createOperation(
      Kind kind, long key, Map<String, Long> values, Version version, List<Operation> history) {
    return switch (kind) {
      case SEED -> new Operation(kind, key, values, version, Version.ZERO, Version.ZERO);
      case INSERT_IF_ABSENT ->
          new Operation(
              kind,
              key,
              values,
              version,
              findLatest(history, key, Kind.DELETE),
              findLatest(history, key, Kind.UPDATE));
      case INCREMENT ->
          new Operation(
              kind,
              key,
              values,
              version,
              Version.max(
                  findLatest(history, key, Kind.INSERT), findLatest(history, key, Kind.DELETE)),
              Version.ZERO);
      default -> new Operation(kind, key, values, version, version, Version.ZERO);
    };
  }

  static Version findLatest(List<Operation> history, long key, Kind kind) {
    return history.stream()
        .filter(operation -> operation.key() == key && operation.kind() == kind)
        .map(Operation::version)
        .reduce(Version.ZERO, Version::max);
  }

  /** Returns the value of a counter in a {@code row} of the fold. */
  static long getCounter(Map<String, Long> row, String column, long defaultValue) {
    return row.getOrDefault(column, defaultValue) + row.getOrDefault("sum of " + column, 0L);
  }

  static SortedMap<Long, Map<String, Long>> foldOperations(List<Operation> history) {
    List<Operation> ordered = new ArrayList<>(history);
    ordered.sort(
        Comparator.comparing(Operation::position)
            .thenComparing(Operation::kind)
            .thenComparing(Operation::version));
    SortedMap<Long, Map<String, Long>> rows = new TreeMap<>();
    Map<Long, Version> seenUpdates = new HashMap<>();
    for (Operation operation : ordered) {
      long key = operation.key();
      if (operation.kind() == Kind.DELETE) {
        rows.remove(key);
      } else if (operation.kind() == Kind.INCREMENT) {
        operation
            .values()
            .forEach(
                (column, amount) -> rows.get(key).merge("sum of " + column, amount, Long::sum));
      } else if (operation.kind() == Kind.UPDATE) {
        if (rows.containsKey(key) && operation.version().isAfter(seenUpdates.get(key))) {
          rows.get(key).putAll(operation.values());
        }
      } else if (operation.kind() == Kind.INSERT || !rows.containsKey(key)) {
        rows.put(key, new HashMap<>(operation.values()));
        seenUpdates.put(key, operation.seenUpdate());
      }
    }
    return rows;
  }
}
