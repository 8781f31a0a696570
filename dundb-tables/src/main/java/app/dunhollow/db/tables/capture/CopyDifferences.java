package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes the changes that make a rebuilt table equal to its copy. Each gets the lowest possible
 * version, so that a value which a migration has computed loses to a member's concurrent edit.
 */
final class CopyDifferences {
  /**
   * By column id, the dropped columns whose updates its value replaces in the order of versions.
   */
  private final Map<String, Set<String>> droppedInputs;

  private final SqlConnection connection;
  private final UnaryOperator<Version> createSuccessor;
  private final int stage;
  private final TableRows rows;
  private final CatalogTable table;
  private final CatalogTable copy;

  CopyDifferences(
      TableStore store,
      VersionSource versions,
      ByteString tableId,
      CatalogTable copy,
      Map<String, Set<String>> droppedInputs) {
    this.droppedInputs = droppedInputs;
    this.copy = copy;
    connection = store.getConnection();
    createSuccessor = versions.createSuccessorSource();
    stage = versions.getStage();
    rows = store.getRows(tableId);
    table = requireNonNull(rows.getTable());
  }

  List<RowUpdate> listUpdates() {
    List<RowUpdate> updates = new ArrayList<>();
    String valuesSql =
        Names.joinSql(
            copy.getValueColumns(),
            "",
            column -> String.format(", a.%1$s, b.%1$s", Names.quote(column.id())));
    scanPairs(
        copy,
        table,
        valuesSql,
        "1",
        (key, values) -> Optional.ofNullable(compareRow(key, values)).ifPresent(updates::add));
    scanPairs(
        table,
        copy,
        "",
        "b." + copy.getRowNumberColumn() + " ISNULL",
        (key, values) -> {
          RowState held = rows.readState(key);
          updates.add(
              MigrationStage.isStep(stage)
                  ? RowUpdate.forChange(
                      table.getId(), key, held, RetainedRow.createDelete(held, stage))
                  : replaceRow(
                      key, held, Base.forDelete(createSuccessor.apply(held.getHighestVersion()))));
        });
    return updates;
  }

  /**
   * Visits each key of {@code left}, as {@code a}, beside its row in {@code right}, as {@code b}.
   */
  private void scanPairs(
      CatalogTable left,
      CatalogTable right,
      String valuesSql,
      String condition,
      BiConsumer<ByteString, List<@Nullable Object>> visitor) {
    List<String> keyIds = table.getDefinition().keyIds();
    String sql =
        String.format(
            "SELECT %s%s FROM %s AS a LEFT JOIN %s AS b ON %s WHERE %s",
            Names.joinSql(keyIds, ", ", id -> "a." + Names.quote(id)),
            valuesSql,
            Names.quote(left.getName()),
            Names.quote(right.getName()),
            Names.joinSql(keyIds, " AND ", id -> String.format("a.%1$s = b.%1$s", Names.quote(id))),
            condition);
    try (RowCursor cursor = connection.query(sql)) {
      for (@Nullable Object[] row = cursor.readValues(); row != null; row = cursor.readValues()) {
        List<Object> key = new ArrayList<>();
        while (key.size() < keyIds.size()) {
          key.add(requireNonNull(row[key.size()]));
        }
        visitor.accept(RowKeys.encodeKey(key), Arrays.asList(row).subList(key.size(), row.length));
      }
    }
  }

  /**
   * {@code pairs} has the copy's and the table's value of each column. Returns null if all are
   * equal.
   */
  private @Nullable RowUpdate compareRow(ByteString key, List<@Nullable Object> pairs) {
    RowState held = rows.readState(key);
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    List<String> changedIds = new ArrayList<>();
    for (Column column : copy.getValueColumns()) {
      int index = 2 * values.size();
      values.put(table.getStoredId(column), pairs.get(index));
      // A result that equals the default must still replace another run's result of an older input.
      if (!Objects.equals(pairs.get(index), pairs.get(index + 1))
          || !Collections.disjoint(
              requireNonNull(droppedInputs.get(column.id())), held.cells().keySet())) {
        changedIds.add(column.id());
      }
    }
    if (!held.isVisible()) {
      return replaceRow(
          key, held, Base.forInsert(createSuccessor.apply(held.getHighestVersion()), values));
    }
    Base base = replaceSeed(held, values, changedIds);
    Map<String, Cell> cells = new HashMap<>();
    for (String changedId : changedIds) {
      // Only the columns that a CHECK connects must win or lose together.
      List<String> connectedIds = new ArrayList<>(List.of(changedId));
      table.addConnectedColumns(connectedIds);
      connectedIds.replaceAll(table.getColumnHistory()::getStoredId);
      List<String> replacedIds = new ArrayList<>(connectedIds);
      if (connectedIds.size() == 1) {
        replacedIds.addAll(requireNonNull(droppedInputs.get(changedId)));
      }
      Version version =
          createSuccessor.apply(
              table.getAliases().mergeValues(held).getVersionToExceed(replacedIds));
      connectedIds.forEach(
          id -> cells.put(id, new Cell(version, Increments.subtractSum(held, id, values.get(id)))));
    }
    table.getAliases().addAliasCells(cells);
    RowState change = new RowState(base, cells);
    return change.isEmpty() ? null : RowUpdate.forChange(table.getId(), key, held, change);
  }

  /**
   * Returns a seed with those changed {@code values} that replace a seed's, and removes them from
   * {@code changedIds}. As updates, they would hide the values of a concurrent insert-if-absent.
   * Returns {@link Base#NONE} if there are none.
   */
  private Base replaceSeed(
      RowState held, Map<String, @Nullable Object> values, List<String> changedIds) {
    Base seed = held.base();
    Version former = seed.version();
    if (seed.kind() != Base.Kind.SEED || former.timestamp() - 2 < seed.floor().timestamp()) {
      return Base.NONE;
    }
    Map<String, @Nullable Object> seeded = new HashMap<>(seed.values());
    boolean isChanged = false;
    for (String changedId : List.copyOf(changedIds)) {
      String storedId = table.getColumnHistory().getStoredId(changedId);
      List<String> inputIds = new ArrayList<>(List.of(changedId));
      table.addConnectedColumns(inputIds);
      inputIds.replaceAll(table.getColumnHistory()::getStoredId);
      inputIds.addAll(requireNonNull(droppedInputs.get(changedId)));
      if (Collections.disjoint(inputIds, held.cells().keySet())) {
        seeded.put(storedId, Increments.subtractSum(held, storedId, values.get(storedId)));
        changedIds.remove(changedId);
        isChanged = true;
      }
    }
    // The earlier of two seeds wins.
    Version earlier =
        createSuccessor.apply(
            new Version(former.timestamp() - 2, BigInteger.ZERO, former.author(), 0));
    return isChanged
        ? new Base(seed.kind(), seed.anchor(), earlier, seed.floor(), seeded)
        : Base.NONE;
  }

  private RowUpdate replaceRow(ByteString key, RowState held, Base base) {
    return RowUpdate.forChange(table.getId(), key, held, new RowState(base, Map.of()));
  }
}
