package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.HostSyncResult;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.server.proto.Append;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that a host holds in memory. A stream loads its group, and an idle group is
 * unloaded. Thread-safe; no method blocks, so it also runs in the simulator.
 */
public final class HostedGroups implements PeerNetwork.StreamAcceptor {

  /** A lookup can find a group that has just been closed, and is about to be removed. */
  private static final int MAX_LOOKUP_COUNT = 3;

  /** Receives events on the executor of the group. */
  interface Listener {
    default void onStoreFailed(GroupId groupId) {}

    /** Entries that another host has sent, and will not send again unasked, may be lost. */
    default void onCommitFailed(GroupId groupId) {}

    /** A group has ended its sync although the reachable {@code hosts} may lack its entries. */
    default void onUnconfirmed(List<MachineId> hosts) {}

    /** See {@link MissedAppends#tryDefer}. */
    default boolean tryDeferAppend(MachineId owner, GroupId groupId) {
      return false;
    }

    /** This host stores the group, and the group's records do not name it as a host. */
    default void onNotOwned(GroupId groupId) {}

    /** A commit has changed the checkpoints or the deletion of the group. Any thread. */
    default void onCheckpointsChanged(GroupId groupId) {}
  }

  private final Machine machine;
  private final FleetPolicy policy;
  private final Function<GroupId, GroupStore> getStore;
  private final GroupCommitter committer;
  private final ReplicationSender sender;
  private final UsageIndex usage;
  private final LongAdder engineStartCount = new LongAdder();
  private final Map<GroupId, HostedGroup> groups = new ConcurrentHashMap<>();

  /** An erasure loses votes on limited invitations, so it counts as a restart of that group. */
  private final Map<GroupId, Long> erasedAtMillis = new ConcurrentHashMap<>();

  private volatile Listener listener = new Listener() {};
  private volatile HeadObserver headObserver = HeadObserver.NONE;

  HostedGroups(
      Machine machine,
      FleetPolicy policy,
      Function<GroupId, GroupStore> getStore,
      GroupCommitter committer,
      UsageIndex usage) {
    this.usage = usage;
    this.committer = committer;
    sender = new ReplicationSender(machine, policy);
    this.machine = machine;
    this.policy = policy;
    this.getStore = getStore;
  }

