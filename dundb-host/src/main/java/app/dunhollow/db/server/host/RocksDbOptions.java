package app.dunhollow.db.server.host;

import app.dunhollow.db.transport.socket.DescriptorBudget;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;

/** The tuning of a {@link RocksDbEngine}. See journal/host-storage-engine.md. */
final class RocksDbOptions {
  private static final long BLOCK_CACHE_BYTES = 256L * 1024 * 1024;
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final double MEMTABLE_BLOOM_RATIO = 0.02;

  /** Larger values, such as snapshot chunks, go to blob files, which compaction rarely rewrites. */
  private static final long MIN_BLOB_BYTES = 4096;

  /** With the default of two, a refill stalls every commit until a flush has ended. */
  private static final int MEMTABLE_COUNT = 4;

  /** RocksDB uses a quarter of them for flushes, and a refill needs two. */
  private static final int BACKGROUND_JOB_COUNT = 8;

  /** Flushes reach the disk in steps of this size, so that no commit waits behind a whole file. */
  private static final long BYTES_PER_SYNC = 1024 * 1024;

  /** This many flushed files start a compaction. It is RocksDB's default. */
  private static final int LEVEL0_FILE_COUNT = 4;

  /** A refill flushes several times a second, and each compaction rewrites the next level. */
  private static final int IMPORT_LEVEL0_FILE_COUNT = 24;

  private static final int INFO_LOG_FILE_COUNT = 4;

  private RocksDbOptions() {}

  /** Passes each native object to {@code registerResource}, whose owner closes it. */
  static Options createOptions(
      Path directory,
      DiskReserve disk,
      int prefixLength,
      Consumer<AbstractNativeReference> registerResource) {
    Options options = new Options();
    LRUCache blockCache = new LRUCache(BLOCK_CACHE_BYTES);
    BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
    List.of(options, blockCache, filter).forEach(registerResource);
    return options
        .setCreateIfMissing(true)
        // Nearly every byte is a ciphertext, a hash or a signature.
        .setCompressionType(CompressionType.NO_COMPRESSION)
        // A scan of one group skips the memtables and files that hold nothing of it.
        .useFixedLengthPrefixExtractor(prefixLength)
        .setMemtablePrefixBloomSizeRatio(MEMTABLE_BLOOM_RATIO)
        .setMemtableWholeKeyFiltering(true)
        .setEnableBlobFiles(true)
        .setMinBlobSize(MIN_BLOB_BYTES)
        .setEnableBlobGarbageCollection(true)
        // The copy of one file must fit into the reserve.
        .setBlobFileSize(2 * disk.getWriteBufferBytes())
        .setMaxOpenFiles(DescriptorBudget.forThisProcess().getStorageFileCount())

        // Otherwise each group commit waits until all of its writers have had a core.
        .setAllowConcurrentMemtableWrite(false)
        .setEnableWriteThreadAdaptiveYield(false)
        .setWriteBufferSize(disk.getWriteBufferBytes())
        .setMaxWriteBufferNumber(MEMTABLE_COUNT)
        .setLevel0SlowdownWritesTrigger(3 * IMPORT_LEVEL0_FILE_COUNT)
        .setLevel0StopWritesTrigger(4 * IMPORT_LEVEL0_FILE_COUNT)
        .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT)
        // Otherwise a refill would evict the groups in use from the page cache.
        .setUseDirectIoForFlushAndCompaction(DirectIoProbe.isSupported(directory))
        .setBytesPerSync(BYTES_PER_SYNC)
        // Otherwise the last scan of a rewritten version deletes its files, for up to half a
        // second.
        .setAvoidUnnecessaryBlockingIO(true)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(INFO_LOG_FILE_COUNT)
        .setTableFormatConfig(
            new BlockBasedTableConfig().setBlockCache(blockCache).setFilterPolicy(filter));
  }

  /** Garbage collection would rewrite the oldest quarter of all blobs in each compaction. */
  static MutableColumnFamilyOptions createMutableOptions(boolean importing) {
    return MutableColumnFamilyOptions.builder()
        .setEnableBlobGarbageCollection(!importing)
        .setLevel0FileNumCompactionTrigger(importing ? IMPORT_LEVEL0_FILE_COUNT : LEVEL0_FILE_COUNT)
        .build();
  }
}
