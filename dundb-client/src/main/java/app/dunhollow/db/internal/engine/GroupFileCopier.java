package app.dunhollow.db.internal.engine;

import static java.nio.file.StandardOpenOption.WRITE;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.storage.SectorInput;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Copies a group's file for its rebuild. SQLite reports a failed read as corruption, so only a copy
 * tells the pages that are damaged from those that are unreadable at present.
 */
class GroupFileCopier {

  private final Path file;
  private final Environment environment;

  GroupFileCopier(Path file, Environment environment) {
    this.file = file;
    this.environment = environment;
  }

  /** Copies all committed pages to {@code target}. Returns false if SQLite cannot read them. */
  boolean tryCopyDatabase(Path target) {
    try (SqlConnection source = new SqlConnection(file, true, environment)) {
      source.saveCopy(target);
      return true;
    } catch (StorageException e) {
      if (e.getCode() == ErrorCode.STORAGE_FULL) {
        throw e;
      }
      return false;
    }
  }

  /** Copies the file and its WAL, with zeros for unreadable pages, and returns their offsets. */
  List<Long> copyReadablePages(Path target) throws IOException {
    if (Files.exists(getWal(file))) {
      Files.copy(getWal(file), getWal(target));
    }
    try (SectorInput input = new SectorInput(file, this::readPage)) {
      Files.copy(input, target);
      try (FileChannel copy = FileChannel.open(target, WRITE)) {
        copy.force(true);
      }
      return input.getUnreadableOffsets();
    }
  }

  /**
   * SQLite reads a page before it replaces it, and a disk remaps a bad sector when it is written.
   */
  void overwritePages(List<Long> offsets) throws IOException {
    // Closing a descriptor ends SQLite's POSIX locks, so none is opened without need.
    if (!offsets.isEmpty()) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        for (long offset : offsets) {
          for (ByteBuffer zeros = ByteBuffer.allocate(SectorInput.SECTOR_BYTES);
              zeros.hasRemaining(); ) {
            channel.write(zeros, offset + zeros.position());
          }
        }
      }
    }
  }

  byte[] readPage(FileChannel source, long offset) throws IOException {
    return SectorInput.readSector(source, offset);
  }

  static Path getWal(Path database) {
    return database.resolveSibling(database.getFileName() + "-wal");
  }
}
