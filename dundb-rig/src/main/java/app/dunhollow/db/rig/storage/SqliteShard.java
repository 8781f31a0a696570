package app.dunhollow.db.rig.storage;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/** One SQLite file in WAL mode, with pooled readers and a writer thread that batches commits. */
final class SqliteShard implements AutoCloseable {
  private static final long MEMORY_MAP_BYTES = 1L << 36;
  private static final int WRITER_CACHE_KIB = 32 * 1024;

  private record PendingCommit(
      GroupId groupId, SortedMap<ByteString, ByteString> changes, CompletableFuture<Void> result) {}

  private final Path file;
  private final CachingConnection writer;
  private final ExecutorService writerThread = Executors.newSingleThreadExecutor();
  private final LinkedBlockingQueue<PendingCommit> pendingCommits = new LinkedBlockingQueue<>();
  private final Deque<CachingConnection> idleReaders = new ConcurrentLinkedDeque<>();
  private final AtomicLong groupCount = new AtomicLong();

  SqliteShard(Path file) {
    this.file = file;
    try {
      writer = openConnection(file);
      writer.prepareStatement("PRAGMA cache_size = " + -WRITER_CACHE_KIB).execute();
      writer
          .prepareStatement("CREATE TABLE IF NOT EXISTS groups (id BLOB PRIMARY KEY) WITHOUT ROWID")
          .execute();
      // A rowid table appends its values, and keeps the large ones out of the key index.
      writer
          .prepareStatement("CREATE TABLE IF NOT EXISTS data (key BLOB PRIMARY KEY, value BLOB)")
          .execute();
      try (ResultSet rows = writer.prepareStatement("SELECT count(*) FROM groups").executeQuery()) {
        groupCount.set(rows.getLong(1));
      }
    } catch (SQLException e) {
      throw translateException(e);
    }
  }

  GroupStore getStore(GroupId groupId) {
    return new Store(groupId);
  }

  long getGroupCount() {
    return groupCount.get();
  }

  @Override
  public void close() {
    writerThread.shutdown();
    try {
      for (CachingConnection reader : idleReaders) {
        reader.close();
      }
      writer.close();
    } catch (SQLException e) {
      throw translateException(e);
    }
  }

  private void writePendingCommits() {
    List<PendingCommit> batch = new ArrayList<>();
    if (pendingCommits.drainTo(batch) == 0) {
      return;
    }
    try {
      writeBatch(batch);
      batch.forEach(commit -> commit.result().complete(null));
    } catch (SQLException e) {
      batch.forEach(commit -> commit.result().completeExceptionally(e));
    }
  }

  private void writeBatch(List<PendingCommit> batch) throws SQLException {
    writer.prepareStatement("BEGIN IMMEDIATE").execute();
    try {
      int newGroupCount = 0;
      for (PendingCommit commit : batch) {
        ByteString prefix = commit.groupId().bytes();
        newGroupCount +=
            writer
                .prepareStatement("INSERT OR IGNORE INTO groups VALUES (?)", prefix)
                .executeUpdate();
        for (Map.Entry<ByteString, ByteString> change : commit.changes().entrySet()) {
          ByteString key = prefix.concat(change.getKey());
          if (change.getValue().isEmpty()) {
            writer.prepareStatement("DELETE FROM data WHERE key = ?", key).executeUpdate();
          } else {
            writer
                .prepareStatement("REPLACE INTO data VALUES (?, ?)", key, change.getValue())
                .executeUpdate();
          }
        }
      }
      writer.prepareStatement("COMMIT").execute();
      groupCount.addAndGet(newGroupCount);
    } catch (SQLException e) {
      writer.prepareStatement("ROLLBACK").execute();
      throw e;
    }
  }

  private StorageException translateException(Throwable cause) {
    return StorageException.forFailure("Shard " + file + " failed: " + cause.getMessage(), cause);
  }

  private final class Store implements GroupStore {
    private final GroupId groupId;

    Store(GroupId groupId) {
      this.groupId = groupId;
    }

    @Override
    public @Nullable ByteString get(ByteString key) {
      List<ByteString> values = new ArrayList<>();
      scan(key, key.concat(Bytes.wrap(new byte[1])), (foundKey, value) -> values.add(value));
      return values.isEmpty() ? null : values.get(0);
    }

    @Override
    public void scan(
        ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
      try {
        CachingConnection idleReader = idleReaders.poll();
        CachingConnection reader = idleReader != null ? idleReader : openConnection(file);
        PreparedStatement query =
            reader.prepareStatement(
                "SELECT key, value FROM data WHERE key >= ? AND key < ? ORDER BY key",
                groupId.bytes().concat(startKey),
                groupId.bytes().concat(endKey));
        try (ResultSet rows = query.executeQuery()) {
          while (rows.next()) {
            ByteString key = Bytes.wrap(rows.getBytes(1)).substring(GroupId.LENGTH);
            if (!visitor.test(key, Bytes.wrap(rows.getBytes(2)))) {
              return;
            }
          }
        } finally {
          idleReaders.push(reader);
        }
      } catch (SQLException e) {
        throw translateException(e);
      }
    }

    @Override
    public void commit(SortedMap<ByteString, ByteString> changes) {
      PendingCommit commit = new PendingCommit(groupId, changes, new CompletableFuture<>());
      pendingCommits.add(commit);
      try {
        writerThread.execute(SqliteShard.this::writePendingCommits);
        commit.result().join();
      } catch (CompletionException | RejectedExecutionException e) {
        throw translateException(e);
      }
    }
  }

  private static CachingConnection openConnection(Path file) throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setPragma(SQLiteConfig.Pragma.MMAP_SIZE, Long.toString(MEMORY_MAP_BYTES));
    return new CachingConnection(file, config);
  }
}
