package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.MigrationBacklog;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.MemoryBudget;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Folds the events of a transaction's statements into one change per row. */
final class PendingChanges {
  /** The heap that a change takes until it is in the log: its copies, and the objects around it. */
  private static final int COPY_COUNT = 3;

  private static final int VALUE_OVERHEAD_BYTES = 48;
  private static final int ROW_OVERHEAD_BYTES = 400;
  private static final int MIN_LARGE_ROW_COUNT = 1_000;

  /** Visits each page of metadata once. New rows keep their order. */
  private static final Comparator<PendingRow> METADATA_ORDER =
      Comparator.comparingLong(
          row -> {
            Long rowNumber = row.getInitialRowNumber();
            return rowNumber == null ? Long.MAX_VALUE : rowNumber;
          });

  /** The events of each statement. */
  private Predicate<MachineId> repeatsRowsOf = author -> false;

  private final Set<MachineId> updatedAuthors = new HashSet<>(0);

  private List<List<RowEvent>> statements = new ArrayList<>();

  private final List<RowEvent> stagedEvents = new ArrayList<>();
  private final MemoryBudget.Reservation memory = MemoryBudget.TRANSACTIONS.createReservation();
  private long rowCount;
  private long byteCount;
  private long valueCount;
  private long stagedByteCount;
  private long stagedValueCount;

  boolean isEmpty() {
    return statements.isEmpty();
  }

  /** Returns whether the transaction needs a larger page cache and a background checkpoint. */
  boolean isLarge() {
    return rowCount >= MIN_LARGE_ROW_COUNT;
  }

  /**
   * Holds {@code event} until its statement ends. Throws if the transaction would exceed a limit.
   */
  void stageEvent(
      ParsedStatement statement, CatalogTable table, ChangeRecorder.Event event, GroupId groupId) {
    RowEvent rowEvent = RowEvent.parse(statement, table, event);
    if (table.hasAttachments()) {
      rowEvent.checkAttachments(groupId);
    }
    // An upsert reports the key of such a row too.
    if (statement.kind() != ParsedStatement.Kind.INSERT && isEmptyUpdate(rowEvent)) {
      return;
    }
    stagedEvents.add(rowEvent);
    List<@Nullable Object> values = event.values().subList(1, event.values().size());
    long size = Values.estimateSize(values);
    memory.addBytes(
        COPY_COUNT * size
            + (long) VALUE_OVERHEAD_BYTES * values.size()
            + (long) Integer.BYTES * rowEvent.previousHashes().length
            + ROW_OVERHEAD_BYTES);
    if (size > Limits.MAX_ROW_BYTES) {
      rowEvent.checkWrittenValues();
      rowEvent.checkGrowth(event.previousHashes());
    }
    // An edit of an oversized merged row must fit a transaction.
    stagedByteCount += Math.min(size, Limits.MAX_ROW_BYTES);
    stagedValueCount += values.size();
    Limits.checkLimit(
        "Changed row count of the transaction (use several, or DROP TABLE)",
        rowCount + stagedEvents.size(),
        Limits.MAX_COMMIT_ROWS);
    Limits.checkLimit(
        "Transaction size in bytes", byteCount + stagedByteCount, Limits.MAX_COMMIT_BYTES);
    Limits.checkLimit(
        "Value count of the transaction's changed rows",
        valueCount + stagedValueCount,
        Limits.MAX_COMMIT_VALUES);
  }

  /**
   * Returns the inserts and updates of {@code table} by {@code statement} itself, without its
   * triggers.
   */
  @SuppressWarnings("ReferenceEquality") // A trigger can have an equal statement.
  List<RowEvent> listStagedWrites(ParsedStatement statement, CatalogTable table) {
    List<RowEvent> writes = new ArrayList<>(stagedEvents);
    writes.removeIf(
        event ->
            event.operation() == ChangeRecorder.DELETED
                || event.statement() != statement
                || !event.table().getId().equals(table.getId()));
    return writes;
  }

