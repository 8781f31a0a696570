package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.schema.ExcludedIntegers;
import app.dunhollow.db.tables.schema.InsertRewriter;
import app.dunhollow.db.tables.sql.InsertClauses;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.ValueFunction;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/** The SQL functions through which triggers ask how the running write handles conflicts. */
final class ConflictPolicies {
  /**
   * Takes a unique key's signature and policy, and whether the row is new. Returns the policy in
   * effect.
   */
  static final String POLICY_FUNCTION = Names.INTERNAL_PREFIX + "policy";

  /**
   * Takes a signature, and returns whether the upsert has that target. Without an argument, it
   * returns whether the write is an upsert or a REPLACE that updates an existing row.
   */
  static final String TARGET_FUNCTION = Names.INTERNAL_PREFIX + "target";

  /** Takes a signature, and returns whether the upsert has that target or none. */
  static final String HANDLES_FUNCTION = Names.INTERNAL_PREFIX + "handles";

  /** Takes whether to finish a probe, and returns whether one was running. */
  static final String PROBE_FUNCTION = Names.INTERNAL_PREFIX + "probe";

  /** Returns whether the running write is a foreign key action. */
  static final String IN_ACTION_FUNCTION = Names.INTERNAL_PREFIX + "in_action";

  /** See {@link TriggerStack#isInReplace}. */
  static final String IN_REPLACE_FUNCTION = Names.INTERNAL_PREFIX + "in_replace";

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
            result(resolvePolicy(value_text(0), value_text(1), value_int(2) != 0));
          }
        });
    connection.createFunction(
        TARGET_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            InsertClauses.Upsert upsert = stack.getFrame().findUpsert();
            boolean matches =
                args() == 0
                    ? upsert != null || stack.getCurrent().replacesColumns()
                    : upsert != null && upsert.namesKey(value_text(0));
            result(matches ? 1 : 0);
          }
        });
    connection.createFunction(
        IN_ACTION_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(stack.getFrame().isAction() ? 1 : 0);
          }
        });
    connection.createFunction(
        IN_REPLACE_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(stack.isInReplace() ? 1 : 0);
          }
        });
    connection.createFunction(
        InsertRewriter.VERIFY_LOOKUPS_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            if (args() > 0) {
              stack.getFrame().enableLookupChecks();
            }
            result(stack.getFrame().checksLookups() ? 1 : 0);
          }
        });
    registerUpsertFunctions(connection);
  }

  private void registerUpsertFunctions(SqlConnection connection) {
    connection.createFunction(
        InsertRewriter.SELECT_CLAUSE_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(stack.getFrame().selectClause(value_int(0), value_int(1) != 0) ? 1 : 0);
          }
        });
    connection.createFunction(
        InsertRewriter.START_PROBE_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(stack.tryStartProbe() ? 1 : 0);
          }
        });
    connection.createFunction(
        PROBE_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            WriteFrame frame = stack.getFrame();
            result((value_int(0) != 0 ? frame.finishProbe() : frame.isProbing()) ? 1 : 0);
          }
        });
    connection.createFunction(
        HANDLES_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            InsertClauses.Upsert upsert = stack.getFrame().findUpsert();
            result(upsert != null && upsert.handlesKey(value_text(0)) ? 1 : 0);
          }
        });
    connection.createFunction(InsertRewriter.WRITTEN_KEY_FUNCTION, new WrittenKeyFunction());
    connection.createFunction(
        ExcludedIntegers.FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            Map<String, Long> integers = stack.getFrame().getExcludedIntegers();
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

  private String resolvePolicy(String signature, String keyPolicy, boolean isInsert) {
    if (stack.getFrame().isAction()) {
      // A foreign key action must neither skip nor delete a row.
      return "abort";
    }
    InsertClauses.Upsert upsert = stack.getFrame().findUpsert();
    if (upsert != null && (!isInsert || upsert.handlesKey(signature))) {
      return upsert.updatesRow() ? "abort" : "ignore";
    }
    String policy = stack.getConflictPolicy();
    return policy.isEmpty() ? keyPolicy : policy;
  }

  private final class WrittenKeyFunction extends ValueFunction {
    @Override
    protected void xFunc() throws SQLException {
      Map<String, @Nullable Object> key = stack.getFrame().getWrittenKey();
      if (args() > 1) {
        key.put(value_text(0), readArgument(1));
        result(1);
      } else {
        setResult(key.get(value_text(0)));
      }
    }
  }
}
