package app.dunhollow.db.internal;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.internal.account.AccountRunner;
import app.dunhollow.db.internal.engine.EngineListener;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.internal.events.CallbackExecutors;
import app.dunhollow.db.internal.files.GroupFiles;
import app.dunhollow.db.internal.files.KeyGenerations;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.attachment.AttachmentCache;
import app.dunhollow.db.replication.attachment.AttachmentChannel;
import app.dunhollow.db.replication.channel.BufferedListener;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EarlyStream;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.join.EarlyJoinRequest;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, lists and erases the groups of one device. */
final class GroupRegistry implements PeerNetwork.StreamAcceptor {
  private static final Logger LOG = LoggerFactory.getLogger(GroupRegistry.class);

  private final Machine machine;
  private final GroupFiles files;
  private final OpenGroups openGroups;
  private final EngineHolder.Context context;
  private final CallbackExecutors executors;
  private final @Nullable FleetCredential fleet;
  private final DevicePushToken pushToken;

  /**
   * Includes the unreadable groups, which do not keep the others from working. Changed only under
   * this object's lock, which is never held while waiting for a transaction.
   */
  private final Map<GroupId, DefaultGroup> groups = new ConcurrentHashMap<>();

  private boolean closed;
  private volatile @Nullable DefaultAccount account;

  GroupRegistry(
      Machine machine,
      KeyGenerations keys,
      GroupFiles files,
      AttachmentCache attachments,
      CallbackExecutors executors,
      DeviceOptions options) {
    this.machine = machine;
    this.files = files;
    this.executors = executors;
    fleet = options.fleet;
    pushToken = new DevicePushToken(machine, options.dataDirectory, groups);
    openGroups = new OpenGroups(machine);
    context = new EngineHolder.Context(machine, keys, files, openGroups, attachments);
  }

  void setAccount(DefaultAccount newAccount) {
    account = newAccount;
  }

  /** Returns null if this device has never had an account. */
  @Nullable AccountRunner findAccountRunner() {
    DefaultAccount present = account;
    return present == null ? null : present.findRunner();
  }

  /** Returns at once. The dormant groups are then watched, and the others open. */
  synchronized void resumeGroups(List<GroupId> groupIds) {
    List<EngineHolder> holders = new ArrayList<>();
    for (GroupId groupId : groupIds) {
      DefaultGroup group = createGroup(groupId);
      groups.put(groupId, group);
      holders.add(group.getHolder());
      // The account resumes its directory if it has a reason to.
      group.getHolder().setPaused(!isVisible(group));
    }
    pushToken.resumeToken();
    if (!holders.isEmpty() || findAccountRunner() != null) {
      openGroups.queueOpen(() -> loadGroups(holders));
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
        /* paused= */ false,
        engine -> {
          engine.foundGroup(founding, name, schema);
          if (importRows != null) {
            try {
              importRows.accept(engine);
            } catch (RuntimeException e) {
              context.attachments().eraseGroup(engine.getGroupId());
              throw e;
            }
          }
        });
  }

  /** A join of a new group that {@code startsPaused} waits for {@link EngineHolder#setPaused}. */
  DefaultGroup joinGroup(Invitation invitation, boolean startsPaused) {
    DefaultGroup group;
    synchronized (this) {
      checkOpen();
      prepareRejoin(invitation.getGroupId());
      group = findGroup(invitation.getGroupId());
      if (group == null) {
        return joinNewGroup(invitation, startsPaused);
      }
    }
    group.getHolder().run(engine -> engine.joinGroup(invitation));
    return group;
  }

  void forgetGroup(DefaultGroup group, boolean discardUnreplicated) {
    EngineHolder holder = group.getHolder();
    holder.run(discardUnreplicated ? GroupEngine::announceErasure : GroupEngine::closeIfReplicated);
    AccountRunner runner = findAccountRunner();
    try {
      if (runner != null) {
        runner.markForgotten(holder.getGroupId());
      }
    } catch (StorageException e) {
      // A full disk must not prevent the erasure.
      LOG.warn("The account may return {} to this device", group, e);
    }
    deleteGroup(group);
  }

  /** Closes the group and deletes its files, without any check. */
  void deleteGroup(DefaultGroup group) {
    EngineHolder holder = group.getHolder();
    group.close(/* staysDormant= */ false);
    synchronized (this) {
      checkOpen();
      if (groups.remove(holder.getGroupId(), group)) {
        context.attachments().eraseGroup(holder.getGroupId());
        files.deleteGroup(holder.getGroupId());
        pushToken.markChanged(holder.getGroupId());
      }
    }
  }

