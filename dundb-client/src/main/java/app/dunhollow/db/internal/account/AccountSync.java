package app.dunhollow.db.internal.account;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.AccountState;
import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.SyncError;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.internal.engine.CommitReceipt;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.membership.wire.DirectoryEntry;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a device's groups agree with its account's {@link Directory}, in passes that each start
 * from the stored state. It has no thread or timer, so the simulator runs it unchanged. Only the
 * methods that say so are thread-safe.
 */
public final class AccountSync {
  private static final Logger LOG = LoggerFactory.getLogger(AccountSync.class);

  /** How long the app's removal waits for a group to catch up. */
  private static final long REMOVAL_DELAY_MILLIS = 5_000;

  /**
   * How long a new device has to join by itself, times the position of the device that links it.
   */
  private static final long LINK_DELAY_MILLIS = 3_000;

  /** A pass opens dormant groups for this long, so that a call with a new key returns soon. */
  private static final long SLICE_MILLIS = 200;

  /** A paused directory is synced at these times, since its hosts may have lost it. */
  private static final long FIRST_REFRESH_DELAY_MILLIS = 30_000;

  private static final long REFRESH_INTERVAL_MILLIS = 3_600_000;

  private static final long RETRY_DELAY_MILLIS = 5_000;

  /** How long a reader waits for a writer, which may be offline, to raise a group's level. */
  private static final long LEVEL_TIMEOUT_MILLIS = 10_000;

  /** A group that needs no update until one of these changes. */
  private record Settled(long membershipVersion, GroupState state, ByteString directoryHash) {}

  private final Machine machine;
  private final AccountGroups groups;
  private final AccountStore store;
  private final AccountJoins joins;
  private final JoinPriorities priorities;
  private final Map<GroupId, Settled> settledGroups = new ConcurrentHashMap<>();
  private final Map<GroupId, Supplier<GroupStatus>> directoryExchanges = new HashMap<>();
  private final Set<GroupId> groupsAwaitingAdmin = new HashSet<>();
  private final Set<GroupId> unreplicatedGroups = new HashSet<>();
  private final Map<GroupId, Long> levelDeadlines = new HashMap<>();
  private final Map<MachineId, Long> firstSeenMillis = new HashMap<>();
  private final Map<GroupId, SyncError> errors = new LinkedHashMap<>();
  private final Set<MachineId> removedDevices = new TreeSet<>();
  private volatile @Nullable Directory directory;
  private volatile AccountStatus status = createStatus(AccountState.JOINING, null);
  private volatile boolean directoryReplicated;
  private @Nullable Supplier<GroupStatus> requestedExchange;
  private @Nullable SyncError failure;
  private boolean directoryPaused = true;
  private long removalDeadlineMillis;
  private long nextPassMillis;
  private long sliceEndMillis;
  private long firstErasureMillis = Long.MAX_VALUE;
  private long refreshMillis;
  private volatile boolean idle;

  public AccountSync(Machine machine, AccountGroups groups, AccountStore store) {
    this.machine = machine;
    this.groups = groups;
    this.store = store;
    priorities = new JoinPriorities(groups, machine.environment().clock());
    joins = new AccountJoins(machine, groups, store, priorities);
    removalDeadlineMillis = getNowMillis() + REMOVAL_DELAY_MILLIS;
    refreshMillis = getNowMillis() + FIRST_REFRESH_DELAY_MILLIS;
  }

  static boolean isExcluded(GroupStatus status) {
    return status.state() == GroupState.REJECTED || status.state() == GroupState.REMOVED;
  }

  /** Returns the result of the latest pass. Any thread. */
  public AccountStatus getStatus() {
    return status;
  }

  /** Returns false if an event of {@code groupId} needs no pass. Any thread; does not block. */
  public boolean needsPass(GroupId groupId) {
    Settled settled = settledGroups.get(groupId);
    GroupEngine engine = groups.findOpenEngine(groupId);
    return settled == null
        || (engine != null
            && (engine.getMembership().getVersion() != settled.membershipVersion()
                || !engine.getReplica().getStatus().state().name().equals(settled.state().name())));
  }

  /** Returns whether nothing is left to do for the key to restore {@code groupId}. Any thread. */
  public boolean isCovered(GroupId groupId) {
    return directory == null || (directoryReplicated && !needsPass(groupId));
  }

