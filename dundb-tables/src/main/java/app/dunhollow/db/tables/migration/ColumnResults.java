package app.dunhollow.db.tables.migration;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.merge.RuleInputs;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.RowRule;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes the changes with which an UPDATE of a named migration fills its columns of one row. */
final class ColumnResults {

  private final RowRule rule;
  private final CatalogTable table;
  private final TableRows rows;
  private final RuleEvaluator evaluator;
  private final CounterResets resets;
  private final MachineId author;

  /** {@code table} is the group's definition of the rule's source. */
  ColumnResults(
      RowRule rule,
      CatalogTable table,
      TableStore store,
      Function<RowRule, RuleEvaluator> getEvaluator,
      MachineId author) {
    this.rule = rule;
    this.table = table;
    rows = store.getRows(table.getId());
    evaluator = getEvaluator.apply(rule);
    resets = new CounterResets(store.getCatalog().getMigrations(), table.getId(), getEvaluator);
    this.author = author;
  }

  /**
   * Returns the results of a pending row with its mark, and otherwise corrections of outdated ones.
   */
  List<RowUpdate> listUpdates(ByteString key, RowState state, RuleInputs inputs) {
    boolean isPending = inputs.isPending();
    if (!isPending && !inputs.hasOnlyEarlierInputs()) {
      return List.of();
    }
    Version held = Version.ZERO;
    for (String storedId : rule.outputIds().values()) {
      Cell cell = state.cells().get(storedId);
      held =
          cell != null && MigrationStage.isResult(cell.version())
              ? Version.max(held, cell.version())
              : held;
    }
    Version version = inputs.createVersion(held, author);
    Iterator<@Nullable Object> values = evaluateRow(key, state).iterator();
    Map<String, Cell> cells = new LinkedHashMap<>();
    RowState increments = RowState.EMPTY;
    // An edit that a result replaces is not named, so that its author gets a conflict.
    Set<Integer> overwritten = new HashSet<>();
    long skippedOutputs = 0;
    int outputIndex = 0;
    for (Map.Entry<String, String> output : rule.outputIds().entrySet()) {
      Object value = values.next();
      Column column = requireNonNull(rule.target().findColumn(output.getKey()));
      if (column.isCounter()) {
        long amount =
            resets.isReset(state, output.getValue())
                ? resets.computeTotal(key, state, output.getValue())
                : toCount(value) - findInitialCount(key, state, inputs, column, outputIndex);
        increments = increments.merge(createTotal(state, output.getValue(), amount, version));
      } else if (hasLaterEdit(state, inputs, column, output.getValue())) {
        skippedOutputs |= RuleInputs.toOutputBit(rule, output.getValue());
      } else if (!hasFinalResult(state, inputs, output.getValue())) {
        Cell replaced = state.findVisibleCell(output.getValue());
        Cell result =
            inputs.createResult(
                inputs.selectOutput(output.getValue()),
                replaced,
                Version.ZERO,
                new Cell(version, value));
        if (result != null) {
          cells.put(output.getValue(), result);
          if (replaced != null && inputs.isEarlier(replaced.version())) {
            overwritten.add(replaced.version().computeFingerprint());
          }
        }
      }
      outputIndex++;
    }
    cells.putAll(increments.cells());
    if (isPending) {
      cells.putAll(inputs.createMarkCells(version, skippedOutputs == 0 ? null : skippedOutputs));
    }
    return cells.isEmpty()
        ? List.of()
        : List.of(new RowUpdate(table.getId(), key, new RowState(Base.NONE, cells), overwritten));
  }

