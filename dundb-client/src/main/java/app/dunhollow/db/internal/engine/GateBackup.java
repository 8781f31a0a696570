package app.dunhollow.db.internal.engine;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the gate record in a file of its own, because no peer has it and both of its copies in the
 * database can share a page. The caller owns the group's executor.
 */
final class GateBackup {
  private static final Logger LOG = LoggerFactory.getLogger(GateBackup.class);
  private static final ByteString KEY = RecordType.GATE.createKey();

  private final Path file;
  private ByteString savedRecord = ByteString.EMPTY;

  GateBackup(Path databaseFile) {
    file = databaseFile.resolveSibling(databaseFile.getFileName() + "-gate");
  }

  /** Uses no fsync: the record has a checksum, and each open saves it again. */
  void saveRecord(GroupStore store) {
    try {
      ByteString record = store.get(KEY);
      if (record != null
          && !record.equals(savedRecord)
          && RecordStore.hasValidChecksum(KEY, record)) {
        if (Files.notExists(file)) {
          PrivateFiles.createFile(file);
        }
        Files.write(file, record.toByteArray());
        savedRecord = record;
      }
    } catch (IOException | StorageException e) {
      LOG.debug("Cannot write {}: {}", file, e.toString());
    }
  }

  /** Commits the saved record to a {@code store} that has log items, but no gate record. */
  void restoreRecord(GroupStore store) throws IOException {
    if (hasRecord(store, RecordType.GATE)
        || !hasRecord(store, RecordType.LOG)
        || Files.notExists(file)) {
      return;
    }
    ByteString record = Bytes.wrap(Files.readAllBytes(file));
    if (RecordStore.hasValidChecksum(KEY, record)) {
      SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
      changes.put(KEY, record);
      store.commit(changes);
    }
  }

  static boolean hasRecord(GroupStore store, RecordType type) {
    AtomicBoolean found = new AtomicBoolean();
    store.scan(
        type.createKey(),
        GroupStore.END_KEY,
        (key, value) -> {
          found.set(type.matchesKey(key));
          return false;
        });
    return found.get();
  }
}
