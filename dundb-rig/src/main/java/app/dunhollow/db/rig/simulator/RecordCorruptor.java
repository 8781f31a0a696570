package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.replication.proto.LogItem;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Corrupts stored log entries and snapshot chunks, but never the last reachable copy of one. */
final class RecordCorruptor {
  private RecordCorruptor() {}

  static void corruptRecord(World world, Choices choices) {
    SimulatedGroup group = choices.pickOne(world.groups);
    choices
        .pickMatching(group.getReplicas(), SimulatedReplica::hasFounding)
        .ifPresent(replica -> corruptRecord(replica, choices));
  }

  private static void corruptRecord(SimulatedReplica replica, Choices choices) {
    Map<ByteString, ByteString> contents = readContents(replica);
    RecordType type = choices.drawPercent(25) ? RecordType.CHUNK : RecordType.LOG;
    choices
        .pickMatching(List.copyOf(contents.keySet()), type::matchesKey)
        .ifPresent(
            key -> {
              Trace trace = replica.machine.world.trace;
              trace.logEvent(
                  replica + " has a corrupt record: " + type + " " + RecordType.readNumber(key));
              trace.countState(
                  type == RecordType.LOG ? RareState.ENTRY_CORRUPTED : RareState.CHUNK_CORRUPTED);
              replica.corruptKeys.add(key);
            });
  }

  /** At a heal, makes each corrupt record readable again unless a neighbor has an intact copy. */
  static void restoreLastCopies(SimulatedGroup group) {
    for (SimulatedReplica replica : group.getReplicas()) {
      if (!replica.corruptKeys.isEmpty() && replica.machine.isRunning()) {
        Set<ByteString> intactCopies = new HashSet<>();
        for (SimulatedReplica neighbor : new Connectivity(group).getNeighbors(replica)) {
          if (!group.findRestrictedDevices().contains(neighbor.getId())) {
            Map<ByteString, ByteString> copies = readContents(neighbor);
            copies.keySet().removeAll(neighbor.corruptKeys);
            intactCopies.addAll(copies.values());
          }
        }
        Map<ByteString, ByteString> contents = readContents(replica);
        if (replica.corruptKeys.removeIf(key -> !intactCopies.contains(contents.get(key)))) {
          group.world.trace.logEvent(replica + " can read its last copies again");
        }
      }
    }
  }

  /**
   * Returns the entries and chunks of {@code replica} by key, in the form that all replicas share.
   */
  private static Map<ByteString, ByteString> readContents(SimulatedReplica replica) {
    Map<ByteString, ByteString> contents = new LinkedHashMap<>();
    for (LogItem item : replica.readRecords(RecordType.LOG, LogItem.parser())) {
      if (!item.getEntry().isEmpty()) {
        contents.put(RecordType.LOG.createKey(item.getPosition().getPosition()), item.getEntry());
      }
    }
    new RecordStore(replica.getStore())
        .scanBytes(RecordType.CHUNK, 0, (key, chunk) -> contents.put(key, chunk) == null);
    return contents;
  }
}
