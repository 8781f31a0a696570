package app.dunhollow.db.server.host;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.files.RestoreDetector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens RocksDB, and treats writes that its write-ahead log has lost as a restore. RocksDB's
 * default is to stop at the first damaged record without an error. See
 * journal/host-storage-engine.md.
 */
final class RocksDbWalRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbWalRecovery.class);

  /** Holds the sequence number at the latest clean stop, as 8 big-endian bytes. */
  private static final String SEQUENCE_FILE = "stop-sequence";

  /** Exists while imports may be unflushed. */
  private static final String IMPORT_FILE = "importing";

  private RocksDbWalRecovery() {}

  /** {@code registerResource} receives what has to stay open as long as the database. */
  static RocksDB openDatabase(
      Options options, Path directory, String nativeName, Consumer<WalGapFilter> registerResource)
      throws RocksDBException, IOException {
    if (Files.exists(directory.resolve(IMPORT_FILE))
        || !Files.exists(directory.resolve("CURRENT"))) {
      RocksDB database = replayLog(options, directory, nativeName);
      forbidGaps(directory);
      return database;
    }
    WalGapFilter filter = new WalGapFilter(readFlushedSequence(options, nativeName) + 1);
    registerResource.accept(filter);
    RocksDB database = replayLog(options.setWalFilter(filter), directory, nativeName);
    if (filter.hasFoundGap()) {
      reportLoss(directory, "the log lacks sequence number " + filter.getExpectedSequence());
    }
    return database;
  }

  /** Call before a write that bypasses the log, whose sequence numbers a crash can lose. */
  static void permitGaps(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(IMPORT_FILE))) {
      PrivateFiles.writeAtomically(directory.resolve(IMPORT_FILE), new byte[0]);
    }
  }

  /** Call when all writes that bypassed the log are flushed. */
  static void forbidGaps(Path directory) {
    try {
      Files.deleteIfExists(directory.resolve(IMPORT_FILE));
    } catch (IOException e) {
      LOG.warn(
          "Cannot record the end of an import: directory={}, cause={}", directory, e.toString());
    }
  }

  private static long readFlushedSequence(Options options, String nativeName)
      throws RocksDBException {
    try (WalGapFilter filter = new WalGapFilter(0);
        Options readOptions =
            new Options(options)
                .setWalFilter(filter)
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery);
        RocksDB database = RocksDB.openReadOnly(readOptions, nativeName)) {
      return database.getLatestSequenceNumber();
    }
  }

  private static RocksDB replayLog(Options options, Path directory, String nativeName)
      throws RocksDBException, IOException {
    try {
      // This mode ignores only an incomplete last record, which a crash can leave.
      options.setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords);
      return RocksDB.open(options, nativeName);
    } catch (RocksDBException e) {
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Corruption) {
        throw e;
      }
      // First, because the second attempt deletes the evidence.
      reportLoss(directory, String.valueOf(e.getMessage()));
      options.setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery);
      return RocksDB.open(options, nativeName);
    }
  }

  /** Finds the damage that looks like a crash: a wrong record length, or a truncated file. */
  static void verifySequence(RocksDB database, Path directory) throws IOException {
    Path file = directory.resolve(SEQUENCE_FILE);
    if (!Files.exists(file)) {
      return;
    }
    byte[] bytes = Files.readAllBytes(file);
    long expectedSequence =
        bytes.length == Long.BYTES ? ByteBuffer.wrap(bytes).getLong() : Long.MAX_VALUE;
    long sequence = database.getLatestSequenceNumber();
    if (sequence < expectedSequence) {
      reportLoss(directory, "sequence number " + sequence + ", expected " + expectedSequence);
      Files.delete(file);
    }
  }

  /** Call after the last write. A failure makes the stop count as a crash. */
  static void recordCleanStop(RocksDB database, Path directory) {
    try {
      database.syncWal();
      PrivateFiles.writeAtomically(
          directory.resolve(SEQUENCE_FILE),
          ByteBuffer.allocate(Long.BYTES).putLong(database.getLatestSequenceNumber()).array());
    } catch (RocksDBException | IOException e) {
      LOG.warn("Cannot record the clean stop: directory={}, cause={}", directory, e.toString());
    }
  }

  private static void reportLoss(Path directory, String cause) throws IOException {
    LOG.error(
        "The storage has lost writes, so this host counts as restored: directory={}, cause={}",
        directory,
        cause);
    RestoreDetector.recordLoss(directory);
  }
}