  List<String> getUnreadableGroupIds() {
    return listGroups(/* unreadable= */ true).stream()
        .filter(this::isVisible)
        .map(DefaultGroup::getId)
        .collect(Collectors.toList());
  }

  synchronized void forgetUnreadableGroup(String groupId) {
    checkOpen();
    if (!getUnreadableGroupIds().contains(groupId)) {
      throw new NotFoundException("groupId is not the id of an unreadable group");
    }
    moveAside(GroupId.parse(groupId), /* importsContent= */ false);
  }

  /** Reports that the app uses {@code groupId}, which a restore then fetches first. */
  void prioritizeGroup(GroupId groupId) {
    AccountRunner runner = findAccountRunner();
    if (runner != null) {
      runner.prioritizeGroup(groupId);
    }
  }

  /** Returns false for the directory of an account. */
  boolean isVisible(DefaultGroup group) {
    AccountRunner runner = findAccountRunner();
    return runner == null || !runner.isDirectory(group.getHolder().getGroupId());
  }

  /** Waits for the groups that are not dormant to open. Includes the directory of an account. */
  List<DefaultGroup> getGroups() {
    return listGroups(/* unreadable= */ false);
  }

  /** Does not block; the result may be unloaded or unreadable. */
  @Nullable DefaultGroup findListedGroup(GroupId groupId) {
    return groups.get(groupId);
  }

  /** Opens the group unless it is dormant, and throws if it is unreadable. */
  @Nullable DefaultGroup findGroup(GroupId groupId) {
    DefaultGroup group = groups.get(groupId);
    if (group != null) {
      group.getHolder().ensureAvailable();
    }
    return group;
  }

  /** Makes every group ask its peers, or its hosts if it is dormant. */
  void requestExchanges() {
    listOpenReplicas().forEach(replica -> replica.requestExchange(/* needsMajority= */ false));
    openGroups.requestExchange();
  }

  /** Also opens the dormant groups, whose watch is under the previous key. */
  void reloadAllGroups() {
    reloadReplicas();
    openGroups.discardWatcher();
    groups.values().forEach(group -> openGroups.queueOpen(group.getHolder()::openIfPossible));
  }

  void reloadReplicas() {
    listOpenReplicas().forEach(Replica::reload);
  }

  void notifyNetworkChanged() {
    listOpenReplicas().forEach(Replica::notifyNetworkChanged);
    pushToken.retryNow();
    openGroups.requestExchange();
  }

