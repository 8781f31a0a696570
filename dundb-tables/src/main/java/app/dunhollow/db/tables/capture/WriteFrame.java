package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.schema.ExcludedIntegers;
import app.dunhollow.db.tables.schema.InsertRewriter;
import app.dunhollow.db.tables.sql.InsertClauses;
import app.dunhollow.db.tables.sql.ParsedStatement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A running write, with the state of its present row. */
final class WriteFrame {
  /** The upsert has not yet selected a clause for the present row. */
  private static final int NO_CLAUSE = -1;

  /**
   * See {@link InsertRewriter#START_PROBE_FUNCTION}. It stays RUNNING if a trigger skips the row.
   */
  private enum ProbeState {
    NONE,
    RUNNING,
    FINISHED
  }

  private final ParsedStatement statement;
  private final boolean isAction;
  private final Set<String> unchangedColumnIds = new HashSet<>();
  private final Map<String, Long> excludedIntegers = new HashMap<>();
  private final Map<String, @Nullable Object> writtenKey = new HashMap<>();
  private final Map<Integer, List<@Nullable Object>> subqueryRows = new HashMap<>();

  private int clauseIndex = NO_CLAUSE;
  private boolean checksLookups;
  private ProbeState probeState = ProbeState.NONE;

  /** With {@code isAction}, {@code statement} describes a foreign key action. */
  WriteFrame(ParsedStatement statement, boolean isAction) {
    this.statement = statement;
    this.isAction = isAction;
  }

  ParsedStatement getStatement() {
    return statement;
  }

  boolean isAction() {
    return isAction;
  }

  /** See {@link UnchangedColumns}. */
  Set<String> getUnchangedColumnIds() {
    return unchangedColumnIds;
  }

  /** See {@link ExcludedIntegers}. */
  Map<String, Long> getExcludedIntegers() {
    return excludedIntegers;
  }

  /** See {@link InsertRewriter#WRITTEN_KEY_FUNCTION}. */
  Map<String, @Nullable Object> getWrittenKey() {
    return writtenKey;
  }

  /** See {@link CachedSubqueries}. A subquery without a row has an empty list. */
  Map<Integer, List<@Nullable Object>> getSubqueryRows() {
    return subqueryRows;
  }

  /** See {@link InsertRewriter#SELECT_CLAUSE_FUNCTION}. */
  boolean selectClause(int index, boolean applies) {
    if (index == 0) {
      clauseIndex = NO_CLAUSE;
    }
    if (clauseIndex != NO_CLAUSE || isProbing() || !applies) {
      return false;
    }
    clauseIndex = index;
    return true;
  }

  /** See {@link InsertRewriter#VERIFY_LOOKUPS_FUNCTION}. */
  void enableLookupChecks() {
    checksLookups = true;
  }

  boolean checksLookups() {
    return checksLookups;
  }

  void startProbe() {
    probeState = ProbeState.RUNNING;
  }

  boolean isProbing() {
    return probeState == ProbeState.RUNNING;
  }

  /** Returns whether a probe was running. */
  boolean finishProbe() {
    boolean wasProbing = isProbing();
    if (wasProbing) {
      probeState = ProbeState.FINISHED;
    }
    return wasProbing;
  }

  /** Returns whether a probe has fired the BEFORE INSERT triggers of the present row. */
  boolean hasFinishedProbe() {
    return probeState == ProbeState.FINISHED;
  }

  /** Returns the ON CONFLICT clause for the present row. */
  InsertClauses.@Nullable Upsert findUpsert() {
    List<InsertClauses.Upsert> upserts = statement.getUpserts();
    return upserts.isEmpty() ? null : upserts.get(Math.max(0, clauseIndex));
  }

  Set<String> getAssignedColumns() {
    InsertClauses.Upsert upsert = findUpsert();
    return upsert == null ? statement.assignedColumns() : upsert.assignedColumns();
  }

  /** Returns an action that prepares the restart of the statement that starts now. */
  Runnable markState() {
    int initialClauseIndex = clauseIndex;
    Set<Integer> savedNumbers =
        subqueryRows.isEmpty() ? Set.of() : Set.copyOf(subqueryRows.keySet());
    return () -> {
      subqueryRows.keySet().retainAll(savedNumbers);
      clauseIndex = initialClauseIndex;
      checksLookups = false;
      unchangedColumnIds.clear();
    };
  }
}
