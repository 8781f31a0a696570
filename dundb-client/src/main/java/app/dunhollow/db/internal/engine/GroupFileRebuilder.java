package app.dunhollow.db.internal.engine;

import static app.dunhollow.db.tables.storage.WalRecovery.DAMAGED_COPY_SUFFIX;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.internal.files.PendingImport;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.state.TableReplayer;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.tables.DatabaseSalvage;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.storage.DatabaseFormat;
import app.dunhollow.db.tables.storage.ScannedRecords;
import app.dunhollow.db.tables.storage.SchemaRecovery;
import app.dunhollow.db.tables.storage.SectorInput;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.SqlErrors;
import app.dunhollow.db.tables.storage.WalRecovery;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the content of a group's file by a new database with the same log, and tables that are
 * derived from that log. The replacement is one SQLite transaction, so a reader or a restart sees
 * either all of the old content or all of the new. See journal/table-repair.md.
 */
record GroupFileRebuilder(Machine machine, GroupId groupId, Path file, GroupFileCopier copier) {
  private static final Logger LOG = LoggerFactory.getLogger(GroupFileRebuilder.class);

  /**
   * What one salvage has read. SQLite reports a failed read as damage, also in a copy, so damage
   * counts only if a second salvage has an equal result.
   */
  private record SalvageResult(
      Completeness completeness,
      boolean hasRestoredSchema,
      long rowCount,
      List<Long> unreadableOffsets) {}

  private enum Completeness {
    COMPLETE,
    /** No write is lost, but conflicts or rows were unreadable. */
    SKIPPED_ROWS,
    MAY_LACK_WRITES
  }

  GroupFileRebuilder(Machine machine, GroupId groupId, Path file) {
    this(machine, groupId, file, new GroupFileCopier(file, machine.environment()));
  }

  /** Makes a restart rebuild the file. The marker is outside the file, which may refuse writes. */
  void markRebuildDue() {
    try {
      if (!isRebuildDue()) {
        PrivateFiles.createFile(getMarker());
      }
    } catch (IOException e) {
      LOG.warn("Cannot create {}: {}", getMarker(), e.toString());
    }
  }

  boolean isRebuildDue() {
    return Files.exists(getMarker()) || Files.exists(WalRecovery.getLossMarker(file));
  }

  boolean hasWal() {
    return Files.exists(getSibling("-wal"));
  }

