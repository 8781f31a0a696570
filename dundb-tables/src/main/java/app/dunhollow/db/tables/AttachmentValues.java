package app.dunhollow.db.tables;

import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.tables.schema.Affinity;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the references to attachments in rows. A value counts in any column, so that a migration
 * which changes a column's type does not get its attachments erased.
 */
public final class AttachmentValues {
  private AttachmentValues() {}

  /** Returns the references in the visible rows of {@code store}. */
  public static Set<AttachmentReference> listReferences(TableStore store) {
    Set<AttachmentReference> references = new LinkedHashSet<>();
    for (CatalogTable table : store.getCatalog().getVisibleTables()) {
      for (Column column : table.getValueColumns()) {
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
}
