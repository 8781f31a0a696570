package app.dunhollow.db.rig.dataset;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A table with the TEXT primary key {@code id}, followed by {@code columns}. */
public record DatasetTable(String name, List<Column> columns) {
  /**
   * A column other than the primary key.
   *
   * @param parentTable the table that its foreign key references, if it has one
   */
  public record Column(
      String name, ColumnType type, boolean indexed, @Nullable String parentTable) {
    public Column(String name, ColumnType type) {
      this(name, type, false, null);
    }

    private String toSql() {
      return quoteName(name)
          + " "
          + type.getSqlType()
          + (parentTable == null ? "" : " REFERENCES " + quoteName(parentTable) + " (id)");
    }
  }

  public DatasetTable {
    columns = List.copyOf(columns);
  }

  private String getCreateSql() {
    return columns.stream()
        .map(column -> ", " + column.toSql())
        .collect(
            Collectors.joining(
                "", "CREATE TABLE " + quoteName(name) + " (id TEXT PRIMARY KEY NOT NULL", ")"));
  }

  /** Returns the statements that create the table and its indexes. */
  public List<String> listSchemaSql() {
    List<String> statements = new ArrayList<>(List.of(getCreateSql()));
    for (Column column : columns) {
      if (column.indexed()) {
        statements.add(
            "CREATE INDEX %s ON %s (%s)"
                .formatted(
                    quoteName(name + "_by_" + column.name()),
                    quoteName(name),
                    quoteName(column.name())));
      }
    }
    return statements;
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
