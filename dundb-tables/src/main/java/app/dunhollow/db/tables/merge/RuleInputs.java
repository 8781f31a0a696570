package app.dunhollow.db.tables.merge;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.RowRule;
import app.dunhollow.db.tables.sql.ParsedStatement;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the values that a {@link RowRule} reads in one row. An input is <em>earlier</em>
 * if its author did not know the rule's migration; only such an input changes a result.
 *
 * <p>A rule's <em>mark</em> is a cell of the source row with the version of its results. That
 * version follows the latest earlier input, and its salt has a hash of all of them and of the
 * statement. So the results of a run with another statement count as outdated.
 *
 * <p>Once a row has a later input, its results cannot be reproduced. So a mark comes with hashes of
 * the inputs that are results themselves, and one that is only written again changes nothing.
 */
public final class RuleInputs {

  private static final String HASHES_SUFFIX = "h";

  private final RowRule rule;
  private final String markColumnId;
  private final CatalogTable table;
  private final RowState state;
  private final @Nullable Cell mark;
  private final Set<Version> writesWithoutRule = new HashSet<>(0);

  /** That of the base, or of the insert that it repeats after a later migration's DELETE. */
  private final Version insertVersion;

  private @Nullable Version latestEarlier;

  /** Like {@link #latestEarlier}, without {@link #resultInputs}. */
  private Version latestChange = Version.ZERO;

  /** The earlier inputs that other rules have computed, by stored id. */
  private final Map<String, Cell> resultInputs = new LinkedHashMap<>(0);

  private boolean hasLaterInput;
  private int hash;

  /** {@code table} is the group's definition of the source, and {@code state} a visible row. */
  public RuleInputs(RowRule rule, String markColumnId, CatalogTable table, RowState state) {
    this(rule, markColumnId, table, state, rule.inputIds().values());
  }

  private RuleInputs(
      RowRule rule,
      String markColumnId,
      CatalogTable table,
      RowState state,
      Collection<String> inputIds) {
    this.rule = rule;
    this.markColumnId = markColumnId;
    this.table = table;
    this.state = state;
    mark = findMark(state, markColumnId);
    hash = rule.sql().hashCode();
    findWritesOfReplacedColumns();
    findInsertWithoutOutput();
    RetainedRow restored = isEarlier(state.base().version()) ? null : RetainedRow.find(state);
    insertVersion = restored == null ? state.base().version() : restored.baseVersion();
    if (hasEarlierInsert()) {
      addVersion(insertVersion);
    }
    for (String storedId : inputIds) {
      Cell cell = state.findVisibleCell(storedId);
      // Only an app that does not know the migration can write a column that the group has dropped.
      Cell sum = Increments.findSum(state, storedId);
      boolean isDropped = sum != null && table.findStoredColumn(storedId) == null;
      Version version =
          cell == null || cell.version().equals(state.base().version())
              ? insertVersion
              : cell.version();
      if (cell != null && MigrationStage.isResult(version) && isEarlier(version)) {
        resultInputs.put(storedId, new Cell(version, cell.value()));
        addEarlierVersion(version, MigrationStage.computeRunFingerprint(version));
      } else if (isEarlier(version) || !isDropped) {
        addVersion(version);
      }
      if (sum != null) {
        addSum(sum, isDropped);
      }
    }
  }

  /**
   * Returns only the inputs of the output {@code storedId} of an UPDATE. They have no valid salt.
   */
  public RuleInputs selectOutput(String storedId) {
    return rule.outputIds().size() == 1 ? this : selectInputs(rule.listInputsOf(storedId));
  }

  /** Returns only the inputs {@code storedIds}. They have no valid salt. */
  public RuleInputs selectInputs(Collection<String> storedIds) {
    return new RuleInputs(rule, markColumnId, table, state, storedIds);
  }

  /** Returns the mark of a visible row, or null. */
  public static @Nullable Cell findMark(RowState state, String markColumnId) {
    return state.isVisible() && state.cells().containsKey(markColumnId)
        ? state.findVisibleCell(markColumnId)
        : null;
  }