  /** Reports that the app uses {@code groupId}. Returns whether a pass is due. Any thread. */
  public boolean prioritizeGroup(GroupId groupId) {
    return !settledGroups.containsKey(groupId) && priorities.requestGroup(groupId);
  }

  /** Call before the app forgets {@code groupId}, so that no pass joins it again. Any thread. */
  public void markForgotten(GroupId groupId) {
    if (store.findDirectoryId() != null) {
      store.updateContent(
          file -> {
            Set<ByteString> ids = new LinkedHashSet<>(file.getForgottenIdsList());
            ids.addAll(AccountJoins.listForgottenIds(groupId, directory));
            file.clearForgottenIds().addAllForgottenIds(ids);
          });
    }
  }

  /** Call before the app redeems an invitation to {@code groupId}. Any thread. */
  public void cancelErasure(GroupId groupId) {
    store.updateContent(
        file -> {
          List<ByteString> ids = new ArrayList<>(file.getErasableGroupIdsList());
          ids.remove(groupId.bytes());
          file.clearErasableGroupIds().addAllErasableGroupIds(ids);
        });
  }

  /** Keeps the status from being synced until the directory has had an exchange from now on. */
  public void requestExchange() {
    GroupId directoryId = store.findDirectoryId();
    if (directoryId != null && groups.findStatus(directoryId) != null) {
      requestedExchange = groups.requestExchange(directoryId);
    }
  }

  /** Returns whether the latest {@link #requestExchange} had its reply in the latest pass. */
  public boolean hasExchanged() {
    return requestedExchange == null;
  }

  /** Returns the monotonic time at which to run the next pass even without an event. */
  public long runPass() {
    nextPassMillis = Long.MAX_VALUE;
    failure = null;
    idle = false;
    new AccountErasure(groups, store).eraseFormerDirectories();
    GroupId directoryId = store.findDirectoryId();
    if (directoryId != null) {
      joins.resumeDirectoryJoin(directoryId);
    }
    GroupStatus directoryStatus = directoryId == null ? null : groups.findStatus(directoryId);
    if (directoryId != null
        && directoryStatus != null
        && directoryStatus.state() == GroupState.WRITABLE) {
      updateAccount(directoryId);
    } else {
      directory = null;
      settledGroups.clear();
      if (directoryId != null) {
        groups.setPaused(directoryId, false);
      }
      status = updateInactiveAccount(directoryStatus);
    }
    return nextPassMillis;
  }

  /** Returns whether all that remains needs the user or another device. Any thread. */
  public boolean isIdle() {
    return idle;
  }

  AccountJoins getJoins() {
    return joins;
  }

  @Nullable Directory findDirectory() {
    return directory;
  }

  /** Returns the devices for which this process has appended a removal since the latest order. */
  public Set<MachineId> getRemovedDevices() {
    return removedDevices;
  }

  /** Discards what this process knows about the previous account. */
  void resetProgress() {
    joins.endRestore();
    priorities.reset();
    directory = null;
    requestedExchange = null;
    settledGroups.clear();
    directoryExchanges.clear();
    unreplicatedGroups.clear();
    levelDeadlines.clear();
    firstSeenMillis.clear();
    errors.clear();
  }

  /** Stores the order to remove {@code devices} from all present groups. */
  void orderRemovals(Set<MachineId> devices, boolean awaitsCatchUp) {
    store.addRemovals(devices, groups.listGroupIds());
    removalDeadlineMillis = getNowMillis() + (awaitsCatchUp ? REMOVAL_DELAY_MILLIS : 0);
    removedDevices.clear();
    errors.clear();
  }

  /** Runs {@code statements} on the directory. */
  void writeRows(GroupId directoryId, List<SqlStatement> statements) {
    if (!statements.isEmpty()) {
      CommitReceipt.awaitReceipt(
          groups.callEngine(
              directoryId,
              engine ->
                  engine.runTransaction(
                      null, transaction -> transaction.executeBatch(statements))));
    }
  }

  /** Keeps the status from being synced until {@code groupId} is replicated. */
  void awaitReplication(GroupId groupId) {
    unreplicatedGroups.add(groupId);
    settledGroups.remove(groupId);
  }