  void releaseMemory() {
    statements = new ArrayList<>();
    memory.close();
  }

  List<RowEvent> getStagedEvents() {
    return stagedEvents;
  }

  /** Returns an action that discards the events that are staged after this call. */
  Runnable markStagedEvents() {
    int eventCount = stagedEvents.size();
    long initialByteCount = stagedByteCount;
    long initialValueCount = stagedValueCount;
    return () -> {
      stagedEvents.subList(eventCount, stagedEvents.size()).clear();
      stagedByteCount = initialByteCount;
      stagedValueCount = initialValueCount;
    };
  }

  void discardStagedEvents() {
    stagedEvents.clear();
    stagedByteCount = 0;
    stagedValueCount = 0;
  }

  /** Adds the staged events, now that their statement has succeeded. */
  void addStagedEvents() {
    stagedEvents.removeIf(PendingChanges::isEmptyUpdate);
    rowCount += stagedEvents.size();
    byteCount += stagedByteCount;
    valueCount += stagedValueCount;
    if (!stagedEvents.isEmpty()) {
      statements.add(List.copyOf(stagedEvents));
    }
  }

  /** Returns an action that restores the present changes, also after {@link #saveChanges}. */
  Runnable markState() {
    List<List<RowEvent>> initialStatements = statements;
    int statementCount = statements.size();
    long initialRowCount = rowCount;
    long initialByteCount = byteCount;
    long initialValueCount = valueCount;
    return () -> {
      initialStatements.subList(statementCount, initialStatements.size()).clear();
      statements = initialStatements;
      rowCount = initialRowCount;
      byteCount = initialByteCount;
      valueCount = initialValueCount;
    };
  }

  /**
   * Gives the pending rows one version above all of theirs, stores their metadata, and moves them
   * to {@code updates}. A row of a local table has no state.
   */
  void saveChanges(
      TableStore store,
      VersionSource versions,
      MigrationBacklog backlog,
      Consumer<RowUpdate> updates) {
    Map<TableRows, List<PendingRow>> tables = new LinkedHashMap<>();
    takeRows()
        .forEach(
            (tableId, rows) -> {
              if (CatalogTable.isLocalId(tableId)) {
                rows.keySet()
                    .forEach(
                        key ->
                            updates.accept(new RowUpdate(tableId, key, RowState.EMPTY, Set.of())));
              } else {
                List<PendingRow> sortedRows = new ArrayList<>(rows.values());
                sortedRows.sort(METADATA_ORDER);
                tables.put(store.getRows(tableId), sortedRows);
              }
            });
    Version highest = Version.ZERO;
    for (Map.Entry<TableRows, List<PendingRow>> table : tables.entrySet()) {
      if (table.getValue().stream().anyMatch(row -> row.getInitialRowNumber() != null)) {
        store.recordOverwrite();
      }
      highest =
          Version.max(highest, loadMetadata(table.getKey(), table.getValue(), versions.getStage()));
    }
    Version version = versions.createVersion(highest);
    tables.forEach(
        (table, rows) ->
            table.writeRows(
                writer -> {
                  // A row can have taken the row number of another, so all deletions come first.
                  rows.forEach(row -> row.deleteMovedMetadata(writer));
                  MigrationBacklog.TableObserver observer =
                      backlog.findObserver(requireNonNull(table.getTable()).getId());
                  for (PendingRow row : rows) {
                    updates.accept(
                        row.saveChange(table, versions, version, writer, observer, repeatsRowsOf));
                    MachineId author = row.getInsertAuthor();
                    if (author != null && !author.equals(versions.getAuthor())) {
                      updatedAuthors.add(author);
                    }
                  }
                }));
  }

  /** Removes the events, and returns their net effects by table id and key. */
  void setRepeatedAuthors(Predicate<MachineId> includesAuthor) {
    repeatsRowsOf = includesAuthor;
  }

