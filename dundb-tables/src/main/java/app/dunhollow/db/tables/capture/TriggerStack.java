package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.InsertRewriter;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.LastInsertFunction;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;

/**
 * The running write, and the writes of the application's triggers and of foreign key actions inside
 * it, which SQL functions report.
 */
final class TriggerStack {
  /** Takes a trigger's number, and whether one of its UPDATE OF columns changes. */
  static final String FIRES_FUNCTION = Names.INTERNAL_PREFIX + "fires";

  /** Follows each call of {@link #FIRES_FUNCTION}, once that trigger has ended or has not fired. */
  static final String FINISH_FUNCTION = Names.INTERNAL_PREFIX + "finish_trigger";

  /**
   * Takes the index of the running trigger's write that starts, or nothing at the end of a write or
   * an action.
   */
  static final String STEP_FUNCTION = Names.INTERNAL_PREFIX + "step";

  /** Takes the index of the relation whose action starts, and whether that is for an update. */
  static final String ACTION_FUNCTION = Names.INTERNAL_PREFIX + "action";

  /**
   * Sets whether RAISE(IGNORE) has ended a trigger, and returns the previous setting. While it is
   * set, no trigger fires.
   */
  static final String IGNORED_FUNCTION = Names.INTERNAL_PREFIX + "ignored";

  /** A running trigger, with the state to restore at its end. */
  private record Invocation(AppTrigger trigger, int frameCount, @Nullable Long lastInsertKey) {}

  private final LastInsertFunction lastInsert;

  /** Serves the statements that run without capture. */
  private final WriteFrame idleFrame =
      new WriteFrame(ParsedStatement.parse(ParsedStatement.NO_OPERATION_SQL), false);

  private final List<WriteFrame> frames = new ArrayList<>();
  private final List<Invocation> invocations = new ArrayList<>();
  private boolean enabled;
  private int ignored;

  TriggerStack(SqlConnection connection, Supplier<CaptureTriggers> getTriggers) {
    lastInsert = connection.getLastInsert();
    connection.createFunction(
        FIRES_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(
                enabled
                        && startTrigger(
                            getTriggers.get().getAppTrigger(value_int(0)), value_int(1) != 0)
                    ? 1
                    : 0);
          }
        });
    connection.createFunction(
        FINISH_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() {
            if (enabled) {
              Invocation invocation = invocations.remove(invocations.size() - 1);
              frames.subList(invocation.frameCount(), frames.size()).clear();
              lastInsert.setKey(invocation.lastInsertKey());
            }
          }
        });
    connection.createFunction(
        STEP_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            if (args() == 0) {
              frames.remove(frames.size() - 1);
              ignored = 0;
            } else {
              AppTrigger trigger = invocations.get(invocations.size() - 1).trigger();
              frames.add(new WriteFrame(trigger.getWrites().get(value_int(0)), false));
            }
          }
        });
    connection.createFunction(
        ACTION_FUNCTION,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            frames.add(
                new WriteFrame(getTriggers.get().getAction(value_int(0), value_int(1) != 0), true));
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
    frames.add(new WriteFrame(statement, false));
    enabled = firesTriggers;
  }

  void finishStatement() {
    frames.clear();
    invocations.clear();
    enabled = false;
    ignored = 0;
  }

  /** Call while no trigger runs. Returns an action that restores the present state. */
  Runnable markState() {
    int frameCount = frames.size();
    Long lastInsertKey = lastInsert.getKey();
    Runnable restoreFrame = getFrame().markState();
    return () -> {
      frames.subList(frameCount, frames.size()).clear();
      invocations.clear();
      ignored = 0;
      lastInsert.setKey(lastInsertKey);
      restoreFrame.run();
    };
  }

  /** See {@link InsertRewriter#START_PROBE_FUNCTION}. */
  boolean tryStartProbe() {
    if (enabled) {
      getFrame().startProbe();
    }
    return enabled;
  }

  /** Returns whether the running write is a REPLACE with a column list, or an action of one. */
  boolean isInReplace() {
    int index = frames.size() - 1;
    while (index >= 0 && frames.get(index).isAction()) {
      index--;
    }
    return index >= 0 && frames.get(index).getStatement().replacesColumns();
  }

  ParsedStatement getCurrent() {
    return getFrame().getStatement();
  }

  WriteFrame getFrame() {
    return frames.isEmpty() ? idleFrame : frames.get(frames.size() - 1);
  }

  /**
   * As in SQLite, a statement's OR clause overrides those in its triggers, up to a DELETE or an
   * action.
   */
  String getConflictPolicy() {
    if (!enabled) {
      // A seed yields to every other row.
      return "ignore";
    }
    String policy = "";
    for (WriteFrame frame : frames) {
      ParsedStatement statement = frame.getStatement();
      if (policy.isEmpty() || frame.isAction() || statement.kind() == ParsedStatement.Kind.DELETE) {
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
    for (Invocation invocation : invocations) {
      Definition.Trigger definition = invocation.trigger().getDefinition();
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

  private boolean startTrigger(AppTrigger trigger, boolean changesColumn) {
    boolean fires = ignored == 0 && shouldFire(trigger, changesColumn);
    invocations.add(new Invocation(trigger, frames.size(), lastInsert.getKey()));
    return fires;
  }

  /** As by default in SQLite, no trigger fires inside itself, or for a row that REPLACE deletes. */
  private boolean shouldFire(AppTrigger trigger, boolean changesColumn) {
    Definition.Trigger definition = trigger.getDefinition();
    ParsedStatement statement = getCurrent();
    boolean isTarget = statement.table().equals(definition.table());
    if (invocations.stream().anyMatch(invocation -> invocation.trigger() == trigger)
        || (definition.before()
            && definition.event() == ParsedStatement.Kind.INSERT
            && getFrame().hasFinishedProbe())
        || (isTarget
            && definition.event() == ParsedStatement.Kind.DELETE
            && statement.kind() != ParsedStatement.Kind.DELETE)) {
      return false;
    }
    return definition.columnIds().isEmpty()
        || changesColumn
        || (isTarget
            && !Collections.disjoint(definition.columnIds(), getFrame().getAssignedColumns()));
  }
}