  /** Returns the keys of the rows that an INSERT has derived from the row with {@code mark}. */
  public static Set<ByteString> listTargetKeys(@Nullable Cell mark) {
    Set<ByteString> keys = new LinkedHashSet<>();
    if (mark != null && mark.value() instanceof ByteString bytes) {
      try {
        for (BinaryReader reader = new BinaryReader(bytes); reader.hasRemaining(); ) {
          ByteString key = reader.copyBytes();
          MalformedDataException.checkData(!RowKeys.decodeKey(key).isEmpty(), "empty key");
          keys.add(key);
        }
      } catch (MalformedDataException e) {
        return Set.of();
      }
    }
    return keys;
  }

  /**
   * Returns the bit by which an UPDATE's mark says that an edit has kept a result from being set.
   */
  public static long toOutputBit(RowRule rule, String storedId) {
    int index = new ArrayList<>(rule.outputIds().values()).indexOf(storedId);
    return index < Long.SIZE ? 1L << index : 0;
  }

  /** Returns whether the row has an earlier input from which its results do not derive. */
  public boolean isPending() {
    if (latestEarlier == null || mark == null) {
      return latestEarlier != null;
    }
    return hasLaterInput ? hasChangeAfter(mark.version()) : mark.version().salt() != getSalt();
  }

  /** Returns whether an earlier input follows {@code version}, except an unchanged result. */
  public boolean hasChangeAfter(Version version) {
    return latestChange.isAfter(version)
        || resultInputs.entrySet().stream()
            .anyMatch(input -> input.getValue().version().isAfter(version) && !isSeenByMark(input));
  }

  /** Returns the cells that mark the row as converted at {@code version}. */
  public Map<String, Cell> createMarkCells(Version version, @Nullable Object markValue) {
    Map<String, Cell> cells = new LinkedHashMap<>();
    cells.put(markColumnId, new Cell(version, markValue));
    // The hashes are read only if another input is later.
    if (!resultInputs.isEmpty() && rule.inputIds().size() > 1) {
      ByteString hashes =
          ByteString.copyFrom(
              resultInputs.entrySet().stream().map(RuleInputs::hashInput).collect(toList()));
      cells.put(markColumnId + HASHES_SUFFIX, new Cell(version, hashes));
    }
    return cells;
  }

  private boolean isSeenByMark(Map.Entry<String, Cell> input) {
    Cell cell = state.findVisibleCell(markColumnId + HASHES_SUFFIX);
    if (mark == null
        || cell == null
        || !cell.version().equals(mark.version())
        || !(cell.value() instanceof ByteString hashes)) {
      return false;
    }
    ByteString inputHash = hashInput(input);
    return IntStream.range(0, hashes.size() / Long.BYTES)
        .anyMatch(index -> hashes.substring(index * Long.BYTES).startsWith(inputHash));
  }

