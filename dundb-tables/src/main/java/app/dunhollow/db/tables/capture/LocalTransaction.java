package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.ChangedRows;
import app.dunhollow.db.tables.merge.CommitPayload;
import app.dunhollow.db.tables.merge.DropRetention;
import app.dunhollow.db.tables.merge.EqualWrites;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.PayloadEncoder;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.merge.TombstoneScan;
import app.dunhollow.db.tables.position.PositionGenerator;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.schema.TableCopy;
import app.dunhollow.db.tables.sql.Parameters;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.storage.MemoryBudget;
import app.dunhollow.db.tables.storage.SearchIndexes;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.StoredRow;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A local transaction: a savepoint inside the store's open SQLite transaction. It ends with {@link
 * #finish} and then {@link #release}, or with {@link #rollback} at any time before the release. A
 * statement that throws has no effect.
 */
public final class LocalTransaction {
  /**
   * The commit of a finished transaction.
   *
   * @param needsAdmin whether only an admin may commit it
   * @param precedingPayloads the payloads that must precede {@code payload} in the log: the marks
   *     of large dropped or converted tables, or the first parts of a large migration
   */
  public record Output(
      ByteString payload, boolean needsAdmin, List<ByteString> precedingPayloads) {}

  private final TableStore store;
  private final SqlConnection connection;
  private final ChangeRecorder recorder;
  private final VersionSource versions;
  private final Merger merger;
  private final TableStore.Savepoint savepoint;
  private final PendingChanges pendingChanges = new PendingChanges();

  private final PayloadEncoder encoder;
  private final ChangedRows changedRows = new ChangedRows();
  private final PendingCopies copies;
  private final PendingSchema schema;
  private final MigrationNames migrationNames;
  private final ReferenceChecks references;
  private final StatementRunner runner;
  private final SavepointStack savepoints;
  private final TransactionReplay replay;
  private final EqualWrites equalWrites;
  private final PendingMigration migration;
  private List<ByteString> insertedKeys = List.of();
  private List<Column> insertedKeyColumns = List.of();
  private @Nullable String groupName;
  private boolean ended;

  public LocalTransaction(
      TableStore store, ChangeRecorder recorder, VersionSource versions, Merger merger) {
    this.store = store;
    this.connection = store.getConnection();
    this.recorder = recorder;
    this.versions = versions;
    this.merger = merger;
    encoder = new PayloadEncoder(versions.getAuthor());
    equalWrites = new EqualWrites(connection);
    copies = new PendingCopies(store, this::addRow);

    references = new ReferenceChecks(connection);
    runner = new StatementRunner(store, recorder, pendingChanges, references);
    savepoints = new SavepointStack(store, this::markState);
    schema =
        new PendingSchema(
            store, versions, merger, copies, references, savepoints, this::savePendingRows);
    migrationNames = new MigrationNames(store, savepoints, copies, schema);
    replay =
        new TransactionReplay(
            connection, savepoints, copies, this::hasOpenChoices, () -> insertedKeys);
    migration = new PendingMigration(store, versions, merger, schema, encoder, changedRows);
    migration.updateStage();
    merger.applyDrops();
    connection.getLastInsert().setKey(null);
    store.prepareForLocalWrites();
    savepoint = store.createOutermostSavepoint();
  }

  public SavepointStack getSavepoints() {
    return savepoints;
  }

  /**
   * Returns the primary keys of the rows that the latest statement inserted or, as an upsert,
   * updated. The result has no columns unless that statement was an INSERT.
   */
  public StatementResult getInsertedKeys() {
    List<@Nullable Object[]> keys = new ArrayList<>();
    for (ByteString key : insertedKeys) {
      keys.add(RowKeys.decodeKey(key).stream().map(Values::toJdbc).toArray());
    }
    List<String> names = new ArrayList<>();
    insertedKeyColumns.forEach(column -> names.add(column.name()));
    return new StatementResult(names, keys, 0);
  }

  /**
   * Call when the application reads {@code key} of {@link #getInsertedKeys}, which then cannot
   * change.
   */
  public void markKeyRead(long key) {
    replay.markKeyRead(key);
  }

