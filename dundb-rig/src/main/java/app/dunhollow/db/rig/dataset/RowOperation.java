package app.dunhollow.db.rig.dataset;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A change of one row, which {@link #getSql} and {@link #getParams} express as a statement.
 *
 * @param values the written columns, in iteration order; each value is a String, Long, Double or
 *     null
 * @param timeMillis when the app made the change, or 0 if that is unknown
 */
public record RowOperation(
    Kind kind,
    DatasetTable table,
    String id,
    Map<DatasetTable.Column, @Nullable Object> values,
    long timeMillis) {
  /** The statement type. */
  public enum Kind {
    INSERT,
    UPDATE,
    DELETE
  }

  public String getSql() {
    String tableName = DatasetTable.quoteName(table.name());
    return switch (kind) {
      case INSERT ->
          "INSERT INTO %s (%s) VALUES (?%s)"
              .formatted(
                  tableName,
                  DatasetTable.listColumns(values.keySet()),
                  ", ?".repeat(values.size()));
      case UPDATE ->
          values.keySet().stream()
              .map(column -> DatasetTable.quoteName(column.name()) + " = ?")
              .collect(Collectors.joining(", ", "UPDATE " + tableName + " SET ", " WHERE id = ?"));
      case DELETE -> "DELETE FROM " + tableName + " WHERE id = ?";
    };
  }

  public List<@Nullable Object> getParams() {
    List<@Nullable Object> params = new ArrayList<>(values.values());
    params.add(kind == Kind.INSERT ? 0 : params.size(), id);
    return params;
  }
}