  /** Returns whether an app has written the output after the inputs that may replace it. */
  private boolean hasLaterEdit(RowState state, RuleInputs inputs, Column column, String storedId) {
    Cell cell = state.findVisibleCell(storedId);
    if (cell == null
        || (state.cells().containsKey(storedId) && isResultOfRun(cell.version(), inputs))) {
      return false;
    }
    // An app that does not know the column inserts its default.
    if (cell.version().equals(state.base().version())
        && inputs.hasEarlierInsert()
        && isDefault(storedId, cell.value())) {
      return false;
    }
    Cell replaced =
        rule.replacesColumn(column.id())
            ? state.findVisibleCell(requireNonNull(rule.inputIds().get(column.id())))
            : null;
    return rule.replacesColumn(column.id())
        ? replaced == null || !replaced.version().isAfter(cell.version())
        : !inputs.selectOutput(storedId).getBasis().isAfter(cell.version());
  }

  /** Another run can have given the statement a higher stage. */
  private boolean isResultOfRun(Version version, RuleInputs inputs) {
    Cell mark = inputs.getMark();
    return MigrationStage.isResult(version)
        && (MigrationStage.getStage(version) <= rule.stage()
            || (mark != null && mark.version().salt() == version.salt())
            || (inputs.hasEarlierInsert() && !RetainedRow.isDerived(version)));
  }

  /**
   * Returns whether a newer app has edited an input of the output since its result, while the late
   * input belongs to another output.
   */
  private static boolean hasFinalResult(RowState state, RuleInputs inputs, String storedId) {
    Cell result = state.cells().get(storedId);
    if (result == null || inputs.hasOnlyEarlierInputs()) {
      return false;
    }
    RuleInputs own = inputs.selectOutput(storedId);
    return !own.hasOnlyEarlierInputs() && !own.hasChangeAfter(result.version());
  }

  private boolean isDefault(String storedId, @Nullable Object value) {
    List<Column> columns = new ArrayList<>();
    Optional.ofNullable(table.findStoredColumn(storedId)).ifPresent(columns::add);
    table.getColumnHistory().formerColumns().stream()
        .filter(former -> former.storedId().equals(storedId))
        .forEach(former -> columns.add(former.column()));
    return value == null
        || columns.stream()
            .anyMatch(column -> !column.constantDefault() || rows.isInsertDefault(column, value));
  }

  /** Returns the part of a counter's result that the row's insert already accounts for. */
  private long findInitialCount(
      ByteString key, RowState state, RuleInputs inputs, Column column, int outputIndex) {
    String storedId = requireNonNull(rule.outputIds().get(column.id()));
    // An older version inserts the default, unless its update of the key has moved a converted row.
    if (!inputs.hasEarlierInsert() || !isDefault(storedId, state.base().values().get(storedId))) {
      return toCount(evaluateRow(key, new RowState(state.base(), Map.of())).get(outputIndex));
    }
    return toCount(
        state.base().values().containsKey(storedId)
            ? state.base().values().get(storedId)
            : evaluator.getAbsentValue(column.id()));
  }

  /**
   * A counter's result is the total of a session that all devices share. So increments add to it,
   * and a reset cancels only the part that its author saw; see {@link CounterResets}.
   */
  private RowState createTotal(RowState state, String storedId, long amount, Version version) {
    Increments.SessionTotal slot =
        new Increments.SessionTotal(
            state.base().anchor(), version, storedId, Increments.RESULT_SESSION_ID, 0, 0);
    Increments.SessionTotal held =
        Increments.listTotals(state.cells().get(Increments.COLUMN_ID)).stream()
            .filter(slot::hasSlotOf)
            .findAny()
            .orElse(slot);
    return held.sum() == amount
        ? RowState.EMPTY
        : new RowState(
            Base.NONE,
            Map.of(
                Increments.COLUMN_ID,
                Increments.createCell(slot.withCount(held.count() + 1, amount), version)));
  }

  private List<@Nullable Object> evaluateRow(ByteString key, RowState state) {
    List<List<@Nullable Object>> results = evaluator.evaluateRow(key, state);
    return results.get(0);
  }

  static long toCount(@Nullable Object value) {
    if (value instanceof Long count) {
      return count;
    }
    throw new ConstraintViolationException(
        "The migration's result for a counter is no integer; use CAST(... AS INTEGER)");
  }
}
