package app.dunhollow.db.tables.storage;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Builds and drops the FTS5 tables of a catalog, which stored triggers keep equal to their content
 * tables. A merge builds none. An index does not exist in SQLite until it is complete, so a
 * statement that needs it fails to compile, and runs again after the build. See
 * journal/search-indexes.md.
 */
public final class SearchIndexes {
  /** The rows whose entries each event replaces. */
  private static final Map<String, List<String>> ROWS_BY_EVENT =
      Map.of("INSERT", List.of("NEW"), "UPDATE", List.of("OLD", "NEW"), "DELETE", List.of("OLD"));

  /** Marks the triggers of an index. One without this mark may lack rows, or have deleted ones. */
  private static final String REVISION_MARK = "/* revision 2 */";

  private SearchIndexes() {}

  /** Throws {@link InvalidSqlException} unless {@code index} can exist in {@code catalog}. */
  public static void checkIndex(Catalog catalog, Definition.SearchIndex index) {
    CatalogTable table = catalog.getTable(index.table());
    for (String id : index.columnIds()) {
      if (table.getDefinition().findColumn(id) == null) {
        throw new InvalidSqlException("no such column: " + table.getName() + "." + id);
      }
      if (!table.isIndexable(id)) {
        throw new InvalidSqlException(
            "Generated column "
                + table.getName()
                + "."
                + id
                + " can fail for a merged value; index the columns that it reads");
      }
    }
    if (!Names.ROWID_NAMES.contains(index.rowidColumn())
        && (table.hasLocalRowid()
            || !table.getDefinition().keyIds().contains(index.rowidColumn()))) {
      throw new InvalidSqlException(
          "The content_rowid of "
              + index.name()
              + " is "
              + index.rowidColumn()
              + ", expected an integer primary key");
    }
    for (String name : index.listShadowNames()) {
      if (catalog.findDefinition(name) != null) {
        throw new InvalidSqlException(
            "FTS5 table " + index.name() + " needs the name " + name + ", which is in use");
      }
    }
  }

  /**
   * Drops the indexes of {@code oldCatalog}, except those that {@code newCatalog} has over an
   * unchanged table.
   */
  static void dropStaleIndexes(SqlConnection connection, Catalog oldCatalog, Catalog newCatalog) {
    List<Definition.SearchIndex> kept = listUsableIndexes(newCatalog);
    for (Definition.SearchIndex index : listUsableIndexes(oldCatalog)) {
      if (!kept.contains(index)
          || !describeTable(oldCatalog, index).equals(describeTable(newCatalog, index))) {
        dropIndex(connection, index);
      }
    }
  }

  /** Drops the indexes without {@link #REVISION_MARK}, and commits that. */
  public static void dropOutdatedIndexes(SqlConnection connection, Catalog catalog) {
    for (Definition.SearchIndex index : listUsableIndexes(catalog)) {
      if (connection.queryValue(
              "SELECT 1 FROM sqlite_master WHERE name = ? COLLATE NOCASE AND NOT instr(sql, ?)",
              getTriggerName(index, "INSERT"),
              REVISION_MARK)
          != null) {
        dropIndex(connection, index);
        connection.commit();
      }
    }
  }

  private static void dropIndex(SqlConnection connection, Definition.SearchIndex index) {
    for (String event : ROWS_BY_EVENT.keySet()) {
      connection.execute("DROP TRIGGER IF EXISTS " + toTriggerName(index, event));
    }
    connection.execute("DROP TABLE IF EXISTS " + Names.quote(index.name()));
  }

  /**
   * Returns the index of {@code catalog} whose absence has caused {@code failure}, or throws that.
   */
  public static Definition.SearchIndex getMissingIndex(
      Catalog catalog, InvalidSqlException failure) {
    String message = Names.normalize(failure.getMessage());
    for (Definition.SearchIndex index : listUsableIndexes(catalog)) {
      String name = Names.normalize(index.name());
      if (message.equals("no such table: " + name)
          || message.equals("no such table: main." + name)) {
        return index;
      }
    }
    throw failure;
  }

