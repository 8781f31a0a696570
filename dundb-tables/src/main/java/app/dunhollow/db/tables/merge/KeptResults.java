package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.RowRule;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The derived rows that stay when an app that knows a migration deletes or replaces their source
 * row. That key's state lists their hashes, so that a concurrent run's other results can be
 * deleted.
 */
public final class KeptResults {

  private KeptResults() {}

  public static String getColumnId(RowRule rule) {
    return rule.createMarkColumnId() + "d";
  }

  public static long hashKey(ByteString key) {
    return Hashes.computeHash("dundb/migration-row/1", key).asReadOnlyByteBuffer().getInt();
  }

  public static ByteString encodeHashes(Set<ByteString> keys) {
    BinaryWriter hashes = new BinaryWriter();
    keys.forEach(key -> hashes.writeFixed(hashKey(key), Integer.BYTES));
    return hashes.toByteString();
  }

  /** Returns those of {@code keys} that the source {@code state} omits; null if it has no list. */
  public static @Nullable Set<ByteString> findOmittedKeys(
      RowRule rule, RowState state, Set<ByteString> keys) {
    ByteString hashes = findHashes(rule, state);
    if (hashes == null) {
      return null;
    }
    Set<Long> keptHashes = new HashSet<>();
    BinaryReader reader = new BinaryReader(hashes);
    for (int count = hashes.size() / Integer.BYTES; count > 0; count--) {
      keptHashes.add((long) (int) reader.readFixed(Integer.BYTES));
    }
    Set<ByteString> omittedKeys = new LinkedHashSet<>(keys);
    omittedKeys.removeIf(key -> keptHashes.contains(hashKey(key)));
    return omittedKeys;
  }

  /**
   * Adds the list to the {@code values} or {@code cells} of a local insert or delete, whose {@code
   * base} discards what {@code held} says about the results of {@code rule}.
   */
  static void carryList(
      RowRule rule,
      RowState held,
      Base base,
      Map<String, @Nullable Object> values,
      Map<String, Cell> cells) {
    Version version = base.version();
    if (held.isEmpty() || MigrationStage.getStage(version) < rule.stage()) {
      return;
    }
    Cell mark = held.cells().get(rule.createMarkColumnId());
    ByteString hashes = findHashes(rule, held);
    if (mark != null) {
      // For a delete, the backlog writes the list.
      hashes = base.hasRow() ? encodeHashes(RuleInputs.listTargetKeys(mark)) : null;
    } else if (held.base().kind() == Base.Kind.DELETE
        && MigrationStage.getStage(held.base().version()) < rule.stage()) {
      hashes = ByteString.EMPTY;
    }
    if (hashes != null && base.hasRow()) {
      values.put(getColumnId(rule), hashes);
    } else if (hashes != null) {
      cells.put(
          getColumnId(rule),
          new Cell(version.createNext(0, version.author(), version.salt()), hashes));
    }
  }

  private static @Nullable ByteString findHashes(RowRule rule, RowState state) {
    Cell cell =
        state.isVisible()
            ? state.findVisibleCell(getColumnId(rule))
            : state.cells().get(getColumnId(rule));
    return cell != null && cell.value() instanceof ByteString hashes ? hashes : null;
  }
}
