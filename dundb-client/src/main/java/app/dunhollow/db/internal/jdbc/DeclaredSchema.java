package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.schema.Affinity;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.ForeignKey;
import app.dunhollow.db.tables.schema.Generator;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.IndexTerms;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists the columns, indexes and foreign keys that both the PRAGMAs and the metadata report. */
final class DeclaredSchema {
  /** A column of a table or view. {@code keyPosition} counts from 1, and is 0 outside the key. */
  record TableColumn(
      String table,
      int index,
      String name,
      String type,
      Affinity affinity,
      boolean notNull,
      @Nullable String defaultSql,
      int keyPosition,
      boolean assigned,
      @Nullable Generator generator) {}

  /** An index. {@code origin} is pk for a primary key, u for UNIQUE and c for CREATE INDEX. */
  record Index(
      String name,
      boolean unique,
      String origin,
      List<Integer> columnIndexes,
      List<SortOrder> sortOrders,
      @Nullable String condition) {}

  /** The order of one term of an index. */
  record SortOrder(boolean descending, String collation) {}

  /** One column of a foreign key. {@code parentColumn} is null if it is unknown. */
  record Reference(
      String table,
      String column,
      String parentTable,
      @Nullable String parentColumn,
      ForeignKey key,
      int keyIndex,
      int columnIndex) {}

  /** SQLite's column index of an indexed expression. */
  private static final int EXPRESSION_INDEX = -2;

  private DeclaredSchema() {}

  static List<TableColumn> listColumns(JdbcConnection connection) {
    Catalog catalog = connection.getSchemaCatalog();
    connection.getMigrationTool().recordColumnListing(catalog);
    List<TableColumn> columns = new ArrayList<>();
    for (CatalogTable table : catalog.getVisibleTables()) {
      int index = 0;
      for (Column column : table.getDefinition().columns()) {
        int keyPosition = table.getDefinition().keyIds().indexOf(column.id()) + 1;
        columns.add(
            new TableColumn(
                table.getName(),
                index++,
                column.name(),
                column.type(),
                column.affinity(),
                column.notNull(),
                column.defaultSql().isEmpty() ? null : column.defaultSql(),
                keyPosition,
                keyPosition > 0 && table.hasAssignedKey(),
                column.generator()));
      }
    }
    for (Definition definition : catalog.getIndexesAndViews()) {
      if (definition instanceof Definition.View view) {
        int index = 0;
        for (String name : listViewColumns(connection, view)) {
          columns.add(
              new TableColumn(
                  view.name(), index++, name, "", Affinity.BLOB, false, null, 0, false, null));
        }
      }
    }
    columns.sort(Comparator.comparing(TableColumn::table));
    return columns;
  }

  static List<Index> listIndexes(Catalog catalog, CatalogTable table) {
    List<Index> indexes = new ArrayList<>();
    String prefix = "sqlite_autoindex_" + table.getName() + "_";
    if (!table.hasAssignedKey()) {
      indexes.add(
          createIndex(
              table,
              prefix + 1,
              true,
              "pk",
              "(" + Names.quoteAll(table.getDefinition().keyIds()) + ")"));
    }
    for (UniqueKey key : UniqueKey.listConstraintKeys(table)) {
      indexes.add(createIndex(table, prefix + (indexes.size() + 1), true, "u", key.index().body()));
    }
    for (Definition definition : catalog.getIndexesAndViews()) {
      if (definition instanceof Definition.Index index
          && index.table().equals(Names.normalize(table.getName()))) {
        indexes.add(createIndex(table, index.name(), index.unique(), "c", index.body()));
      }
    }
    return indexes;
  }

  static List<Reference> listReferences(Catalog catalog) {
    List<Reference> references = new ArrayList<>();
    for (CatalogTable table : catalog.getVisibleTables()) {
      List<ForeignKey> keys = table.getDefinition().foreignKeys();
      for (ForeignKey key : keys) {
        CatalogTable parent = catalog.findTable(key.parentTable());
        List<String> parentIds =
            parent != null && key.parentColumns().isEmpty()
                ? parent.getDefinition().keyIds()
                : key.parentColumns();
        for (int index = 0; index < key.columns().size(); index++) {
          references.add(
              new Reference(
                  table.getName(),
                  getColumnName(table, key.columns().get(index)),
                  getTableName(catalog, key.parentTable()),
                  index < parentIds.size() ? getColumnName(parent, parentIds.get(index)) : null,
                  key,
                  keys.indexOf(key),
                  index));
        }
      }
    }
    return references;
  }

  /** Returns the declared spelling of the lower-case {@code name}. */
  static String getTableName(Catalog catalog, String name) {
    CatalogTable table = catalog.findTable(name);
    return table == null ? name : table.getName();
  }

  private static String getColumnName(@Nullable CatalogTable table, String id) {
    Column column = table == null ? null : table.getDefinition().findColumn(id);
    return column == null ? id : column.name();
  }

  private static Index createIndex(
      CatalogTable table, String name, boolean unique, String origin, String body) {
    IndexTerms terms = IndexTerms.parse(body);
    List<Column> columns = table.getDefinition().columns();
    List<Integer> columnIndexes = new ArrayList<>();
    for (String term : terms.expressions()) {
      columnIndexes.add(
          IntStream.range(0, columns.size())
              .filter(
                  index ->
                      (term + " COLLATE ")
                          .startsWith(Names.quote(columns.get(index).id()) + " COLLATE "))
              .findFirst()
              .orElse(EXPRESSION_INDEX));
    }
    return new Index(
        name,
        unique,
        origin,
        columnIndexes,
        parseSortOrders(body, columnIndexes, columns),
        terms.condition().equals("1") ? null : terms.condition());
  }

  private static List<SortOrder> parseSortOrders(
      String body, List<Integer> columnIndexes, List<Column> columns) {
    List<SortOrder> orders = new ArrayList<>();
    TokenStream tokens = new TokenStream(body);
    for (int columnIndex : columnIndexes) {
      tokens.next();
      tokens.skipTerm();
      tokens.skipUntil(",", ")", "COLLATE", "DESC");
      String columnCollation = columnIndex < 0 ? "" : columns.get(columnIndex).collation();
      String collation = tokens.accept("COLLATE") ? tokens.readName() : columnCollation;
      orders.add(new SortOrder(tokens.accept("DESC"), collation.isEmpty() ? "BINARY" : collation));
      tokens.skipUntil(",", ")");
    }
    return orders;
  }

  private static List<String> listViewColumns(JdbcConnection connection, Definition.View view) {
    try {
      return connection
          .runQuery(SqlStatement.of("SELECT * FROM " + Names.quote(view.name()) + " LIMIT 0"))
          .columns();
    } catch (InvalidSqlException | LimitExceededException e) {
      // A view that does not compile must not hide the rest of the schema.
      return List.of();
    }
  }
}