  /** Protects the content that SQLite would drop at the open. */
  void prepareOpen() {
    try {
      WalRecovery.repairWal(file, copier::readPage, machine.environment().clock());
      SchemaRecovery.restoreWriteVersion(file);
      SchemaRecovery.clearOutdatedPageCount(file, this::markRebuildDue);
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /**
   * No other connection may write to the file meanwhile. After a failure the file has all content
   * that the rebuild needs.
   */
  void rebuildFile() {
    Path copy = getSibling("-rebuild-source");
    Path newFile = getSibling("-rebuild");
    try {
      try {
        SalvageResult result = buildFile(copy, newFile);
        if (result.completeness() != Completeness.COMPLETE || result.hasRestoredSchema()) {
          checkRepeated(result.equals(buildFile(copy, newFile)));
        }
        if (result.completeness() == Completeness.MAY_LACK_WRITES) {
          keepDamagedCopy(copy);
        }
        deleteDatabase(copy);
        copier.overwritePages(result.unreadableOffsets());
        if (result.hasRestoredSchema()) {
          SchemaRecovery.restoreSchema(file, machine.environment());
        }
        try (SqlConnection connection = new SqlConnection(file, false, machine.environment())) {
          connection.replaceContent(newFile);
        }
      } finally {
        deleteDatabase(copy);
        deleteDatabase(newFile);
      }
      for (Path marker :
          List.of(getReadFailureMarker(), WalRecovery.getLossMarker(file), getMarker())) {
        Files.deleteIfExists(marker);
      }
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /**
   * Durably adds the content of {@code pending} to {@code target}, which no replica may be using.
   */
  void importContent(PendingImport pending, GroupDatabase target) {
    Path copy = getSibling("-import-source");
    boolean importsWrites = pending.content() == PendingImport.Content.WRITES;
    Predicate<DatabaseSalvage> addRows =
        importsWrites ? DatabaseSalvage::addMissingRows : DatabaseSalvage::addLocalContent;
    try {
      try {
        long trialRowCount;
        try (DatabaseSalvage trial = openImportSource(pending, copy, target)) {
          boolean unusedChanged = addRows.test(trial);
          trialRowCount = trial.getCopiedRowCount();
          target.rollback();
        }
        try (DatabaseSalvage salvage = openImportSource(pending, copy, target)) {
          BooleanSupplier addCheckedRows =
              () -> {
                boolean hasChanged = addRows.test(salvage);
                checkRepeated(salvage.getCopiedRowCount() == trialRowCount);
                return hasChanged;
              };
          if (importsWrites) {
            recoverWrites(copy, pending.source(), salvage, target, addCheckedRows);
          } else if (addCheckedRows.getAsBoolean()) {
            target.commit(new TreeMap<>(Bytes.ORDER));
          }
        }
      } finally {
        deleteDatabase(copy);
      }
      pending.markComplete();
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Deletes the damaged files that rebuilds have kept, which hold rows in plaintext. */
  void deleteDamagedCopies() {
    try (DirectoryStream<Path> copies =
        Files.newDirectoryStream(
            file.resolveSibling("."), file.getFileName() + DAMAGED_COPY_SUFFIX + "*")) {
      for (Path copy : copies) {
        Files.deleteIfExists(copy);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the damaged copies of {}: {}", file, e.toString());
    }
  }

  /** Returns the offsets of the pages that {@code copy} lacks. */
  private static List<Long> copyFile(GroupFileCopier copier, Path copy) throws IOException {
    deleteDatabase(copy);
    if (copier.tryCopyDatabase(copy)) {
      return List.of();
    }
    deleteDatabase(copy);
    return copier.copyReadablePages(copy);
  }

  private DatabaseSalvage openImportSource(PendingImport pending, Path copy, GroupDatabase target)
      throws IOException {
    Environment environment = machine.environment();
    List<Long> unreadableOffsets =
        copyFile(new GroupFileCopier(pending.source(), environment), copy);
    if (!unreadableOffsets.isEmpty() && !areBadSectors(unreadableOffsets)) {
      throw createReadFailure(unreadableOffsets);
    }
    SchemaRecovery.restoreSchema(copy, environment);
    return new DatabaseSalvage(copy, target, environment);
  }

  private static IOException createReadFailure(List<Long> unreadableOffsets) {
    return new IOException("Reads fail for " + unreadableOffsets.size() + " pages");
  }

  private void checkRepeated(boolean hasEqualResults) {
    if (!hasEqualResults) {
      throw createFailure(new IOException("Reads fail for varying pages"));
    }
  }

  /** Throws if later reads might prevent a loss. */
  private SalvageResult buildFile(Path copy, Path newFile) throws IOException {
    Environment environment = machine.environment();
    deleteDatabase(newFile);
    List<Long> unreadableOffsets = copyFile(copier, copy);
    boolean acceptsLoss = unreadableOffsets.isEmpty() || areBadSectors(unreadableOffsets);
    checkFormatVersion(copy);
    boolean hasRestoredSchema = SchemaRecovery.restoreSchema(copy, environment);
    try (GroupDatabase target =
            new GroupDatabase(
                newFile, groupId, machine.identity().getId(), environment, changes -> {});
        DatabaseSalvage salvage = new DatabaseSalvage(copy, target, environment)) {
      Completeness completeness = salvageFile(copy, salvage, target, acceptsLoss);
      if (completeness == Completeness.COMPLETE || acceptsLoss) {
        return new SalvageResult(
            completeness, hasRestoredSchema, salvage.getCopiedRowCount(), unreadableOffsets);
      }
    } catch (StorageException e) {
      if (acceptsLoss || !e.isDamage()) {
        throw e;
      }
    }
    throw createReadFailure(unreadableOffsets);
  }

  /** A rebuild would drop what a later format has added. A damaged header states no version. */
  private void checkFormatVersion(Path copy) {
    SqlErrors.runUntilDamage(
        () -> {
          try (SqlConnection reader = new SqlConnection(copy, true, machine.environment())) {
            DatabaseFormat.readKnownVersion(reader);
          }
        });
  }

  private Completeness salvageFile(
      Path copy, DatabaseSalvage salvage, GroupDatabase target, boolean acceptsLoss)
      throws IOException {
    TableReplayer rebuild = new TableReplayer(machine, groupId, target, target);
    boolean hasAllRecords = salvage.copyRecords(RecordStore::hasValidChecksum);
    new GateBackup(file).restoreRecord(target);
    boolean logIntact =
        hasAllRecords && !Files.exists(WalRecovery.getLossMarker(file)) && rebuild.isLogIntact();
    if (!logIntact && !acceptsLoss) {
      return Completeness.MAY_LACK_WRITES;
    }
    if (!logIntact) {
      salvage.addCheckpointedRecords(file, RecordStore::hasValidChecksum);
    }
    boolean rowsIntact = rebuild.rebuildTables(logIntact) || salvage.mergeIntactRows();
    if (!rowsIntact || Files.exists(WalRecovery.getLossMarker(file))) {
      recoverWrites(copy, file, salvage, target, () -> false);
    }
    if (!logIntact && !new DeliveryMarker(file).isPresent()) {
      rebuild.recordFormerWritersLoss(salvage.hasAddedOwnChange());
    }
    rowsIntact &= salvage.copyConflicts();
    salvage.listWithheldChanges();
    boolean localTablesIntact = salvage.copyLocalTables();
    target.commit(new TreeMap<>(Bytes.ORDER));
    target.eraseReplacedRecords();
    if (!logIntact || !localTablesIntact) {
      return Completeness.MAY_LACK_WRITES;
    }
    return rowsIntact ? Completeness.COMPLETE : Completeness.SKIPPED_ROWS;
  }

  private void recoverWrites(
      Path copy,
      Path original,
      DatabaseSalvage salvage,
      GroupDatabase target,
      BooleanSupplier mergeRows)
      throws IOException {
    try (ScannedRecords records =
        new ScannedRecords(
            copy,
            GroupFileCopier.getWal(original),
            RecordStore::hasValidChecksum,
            machine.environment())) {
      salvage.mergeOwnCommits(
          () ->
              new TableReplayer(machine, groupId, target, target)
                  .recoverWrites(records, mergeRows));
    }
  }

  private boolean areBadSectors(List<Long> unreadableOffsets) throws IOException {
    return SectorInput.areBadSectors(
        unreadableOffsets, getReadFailureMarker(), machine.environment().clock());
  }

  private void keepDamagedCopy(Path copy) throws IOException {
    Path target = getSibling(DAMAGED_COPY_SUFFIX + machine.environment().clock().getWallMillis());
    LOG.error(
        "A part of the log or of a local table may be lost; keeping the damaged file as {}",
        target);
    Files.move(copy, target, StandardCopyOption.ATOMIC_MOVE);
    Path wal = GroupFileCopier.getWal(copy);
    if (Files.exists(wal) && Files.size(wal) > 0) {
      Files.move(wal, GroupFileCopier.getWal(target), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private StorageException createFailure(IOException cause) {
    String message = "Cannot repair " + file + ": " + cause;
    return file.toFile().getUsableSpace() == 0 && Files.exists(file)
        ? StorageException.forFullDisk(message, cause)
        : StorageException.forFailure(message, cause);
  }

  private Path getReadFailureMarker() {
    return getSibling("-read-failures");
  }

  private Path getMarker() {
    return getSibling("-rebuild-due");
  }

  private Path getSibling(String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }

  private static void deleteDatabase(Path database) throws IOException {
    for (String suffix : List.of("", "-wal", "-shm", "-journal")) {
      Files.deleteIfExists(database.resolveSibling(database.getFileName() + suffix));
    }
  }
}