  private static ByteString hashInput(Map.Entry<String, Cell> input) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeText(input.getKey());
    writer.writeValue(input.getValue().value());
    return Hashes.computeHash("dundb/migration-input/1", writer.toByteString())
        .substring(0, Long.BYTES);
  }

  /** Returns whether the row still has all the values from which its results derive. */
  public boolean hasOnlyEarlierInputs() {
    return latestEarlier != null && !hasLaterInput;
  }

  public @Nullable Cell getMark() {
    return mark;
  }

  /** Returns the version of the latest earlier input. */
  public Version getBasis() {
    return latestEarlier == null ? state.base().version() : latestEarlier;
  }

  /**
   * Returns whether {@code result} is the copy of an earlier input that is newer than {@code edit}.
   */
  public boolean isNewerInput(@Nullable Object result, Version edit) {
    return rule.inputIds().values().stream()
        .map(state::findVisibleCell)
        .anyMatch(
            cell ->
                cell != null
                    && isEarlier(cell.version())
                    && cell.version().isAfter(edit)
                    && (rule.inputIds().size() == 1 || Objects.equals(cell.value(), result)));
  }

  /** Returns the version of new results, which also exceeds {@code held}. */
  public Version createVersion(Version held, MachineId author) {
    Version highest = findVersionToExceed(held);
    return (mark == null ? highest : Version.max(highest, mark.version()))
        .createNext(0, author, getSalt());
  }

  /**
   * Returns the cell that gives one output the value of {@code computed}, or null if {@code held}
   * can stay. It follows only that output's {@code own} inputs and {@code floor}, so that a late
   * input of another output does not make it replace a concurrent edit.
   */
  public @Nullable Cell createResult(
      RuleInputs own, @Nullable Cell held, Version floor, Cell computed) {
    if (isPending() && own.getBasis().equals(getBasis())) {
      return computed;
    }
    Version highest = floor;
    if (held != null && MigrationStage.isResult(held.version())) {
      if (MigrationStage.getStage(held.version()) == rule.stage()
          && held.version().isAfter(own.getBasis())
          && Objects.equals(held.value(), computed.value())) {
        return null;
      }
      highest = Version.max(floor, held.version());
    } else if (!isPending() && held != null) {
      return null;
    }
    return new Cell(own.createNextVersion(highest, computed.version()), computed.value());
  }

  /** Returns the first version like {@code model} after these inputs and {@code floor}. */
  public Version createNextVersion(Version floor, Version model) {
    return findVersionToExceed(floor).createNext(0, model.author(), model.salt());
  }

  private Version findVersionToExceed(Version held) {
    return Version.max(
        held, Version.max(getBasis(), Version.max(state.base().version(), state.base().floor())));
  }

  public boolean hasEarlierInsert() {
    return isEarlier(insertVersion);
  }

  public boolean isEarlier(Version version) {
    return MigrationStage.getStage(version) < rule.stage() || writesWithoutRule.contains(version);
  }

  /**
   * A device that has run another migration in place of this one writes with a stage that is not
   * lower. But only an app without this migration writes a column that it has replaced.
   */
  private void findWritesOfReplacedColumns() {
    boolean hasInsertedOutput =
        !Collections.disjoint(state.base().values().keySet(), rule.outputIds().values());
    for (String columnId : rule.outputIds().keySet()) {
      Cell cell =
          rule.replacesColumn(columnId)
              ? state.findVisibleCell(requireNonNull(rule.inputIds().get(columnId)))
              : null;
      if (cell != null
          && !isEarlier(cell.version())
          && !MigrationStage.isResult(cell.version())
          && !(hasInsertedOutput && cell.version().equals(state.base().version()))) {
        writesWithoutRule.add(cell.version());
      }
    }
  }

  /** An insert has every column of its device's table, so one without an output lacked the rule. */
  private void findInsertWithoutOutput() {
    Base base = state.base();
    if (rule.kind() == ParsedStatement.Kind.UPDATE
        && !isEarlier(base.version())
        && !MigrationStage.isResult(base.version())
        && rule.outputIds().values().stream()
            .anyMatch(
                storedId ->
                    table.findStoredColumn(storedId) != null
                        && state.findVisibleCell(storedId) == null)) {
      writesWithoutRule.add(base.version());
    }
  }

  private long getSalt() {
    return MigrationStage.addToSalt(rule.stage(), Integer.toUnsignedLong(hash));
  }

  private void addVersion(Version version) {
    if (isEarlier(version)) {
      latestChange = Version.max(latestChange, version);
      addEarlierVersion(version, MigrationStage.computeRunFingerprint(version));
    } else {
      hasLaterInput = true;
    }
  }

  private void addEarlierVersion(Version version, int fingerprint) {
    latestEarlier = latestEarlier == null ? version : Version.max(latestEarlier, version);
    hash = 31 * hash + fingerprint;
  }

  /** The version of {@code sum} is that of the latest increment of any column of the row. */
  private void addSum(Cell sum, boolean isDropped) {
    if (isDropped || isEarlier(sum.version())) {
      Version version = isEarlier(sum.version()) ? sum.version() : insertVersion;
      latestChange = Version.max(latestChange, version);
      addEarlierVersion(version, Objects.hashCode(sum.value()));
    } else {
      hasLaterInput = true;
    }
  }
}
