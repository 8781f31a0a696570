package app.dunhollow.db.tables.migration;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.id.Uuids;
import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.KeptResults;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.merge.RuleInputs;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Affinity;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.RowRule;
import app.dunhollow.db.tables.storage.TableRows;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes the changes with which an INSERT of a named migration fills its table from one source
 * row. A result is a seed, so it yields to every insert and delete of an app.
 */
final class TableResults {

  /** Derived integer keys lie below those that have been assigned since 2024. */
  private static final int KEY_SHIFT = 5;

  private final RowRule rule;
  private final TableRows target;
  private final Function<RowRule, RuleEvaluator> getEvaluator;
  private final RuleEvaluator evaluator;
  private final MachineId author;
  private final String markColumnId;

  TableResults(
      RowRule rule,
      TableRows target,
      Function<RowRule, RuleEvaluator> getEvaluator,
      MachineId author) {
    this.rule = rule;
    this.target = target;
    this.getEvaluator = getEvaluator;
    evaluator = getEvaluator.apply(rule);
    this.author = author;
    markColumnId = rule.createMarkColumnId();
  }

  /** Returns the rows of an INSERT without a source table. */
  List<RowUpdate> listConstantRows() {
    List<RowUpdate> updates = new ArrayList<>();
    evaluateRow(ByteString.EMPTY, RowState.EMPTY)
        .forEach(
            (key, values) -> {
              RowState held = target.readState(key);
              Version version =
                  held.base()
                      .anchor()
                      .createNext(0, author, MigrationStage.addToSalt(rule.stage(), 0));
              if (canInsert(held)) {
                updates.add(createUpdate(key, createSeed(held, version, values), Map.of()));
              }
            });
    return updates;
  }

  /**
   * Returns the results of a pending source row with its mark. For any other, they correct what
   * concurrent runs with different inputs have left.
   *
   * @param formerKeys the rows that earlier results of this source row have listed
   */
  List<RowUpdate> listUpdates(
      ByteString sourceKey, RowState state, RuleInputs inputs, Set<ByteString> formerKeys) {
    boolean isPending = inputs.isPending();
    Set<ByteString> outdatedKeys = new LinkedHashSet<>(formerKeys);
    outdatedKeys.addAll(RuleInputs.listTargetKeys(inputs.getMark()));
    if (!isPending && !inputs.hasOnlyEarlierInputs()) {
      outdatedKeys.removeAll(RuleInputs.listTargetKeys(inputs.getMark()));
      Set<ByteString> deletedKeys =
          inputs.getMark() == null && !inputs.isEarlier(state.base().version())
              ? KeptResults.findOmittedKeys(rule, state, outdatedKeys)
              : outdatedKeys;
      List<RowUpdate> updates =
          listDeletes(sourceKey, deletedKeys == null ? Set.of() : deletedKeys);
      for (ByteString key : RuleInputs.listTargetKeys(inputs.getMark())) {
        Optional.ofNullable(restoreRow(sourceKey, state, key)).ifPresent(updates::add);
      }
      return updates;
    }
    Map<ByteString, Map<String, @Nullable Object>> results = evaluateRow(sourceKey, state);
    outdatedKeys.removeAll(results.keySet());
    List<RowUpdate> updates = listDeletes(sourceKey, outdatedKeys);
    Map<ByteString, RowState> heldStates = new HashMap<>();
    results.keySet().forEach(key -> heldStates.put(key, target.readState(key)));
    Version version =
        inputs.createVersion(
            heldStates.values().stream()
                .map(this::findVersionToExceed)
                .reduce(Version.ZERO, Version::max),
            author);
    BinaryWriter keys = new BinaryWriter();
    results.forEach(
        (key, values) -> {
          RowState held = requireNonNull(heldStates.get(key));
          Base base =
              canInsert(held) ? createDerivedSeed(held, version, values, inputs) : Base.NONE;
          Map<String, Cell> cells = new LinkedHashMap<>();
          if (!rule.isDistinct() && (base.hasRow() || isOwnResult(held))) {
            keys.writeBytes(key);
            values.put(markColumnId, KeptResults.hashKey(sourceKey));
            values.forEach(
                (storedId, value) -> {
                  Cell cell = new Cell(version, value);
                  if (base.hasRow()
                      || replacesCell(held.findVisibleCell(storedId), value, inputs)) {
                    cells.compute(storedId, (id, unused) -> createResult(held, id, cell, inputs));
                  }
                });
          }
          if (base.hasRow() || !cells.isEmpty()) {
            updates.add(createUpdate(key, base, cells));
          }
        });
    if (isPending) {
      Map<String, Cell> mark =
          inputs.createMarkCells(version, keys.getSize() == 0 ? null : keys.toByteString());
      updates.add(
          new RowUpdate(rule.sourceId(), sourceKey, new RowState(Base.NONE, mark), Set.of()));
    }
    return updates;
  }

