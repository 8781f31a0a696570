package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.guard.SqlGuard;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.ColumnHistory;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.ForeignKey;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.TableConstraint;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import app.dunhollow.db.tables.storage.SearchIndexes;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.SqlErrors;
import app.dunhollow.db.tables.storage.TableStore;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * Refuses local DDL that SQLite accepts, but after which writes would fail. Unlike the parser's
 * rules, these do not apply to a peer's commit, which has already taken effect elsewhere.
 */
final class SchemaValidator {
  private static final Set<String> TIME_FUNCTIONS =
      Set.of("date", "time", "datetime", "julianday", "unixepoch", "strftime", "timediff");

  /** With these arguments, SQLite fails a time function in a CHECK at each evaluation. */
  private static final Set<String> CLOCK_ARGUMENTS = Set.of("now", "localtime", "utc");

  private final TableStore store;
  private final SqlConnection connection;

  SchemaValidator(TableStore store) {
    this.store = store;
    connection = store.getConnection();
  }

  /** Refuses a table with a default or a CHECK that SQLite cannot evaluate. */
  void checkDefinition(Definition definition) {
    if (definition instanceof Definition.Table table) {
      table.columns().forEach(column -> checkExpressions(table.name(), column));
      checkSharedChecks(table);
      for (Column key : table.listKeyColumns()) {
        if (key.isAttachment()) {
          throw createRefusal(table.name(), key, "an attachment cannot be part of the primary key");
        }
        if (key.isCounter()) {
          throw createRefusal(table.name(), key, "a counter cannot be part of the primary key");
        }
      }
    }
  }

  private void checkSharedChecks(Definition.Table table) {
    for (TableConstraint check : table.listConstraints(TableConstraint.Kind.CHECK)) {
      checkExpressions(
          table.name(),
          requireNonNull(table.findColumn(check.columnIds().get(0))).withCheck(check.body()));
    }
  }

  /**
   * A merge skips an index or view that is unsafe or does not compile; a local statement must
   * report why.
   */
  void checkCompiled(Definition definition) {
    if (definition instanceof Definition.SearchIndex index) {
      SearchIndexes.checkIndex(store.getCatalog(), index);
    } else if (definition.kind() != Definition.Kind.TABLE
        && !store.getConnection().hasObject(definition)) {
      new SqlGuard(store.getCatalog()).checkDefinition(definition);
      store.getConnection().checkCompiles(definition.toSql());
    }
  }

  /** Refuses the new {@code index} if it is unique, and the present rows are not. */
  void checkUniqueness(Definition.Index index) {
    for (UniqueKey key :
        UniqueKey.listKeys(store.getCatalog(), store.getCatalog().getTable(index.table()))) {
      if (key.index().name().equals(index.name())) {
        connection.checkCompiles(key.toDuplicatesSql());
        if (connection.queryValue(key.toDuplicatesSql()) != null) {
          throw new ConstraintViolationException(key.describeViolation());
        }
      }
    }
  }

  /** Refuses a new column of an existing table, unless an INSERT can omit it. */
  void checkAddedColumn(String tableName, Column column) {
    checkExpressions(tableName, column);
    if (!column.isGenerated() && (!column.constantDefault() || !acceptsDefault(column))) {
      throw new UnsupportedSchemaException(
          "Column "
              + column.name()
              + " cannot be added to "
              + tableName
              + ", because existing rows and older app versions have no value for it; give it a constant default that satisfies its constraints, or allow NULL and give it none");
    }
  }

  /** Refuses the ADD COLUMN that turns {@code present} into {@code expected}, if it cannot hold. */
  void checkAlteration(Definition.Table present, Definition.Table expected) {
    checkSharedChecks(expected);
    Column added = expected.columns().get(present.columns().size());
    if (!expected.columns().subList(0, present.columns().size()).equals(present.columns())) {
      throw createRefusal(
          present.name(), added, "a CHECK of an added column must test that column");
    }
    for (ForeignKey foreignKey : expected.foreignKeys()) {
      if (connection.queryValue("SELECT " + added.toDefaultSql()) != null
          && !hasParentRow(foreignKey, added)) {
        throw createRefusal(
            present.name(),
            added,
            "its default references no row of "
                + foreignKey.parentTable()
                + "; insert that row first, or omit the default");
      }
    }
  }

  /** Refuses a change of a column's affinity, which would change its values on this device. */
  void checkTypes(CatalogTable table, Definition.Table expected) {
    for (Column column : expected.columns()) {
      Column present = table.getDefinition().findColumn(column.id());
      // A definition that lost to a concurrent one must not fail each start of its app.
      if (present != null && !present.storesLike(column) && !wasDefined(table, column)) {
        throw createRefusal(
            table.getName(),
            column,
            present.isGenerated() != column.isGenerated()
                ? "it cannot change between ordinary and generated; use another name"
                : "its type affinity cannot change from "
                    + present.affinity()
                    + " to "
                    + column.affinity()
                    + "; keep the type, and use CAST in queries");
      }
    }
  }

