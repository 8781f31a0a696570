package app.dunhollow.db.server.host;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.FlushOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Stores all groups in one RocksDB database, whose write-ahead log batches the fsyncs of concurrent
 * commits. See journal/host-storage-engine.md.
 *
 * <pre>
 * 0x00, group id       -> digest; lists the groups without reading their data
 * 0x01, group id, key  -> value
 * 0x02, key            -> value of {@link #getHostStore}; commit 42a1f311 ignores it
 * </pre>
 */
public final class RocksDbEngine implements HostStorage {
  private static final ByteString GROUP_PREFIX = ByteString.copyFrom(new byte[] {0});
  private static final ByteString DATA_PREFIX = ByteString.copyFrom(new byte[] {1});
  private static final ByteString HOST_PREFIX = ByteString.copyFrom(new byte[] {2});
  private static final ByteString SMALLEST_BYTE = ByteString.copyFrom(new byte[] {0});
  private static final long HEAD_CACHE_BYTES =
      Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 32);

  private interface DatabaseCall<T extends @Nullable Object> {
    T call() throws RocksDBException;
  }

  private interface DatabaseWrite {
    void run() throws RocksDBException;
  }

  private final Path directory;
  private final NativeDirectory nativeDirectory;
  private final Deque<AbstractNativeReference> nativeResources = new ArrayDeque<>();
  private final RocksDB database;
  private final DiskReserve disk;
  private final RocksDbFileEraser fileEraser;
  private final WriteOptions syncedWrite;
  private final WriteOptions unsyncedWrite;
  private final WriteOptions unloggedWrite;
  private final WriteFailures writeFailures = new WriteFailures();
  private final HeadRangeCache headCache = new HeadRangeCache(HEAD_CACHE_BYTES);
  private final AtomicLong groupCount = new AtomicLong();
  private final AtomicBoolean importing = new AtomicBoolean();

  private volatile Consumer<GroupId> digestListener = groupId -> {};
  private volatile Runnable compactionListener = () -> {};

  /** A native call on a closed database would crash the process. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  /** Opens or creates the database in {@code directory}. */
  public RocksDbEngine(Path directory) {
    this(directory, DiskReserve::new);
  }

  RocksDbEngine(Path directory, Function<Path, DiskReserve> createReserve) {
    this.directory = directory;
    loadNativeLibrary(directory);
    nativeDirectory = new NativeDirectory(directory);
    disk = createReserve.apply(directory);
    syncedWrite = registerResource(new WriteOptions()).setSync(true);
    unsyncedWrite = registerResource(new WriteOptions());
    unloggedWrite = registerResource(new WriteOptions()).setDisableWAL(true);
    try {
      database =
          registerResource(
              RocksDbWalRecovery.openDatabase(
                  RocksDbOptions.createOptions(
                      directory, disk, DATA_PREFIX.size() + GroupId.LENGTH, this::registerResource),
                  directory,
                  nativeDirectory.getName(),
                  this::registerResource));
      RocksDbWalRecovery.verifySequence(database, directory);
      groupCount.set(scanRange(GROUP_PREFIX, DATA_PREFIX, (key, value) -> true));
      fileEraser = new RocksDbFileEraser(database, directory, disk, importing::get);
    } catch (RocksDBException e) {
      releaseResources();
      throw translateException(e);
    } catch (IOException e) {
      releaseResources();
      throw StorageException.forFailure("Cannot recover host storage " + directory + ": " + e, e);
    }
  }

  @Override
  public GroupStore getStore(GroupId groupId) {
    return new Store(groupId);
  }

  @Override
  public long getGroupCount() {
    return groupCount.get();
  }

  @Override
  public List<GroupSummary> listSummaries(ByteString afterGroupId, int limit) {
    List<GroupSummary> summaries = new ArrayList<>();
    callDatabase(
        () ->
            scanRange(
                GROUP_PREFIX.concat(afterGroupId).concat(SMALLEST_BYTE),
                DATA_PREFIX,
                (key, digest) -> {
                  summaries.add(
                      GroupSummary.newBuilder()
                          .setGroupId(key.substring(GROUP_PREFIX.size()))
                          .setDigest(digest)
                          .build());
                  return summaries.size() < limit;
                }));
    return summaries;
  }

  @Override
  public void eraseGroup(GroupId groupId) {
    HeadRangeCache.Update update = headCache.beginUpdate(groupId);
    try {
      if (callDatabase(new Store(groupId)::deleteKeys)) {
        groupCount.decrementAndGet();
      }
    } finally {
      update.finish(null);
      digestListener.accept(groupId);
    }
  }

  @Override
  public void purgeGroup(GroupId groupId) {
    fileEraser.recordErasure();
    eraseGroup(groupId);
    fileEraser.recordErasure();
  }

  @Override
  public GroupStore getHostStore() {
    return new Store(null, HOST_PREFIX);
  }

  /** Includes the write-ahead log. */
  long countFileBytes() {
    File[] files = directory.toFile().listFiles();
    return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
  }

  @Override
  public void setDigestListener(Consumer<GroupId> listener) {
    digestListener = listener;
  }

  /** {@code listener} runs before each write of erased ranges, which fails if it throws. */
  void setCompactionListener(Runnable listener) {
    compactionListener = listener;
  }

  @Override
  public void commitBatch(List<Write> writes, boolean sync) {
    writeBatch(writes, sync ? syncedWrite : unsyncedWrite);
  }

  private void writeBatch(List<Write> writes, WriteOptions options) {
    callDatabase(
        () -> {
          int newGroupCount = 0;
          boolean erases =
              writes.stream().anyMatch(write -> RocksDbFileEraser.isErasure(write.changes()));
          if (erases) {
            fileEraser.recordErasure();
          }
          try (WriteBatch batch = new WriteBatch()) {
            if (erases
                && writes.stream()
                    .anyMatch(
                        write ->
                            write.changes().containsKey(RecordType.ERASED_RANGES.createKey(0)))) {
              compactionListener.run();
            }
            for (Write write : writes) {
              newGroupCount += ((Store) write.store()).addChanges(batch, write.changes()) ? 1 : 0;
            }
            writeThroughCache(writes, () -> database.write(options, batch));
            disk.recordWrite(batch.getDataSize());
            fileEraser.recordWrite(batch.getDataSize());
            if (erases) {
              fileEraser.recordErasure();
            }
          } finally {
            writes.forEach(write -> ((Store) write.store()).reportDigestChange(write.changes()));
          }
          writes.forEach(write -> ((Store) write.store()).listed |= !write.changes().isEmpty());
          return groupCount.addAndGet(newGroupCount);
        });
  }

  private void writeThroughCache(List<Write> writes, DatabaseWrite databaseWrite) {
    Map<HeadRangeCache.Update, Write> updates = new LinkedHashMap<>();
    boolean stored = false;
    try {
      for (Write write : writes) {
        GroupId groupId = ((Store) write.store()).groupId;
        if (groupId != null && HeadRangeCache.isChangedBy(write.changes())) {
          updates.put(headCache.beginUpdate(groupId), write);
        }
      }
      runWrite(databaseWrite);
      stored = true;
    } finally {
      for (Map.Entry<HeadRangeCache.Update, Write> update : updates.entrySet()) {
        update.getKey().finish(stored ? update.getValue().changes() : null);
      }
    }
  }

  /** Bypasses the write-ahead log, so that each byte reaches the disk once. */
  @Override
  public void importGroups(Map<GroupId, SortedMap<ByteString, ByteString>> records) {
    if (!records.isEmpty()) {
      if (disk.getFreeBytes() == 0) {
        throw writeFailures.recordFailure(
            StorageException.forFullDisk(
                "Host storage " + directory + " has only its reserve left", null));
      }
      markImportsUnflushed();
    }
    records.forEach((groupId, changes) -> new Store(groupId).commitChanges(changes, unloggedWrite));
  }

  private synchronized void markImportsUnflushed() {
    try {
      RocksDbWalRecovery.permitGaps(directory);
    } catch (IOException e) {
      throw writeFailures.recordFailure(
          StorageException.forFullDisk("Cannot start an import in " + directory + ": " + e, e));
    }
  }

  @Override
  public void flushImports() {
    callDatabase(
        () -> {
          try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            runWrite(() -> database.flush(options));
          }
          return true;
        });
  }

  @Override
  public void setImporting(boolean newImporting) {
    if (importing.getAndSet(newImporting) != newImporting) {
      if (!newImporting) {
        RocksDbWalRecovery.forbidGaps(directory);
      }
      callDatabase(
          () -> {
            database.setOptions(RocksDbOptions.createMutableOptions(newImporting));
            return newImporting;
          });
    }
  }

  @Override
  public boolean hasRecentWriteFailure() {
    return writeFailures.hasRecentFailure();
  }

  /** See {@link WriteFailures#whenFatal}. */
  CompletableFuture<StorageException> whenFailed() {
    return writeFailures.whenFatal();
  }

  @Override
  public void close() {
    fileEraser.close();
    closeLock.writeLock().lock();
    try {
      if (!nativeResources.isEmpty()) {
        RocksDbWalRecovery.recordCleanStop(database, directory);
      }
      releaseResources();
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private void releaseResources() {
    while (!nativeResources.isEmpty()) {
      nativeResources.pop().close();
    }
    nativeDirectory.close();
  }

  /**
   * The default location is a new temporary file, which every killed process would leave behind.
   */
  private static void loadNativeLibrary(Path directory) {
    try {
      PrivateFiles.createDirectories(directory);
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot extract RocksDB into " + directory + ": " + e, e);
    }
    RocksDB.loadLibrary();
  }

  private <T extends AbstractNativeReference> T registerResource(T resource) {
    nativeResources.push(resource);
    return resource;
  }

  /** Returns the number of keys for which {@code visitor} returned true. */
  private long scanRange(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor)
      throws RocksDBException {
    try (Slice upperBound = new Slice(endKey.toByteArray());
        ReadOptions options =
            new ReadOptions()
                .setIterateUpperBound(upperBound)
                .setTotalOrderSeek(!startKey.startsWith(DATA_PREFIX));
        RocksIterator iterator = database.newIterator(options)) {
      long keyCount = 0;
      iterator.seek(startKey.toByteArray());
      while (iterator.isValid()
          && visitor.test(Bytes.wrap(iterator.key()), Bytes.wrap(iterator.value()))) {
        iterator.next();
        keyCount++;
      }
      // A read error also invalidates the iterator, and must not pass for the end of the range.
      iterator.status();
      return keyCount;
    }
  }

  private <T extends @Nullable Object> T callDatabase(DatabaseCall<T> call) {
    closeLock.readLock().lock();
    try {
      if (nativeResources.isEmpty()) {
        throw StorageException.forFailure("Host storage " + directory + " is closed", null);
      }
      return call.call();
    } catch (RocksDBException e) {
      throw translateException(e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private void runWrite(DatabaseWrite write) {
    try {
      write.run();
    } catch (RocksDBException e) {
      throw writeFailures.recordFailure(translateException(e));
    }
  }

  private StorageException translateException(RocksDBException cause) {
    String message = "Host storage " + directory + " failed: " + cause.getMessage();
    Status status = cause.getStatus();
    return status != null && status.getSubCode() == Status.SubCode.NoSpace
        ? StorageException.forFullDisk(message, cause)
        : StorageException.forFailure(message, cause);
  }

  private final class Store implements GroupStore {
    /** Null for the host's own records. */
    private final @Nullable GroupId groupId;

    private final byte[] groupKey;
    private final ByteString prefix;
    private boolean listed;

    Store(GroupId groupId) {
      this(groupId, DATA_PREFIX.concat(groupId.bytes()));
    }

    Store(@Nullable GroupId groupId, ByteString prefix) {
      this.groupId = groupId;
      this.prefix = prefix;
      groupKey = (groupId == null ? prefix : GROUP_PREFIX.concat(groupId.bytes())).toByteArray();
      listed = groupId == null;
    }

    @Override
    public @Nullable ByteString get(ByteString key) {
      byte[] value = callDatabase(() -> database.get(encodeKey(key)));
      listed |= value != null;
      return value == null ? null : Bytes.wrap(value);
    }

    @Override
    public void scan(
        ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
      if (groupId != null
          && startKey.equals(HeadRangeCache.START_KEY)
          && endKey.equals(HeadRangeCache.END_KEY)) {
        headCache.scanRecords(groupId, visitor, each -> scanDatabase(startKey, endKey, each));
      } else {
        scanDatabase(startKey, endKey, visitor);
      }
    }

    private void scanDatabase(
        ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
      callDatabase(
          () ->
              scanRange(
                  prefix.concat(startKey),
                  prefix.concat(endKey),
                  (key, value) -> visitor.test(key.substring(prefix.size()), value)));
    }

    @Override
    public void commit(SortedMap<ByteString, ByteString> changes) {
      commitChanges(changes, syncedWrite);
    }

    @Override
    public void commitWithoutSync(SortedMap<ByteString, ByteString> changes) {
      commitChanges(changes, unsyncedWrite);
    }

    @Override
    public long getFreeBytes() {
      return disk.getFreeBytes();
    }

    @Override
    public long getFilesErasedAtMillis() {
      return fileEraser.getFilesErasedAtMillis();
    }

    private void commitChanges(SortedMap<ByteString, ByteString> changes, WriteOptions options) {
      if (!changes.isEmpty()) {
        writeBatch(List.of(new Write(this, changes)), options);
      }
    }

    private void reportDigestChange(SortedMap<ByteString, ByteString> changes) {
      if (groupId != null && changes.containsKey(DIGEST_KEY)) {
        digestListener.accept(groupId);
      }
    }

    private byte[] encodeKey(ByteString key) {
      return key.equals(DIGEST_KEY) ? groupKey : prefix.concat(key).toByteArray();
    }

    /**
     * Returns whether the group was stored. Deletes each key, because every range tombstone in the
     * memtable would slow down the reads of all groups.
     */
    private boolean deleteKeys() throws RocksDBException {
      if (database.get(groupKey) == null) {
        return false;
      }
      List<ByteString> keys = new ArrayList<>();
      ByteString endKey = prefix.concat(GroupStore.END_KEY);
      try (WriteBatch batch = new WriteBatch()) {
        try {
          scanRange(prefix, endKey, (key, value) -> keys.add(key));
        } catch (RocksDBException e) {
          // A scan also reads the values, and ends at a corrupt one.
          batch.deleteRange(prefix.toByteArray(), endKey.toByteArray());
        }
        batch.delete(groupKey);
        for (ByteString key : keys) {
          batch.delete(key.toByteArray());
        }
        runWrite(() -> database.write(syncedWrite, batch));
      }
      return true;
    }

    /** Returns whether this is the first commit of the group. */
    private boolean addChanges(WriteBatch batch, SortedMap<ByteString, ByteString> changes)
        throws RocksDBException {
      boolean firstCommit = !listed && !changes.isEmpty() && database.get(groupKey) == null;
      if (firstCommit) {
        batch.put(groupKey, new byte[0]);
      }
      for (Map.Entry<ByteString, ByteString> change : changes.entrySet()) {
        byte[] key = encodeKey(change.getKey());
        if (change.getValue().isEmpty()) {
          batch.delete(key);
        } else {
          batch.put(key, change.getValue().toByteArray());
        }
      }

      return firstCommit;
    }
  }
}
