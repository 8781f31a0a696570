package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.IndexRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** One group in the in-memory store of a host. */
final class HostReplica extends SimulatedReplica {
  final SimulatedHost host;
  private MemoryGroupStore store = new MemoryGroupStore();
  private MemoryGroupStore backup = new MemoryGroupStore();

  HostReplica(SimulatedHost host, SimulatedGroup group) {
    super(host, group);
    this.host = host;
  }

  void eraseStore() {
    replaceStore(new MemoryGroupStore());
  }

  GroupStore copyStore() {
    return store.copy();
  }

  void saveBackup() {
    backup = store.copy();
  }

  void restoreBackup() {
    replaceStore(backup.copy());
  }

  @Override
  GroupStore getStore() {
    return store;
  }

  @Override
  Membership getMembership() {
    return group.readMembership(List.of(this));
  }

  /** A host cannot show rows, so this reads the entry hashes in its index. */
  @Override
  BitSet getHeldWrites() {
    return group.ledger.findWritesWithAncestors(
        Stream.concat(
                readRecords(RecordType.INDEX, IndexRecord.parser()).stream()
                    .map(IndexRecord::getHash),
                StoredLog.listErasedHashes(new RecordStore(getStore())).stream())
            .toList());
  }

  private void replaceStore(MemoryGroupStore replacement) {
    store = replacement;
    corruptKeys.clear();
  }
}
