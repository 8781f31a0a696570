package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.storage.GroupStore;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sums of the checksums of all rows, and of all schema changes, that have been written to a
 * file. They reveal a missing or outdated row, whose own checksum is valid.
 *
 * <p>Each commit stores them among its {@link RecentRecords}, which costs no further page.
 */
public final class ChecksumTotals {
  /** Follows {@link GroupStore#END_KEY}, so replication never sees the record. */
  public static final ByteString KEY = GroupStore.END_KEY.concat(ByteString.copyFromUtf8("sums"));

  private static final int RECORD_BYTES = 3 * Integer.BYTES;

  private int rowSum;
  private long rowWriteCount;
  private int schemaSum;
  private int groupNameHash;
  private ByteString storedRecord = ByteString.EMPTY;

  /**
   * Loads the stored sums, and throws unless the schema and the group name of {@code store} match.
   */
  public void loadAndVerify(KeyValueTable records, TableStore store) {
    ByteString record = records.readValue(KEY);
    storedRecord = record == null ? Bytes.wrap(new byte[RECORD_BYTES]) : record;
    if (storedRecord.size() != RECORD_BYTES) {
      throw store.getConnection().reportDamage("The record of the checksums is malformed", null);
    }
    ByteBuffer buffer = storedRecord.asReadOnlyByteBuffer();
    rowSum = buffer.getInt();
    schemaSum = buffer.getInt();
    groupNameHash = buffer.getInt();

    int actualSum = 0;
    for (List<Object> row :
        store.getConnection().queryRows("SELECT author, change FROM _dundb_schema")) {
      actualSum += hashSchemaChange(row.get(0), row.get(1));
    }
    if (actualSum != schemaSum
        || groupNameHash != RowChecksums.hashValue(store.readProperty("name"))) {
      throw store
          .getConnection()
          .reportDamage("The schema or the group name does not match its checksum", null);
    }
  }

  /**
   * Returns {@code changes}, with the record of the present sums if they differ from the stored.
   */
  public SortedMap<ByteString, ByteString> addRecord(
      SortedMap<ByteString, ByteString> changes, @Nullable String groupName) {
    groupNameHash = RowChecksums.hashValue(groupName);
    ByteString record =
        Bytes.wrap(
            ByteBuffer.allocate(RECORD_BYTES)
                .putInt(rowSum)
                .putInt(schemaSum)
                .putInt(groupNameHash)
                .array());
    if (record.equals(storedRecord)) {
      return changes;
    }
    storedRecord = record;
    SortedMap<ByteString, ByteString> allChanges = new TreeMap<>(Bytes.ORDER);
    allChanges.putAll(changes);
    allChanges.put(KEY, record);
    return allChanges;
  }

  /** Returns a number that changes with the rows and the schema. */
  public long getCombinedSum() {
    return (long) rowSum << Integer.SIZE | Integer.toUnsignedLong(schemaSum);
  }

  /** Returns a number that grows with each write of a row's state. */
  public long getRowWriteCount() {
    return rowWriteCount;
  }

  void clearSums() {
    rowSum = 0;
    schemaSum = 0;
  }

  int getRowSum() {
    return rowSum;
  }

  void replaceRow(int previousChecksum, int checksum) {
    rowSum += checksum - previousChecksum;
    rowWriteCount++;
  }

  void addSchemaChange(ByteString author, ByteString change) {
    schemaSum += hashSchemaChange(author, change);
  }

  void removeSchemaChange(ByteString author, ByteString change) {
    schemaSum -= hashSchemaChange(author, change);
  }

  /** Returns an action that restores the present sums. */
  Runnable markState() {
    int initialRowSum = rowSum;
    int initialSchemaSum = schemaSum;
    return () -> {
      rowSum = initialRowSum;
      schemaSum = initialSchemaSum;
    };
  }

  private static int hashSchemaChange(Object author, Object change) {
    return RowChecksums.hashValue(author) + RowChecksums.hashValue(change);
  }
}
