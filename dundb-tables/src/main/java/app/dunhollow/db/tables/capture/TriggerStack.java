package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.sqlite.Function;

/**
 * The running write and the writes of the application's triggers inside it, which SQL functions
 * report.
 */
final class TriggerStack {
  /** Takes a trigger's number, and whether one of its UPDATE OF columns changes. */
  static final String FIRES_FUNCTION = Names.INTERNAL_PREFIX + "fires";

  /**
   * Takes the numbers of a trigger and of its write that starts, or nothing at the end of that
   * write.
   */
  static final String STEP_FUNCTION = Names.INTERNAL_PREFIX + "step";

  /** Sets whether RAISE(IGNORE) has ended a trigger, and returns the previous setting. */
  static final String IGNORED_FUNCTION = Names.INTERNAL_PREFIX + "ignored";

  /** A running write, with the state of its upsert. */
  record Frame(
      ParsedStatement statement, Set<Long> matchedRowNumbers, Map<String, Long> excludedIntegers) {
    Frame(ParsedStatement statement) {
      this(statement, new HashSet<>(), new HashMap<>());
    }
  }

  private final List<Frame> frames = new ArrayList<>();

  /** The trigger of each statement but the first. */
  private final List<AppTrigger> triggers = new ArrayList<>();

  private boolean enabled;
  private int ignored;

  TriggerStack(SqlConnection connection, IntFunction<AppTrigger> getTrigger) {
    connection.createFunction(
        FIRES_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(
                enabled && shouldFire(getTrigger.apply(value_int(0)), value_int(1) != 0) ? 1 : 0);
          }
        });
    connection.createFunction(
        STEP_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            if (args() == 0) {
              truncateTo(triggers.size() - 1);
            } else {
              AppTrigger trigger = getTrigger.apply(value_int(0));
              triggers.add(trigger);
              frames.add(new Frame(trigger.getWrites().get(value_int(1))));
            }
          }
        });
    connection.createFunction(
        IGNORED_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(ignored);
            ignored = value_int(0);
          }
        });
  }

  void startStatement(ParsedStatement statement, boolean firesTriggers) {
    frames.add(new Frame(statement));
    enabled = firesTriggers;
  }

  void finishStatement() {
    frames.clear();
    triggers.clear();
    enabled = false;
  }

  /** Ends all but the outermost {@code triggerCount} triggers. */
  void truncateTo(int triggerCount) {
    while (triggers.size() > triggerCount) {
      triggers.remove(triggers.size() - 1);
      frames.remove(frames.size() - 1);
    }
    ignored = 0;
  }

  ParsedStatement getCurrent() {
    return getFrame().statement();
  }

  Frame getFrame() {
    return frames.get(frames.size() - 1);
  }

  /** As in SQLite, a statement's OR clause overrides those in its triggers, up to a DELETE. */
  String getConflictPolicy() {
    if (!enabled) {
      // A seed yields to every other row.
      return "ignore";
    }
    String policy = "";
    for (Frame frame : frames) {
      ParsedStatement statement = frame.statement();
      if (policy.isEmpty() || statement.kind() == ParsedStatement.Kind.DELETE) {
        policy = statement.conflictPolicy();
      }
    }
    return policy;
  }

  /**
   * Refuses an {@code operation} on {@code table} after which SQLite could report outdated OLD
   * values.
   */
  void checkChange(CatalogTable table, int operation) {
    for (AppTrigger trigger : triggers) {
      Definition.Trigger definition = trigger.getDefinition();
      boolean outdatesRow =
          definition.event() == ParsedStatement.Kind.UPDATE
              ? operation != ChangeRecorder.DELETED
              : definition.event() == ParsedStatement.Kind.DELETE
                  && operation == ChangeRecorder.INSERTED;
      if (outdatesRow
          && definition.before()
          && definition.table().equals(Names.normalize(table.getName()))) {
        throw new InvalidSqlException(
            "BEFORE trigger "
                + definition.name()
                + " writes to its own table, with a result that SQLite leaves undefined; use an AFTER trigger");
      }
    }
  }

  /** As by default in SQLite, no trigger fires inside itself, or for a row that REPLACE deletes. */
  private boolean shouldFire(AppTrigger trigger, boolean changesColumn) {
    Definition.Trigger definition = trigger.getDefinition();
    ParsedStatement statement = getCurrent();
    boolean isTarget = statement.table().equals(definition.table());
    if (triggers.contains(trigger)
        || (isTarget
            && definition.event() == ParsedStatement.Kind.DELETE
            && statement.kind() != ParsedStatement.Kind.DELETE)) {
      return false;
    }
    return definition.columnIds().isEmpty()
        || changesColumn
        || (isTarget && !Collections.disjoint(definition.columnIds(), statement.assignedColumns()));
  }
}
