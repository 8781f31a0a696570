package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A loaded group of {@link HostedGroups}. Its state is confined to the replica's executor. */
final class HostedGroup implements ReplicaListener {
  private final HostedGroups owner;
  private final MachineId self;
  private final GroupId groupId;
  private final GroupForwarder forwarder;
  private final Replica replica;

  /** False for a group id that only a stranger has named. */
  private boolean stored;

  /** False if only background repair has loaded the group, which is then not worth caching. */
  private volatile boolean used;

  private boolean unloadScheduled;

  /** Whether an import holds the executor until its flush. Any thread. */
  volatile boolean locked;

  HostedGroup(
      HostedGroups owner, Machine machine, GroupId groupId, GroupStore store, HostPolicy policy) {
    this.owner = owner;
    this.self = machine.identity().getId();
    this.groupId = groupId;
    forwarder =
        new GroupForwarder(
            groupId,
            owner.getSender(),
            task -> getReplica().tryExecute(task),
            () -> getReplica().requestPass());
    replica = Replica.forHost(machine, groupId, new DigestingStore(store), policy, forwarder, this);
  }

  Replica getReplica() {
    return replica;
  }

  /** Includes the changes that are about to be committed. */
  ByteString computeDigest() {
    return HostStorage.createDigest(replica.computeFrontierDigest(), replica.getSnapshotWeight());
  }

  /** Any thread. */
  void markUsed() {
    used = true;
  }

  @Override
  public void onStatusChanged(ReplicaStatus status) {
    ReplicaError error = status.lastError();
    if (error != null && error.code().equals(ErrorCode.STORAGE_FAILURE.name())) {
      owner.getListener().onStoreFailed(groupId);
      // A replica that cannot load never becomes idle.
      onIdle();
    }
  }

  @Override
  public void onMembershipChanged() {
    stored = true;
    if (!replica.getMembership().isHost(self)) {
      owner.getListener().onNotOwned(groupId);
    }
  }

  @Override
  public void onIdle() {
    if (!unloadScheduled) {
      unloadScheduled = true;
      replica
          .getExecutor()
          .schedule(stored && used ? owner.getIdleTimeoutMillis() : 0, this::unloadIfIdle);
    }
  }

  private void unloadIfIdle() {
    if (!forwarder.isPending() && replica.closeIfIdle()) {
      owner.removeGroup(groupId, this);
    } else {
      unloadScheduled = false;
    }
  }

  /** Stores the digest atomically with the records that change it. */
  private final class DigestingStore implements GroupStore {
    private final GroupStore store;
    private ByteString storedDigest = ByteString.EMPTY;

    DigestingStore(GroupStore store) {
      this.store = store;
    }

    @Override
    public @Nullable ByteString get(ByteString key) {
      return store.get(key);
    }

    @Override
    public void scan(
        ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
      store.scan(startKey, endKey, visitor);
    }

    @Override
    public void commit(SortedMap<ByteString, ByteString> changes) {
      try {
        if (needsSync(changes)) {
          store.commit(addDigest(changes));
        } else {
          store.commitWithoutSync(addDigest(changes));
        }
      } catch (StorageException e) {
        recordFailure();
        throw e;
      }
    }

    @Override
    public boolean commitsAsynchronously() {
      return true;
    }

    @Override
    public void beginCommit(
        SortedMap<ByteString, ByteString> changes, Consumer<@Nullable RuntimeException> callback) {
      boolean sync = needsSync(changes);
      owner
          .getCommitter()
          .submitCommit(
              new HostStorage.Write(store, addDigest(changes)),
              sync,
              failure -> {
                if (failure != null) {
                  recordFailure();
                }
                callback.accept(failure);
              });
    }

    private static boolean needsSync(SortedMap<ByteString, ByteString> changes) {
      return !changes.keySet().stream().allMatch(RecordType::isExpendable);
    }

    private SortedMap<ByteString, ByteString> addDigest(SortedMap<ByteString, ByteString> changes) {
      ByteString digest = computeDigest();
      if (digest.equals(storedDigest)) {
        return changes;
      }
      SortedMap<ByteString, ByteString> allChanges = new TreeMap<>(changes);
      allChanges.put(HostStorage.DIGEST_KEY, digest);
      storedDigest = digest;
      return allChanges;
    }

    private void recordFailure() {
      storedDigest = ByteString.EMPTY;
      owner.getListener().onCommitFailed(groupId);
    }
  }
}