  private boolean wasDefined(CatalogTable table, Column column) {
    for (SchemaChange change : store.getCatalog().getChanges()) {
      if (change.definition() instanceof Definition.Table earlier
          && change.resolveTableId(store.getGroupId()).equals(table.getId())) {
        Column defined = earlier.findColumn(column.id());
        if (defined != null && defined.storesLike(column)) {
          return true;
        }
      }
    }
    return table.getColumnHistory().formerColumns().stream()
        .map(ColumnHistory.FormerColumn::column)
        .anyMatch(former -> former.id().equals(column.id()) && former.storesLike(column));
  }

  private boolean hasParentRow(ForeignKey foreignKey, Column column) {
    CatalogTable parent = store.getCatalog().findTable(foreignKey.parentTable());
    if (parent == null) {
      return false;
    }
    List<String> parentColumns =
        foreignKey.parentColumns().isEmpty()
            ? parent.getDefinition().keyIds()
            : foreignKey.parentColumns();
    String sql =
        String.format(
            "SELECT 1 FROM %s WHERE (%s) = (%s)",
            Names.quote(parent.getName()), Names.quoteAll(parentColumns), column.toDefaultSql());
    connection.checkCompiles(sql);
    return connection.queryValue(sql) != null;
  }

  private void checkExpressions(String tableName, Column column) {
    if (!column.isKnownToCompile()) {
      new SqlGuard(store.getCatalog()).checkColumn(column);
      connection.checkCompiles("SELECT " + column.toDefaultSql());
    }
    if (!column.isCounter()
        && List.of(Names.normalize(column.type()).split("\\W", -1)).contains("counter")) {
      throw createRefusal(
          tableName, column, "its type is " + column.type() + ", expected INTEGER COUNTER");
    }
    if (!column.isAttachment()
        && List.of(Names.normalize(column.type()).split("\\W", -1)).contains("attachment")) {
      throw createRefusal(
          tableName, column, "its type is " + column.type() + ", expected TEXT ATTACHMENT");
    }
    if (column.isCounter()
        && !(column.constantDefault()
            && connection.queryValue("SELECT " + column.toDefaultSql()) instanceof Long)) {
      throw createRefusal(
          tableName, column, "a counter needs an integer default, such as DEFAULT 0");
    }
    if (column.checks().stream().anyMatch(check -> readsClock(check, column))) {
      throw createRefusal(
          tableName,
          column,
          "SQLite fails each write whose CHECK reads the clock or the time zone; check that in the app");
    }
  }

  private boolean acceptsDefault(Column column) {
    if (!column.notNull() && column.checks().isEmpty()) {
      return true;
    }
    String createSql = "CREATE TEMP TABLE _dundb_probe (" + column.toSql() + ")";
    connection.checkCompiles(createSql);
    TableStore.Savepoint trial = store.createSavepoint();
    try {
      connection.execute(createSql);
      connection.setLengthLimit(Limits.MAX_DEFINITION_CHARACTERS * Integer.BYTES);
      connection.execute("INSERT INTO temp._dundb_probe DEFAULT VALUES");
      return true;
    } catch (DunDbException e) {
      if (e.getCause() instanceof SQLException cause
          && !(SqlErrors.translate(cause) instanceof StorageException)) {
        return false;
      }
      throw e;
    } finally {
      connection.setLengthLimit(Integer.MAX_VALUE);
      trial.rollback();
    }
  }

  private static boolean readsClock(String check, Column column) {
    TokenStream stream = new TokenStream(check);
    stream.skipTerm();
    List<Token> tokens = stream.getTokensFrom(0);
    for (int index = 0; index + 1 < tokens.size(); index++) {
      String name = Names.normalize(tokens.get(index).value());
      if (TIME_FUNCTIONS.contains(name)
          && tokens.get(index + 1).matches("(")
          && hasClockArgument(
              tokens.subList(index + 2, tokens.size()), name.equals("strftime") ? 1 : 0, column)) {
        return true;
      }
    }
    return false;
  }

  /**
   * {@code tokens} start with a call's arguments. Without a time at {@code timeIndex}, it means
   * now.
   */
  private static boolean hasClockArgument(List<Token> tokens, int timeIndex, Column column) {
    boolean hasTime = false;
    int argumentIndex = 0;
    int depth = 0;
    for (Token token : tokens) {
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      // SQLite reads a quoted name other than the column's as a string.
      String value = Names.normalize(token.value());
      String text = token.isIdentifier() && value.equals(column.id()) ? "" : value;
      if (depth < 0 || CLOCK_ARGUMENTS.contains(text)) {
        return depth >= 0 || !hasTime;
      }
      if (depth == 0 && token.matches(",")) {
        argumentIndex++;
      } else {
        hasTime |= argumentIndex == timeIndex && !text.startsWith("subsec");
      }
    }
    return false;
  }

  private static UnsupportedSchemaException createRefusal(
      String tableName, Column column, String reason) {
    return new UnsupportedSchemaException(
        "Column " + tableName + "." + column.name() + ": " + reason);
  }
}
