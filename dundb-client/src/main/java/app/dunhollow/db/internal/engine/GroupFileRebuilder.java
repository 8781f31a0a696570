package app.dunhollow.db.internal.engine;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.state.TableRebuild;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.tables.DatabaseSalvage;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the content of a group's file by a new database with the same log, and tables that are
 * derived from that log. The replacement is one SQLite transaction, so a reader or a restart sees
 * either all of the old content or all of the new. See journal/table-repair.md.
 */
record GroupFileRebuilder(Machine machine, GroupId groupId, Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(GroupFileRebuilder.class);
  private static final String DAMAGED_COPY_SUFFIX = "-damaged-";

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
    return Files.exists(getMarker());
  }

  boolean hasWal() {
    return Files.exists(getSibling("-wal"));
  }

  /** No other connection may write to the file meanwhile. After a failure the file is unchanged. */
  void rebuildFile() {
    Path newFile = getSibling("-rebuild");
    try {
      deleteDatabase(newFile);
      try {
        buildFile(newFile);
        try (SqlConnection connection = new SqlConnection(file, false, machine.environment())) {
          connection.replaceContent(newFile);
        }
      } finally {
        deleteDatabase(newFile);
      }
      Files.deleteIfExists(getMarker());
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot rebuild " + file + ": " + e, e);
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

  private void buildFile(Path newFile) {
    Environment environment = machine.environment();
    try (GroupDatabase target =
            new GroupDatabase(
                newFile, groupId, machine.identity().getId(), environment, changes -> {});
        DatabaseSalvage salvage = new DatabaseSalvage(file, target, environment)) {
      TableRebuild rebuild = new TableRebuild(machine, groupId, target, target);
      boolean logIntact =
          salvage.copyRecords(RecordStore::hasValidChecksum) && rebuild.isLogIntact();
      if (!logIntact) {
        salvage.addCheckpointedRecords(RecordStore::hasValidChecksum);
      }
      if (!rebuild.rebuildTables(logIntact)) {
        salvage.mergeIntactRows();
      }
      salvage.copyConflicts();
      boolean localTablesIntact = salvage.copyLocalTables();
      target.commit(new TreeMap<>(Bytes.ORDER));
      target.eraseReplacedRecords();
      if (!logIntact || !localTablesIntact) {
        Path copy = getSibling(DAMAGED_COPY_SUFFIX + environment.clock().getWallMillis());
        LOG.error(
            "A part of the log or of a local table may be lost; keeping the damaged file as {}",
            copy);
        salvage.saveSource(copy);
      }
    }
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
