package app.dunhollow.db.tables;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.Parameters;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the latest change of a row. */
final class LastChanges {
  private LastChanges() {}

  static @Nullable Version findVersion(TableStore view, String tableName, List<?> primaryKey) {
    CatalogTable table = view.getCatalog().getTable(tableName);
    List<Object> key = new ArrayList<>();
    primaryKey.stream()
        .filter(Objects::nonNull)
        .forEach(value -> key.add(requireNonNull(Parameters.toValue(value))));
    if (key.size() != primaryKey.size() || !table.acceptsKey(key)) {
      throw new InvalidRequestException(
          "The primary key of "
              + tableName
              + " needs one value of the declared type for each of "
              + table.getDefinition().keyIds());
    }
    RowState state = view.getRows(table.getId()).readState(RowKeys.encodeKey(key));
    if (RetainedRow.isAffected(state)) {
      return RetainedRow.findAuthoredVersion(DropMarks.removeMarks(state));
    }
    return state.isEmpty()
        ? null
        : state.isVisible()
            ? DropMarks.removeMarks(state).getHighestVersion()
            : state.base().version();
  }
}
