package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.IndexRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.server.host.HostedGroups;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A production host on an in-memory store. */
final class SimulatedHost extends SimulatedMachine {
  private MemoryGroupStore store = new MemoryGroupStore();
  private @Nullable MemoryGroupStore backup;

  SimulatedHost(World world, String name, Identity identity) {
    super(world, name, identity, List.of(Address.parse(name + ":1")));
  }

  void eraseDisk() {
    crash();
    store = new MemoryGroupStore();
  }

  @Override
  void startProcess(Machine machine) {
    GroupStore faultyStore = new FaultyStore(store, this);
    var unused = new HostedGroups(machine, world.getHostList(), groupId -> faultyStore);
  }

  @Override
  GroupStore getStore() {
    return store;
  }

  @Override
  Membership getMembership() {
    return world.readMembership(List.of(this));
  }

  /** A host cannot show rows, so this reads the entry hashes in its index. */
  @Override
  BitSet getHeldWrites() {
    return world.ledger.findWritesWithAncestors(
        new RecordStore(store)
            .readMessages(RecordType.INDEX, 0, Long.MAX_VALUE, IndexRecord.parser()).stream()
                .map(IndexRecord::getHash)
                .toList());
  }

  @Override
  void saveBackup() {
    backup = store.copy();
  }

  @Override
  boolean hasBackup() {
    return backup != null;
  }

  @Override
  void restoreBackup() {
    crash();
    store = requireNonNull(backup).copy();
  }
}
