package app.dunhollow.db.tables.row;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The drops that are in effect for one table.
 *
 * <p>DROP TABLE gives each row that its author saw a <em>mark</em>: a cell in a reserved column of
 * that drop, whose value lists the fingerprints of the row's versions, the base's first. A mark
 * hides its row only while its drop is in effect, so marks can precede the drop in the log, and a
 * void drop loses nothing.
 *
 * @param columnIds the reserved column of each drop
 */
public record DropMarks(Set<String> columnIds) {
  public static final DropMarks NONE = new DropMarks(Set.of());

  private static final String COLUMN_PREFIX = "_dundb_drop_";

  /** A mark lists this version if it lists totals. That of an earlier release lists none. */
  private static final Version NAMES_TOTALS = Version.ZERO;

  /** Returns the reserved column of the drop with {@code dropId}. */
  public static String toColumnId(ByteString dropId) {
    return COLUMN_PREFIX + Integer.toHexString(dropId.asReadOnlyByteBuffer().getInt());
  }

  /** Returns the value of a mark that covers all of {@code state}. */
  public static ByteString createMark(RowState state) {
    Set<Integer> fingerprints = new LinkedHashSet<>();
    fingerprints.add(state.base().version().computeFingerprint());
    state.cells().values().forEach(cell -> fingerprints.add(cell.version().computeFingerprint()));
    List<Increments.SessionTotal> totals =
        Increments.listTotals(state.cells().get(Increments.COLUMN_ID));
    for (Increments.SessionTotal total : totals) {
      fingerprints.add(NAMES_TOTALS.computeFingerprint());
      fingerprints.add(total.toVersion().computeFingerprint());
    }
    BinaryWriter writer = new BinaryWriter();
    fingerprints.forEach(fingerprint -> writer.writeFixed(fingerprint, Integer.BYTES));
    for (Increments.SessionTotal total : totals) {
      writer.writeFixed(computeSlotTag(total), Long.BYTES);
      writer.writeFixed(total.sum(), Long.BYTES);
    }
    return writer.toByteString();
  }

  /** Returns {@code state} without the marks of any drop. */
  public static RowState removeMarks(RowState state) {
    Map<String, Cell> cells = new HashMap<>(state.cells());
    cells.keySet().removeIf(columnId -> columnId.startsWith(COLUMN_PREFIX));
    return new RowState(state.base(), cells);
  }

  /** Returns whether {@code state} has a row whose insert the author of a drop had seen. */
  public boolean hidesRow(RowState state) {
    return !columnIds.isEmpty()
        && state.isVisible()
        && listsVersion(state, state.base().version(), 1);
  }

  /** Returns whether the author of a drop had seen {@code version} in {@code state}. */
  public boolean coversVersion(RowState state, Version version) {
    return listsVersion(state, version, Integer.MAX_VALUE);
  }

  /** Like {@link #coversVersion}, for increments. */
  public boolean coversTotal(RowState state, Increments.SessionTotal total) {
    return coversVersion(
        state, coversVersion(state, NAMES_TOTALS) ? total.toVersion() : total.highestVersion());
  }

  /** Returns the part of the sum of {@code total} that the author of a drop had seen. */
  public long findSeenSum(RowState state, Increments.SessionTotal total) {
    long tag = computeSlotTag(total);
    for (String columnId : columnIds) {
      Cell cell = state.cells().get(columnId);
      if (cell != null && cell.value() instanceof ByteString mark) {
        ByteBuffer buffer = mark.asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = mark.size() - 2 * Long.BYTES; offset > 0; offset -= 2 * Long.BYTES) {
          if (buffer.getLong(offset) == tag) {
            return buffer.getLong(offset + Long.BYTES);
          }
        }
      }
    }
    return 0;
  }

  private static long computeSlotTag(Increments.SessionTotal total) {
    return total.toVersion().author().bytes().asReadOnlyByteBuffer().getLong();
  }

  private boolean listsVersion(RowState state, Version version, int maxFingerprintCount) {
    int fingerprint = version.computeFingerprint();
    for (String columnId : columnIds) {
      Cell cell = state.cells().get(columnId);
      if (cell != null && cell.value() instanceof ByteString mark) {
        BinaryReader reader = new BinaryReader(mark);
        for (int count = Math.min(maxFingerprintCount, mark.size() / Integer.BYTES);
            count > 0;
            count--) {
          if ((int) reader.readFixed(Integer.BYTES) == fingerprint) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
