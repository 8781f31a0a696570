package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The corrupt commits and chunks of which no neighbor has an intact copy, at one moment. */
final class LostRecords {
  private final Map<SimulatedReplica, Set<ByteString>> keysByReplica = new HashMap<>();

  LostRecords(Connectivity connectivity) {
    for (SimulatedReplica replica : connectivity.getReplicas()) {
      if (!replica.corruptKeys.isEmpty()) {
        keysByReplica.put(replica, findLostKeys(replica, connectivity));
      }
    }
  }

  /** Returns how many replicas have a lost record. */
  long countReplicas() {
    return keysByReplica.values().stream().filter(keys -> !keys.isEmpty()).count();
  }

  /**
   * Returns the writes that {@code replica} must pass on. A writer signs a snapshot of its rows.
   * Any other machine can send only the part of its log before a lost record.
   */
  BitSet findDeliverableWrites(SimulatedReplica replica, Set<MachineId> restricted) {
    BitSet writes = replica.getDeliverableWrites(restricted);
    Set<ByteString> lostKeys = keysByReplica.getOrDefault(replica, Set.of());
    if (lostKeys.isEmpty()
        || (replica instanceof DeviceReplica device && device.getState() == JoinState.WRITABLE)) {
      return writes;
    }
    boolean lostChunk = lostKeys.stream().anyMatch(RecordType.CHUNK::matchesKey);
    writes.and(
        replica.readLogWrites(
            item ->
                !lostKeys.contains(RecordType.LOG.createKey(item.getPosition().getPosition()))
                    && lostKeys.stream()
                        .noneMatch(
                            key -> key.startsWith(RecordType.COMMIT_PART.createKey(item.getHash())))
                    && !(lostChunk && item.getSnapshotSlot() != 0)));
    return writes;
  }

  private static Set<ByteString> findLostKeys(SimulatedReplica replica, Connectivity connectivity) {
    Set<ByteString> intactCopies = new HashSet<>();
    replica
        .readRecords(RecordType.CONTROL, LogRecord.parser())
        .forEach(copy -> intactCopies.add(copy.getEntry()));
    for (SimulatedReplica neighbor : connectivity.getNeighbors(replica)) {
      if (!connectivity.findRestrictedAuthors().contains(neighbor.getId())) {
        Map<ByteString, ByteString> copies = neighbor.readContents();
        copies.keySet().removeAll(neighbor.corruptKeys);
        intactCopies.addAll(copies.values());
      }
    }
    Map<ByteString, ByteString> lost = replica.readContents();
    lost.keySet().retainAll(replica.corruptKeys);
    lost.values().removeAll(intactCopies);
    return lost.keySet();
  }
}
