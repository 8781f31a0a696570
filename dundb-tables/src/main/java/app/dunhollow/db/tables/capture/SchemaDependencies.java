package app.dunhollow.db.tables.capture;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Collects the schema changes of other authors that one commit repeats. A receiver can refuse the
 * commit that defined a table, but it holds every earlier commit of an author that it accepts. See
 * journal/late-entries.md.
 */
final class SchemaDependencies {
  /** Fits between {@link Limits#MAX_COMMIT_BYTES} and the size limit of a log entry. */
  private static final int MAX_BYTES = 1024 * 1024;

  private final TableStore store;
  private final MachineId author;
  private final List<SchemaChange> changes = new ArrayList<>(0);
  private long byteCount;

  SchemaDependencies(TableStore store, MachineId author) {
    this.store = store;
    this.author = author;
  }

  List<SchemaChange> getChanges() {
    return changes;
  }

  /** Adds the changes of {@code tableId}, unless an earlier commit of the author has them all. */
  void addTable(ByteString tableId) {
    List<SchemaChange> tableChanges = store.getCatalog().getTableChanges(tableId);
    if (tableChanges.stream().allMatch(this::isOwnChange)) {
      return;
    }
    // The changes of a table only grow, so their count identifies them.
    Long changeCount = (long) tableChanges.size();
    String property =
        TableStore.DEPENDENCIES_PREFIX + Bytes.encodeText(author.bytes().concat(tableId));
    if (!changeCount.equals(store.readProperty(property))) {
      // No later commit has more capacity than an empty one.
      boolean wasEmpty = changes.isEmpty();
      if (tryAddChanges(tableChanges) || wasEmpty) {
        store.writeProperty(property, changeCount);
      }
    }
  }

  private boolean tryAddChanges(List<SchemaChange> tableChanges) {
    Set<SchemaChange> distinctChanges = new HashSet<>();
    for (SchemaChange change : tableChanges) {
      if (distinctChanges.add(change.withoutVersion()) && !isOwnChange(change)) {
        byteCount += change.toByteString().size();
        if (byteCount > MAX_BYTES || changes.size() == Limits.MAX_SCHEMA_OBJECTS) {
          return false;
        }
        changes.add(change);
      }
    }
    return true;
  }

  private boolean isOwnChange(SchemaChange change) {
    return change.version().author().equals(author);
  }
}
