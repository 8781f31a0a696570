package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.schema.ExcludedIntegers;
import app.dunhollow.db.tables.schema.InsertRewriter;
import app.dunhollow.db.tables.sql.InsertClauses;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/** The SQL functions through which triggers ask how the running write handles conflicts. */
final class ConflictPolicies {
  /**
   * Takes a table, a unique key's signature and policy, and whether the row is new. Returns the
   * policy in effect.
   */
  static final String POLICY_FUNCTION = Names.INTERNAL_PREFIX + "policy";

  /**
   * Takes a signature, which is empty for no target, and returns whether the upsert has that
   * target.
   */
  static final String TARGET_FUNCTION = Names.INTERNAL_PREFIX + "target";

  private final TriggerStack stack;

  ConflictPolicies(TriggerStack stack) {
    this.stack = stack;
  }

  void registerFunctions(SqlConnection connection) {
    connection.createFunction(
        POLICY_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(
                resolvePolicy(
                    value_text(0), value_text(1), value_text(2), value_int(args() - 1) != 0));
          }
        });
    connection.createFunction(
        TARGET_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            InsertClauses.Upsert upsert = findUpsert();
            result(upsert != null && upsert.namesKey(value_text(0)) ? 1 : 0);
          }
        });
    connection.createFunction(
        InsertRewriter.MATCHED_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            Set<Long> rowNumbers = stack.getFrame().matchedRowNumbers();
            if (value_int(1) != 0) {
              rowNumbers.add(value_long(0));
            }
            result(rowNumbers.contains(value_long(0)) ? 1 : 0);
          }
        });
    connection.createFunction(
        ExcludedIntegers.FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            Map<String, Long> integers = stack.getFrame().excludedIntegers();
            if (args() == 1) {
              Long integer = integers.get(value_text(0));
              if (integer != null) {
                result(integer.longValue());
              }
            } else if (value_type(1) == Codes.SQLITE_INTEGER) {
              integers.put(value_text(0), value_long(1));
            } else {
              integers.remove(value_text(0));
            }
          }
        });
  }

  private InsertClauses.@Nullable Upsert findUpsert() {
    InsertClauses clauses = stack.getCurrent().clauses();
    return clauses == null ? null : clauses.upsert();
  }

  private String resolvePolicy(String table, String signature, String keyPolicy, boolean isInsert) {
    if (!stack.getCurrent().table().equals(table)) {
      // A foreign key action must neither skip nor delete a row.
      return "abort";
    }
    InsertClauses.Upsert upsert = findUpsert();
    if (upsert != null && (!isInsert || upsert.handlesKey(signature))) {
      return upsert.updatesRow() ? "abort" : "ignore";
    }
    String policy = stack.getConflictPolicy();
    return policy.isEmpty() ? keyPolicy : policy;
  }
}