  /** Returns this transaction's {@code last_insert_rowid()}, or null if it has none. */
  public @Nullable Long getLastInsertKey() {
    return connection.getLastInsert().getKey();
  }

  /** Runs one query, row change or schema change. */
  public StatementResult execute(
      ParsedStatement statement, List<? extends @Nullable Object> parameters) {
    try (MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation()) {
      return execute(statement, parameters, memory);
    }
  }

  /** Runs one statement, whose result counts toward {@code memory}. */
  public StatementResult execute(
      ParsedStatement statement,
      List<? extends @Nullable Object> parameters,
      MemoryBudget.Reservation memory) {
    if (copies.fillsNewTable(statement)
        || schema.hasOpenChoices()
        || migrationNames.isAmbiguous(statement)) {
      replay.startRecording();
    }
    List<? extends @Nullable Object> values = replay.retainParameters(parameters);
    return replay.runStatement(
        statement.sql().length() + Values.estimateSize(values),
        memory,
        resultMemory -> {
          schema.runDeferredDrops(statement);
          return migrationNames.runStatement(
              statement, resolved -> runStatement(resolved, values, resultMemory));
        });
  }

  private StatementResult runStatement(
      ParsedStatement statement,
      List<? extends @Nullable Object> parameters,
      MemoryBudget.Reservation memory) {
    insertedKeyColumns = List.of();
    insertedKeys = List.of();
    if (statement.kind() != ParsedStatement.Kind.SCHEMA_CHANGE && !migration.isRunning()) {
      schema.recordStatement(statement);
    }
    if (statement.isQuery()) {
      return runner.runStatement(statement, parameters, memory, () -> () -> {});
    }
    if (statement.kind() != ParsedStatement.Kind.SCHEMA_CHANGE) {
      if (store.getCatalog().findDefinition(statement.table())
          instanceof Definition.SearchIndex index) {
        SearchIndexes.checkRedundantWrite(index, statement);
        return StatementResult.EMPTY;
      }
      schema.prepareForInsert(statement);
      TableCopy copy = copies.parseCopy(statement);
      try {
        StatementResult result =
            copy == null
                ? changeRows(statement, parameters, memory)
                : copyRows(copy, parameters, memory);
        copies.recordWrite(statement);
        return result;
      } catch (ConstraintViolationException e) {
        copies
            .getOmittedKeys()
            .retryWithSourceKeys(
                e, copy != null && copy.assignsKeys() ? copies.getChoices() : null);
        throw e;
      }
    }
    SchemaStatement schemaStatement = SchemaStatement.parse(statement.sql());
    if (!parameters.isEmpty()) {
      throw new InvalidRequestException("A schema statement takes no parameters");
    }
    schema.changeSchema(schemaStatement);
    return StatementResult.EMPTY;
  }

  /** See {@link PendingMigration#runMigration}. It must be the transaction's only call. */
  public MigrationOutcome runMigration(String name, List<MigrationStatement> statements) {
    return migration.runMigration(
        name,
        statements,
        statement -> {
          if (statement.kind() != ParsedStatement.Kind.DELETE) {
            execute(statement, List.of());
            savePendingRows();
            return List.of();
          }
          TableStore.Savepoint trial = store.createSavepoint();
          try {
            execute(statement, List.of());
          } finally {
            trial.rollback();
          }
          return pendingChanges.takeRetainingChanges(store, versions.getStage());
        });
  }

  /** Applies the named migrations to about {@code maxRowCount} rows that have arrived late. */
  public void migrateLateRows(int maxRowCount) {
    migration.migrateRows(maxRowCount);
  }

  /** Adds {@code rows} to a table of a new group. After an exception, roll back. */
  public void importRows(ImportedRows rows) {
    schema.importRows(rows);
  }

  /** Declares the schema of this device's app version by its CREATE {@code statements}. */
  public void ensureSchema(List<String> statements) {
    ensureSchema(statements, SchemaScope.GROUP_AND_DEVICE);
  }

  public void ensureSchema(List<String> statements, SchemaScope scope) {
    checkStatementCount(statements);
    List<String> declarations = List.copyOf(statements);
    replay.runAction(
        Values.estimateSize(declarations),
        () -> {
          schema.runDeferredDrops(null);
          savepoints.runLocatingFailure(declarations, part -> declareSchema(part, scope));
          migrationNames.forgetRemoval();
        });
    if (scope != SchemaScope.GROUP) {
      store.markSchemaDeclared();
    }
  }

