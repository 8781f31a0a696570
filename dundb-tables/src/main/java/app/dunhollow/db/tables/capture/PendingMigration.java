package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.ChangedRows;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.PayloadEncoder;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.migration.RowMigrator;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.sql.Parameters;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The part of a {@link LocalTransaction} that runs a named migration, or migrates late rows. */
final class PendingMigration {

  private final TableStore store;
  private final VersionSource versions;
  private final Merger merger;
  private final PendingSchema schema;
  private final PayloadEncoder encoder;
  private final ChangedRows changedRows;
  private final long initialAdditionCount;

  /** The results beyond the capacity of {@link #encoder}. The log stores all in one write. */
  private final List<ByteString> furtherPayloads = new ArrayList<>(0);

  private @Nullable PayloadEncoder furtherEncoder;
  private boolean isRunning;

  PendingMigration(
      TableStore store,
      VersionSource versions,
      Merger merger,
      PendingSchema schema,
      PayloadEncoder encoder,
      ChangedRows changedRows) {
    this.store = store;
    this.versions = versions;
    this.merger = merger;
    this.schema = schema;
    this.encoder = encoder;
    this.changedRows = changedRows;
    initialAdditionCount = merger.getMigrationBacklog().getAdditionCount();
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Gives the following versions the stage of this device's app version. */
  void updateStage() {
    if (!isRunning) {
      versions.setStage(MigrationStage.forApp(store.getCatalog().getKnownOrdinal()));
    }
  }

  /**
   * Runs {@code statements} against the group's schema, unless that has the migration {@code name}.
   * The first call of a name on this device removes the declarations of the previous app version.
   * After an exception, roll back.
   *
   * @param execute runs a statement, and returns those of its changes that it has not saved
   */
  MigrationOutcome runMigration(
      String name,
      List<MigrationStatement> statements,
      Function<ParsedStatement, List<RowUpdate>> execute) {
    if (name.isEmpty()) {
      throw new InvalidRequestException("The migration's name is empty");
    }
    Limits.checkLimit("Length of the migration's name", name.length(), Limits.MAX_NAME_CHARACTERS);
    Parameters.toValue(name);
    int ordinal = store.getCatalog().getMigrations().findOrdinal(name);
    if (ordinal > 0) {
      recordCall(ordinal);
      return MigrationOutcome.SKIPPED;
    }
    store.setOverride(SchemaOverride.NONE);
    isRunning = true;
    try (RowMigrator migrator = createMigrator()) {
      migrator.processBacklog(Integer.MAX_VALUE);
      NamedMigrationRunner runner =
          new NamedMigrationRunner(
              store,
              schema,
              versions,
              merger,
              migrator,
              statement -> migrator.applyUpdates(execute.apply(statement)),
              name);
      runner.runStatements(statements);
      schema.finishRebuilds();
      migrator.processBacklog(Integer.MAX_VALUE);
      recordCall(store.getCatalog().getMigrations().findOrdinal(name));
      return runner.hasReusedColumnName() || runner.hasDeleteRule()
          ? MigrationOutcome.APPLIED_AT_LEVEL_2
          : MigrationOutcome.APPLIED;
    } finally {
      isRunning = false;
    }
  }

  /** Migrates what the transaction has written with an app version that precedes a migration. */
  void migrateOwnRows() {
    if (merger.getMigrationBacklog().getAdditionCount() != initialAdditionCount) {
      migrateRows(Integer.MAX_VALUE);
    }
  }

  void migrateRows(int maxRowCount) {
    try (RowMigrator migrator = createMigrator()) {
      migrator.processBacklog(maxRowCount);
    }
  }

  /** Returns the payloads that follow the transaction's own. */
  List<ByteString> finishPayloads() {
    if (furtherEncoder != null) {
      furtherPayloads.add(furtherEncoder.finishPayload(null, List.of()));
      furtherEncoder = null;
    }
    return furtherPayloads;
  }

  private void recordCall(int ordinal) {
    if (ordinal > store.readCalledOrdinal()) {
      store.setOverride(SchemaOverride.NONE);
      store.writeProperty(TableStore.CALLED_ORDINAL_PROPERTY, (long) ordinal);
    }
  }

  private RowMigrator createMigrator() {
    return new RowMigrator(
        store, merger, versions.getEnvironment(), versions.getAuthor(), this::addRow);
  }

  private void addRow(RowUpdate row) {
    changedRows.addRow(row.tableId(), row.key());
    if (!encoder.isHalfFull()) {
      encoder.addRow(row);
      return;
    }
    PayloadEncoder further =
        furtherEncoder == null ? new PayloadEncoder(versions.getAuthor()) : furtherEncoder;
    furtherEncoder = further;
    further.addRow(row);
    if (further.isHalfFull()) {
      finishPayloads();
    }
  }
}
