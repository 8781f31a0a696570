package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.guard.GuardCache;
import app.dunhollow.db.tables.guard.GuardCache.CheckedStatement;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.InsertPlan;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.MemoryBudget;
import app.dunhollow.db.tables.storage.SearchIndexes;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.SqlErrors;
import app.dunhollow.db.tables.storage.TableStore;
import app.dunhollow.db.tables.storage.UserExecution;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the queries and row changes of a {@link LocalTransaction} within the guard's limits. */
final class StatementRunner {
  private final TableStore store;
  private final SqlConnection connection;
  private final ChangeRecorder recorder;
  private final PendingChanges pendingChanges;
  private final ReferenceChecks references;

  StatementRunner(
      TableStore store,
      ChangeRecorder recorder,
      PendingChanges pendingChanges,
      ReferenceChecks references) {
    this.store = store;
    this.connection = store.getConnection();
    this.recorder = recorder;
    this.pendingChanges = pendingChanges;
    this.references = references;
  }

  void discardStagedChanges() {
    pendingChanges.discardStagedEvents();
    references.discardStagedChecks();
  }

  /**
   * SQLite applies the length limit of a costly CHECK, default or trigger to whole rows and to
   * former values, which a merge can make larger. A write that exceeds it runs again with {@link
   * DeferredChecks}.
   */
  StatementResult runWrite(
      ParsedStatement statement,
      List<? extends @Nullable Object> parameters,
      MemoryBudget.Reservation memory) {
    Catalog catalog = store.getCatalog();
    Runnable restoreRecorder = recorder.markState();
    CheckedStatement checked = connection.getGuardCache().checkStatement(statement, catalog);
    try {
      return runCheckedStatement(
          statement, checked, parameters, memory, pendingChanges::markStagedEvents);
    } catch (LimitExceededException e) {
      if (!SqlErrors.isValueTooLarge(e) || connection.isAborted()) {
        throw e;
      }
      int maxValueBytes = GuardCache.checkUnconstrainedStatement(statement, catalog);
      if (maxValueBytes <= checked.maxValueBytes()) {
        throw e;
      }
      restoreRecorder.run();
      CheckedStatement unconstrained = new CheckedStatement(checked.plan(), maxValueBytes);
      return connection
          .getPatternFunction()
          .callWithLimit(
              checked.maxValueBytes(),
              () ->
                  CheckedViews.runAtomically(
                      store,
                      () -> runWithDeferredChecks(statement, unconstrained, parameters, memory)));
    }
  }

  private StatementResult runWithDeferredChecks(
      ParsedStatement statement,
      CheckedStatement checked,
      List<? extends @Nullable Object> parameters,
      MemoryBudget.Reservation memory) {

    discardStagedChanges();
    DeferredChecks checks = new DeferredChecks(connection, store.getCatalog());
    recorder.skipConstraints();
    StatementResult result =
        runCheckedStatement(
            statement, checked, parameters, memory, pendingChanges::markStagedEvents);
    pendingChanges.getStagedEvents().forEach(checks::checkRow);
    return result;
  }

  /** {@code markEvents} returns an action that discards the events that follow its call. */
  StatementResult runStatement(
      ParsedStatement statement,
      List<? extends @Nullable Object> parameters,
      MemoryBudget.Reservation memory,
      Supplier<Runnable> markEvents) {
    CheckedStatement checked =
        connection.getGuardCache().checkStatement(statement, store.getCatalog());
    return runCheckedStatement(statement, checked, parameters, memory, markEvents);
  }

  private StatementResult runCheckedStatement(
      ParsedStatement statement,
      CheckedStatement checked,
      List<? extends @Nullable Object> parameters,
      MemoryBudget.Reservation memory,
      Supplier<Runnable> markEvents) {
    InsertPlan.Source source = checked.plan().source();
    if (source == null) {
      return runSingleStatement(statement, checked, parameters, memory, markEvents);
    }
    if (source.optimisticSql() != null) {
      CheckedStatement optimistic =
          new CheckedStatement(source.optimisticSql(), checked.maxValueBytes());
      Runnable prepareRestart = markState(markEvents);
      try {
        return store.runAtomically(
            () -> runSingleStatement(statement, optimistic, parameters, memory, markEvents));
      } catch (ConstraintViolationException e) {
        prepareRestart.run();
      }
    }
    UpsertLoop loop =
        new UpsertLoop(
            connection,
            (sql, values) ->
                runSingleStatement(
                    statement,
                    new CheckedStatement(sql, checked.maxValueBytes()),
                    values,
                    memory,
                    markEvents));
    return store.runAtomically(() -> loop.runRows(source, checked.plan().statements(), parameters));
  }

  /** Returns an action that prepares the restart of the statement that starts now. */
  private Runnable markState(Supplier<Runnable> markEvents) {
    Runnable restoreRecorder = recorder.markState();
    Runnable discardEvents = markEvents.get();
    return () -> {
      restoreRecorder.run();
      discardEvents.run();
    };
  }

  private StatementResult runSingleStatement(
      ParsedStatement statement,
      CheckedStatement checked,
      List<? extends @Nullable Object> parameters,
      MemoryBudget.Reservation memory,
      Supplier<Runnable> markEvents) {
    Runnable prepareRestart = markState(markEvents);
    try {
      return StatementResult.readFrom(
          SearchIndexes.callWithIndexes(
              connection,
              store.getCatalog(),
              () ->
                  UserExecution.startCheckedStatement(
                      connection,
                      statement,
                      checked,
                      parameters,
                      store.getCatalog(),
                      prepareRestart)),
          !statement.isQuery(),
          memory);
    } finally {
      connection.setLengthLimit(Integer.MAX_VALUE);
    }
  }
}
