package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Protects the commits in a WAL. SQLite deletes the WAL if the database file is empty, and
 * overwrites it from its first invalid frame on.
 */
public final class WalRecovery {
  /** Follows the name of a file in the names of its damaged copies. */
  public static final String DAMAGED_COPY_SUFFIX = "-damaged-";

  private static final Logger LOG = LoggerFactory.getLogger(WalRecovery.class);

  /** The size of a database before its first checkpoint: one page. */
  private static final long INITIAL_FILE_BYTES = 4_096;

  private WalRecovery() {}

  /**
   * Replaces a missing or empty {@code file}, so that SQLite reads its WAL. Throws {@link
   * StorageException}, and keeps the WAL, if the two do not form a group's database.
   *
   * @param temporaryFile an unused path in the directory of {@code file}
   */
  public static void recoverFile(Path file, Path temporaryFile, Environment environment)
      throws IOException {
    repairWal(file, SectorInput::readSector, environment.clock());
    long byteCount = Files.notExists(file) ? 0 : Files.size(file);
    if (byteCount > INITIAL_FILE_BYTES) {
      return;
    }
    if (byteCount == 0) {
      new SqlConnection(temporaryFile, false, environment).close();
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
    try (SqlConnection reader = new SqlConnection(file, true, environment)) {
      if (reader.queryValue("SELECT 1 FROM sqlite_master") == null
          || !"ok".equals(reader.queryValue("PRAGMA quick_check(_dundb_store)"))) {
        throw StorageException.forDamage("The database file or its WAL is incomplete", null);
      }
    }
  }

  /**
   * Makes the commits of a damaged WAL readable, keeps a copy of it, and creates {@link
   * #getLossMarker}. No connection to {@code file} may be open.
   */
  public static void repairWal(Path file, SectorInput.SectorReader reader, Clock clock)
      throws IOException {
    FileReplacement.recoverFile(file);
    WalDamage damage = WalDamage.findDamage(file, reader);
    Path failureMarker = file.resolveSibling(file.getFileName() + "-wal-read-failures");
    if (damage != null) {
      List<Long> offsets = damage.unreadableOffsets();
      if (!offsets.isEmpty() && !SectorInput.areBadSectors(offsets, failureMarker, clock)) {
        throw new IOException("Reads fail for " + offsets.size() + " sectors of the WAL");
      }
      replaceWal(file, damage, reader);
    }
    Files.deleteIfExists(failureMarker);
  }

  private static void replaceWal(Path file, WalDamage damage, SectorInput.SectorReader reader)
      throws IOException {
    LOG.error("The WAL is damaged or missing, so the latest writes may be lost: {}", damage.wal());
    Path copy = damage.wal();
    if (Files.exists(damage.wal())) {
      String suffix = DAMAGED_COPY_SUFFIX + Files.getLastModifiedTime(damage.wal()).toMillis();
      copy = file.resolveSibling(file.getFileName() + suffix + ".wal");
      try (SectorInput input = new SectorInput(damage.wal(), reader)) {
        Files.copy(input, copy, StandardCopyOption.REPLACE_EXISTING);
        if (!input.getUnreadableOffsets().equals(damage.unreadableOffsets())) {
          throw new IOException("Reads fail for varying sectors of the WAL");
        }
      }
    }
    Path repaired = file.resolveSibling(file.getFileName() + "-wal-repaired");
    Files.deleteIfExists(repaired);
    PrivateFiles.createFile(repaired);
    damage.writeRepairedWal(copy, repaired);
    PrivateFiles.writeAtomically(getLossMarker(file), new byte[0]);
    Files.deleteIfExists(file.resolveSibling(file.getFileName() + "-shm"));
    Files.move(repaired, damage.wal(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** While this file exists, {@code file} may lack commits, and only a rebuild may read it. */
  public static Path getLossMarker(Path file) {
    return file.resolveSibling(file.getFileName() + "-wal-loss");
  }
}
