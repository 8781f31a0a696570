package app.dunhollow.db.prototypes.tombstones;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Version;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One row without a tombstone. A delete removes the inserts that its author saw. An insert that a
 * state lacks although its {@link #context} covers it has been deleted.
 */
final class ObservedRemoveRow {
  /** Names one insert: the {@code counter}-th of its {@code origin}. */
  record InsertId(long origin, long counter) {}

  private record Insert(Version version, Cell cell) {}

  private final Map<InsertId, Insert> inserts = new HashMap<>();

  /** The highest counter of each origin. All rows of a group share it. */
  private final Map<Long, Long> context = new HashMap<>();

  ObservedRemoveRow copy() {
    ObservedRemoveRow copy = new ObservedRemoveRow();
    copy.merge(this);
    return copy;
  }

  @Nullable Object findValue() {
    return inserts.values().stream()
        .max(Comparator.comparing(Insert::version))
        .map(insert -> insert.cell().value())
        .orElse(null);
  }

  Version getHighestVersion() {
    return inserts.values().stream()
        .map(insert -> insert.cell().version())
        .reduce(Version.ZERO, Version::max);
  }

  /** Uses the next counter of {@code origin}, as an insert of another row does. */
  InsertId advanceCounter(long origin) {
    return new InsertId(origin, context.merge(origin, 1L, Long::sum));
  }

  void insertValue(long origin, Cell cell) {
    inserts.put(advanceCounter(origin), new Insert(cell.version(), cell));
  }

  void updateValue(Cell cell) {
    inserts.replaceAll((id, insert) -> new Insert(insert.version(), cell));
  }

  void deleteRow() {
    inserts.clear();
  }

  /** Merges the snapshot of another device. */
  void merge(ObservedRemoveRow other) {
    inserts.keySet().removeIf(id -> other.isCovered(id) && !other.inserts.containsKey(id));
    other.inserts.forEach(
        (id, insert) -> {
          if (inserts.containsKey(id) || !isCovered(id)) {
            inserts.merge(id, insert, ObservedRemoveRow::selectLater);
          }
        });
    other.context.forEach((origin, counter) -> context.merge(origin, counter, Math::max));
  }

  private boolean isCovered(InsertId id) {
    return context.getOrDefault(id.origin(), 0L) >= id.counter();
  }

  private static Insert selectLater(Insert first, Insert second) {
    return first.cell().version().isAfter(second.cell().version()) ? first : second;
  }
}