  /**
   * Removes the declarations that revert a migration, unless the app has made them since its start.
   * Call before the writes of a tool that runs only the migrations that the group has not recorded.
   */
  public void useGroupNames() {
    replay.runAction(0, migrationNames::useGroupNames);
  }

  /**
   * Call if the app derives its statements from the declared columns. Refuses a change of names.
   */
  public void keepDeclaredNames() {
    migrationNames.keepDeclaredNames();
  }

  private void declareSchema(List<String> statements, SchemaScope scope) {
    List<Definition> definitions = new ArrayList<>();
    LocalSchemaEditor localEditor = new LocalSchemaEditor(store);
    List<Definition> localDefinitions = localEditor.splitSchema(statements, definitions::add);
    schema.editSchema(
        editor -> {
          editor.ensureSchema(definitions, scope);
          localEditor.ensureDefinitions(localDefinitions);
        });
  }

  /** Adds the parts of an imported schema that exceed the limits of one {@link #ensureSchema}. */
  public void importDefinitions(List<String> statements) {
    checkStatementCount(statements);
    List<Definition> definitions = new ArrayList<>();
    statements.forEach(sql -> definitions.add(SchemaStatement.parseDefinition(sql)));
    schema.editSchema(editor -> editor.importDefinitions(definitions));
  }

  /** Adds the rows of an INSERT as defaults, except those that were ever written or deleted. */
  public void seed(ParsedStatement statement, List<? extends @Nullable Object> parameters) {
    List<? extends @Nullable Object> values = replay.retainParameters(parameters);
    replay.runAction(
        statement.sql().length() + Values.estimateSize(values),
        () -> {
          savePendingRows();
          new SeedWriter(store, recorder, runner, versions)
              .seedRows(statement, values, encoder.getRowCount())
              .forEach(this::addSeedRow);
        });
  }

  /** Deletes a batch of the dropped rows of {@code tableId}, whose {@code retention} has ended. */
  public void purgeDroppedRows(DropRetention retention, ByteString tableId) {
    savePendingRows();
    List<KeyedRow> rows = retention.takeExpiredRows(tableId);
    Version highest =
        rows.stream()
            .map(row -> row.state().getHighestVersion())
            .reduce(Version.ZERO, Version::max);
    // The rows that a migration has derived from these must stay.
    versions.setStage(
        MigrationStage.forApp(store.getCatalog().getMigrations().getHighestOrdinal()));
    RowState tombstone = new RowState(Base.forDelete(versions.createVersion(highest)), Map.of());
    store
        .getRows(tableId)
        .writeRows(
            writer ->
                rows.forEach(
                    row ->
                        writer.writeRow(
                            row.withState(tombstone), new StoredRow(row.state(), null))));
    for (KeyedRow row : rows) {
      addRow(RowUpdate.forChange(tableId, row.key(), row.state(), tombstone));
    }
  }

  /** Replaces the next keys of {@code scan} by their hashes. It needs feature level 2. */
  public void eraseKeys(TombstoneScan scan) {
    savePendingRows();
    TombstoneScan.Batch batch = scan.readBatch(store);
    merger.eraseKeys(batch.tableId(), batch.tombstones(), encoder);
  }

  /** Adds the increments that a clone of this process has displaced. */
  public void correctCounters() {
    List<RowUpdate> rows = versions.getSessions().listCorrections(store, versions::createVersion);
    merger.mergeUpdates(rows);
    rows.forEach(this::addRow);
  }

  /** Sets the name of a new group, in the founder's first transaction. */
  public void setGroupName(String name) {
    groupName = (String) requireNonNull(Parameters.toValue(name));
    merger.mergeGroupName(name);
  }