  private AccountStatus updateInactiveAccount(@Nullable GroupStatus directoryStatus) {
    if (directoryStatus != null && directoryStatus.state().isJoining()) {
      return createStatus(AccountState.JOINING, directoryStatus.lastError());
    }
    joins.endRestore();
    priorities.reset();
    requestedExchange = null;
    AccountErasure erasure = new AccountErasure(groups, store);
    if (erasure.detectRemoval()) {
      status = createStatus(AccountState.REMOVED, null);
      erasure.eraseGroups();
      if (store.getContent().getErasableGroupIdsCount() > 0) {
        // A peer's confirmation of a copy changes no status.
        firstErasureMillis = Math.min(firstErasureMillis, getNowMillis());
        schedulePass(2 * getNowMillis() - firstErasureMillis + 1_000);
      }
      return status;
    }
    if (directoryStatus != null) {
      return createStatus(
          directoryStatus.state() == GroupState.REJECTED
              ? AccountState.REJECTED
              : AccountState.REMOVED,
          directoryStatus.lastError());
    }
    return store.findDirectoryId() == null
        ? createStatus(AccountState.NONE, null)
        : createStatus(
            AccountState.NONE,
            new SyncError(
                "NOT_FOUND",
                "The account's directory is missing or unreadable; restore or link this device again"));
  }

  private void updateAccount(GroupId directoryId) {
    if (directoryPaused && getNowMillis() >= refreshMillis) {
      requestExchange();
    }
    // Each exchange is judged before the directory is read, so that the state includes its result.
    boolean hasExchanged = requestedExchange == null || requestedExchange.get().caughtUp();
    boolean caughtUp = requireNonNull(groups.findStatus(directoryId)).caughtUp();
    Set<GroupId> currentGroups = new HashSet<>(directoryExchanges.keySet());
    currentGroups.removeIf(
        groupId -> !requireNonNull(directoryExchanges.get(groupId)).get().caughtUp());
    boolean removalsPending = applyDirectoryRemovals(directoryId);
    Directory present = groups.callEngine(directoryId, Directory::read);
    boolean alone = !present.hosted && present.listedDevices.size() == 1;
    long seenMillis =
        directory == null && firstSeenMillis.isEmpty() ? Long.MIN_VALUE / 2 : getNowMillis();
    present.devices.keySet().forEach(device -> firstSeenMillis.putIfAbsent(device, seenMillis));
    directory = present;
    if (hasExchanged || alone) {
      requestedExchange = null;
    }

    Set<GroupId> pendingGroups = updateJoins(present);
    if (failure == null && joins.hasEnded(pendingGroups) && (caughtUp || alone)) {
      joins.endRestore();
    }
    schedulePass(joins.expireStoredKey(getNowMillis()));
    List<GroupId> groupIds = new ArrayList<>(groups.listGroupIds());
    store.retainRemovals((device, groupId) -> groupIds.contains(groupId));
    groupIds.removeIf(store::isDirectory);
    directoryExchanges.keySet().retainAll(new HashSet<>(groupIds));
    List<SqlStatement> statements = new ArrayList<>();
    sliceEndMillis = getNowMillis() + SLICE_MILLIS;
    for (GroupId groupId : groupIds) {
      boolean isCurrent = alone || currentGroups.contains(groupId);
      if (tryStep(groupId, () -> updateGroup(groupId, present, isCurrent, statements))) {
        pendingGroups.add(groupId);
      }
    }
    try {
      writeRows(directoryId, statements);
    } catch (RuntimeException e) {
      settledGroups.clear();
      throw e;
    }
    Directory updated =
        statements.isEmpty() ? present : groups.callEngine(directoryId, Directory::read);
    directory = updated;
    GroupStatus directoryStatus = requireNonNull(groups.findStatus(directoryId));
    directoryReplicated = !updated.hosted || directoryStatus.replicated();
    idle =
        pendingGroups.stream().allMatch(groupId -> groups.findStatus(groupId) == null)
            && failure == null
            && !removalsPending
            && !updated.hasPendingKey
            && requestedExchange == null
            && joins.findAccountKey() == null
            && (alone || directoryStatus.replicated());
    AccountReport report = new AccountReport(machine, groups, store, updated);
    status =
        report.createStatus(
            groupIds,
            pendingGroups,
            idle,
            errors.values().stream()
                .findFirst()
                .orElse(failure != null ? failure : directoryStatus.lastError()));
    updatePause(updated, removalsPending, caughtUp);
  }