  /**
   * The results stay if an app that knows the migration deletes their source row. Its device lists
   * them under the tombstone, so that those of a concurrent run with other inputs can be deleted.
   */
  List<RowUpdate> listUpdatesAfterDelete(
      ByteString sourceKey, RowState tombstone, Set<ByteString> formerKeys) {
    Set<ByteString> omittedKeys = KeptResults.findOmittedKeys(rule, tombstone, formerKeys);
    if (omittedKeys != null) {
      return listDeletes(sourceKey, omittedKeys);
    }
    Version delete = tombstone.base().version();
    if (!delete.author().equals(author) || MigrationStage.isResult(delete)) {
      return List.of();
    }
    Cell cell =
        new Cell(
            delete.createNext(0, author, MigrationStage.addToSalt(rule.stage(), 0)),
            KeptResults.encodeHashes(formerKeys));
    return List.of(
        new RowUpdate(
            rule.sourceId(),
            sourceKey,
            new RowState(Base.NONE, Map.of(KeptResults.getColumnId(rule), cell)),
            Set.of()));
  }

  /**
   * Deletes those of {@code keys} that derive from {@code sourceKey}, unless an app has edited
   * them.
   */
  List<RowUpdate> listDeletes(ByteString sourceKey, Set<ByteString> keys) {
    List<RowUpdate> updates = new ArrayList<>();
    for (ByteString key : keys) {
      RowState held = target.readState(key);
      Cell origin = held.findVisibleCell(markColumnId);
      if (isOwnResult(held)
          && origin != null
          && Objects.equals(origin.value(), KeptResults.hashKey(sourceKey))
          && held.cells().values().stream()
              .allMatch(cell -> MigrationStage.isResult(cell.version()))) {
        Version version =
            held.getHighestVersion()
                .createNext(0, author, MigrationStage.addToSalt(rule.stage(), 0));
        updates.add(
            RowUpdate.forChange(
                rule.targetId(), key, held, new RowState(Base.forDelete(version), Map.of())));
      }
    }
    return updates;
  }

  /**
   * Restores the row {@code key} if a run with older inputs has deleted it. An app has edited the
   * source since, so the newer run's values come from under the tombstone. Only those that the
   * newer inputs have not changed are computed again.
   */
  private @Nullable RowUpdate restoreRow(ByteString sourceKey, RowState state, ByteString key) {
    RowState held = target.readState(key);
    Cell origin = held.cells().get(markColumnId);
    if (origin == null || !canInsert(held) || !MigrationStage.isResult(held.base().version())) {
      return null;
    }
    Version version =
        held.base().version().createNext(0, author, MigrationStage.addToSalt(rule.stage(), 0));
    Map<String, Cell> cells = new LinkedHashMap<>();
    RowRule unconditional = evaluator.createUnconditionalRule();
    if (unconditional != null) {
      new TableResults(unconditional, target, getEvaluator, author)
          .evaluateRow(sourceKey, state)
          .values()
          .forEach(
              values -> values.forEach((id, value) -> cells.put(id, new Cell(version, value))));
      cells.keySet().removeAll(held.cells().keySet());
    }
    return createUpdate(key, createSeed(held, version, Collections.emptyMap()), cells);
  }

  private @Nullable Cell createResult(
      RowState held, String storedId, Cell computed, RuleInputs inputs) {
    if (storedId.equals(markColumnId)) {
      return computed;
    }
    Cell cell = held.cells().get(storedId);
    // The cells under a tombstone are not visible, so they are exceeded but never kept.
    boolean isHidden = !held.isVisible() && cell != null && isOwnVersion(held, cell.version());
    return inputs.createResult(
        inputs.selectInputs(evaluator.listInputsOf(storedId)),
        held.isVisible() ? held.findVisibleCell(storedId) : null,
        isHidden ? requireNonNull(cell).version() : held.base().anchor(),
        computed);
  }

  /** A later rule takes the seed for an input of each value, so it follows none of the edits. */
  private Base createDerivedSeed(
      RowState held, Version version, Map<String, @Nullable Object> values, RuleInputs inputs) {
    return rule.isDistinct()
        ? createSeed(held, version, values)
        : createSeed(
            held,
            inputs.selectInputs(List.of()).createNextVersion(held.base().anchor(), version),
            Collections.emptyMap());
  }

