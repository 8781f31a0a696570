package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Corrupts stored log items, index records and snapshot chunks, also the last copy of one. */
final class RecordCorruptor {
  private RecordCorruptor() {}

  static void corruptRecord(World world, Choices choices) {
    SimulatedGroup group = choices.pickOne(world.groups);
    choices
        .pickMatching(group.getReplicas(), SimulatedReplica::hasFounding)
        .ifPresent(replica -> corruptRecord(replica, choices));
  }

  private static void corruptRecord(SimulatedReplica replica, Choices choices) {
    Choices erasureChoices = replica.machine.world.features.get(Feature.COMPACTION);
    if (erasureChoices != null && erasureChoices.drawPercent(15)) {
      corruptErasureRecord(replica, erasureChoices);
      return;
    }
    if (choices.drawPercent(25)) {
      choices
          .pickMatching(
              List.copyOf(replica.readContents().keySet()), key -> !RecordType.LOG.matchesKey(key))
          .ifPresent(key -> markCorrupt(replica, key, RareState.CHUNK_CORRUPTED));
      return;
    }
    List<LogRecord> items = replica.readRecords(RecordType.LOG, LogRecord.parser());
    // The latest items are the most likely to have no other copy.
    int startIndex = choices.drawPercent(30) ? Math.max(0, items.size() - 3) : 0;
    choices
        .pickMatching(items.subList(startIndex, items.size()), item -> true)
        .ifPresent(item -> corruptItemOrIndex(replica, item, choices.drawPercent(15)));
  }

  /**
   * The two copies of the erased ranges are repaired from each other, so at most one is corrupt.
   */
  private static void corruptErasureRecord(SimulatedReplica replica, Choices choices) {
    List<ByteString> keys = new ArrayList<>();
    RecordStore store = new RecordStore(replica.getStore());
    store.scanBytes(RecordType.PACKED_INDEX, 0, (key, value) -> keys.add(key));
    if (!keys.isEmpty()
        && replica.corruptKeys.stream().noneMatch(RecordType.ERASED_RANGES::matchesKey)) {
      keys.add(RecordType.ERASED_RANGES.createKey(choices.drawInt(0, 1)));
    }
    choices
        .pickMatching(keys, key -> true)
        .ifPresent(key -> markCorrupt(replica, key, RareState.ERASURE_RECORD_CORRUPTED));
  }

  /** An item and its index record are repaired from each other, so at most one is corrupt. */
  private static void corruptItemOrIndex(SimulatedReplica replica, LogRecord item, boolean index) {
    ByteString itemKey = RecordType.LOG.createKey(item.getPosition().getPosition());
    ByteString indexKey = RecordType.INDEX.createKey(item.getBranch(), item.getSequence());
    if (replica.corruptKeys.contains(itemKey) || replica.corruptKeys.contains(indexKey)) {
      return;
    }
    if (index && !item.getEntry().isEmpty()) {
      markCorrupt(replica, indexKey, RareState.INDEX_CORRUPTED);
    } else {
      markCorrupt(replica, itemKey, RareState.ENTRY_CORRUPTED);
    }
  }

  private static void markCorrupt(SimulatedReplica replica, ByteString key, RareState state) {
    Trace trace = replica.machine.world.trace;
    trace.logEvent(replica + ": " + state + " " + RecordType.readNumber(key));
    trace.countState(state);
    replica.corruptKeys.add(key);
    replica.group.damagedMachines.add(replica.getId());
  }
}
