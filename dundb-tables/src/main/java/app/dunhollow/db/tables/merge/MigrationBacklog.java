package app.dunhollow.db.tables.merge;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.NamedMigrations;
import app.dunhollow.db.tables.schema.RowRule;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a named migration has yet to process on this device. It is stored with the merge
 * that finds them, so a restart loses none. See journal/named-migrations.md.
 */
public final class MigrationBacklog {

  /** A source row, with the rows that its replaced marks listed, by {@link RowRule#id}. */
  public record Entry(
      ByteString tableId, ByteString key, Map<ByteString, Set<ByteString>> formerTargetKeys) {}

  /**
   * A row that a migration's DELETE has changed, and that may have to be restored.
   *
   * @param key empty for all rows of the table that have no edit which the DELETE lacked
   * @param increments those that the merges of the row have held or discarded
   */
  public record DeletedRow(ByteString tableId, ByteString key, @Nullable Cell increments) {}

  private static final String SCAN_PREFIX = TableStore.BACKLOG_PREFIX + "scan:";
  private static final String ROW_PREFIX = TableStore.BACKLOG_PREFIX + "row:";
  private static final String DELETE_PREFIX = TableStore.BACKLOG_PREFIX + "delete:";

  private final TableStore store;
  private Runnable listener = () -> {};
  private long additionCount;

  MigrationBacklog(TableStore store) {
    this.store = store;
  }

  /** {@code newListener} runs inside a merge, and must arrange the processing. */
  public void setListener(Runnable newListener) {
    listener = newListener;
  }

  /** Returns a number that changes with each addition. */
  public long getAdditionCount() {
    return additionCount;
  }

  public boolean isEmpty() {
    return !store.getCatalog().getMigrations().hasRules()
        || listNames(TableStore.BACKLOG_PREFIX, 1).isEmpty();
  }

  public void clear() {
    listNames(TableStore.BACKLOG_PREFIX, Integer.MAX_VALUE).forEach(store::deleteProperty);
  }

  /** Schedules a scan of each table that has rows, and more rules than {@code previous} gave it. */
  public void addScans(NamedMigrations previous) {
    NamedMigrations migrations = store.getCatalog().getMigrations();
    if (migrations == previous) {
      return;
    }
    for (ByteString tableId : migrations.getSourceIds()) {
      if (!migrations.getRules(tableId).equals(previous.getRules(tableId))
          && !store.getRows(tableId).isEmpty()) {
        addProperty(SCAN_PREFIX + Bytes.encodeText(tableId), tableId);
      }
    }
  }

  /** Returns the observer of the changes of {@code tableId}, or null if no rule concerns them. */
  public @Nullable TableObserver findObserver(ByteString tableId) {
    NamedMigrations migrations = store.getCatalog().getMigrations();
    CatalogTable table =
        migrations.hasRules() ? store.getCatalog().getReplicated().findTableById(tableId) : null;
    return table == null || (migrations.getRules(tableId).isEmpty() && !migrations.hasDeletes())
        ? null
        : new TableObserver(migrations, table);
  }

  /** Removes and returns at most {@code maxCount} entries. */
  public List<Entry> takeEntries(int maxCount) {
    for (String name : listNames(SCAN_PREFIX, Integer.MAX_VALUE)) {
      ByteString tableId = takeProperty(name).readRemainder();
      TableObserver observer = findObserver(tableId);
      if (observer != null) {
        observer.listPendingKeys().forEach(key -> addEntry(tableId, key, Map.of()));
      }
    }
    List<Entry> entries = new ArrayList<>();
    for (String name : listNames(ROW_PREFIX, maxCount)) {
      entries.add(readEntry(takeProperty(name)));
    }
    return entries;
  }

  /** Removes and returns all deleted rows. */
  public List<DeletedRow> takeDeletedRows() {
    List<DeletedRow> rows = new ArrayList<>();
    for (String name : listNames(DELETE_PREFIX, Integer.MAX_VALUE)) {
      rows.add(readDeletedRow(takeProperty(name)));
    }
    return rows;
  }

  private static DeletedRow readDeletedRow(BinaryReader reader) {
    return new DeletedRow(
        reader.copyBytes(),
        reader.copyBytes(),
        reader.hasRemaining()
            ? new Cell(reader.readVersionWithAuthor(), reader.readValue())
            : null);
  }

  private void addEntry(
      ByteString tableId, ByteString key, Map<ByteString, Set<ByteString>> targetKeys) {
    String name = ROW_PREFIX + Bytes.encodeText(tableId.concat(key));
    Map<ByteString, Set<ByteString>> allKeys =
        store.readProperty(name) instanceof ByteString stored
            ? readEntry(new BinaryReader(stored)).formerTargetKeys()
            : new LinkedHashMap<>();
    targetKeys.forEach(
        (ruleId, keys) ->
            allKeys.computeIfAbsent(ruleId, id -> new LinkedHashSet<>()).addAll(keys));
    BinaryWriter writer = createWriter(tableId, key);
    allKeys.forEach(
        (ruleId, keys) -> {
          writer.writeBytes(ruleId);
          writer.writeNumber(keys.size());
          keys.forEach(writer::writeBytes);
        });
    addProperty(name, writer.takeBytes());
  }

