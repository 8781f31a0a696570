package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.query.StatementResult;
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
import java.util.function.Function;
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

  /** Passes {@code statement}, or the statement of its {@link TableCopy}, to {@code execution}. */
  StatementResult runWrite(
      ParsedStatement statement, Function<ParsedStatement, StatementResult> execution) {
    TableCopy copy =
        statement.source() != null
                && canDiscard(store.getCatalog().getTable(statement.table()).getId())
            ? TableCopy.parse(statement, store.getCatalog())
            : null;
    if (copy == null) {
      return execution.apply(statement);
    }
    StatementResult result = execution.apply(copy.statement());
    copies.add(copy);
    return result;
  }

  /** Returns the copy with the most columns of the table that {@code drop} names, or null. */
  @Nullable TableCopy findCopy(SchemaStatement.Drop drop) {
    CatalogTable source = store.getCatalog().findTable(drop.name());
    return copies.stream()
        .filter(
            copy ->
                drop.kind() == Definition.Kind.TABLE
                    && source != null
                    && !source.isLocal()
                    && source.getId().equals(copy.sourceId()))
        .filter(
            copy -> !requireNonNull(store.getCatalog().findTableById(copy.targetId())).isDropped())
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

  private boolean canDiscard(ByteString tableId) {
    return !CatalogTable.isLocalId(tableId)
        && initialCatalog.findTableById(tableId) == null
        && (isTarget(tableId) || store.getRows(tableId).isEmpty());
  }

  private boolean isTarget(ByteString tableId) {
    return copies.stream().anyMatch(copy -> copy.targetId().equals(tableId));
  }
}
