package app.dunhollow.db.internal.engine;

import static app.dunhollow.db.tables.storage.WalRecovery.DAMAGED_COPY_SUFFIX;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.internal.files.PendingImport;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.state.TableRebuild;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.tables.DatabaseSalvage;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.storage.ScannedRecords;
import app.dunhollow.db.tables.storage.SchemaRecovery;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.WalRecovery;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the content of a group's file by a new database with the same log, and tables that are
 * derived from that log. The replacement is one SQLite transaction, so a reader or a restart sees
 * either all of the old content or all of the new. See journal/table-repair.md.
 */
record GroupFileRebuilder(Machine machine, GroupId groupId, Path file, GroupFileCopier copier) {
  private static final Logger LOG = LoggerFactory.getLogger(GroupFileRebuilder.class);

  /** Pages that stay unreadable for this long count as bad sectors, whose content is lost. */
  private static final long READ_FAILURE_TIMEOUT_MILLIS = 120_000;

  /** More unreadable pages indicate an outage of the disk, which destroys no content. */
  private static final int MAX_BAD_PAGES = 64;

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

  /** See {@link WalRecovery#repairWal}. */
  void repairWal() {
    try {
      WalRecovery.repairWal(file);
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
      deleteDatabase(newFile);
      try {
        List<Long> unreadableOffsets = copyFile(copier, copy);
        if (!buildFile(copy, newFile, unreadableOffsets)) {
          keepDamagedCopy(copy);
        }
        deleteDatabase(copy);
        copier.overwritePages(unreadableOffsets);
        SchemaRecovery.restoreSchema(file, machine.environment());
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
    Environment environment = machine.environment();
    Path copy = getSibling("-import-source");
    try {
      try {
        List<Long> unreadableOffsets =
            copyFile(new GroupFileCopier(pending.source(), environment), copy);
        if (!unreadableOffsets.isEmpty() && !areBadSectors(unreadableOffsets)) {
          throw createReadFailure(unreadableOffsets);
        }
        SchemaRecovery.restoreSchema(copy, environment);
        try (DatabaseSalvage salvage = new DatabaseSalvage(copy, target, environment)) {
          if (pending.content() == PendingImport.Content.WRITES) {
            recoverWrites(copy, salvage, target, salvage::addMissingRows);
          } else {
            salvage.addLocalContent();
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

  /** Returns false if a write may be lost. Throws if later reads might prevent that. */
  private boolean buildFile(Path copy, Path newFile, List<Long> unreadableOffsets)
      throws IOException {
    boolean acceptsLoss = unreadableOffsets.isEmpty() || areBadSectors(unreadableOffsets);
    try {
      boolean isComplete = salvageFile(copy, newFile, acceptsLoss);
      if (isComplete || acceptsLoss) {
        return isComplete;
      }
    } catch (StorageException e) {
      if (acceptsLoss || !e.isDamage()) {
        throw e;
      }
    }
    throw createReadFailure(unreadableOffsets);
  }

  private static IOException createReadFailure(List<Long> unreadableOffsets) {
    return new IOException("Reads fail for " + unreadableOffsets.size() + " pages");
  }

  private boolean salvageFile(Path copy, Path newFile, boolean acceptsLoss) throws IOException {
    Environment environment = machine.environment();
    SchemaRecovery.restoreSchema(copy, environment);
    try (GroupDatabase target =
            new GroupDatabase(
                newFile, groupId, machine.identity().getId(), environment, changes -> {});
        DatabaseSalvage salvage = new DatabaseSalvage(copy, target, environment)) {
      TableRebuild rebuild = new TableRebuild(machine, groupId, target, target);
      boolean hasAllRecords = salvage.copyRecords(RecordStore::hasValidChecksum);
      new GateBackup(file).restoreRecord(target);
      boolean logIntact =
          hasAllRecords && !Files.exists(WalRecovery.getLossMarker(file)) && rebuild.isLogIntact();
      if (!logIntact && !acceptsLoss) {
        return false;
      }
      if (!logIntact) {
        salvage.addCheckpointedRecords(file, RecordStore::hasValidChecksum);
      }
      if (!rebuild.rebuildTables(logIntact) && !salvage.mergeIntactRows()) {
        if (!acceptsLoss) {
          return false;
        }
        recoverWrites(copy, salvage, target, () -> false);
      }
      if (!salvage.copyConflicts() && !acceptsLoss) {
        return false;
      }
      boolean localTablesIntact = salvage.copyLocalTables();
      target.commit(new TreeMap<>(Bytes.ORDER));
      target.eraseReplacedRecords();
      return logIntact && localTablesIntact;
    }
  }

  private void recoverWrites(
      Path source, DatabaseSalvage salvage, GroupDatabase target, BooleanSupplier mergeRows)
      throws IOException {
    try (ScannedRecords records =
        new ScannedRecords(source, RecordStore::hasValidChecksum, machine.environment())) {
      salvage.mergeOwnCommits(
          () ->
              new TableRebuild(machine, groupId, target, target).recoverWrites(records, mergeRows));
    }
  }

  /** Records the failed reads in a file, so that their timeout also spans restarts. */
  private boolean areBadSectors(List<Long> unreadableOffsets) throws IOException {
    Path marker = getReadFailureMarker();
    byte[] offsets = unreadableOffsets.toString().getBytes(StandardCharsets.US_ASCII);
    long nowMillis = machine.environment().clock().getWallMillis();
    if (Files.notExists(marker) || !Arrays.equals(Files.readAllBytes(marker), offsets)) {
      PrivateFiles.writeAtomically(marker, offsets);
      Files.setLastModifiedTime(marker, FileTime.fromMillis(nowMillis));
    }
    return unreadableOffsets.size() <= MAX_BAD_PAGES
        && Math.abs(nowMillis - Files.getLastModifiedTime(marker).toMillis())
            >= READ_FAILURE_TIMEOUT_MILLIS;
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
