package app.dunhollow.db.replication;

import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;

/** Finds and damages the records of a {@link TestMachine}. */
public final class CorruptRecords {
  private CorruptRecords() {}

  public static LogRecord findLastItem(TestMachine machine) {
    List<LogRecord> items = readItems(machine);
    return items.get(items.size() - 1);
  }

  public static ByteString findLastItemKey(TestMachine machine) {
    return findItemKey(machine, findLastItem(machine));
  }

  /** Returns the key under which {@code machine} stores {@code item} of any machine's log. */
  public static ByteString findItemKey(TestMachine machine, LogRecord item) {
    return readItems(machine).stream()
        .filter(candidate -> candidate.getHash().equals(item.getHash()))
        .map(copy -> RecordType.LOG.createKey(copy.getPosition().getPosition()))
        .findFirst()
        .orElseThrow();
  }

  public static void restartWithCorruptRecord(TestMachine machine, ByteString key) {
    TestDisk disk = machine.disk.copy();
    disk.corruptRecord(key);
    machine.restartWith(disk);
  }

  private static List<LogRecord> readItems(TestMachine machine) {
    return new RecordStore(machine.disk)
        .readMessages(RecordType.LOG, 0, Long.MAX_VALUE, LogRecord.parser());
  }
}
