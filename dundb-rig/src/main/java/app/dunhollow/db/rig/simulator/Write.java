package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import java.util.BitSet;

/**
 * One transaction of the workload. Besides its change, it inserts {@code number} into the table
 * {@code writes}, so a device's rows show which transactions it holds. Every value that it writes
 * is {@code number} too, so each cell names its origin.
 *
 * @param key the row of {@code items}, or the index of the notes table
 * @param column the column that an update sets
 * @param seen the writes that the author held
 */
record Write(int number, MachineId author, Kind kind, int key, String column, BitSet seen) {
  /** The change that a write makes. */
  enum Kind {
    /** Inserts a row of {@code items} that the author does not have. */
    INSERT_ITEM,
    /** The same with OR IGNORE, which must not reset or revive a concurrently written row. */
    INSERT_ITEM_IF_ABSENT,
    /** Sets one column of a row that the author has, adding the column if necessary. */
    UPDATE_ITEM,
    DELETE_ITEM,
    /** Inserts a row that is never changed, creating its table if necessary. */
    INSERT_NOTE,
    /** Inserts into the only table that gets dropped, creating it if necessary. */
    INSERT_SCRATCH,
    DROP_SCRATCH
  }

  boolean changesItem(long itemKey) {
    return key == itemKey
        && (insertsItem() || kind == Kind.UPDATE_ITEM || kind == Kind.DELETE_ITEM);
  }

  boolean mayAddColumn() {
    return kind == Kind.UPDATE_ITEM && column.equals(Schema.ADDED_COLUMN);
  }

  boolean insertsItem() {
    return kind == Kind.INSERT_ITEM || kind == Kind.INSERT_ITEM_IF_ABSENT;
  }

  /** Returns whether this write has replaced or deleted a value of {@code earlier}. */
  boolean overwrites(Write earlier) {
    return hasSeen(earlier)
        && earlier.changesItem(key)
        && (kind == Kind.DELETE_ITEM
            || (kind == Kind.UPDATE_ITEM
                && (earlier.insertsItem() ? !mayAddColumn() : column.equals(earlier.column))));
  }

  boolean hasSeen(Write other) {
    return seen.get(other.number);
  }

  @Override
  public String toString() {
    return "write " + number + " (" + kind + ", key=" + key + ", column=" + column + ")";
  }
}
