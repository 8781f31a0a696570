package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.engine.GroupHandover;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.QuotaUsage;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.server.proto.Append;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group in a host's memory. Either its {@link HeadReplica} or its engine owns the log and the
 * streams. Its state is confined to the replica's executor.
 *
 * <pre>
 * head   -> engine: an event that the head does not handle, after the head's pending commit
 * engine -> head:   the engine has only ordinary sessions, and was not needed for a while
 * either -> closed: no stream and no pending work
 * </pre>
 */
final class HostedGroup implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(HostedGroup.class);

  /** After this time without an event, the head frees the log, and the engine may be unloaded. */
  static final long QUIET_MILLIS = 1_000;

  /** For a log that {@link HeadReplica#isWorthCaching}. See journal/host-region-mix.md. */
  static final long CACHE_MILLIS = 10_000;

  /** A busy group sends its delayed positions and saves its cursors at this interval. */
  private static final long MAX_SAVE_DELAY_MILLIS = 20_000;

  /** Each stream keeps the engine longer, because each costs a handshake when it loads again. */
  private static final long HOLD_MILLIS_PER_STREAM = 100;

  private final HostedGroups owner;
  private final MachineId self;
  private final Clock clock;
  private final GroupId groupId;
  private final HostPolicy policy;
  private final HostedStore store;
  private final GroupForwarder forwarder;
  private final Replica replica;
  private final HeadReplica head;

  /** Null unless the engine owns the group. */
  private volatile @Nullable Map<PeerStream, GroupStream> engineStreams;

  /** False for a group id that only a stranger has named. */
  private boolean stored;

  /** False if only background repair has loaded the group, which is then not worth caching. */
  private volatile boolean used;

  private boolean passQueued;
  private long timerMillis = Long.MAX_VALUE;

  /** The head's latest event, or the latest event that required the engine. */
  private long lastUseMillis;

  private long lastSaveMillis;
  private long scheduledPassMillis = Long.MAX_VALUE;

  /** Whether an import holds the executor until its flush. Any thread. */
  volatile boolean locked;

  HostedGroup(
      HostedGroups owner, Machine machine, GroupId groupId, GroupStore store, HostPolicy policy) {
    this.owner = owner;
    this.self = machine.identity().getId();
    this.clock = machine.environment().clock();
    this.groupId = groupId;
    this.policy = policy;
    lastSaveMillis = clock.getMonotonicMillis();
    this.store =
        new HostedStore(
            store,
            owner.getCommitter(),
            this::findDigest,
            () -> owner.getListener().onCommitFailed(groupId),
            () -> owner.getListener().onCheckpointsChanged(groupId));
    forwarder =
        new GroupForwarder(
            groupId, owner.getSender(), this::tryExecute, this::requestPass, owner::getListener);
    replica = Replica.forHost(machine, groupId, this.store, policy, forwarder, this);
    head = new HeadReplica(machine, groupId, this.store, policy, forwarder);
  }

  /** Its methods other than {@code getExecutor} need a task of {@link #executeWithEngine}. */
  HostPolicy getPolicy() {
    return policy;
  }

  Replica getReplica() {
    return replica;
  }

  /** Returns the engine's digest, which includes the changes that are about to be committed. */
  ByteString computeDigest() {
    return HostStorage.createDigest(replica.computeFrontierDigest(), replica.getSnapshotWeight());
  }

  /** Any thread. */
  void markUsed() {
    used = true;
  }

  /** Queues {@code task}, or returns false if the group is closed. Any thread. */
  boolean tryExecute(Runnable task) {
    return replica.tryExecute(task);
  }

  /** Queues {@code task}, which may use the replica. Any thread. */
  void executeWithEngine(Runnable task) {
    replica.getExecutor().execute(() -> runWithEngine(task));
  }

  /** Returns the listener of {@code peerStream}, or null if the group is closed. Any thread. */
  @Nullable StreamListener tryAccept(PeerStream peerStream, OpeningMessage opening) {
    GroupStream stream = new GroupStream(this, peerStream);
    boolean queued =
        tryExecute(
            () ->
                dispatchEvent(
                    () -> head.tryAccept(stream, opening, owner.getHeadObserver()),
                    () -> addEngineStream(stream, replica.attachStream(peerStream, opening))));
    return queued ? stream : null;
  }

  /** See {@link HostedGroups#appendFromHost}. Returns false if the group is closed. Any thread. */
  boolean tryAppendFromHost(MachineId host, Append append, Consumer<AppendResult> callback) {
    return tryExecute(
        () -> {
          forwarder.recordReceivedAppend();
          dispatchEvent(
              () -> head.tryAppendFromHost(host, append, callback),
              () -> {
                var unused =
                    replica
                        .appendFromHost(host, append.getEntriesList(), LogTails.decodeClaim(append))
                        .thenAccept(callback);
              });
        });
  }

  /** See {@link HostedGroups#runWithMembers}. Returns false if the group is closed. Any thread. */
  boolean tryRunWithMembers(Consumer<@Nullable Predicate<MachineId>> task) {
    return tryExecute(
        () -> {
          GroupHead loaded =
              engineStreams == null && !replica.isClosed() && tryHead(() -> head.loadHead() != null)
                  ? head.loadHead()
                  : null;
          if (loaded == null) {
            runWithEngine(() -> task.accept(findEngineMembers()));
          } else {
            scheduleTimer(QUIET_MILLIS);
            task.accept(loaded::isMember);
          }
        });
  }

  private @Nullable Predicate<MachineId> findEngineMembers() {
    try {
      replica.requestPass();
      Membership membership = replica.getMembership();
      return device -> !membership.isDeleted() && membership.getRole(device) != null;
    } catch (RuntimeException e) {
      // The group is closed, erased or unreadable.
      return null;
    }
  }

  /**
   * Passes the result of {@code readHead} to {@code callback}, or if there is none that of {@code
   * readEngine}. Returns false if the group is closed. Any thread.
   */
  <T> boolean tryInspect(
      Function<GroupHead, @Nullable T> readHead,
      Function<Replica, T> readEngine,
      Consumer<T> callback) {
    return tryExecute(
        () ->
            dispatchEvent(
                () -> {
                  GroupHead loaded = head.findValidHead();
                  T result = loaded == null ? null : readHead.apply(loaded);
                  if (result != null) {
                    callback.accept(result);
                  }
                  return result != null;
                },
                () -> {
                  callback.accept(readEngine.apply(replica));
                  replica.requestPass();
                }));
  }

  /** Any thread. */
  boolean runsEngine() {
    return engineStreams != null;
  }

  /** Acts on a change of the host's policy. Any thread. */
  void refreshPolicy() {
    tryExecute(() -> dispatchEvent(head::canContinue, replica::refreshHostPolicy));
  }

  /** Ends the streams of all peers that match {@code filter}. Any thread. */
  void closeStreams(Predicate<MachineId> filter) {
    tryExecute(
        () -> {
          List<GroupStream> streams =
              engineStreams == null
                  ? head.getSessions().stream().map(HeadSession::getStream).toList()
                  : List.copyOf(engineStreams.values());
          for (GroupStream stream : streams) {
            if (filter.test(stream.getStream().getPeer())) {
              stream.getStream().close();
              stream.onClose("The operator has changed the group's settings");
            }
          }
        });
  }

  void handleMessage(HeadSession session, ByteString message, Runnable passToEngine) {
    dispatchEvent(
        () -> {
          boolean handled = head.tryHandle(session, message, owner.getHeadObserver());
          if (handled) {
            session.getStream().getStream().releaseBytes(message.size());
          }
          return handled;
        },
        passToEngine);
  }

  void closeSession(HeadSession session) {
    head.closeSession(session);
    scheduleTimer(QUIET_MILLIS);
    handleLivenessChange();
  }

  void handleLivenessChange() {
    if (head.listsConnectedPeers()) {
      requestPass();
    }
  }

  /** Commits what the engine has pending, and ends all streams. */
  void close() {
    head.abort();
    replica.close();
  }

  @Override
  public void onStatusChanged(ReplicaStatus status) {
    ReplicaError error = status.lastError();
    if (error != null && error.code().equals(ErrorCode.STORAGE_FAILURE.name())) {
      owner.getListener().onStoreFailed(groupId);
      // A replica that cannot load finishes no pass.
      onIdle();
    }
  }

  @Override
  public void onMembershipChanged() {
    stored = true;
    lastUseMillis = clock.getMonotonicMillis();
    if (!replica.getMembership().isHost(self)) {
      owner.getListener().onNotOwned(groupId);
    }
  }

  @Override
  public void onPassFinished() {
    reportUsage();
    store.discardPrefetches();
    scheduleTimer(QUIET_MILLIS);
  }

  @Override
  public void onIdle() {
    reportUsage();
    store.discardPrefetches();
    if (stored && used) {
      scheduleTimer(QUIET_MILLIS);
    } else {
      replica.getExecutor().execute(this::unloadEngine);
    }
  }

  @Override
  public void onBlockedChanged(boolean blocked) {
    ByteString message = SyncMessage.newBuilder().setBlocked(blocked).build().toByteString();
    head.getSessions().forEach(session -> session.getStream().getStream().sendMessage(message));
  }

  /** Must be the last step of its task. */
  private void dispatchEvent(BooleanSupplier headEvent, Runnable engineEvent) {
    if (engineStreams == null && !replica.isClosed() && tryHead(headEvent)) {
      lastUseMillis = clock.getMonotonicMillis();
      if (head.takePassRequest()) {
        requestPass();
      } else {
        scheduleTimer(QUIET_MILLIS);
      }
    } else {
      runWithEngine(engineEvent);
    }
  }

  /** The head's pass runs after the events that are already queued, so they share one commit. */
  private void requestPass() {
    if (engineStreams != null) {
      replica.requestPass();
    } else if (!passQueued) {
      passQueued = tryExecute(this::runPass);
    }
  }

  private void runPass() {
    passQueued = false;
    if (engineStreams == null) {
      commitHeadIf(
          head.hasUncommittedEntries(),
          () -> {
            if (tryHead(this::finishHeadPass)) {
              scheduleTimer(QUIET_MILLIS);
              // A refill can import only a group that is not loaded.
              if (head.takeMissing()) {
                closeIfIdle();
              }
            } else {
              startEngine();
              replica.requestPass();
            }
          });
    }
  }

  /** Must be the last step of its task. */
  private void runWithEngine(Runnable task) {
    if (engineStreams != null) {
      task.run();
      return;
    }
    commitHeadIf(
        head.hasUncommittedEntries(),
        () -> {
          tryHead(this::finishHeadPass);
          startEngine();
          task.run();
        });
  }

  private @Nullable ByteString findDigest() {
    return engineStreams == null ? head.findDigest() : computeDigest();
  }

  /** Call after a commit. */
  private void reportUsage() {
    ByteString digest = store.takeChangedDigest();
    if (digest != null) {
      boolean fromHead = engineStreams == null;
      QuotaUsage usage = fromHead ? head.findUsage() : replica.findUsage(policy);
      if (usage != null) {
        owner.getUsage().recordCommit(groupId, digest, usage, fromHead);
      }
    }
  }

  private boolean finishHeadPass() {
    reportUsage();
    boolean served = head.finishPass(owner.getHeadObserver());
    long dueMillis = head.getNextPassMillis();
    if (dueMillis < scheduledPassMillis) {
      scheduledPassMillis = dueMillis;
      replica.getExecutor().schedule(dueMillis - clock.getMonotonicMillis(), this::runDelayedPass);
    }
    return served;
  }

  private void runDelayedPass() {
    scheduledPassMillis = Long.MAX_VALUE;
    if (head.getNextPassMillis() != Long.MAX_VALUE) {
      requestPass();
    }
  }

  private void startEngine() {
    engineStreams = new LinkedHashMap<>(2);
    lastUseMillis = clock.getMonotonicMillis();
    owner.recordEngineStart();
    // Its exchanges can take several commits in a row.
    store.setUrgent(true);
    store.prefetchRecords(RecordType.BRANCH, RecordType.INDEX);
    store.prefetchRecords(RecordType.MANIFEST, RecordType.LOG);
    scheduleTimer(QUIET_MILLIS);
    head.handOver((stream, session) -> addEngineStream(stream, replica.resumeSession(session)));
    if (forwarder.isPending()) {
      replica.requestPass();
    }
  }

  private void addEngineStream(GroupStream stream, Channel channel) {
    stream.setChannel(channel);
    requireNonNull(engineStreams).put(stream.getStream(), stream);
  }

  /**
   * Runs {@code next} after the commit, also after its failure. Must be the last step of its task.
   */
  private void commitHeadIf(boolean condition, Runnable next) {
    if (!condition) {
      next.run();
      return;
    }
    replica.awaitOperation(
        callback -> {
          if (!tryHead(
              () -> {
                head.beginCommit(callback);
                return true;
              })) {
            callback.accept(null);
          }
        },
        failure -> {
          if (failure != null) {
            abortHead(failure);
          }
          next.run();
        });
  }

  /** A failure can end {@code step} at any point, so it discards all that the head holds. */
  private boolean tryHead(BooleanSupplier step) {
    try {
      return step.getAsBoolean();
    } catch (RuntimeException | OutOfMemoryError e) {
      abortHead(e);
      return false;
    }
  }

  /** The engine's sync then finds out which entries each host holds. */
  private void abortHead(Throwable cause) {
    head.abort();
    forwarder.markFailed();
    if (!(cause instanceof StorageException || cause instanceof OutOfMemoryError)) {
      requestPass();
      throw new IllegalStateException("The head failed: groupId=" + groupId, cause);
    }
    LOG.warn("Loading the engine after a failure: groupId={}, cause={}", groupId, cause.toString());
  }

  /** A timer that is already due sooner stays, and a later one becomes void. */
  private void scheduleTimer(long delayMillis) {
    long dueMillis = clock.getMonotonicMillis() + delayMillis;
    if (dueMillis < timerMillis) {
      replica.getExecutor().schedule(delayMillis, () -> handleTimer(dueMillis));
      timerMillis = dueMillis;
    }
  }

  private void handleTimer(long dueMillis) {
    if (dueMillis != timerMillis || replica.isClosed()) {
      return;
    }
    timerMillis = Long.MAX_VALUE;
    long nowMillis = clock.getMonotonicMillis();
    long holdMillis = QUIET_MILLIS;
    if (engineStreams != null) {
      engineStreams.values().removeIf(GroupStream::isChannelClosed);
      holdMillis += HOLD_MILLIS_PER_STREAM * engineStreams.size();
    }
    boolean quiet = nowMillis >= lastUseMillis + holdMillis;
    if (!quiet) {
      scheduleTimer(Math.max(lastUseMillis + holdMillis - nowMillis, QUIET_MILLIS / 2));
    }
    if (engineStreams != null) {
      if (quiet) {
        unloadEngine();
      }
    } else if (!passQueued && (quiet || nowMillis >= lastSaveMillis + MAX_SAVE_DELAY_MILLIS)) {
      saveHead(quiet);
    }
  }

  /** Sends and saves what was delayed; if {@code quiet}, then frees all that it can. */
  private void saveHead(boolean quiet) {
    if (!head.canContinue() || (quiet && head.needsSnapshot())) {
      runWithEngine(replica::requestPass);
      return;
    }
    lastSaveMillis = clock.getMonotonicMillis();
    long cacheEndMillis = lastUseMillis + CACHE_MILLIS;
    head.getSessions().forEach(HeadSession::sendPositions);
    commitHeadIf(
        head.saveCursors(),
        () -> {
          if (forwarder.isPending() || head.getNextPassMillis() != Long.MAX_VALUE) {
            requestPass();
          } else if (quiet && head.isWorthCaching() && cacheEndMillis > lastSaveMillis) {
            scheduleTimer(cacheEndMillis - lastSaveMillis);
          } else if (quiet) {
            head.unloadHead();
            closeIfIdle();
          }
        });
  }

  /** Any later pass of the engine schedules another attempt. */
  private void unloadEngine() {
    Map<PeerStream, GroupStream> streams = engineStreams;
    if (streams == null || replica.isClosed()) {
      return;
    }
    GroupHandover handover =
        forwarder.hasFailed()
            ? null
            : replica.tryUnload(head.canContinue() && head.isFleetInSync());
    if (handover == null) {
      closeIfIdle();
      return;
    }
    engineStreams = null;
    boolean tookOver =
        tryHead(
            () -> {
              head.takeOver(handover, stream -> requireNonNull(streams.get(stream)));
              return finishHeadPass();
            });
    if (tookOver) {
      // A due snapshot waits for the next pause in the commits.
      boolean quiet = !head.needsSnapshot();
      lastUseMillis = clock.getMonotonicMillis();
      if (!quiet) {
        scheduleTimer(QUIET_MILLIS);
      }
      saveHead(quiet);
    } else {
      streams.values().stream()
          .filter(GroupStream::isChannelClosed)
          .forEach(stream -> stream.getStream().close());
      runWithEngine(replica::requestPass);
    }
  }

  private void closeIfIdle() {
    if (!head.getSessions().isEmpty()) {
      return;
    }
    if (!forwarder.isPending() && replica.closeIfIdle()) {
      owner.removeGroup(groupId, this);
    } else if (engineStreams == null || engineStreams.isEmpty()) {
      // The queued tasks may cause no pass.
      scheduleTimer(QUIET_MILLIS);
    }
  }
}
