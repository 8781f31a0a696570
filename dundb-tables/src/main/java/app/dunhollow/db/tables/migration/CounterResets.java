package app.dunhollow.db.tables.migration;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.NamedMigrations;
import app.dunhollow.db.tables.schema.RowRule;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Computes the result for a counter that an app has reset after its conversion. Such a reset lists
 * the increments of the source counters that it saw, so only those that no reset saw still count.
 */
final class CounterResets {

  private final NamedMigrations migrations;
  private final ByteString tableId;
  private final Function<RowRule, RuleEvaluator> getEvaluator;

  CounterResets(
      NamedMigrations migrations,
      ByteString tableId,
      Function<RowRule, RuleEvaluator> getEvaluator) {
    this.migrations = migrations;
    this.tableId = tableId;
    this.getEvaluator = getEvaluator;
  }

  boolean isReset(RowState state, String storedId) {
    return Increments.hasResetOfSources(state, storedId)
        && migrations.findCounterRule(tableId, storedId) != null;
  }

  /** Returns the total of the result's session, which also offsets what the resets cancel of it. */
  long computeTotal(ByteString key, RowState state, String storedId) {
    return convertUnseenIncrements(key, state, storedId, List.of())
        + Increments.getCancelledResult(state, storedId);
  }

  /**
   * Returns what the sources of the counter {@code storedId} add to it, without the increments that
   * a reset of it or of one of {@code laterIds} saw.
   */
  private long convertUnseenIncrements(
      ByteString key, RowState state, String storedId, List<String> laterIds) {
    RowRule rule = requireNonNull(migrations.findCounterRule(tableId, storedId));
    List<String> resetIds = new ArrayList<>(laterIds);
    resetIds.add(storedId);
    Map<String, Long> sums = new HashMap<>();
    for (String inputId : rule.listCounterInputs()) {
      RowRule earlier = migrations.findCounterRule(tableId, inputId);
      boolean isConverted = earlier != null && earlier.stage() < rule.stage();
      sums.put(
          inputId,
          Increments.sumUnseenIncrements(state, inputId, resetIds, !isConverted)
              + (isConverted ? convertUnseenIncrements(key, state, inputId, resetIds) : 0));
    }
    long result = evaluateRule(rule, key, state, storedId, sums);
    sums.replaceAll((inputId, sum) -> 0L);
    return result - evaluateRule(rule, key, state, storedId, sums);
  }

  /** Returns the output {@code storedId} for the row whose counters have {@code counts}. */
  private long evaluateRule(
      RowRule rule, ByteString key, RowState state, String storedId, Map<String, Long> counts) {
    Map<String, Cell> cells = new HashMap<>(state.cells());
    cells.remove(Increments.COLUMN_ID);
    Version version = state.getHighestVersion().createNext(0, Version.ZERO.author(), 0);
    counts.forEach((inputId, count) -> cells.put(inputId, new Cell(version, count)));
    return ColumnResults.toCount(
        getEvaluator
            .apply(rule)
            .evaluateRow(key, new RowState(state.base(), cells))
            .get(0)
            .get(new ArrayList<>(rule.outputIds().values()).indexOf(storedId)));
  }
}
