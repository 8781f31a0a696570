package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.InsertRewriter;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.List;

/** The trigger statements that enforce the unique keys of one table in local writes. */
final class UniqueChecks {
  private final CatalogTable table;
  private final List<UniqueKey> keys;
  private final String tableSql;
  private final String rowNumber;

  UniqueChecks(TableStore store, CatalogTable table) {
    this.table = table;
    keys = UniqueKey.listEnforcedKeys(store.getCatalog(), table);
    keys.removeIf(key -> !store.getConnection().canEvaluateKey(key));
    tableSql = Names.quote(table.getName());
    rowNumber = table.getRowNumberColumn();
  }

  /** Returns the statements that skip a conflicting row under the policy IGNORE. */
  String toBeforeSql(boolean isInsert) {
    StringBuilder sql = new StringBuilder(isInsert && !keys.isEmpty() ? toMatchCheckSql() : "");
    for (UniqueKey key : keys) {
      String matches = key.terms().toMatchSql(table.getName(), toRowSource("NEW", key));
      if (isInsert) {
        sql.append(toPrimaryKeyCheckSql(key, matches));
      }
      sql.append("SELECT RAISE(IGNORE)")
          .append(matches)
          .append(
              isInsert
                  ? " AND NOT EXISTS (SELECT 1" + toSameKeySql() + ")"
                  : " AND " + rowNumber + " <> OLD." + rowNumber + toChangedSql(key))
          .append(toPolicySql(key, isInsert, "ignore"));
    }
    return sql.toString();
  }

  /**
   * Returns the statements that delete the conflicting rows under the policy REPLACE, or else fail.
   */
  String toAfterSql(boolean isInsert) {
    StringBuilder sql = new StringBuilder();
    for (UniqueKey key : keys) {
      String storedRow =
          String.format(
              "(SELECT * FROM %1$s AS _dundb_row WHERE %2$s = NEW.%2$s)", tableSql, rowNumber);
      String others =
          key.terms().toMatchSql(table.getName(), storedRow)
              + " AND "
              + rowNumber
              + " <> NEW."
              + rowNumber
              + (isInsert ? "" : toChangedSql(key));
      sql.append(
              String.format(
                  "DELETE FROM %1$s WHERE %2$s IN (SELECT %2$s%3$s)", tableSql, rowNumber, others))
          .append(toPolicySql(key, isInsert, "replace"))
          .append(
              String.format(
                  "SELECT RAISE(ABORT, %s)%s;", Names.quoteText(key.describeViolation()), others));
    }
    return sql.toString();
  }

  /**
   * An upsert on {@code key} runs without its target, and must still fail if only the primary key
   * conflicts.
   */
  private String toPrimaryKeyCheckSql(UniqueKey key, String matches) {
    List<String> keyIds = table.getDefinition().keyIds();
    return String.format(
        "SELECT RAISE(ABORT, %s)%s AND %s(%s) AND NOT EXISTS (SELECT 1%s);",
        Names.quoteText(
            "UNIQUE constraint failed: "
                + Names.joinSql(keyIds, ", ", id -> table.getName() + "." + id)),
        toSameKeySql(),
        ConflictPolicies.TARGET_FUNCTION,
        Names.quoteText(key.terms().signature()),
        matches);
  }

  /**
   * An upsert looks up all of its rows before its first write, which can end a later row's
   * conflict.
   */
  private String toMatchCheckSql() {
    return String.format(
        "SELECT RAISE(ABORT, %s)%s AND %s(%s, 0)%s;",
        Names.quoteText(
            "UNIQUE constraint failed: the upsert changes a row of "
                + table.getName()
                + " with which another of its rows conflicts; use one statement per row"),
        toSameKeySql(),
        InsertRewriter.MATCHED_FUNCTION,
        rowNumber,
        Names.joinSql(
            keys,
            "",
            key ->
                String.format(
                    " AND NOT EXISTS (SELECT 1%1$s AND %2$s = _dundb_row.%2$s AND (%3$s('') OR %3$s(%4$s)))",
                    key.terms().toMatchSql(table.getName(), toRowSource("NEW", key)),
                    rowNumber,
                    ConflictPolicies.TARGET_FUNCTION,
                    Names.quoteText(key.terms().signature()))));
  }

  private String toSameKeySql() {
    return " FROM "
        + tableSql
        + " AS _dundb_row WHERE "
        + Names.joinSql(
            table.getDefinition().keyIds(),
            " AND ",
            id -> Names.quote(id) + " = NEW." + Names.quote(id));
  }

  private static String toPolicySql(UniqueKey key, boolean isInsert, String expectedPolicy) {
    return String.format(
        " AND %s(%s, %s, '%s', %s) = '%s';",
        ConflictPolicies.POLICY_FUNCTION,
        Names.quoteText(key.index().table()),
        Names.quoteText(key.terms().signature()),
        key.conflictPolicy(),
        isInsert ? "1" : "0",
        expectedPolicy);
  }

  /** A merged duplicate stays editable: an update is checked only if it changes the index entry. */
  private String toChangedSql(UniqueKey key) {
    String select = "(SELECT " + String.join(", ", key.terms().expressions()) + " FROM ";
    String where = " WHERE " + key.terms().condition() + ")";
    return " AND "
        + select
        + toRowSource("NEW", key)
        + where
        + " IS NOT "
        + select
        + toRowSource("OLD", key)
        + where;
  }

  /** Returns a subquery with at least the columns of {@code row} that {@code key} reads. */
  private String toRowSource(String row, UniqueKey key) {

    List<Column> columns = new ArrayList<>(table.getDefinition().columns());
    // In a BEFORE trigger, SQLite computes a generated column only from the inputs that it names.
    columns.removeIf(
        column ->
            !key.terms().mayReadColumn(column.id())
                && (column.isGenerated() || table.getGeneratedColumns().isEmpty()));
    return "(SELECT NULL"
        + Names.joinSql(
            columns, "", column -> ", " + column.toResultSql(row + "." + Names.quote(column.id())))
        + ")";
  }
}
