package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.replication.log.ErasedItem;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.proto.PackedIndexRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads the erased part of a stored log, without the product's code for it. */
final class StoredLog {
  private static final int HASH_LENGTH = 32;

  private StoredLog() {}

  /** Returns the hashes of the erased entries, by position. Several snapshot tips can share one. */
  static NavigableMap<Long, List<ByteString>> readErasedHashes(RecordStore store) {
    NavigableMap<Long, List<ByteString>> hashes = new TreeMap<>();
    for (PackedIndexRecord block :
        store.readMessages(
            RecordType.PACKED_INDEX, 0, Long.MAX_VALUE, PackedIndexRecord.parser())) {
      long position = 0;
      for (int index = 0; index < block.getPositionStepsCount(); index++) {
        position += block.getPositionSteps(index);
        hashes
            .computeIfAbsent(position, unused -> new ArrayList<>())
            .add(block.getHashes().substring(index * HASH_LENGTH, (index + 1) * HASH_LENGTH));
      }
    }
    return hashes;
  }

  static List<ByteString> listErasedHashes(RecordStore store) {
    return readErasedHashes(store).values().stream().flatMap(List::stream).toList();
  }

  /** Returns the items in log order. Each erased entry is a snapshot item with its hash. */
  static List<LogRecord> readItems(RecordStore store) {
    List<LogRecord> items =
        new ArrayList<>(store.readMessages(RecordType.LOG, 0, Long.MAX_VALUE, LogRecord.parser()));
    readErasedHashes(store)
        .forEach(
            (position, hashes) ->
                hashes.forEach(
                    hash ->
                        items.add(
                            LogRecord.newBuilder()
                                .setHash(hash)
                                .setSnapshotSlot(ErasedItem.SLOT)
                                .setPosition(LogPosition.newBuilder().setPosition(position))
                                .build())));
    items.sort(Comparator.comparingLong(item -> item.getPosition().getPosition()));
    return items;
  }
}