  private static boolean replacesCell(
      @Nullable Cell held, @Nullable Object value, RuleInputs inputs) {
    if (held == null) {
      return true;
    }
    // An edit of one result must survive the changes of the inputs of the others.
    return MigrationStage.isResult(held.version())
        ? inputs.isPending() || !Objects.equals(held.value(), value)
        : inputs.isPending() && inputs.isNewerInput(value, held.version());
  }

  /**
   * Returns whether {@code held} has no row, and no delete by an app that knew the migration or by
   * a later DELETE. Another run can have withdrawn the row at a higher stage.
   */
  private boolean canInsert(RowState held) {
    Version version = held.base().version();
    return !held.isVisible()
        && (MigrationStage.getStage(version) <= rule.stage()
            || (MigrationStage.isResult(version) && !RetainedRow.isDerived(version)));
  }

  private boolean isOwnResult(RowState held) {
    return held.isVisible() && isOwnVersion(held, held.base().version());
  }

  /** Another run can have given the statement another stage, but gives its rows the same mark. */
  private boolean isOwnVersion(RowState held, Version version) {
    return MigrationStage.getStage(version) == rule.stage()
        || (MigrationStage.isResult(version) && held.cells().containsKey(markColumnId));
  }

  private Version findVersionToExceed(RowState held) {
    Version highest = canInsert(held) || isOwnResult(held) ? held.base().anchor() : Version.ZERO;
    for (Cell cell : held.cells().values()) {
      highest = isOwnVersion(held, cell.version()) ? Version.max(highest, cell.version()) : highest;
    }
    return highest;
  }

  private static Base createSeed(
      RowState held, Version version, Map<String, @Nullable Object> values) {
    return new Base(Base.Kind.SEED, held.base().anchor(), version, held.base().anchor(), values);
  }

  private RowUpdate createUpdate(ByteString key, Base base, Map<String, Cell> cells) {
    return new RowUpdate(rule.targetId(), key, new RowState(base, cells), Set.of());
  }

  /** Returns the values by stored id of each result, by its key. */
  private Map<ByteString, Map<String, @Nullable Object>> evaluateRow(
      ByteString sourceKey, RowState state) {
    Map<ByteString, Map<String, @Nullable Object>> results = new LinkedHashMap<>();
    List<String> columnIds = new ArrayList<>(rule.outputIds().keySet());
    int rowIndex = 0;
    for (List<@Nullable Object> row : evaluator.evaluateRow(sourceKey, state)) {
      Map<String, @Nullable Object> values = new LinkedHashMap<>();
      for (int index = 0; index < row.size(); index++) {
        if (!rule.target().keyIds().contains(columnIds.get(index))) {
          values.put(requireNonNull(rule.outputIds().get(columnIds.get(index))), row.get(index));
        }
      }
      BinaryWriter origin = new BinaryWriter();
      List<@Nullable Object> identity =
          rule.isDistinct() && !sourceKey.isEmpty()
              ? IgnoredRows.findIdentity(rule.target(), columnIds, row, evaluator.getCollations())
              : null;
      if (identity != null) {
        identity.forEach(origin::writeValue);
      } else {
        origin.writeBytes(sourceKey);
        origin.writeNumber(rowIndex++);
      }
      List<Object> key = new ArrayList<>();
      for (Column column : rule.target().listKeyColumns()) {
        int index = columnIds.indexOf(column.id());
        Object value =
            index >= 0 && row.get(index) != null
                ? row.get(index)
                : deriveKeyValue(column, origin.toByteString());
        if (value == null || !column.acceptsKey(value)) {
          throw new ConstraintViolationException(
              "The migration gives the key column "
                  + rule.target().name()
                  + "."
                  + column.name()
                  + " no value of its type");
        }
        key.add(value);
      }
      ByteString encodedKey = RowKeys.encodeKey(key);
      Limits.checkLimit("Primary key size in bytes", encodedKey.size(), Limits.MAX_KEY_BYTES);
      results.putIfAbsent(encodedKey, values);
    }
    return results;
  }

  /** Returns null unless {@code column} is an assigned key, or has a random default. */
  private @Nullable Object deriveKeyValue(Column column, ByteString origin) {
    ByteBuffer hash =
        Hashes.computeHash(
                "dundb/migration-key/1", rule.id(), ByteString.copyFromUtf8(column.id()), origin)
            .asReadOnlyByteBuffer();
    if (rule.target().keyIds().size() == 1 && column.affinity() == Affinity.INTEGER) {
      return hash.getLong() >>> KEY_SHIFT;
    }
    return column.constantDefault() ? null : Uuids.formatVersion4(hash.getLong(), hash.getLong());
  }
}
