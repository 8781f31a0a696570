package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.internal.engine.CommitReceipt;
import app.dunhollow.db.internal.engine.EngineListener;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The production tables and replica of one process of a device. */
final class DeviceDatabase {
  private final Machine machine;
  private final GroupId groupId;
  private final Path file;
  private final GroupEngine engine;
  private final GroupDatabase database;

  DeviceDatabase(
      Machine machine,
      GroupId groupId,
      Path file,
      UnaryOperator<GroupStore> wrapStore,
      UnaryOperator<ReplicatedState> wrapTables,
      Runnable statusHandler) {
    this.machine = machine;
    this.groupId = groupId;
    this.file = file;
    AtomicReference<GroupStore> innerStore = new AtomicReference<>();
    UnaryOperator<GroupStore> captureAndWrap =
        store -> {
          innerStore.set(store);
          return wrapStore.apply(store);
        };
    engine =
        new GroupEngine(
            machine,
            groupId,
            file,
            captureAndWrap,
            wrapTables,
            new EngineListener(statusHandler, event -> {}));
    database = (GroupDatabase) requireNonNull(innerStore.get());
  }

  GroupEngine getEngine() {
    return engine;
  }

  GroupStore getStore() {
    return database;
  }

  /** Runs one transaction. {@code outcomeHandler} gets its receipt, or else its failure. */
  void runWrite(List<String> statements, BiConsumer<CommitReceipt, Throwable> outcomeHandler) {
    CompletableFuture<CommitReceipt> outcome;
    try {
      outcome =
          engine.runTransaction(null, transaction -> statements.forEach(transaction::execute));
    } catch (DunDbException e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    var unused = outcome.whenComplete(outcomeHandler);
  }

  /** Reads every table with SQL, as an application would. */
  DeviceView readView() {
    BitSet writes = new BitSet();
    Map<String, Map<Long, Map<String, Long>>> tables = new TreeMap<>();
    for (CatalogTable table : database.getCatalog().getVisibleTables()) {
      if (table.getName().equals(Schema.WRITES)) {
        readRows("SELECT id FROM writes").keySet().forEach(number -> writes.set(number.intValue()));
      } else if (!table.getName().startsWith(NamedMigrationCheck.TABLE_PREFIX)
          && !table.getName().equals(PhotoWorkload.TABLE)) {
        tables.put(table.getName(), readRows("SELECT * FROM " + Names.quote(table.getName())));
      }
    }
    return new DeviceView(writes, tables);
  }

  /** Returns the {@link MigratedTable} as the next transaction will see it. */
  Optional<CatalogTable> findMigratedTable() {
    return database.getUncommittedCatalog().getVisibleTables().stream()
        .filter(table -> table.getName().startsWith(MigratedTable.NAME_PREFIX))
        .findFirst();
  }

  boolean hasTable(String name) {
    return database.getCatalog().getVisibleTables().stream()
        .anyMatch(table -> table.getName().equals(name));
  }

  /** Returns the first value of the first row of {@code sql}. */
  String queryText(String sql) {
    return String.valueOf(runQuery(sql).rows().get(0)[0]);
  }

  boolean hasErasedItemKey() {
    CatalogTable table = database.getCatalog().findTable(Schema.ITEMS);
    return table != null && database.getTableStore().getRows(table.getId()).hasErasedKeys();
  }

  boolean hasItemColumn(String column) {
    return runQuery("SELECT * FROM items").columns().contains(column);
  }

  /** Returns the hashes of this device's latest commits, as a restart would find them. */
  List<ByteString> readOwnCommitTips() {
    return new ReplicaState(machine, groupId, database, database)
        .getAncestry().getTips(new ChainId(machine.identity().getId(), false)).stream()
            .map(EntryId::hash)
            .toList();
  }

  boolean hasUnappliedItems() {
    List<ByteString> keyIds = new ArrayList<>();
    new RecordStore(database).scanBytes(RecordType.UNAPPLIED, 0, (key, keyId) -> keyIds.add(keyId));
    return !keyIds.isEmpty();
  }

  /** Runs {@code sql} on another connection, as a disk fault, and returns its changed row count. */
  long changeFile(String sql) {
    // A transaction that the writer keeps open across this change could not write afterward.
    database.commit(new TreeMap<>(Bytes.ORDER));
    try (SqlConnection connection = new SqlConnection(file, false, machine.environment())) {
      connection.execute(sql);
      connection.commit();
      return (Long) requireNonNull(connection.queryValue("SELECT changes()"));
    } finally {
      // Ends the outdated read transaction of the writer.
      database.beginTransaction().rollback();
    }
  }

  /** Encodes a snapshot, and discards it. */
  void encodeSnapshot() {
    try (SnapshotSource source = database.openSnapshot()) {
      source.writeChunks(chunk -> {});
    }
  }

  /** Closes the file without a commit, as a crash does. */
  void close() {
    database.close();
  }

  private Map<Long, Map<String, Long>> readRows(String sql) {
    StatementResult result = runQuery(sql);
    Map<Long, Map<String, Long>> rows = new TreeMap<>();
    for (@Nullable Object[] values : result.rows()) {
      Map<String, Long> cells = new TreeMap<>();
      for (int index = 0; index < values.length; index++) {
        if (values[index] != null && !result.columns().get(index).equals(Schema.KEY_TEXT_COLUMN)) {
          cells.put(result.columns().get(index), (Long) values[index]);
        }
      }
      rows.put(cells.remove("id"), cells);
    }
    return rows;
  }

  private StatementResult runQuery(String sql) {
    return StatementResult.readFrom(database.openCursor(sql, List.of()), false);
  }
}