  Set<MachineId> getUpdatedAuthors() {
    return updatedAuthors;
  }

  /**
   * Returns the changes of a named migration's DELETE at {@code stage}, in place of {@link
   * #saveChanges}. Its statement must have been rolled back, so that the rows have their values.
   */
  List<RowUpdate> takeRetainingChanges(TableStore store, int stage) {
    List<RowUpdate> updates = new ArrayList<>();
    takeRows()
        .forEach(
            (tableId, rows) -> {
              if (!CatalogTable.isLocalId(tableId)) {
                rows.values()
                    .forEach(
                        row -> updates.add(row.toRetainingChange(store.getRows(tableId), stage)));
              }
            });
    return updates;
  }

  private Map<ByteString, Map<ByteString, PendingRow>> takeRows() {
    Map<ByteString, Map<ByteString, PendingRow>> rowsByTable = new LinkedHashMap<>();
    // REPLACE deletes a visible row and inserts it again, which replicates as an update.
    Set<PendingRow> replacedRows = new LinkedHashSet<>();
    Map<String, Set<String>> zeroedColumnsBySql = new HashMap<>();
    for (List<RowEvent> events : statements) {
      PendingRow previousRow = null;
      for (RowEvent event : events) {
        PendingRow row =
            rowsByTable
                .computeIfAbsent(event.table().getId(), tableId -> new LinkedHashMap<>())
                .computeIfAbsent(event.key(), key -> new PendingRow(event));
        if (event.operation() != ChangeRecorder.DELETED) {
          addWrite(event, row, !replacedRows.isEmpty() && replacedRows.remove(row));
          if (event.isMove()) {
            row.recordMove(requireNonNull(previousRow));
          }
          if (event.operation() == ChangeRecorder.UPDATED && event.table().hasCounters()) {
            row.recordResets(
                event,
                zeroedColumnsBySql.computeIfAbsent(
                    event.statement().sql(), sql -> event.statement().listZeroedColumns()));
          }
        } else if (event.statement().kind() == ParsedStatement.Kind.INSERT) {
          replacedRows.add(row);
        } else {
          row.recordDelete();
        }
        previousRow = row;
      }
      if (!replacedRows.isEmpty()) {
        replacedRows.forEach(PendingRow::recordDelete);
        replacedRows.clear();
      }
    }
    statements = new ArrayList<>();
    return rowsByTable;
  }

  /**
   * Loads the metadata that {@code rows} had before the transaction; returns its highest version.
   */
  private static Version loadMetadata(TableRows table, List<PendingRow> rows, int stage) {
    table.findVisibleMetadata(
        rows.size(),
        index -> {
          Long rowNumber = rows.get(index).getInitialRowNumber();
          return rowNumber == null ? List.of() : List.of(rowNumber);
        },
        (metadata, index) -> rows.get(index).setMetadata(metadata));

    table.findHiddenMetadata(
        rows.size(),
        index -> {
          PendingRow row = rows.get(index);
          return row.getInitialRowNumber() == null ? List.of(row.getKey()) : List.of();
        },
        (metadata, index) -> rows.get(index).setMetadata(metadata));
    Version highest = Version.ZERO;
    for (PendingRow row : rows) {
      row.verifyInitialState(table);
      highest = Version.max(highest, MigrationStage.addEditMargin(row.getInitialVersion(), stage));
    }
    return highest;
  }

  private static void addWrite(RowEvent event, PendingRow row, boolean replacesRow) {
    List<String> columns = event.listUpdatedColumns();
    if (replacesRow) {
      event.table().getValueColumns().forEach(column -> columns.add(column.id()));
    } else if (event.operation() == ChangeRecorder.INSERTED) {
      row.recordInsert(event);
    }
    row.recordValues(event, columns);
  }

  private static boolean isEmptyUpdate(RowEvent event) {
    return event.operation() == ChangeRecorder.UPDATED && event.listUpdatedColumns().isEmpty();
  }
}
