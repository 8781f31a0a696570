package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.Replica;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.ReplicaRouter;
import app.dunhollow.db.replication.fleet.HostList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The replicas that a host holds in memory. A stream loads its group, and an idle group is
 * unloaded. Thread-safe; no method blocks, so it also runs in the simulator.
 */
public final class HostedGroups {
  /** An idle replica stays loaded this long, so that a burst of short streams loads it once. */
  static final long IDLE_TIMEOUT_MILLIS = 10_000;

  /** Above this number of loaded replicas, an idle one is unloaded at once. */
  private static final int MAX_CACHED_GROUP_COUNT = 30_000;

  private final Machine machine;
  private final FleetPolicy policy;
  private final Function<GroupId, GroupStore> getStore;
  private final Map<GroupId, LoadedGroup> groups = new ConcurrentHashMap<>();

  /** Starts to accept the streams of {@code machine}. {@code getStore} must not block. */
  public HostedGroups(Machine machine, HostList hostList, Function<GroupId, GroupStore> getStore) {
    this.machine = machine;
    this.policy = new FleetPolicy(hostList);
    this.getStore = getStore;
    machine.network().acceptStreams(new ReplicaRouter(this::getReplica));
  }

  public int getLoadedGroupCount() {
    return groups.size();
  }

  /** Commits and closes every replica. Close the network first, so that no stream loads another. */
  public CompletableFuture<Void> closeReplicas() {
    return CompletableFuture.allOf(
        groups.values().stream()
            .map(
                group ->
                    CompletableFuture.runAsync(group.replica::close, group.replica.getExecutor()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private Replica getReplica(GroupId groupId) {
    return groups.computeIfAbsent(groupId, LoadedGroup::new).replica;
  }

  /** Runs on the executor of its replica. */
  private final class LoadedGroup implements ReplicaListener {
    private final GroupId groupId;
    private final Replica replica;

    /** False for a group id that only a stranger has named. */
    private boolean stored;

    private boolean unloadScheduled;

    LoadedGroup(GroupId groupId) {
      this.groupId = groupId;
      replica = Replica.forHost(machine, groupId, getStore.apply(groupId), policy, this);
    }

    @Override
    public void onMembershipChanged() {
      stored = true;
    }

    @Override
    public void onIdle() {
      if (!unloadScheduled) {
        unloadScheduled = true;
        boolean cached = stored && groups.size() <= MAX_CACHED_GROUP_COUNT;
        replica.getExecutor().schedule(cached ? IDLE_TIMEOUT_MILLIS : 0, this::unloadIfIdle);
      }
    }

    private void unloadIfIdle() {
      if (replica.closeIfIdle()) {
        groups.remove(groupId, this);
      } else {
        unloadScheduled = false;
      }
    }
  }
}
