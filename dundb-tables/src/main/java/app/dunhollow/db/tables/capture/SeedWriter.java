package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.MemoryBudget;
import app.dunhollow.db.tables.storage.StoredRow;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stores the rows of an INSERT as defaults, except those that were ever written or deleted. */
record SeedWriter(
    TableStore store, ChangeRecorder recorder, StatementRunner runner, VersionSource versions) {

  /** Returns the changes. The transaction has saved its {@code rowCount} earlier ones. */
  List<RowUpdate> seedRows(
      ParsedStatement statement, List<? extends @Nullable Object> parameters, long rowCount) {
    if (statement.kind() != ParsedStatement.Kind.INSERT) {
      throw new InvalidSqlException("A seed consists of INSERT statements only");
    }
    List<ChangeRecorder.Event> events = new ArrayList<>();
    long generatorState = store.getConnection().getKeyGeneratorState();
    CatalogTable table = store.getCatalog().getTable(statement.table());
    if (table.isLocal()) {
      throw new InvalidSqlException(
          "Local table " + table.getName() + " cannot be seeded; use INSERT OR IGNORE");
    }
    recorder.prepareTriggers(store, table).ensureSeedTrigger(table);
    TableStore.Savepoint trial = store.createSavepoint();
    try (MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation()) {
      recorder.recordStatement(
          ChangeRecorder.MODE_SEED,
          statement,
          events::add,
          () -> runner.runStatement(statement, parameters, memory, () -> markEvents(events)));
    } finally {
      trial.rollback();
    }
    if (store.getConnection().getKeyGeneratorState() != generatorState) {
      throw new InvalidSqlException(
          "A seed with uuid() or an assigned key would add new rows at every run; give each row a fixed primary key");
    }
    events.removeIf(event -> event.operation() != ChangeRecorder.INSERTED);
    Limits.checkLimit(
        "Changed row count of the transaction", rowCount + events.size(), Limits.MAX_COMMIT_ROWS);
    return store.runAtomically(() -> writeSeedRows(statement, table, events));
  }

  private List<RowUpdate> writeSeedRows(
      ParsedStatement statement, CatalogTable table, List<ChangeRecorder.Event> inserts) {
    Version version = versions.createVersion(Version.ZERO);
    List<RowUpdate> updates = new ArrayList<>();
    for (ChangeRecorder.Event event : inserts) {
      RowEvent row = RowEvent.parse(statement, table, event);
      ByteString key = row.key();
      TableRows rows = store.getRows(table.getId());
      if (rows.readState(key).isEmpty()) {
        Map<String, @Nullable Object> values = new HashMap<>();
        table
            .getStoredColumns()
            .forEach(column -> values.put(column.id(), row.values().get(values.size())));
        RowState state =
            new RowState(
                new Base(Base.Kind.SEED, Version.ZERO, version, Version.ZERO, values), Map.of());
        rows.writeRows(
            writer -> writer.writeRow(KeyedRow.fromEncodedKey(key, state), StoredRow.ABSENT));
        updates.add(new RowUpdate(table.getId(), key, state, Set.of()));
      }
    }
    return updates;
  }

  private static Runnable markEvents(List<ChangeRecorder.Event> events) {
    int eventCount = events.size();
    return () -> events.subList(eventCount, events.size()).clear();
  }
}
