package app.dunhollow.db.tables.schema;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.sql.IndexTerms;
import app.dunhollow.db.tables.sql.InsertClauses;
import app.dunhollow.db.tables.sql.InsertSource;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Produces the text that SQLite runs for an INSERT. It counts the source's rows, and supplies each
 * row's key: a new one if an assigned key is omitted or NULL, and for an upsert on a {@link
 * UniqueKey} that of the matching row, because SQLite itself detects only conflicts of the primary
 * key.
 */
public final class InsertRewriter {
  /**
   * Takes a row number and whether to mark it. Returns whether a unique key has selected that row
   * for the running upsert.
   */
  public static final String MATCHED_FUNCTION = Names.INTERNAL_PREFIX + "matched";

  private final ParsedStatement statement;
  private final InsertClauses clauses;
  private final CatalogTable table;
  private final List<String> columnIds;

  /** The expression for each of {@link #columnIds}. */
  private final List<String> values = new ArrayList<>();

  private InsertRewriter(ParsedStatement statement, InsertClauses clauses, CatalogTable table) {
    this.statement = statement;
    this.clauses = clauses;
    this.table = table;
    columnIds = listTargetColumns(statement, table);
  }

  /** Returns the ids of the columns for which the INSERT {@code statement} has values. */
  static List<String> listTargetColumns(ParsedStatement statement, CatalogTable table) {
    List<String> columnIds = new ArrayList<>(statement.insertedColumns());
    if (columnIds.isEmpty()) {
      table.getDefinition().listOrdinaryColumns().forEach(column -> columnIds.add(column.id()));
    } else {
      columnIds.replaceAll(name -> table.resolveColumn(name).id());
    }
    return columnIds;
  }

  /**
   * Returns the text for any {@code statement}. It evaluates only the indexes that pass {@code
   * isSafe}.
   */
  public static String rewriteStatement(
      ParsedStatement statement, Catalog catalog, Predicate<Definition> isSafe) {
    InsertClauses clauses = statement.clauses();
    if (clauses == null) {
      return statement.sql();
    }
    CatalogTable table = catalog.getTable(statement.table());
    InsertClauses.Upsert upsert = clauses.upsert();
    List<IndexTerms> targets = new ArrayList<>();
    if (upsert != null) {
      for (UniqueKey key : UniqueKey.listEnforcedKeys(catalog, table)) {
        if (upsert.handlesKey(key.terms().signature()) && isSafe.test(key.index())) {
          targets.add(key.terms());
        }
      }
    }
    return new InsertRewriter(statement, clauses, table).toSql(targets);
  }

  private String toSql(List<IndexTerms> targets) {
    String sql = statement.sql();
    String tail = sql.substring(clauses.sourceEnd());
    InsertClauses.Upsert upsert = clauses.upsert();
    List<IndexTerms> lookups = new ArrayList<>();
    if (upsert != null && !targets.isEmpty()) {
      tail = " ON CONFLICT " + sql.substring(upsert.actionStart());
      if (upsert.updatesRow()) {
        refuseExcludedKey(tail);
        List<String> keyIds = table.getDefinition().keyIds();
        if (upsert.targetSignature().isEmpty() && columnIds.containsAll(keyIds)) {
          lookups.add(getKeyTerms());
        }
        lookups.addAll(targets);
      }
    }
    tail = ExcludedIntegers.rewriteReferences(tail, table);
    if (statement.source() == null && lookups.isEmpty() && !assignsKey()) {
      return sql.substring(0, clauses.sourceEnd()) + tail;
    }
    String source =
        rewriteSource(sql.substring(clauses.sourceStart(), clauses.sourceEnd()), lookups);
    return sql.substring(0, clauses.targetEnd())
        + " ("
        + Names.quoteAll(columnIds)
        + ") "
        + source
        + tail;
  }

  private String rewriteSource(String sourceSql, List<IndexTerms> lookups) {
    InsertSource source = statement.source();
    if (source == null && lookups.isEmpty()) {
      // SQLite would copy the result of a query into a temporary table.
      readSingleRow(new TokenStream(sourceSql));
      supplyKey(lookups);
      return "VALUES (" + String.join(", ", values) + ")";
    }
    int columnCount = columnIds.size();
    while (values.size() < columnCount) {
      values.add(InsertSource.getColumnSql(values.size()));
    }
    supplyKey(lookups);
    return (source == null ? InsertSource.parse(sourceSql) : source)
        .toCountedSql(columnCount, String.join(", ", values));
  }

