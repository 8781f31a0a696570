package app.dunhollow.db.tables.schema;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The objects and drops that a set of {@link SchemaChange}s gives, before a {@link Catalog}
 * resolves their names. Nothing modifies it after its construction.
 */
final class SchemaHistory {
  private static final Comparator<SchemaChange> CHANGE_ORDER =
      Comparator.comparingInt(SchemaChange::revision)
          .thenComparing(SchemaChange::version)
          .thenComparing(change -> change.definition().toSql())
          .thenComparingInt(SchemaChange::generation)
          .thenComparing(SchemaChange::action)
          .thenComparing(SchemaChange::tableId, Bytes.ORDER)
          .thenComparing(change -> Names.quoteAll(change.storedIds()));

  final List<SchemaChange> changes;
  final SchemaObjects objects;
  final Map<ByteString, List<SchemaChange>> changesByTable = new HashMap<>();
  final Set<String> droppedNames = new HashSet<>();
  final List<ByteString> dropIds = new ArrayList<>();
  final Map<ByteString, DropMarks> dropMarks = new HashMap<>();
  private final Set<SchemaChange> migrations = new HashSet<>();
  private final Set<ByteString> voidDropIds;

  /** Applies {@code allChanges}, or only those after {@code previous} if that is their prefix. */
  SchemaHistory(
      GroupId groupId,
      Collection<SchemaChange> allChanges,
      Set<ByteString> voidDropIds,
      @Nullable SchemaHistory previous) {
    this.voidDropIds = new HashSet<>(voidDropIds);
    changes = new ArrayList<>(allChanges);
    changes.sort(CHANGE_ORDER);
    int appliedCount = 0;
    if (previous != null && startsWith(previous)) {
      appliedCount = previous.changes.size();
      objects = previous.objects.createCopy();
      changesByTable.putAll(previous.changesByTable);
      droppedNames.addAll(previous.droppedNames);
      dropIds.addAll(previous.dropIds);
      dropMarks.putAll(previous.dropMarks);
      migrations.addAll(previous.migrations);
    } else {
      objects = new SchemaObjects();
    }
    for (SchemaChange change : changes.subList(appliedCount, changes.size())) {
      applyChange(groupId, change);
    }
  }

  private boolean startsWith(SchemaHistory other) {
    return voidDropIds.equals(other.voidDropIds)
        && other.changes.size() <= changes.size()
        && other.changes.equals(changes.subList(0, other.changes.size()));
  }

  /** Replaces the values of the maps instead of modifying them, because a prefix shares them. */
  private void applyChange(GroupId groupId, SchemaChange change) {
    if (change.action().isMigration()
        && change.revision() < SchemaChange.MAX_REVISION
        && !migrations.add(change.withoutVersion())) {
      return;
    }
    String name = Names.normalize(change.definition().name());
    ByteString dropId = change.dropped() ? change.computeDropId() : ByteString.EMPTY;
    if (change.dropped()) {
      dropIds.add(dropId);
    }
    boolean dropped = change.dropped() && !voidDropIds.contains(dropId);
    if (dropped) {
      droppedNames.add(name);
    }
    if (change.definition() instanceof Definition.Table) {
      ByteString id = change.resolveTableId(groupId);
      Set<String> dependentNames =
          new HashSet<>(
              change.action() == SchemaChange.Action.REBUILD
                  ? objects.getDependents().keySet()
                  : Set.of());
      objects.applyChange(id, change);
      dependentNames.removeIf(objects.getDependents()::containsKey);
      droppedNames.addAll(dependentNames);
      if (!change.dropped()) {
        List<SchemaChange> tableChanges =
            new ArrayList<>(changesByTable.getOrDefault(id, List.of()));
        tableChanges.add(change);
        changesByTable.put(id, tableChanges);
      }
      if (dropped && objects.getTables().containsKey(id)) {
        objects.putTable(objects.getTable(id).toDropped());
        Set<String> columnIds =
            new HashSet<>(dropMarks.getOrDefault(id, DropMarks.NONE).columnIds());
        columnIds.add(DropMarks.toColumnId(dropId));
        dropMarks.put(id, new DropMarks(columnIds));
      }
    } else if (dropped) {
      objects.getDependents().remove(name);
    } else if (!change.dropped()) {
      objects.getDependents().put(name, change.definition());
    }
  }
}