  /**
   * Calls {@code statement} on the writing {@code connection}, and builds the indexes that it
   * needs.
   */
  public static <T> T callWithIndexes(
      SqlConnection connection, Catalog catalog, Supplier<T> statement) {
    while (true) {
      try {
        return statement.get();
      } catch (InvalidSqlException e) {
        if (!buildIndex(connection, catalog, getMissingIndex(catalog, e).name())) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns false if {@code name} is not a usable index of {@code catalog}, or is already built.
   */
  public static boolean buildIndex(SqlConnection connection, Catalog catalog, String name) {
    connection.setLengthLimit(Integer.MAX_VALUE);
    if (!(catalog.findDefinition(name) instanceof Definition.SearchIndex index)
        || !isUsable(catalog, index)
        || connection.hasObject(index)) {
      return false;
    }
    try {
      createIndex(connection, index, catalog.getTable(index.table()));
      return true;
    } catch (RuntimeException | Error e) {
      // No commit may contain an incomplete index.
      connection.markAborted();
      throw e;
    }
  }

  /**
   * Each trigger copies the row's present state, so the order in which triggers fire does not
   * matter.
   */
  private static void createIndex(
      SqlConnection connection, Definition.SearchIndex index, CatalogTable table) {
    String name = Names.quote(index.name());
    String rowNumber = table.getRowNumberColumn();
    String copySql =
        String.format(
            "INSERT INTO %1$s (rowid, %2$s) SELECT %3$s, %2$s FROM %4$s AS _dundb_row",
            name, Names.quoteAll(index.columnIds()), rowNumber, Names.quote(table.getName()));
    connection.execute(index.toStorageSql());
    // Otherwise the words of a deleted value would stay in the file.
    connection.execute(
        String.format("INSERT INTO %1$s (%1$s, rank) VALUES ('secure-delete', 1)", name));
    connection.execute(copySql);
    String changeSql =
        Names.joinSql(
                index.columnIds(),
                " OR ",
                id ->
                    String.format(
                        "CAST(OLD.%1$s AS BLOB) IS NOT CAST(NEW.%1$s AS BLOB)", Names.quote(id)))
            + String.format(" OR OLD.%1$s <> NEW.%1$s", rowNumber);
    ROWS_BY_EVENT.forEach(
        (event, rows) ->
            connection.execute(
                String.format(
                    "CREATE TRIGGER %1$s AFTER %2$s ON %3$s WHEN %8$s BEGIN "
                        + REVISION_MARK
                        + " DELETE FROM %4$s WHERE rowid IN (%5$s); %6$s WHERE %7$s IN (%5$s); END",
                    toTriggerName(index, event),
                    event,
                    Names.quote(table.getName()),
                    name,
                    Names.joinSql(rows, ", ", row -> row + "." + rowNumber),
                    copySql,
                    rowNumber,
                    event.equals("UPDATE") ? changeSql : "1")));
  }

  /**
   * Refuses a {@code write} to {@code index}, unless it would only do what the device does anyway.
   */
  public static void checkRedundantWrite(Definition.SearchIndex index, ParsedStatement write) {
    for (TokenStream tokens = new TokenStream(write.sql());
        write.kind() == ParsedStatement.Kind.INSERT && !tokens.isAtEnd(); ) {
      Token token = tokens.next();
      if (write.insertedColumns().contains(write.table())
          ? token.type() == Token.Type.STRING
              && List.of("rebuild", "optimize").contains(token.value())
          : token.matches("FROM") && Names.normalize(tokens.peek().value()).equals(index.table())) {
        return;
      }
    }
    throw new InvalidSqlException(
        "Each device maintains search index " + index.name() + "; write to table " + index.table());
  }

  private static List<Definition.SearchIndex> listUsableIndexes(Catalog catalog) {
    List<Definition.SearchIndex> indexes = new ArrayList<>();
    for (Definition definition : catalog.getIndexesAndViews()) {
      if (definition instanceof Definition.SearchIndex index && isUsable(catalog, index)) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  public static boolean isUsable(Catalog catalog, Definition.SearchIndex index) {
    try {
      checkIndex(catalog, index);
      return true;
    } catch (InvalidSqlException e) {
      return false;
    }
  }

  private static List<Object> describeTable(Catalog catalog, Definition.SearchIndex index) {
    CatalogTable table = catalog.getTable(index.table());
    return List.of(table.getId(), table.getName(), table.describeColumns());
  }

  private static String toTriggerName(Definition.SearchIndex index, String event) {
    return Names.quote(getTriggerName(index, event));
  }

  private static String getTriggerName(Definition.SearchIndex index, String event) {
    return Names.INTERNAL_PREFIX + "search " + event + " " + index.name();
  }
}