  /**
   * A sole device learns of a restore from its groups, whose changes it then writes to its rows.
   */
  private void updatePause(Directory present, boolean removalsPending, boolean caughtUp) {
    boolean needsPeers =
        present.isShared()
            || removalsPending
            || requestedExchange != null
            || joins.findAccountKey() != null
            || !directoryExchanges.isEmpty()
            || !directoryReplicated
            || !status.uncoveredGroupIds().isEmpty();
    directoryPaused = !needsPeers && (directoryPaused || caughtUp);
    groups.setPaused(present.id, directoryPaused);
    if (directoryPaused) {
      schedulePass(refreshMillis);
    } else {
      refreshMillis = getNowMillis() + REFRESH_INTERVAL_MILLIS;
    }
  }

  private Set<GroupId> updateJoins(Directory present) {
    Set<GroupId> pendingGroups = new LinkedHashSet<>();
    for (Set<GroupId> remaining = new LinkedHashSet<>(present.listGroupIds());
        !remaining.isEmpty(); ) {
      GroupId groupId = priorities.takeNext(remaining);
      if (!store.isDirectory(groupId)
          && tryStep(groupId, () -> joins.updateJoin(groupId, present))) {
        pendingGroups.add(groupId);
      }
    }
    schedulePass(priorities.updatePauses());
    if (pendingGroups.isEmpty()) {
      priorities.discardEndedRequests();
    }
    return pendingGroups;
  }

  /** Returns whether a removal from the directory waits for its witnesses. */
  private boolean applyDirectoryRemovals(GroupId directoryId) {
    Set<MachineId> removals = store.listRemovals(directoryId);
    if (removals.isEmpty()) {
      return false;
    }
    List<Identity> ownKeys = machine.listIdentities();
    if (removals.contains(ownKeys.get(ownKeys.size() - 1).getId())) {
      // A copy of this device is being removed, and has this key too.
      groups.addDeviceKey();
      return true;
    }
    Directory present = groups.callEngine(directoryId, Directory::read);
    GroupUpdate.Conditions conditions =
        new GroupUpdate.Conditions(true, true, true, device -> false);
    return runUpdate(directoryId, present, conditions, update -> update.updateDirectory(removals))
        .pending;
  }

  /**
   * Returns whether the group needs another pass, and adds the changes of its row to {@code
   * statements}.
   */
  private boolean updateGroup(
      GroupId groupId, Directory present, boolean directoryCurrent, List<SqlStatement> statements) {
    GroupEngine engine = groups.findOpenEngine(groupId);
    long version = engine == null ? 0 : engine.getMembership().getVersion();
    GroupStatus groupStatus = groups.findStatus(groupId);
    Set<MachineId> removals = store.listRemovals(groupId);
    if (groupStatus == null || groupStatus.state().isJoining()) {
      settledGroups.remove(groupId);
      return !removals.isEmpty();
    }
    Settled settled = new Settled(version, groupStatus.state(), present.hash);
    boolean isUnchanged =
        engine == null
            ? present.getOwnEntry(groupId).getDirectoryHash().equals(present.hash)
            : settled.equals(settledGroups.get(groupId));
    if (isUnchanged && removals.isEmpty()) {
      settledGroups.put(groupId, settled);
      return false;
    }
    settledGroups.remove(groupId);
    if (engine == null && getNowMillis() > sliceEndMillis) {
      schedulePass(sliceEndMillis);
      return true;
    }
    boolean pending = false;
    if (isExcluded(groupStatus)) {
      directoryExchanges.remove(groupId);
      // A removal of this device alone says nothing about the others' registrations.
      statements.addAll(
          present.createDeletions(
              groupId,
              groupStatus.state() == GroupState.REJECTED && joins.hasTriedAll(groupId, present)));
      store.retainRemovals((device, other) -> !other.equals(groupId));
    } else if (present.listGroupIds().size() < Directory.MAX_GROUP_COUNT
        || present.listGroupIds().contains(groupId)
        || !removals.isEmpty()) {
      pending = updateMemberGroup(groupId, groupStatus, present, directoryCurrent, statements);
    }
    directoryReplicated &= statements.isEmpty();
    if (!pending) {
      settledGroups.put(groupId, settled);
    }
    return pending;
  }