  private static Entry readEntry(BinaryReader reader) {
    Entry entry = new Entry(reader.copyBytes(), reader.copyBytes(), new LinkedHashMap<>());
    while (reader.hasRemaining()) {
      Set<ByteString> keys = new LinkedHashSet<>();
      entry.formerTargetKeys().put(reader.copyBytes(), keys);
      for (int count = reader.readCount(); count > 0; count--) {
        keys.add(reader.copyBytes());
      }
    }
    return entry;
  }

  private static BinaryWriter createWriter(ByteString tableId, ByteString key) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeBytes(tableId);
    writer.writeBytes(key);
    return writer;
  }

  private void addProperty(String name, ByteString value) {
    store.writeProperty(name, value);
    reportAddition();
  }

  void reportAddition() {
    additionCount++;
    listener.run();
  }

  private BinaryReader takeProperty(String name) {
    ByteString value = (ByteString) requireNonNull(store.readProperty(name));
    store.deleteProperty(name);
    return new BinaryReader(value);
  }

  private List<String> listNames(String prefix, int maxCount) {
    List<String> names = new ArrayList<>();
    store
        .getConnection()
        .queryRows(
            "SELECT name FROM _dundb_properties WHERE name > ?1 AND name < ?1 || '~' LIMIT ?2",
            prefix,
            (long) maxCount)
        .forEach(row -> names.add((String) row.get(0)));
    return names;
  }

  /** Adds the changed rows of one table that need it to the backlog. It reads no row and no SQL. */
  public final class TableObserver {

    private final NamedMigrations migrations;
    private final CatalogTable table;

    /** The rules that have marks, by the column of those. */
    private final Map<String, RowRule> rules = new LinkedHashMap<>();

    private @Nullable Boolean awaitsScan;
    private boolean hasTableEntry;

    private TableObserver(NamedMigrations migrations, CatalogTable table) {
      this.migrations = migrations;
      this.table = table;
      for (RowRule rule : migrations.getRules(table.getId())) {
        if (rule.kind() != ParsedStatement.Kind.DELETE) {
          rules.put(rule.createMarkColumnId(), rule);
        }
      }
    }

    /** Call for each {@code change} of a row, which turns {@code before} into {@code after}. */
    public void observeChange(ByteString key, RowState before, RowState change, RowState after) {
      if (migrations.hasDeletes()) {
        observeDelete(key, before, change, after);
      }
      Map<ByteString, Set<ByteString>> formerKeys = new LinkedHashMap<>(0);
      rules.forEach(
          (markColumnId, rule) -> {
            Cell mark =
                RuleInputs.findMark(RetainedRow.getStateAt(after, rule.stage()), markColumnId);
            for (RowState state : List.of(before, change)) {
              Cell former = state.cells().get(markColumnId);
              if (former != null
                  && !rule.isDistinct()
                  && (mark == null
                      || MigrationStage.computeRunFingerprint(mark.version())
                          != MigrationStage.computeRunFingerprint(former.version()))) {
                formerKeys
                    .computeIfAbsent(rule.id(), id -> new LinkedHashSet<>())
                    .addAll(RuleInputs.listTargetKeys(former));
              }
            }
            // Of two concurrent totals, the merge can keep the one from the older inputs.
            if (rule.kind() == ParsedStatement.Kind.UPDATE
                && before.cells().containsKey(markColumnId)
                && Increments.affectsResults(change.cells().get(Increments.COLUMN_ID))) {
              formerKeys.putIfAbsent(rule.id(), new LinkedHashSet<>());
            }
          });
      if (!formerKeys.isEmpty() || (isPending(after) && !awaitsScan())) {
        addEntry(table.getId(), key, formerKeys);
      }
    }

    private void observeDelete(ByteString key, RowState before, RowState change, RowState after) {
      // A visible row is examined when it is restored, and when its increments are discarded.
      Cell increments = change.cells().get(Increments.COLUMN_ID);
      if (!(RetainedRow.isAffected(change)
          || (RetainedRow.isDerived(after.base().version())
              && (!after.isVisible()
                  || Increments.listTotals(increments).stream()
                      .anyMatch(total -> after.base().anchor().isAfter(total.anchor())))))) {
        return;
      }
      increments = Increments.mergeCells(increments, before.cells().get(Increments.COLUMN_ID));
      RetainedRow retained = RetainedRow.find(after);
      if (retained != null
          && (increments != null
              || after.isVisible()
              || after.cells().values().stream().anyMatch(retained::isUnseen))) {
        addDeletedRow(key, increments);
      } else if (!hasTableEntry) {
        // Only the restore of a parent can revert this change, so a large DELETE needs one entry.
        hasTableEntry = true;
        addDeletedRow(ByteString.EMPTY, null);
      }
    }

    private void addDeletedRow(ByteString key, @Nullable Cell increments) {
      String name = DELETE_PREFIX + Bytes.encodeText(table.getId().concat(key));
      if (store.readProperty(name) instanceof ByteString stored) {
        increments =
            Increments.mergeCells(
                increments, readDeletedRow(new BinaryReader(stored)).increments());
      }
      BinaryWriter writer = createWriter(table.getId(), key);
      if (increments != null) {
        writer.writeBytes(increments.version().author().bytes());
        writer.writeVersion(increments.version());
        writer.writeValue(increments.value());
      }
      addProperty(name, writer.takeBytes());
    }

    /**
     * Returns, by stored id, the inputs that this device has written to {@code before}, and whose
     * result an edit in {@code change} has replaced without having seen them.
     */
    Map<String, @Nullable Object> findUnseenInputs(
        RowState before,
        RowState change,
        RowState after,
        Causality causality,
        OwnAuthors ownAuthors) {
      Map<String, @Nullable Object> values = new HashMap<>(0);
      if (!before.isVisible() || !after.base().version().equals(before.base().version())) {
        return values;
      }
      rules.forEach(
          (markColumnId, rule) -> {
            if (rule.kind() != ParsedStatement.Kind.UPDATE) {
              return;
            }
            for (String outputId : rule.outputIds().values()) {
              Cell edit = change.cells().get(outputId);
              Cell result = before.cells().get(outputId);
              if (edit == null
                  || MigrationStage.isResult(edit.version())
                  || MigrationStage.getStage(edit.version()) < rule.stage()
                  || !edit.equals(after.cells().get(outputId))
                  || (result != null && !MigrationStage.isResult(result.version()))) {
                continue;
              }
              RuleInputs inputs = new RuleInputs(rule, markColumnId, table, after);
              Version basis = inputs.getBasis();
              if (ownAuthors.test(basis.author())
                  && edit.version().isAfter(basis)
                  && basis.equals(inputs.selectOutput(outputId).getBasis())
                  && (inputs.isPending()
                      || isUnseenRun(
                          result,
                          change.cells().get(markColumnId),
                          RuleInputs.toOutputBit(rule, outputId),
                          inputs,
                          causality))) {
                for (String inputId : rule.inputIds().values()) {
                  Optional.ofNullable(before.cells().get(inputId))
                      .filter(cell -> cell.version().equals(basis))
                      .ifPresent(cell -> values.put(inputId, cell.value()));
                }
              }
            }
          });
      return values;
    }

    /**
     * A commit names the run that it overwrites. A snapshot has the mark of its latest one, which
     * says whether the edit preceded it.
     */
    private static boolean isUnseenRun(
        @Nullable Cell result,
        @Nullable Cell incomingMark,
        long outputBit,
        RuleInputs inputs,
        Causality causality) {
      if (causality instanceof RowUpdate update) {
        return result != null
            && !update
                .overwritten()
                .contains(MigrationStage.computeRunFingerprint(result.version()));
      }
      Cell mark = inputs.getMark();
      return causality instanceof SnapshotCausality
          && mark != null
          && incomingMark != null
          && (mark.version().salt() != incomingMark.version().salt()
              || (incomingMark.value() instanceof Long skipped && (skipped & outputBit) != 0));
    }

    /** See {@link KeptResults#carryList}. */
    public void carryKeptResults(
        RowState held, Base base, Map<String, @Nullable Object> values, Map<String, Cell> cells) {
      for (RowRule rule : rules.values()) {
        if (rule.kind() == ParsedStatement.Kind.INSERT && !rule.isDistinct()) {
          KeptResults.carryList(rule, held, base, values, cells);
        }
      }
    }

    /** See {@link NamedMigrations#listCounterSources}. */
    public Set<String> listCounterSources(String storedId) {
      return migrations.listCounterSources(table.getId(), storedId);
    }

    private List<ByteString> listPendingKeys() {
      List<ByteString> keys = new ArrayList<>();
      store
          .getRows(table.getId())
          .scanStates(
              (key, state) -> {
                if (isPending(state)) {
                  keys.add(key);
                }
              });
      return keys;
    }

    private boolean isPending(RowState state) {
      for (Map.Entry<String, RowRule> rule : rules.entrySet()) {
        RowState source = RetainedRow.getStateAt(state, rule.getValue().stage());
        if (source.isVisible()
            && new RuleInputs(
                    rule.getValue(), rule.getKey(), table, table.getAliases().mergeValues(source))
                .isPending()) {
          return true;
        }
      }
      return false;
    }

    private boolean awaitsScan() {
      if (awaitsScan == null) {
        awaitsScan = store.readProperty(SCAN_PREFIX + Bytes.encodeText(table.getId())) != null;
      }
      return awaitsScan;
    }
  }
}
