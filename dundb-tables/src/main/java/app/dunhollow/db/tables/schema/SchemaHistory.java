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
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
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
  final NamedMigrations namedMigrations;
  final Set<String> droppedNames = new HashSet<>();

  /** The names that tables have lost by a migration or a drop, the latest first. */
  final List<SchemaObjects.FormerName> releasedNames = new ArrayList<>();

  final List<ByteString> dropIds = new ArrayList<>();
  final Map<ByteString, DropMarks> dropMarks = new HashMap<>();
  private final Set<SchemaChange> migrations = new HashSet<>();

  /** The effective change of each index, view and trigger, by lower-case name. */
  private final Map<String, SchemaChange> dependentChanges = new HashMap<>();

  private final Set<ByteString> voidDropIds;
  private final GroupId groupId;

  /** Applies {@code allChanges}, or only those after {@code previous} if that is their prefix. */
  SchemaHistory(
      GroupId groupId,
      Collection<SchemaChange> allChanges,
      Set<ByteString> voidDropIds,
      @Nullable SchemaHistory previous) {
    this.groupId = groupId;
    this.voidDropIds = new HashSet<>(voidDropIds);
    changes = new ArrayList<>(allChanges);
    changes.sort(CHANGE_ORDER);
    int appliedCount = 0;
    if (previous != null && startsWith(previous)) {
      appliedCount = previous.changes.size();
      objects = previous.objects.createCopy();
      changesByTable.putAll(previous.changesByTable);
      droppedNames.addAll(previous.droppedNames);
      releasedNames.addAll(previous.releasedNames);
      dropIds.addAll(previous.dropIds);
      dropMarks.putAll(previous.dropMarks);
      migrations.addAll(previous.migrations);
      dependentChanges.putAll(previous.dependentChanges);
    } else {
      objects = new SchemaObjects();
    }
    List<MigrationRecord> records = new ArrayList<>();
    for (SchemaChange change : changes.subList(appliedCount, changes.size())) {
      if (MigrationRecord.isRecord(change)) {
        Optional.ofNullable(MigrationRecord.parse(change)).ifPresent(records::add);
      } else {
        applyChange(change);
      }
    }
    namedMigrations =
        (previous != null && appliedCount > 0 ? previous.namedMigrations : NamedMigrations.NONE)
            .withRecords(records);
  }

  /** Returns the history of the changes below {@code revision}. */
  SchemaHistory createPrefix(int revision) {
    List<SchemaChange> earlier = new ArrayList<>(changes);
    earlier.removeIf(change -> change.revision() >= revision);
    return new SchemaHistory(groupId, earlier, voidDropIds, null);
  }

  /** Returns whether {@code successorId} was defined before the last change of {@code tableId}. */
  boolean coexisted(ByteString tableId, ByteString successorId) {
    List<SchemaChange> successorChanges = changesByTable.getOrDefault(successorId, List.of());
    return precedes(
        changes,
        change -> change.tableId().isEmpty() && successorChanges.contains(change),
        change -> change.resolveTableId(groupId).equals(tableId));
  }

  /** Like the other overload, for the stored ids of two columns of the table {@code tableId}. */
  boolean coexisted(ByteString tableId, String columnId, String successorId) {
    List<SchemaChange> tableChanges =
        new ArrayList<>(changesByTable.getOrDefault(tableId, List.of()));
    tableChanges.removeIf(change -> change.action() == SchemaChange.Action.RENAME_TABLE);
    return precedes(
        tableChanges,
        change -> change.listStoredIds().contains(successorId),
        change -> change.storedIds().contains(columnId));
  }

  private static boolean precedes(
      List<SchemaChange> changes,
      Predicate<SchemaChange> defines,
      Predicate<SchemaChange> removes) {
    boolean defined = false;
    for (SchemaChange change : changes) {
      if (defined && change.action() != SchemaChange.Action.DEFINE && removes.test(change)) {
        return true;
      }
      defined |= defines.test(change);
    }
    return false;
  }

  private boolean startsWith(SchemaHistory other) {
    return voidDropIds.equals(other.voidDropIds)
        && other.changes.size() <= changes.size()
        && other.changes.equals(changes.subList(0, other.changes.size()));
  }

  /** Replaces the values of the maps instead of modifying them, because a prefix shares them. */
  private void applyChange(SchemaChange change) {
    if (ColumnConversion.parse(change) != null) {
      return;
    }
    AbsentValues absentValues = AbsentValues.parse(change);
    if (absentValues != null) {
      objects
          .getTables()
          .computeIfPresent(
              change.tableId(),
              (id, table) ->
                  table.withColumnHistory(table.getColumnHistory().withAbsentValues(absentValues)));
      return;
    }
    if (change.action().isMigration()
        && change.revision() < SchemaChange.MAX_REVISION
        && !migrations.add(change.withoutVersion())) {
      return;
    }
    CatalogTable changed = objects.getTables().get(change.tableId());
    if (changed != null
        && ConvertedColumns.isRepetition(
            changed, changesByTable.getOrDefault(changed.getId(), List.of()), change)) {
      return;
    }
    SchemaChange resolved = resolveAliases(change);
    if (change.action().isMigration()
        && !resolved.equals(change)
        && !migrations.add(resolved.withoutVersion())) {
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
      CatalogTable before = objects.getTables().get(id);
      objects.applyChange(id, resolved);
      if (before != null
          && !before.isDropped()
          && (dropped
              || !before
                  .getDefinition()
                  .name()
                  .equals(objects.getTable(id).getDefinition().name()))) {
        releasedNames.add(
            0, new SchemaObjects.FormerName(Names.normalize(before.getDefinition().name()), id));
      }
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
    } else if (dropped == change.dropped()) {
      applyDependentChange(name, change);
    }
  }

  /** Adds the aliases that {@code change} gives, and returns it with their stored ids. */
  private SchemaChange resolveAliases(SchemaChange change) {
    CatalogTable table = objects.getTables().get(change.tableId());
    if (table == null) {
      return change;
    }
    if (change.action() == SchemaChange.Action.REBUILD) {
      List<SchemaChange> earlier = changesByTable.getOrDefault(table.getId(), List.of());
      for (SchemaChange other : earlier) {
        if (other.action() == change.action() && other.revision() == change.revision()) {
          table =
              ColumnAliases.addAliases(
                  ColumnAliases.addAliases(table, change, other), other, change);
        }
      }
      objects.putTable(table);
      return ConvertedColumns.keepConversions(
          table, earlier, table.getAliases().replaceAliases(change));
    }
    return table.getAliases().replaceAliases(change);
  }

  /** A device that runs an earlier step of the same migrations late must not undo a later one. */
  private void applyDependentChange(String name, SchemaChange change) {
    SchemaChange present = dependentChanges.get(name);
    if (present != null
        && present.revision() == change.revision()
        && present.generation() > change.generation()) {
      return;
    }
    dependentChanges.put(name, change);
    if (change.dropped()) {
      objects.getDependents().remove(name);
    } else {
      objects.getDependents().put(name, change.definition());
    }
  }
}