  @Override
  public StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    OpeningMessage opening = OpeningMessage.parse(openingMessage);
    GroupId groupId = opening.groupId();
    Refusal refusal = policy.findRefusal(groupId, stream.getPeer());
    for (int lookupCount = 0; refusal == null && lookupCount < MAX_LOOKUP_COUNT; lookupCount++) {
      StreamListener listener = getGroupForPeer(groupId).tryAccept(stream, opening);
      if (listener != null) {
        if (policy.findRefusal(groupId, stream.getPeer()) != null) {
          // The order has arrived meanwhile, and may have missed this stream.
          closeDeviceStreams(groupId);
        }
        return listener;
      }
    }
    if (refusal != null) {
      stream.sendMessage(SyncMessage.newBuilder().setRefusal(refusal).build().toByteString());
    }
    stream.close();
    return Channel.createIgnoringListener();
  }

  void closeDeviceStreams(GroupId groupId) {
    HostedGroup group = groups.get(groupId);
    if (group != null) {
      group.closeStreams(peer -> !policy.getOrders().isFormerHost(peer));
    }
  }

  UsageIndex getUsage() {
    return usage;
  }

  /** Calls {@code callback} once, on any thread. */
  void appendFromHost(MachineId host, Append append, Consumer<AppendResult> callback) {
    GroupId groupId = new GroupId(append.getGroupId());
    if (policy.getOrders().isDeleted(groupId)) {
      callback.accept(AppendResult.REFUSED);
      return;
    }
    for (int lookupCount = 0; lookupCount < MAX_LOOKUP_COUNT; lookupCount++) {
      if (getGroupForPeer(groupId).tryAppendFromHost(host, append, callback)) {
        return;
      }
    }
    callback.accept(AppendResult.REFUSED);
  }

  /**
   * Runs {@code task} on the executor of a stored group, with a test of whether a device is a
   * member. That test is null if the group cannot be read; the task may then run on any thread.
   */
  void runWithMembers(
      GroupId groupId, BiConsumer<HostedGroup, @Nullable Predicate<MachineId>> task) {
    for (int lookupCount = 1; ; lookupCount++) {
      HostedGroup group = getGroup(groupId);
      if (group.tryRunWithMembers(isMember -> task.accept(group, isMember))) {
        return;
      } else if (lookupCount == MAX_LOOKUP_COUNT) {
        task.accept(group, null);
        return;
      }
    }
  }

  /** See {@link HostedGroup#tryInspect}. */
  <T> boolean tryInspect(
      GroupId groupId,
      Function<GroupHead, @Nullable T> readHead,
      Function<Replica, T> readEngine,
      Consumer<T> callback) {
    return IntStream.range(0, MAX_LOOKUP_COUNT)
        .anyMatch(unused -> getGroup(groupId).tryInspect(readHead, readEngine, callback));
  }

  void recordEngineStart() {
    engineStartCount.increment();
  }

  long getEngineStartCount() {
    return engineStartCount.sum();
  }

  public int getLoadedGroupCount() {
    return groups.size();
  }

  /** Commits and closes every replica. Close the network first, so that no stream loads another. */
  public CompletableFuture<Void> closeReplicas() {
    return CompletableFuture.allOf(
        groups.values().stream()
            // A locked group has loaded nothing, and a full disk can keep it locked.
            .filter(group -> !group.locked)
            .map(
                group -> CompletableFuture.runAsync(group::close, group.getReplica().getExecutor()))
            .toArray(CompletableFuture<?>[]::new));
  }

  void setListener(Listener newListener) {
    listener = newListener;
  }

  GroupCommitter getCommitter() {
    return committer;
  }

  ReplicationSender getSender() {
    return sender;
  }

  void setHeadObserver(HeadObserver observer) {
    headObserver = observer;
  }

  HeadObserver getHeadObserver() {
    return headObserver;
  }

  Listener getListener() {
    return listener;
  }

  Set<GroupId> getLoadedGroupIds() {
    return Collections.unmodifiableSet(groups.keySet());
  }

  boolean runsEngine(GroupId groupId) {
    HostedGroup group = groups.get(groupId);
    return group != null && group.runsEngine();
  }

  /** Makes a loaded group act on a change of the policy. Any other does so when it loads. */
  void refreshPolicy(GroupId groupId) {
    HostedGroup group = groups.get(groupId);
    if (group != null) {
      group.refreshPolicy();
    }
  }

  /** Loads the group and calls {@link Replica#syncWithHosts}. */
  CompletableFuture<HostSyncResult> syncGroup(
      GroupId groupId, Predicate<MachineId> targets, List<ByteString> corruptKeys) {
    refreshPolicy(groupId);
    HostedGroup group = getGroup(groupId);
    return CompletableFuture.completedFuture(corruptKeys)
        .thenComposeAsync(
            keys -> group.getReplica().syncWithHosts(targets, keys), group::executeWithEngine);
  }

  /**
   * Runs {@code eraseStore} once all owners in this fleet have stored a group that this host no
   * longer owns, even if it has moved to another fleet. Returns false if that has to be tried
   * again.
   */
  CompletableFuture<Boolean> handOverGroup(GroupId groupId, Runnable eraseStore) {
    refreshPolicy(groupId);
    HostedGroup group = getGroup(groupId);
    Replica replica = group.getReplica();
    // The result is handled inside the replica's pass, so no entry can arrive before the digest.
    return CompletableFuture.completedFuture(replica)
        .thenComposeAsync(
            loaded ->
                loaded
                    .syncWithHosts(host -> true, List.of())
                    .thenCompose(result -> eraseIfHandedOver(groupId, group, result, eraseStore)),
            group::executeWithEngine);
  }

  /**
   * Ends the streams of the group, and runs {@code eraseStore} before it can load again. Returns
   * false instead unless {@code condition} holds on the group's executor.
   */
  CompletableFuture<Boolean> eraseGroup(
      GroupId groupId, BooleanSupplier condition, Runnable eraseStore) {
    return eraseIf(groupId, getGroup(groupId), condition, eraseStore);
  }

  /**
   * Keeps a group from loading: its streams wait until the result is run, on any thread. Returns
   * null if the group is loaded.
   */
  @Nullable Runnable tryLockUnloaded(GroupId groupId) {
    HostedGroup group = createGroup(groupId);
    Replica replica = group.getReplica();
    // Cannot block, because no other thread knows this executor yet.
    replica.getExecutor().acquire();
    group.locked = true;
    if (groups.putIfAbsent(groupId, group) != null) {
      return null;
    }
    return () -> {
      if (replica.closeIfIdle()) {
        removeGroup(groupId, group);
      }
      group.locked = false;
      replica.getExecutor().release();
    };
  }

  /** Returns whether {@link #tryLockUnloaded} holds the group, whose records may not be durable. */
  boolean isLocked(GroupId groupId) {
    HostedGroup group = groups.get(groupId);
    return group != null && group.locked;
  }

  void removeGroup(GroupId groupId, HostedGroup group) {
    groups.remove(groupId, group);
  }

  private CompletableFuture<Boolean> eraseIfHandedOver(
      GroupId groupId, HostedGroup group, HostSyncResult result, Runnable eraseStore) {
    if (result.usedByOthers()) {
      return CompletableFuture.completedFuture(false);
    }
    Replica replica = group.getReplica();
    // The owners refuse a host that its own log never names. Its copy counted towards no majority.
    boolean handedOver =
        result.confirmedHosts().equals(result.hosts())
            || !replica.getMembership().hasBeenHost(machine.identity().getId());
    if (!handedOver) {
      return CompletableFuture.completedFuture(false);
    }
    ByteString digest = group.computeDigest();
    return eraseIf(groupId, group, () -> group.computeDigest().equals(digest), eraseStore);
  }

  private CompletableFuture<Boolean> eraseIf(
      GroupId groupId, HostedGroup group, BooleanSupplier condition, Runnable eraseStore) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (!group.equals(groups.get(groupId)) || !condition.getAsBoolean()) {
            return false;
          }
          try {
            group.getReplica().close();
            policy.removeGroupState(groupId);
            erasedAtMillis.put(groupId, machine.environment().clock().getWallMillis());
            eraseStore.run();
            return true;
          } finally {
            removeGroup(groupId, group);
          }
        },
        group::executeWithEngine);
  }

  private HostedGroup getGroupForPeer(GroupId groupId) {
    HostedGroup group = getGroup(groupId);
    if (!policy.isAwaitingRepair(groupId)) {
      group.markUsed();
    }
    return group;
  }

  private HostedGroup getGroup(GroupId groupId) {
    return groups.computeIfAbsent(groupId, this::createGroup);
  }

  private HostedGroup createGroup(GroupId groupId) {
    Long erasedMillis = erasedAtMillis.get(groupId);
    Machine groupMachine = erasedMillis == null ? machine : machine.withDiskCreatedAt(erasedMillis);
    return new HostedGroup(this, groupMachine, groupId, getStore.apply(groupId), policy);
  }
}
