package app.dunhollow.db.tables;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.capture.MigrationOutcome;
import app.dunhollow.db.tables.capture.MigrationStatement;
import app.dunhollow.db.tables.merge.CommitPayload;
import app.dunhollow.db.tables.merge.PayloadDecoder;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Tokenizer;
import app.dunhollow.db.tables.storage.SearchIndexes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** A database that commits each transaction and keeps the payloads for other devices. */
public final class TestDevice implements AutoCloseable {
  private static final GroupId GROUP_ID = new GroupId(Hashes.computeHash("test group"));

  /** Stands for the membership of the group. */
  private static final Set<MachineId> DEVICE_IDS = ConcurrentHashMap.newKeySet();

  private final Environment environment;
  private final Identity identity;
  public final MachineId id;
  public final Path file;
  public final GroupDatabase database;
  public final List<LocalTransaction.Output> commits = new ArrayList<>();
  private MachineId author;

  public TestDevice(Path directory, Environment environment) {
    this(directory, environment, Identity.generate(environment.random()));
  }

  private TestDevice(Path directory, Environment environment, Identity identity) {
    this.identity = identity;
    id = identity.getId();
    author = id;
    this.environment = environment;
    file = directory.resolve(id + ".db");
    database = new GroupDatabase(file, GROUP_ID, id, environment, changes -> {});
    DEVICE_IDS.add(id);
    database.setIdentities(List.of(identity), () -> DEVICE_IDS);
    // The ids of other tests must not decide the slot of this device's keys.
    database.getTableStore().getConnection().getKeyGenerator().setDevice(id, List::of);
  }

  /** Replaces the membership by {@code devices}, in the order of their admission. */
  void setAdmittedDevices(List<MachineId> devices) {
    database.setIdentities(List.of(identity), () -> devices);
  }

  /** Closes this device, and returns it as after a restart. */
  TestDevice reopen() {
    close();
    TestDevice device = new TestDevice(file.getParent(), environment, identity);
    device.commits.addAll(commits);
    return device;
  }

  /** Opens a copy of this device's files, with the same id. */
  TestDevice createClone(Path directory, Environment environment) throws IOException {
    for (String name : List.of(id + ".db", id + ".db-wal")) {
      Files.copy(file.resolveSibling(name), directory.resolve(name));
    }
    return openImage(directory, environment);
  }

  /** Opens the files in {@code directory}, which are a copy of this device's. */
  TestDevice openImage(Path directory, Environment environment) {
    return new TestDevice(directory, environment, identity);
  }

  /** Makes a new key the author of further commits, as after a restore. */
  void switchKey() {
    Identity newIdentity = Identity.generate(environment.random());
    MachineId newId = newIdentity.getId();
    author = newId;
    DEVICE_IDS.add(newId);
    database.setIdentities(List.of(identity, newIdentity), () -> DEVICE_IDS);
    database.setAuthor(newId, Set.of(id, newId)::contains);
  }

  MachineId getAuthor() {
    return author;
  }

  public void runTransaction(Consumer<LocalTransaction> body) {
    LocalTransaction transaction = database.beginTransaction();
    try {
      body.accept(transaction);
      Optional.ofNullable(transaction.finish()).ifPresent(commits::add);
      transaction.release();
    } finally {
      transaction.rollback();
    }
    database.commit(new TreeMap<>(Bytes.ORDER));
  }

  public void execute(String... statements) {
    runTransaction(
        transaction ->
            List.of(statements)
                .forEach(sql -> transaction.execute(database.parseStatement(sql), List.of())));
  }

  /** Runs the statements of {@code script} as a named migration; returns false if it had run. */
  public boolean migrate(String name, String script) {
    List<MigrationStatement> statements = new ArrayList<>();
    Tokenizer.splitScript(script)
        .forEach(sql -> statements.add(new MigrationStatement(sql, List.of())));
    AtomicReference<MigrationOutcome> outcome = new AtomicReference<>();
    runTransaction(transaction -> outcome.set(transaction.runMigration(name, statements)));
    return outcome.get() != MigrationOutcome.SKIPPED;
  }

  /** Does what the client does after a merge. Returns whether that made a commit. */
  public boolean migrateLateRows() {
    int commitCount = commits.size();
    if (!database.getMigrationBacklog().isEmpty()) {
      runTransaction(transaction -> transaction.migrateLateRows(Integer.MAX_VALUE));
    }
    return commits.size() > commitCount;
  }

  public void receiveFrom(TestDevice author) {
    for (LocalTransaction.Output commit : author.commits) {
      commit.precedingPayloads().forEach(payload -> database.applyCommit(author.id, payload, true));
      database.applyCommit(author.id, commit.payload(), commit.needsAdmin());
    }
    database.commit(new TreeMap<>(Bytes.ORDER));
  }

  public CommitPayload decodeLastCommit() {
    return PayloadDecoder.decodePayload(commits.get(commits.size() - 1).payload(), id);
  }

  /** Returns the version of the first row in the last commit. */
  public Version getLastRowVersion() {
    return decodeLastCommit().rows().iterator().next().change().getHighestVersion();
  }

  /** Returns the rows of {@code sql} as text. */
  public String query(String sql) {
    try {
      return Arrays.deepToString(
          StatementResult.readFrom(database.openCursor(sql, List.of()), false).rows().toArray());
    } catch (InvalidSqlException e) {
      database.buildSearchIndex(SearchIndexes.getMissingIndex(database.getCatalog(), e).name());
      database.commit(new TreeMap<>(Bytes.ORDER));
      return query(sql);
    }
  }

  /** Returns the schema, and every value of every table with its type. */
  public List<String> dumpDatabase() {
    List<String> lines = database.getCatalog().toSql();
    lines.add(
        query("SELECT name FROM sqlite_master WHERE type <> 'table' AND sql NOT NULL ORDER BY 1"));
    for (CatalogTable table : database.getCatalog().getVisibleTables()) {
      String types =
          Names.joinSql(
              table.getDefinition().columns(),
              ", ",
              column -> "typeof(" + Names.quote(column.id()) + ")");
      lines.add(
          query(
              "SELECT *, "
                  + types
                  + " FROM "
                  + Names.quote(table.getName())
                  + " ORDER BY "
                  + Names.quoteAll(table.getDefinition().keyIds())));
    }
    return lines;
  }

  @Override
  public void close() {
    database.close();
  }
}
