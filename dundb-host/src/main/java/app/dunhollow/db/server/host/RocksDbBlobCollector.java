package app.dunhollow.db.server.host;

import java.nio.file.Path;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how many of the oldest blob files a compaction copies, which is how RocksDB removes their
 * garbage. RocksDB does not check that the copies fit on the disk, and after a failure it refuses
 * all writes, deletions included. Thread-safe.
 */
final class RocksDbBlobCollector {
  /** RocksDB's default share for an ordinary compaction. */
  private static final double DEFAULT_CUTOFF = 0.25;

  /** Each pass also rewrites the table files. */
  private static final int MAX_PASS_COUNT = 32;

  private static final Logger LOG = LoggerFactory.getLogger(RocksDbBlobCollector.class);

  /** Compacts all keys. */
  interface Pass {
    void run() throws RocksDBException;
  }

  private final RocksDB database;
  private final Path directory;
  private final DiskReserve disk;

  // Guarded by this.
  private double cutoff = DEFAULT_CUTOFF;
  private boolean collecting;

  RocksDbBlobCollector(RocksDB database, Path directory, DiskReserve disk) {
    this.database = database;
    this.directory = directory;
    this.disk = disk;
  }

  /**
   * Lets ordinary compactions copy blobs only while the disk has room for that. Returns whether it
   * has none although a quarter of the blobs is garbage, so that {@link #collectGarbage} is due.
   */
  synchronized boolean reviewSpace() throws RocksDBException {
    if (collecting) {
      return false;
    }
    long blobBytes = database.getLongProperty("rocksdb.live-blob-file-size");
    // The oldest quarter of the files can have more than a quarter of the bytes.
    boolean hasRoom = disk.getFreeBytes() >= blobBytes / 2;
    setCutoff(hasRoom ? DEFAULT_CUTOFF : 0);
    return !hasRoom && countGarbageBytes() > blobBytes / 4;
  }

  /**
   * Removes all present garbage, and returns false if the disk is too full for that. The first pass
   * deletes the blob files without a live value, and needs little space. Each later one copies the
   * live values of as many of the oldest files as fit.
   */
  boolean collectGarbage(Pass pass) throws RocksDBException {
    try {
      beginPass(0);
      pass.run();
      NavigableMap<Long, Long> sizes = readFileSizes();
      long lastNumber = sizes.isEmpty() ? 0 : sizes.lastKey();
      for (int count = 0; countGarbageBytes() > 0 && sizes.floorKey(lastNumber) != null; count++) {
        int fileCount = countFittingFiles(sizes.headMap(lastNumber, true).values());
        if (fileCount == 0 || count == MAX_PASS_COUNT) {
          LOG.warn(
              "Erased values stay in the files until the disk has more space: usableBytes={}",
              disk.getUsableBytes());
          return false;
        }
        // RocksDB rounds the share of the files down.
        beginPass(Math.min(1, (fileCount + 0.5) / sizes.size()));
        pass.run();
        sizes = readFileSizes();
      }
      return true;
    } finally {
      synchronized (this) {
        collecting = false;
        reviewSpace();
      }
    }
  }

  private synchronized void beginPass(double passCutoff) throws RocksDBException {
    collecting = true;
    setCutoff(passCutoff);
  }

  private int countFittingFiles(Collection<Long> sizes) {
    long remainingBytes = disk.getUsableBytes() / 2;
    int fileCount = 0;
    for (long size : sizes) {
      remainingBytes -= size;
      fileCount += remainingBytes >= 0 ? 1 : 0;
    }
    return fileCount;
  }

  /** Returns the sizes of the live blob files by their numbers, which grow with time. */
  private NavigableMap<Long, Long> readFileSizes() throws RocksDBException {
    NavigableMap<Long, Long> sizes = new TreeMap<>();
    for (String path : database.getLiveFiles(/* flushMemtable= */ false).files) {
      String name = path.substring(path.lastIndexOf('/') + 1);
      if (name.endsWith(".blob")) {
        sizes.put(
            Long.parseLong(name.substring(0, name.indexOf('.'))),
            directory.resolve(name).toFile().length());
      }
    }
    return sizes;
  }

  private long countGarbageBytes() throws RocksDBException {
    return database.getLongProperty("rocksdb.live-blob-file-garbage-size");
  }

  private void setCutoff(double newCutoff) throws RocksDBException {
    if (Double.compare(newCutoff, cutoff) != 0) {
      database.setOptions(
          MutableColumnFamilyOptions.builder()
              .setBlobGarbageCollectionAgeCutoff(newCutoff)
              .build());
      cutoff = newCutoff;
    }
  }
}
