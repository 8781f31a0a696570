package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.schema.TableCopy;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The copies that a transaction has made into tables of its own creation. Their rows stay out of
 * the payload until the transaction ends, because a {@link TableRebuilder} can discard them.
 */
final class PendingCopies {
  private final TableStore store;
  private final Catalog initialCatalog;
  private final Consumer<RowUpdate> payload;
  private List<TableCopy> copies = new ArrayList<>();
  private List<RowUpdate> rows = new ArrayList<>();

  PendingCopies(TableStore store, Consumer<RowUpdate> payload) {
    this.store = store;
    this.payload = payload;
    initialCatalog = store.getCatalog();
  }

  /** Returns null unless {@code statement} is a copy whose target can be discarded. */
  @Nullable TableCopy parseCopy(ParsedStatement statement) {
    return statement.source() != null
            && canDiscard(store.getCatalog().getTable(statement.table()).getId())
        ? TableCopy.parse(statement, store.getCatalog())
        : null;
  }

  void addCopy(TableCopy copy) {
    copies.add(copy);
  }

  /** Returns a copy that has taken the name of its source, which still exists, or null. */
  @Nullable TableCopy findReplacement(Predicate<ByteString> acceptsTargetId) {
    for (TableCopy copy : copies) {
      CatalogTable source = getTable(copy.sourceId());
      CatalogTable target = getTable(copy.targetId());
      if (acceptsTargetId.test(copy.targetId())
          && !source.isDropped()
          && !target.isDropped()
          && initialCatalog.findTable(source.getName()) == null
          && store.getCatalog().hasPreviousName(source, target.getName())) {
        return copy;
      }
    }
    return null;
  }

  /** Returns the copy with the most columns of the table that {@code drop} names, or null. */
  @Nullable TableCopy findCopy(SchemaStatement.Drop drop) {
    CatalogTable source = store.getCatalog().findTable(drop.name());
    return copies.stream()
        .filter(
            copy ->
                drop.kind() == Definition.Kind.TABLE
                    && source != null
                    && source.getId().equals(copy.sourceId()))
        .filter(copy -> !getTable(copy.targetId()).isDropped())
        .max(Comparator.comparingInt(copy -> copy.sourceColumns().size()))
        .orElse(null);
  }

  void addRow(RowUpdate row) {
    if (!copies.isEmpty() && isTarget(row.tableId())) {
      rows.add(row);
    } else {
      payload.accept(row);
    }
  }

  void discardTable(ByteString tableId) {
    copies.removeIf(copy -> copy.targetId().equals(tableId) || copy.sourceId().equals(tableId));
    rows = new ArrayList<>(rows);
    rows.removeIf(row -> row.tableId().equals(tableId));
  }

  /** Moves the rows of the remaining copies to the payload. */
  void flushRows() {
    rows.forEach(payload);
    rows = new ArrayList<>();
    copies.clear();
  }

  /** Returns an action that restores the present copies and their rows. */
  Runnable markState() {
    List<TableCopy> initialCopies = List.copyOf(copies);
    List<RowUpdate> initialRows = rows;
    int rowCount = rows.size();
    return () -> {
      copies = new ArrayList<>(initialCopies);
      initialRows.subList(rowCount, initialRows.size()).clear();
      rows = initialRows;
    };
  }

  private CatalogTable getTable(ByteString tableId) {
    return requireNonNull(store.getCatalog().findTableById(tableId));
  }

  private boolean canDiscard(ByteString tableId) {
    return !CatalogTable.isLocalId(tableId)
        && initialCatalog.findTableById(tableId) == null
        && (isTarget(tableId) || store.getRows(tableId).isEmpty());
  }

  private boolean isTarget(ByteString tableId) {
    return copies.stream().anyMatch(copy -> copy.targetId().equals(tableId));
  }
}
