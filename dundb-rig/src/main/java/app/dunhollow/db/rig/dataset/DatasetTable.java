package app.dunhollow.db.rig.dataset;

import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** A table with the TEXT primary key {@code id}, followed by {@code columns}. */
public record DatasetTable(String name, List<Column> columns) {
  /** A column other than the primary key. */
  public record Column(String name, ColumnType type) {}

  public DatasetTable {
    columns = List.copyOf(columns);
  }

  public String getCreateSql() {
    return columns.stream()
        .map(column -> ", " + quoteName(column.name()) + " " + column.type().getSqlType())
        .collect(
            Collectors.joining(
                "", "CREATE TABLE " + quoteName(name) + " (id TEXT PRIMARY KEY NOT NULL", ")"));
  }

  /** Returns the query whose rows {@link RowDigest#addRow} expects. */
  public String getSelectSql() {
    return "SELECT " + listColumns(columns) + " FROM " + quoteName(name);
  }

  /** Returns {@code id} and the quoted names of {@code columns}, separated by commas. */
  static String listColumns(Collection<Column> columns) {
    return columns.stream()
        .map(column -> ", " + quoteName(column.name()))
        .collect(Collectors.joining("", "id", ""));
  }

  static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