  /** Returns the payload, or null if nothing changed. After an exception, roll back. */
  public @Nullable Output finish() {
    replay.runAction(0, schema::finishRebuilds);
    savepoints.releaseAll();
    migrationNames.checkRemoval();
    references.checkDroppedParents(store.getCatalog());
    references.runDeferredChecks();
    savePendingRows();
    copies.flushRows();
    migration.migrateOwnRows();
    store.updateDroppedTables();
    store.getConnection().getKeyGenerator().saveOffset(store);
    encoder.getTableIds().forEach(schema::publishLocalColumns);

    List<SchemaChange> schemaChanges = schema.getChanges();
    if (groupName == null && schemaChanges.isEmpty() && encoder.getRowCount() == 0) {
      return null;
    }
    SchemaDependencies dependencies = new SchemaDependencies(store, versions.getAuthor());
    encoder.getTableIds().forEach(dependencies::addTable);
    schemaChanges.forEach(
        change -> dependencies.addTable(change.resolveTableId(store.getGroupId())));
    encoder.setDependencies(dependencies.getChanges());
    ByteString payload = encoder.finishPayload(groupName, schemaChanges);
    store.getManifests().addManifest(encoder.getManifest());
    List<ByteString> payloads = new ArrayList<>(schema.getPrecedingPayloads());
    payloads.add(payload);
    payloads.addAll(migration.finishPayloads());
    ByteString last = payloads.remove(payloads.size() - 1);
    return new Output(last, CommitPayload.needsAdmin(groupName, schemaChanges), payloads);
  }

  /** Makes this device's first update of a row repeat it, if its insert's author is included. */
  public void setRepeatedAuthors(Predicate<MachineId> includesAuthor) {
    pendingChanges.setRepeatedAuthors(includesAuthor);
  }

  /** Returns the other authors of the inserts whose rows this transaction has updated. */
  public Set<MachineId> getUpdatedAuthors() {
    return pendingChanges.getUpdatedAuthors();
  }

  /** After {@link #finish}: returns the attachments whose references this transaction writes. */
  public Set<AttachmentId> listAttachments() {
    return encoder.listAttachments(store.getGroupId());
  }

  /** Returns whether a new definition calls a function that feature level 1 lacks. */
  public boolean definesPositionCall() {
    return schema.getChanges().stream()
        .anyMatch(
            change ->
                StatementNames.containsAny(
                    change.definition().toSql(), Set.of(PositionGenerator.FUNCTION_NAME)));
  }

  /** See {@link PendingSchema#preemptsMigration}. Call after {@link #finish}. */
  public boolean preemptsMigration() {
    return schema.preemptsMigration();
  }

  /** Keeps the changes for the store's next commit, once the payload is in the log. */
  public void release() {
    ended = true;
    pendingChanges.releaseMemory();
    savepoint.release();
    merger.addLocalChanges(changedRows, pendingChanges.isLarge());
  }

  /** Discards the changes. No effect after {@link #release}. */
  public void rollback() {
    if (!ended) {
      ended = true;
      pendingChanges.releaseMemory();
      savepoint.rollback();
    }
  }

  /** Returns an action that restores all that this transaction now holds outside of SQLite. */
  private Runnable markState() {

    List<Runnable> parts =
        List.of(
            pendingChanges.markState(),
            encoder.markState(),
            changedRows.markState(),
            copies.markState(),
            schema.markState(),
            migrationNames.markState(),
            references.markState());
    return () -> parts.forEach(Runnable::run);
  }

  private boolean hasOpenChoices() {
    return copies.getOmittedKeys().hasNewKeys()
        || schema.hasOpenChoices()
        || migrationNames.hasOpenChoices();
  }

  private void addSeedRow(RowUpdate row) {
    copies.addRow(row);
    Optional.ofNullable(merger.getMigrationBacklog().findObserver(row.tableId()))
        .ifPresent(
            observer ->
                observer.observeChange(row.key(), RowState.EMPTY, row.change(), row.change()));
  }

  private void addRow(RowUpdate row) {
    changedRows.addRow(row.tableId(), row.key());
    connection.getWriteTracker().addRow(row.tableId(), row.key());
    if (!CatalogTable.isLocalId(row.tableId())) {
      encoder.addRow(equalWrites.replaceWrites(row));
    }
  }