  private void readSingleRow(TokenStream tokens) {
    if (statement.insertedColumns().isEmpty() && tokens.accept("DEFAULT", "VALUES")) {
      columnIds.clear();
      return;
    }
    tokens.expect("VALUES", "(");
    do {
      int startIndex = tokens.getIndex();
      tokens.skipUntil(",", ")");
      values.add(tokens.getTextFrom(startIndex));
    } while (tokens.accept(","));
    if (values.size() != columnIds.size()) {
      throw new InvalidSqlException(values.size() + " values for " + columnIds.size() + " columns");
    }
  }

  private void supplyKey(List<IndexTerms> lookups) {
    String row = lookups.isEmpty() ? "" : toRowSource(lookups);
    String order = " ORDER BY " + Names.quoteAll(table.getDefinition().keyIds());
    for (Column key : table.getKeyColumns()) {
      if (!columnIds.contains(key.id())) {
        columnIds.add(key.id());
        values.add(assignsKey() ? "NULL" : key.toDefaultSql());
      }
      int index = columnIds.indexOf(key.id());
      if (index != columnIds.lastIndexOf(key.id())) {
        throw new InvalidSqlException("The INSERT names key column " + key.name() + " twice");
      }
      List<String> candidates = new ArrayList<>();
      for (IndexTerms terms : lookups) {
        candidates.add(
            "(SELECT "
                + (terms.equals(getKeyTerms())
                    ? Names.quote(key.id())
                    : String.format(
                        "iif(%s(%s, 1), %s, NULL)",
                        MATCHED_FUNCTION, table.getRowNumberColumn(), Names.quote(key.id())))
                + terms.toMatchSql(table.getName(), row)
                + order
                + ")");
      }
      candidates.add(values.get(index));
      if (assignsKey()) {
        candidates.add(Names.NEXT_KEY_FUNCTION + "()");
      }
      if (candidates.size() > 1) {
        values.set(index, "coalesce(" + String.join(", ", candidates) + ")");
      }
    }
  }

  private IndexTerms getKeyTerms() {
    return IndexTerms.parse("(" + Names.quoteAll(table.getDefinition().keyIds()) + ")");
  }

  /** As in SQLite, the constant default of an INTEGER PRIMARY KEY has no effect. */
  private boolean assignsKey() {
    Column key = table.getKeyColumns().get(0);
    return table.hasAssignedKey()
        || (!table.hasLocalRowid()
            && Names.normalize(key.type()).equals("integer")
            && key.constantDefault());
  }

  /**
   * Returns a subquery with the row that the statement would insert, as far as {@code lookups} read
   * it.
   */
  private String toRowSource(List<IndexTerms> lookups) {
    List<Column> columns = table.getDefinition().listOrdinaryColumns();
    columns.removeIf(
        column ->
            table.getGeneratedColumns().isEmpty()
                && lookups.stream().noneMatch(terms -> terms.mayReadColumn(column.id())));
    return String.format(
        "(SELECT *%s FROM (SELECT NULL%s))",
        Names.joinSql(table.getGeneratedColumns(), "", column -> ", " + column.toResultSql()),
        Names.joinSql(columns, "", column -> ", " + column.toResultSql(toStoredValueSql(column))));
  }

  private String toStoredValueSql(Column column) {
    int index = columnIds.indexOf(column.id());
    return column
        .affinity()
        .toConversionSql("+(" + (index < 0 ? column.toDefaultSql() : values.get(index)) + ")");
  }

  /** The key of {@code excluded} would be that of the matching row. */
  private void refuseExcludedKey(String upsertSql) {
    for (TokenStream tokens = new TokenStream(upsertSql); !tokens.isAtEnd(); ) {
      if (Names.normalize(tokens.next().value()).equals("excluded")
          && tokens.accept(".")
          && table
              .getDefinition()
              .keyIds()
              .contains(table.resolveColumn(Names.normalize(tokens.readName())).id())) {
        throw new InvalidSqlException(
            "An upsert on a UNIQUE constraint cannot read the primary key of excluded; omit that column, or name the primary key after ON CONFLICT");
      }
    }
  }
}