  /** A stream for a group that is not open waits while that group opens. */
  @Override
  public StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    if (!ReplicaRouter.isGroupStream(openingMessage)) {
      return acceptAttachmentStream(stream, AttachmentChannel.parseOpening(openingMessage));
    }
    ReplicaRouter router = new ReplicaRouter(this::findOpenReplica);
    DefaultGroup group = groups.get(OpeningMessage.parse(openingMessage).groupId());
    if (group == null
        || group.getHolder().findEngine() != null
        || group.getHolder().findFailure() != null) {
      return router.acceptStream(stream, openingMessage);
    }
    BufferedListener listener = new BufferedListener();
    machine
        .environment()
        .scheduler()
        .executeInBackground(
            () -> {
              group.getHolder().openIfPossible();
              listener.setTarget(router.acceptStream(stream, openingMessage));
            });
    return listener;
  }

  DevicePushToken getPushToken() {
    return pushToken;
  }

  @Nullable FleetCredential getFleet() {
    return fleet;
  }

  /** Throws if the calling thread has an open transaction, for which {@link #close} would wait. */
  void checkNoOpenTransaction() {
    groups.values().forEach(group -> group.getHolder().checkNoOpenTransaction());
  }

  void close() {
    synchronized (this) {
      closed = true;
    }
    pushToken.close();
    for (DefaultGroup group : groups.values()) {
      try {
        group.close(/* staysDormant= */ groups.size() > OpenGroups.TARGET_COUNT);
      } catch (StorageException e) {
        LOG.warn("Cannot close {}", group, e);
      }
    }
  }

  synchronized boolean isClosed() {
    return closed;
  }

  synchronized void checkOpen() {
    if (closed) {
      throw new InvalidRequestException("The device is closed");
    }
  }

  private StreamListener acceptAttachmentStream(
      PeerStream stream, @Nullable AttachmentMessage opening) {
    GroupId groupId = AttachmentChannel.findGroupId(opening);
    DefaultGroup group = groupId == null ? null : groups.get(groupId);
    if (opening == null || group == null) {
      stream.close();
      return Channel.createIgnoringListener();
    }
    BufferedListener listener = new BufferedListener();
    machine
        .environment()
        .scheduler()
        .execute(
            () -> {
              try {
                listener.setTarget(
                    group
                        .getHolder()
                        .call(engine -> engine.getAttachments().acceptStream(stream, opening)));
              } catch (DunDbException e) {
                stream.close();
              }
            });
    return listener;
  }

  /** The groups without a record go first, because they may have writes to deliver. */
  private void loadGroups(List<EngineHolder> holders) {
    List<EngineHolder> dormantHolders = new ArrayList<>();
    for (EngineHolder holder : holders) {
      if (files.hasDormantRecord(holder.getGroupId())) {
        dormantHolders.add(holder);
      } else {
        openGroups.queueOpen(holder::ensureLoaded);
      }
    }
    dormantHolders.forEach(holder -> openGroups.queueOpen(holder::ensureLoaded));
    AccountRunner runner = findAccountRunner();
    if (runner != null) {
      openGroups.queueOpen(runner::requestPass);
    }
  }

  private List<DefaultGroup> listGroups(boolean unreadable) {
    SortedMap<String, DefaultGroup> groupsById = new TreeMap<>();
    for (DefaultGroup group : groups.values()) {
      EngineHolder holder = group.getHolder();
      holder.ensureLoaded();
      if (unreadable ? holder.findFailure() != null : holder.isAvailable()) {
        groupsById.put(group.getId(), group);
      }
    }
    return new ArrayList<>(groupsById.values());
  }

  private List<Replica> listOpenReplicas() {
    return groups.keySet().stream()
        .map(this::findOpenReplica)
        .filter(Objects::nonNull)
        .collect(Collectors.toList());
  }

  private @Nullable Replica findOpenReplica(GroupId groupId) {
    DefaultGroup group = groups.get(groupId);
    GroupEngine engine = group == null ? null : group.getHolder().findEngine();
    return engine == null ? null : engine.getReplica();
  }

  /**
   * Opens an unreadable group again, and makes way for a join if its file is damaged. After any
   * other failure the file may still yield unreplicated writes, so only the app may give it up.
   */
  private void prepareRejoin(GroupId groupId) {
    DefaultGroup group = groups.get(groupId);
    if (group == null) {
      return;
    }
    group.getHolder().openIfPossible();
    for (Throwable cause = group.getHolder().findFailure();
        cause != null;
        cause = cause.getCause()) {
      if ((cause instanceof StorageException failure && failure.isDamage())
          || cause instanceof CorruptRecordException) {
        moveAside(groupId, /* importsContent= */ true);
        return;
      }
    }
  }

  private void moveAside(GroupId groupId, boolean importsContent) {
    DefaultGroup group = requireNonNull(groups.get(groupId));
    // The lock keeps a retry from opening the file meanwhile.
    synchronized (group.getHolder()) {
      if (group.getHolder().findFailure() != null) {
        files.moveAside(groupId, importsContent);
        group.close(/* staysDormant= */ false);
        groups.remove(groupId);
      }
    }
  }

  private DefaultGroup joinNewGroup(Invitation invitation, boolean paused) {
    EarlyStream request = paused ? null : EarlyJoinRequest.sendRequest(machine, invitation);
    try {
      return addGroup(
          invitation.getGroupId(), paused, engine -> engine.joinGroup(invitation, request));
    } finally {
      if (request != null) {
        request.closeIfUnused();
      }
    }
  }

  private DefaultGroup addGroup(
      GroupId groupId, boolean paused, Consumer<GroupEngine> initializer) {
    DefaultGroup group = createGroup(groupId);
    group.getHolder().setPaused(paused);
    try {
      files.markIncomplete(groupId);
      group.getHolder().createGroup(initializer);
      // A joiner is already dialing, so this fsync overlaps its first round trip.
      files.markComplete(groupId);
      synchronized (this) {
        checkOpen();
        groups.put(groupId, group);
      }
      pushToken.markChanged(groupId);
      reportGroupEvent(groupId);
      return group;
    } catch (RuntimeException e) {
      group.close(/* staysDormant= */ false);
      files.deleteGroup(groupId);
      throw e;
    }
  }

  private DefaultGroup createGroup(GroupId groupId) {
    return new DefaultGroup(
        this,
        executors,
        listener ->
            new EngineHolder(
                context,
                groupId,
                new EngineListener(
                    () -> {
                      listener.onStatusChanged().run();
                      pushToken.markChanged(groupId);
                      reportGroupEvent(groupId);
                    },
                    change -> {
                      listener.onChange().accept(change);
                      reportGroupEvent(groupId);
                    })));
  }

  private void reportGroupEvent(GroupId groupId) {
    AccountRunner runner = findAccountRunner();
    if (runner != null) {
      runner.handleGroupEvent(groupId);
    }
  }
}
