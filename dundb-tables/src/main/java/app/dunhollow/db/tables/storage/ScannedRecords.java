package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.storage.GroupStore;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The records that a {@link PageScanner} finds in a damaged file, in a temporary database. A row of
 * an application's table can resemble one, so the caller must authenticate what it uses.
 */
public final class ScannedRecords implements GroupStore, AutoCloseable {
  private final SqlConnection connection;
  private final KeyValueTable records;

  /**
   * Keeps the records that pass {@code isValid}. A frame of {@code wal}, if that exists, can hold
   * an earlier, intact state of a page of {@code file}.
   */
  public ScannedRecords(
      Path file, Path wal, BiPredicate<ByteString, ByteString> isValid, Environment environment)
      throws IOException {
    connection = SqlConnection.openTemporary(environment);
    try {
      DatabaseFormat.initialize(connection);
      records = new KeyValueTable(connection);
      BiConsumer<ByteString, ByteString> storeRecord =
          (key, value) -> {
            if (isValid.test(key, value)) {
              connection.execute("REPLACE INTO _dundb_store VALUES (?, ?)", key, value);
            }
          };
      if (Files.exists(wal)) {
        PageScanner.scanWalRows(
            file,
            wal,
            row -> {
              if (!row.key().isEmpty()) {
                storeRecord.accept(row.key(), row.value());
              } else if (RecentRecords.isSlot(row.rowid(), row.value())) {
                RecentRecords.scanSlots(List.of(row.value()), storeRecord);
              }
            });
      }
      SortedMap<Long, ByteString> slots = new TreeMap<>();
      PageScanner.scanRows(
          file,
          row -> {
            if (!row.key().isEmpty()) {
              storeRecord.accept(row.key(), row.value());
            } else if (RecentRecords.isSlot(row.rowid(), row.value())) {
              slots.put(row.rowid(), row.value());
            }
          });
      RecentRecords.scanSlots(slots.values(), storeRecord);
    } catch (IOException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    return records.readValue(key);
  }

  @Override
  public void scan(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
    records.scanRange(startKey, endKey, visitor);
  }

  @Override
  public void commit(SortedMap<ByteString, ByteString> changes) {
    throw new UnsupportedOperationException("Scanned records are read-only");
  }

  @Override
  public void close() {
    connection.close();
  }
}
