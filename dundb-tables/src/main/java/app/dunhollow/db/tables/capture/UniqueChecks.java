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
  private final boolean hasProbe;

  UniqueChecks(TableStore store, CatalogTable table) {
    this.table = table;
    keys = UniqueKey.listEnforcedKeys(store.getCatalog(), table);
    keys.removeIf(key -> !store.getConnection().canEvaluateKey(key));
    tableSql = Names.quote(table.getName());
    rowNumber = table.getRowNumberColumn();
    hasProbe = InsertRewriter.hasBeforeInsertTrigger(store.getCatalog(), table);
  }

  /**
   * Returns the statements that skip a conflicting row under the policy IGNORE, and that delete the
   * rows with which a new row conflicts under REPLACE.
   */
  String toBeforeSql(boolean isInsert) {
    StringBuilder upsertSql =
        new StringBuilder(
            isInsert && hasProbe
                ? "SELECT RAISE(IGNORE) WHERE " + ConflictPolicies.PROBE_FUNCTION + "(1);"
                : "");
    List<String> lookups = new ArrayList<>();
    StringBuilder ignoreSql = new StringBuilder();
    StringBuilder replaceSql = new StringBuilder();
    String isNewKey = "NOT EXISTS (SELECT 1" + toSameKeySql() + ")";
    for (UniqueKey key : keys) {
      String matches = key.terms().toMatchSql(table.getName(), toRowSource("NEW", key));
      ignoreSql
          .append("SELECT RAISE(IGNORE)")
          .append(matches)
          .append(
              isInsert
                  ? " AND " + isNewKey
                  : " AND " + rowNumber + " <> OLD." + rowNumber + toChangedSql(key))
          .append(" AND " + toPolicySql(key, isInsert, "ignore") + ";");
      if (isInsert) {
        upsertSql.append(toPrimaryKeyCheckSql(key, matches));
        lookups.add(
            matches
                + " AND "
                + ConflictPolicies.HANDLES_FUNCTION
                + "("
                + Names.quoteText(key.terms().signature())
                + ")");
        replaceSql.append(
            toDeleteSql(
                String.format(
                    "%s AND NOT (%s) AND %s AND (NOT %s() OR %s)",
                    matches,
                    toSameKeyCondition(),
                    toPolicySql(key, true, "replace"),
                    ConflictPolicies.TARGET_FUNCTION,
                    isNewKey)));
      }
    }
    return toLookupCheckSql(lookups) + upsertSql + ignoreSql + replaceSql;
  }

  /** Fails unless {@code lookups} find exactly the row with the key of NEW, if there is one. */
  private String toLookupCheckSql(List<String> lookups) {
    return lookups.isEmpty()
        ? ""
        : String.format(
            "SELECT RAISE(ABORT, 'A lookup is outdated') WHERE CASE WHEN %s() THEN %s OR (EXISTS (SELECT 1%s) AND %s) END;",
            InsertRewriter.VERIFY_LOOKUPS_FUNCTION,
            Names.joinSql(
                lookups,
                " OR ",
                sql -> "EXISTS (SELECT 1" + sql + " AND NOT (" + toSameKeyCondition() + "))"),
            toSameKeySql(),
            Names.joinSql(lookups, " AND ", sql -> "NOT EXISTS (SELECT 1" + sql + ")"));
  }

  /**
   * Returns the statements that delete the rows with which an update conflicts under the policy
   * REPLACE, and fail if a conflict remains.
   */
  String toAfterSql(boolean isInsert) {
    StringBuilder sql = new StringBuilder();
    String storedRow =
        String.format(
            "(SELECT * FROM %1$s AS _dundb_row WHERE %2$s = NEW.%2$s)", tableSql, rowNumber);
    for (UniqueKey key : keys) {
      String others =
          key.terms().toMatchSql(table.getName(), storedRow)
              + " AND "
              + rowNumber
              + " <> NEW."
              + rowNumber
              + (isInsert ? "" : toChangedSql(key));
      if (!isInsert) {
        sql.append(toDeleteSql(others + " AND " + toPolicySql(key, false, "replace")));
      }
      sql.append(
          String.format(
              "SELECT RAISE(ABORT, %s)%s;", Names.quoteText(key.describeViolation()), others));
    }
    if (!isInsert && !keys.isEmpty() && !table.getDefinition().foreignKeys().isEmpty()) {
      // The deletion can cascade to the updated row.
      sql.append(
          "SELECT RAISE(ABORT, 'FOREIGN KEY constraint failed') WHERE NOT EXISTS "
              + storedRow
              + ";");
    }
    return sql.toString();
  }

  private String toDeleteSql(String matches) {
    return String.format(
        "DELETE FROM %1$s WHERE %2$s IN (SELECT %2$s%3$s);", tableSql, rowNumber, matches);
  }

  /**
   * An upsert on {@code key} runs without its target. If only the primary key conflicts, the
   * statement's policy must still apply.
   */
  private String toPrimaryKeyCheckSql(UniqueKey key, String matches) {
    String conflicts =
        String.format(
            "%s AND %s(%s) AND NOT EXISTS (SELECT 1%s)",
            toSameKeySql(),
            ConflictPolicies.TARGET_FUNCTION,
            Names.quoteText(key.terms().signature()),
            matches);
    String policy = ConflictPolicies.POLICY_FUNCTION + "('', 'abort', 1)";
    return toDeleteSql(conflicts + " AND " + policy + " = 'replace'")
        + String.format(
            "SELECT CASE %s WHEN 'ignore' THEN RAISE(IGNORE) ELSE %s END%s;",
            policy, toKeyViolationSql(), conflicts);
  }

  /** SQLite applies a statement's OR clause to an action, where it would delete or skip a child. */
  String toActionCheckSql() {
    return table.getDefinition().foreignKeys().isEmpty()
        ? ""
        : String.format(
            "SELECT %1$s%2$s AND %3$s <> OLD.%3$s AND %4$s();",
            toKeyViolationSql(), toSameKeySql(), rowNumber, ConflictPolicies.IN_ACTION_FUNCTION);
  }

  private String toKeyViolationSql() {
    return "RAISE(ABORT, "
        + Names.quoteText(
            "UNIQUE constraint failed: "
                + Names.joinSql(
                    table.getDefinition().keyIds(), ", ", id -> table.getName() + "." + id))
        + ")";
  }

  private String toSameKeySql() {
    return " FROM " + tableSql + " AS _dundb_row WHERE " + toSameKeyCondition();
  }

  private String toSameKeyCondition() {
    return Names.joinSql(
        table.getDefinition().keyIds(),
        " AND ",
        id -> Names.quote(id) + " = NEW." + Names.quote(id));
  }

  private static String toPolicySql(UniqueKey key, boolean isInsert, String expectedPolicy) {
    return String.format(
        "%s(%s, '%s', %s) = '%s'",
        ConflictPolicies.POLICY_FUNCTION,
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