  private boolean updateMemberGroup(
      GroupId groupId,
      GroupStatus groupStatus,
      Directory present,
      boolean directoryCurrent,
      List<SqlStatement> statements) {
    Set<MachineId> removals = store.listRemovals(groupId);
    boolean overdue = getNowMillis() >= removalDeadlineMillis;
    if (!removals.isEmpty() && !overdue) {
      schedulePass(removalDeadlineMillis);
    }
    GroupUpdate.Conditions conditions =
        new GroupUpdate.Conditions(
            directoryCurrent, groupStatus.caughtUp(), overdue, device -> mayLink(device, present));
    GroupUpdate update =
        runUpdate(
            groupId,
            present,
            conditions,
            attempt -> {
              DirectoryEntry entry = attempt.updateGroup(removals);
              if (entry != null) {
                statements.addAll(present.createUpdate(groupId, entry));
              }
            });
    if (directoryCurrent || !update.needsDirectoryExchange) {
      directoryExchanges.remove(groupId);
    } else {
      directoryExchanges.computeIfAbsent(groupId, unused -> groups.requestExchange(present.id));
    }
    if (update.hasAppended) {
      schedulePass(getNowMillis());
      unreplicatedGroups.add(groupId);
    } else if (groupStatus.replicated() || update.soleWriter) {
      unreplicatedGroups.remove(groupId);
    }
    boolean awaitsLevel =
        update.awaitsLevel
            && (groupStatus.state() == GroupState.WRITABLE || !pollLevelDeadline(groupId));
    return update.pending || unreplicatedGroups.contains(groupId) || awaitsLevel;
  }

  private boolean pollLevelDeadline(GroupId groupId) {
    long deadlineMillis =
        levelDeadlines.computeIfAbsent(groupId, unused -> getNowMillis() + LEVEL_TIMEOUT_MILLIS);
    boolean hasPassed = getNowMillis() >= deadlineMillis;
    if (!hasPassed) {
      schedulePass(deadlineMillis);
    }
    return hasPassed;
  }

  private GroupUpdate runUpdate(
      GroupId groupId,
      Directory present,
      GroupUpdate.Conditions conditions,
      Consumer<GroupUpdate> action) {
    GroupUpdate result =
        groups.callEngine(
            groupId,
            engine ->
                engine
                    .getMembership()
                    .editReplica(
                        replica -> {
                          GroupUpdate update = new GroupUpdate(replica, present, conditions);
                          action.accept(update);
                          return update;
                        }));
    store.retainRemovals(
        (device, other) -> !other.equals(groupId) || result.pendingRemovals.contains(device));
    removedDevices.addAll(result.removedDevices);
    if (result.awaitsAdmin) {
      groupsAwaitingAdmin.add(groupId);
    } else if (result.pendingRemovals.isEmpty() && groupsAwaitingAdmin.remove(groupId)) {
      errors.remove(groupId);
    }
    if (result.error != null) {
      errors.put(groupId, result.error);
    }
    return result;
  }

  private boolean mayLink(MachineId device, Directory present) {
    boolean isBeingRemoved =
        store.getContent().getRemovalsList().stream()
            .anyMatch(removal -> removal.getDevice().equals(device.bytes()));
    long position =
        present.devices.keySet().stream()
            .filter(other -> !other.equals(device) && other.compareTo(present.self) <= 0)
            .count();
    long linkMillis = requireNonNull(firstSeenMillis.get(device)) + position * LINK_DELAY_MILLIS;
    if (getNowMillis() < linkMillis) {
      schedulePass(linkMillis);
    }
    return !isBeingRemoved && getNowMillis() >= linkMillis;
  }

  /**
   * Returns the result of {@code step}, or true if it fails; one group must not stop the others.
   */
  private boolean tryStep(GroupId groupId, BooleanSupplier step) {
    try {
      return step.getAsBoolean();
    } catch (DunDbException e) {
      LOG.debug("Cannot update group {} for the account", groupId, e);
      failure = new SyncError(e.getCode().name(), e.getMessage() + "; groupId=" + groupId);
      schedulePass(getNowMillis() + RETRY_DELAY_MILLIS);
      return true;
    }
  }

  private void schedulePass(long monotonicMillis) {
    nextPassMillis = Math.min(nextPassMillis, monotonicMillis);
  }

  private long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }

  private static AccountStatus createStatus(AccountState state, @Nullable SyncError error) {
    return new AccountStatus(state, false, false, List.of(), List.of(), List.of(), error);
  }
}
