package app.dunhollow.db.internal;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.internal.events.CallbackExecutors;
import app.dunhollow.db.internal.files.GroupFiles;
import app.dunhollow.db.internal.files.KeyGenerations;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.channel.EarlyStream;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.join.EarlyJoinRequest;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.store.CorruptRecordException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, resumes and erases the groups of one device. */
final class GroupRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(GroupRegistry.class);
  private static final long REOPEN_DELAY_MILLIS = 1_000;

  /** An open can include a long rebuild, so the delay grows with the duration of the attempt. */
  private static final int REOPEN_DELAY_FACTOR = 10;

  private final Machine machine;
  private final KeyGenerations keys;
  private final GroupFiles files;
  private final CallbackExecutors executors;
  private final @Nullable FleetCredential fleet;

  /** Changed only under this object's lock, which is never held while waiting for a transaction. */
  private final Map<GroupId, DefaultGroup> groups = new ConcurrentHashMap<>();

  /** The groups whose files are unreadable. They do not keep the other groups from working. */
  private final Map<GroupId, DunDbException> openFailures = new ConcurrentHashMap<>();

  private Cancellable reopenTimer = () -> {};
  private long reopenDelayMillis = REOPEN_DELAY_MILLIS;
  private boolean closed;

  GroupRegistry(
      Machine machine,
      KeyGenerations keys,
      GroupFiles files,
      CallbackExecutors executors,
      @Nullable FleetCredential fleet) {
    this.machine = machine;
    this.keys = keys;
    this.files = files;
    this.executors = executors;
    this.fleet = fleet;
  }

  synchronized void resumeGroups(List<GroupId> groupIds) {
    Clock clock = machine.environment().clock();
    long startMillis = clock.getMonotonicMillis();
    for (GroupId groupId : groupIds) {
      try {
        resumeGroup(groupId);
        openFailures.remove(groupId);
      } catch (DunDbException e) {
        String message = "Cannot open " + files.getDatabaseFile(groupId) + ": " + e.getMessage();
        if (!openFailures.containsKey(groupId)) {
          LOG.error(message);
        }
        openFailures.put(
            groupId,
            isFullDisk(e)
                ? StorageException.forFullDisk(message, e)
                : StorageException.forFailure(message, e));
      }
    }
    reopenTimer.cancel();
    if (!openFailures.isEmpty()) {
      // A failed read can also look like damage, so each failure is retried, with a backoff.
      reopenDelayMillis =
          openFailures.values().stream().anyMatch(GroupRegistry::isTemporary)
              ? REOPEN_DELAY_MILLIS
              : 2 * reopenDelayMillis;
      Scheduler scheduler = machine.environment().scheduler();
      reopenTimer =
          scheduler.schedule(
              reopenDelayMillis + REOPEN_DELAY_FACTOR * (clock.getMonotonicMillis() - startMillis),
              () -> scheduler.executeInBackground(() -> reopenGroups(openFailures.keySet())));
    }
  }

  /**
   * Founds a group, which becomes visible only when it is whole.
   *
   * @param importRows runs after the first commit, and may make any number of further commits
   */
  DefaultGroup foundGroup(
      Founding founding,
      String name,
      List<String> schema,
      @Nullable Consumer<GroupEngine> importRows) {
    checkOpen();
    return addGroup(
        founding.getGroupId(),
        engine -> {
          engine.foundGroup(founding, name, schema);
          if (importRows != null) {
            importRows.accept(engine);
          }
        });
  }

  DefaultGroup joinGroup(Invitation invitation) {
    DefaultGroup group;
    synchronized (this) {
      checkOpen();
      prepareRejoin(invitation.getGroupId());
      group = findGroup(invitation.getGroupId());
      if (group == null) {
        return joinNewGroup(invitation);
      }
    }
    group.getEngine().joinGroup(invitation);
    return group;
  }

  void forgetGroup(DefaultGroup group, boolean discardUnreplicated) {
    if (discardUnreplicated) {
      group.getEngine().announceErasure();
    } else {
      group.getEngine().closeIfReplicated();
    }
    group.close();
    GroupId groupId = group.getEngine().getGroupId();
    synchronized (this) {
      checkOpen();
      if (groups.remove(groupId, group)) {
        files.deleteGroup(groupId);
      }
    }
  }

  List<String> getUnreadableGroupIds() {
    Set<String> groupIds = new TreeSet<>();
    openFailures.keySet().forEach(groupId -> groupIds.add(groupId.toString()));
    return List.copyOf(groupIds);
  }

  synchronized void forgetUnreadableGroup(String groupId) {
    checkOpen();
    if (!getUnreadableGroupIds().contains(groupId)) {
      throw new NotFoundException("groupId is not the id of an unreadable group");
    }
    files.moveAside(GroupId.parse(groupId), /* importsContent= */ false);
    openFailures.remove(GroupId.parse(groupId));
  }

  List<DefaultGroup> getGroups() {
    List<DefaultGroup> sortedGroups = new ArrayList<>(groups.values());
    sortedGroups.sort(Comparator.comparing(DefaultGroup::getId));
    return sortedGroups;
  }

  @Nullable DefaultGroup findGroup(GroupId groupId) {
    if (isTemporary(openFailures.get(groupId))) {
      reopenGroups(Set.of(groupId));
    }
    DunDbException failure = openFailures.get(groupId);
    if (failure != null) {
      throw failure;
    }
    return groups.get(groupId);
  }

  @Nullable Replica findReplica(GroupId groupId) {
    DefaultGroup group = groups.get(groupId);
    return group == null ? null : group.getEngine().getReplica();
  }

  @Nullable FleetCredential getFleet() {
    return fleet;
  }

  /** Throws if the calling thread has an open transaction, for which {@link #close} would wait. */
  void checkNoOpenTransaction() {
    groups.values().forEach(group -> group.getEngine().getLock().checkNotOwner());
  }

  void close() {
    synchronized (this) {
      closed = true;
      reopenTimer.cancel();
    }
    for (DefaultGroup group : groups.values()) {
      try {
        group.close();
      } catch (StorageException e) {
        LOG.warn("Cannot close {}", group, e);
      }
    }
  }

  /**
   * Opens an unreadable group again, and makes way for a join if its file is damaged. After any
   * other failure the file may still yield unreplicated writes, so only the app may give it up.
   */
  private void prepareRejoin(GroupId groupId) {
    if (openFailures.containsKey(groupId)) {
      resumeGroups(List.of(groupId));
    }
    for (Throwable cause = openFailures.get(groupId); cause != null; cause = cause.getCause()) {
      if ((cause instanceof StorageException failure && failure.isDamage())
          || cause instanceof CorruptRecordException) {
        files.moveAside(groupId, /* importsContent= */ true);
        openFailures.remove(groupId);
        return;
      }
    }
  }

  /** Retries those of {@code candidates} that are still unreadable. */
  private synchronized void reopenGroups(Set<GroupId> candidates) {
    if (!closed) {
      List<GroupId> groupIds = new ArrayList<>(candidates);
      groupIds.retainAll(openFailures.keySet());
      resumeGroups(groupIds);
    }
  }

  private static boolean isTemporary(@Nullable RuntimeException failure) {
    Throwable cause = failure;
    while (cause instanceof StorageException storageFailure && !storageFailure.isDamage()) {
      cause = cause.getCause();
    }
    return cause instanceof IOException || cause instanceof SQLException || isFullDisk(failure);
  }

  private static boolean isFullDisk(@Nullable RuntimeException failure) {
    return failure instanceof DunDbException known && known.getCode() == ErrorCode.STORAGE_FULL;
  }

  private void resumeGroup(GroupId groupId) {
    files.recoverDatabase(groupId, machine.environment());
    DefaultGroup group = openGroup(groupId);
    try {
      if (!group.getEngine().resumeGroup()) {
        throw StorageException.forDamage("The database has no log record", null);
      }
    } catch (RuntimeException e) {
      group.close();
      throw e;
    }
    groups.put(groupId, group);
  }

  private DefaultGroup joinNewGroup(Invitation invitation) {
    EarlyStream request = EarlyJoinRequest.sendRequest(machine, invitation);
    try {
      return addGroup(invitation.getGroupId(), engine -> engine.joinGroup(invitation, request));
    } finally {
      if (request != null) {
        request.closeIfUnused();
      }
    }
  }

  private DefaultGroup addGroup(GroupId groupId, Consumer<GroupEngine> initializer) {
    DefaultGroup group = null;
    try {
      files.markIncomplete(groupId);
      group = openGroup(groupId);
      initializer.accept(group.getEngine());
      // A joiner is already dialing, so this fsync overlaps its first round trip.
      files.markComplete(groupId);
      synchronized (this) {
        checkOpen();
        groups.put(groupId, group);
      }
      return group;
    } catch (RuntimeException e) {
      if (group != null) {
        group.close();
      }
      files.deleteGroup(groupId);
      throw e;
    }
  }

  private DefaultGroup openGroup(GroupId groupId) {
    keys.saveKeys();
    return new DefaultGroup(
        this,
        executors,
        listener ->
            new GroupEngine(
                machine, groupId, files.getDatabaseFile(groupId), store -> store, listener));
  }

  synchronized void checkOpen() {
    if (closed) {
      throw new InvalidRequestException("The device is closed");
    }
  }
}
