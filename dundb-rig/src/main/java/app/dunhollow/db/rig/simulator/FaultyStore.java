package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a machine intercept the commits of a replica's store, to fail them or to crash around them,
 * and returns the replica's corrupt records with a flipped bit.
 */
record FaultyStore(GroupStore store, SimulatedReplica replica, Runnable onCommit)
    implements GroupStore {
  FaultyStore(GroupStore store, SimulatedReplica replica) {
    this(store, replica, () -> {});
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    ByteString value = store.get(key);
    return value == null ? null : applyCorruption(key, value);
  }

  @Override
  public void scan(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
    store.scan(startKey, endKey, (key, value) -> visitor.test(key, applyCorruption(key, value)));
  }

  @Override
  public void commit(SortedMap<ByteString, ByteString> changes) {
    replica.machine.runCommit(
        changes.hashCode(),
        () -> {
          boolean hadUnappliedItem =
              !replica.corruptKeys.isEmpty()
                  && changes.keySet().stream()
                      .anyMatch(
                          key -> RecordType.UNAPPLIED.matchesKey(key) && store.get(key) != null);
          store.commit(changes);
          onCommit.run();
          replica.group.history.recordCommit(replica, new RecordStore(store), changes.keySet());
          replica.group.erasures.recordCommit(replica, new RecordStore(store), changes.keySet());
          if (replica.corruptKeys.removeAll(changes.keySet())) {
            recordRepair(changes, hadUnappliedItem);
          }
        });
  }

  @Override
  public boolean hasUncommittedRows() {
    return store.hasUncommittedRows();
  }

  @Override
  public void rollback() {
    store.rollback();
  }

  private void recordRepair(SortedMap<ByteString, ByteString> changes, boolean hadUnappliedItem) {
    World world = replica.machine.world;
    if (changes.keySet().stream().noneMatch(RecordType.DETACHED::matchesKey)) {
      world.trace.countState(RareState.CORRUPT_RECORD_REPLACED);
      return;
    }
    replica.hasTruncatedUnappliedItem = hadUnappliedItem;
    world.trace.logEvent(replica + " truncates its log");
    world.trace.countState(RareState.LOG_TRUNCATED);
    world.scheduler.execute(replica.group::discardDestroyedWrites);
  }

  private ByteString applyCorruption(ByteString key, ByteString value) {
    if (replica.corruptKeys.isEmpty() || !replica.corruptKeys.contains(key)) {
      return value;
    }
    byte[] bytes = value.toByteArray();
    bytes[bytes.length / 2] ^= 1;
    return Bytes.wrap(bytes);
  }
}
