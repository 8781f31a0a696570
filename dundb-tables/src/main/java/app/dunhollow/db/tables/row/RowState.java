package app.dunhollow.db.tables.row;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one row. {@link #merge} is commutative, associative and idempotent, and a
 * change is itself a state, so commits and snapshots merge by one rule.
 *
 * <p>The visible row equals the result of applying its changes in version order: an insert replaces
 * the row, an update sets its columns if the row exists, and a delete removes it.
 *
 * @param cells updates by lower-case column name. They are kept under a tombstone, because an
 *     insert-if-absent that arrives later is ordered before them.
 */
public record RowState(Base base, Map<String, Cell> cells) {
  public static final RowState EMPTY = new RowState(Base.NONE, Map.of());

  /** Returns whether no change of the row is known. */
  public boolean isEmpty() {
    return base.kind() == Base.Kind.NONE && cells.isEmpty();
  }

  public boolean isVisible() {
    return base.hasRow();
  }

  /** Returns whether the state is an insert without any later update. */
  public boolean isPlainInsert() {
    return base.kind() == Base.Kind.INSERT && cells.isEmpty();
  }

  /** Returns whether this state, as a change, can replace the value of {@code column}. */
  public boolean writesColumn(String column) {
    return base.kind() != Base.Kind.NONE || cells.containsKey(column);
  }

  /** Returns the value of {@code column} and its version, or null if the default applies. */
  public @Nullable Cell findVisibleCell(String column) {
    Cell cell = cells.get(column);
    if (cell != null && base.hasRow() && cell.version().isAfter(base.floor())) {
      return cell;
    }
    Object value = base.values().get(column);
    return value != null || base.values().containsKey(column)
        ? new Cell(base.version(), value)
        : null;
  }

  /** Returns the columns that the base or a cell has a value for. */
  public Set<String> listColumns() {
    Set<String> columns = new TreeSet<>(base.values().keySet());
    columns.addAll(cells.keySet());
    return columns;
  }

  public Version getHighestVersion() {
    Version highest = Version.max(base.version(), Version.max(base.anchor(), base.floor()));
    for (Cell cell : cells.values()) {
      highest = Version.max(highest, cell.version());
    }
    return highest;
  }

  /** Returns the highest version at which an update of one of {@code columns} would be hidden. */
  public Version getVersionToExceed(Collection<String> columns) {
    Version highest = Version.max(base.anchor(), base.floor());
    for (String column : columns) {
      Cell cell = cells.get(column);
      highest = cell == null ? highest : Version.max(highest, cell.version());
    }
    return highest;
  }

  public RowState merge(RowState other) {
    Base winner = other.base.winsOver(base) ? other.base : base;
    boolean sameBase = base.hasRow() && !base.winsOver(other.base) && !other.base.winsOver(base);
    if (cells.isEmpty() && other.cells.isEmpty() && !sameBase) {
      return new RowState(winner, Map.of());
    }
    Map<String, Cell> mergedCells = new HashMap<>(cells);
    other.cells.forEach((column, cell) -> mergedCells.merge(column, cell, Cell::selectWinner));
    mergedCells.values().removeIf(cell -> !cell.version().isAfter(winner.anchor()));
    if (cells.containsKey(Increments.COLUMN_ID) || other.cells.containsKey(Increments.COLUMN_ID)) {
      mergedCells.compute(
          Increments.COLUMN_ID,
          (id, unused) ->
              Increments.mergeCells(cells.get(id), other.cells.get(id), winner.anchor()));
    }
    Map<String, @Nullable Object> values =
        sameBase ? mergeValuesOfEqualBases(other.base) : new HashMap<>(winner.values());
    // A cell only gets newer, so a value that it hides can never be read again.
    mergedCells.forEach(
        (column, cell) -> {
          if (cell.version().isAfter(winner.floor())) {
            values.remove(column);
          }
        });
    return new RowState(winner.withValues(values), mergedCells);
  }

  /** Equal bases differ only if an author reused a version; the result must still converge. */
  private Map<String, @Nullable Object> mergeValuesOfEqualBases(Base otherBase) {
    Map<String, @Nullable Object> values = new HashMap<>(base.values());
    for (Map.Entry<String, @Nullable Object> entry : otherBase.values().entrySet()) {
      Cell cell = new Cell(base.version(), entry.getValue());
      if (values.containsKey(entry.getKey())) {
        cell = Cell.selectWinner(cell, new Cell(base.version(), values.get(entry.getKey())));
      }
      values.put(entry.getKey(), cell.value());
    }
    return values;
  }
}
