package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.ForeignKey;
import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code sqlite_schema} or of a read-only PRAGMA, for the schema as the app declared
 * it. SQLite's own answers would describe the storage, which has other tables and constraints.
 *
 * @param takesArgument each row ends with an additional value: the name of its table or index
 */
record SchemaTable(List<String> columns, List<List<?>> rows, boolean takesArgument) {
  /** SQLite's values of {@code hidden} for a generated column. */
  private static final int HIDDEN_VIRTUAL = 2;

  private static final int HIDDEN_STORED = 3;

  /** Returns null unless the lower-case {@code name} is one of these tables. */
  static @Nullable SchemaTable findTable(String name, JdbcConnection connection) {
    return switch (name) {
      case "sqlite_master", "sqlite_schema" ->
          new SchemaTable(
              List.of("type", "name", "tbl_name", "rootpage", "sql"),
              listObjects(connection.getSchemaCatalog()),
              false);
      case "pragma_table_info" ->
          new SchemaTable(
              List.of("cid", "name", "type", "notnull", "dflt_value", "pk"),
              listColumns(connection, false),
              true);
      case "pragma_table_xinfo" ->
          new SchemaTable(
              List.of("cid", "name", "type", "notnull", "dflt_value", "pk", "hidden"),
              listColumns(connection, true),
              true);
      case "pragma_index_list" ->
          new SchemaTable(
              List.of("seq", "name", "unique", "origin", "partial"),
              listIndexes(connection.getSchemaCatalog()),
              true);
      case "pragma_index_info" ->
          new SchemaTable(
              List.of("seqno", "cid", "name"),
              listIndexColumns(connection.getSchemaCatalog()),
              true);
      case "pragma_index_xinfo" ->
          new SchemaTable(
              List.of("seqno", "cid", "name", "desc", "coll", "key"),
              listIndexColumns(connection.getSchemaCatalog()),
              true);
      case "pragma_foreign_key_list" ->
          new SchemaTable(
              List.of("id", "seq", "table", "from", "to", "on_update", "on_delete", "match"),
              listForeignKeys(connection.getSchemaCatalog()),
              true);
      case "pragma_foreign_keys" ->
          new SchemaTable(List.of("foreign_keys"), List.of(List.of(1)), false);
      case "pragma_database_list" ->
          new SchemaTable(List.of("seq", "name", "file"), List.of(List.of(0, "main", "")), false);
      default -> null;
    };
  }

  /** Returns a SELECT of the rows. They are one JSON literal, which counts as one token. */
  String toSelectSql(boolean selectsArgument) {
    List<String> results = new ArrayList<>();
    columns.forEach(
        column -> results.add("value ->> " + results.size() + " AS " + Names.quote(column)));
    if (selectsArgument) {
      results.add("value ->> '$[#-1]' AS arg");
    }
    return "SELECT "
        + String.join(", ", results)
        + " FROM json_each("
        + Names.quoteText(toJson(rows))
        + ")";
  }

  /** Returns a SELECT of the rows for the constant expression {@code argument}. */
  String toSelectSql(String argument) {
    return toSelectSql(false) + " WHERE (value ->> '$[#-1]') COLLATE NOCASE = " + argument;
  }

  private static String toJson(@Nullable Object value) {
    if (value instanceof List<?> values) {
      List<String> elements = new ArrayList<>();
      values.forEach(element -> elements.add(toJson(element)));
      return "[" + String.join(",", elements) + "]";
    }
    if (!(value instanceof String text)) {
      return String.valueOf(value);
    }
    StringBuilder json = new StringBuilder("\"");
    text.chars()
        .forEach(
            code ->
                json.append(
                    code < ' ' || code == '"' || code == '\\'
                        ? String.format("\\u%04x", code)
                        : String.valueOf((char) code)));
    return json.append('"').toString();
  }

  private static List<List<?>> listObjects(Catalog catalog) {
    List<List<?>> rows = new ArrayList<>();
    for (Definition definition : catalog.listDefinitions()) {
      String tableName =
          definition.table() != null && definition.kind() != Definition.Kind.TABLE
              ? DeclaredSchema.getTableName(catalog, definition.table())
              : definition.name();
      rows.add(
          List.of(
              Names.normalize(definition.kind().name()),
              definition.name(),
              tableName,
              0,
              definition.toSql()));
    }
    return rows;
  }

  private static List<List<?>> listColumns(JdbcConnection connection, boolean listsGenerated) {
    int columnIndex = 0;
    List<List<?>> rows = new ArrayList<>();
    for (DeclaredSchema.TableColumn entry : DeclaredSchema.listColumns(connection)) {
      columnIndex = entry.index() == 0 ? 0 : columnIndex;
      if (entry.generator() != null && !listsGenerated) {
        continue;
      }
      rows.add(
          Arrays.asList(
              columnIndex++,
              entry.name(),
              entry.type(),
              entry.notNull(),
              entry.defaultSql(),
              entry.keyPosition(),
              entry.generator() == null
                  ? 0
                  : entry.generator().stored() ? HIDDEN_STORED : HIDDEN_VIRTUAL,
              entry.table()));
    }
    return rows;
  }

  private static List<List<?>> listIndexes(Catalog catalog) {
    List<List<?>> rows = new ArrayList<>();
    for (CatalogTable table : catalog.getVisibleTables()) {
      int sequence = 0;
      for (DeclaredSchema.Index index : DeclaredSchema.listIndexes(catalog, table)) {
        rows.add(
            List.of(
                sequence++,
                index.name(),
                index.unique(),
                index.origin(),
                index.condition() != null,
                table.getName()));
      }
    }
    return rows;
  }

  private static List<List<?>> listIndexColumns(Catalog catalog) {
    List<List<?>> rows = new ArrayList<>();
    for (CatalogTable table : catalog.getVisibleTables()) {
      List<Column> columns = table.getDefinition().columns();
      for (DeclaredSchema.Index index : DeclaredSchema.listIndexes(catalog, table)) {
        int sequence = 0;
        for (int columnIndex : index.columnIndexes()) {
          DeclaredSchema.SortOrder order = index.sortOrders().get(sequence);
          rows.add(
              Arrays.asList(
                  sequence++,
                  columnIndex,
                  columnIndex < 0 ? null : columns.get(columnIndex).name(),
                  order.descending(),
                  order.collation(),
                  1,
                  index.name()));
        }
      }
    }
    return rows;
  }

  private static List<List<?>> listForeignKeys(Catalog catalog) {
    Function<ForeignKey.Action, String> toSql = action -> action.name().replace('_', ' ');
    List<List<?>> rows = new ArrayList<>();
    for (DeclaredSchema.Reference reference : DeclaredSchema.listReferences(catalog)) {
      rows.add(
          Arrays.asList(
              reference.keyIndex(),
              reference.columnIndex(),
              reference.parentTable(),
              reference.column(),
              reference.parentColumn(),
              toSql.apply(reference.key().onUpdate()),
              toSql.apply(reference.key().onDelete()),
              "NONE",
              reference.table()));
    }
    return rows;
  }
}
