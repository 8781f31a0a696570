package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.proto.IndexRecord;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What each machine has ever stored of one group, also on disks that it has lost since. */
final class StorageHistory {
  private final SimulatedGroup group;
  private final Map<MachineId, Set<ByteString>> deviceHashes = new HashMap<>();
  private final Map<MachineId, Set<ByteString>> hostHashes = new HashMap<>();
  private final Set<MachineId> fleetAuthors = new HashSet<>();

  StorageHistory(SimulatedGroup group) {
    this.group = group;
  }

  /**
   * Reads the records at {@code keys}, which {@code replica} has just committed to {@code store}.
   */
  void recordCommit(SimulatedReplica replica, RecordStore store, Set<ByteString> keys) {
    for (ByteString key : keys) {
      if (RecordType.INDEX.matchesKey(key)) {
        (replica instanceof HostReplica ? hostHashes : deviceHashes)
            .computeIfAbsent(replica.getId(), unused -> new HashSet<>())
            .add(store.getMessageOrEmpty(key, IndexRecord.parser()).getHash());
      } else if (RecordType.LOG.matchesKey(key)) {
        recordItem(store.getMessageOrEmpty(key, LogRecord.parser()));
      }
    }
    if (keys.stream().anyMatch(RecordType.CONTROL::matchesKey)) {
      group.revocations.recordStoredEntries(() -> readControlHashes(store));
    }
  }

  static List<ByteString> readControlHashes(RecordStore store) {
    return store.readMessages(RecordType.CONTROL, 0, Long.MAX_VALUE, LogRecord.parser()).stream()
        .map(LogRecord::getHash)
        .toList();
  }

  /** Returns the hosts that store or once stored the write {@code number}. */
  List<MachineId> listHosts(int number) {
    return listHolders(hostHashes, number);
  }

  /** Returns the devices that store or once stored the write {@code number}. */
  List<MachineId> listDevices(int number) {
    return listHolders(deviceHashes, number);
  }

  private List<MachineId> listHolders(Map<MachineId, Set<ByteString>> hashes, int number) {
    return hashes.entrySet().stream()
        .filter(held -> group.ledger.findWritesWithAncestors(held.getValue()).get(number))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void recordItem(LogRecord item) {
    SignedEntry entry = RefusedInputException.parseInput(SignedEntry.parser(), item.getEntry());
    if (entry.getKind() == Entry.KIND_CONTROL) {
      recordControl(
          new MachineId(entry.getAuthor()),
          RefusedInputException.parseInput(ControlRecord.parser(), entry.getPayload()));
    } else if (entry.getParentsCount() > 0) {
      group.ledger.recordParents(
          item.getHash(),
          entry.getParentsList().stream().map(SignedEntry.Parent::getHash).toList());
    }
  }

  private void recordControl(MachineId author, ControlRecord record) {
    if (record.hasFleetChange()) {
      fleetAuthors.add(author);
    } else if (record.hasAdmission()) {
      MachineId device = new MachineId(record.getAdmission().getDevice());
      // A host admits with the authority of the admin that added its fleet.
      group.revocations.recordAdmission(
          device, hostHashes.containsKey(author) ? fleetAuthors : Set.of(author));
    }
  }
}
