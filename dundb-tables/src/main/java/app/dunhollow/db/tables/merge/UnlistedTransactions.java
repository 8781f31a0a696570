package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.storage.SqlErrors;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TransactionManifest;
import app.dunhollow.db.tables.storage.TransactionManifest.Change;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Reconstructs the local transactions whose manifests are destroyed. Their changes share a version,
 * and the metadata of a destroyed row, which is on another page than its values, still has it.
 */
public final class UnlistedTransactions {
  private final Predicate<Version> isOwnVersion;
  private final NavigableMap<Version, Set<Change>> changesByVersion = new TreeMap<>();
  private final Set<Version> incompleteVersions = new HashSet<>();

  public UnlistedTransactions(Predicate<Version> isOwnVersion) {
    this.isOwnVersion = isOwnVersion;
  }

  /** Reads the damaged {@code rows} of the table {@code tableId}. */
  public void addTable(ByteString tableId, TableRows rows) {
    Map<Version, Integer> missingRowCounts = new HashMap<>();
    Predicate<RowState> countRow =
        state -> {
          listOwnChanges(tableId, ByteString.EMPTY, state)
              .forEach(change -> missingRowCounts.merge(change.version(), 1, Integer::sum));
          return false;
        };
    SqlErrors.runUntilDamage(() -> rows.hasVisibleMetadata(ByteString.EMPTY, countRow));
    rows.scanIntactStates(
        (key, state) -> {
          for (Change change : listOwnChanges(tableId, key, state)) {
            // The scan of a damaged table visits some rows repeatedly.
            boolean isNew =
                changesByVersion
                    .computeIfAbsent(change.version(), version -> new LinkedHashSet<>())
                    .add(change);
            if (isNew && state.isVisible()) {
              missingRowCounts.merge(change.version(), -1, Integer::sum);
            }
          }
        });
    missingRowCounts.values().removeIf(count -> count <= 0);
    incompleteVersions.addAll(missingRowCounts.keySet());
  }

  /** Visits each transaction's readable changes, newest first, and whether it had no others. */
  void forEachTransaction(BiConsumer<Collection<Change>, Boolean> visitor) {
    changesByVersion
        .descendingMap()
        .forEach(
            (version, changes) -> visitor.accept(changes, !incompleteVersions.contains(version)));
  }

  private Collection<Change> listOwnChanges(ByteString tableId, ByteString key, RowState state) {
    Collection<Change> changes = TransactionManifest.listChanges(tableId, key, state);
    changes.removeIf(change -> !isOwnVersion.test(change.version()));
    return changes;
  }
}