  private StatementResult changeRows(
      ParsedStatement statement,
      List<? extends @Nullable Object> parameters,
      MemoryBudget.Reservation memory) {
    CatalogTable table = store.getCatalog().getTable(statement.table());
    CaptureTriggers triggers = recorder.prepareTriggers(store, table);
    triggers.checkStatement(statement, table);
    Supplier<StatementResult> write =
        () -> {
          StatementResult result =
              recorder.recordStatement(
                  migration.isRunning() ? ChangeRecorder.MODE_MIGRATION : ChangeRecorder.MODE_WRITE,
                  statement,
                  event -> stageEvent(recorder.getStack().getCurrent(), triggers, event),
                  () -> runner.runWrite(statement, parameters, memory));
          references.runStatementChecks();
          return result;
        };
    Long lastInsertKey = connection.getLastInsert().getKey();
    try {
      // SQLite undoes a statement that fails by itself. Only a later failure needs a savepoint.
      StatementResult result =
          statement.returnsRows() || triggers.hasRelations(table)
              ? store.runAtomically(write)
              : write.get();
      if (statement.kind() == ParsedStatement.Kind.INSERT) {
        insertedKeyColumns = table.getKeyColumns();
        insertedKeys = new ArrayList<>();
        for (RowEvent event : pendingChanges.listStagedWrites(statement, table)) {
          insertedKeys.add(event.key());
        }
      }
      pendingChanges.addStagedEvents();
      if (pendingChanges.isLarge()) {
        connection.prepareForLargeTransaction();
      }
      lastInsertKey = connection.getLastInsert().getKey();
      return result;
    } finally {
      connection.getLastInsert().setKey(lastInsertKey);
      runner.discardStagedChanges();
    }
  }

  private void stageEvent(
      ParsedStatement statement, CaptureTriggers triggers, ChangeRecorder.Event event) {
    if (event.operation() == ChangeRecorder.REFERENCE_CHANGED) {
      references.stageCheck(triggers.getRelation(event.subject()), event.values());
    } else {
      CatalogTable table = triggers.getTable(event.subject());
      recorder.getStack().checkChange(table, event.operation());
      pendingChanges.stageEvent(statement, table, event, store.getGroupId());
      if (event.operation() == ChangeRecorder.INSERTED
          ? statement.kind() == ParsedStatement.Kind.INSERT
          : event.operation() == ChangeRecorder.UPDATED && statement.replacesColumns()) {
        connection
            .getLastInsert()
            .setKey(table.hasLocalRowid() ? null : (Long) event.values().get(0));
      }
    }
  }

  private static void checkStatementCount(List<String> statements) {
    Limits.checkLimit(
        "Statement count of the schema", statements.size(), Limits.MAX_SCHEMA_OBJECTS);
  }

  private StatementResult copyRows(
      TableCopy copy,
      List<? extends @Nullable Object> parameters,
      MemoryBudget.Reservation memory) {
    try {
      Runnable discardDeferredChecks = references.markState();
      StatementResult result = changeRows(copy.statement(), parameters, memory);
      if (schema.getViolations().hasOrphans(copy.sourceId())) {
        discardDeferredChecks.run();
      }
      copies.addCopy(copy);
      return result;
    } catch (ConstraintViolationException e) {
      savePendingRows();
      if (!store.getRows(copy.targetId()).isEmpty()
          || !schema.getViolations().tryExemptCopy(copy)) {
        throw e;
      }
    }
    // Without the recorder, no constraint applies.
    TableStore.Savepoint trial = store.createSavepoint();
    StatementResult result;
    ImportedRows rows;
    try {
      result = runner.runStatement(copy.statement(), parameters, memory, () -> () -> {});
      rows =
          ImportedRows.readTable(connection, store.getCatalog().getTable(copy.statement().table()));
    } finally {
      trial.rollback();
    }
    savepoints.runAtomically(
        () -> {
          copies.addCopy(copy);
          importRows(rows);
        });
    return result;
  }

  /** Brings the row metadata up to date, which a migration and a seed rely on. */
  private void savePendingRows() {
    migration.updateStage();
    try {
      if (!pendingChanges.isEmpty()) {
        pendingChanges.saveChanges(store, versions, merger.getMigrationBacklog(), copies::addRow);
      }
    } catch (StorageException e) {
      connection.markAborted();
      throw e;
    }
  }
}
