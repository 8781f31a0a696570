package app.dunhollow.db.tables;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.Affinity;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the references to attachments in rows. A value counts in any column, so that a migration
 * which changes a column's type does not get its attachments erased.
 */
public final class AttachmentValues {
  private AttachmentValues() {}

  /** Returns the references in the visible, replicated rows of {@code store}. */
  public static Set<AttachmentReference> listReferences(TableStore store) {
    Set<AttachmentReference> references = new LinkedHashSet<>();
    for (CatalogTable table : store.getCatalog().getVisibleTables()) {
      List<Column> columns = new ArrayList<>(table.getKeyColumns());
      columns.addAll(table.getValueColumns());
      for (Column column : table.isLocal() ? List.<Column>of() : columns) {
        if (column.affinity() == Affinity.INTEGER
            || column.affinity() == Affinity.REAL
            || column.isGenerated()) {
          continue;
        }
        String name = Names.quote(column.name());
        try (RowCursor cursor =
            store
                .getConnection()
                .query(
                    "SELECT "
                        + name
                        + " FROM "
                        + Names.quote(table.getName())
                        + " WHERE typeof("
                        + name
                        + ") = 'text' AND length("
                        + name
                        + ") = "
                        + AttachmentReference.TEXT_LENGTH)) {
          for (@Nullable Object[] row = cursor.readValues();
              row != null;
              row = cursor.readValues()) {
            AttachmentReference reference =
                AttachmentReference.tryParse(store.getGroupId(), row[0]);
            if (reference != null) {
              references.add(reference);
            }
          }
        }
      }
    }
    return references;
  }

  /** Passes the attachments that {@code keyedRow} shows, or can show after a late change. */
  public static void visitReferences(
      GroupId groupId, KeyedRow keyedRow, Consumer<AttachmentId> visitor) {
    RowState state = keyedRow.state();
    RetainedRow retained = state.isVisible() ? null : RetainedRow.find(state);
    RowState row = retained == null ? state : state.merge(retained.createRestore(state));
    if (state.isVisible() || retained != null) {
      keyedRow.keyValues().forEach(value -> visitValue(groupId, value, visitor));
    }
    row.base().values().values().forEach(value -> visitValue(groupId, value, visitor));
    row.cells().values().forEach(cell -> visitValue(groupId, cell.value(), visitor));
  }

  private static void visitValue(
      GroupId groupId, @Nullable Object value, Consumer<AttachmentId> visitor) {
    AttachmentReference reference = AttachmentReference.tryParse(groupId, value);
    if (reference != null) {
      visitor.accept(reference.id());
    }
  }
}
