package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.channel.SessionHandover;
import app.dunhollow.db.replication.engine.GroupHandover;
import app.dunhollow.db.replication.join.FanOutPacer;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.FrontierClaim;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.QuotaUsage;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.topology.HostTopology;
import app.dunhollow.db.server.proto.Append;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves a group from its head record while its engine is unloaded: ordinary reconnects, idle
 * sessions, and ordinary commits from devices and hosts. A method that returns false leaves its
 * event to the engine. As there, events only change state, and {@link #finishPass} sends what is
 * due after the commit. Confined to the group's executor. See docs/hosts.md.
 */
final class HeadReplica {
  /** An admission waits this long for the joiner's first write, to share its append. */
  static final long ADMISSION_DELAY_MILLIS = 300;

  /** So many admissions stay well within the size of one append. */
  private static final int MAX_DELAYED_ENTRY_COUNT = 32;

  private static final int MIN_CACHED_TIP_COUNT = 10;

  private final Machine machine;
  private final GroupId groupId;
  private final HostedStore groupStore;
  private final HostPolicy policy;
  private final GroupForwarder forwarder;
  private final GroupOwners owners;

  /** Other threads iterate over it. */
  private final List<HeadSession> sessions = new CopyOnWriteArrayList<>();

  /** Each waits for the next commit. */
  private final List<Consumer<AppendResult>> reportCallbacks = new ArrayList<>(0);

  /** Both are null while the group is idle, so that it then keeps only its sessions. */
  private @Nullable RecordStore store;

  private @Nullable GroupHead head;

  /** The epoch in which the sessions began. */
  private @Nullable HostEpoch epoch;

  /** The entries up to here have been forwarded, or have come from another host. */
  private long passedLogEnd;

  private boolean forwardingDue;

  /** When the delayed admissions must be forwarded, or {@link Long#MAX_VALUE}. */
  private long forwardingMillis = Long.MAX_VALUE;

  private boolean eventWasLocal;
  private boolean missing;
  private boolean snapshotDue;
  private int deviceCount;

  /** Null unless a device has joined recently, or many are connected. */
  private @Nullable FanOutPacer pacer;

  /** When the entries that {@link #pacer} holds back are due, or {@link Long#MAX_VALUE}. */
  private long fanOutMillis = Long.MAX_VALUE;

  HeadReplica(
      Machine machine,
      GroupId groupId,
      HostedStore groupStore,
      HostPolicy policy,
      GroupForwarder forwarder) {
    this.machine = machine;
    this.groupId = groupId;
    this.groupStore = groupStore;
    this.policy = policy;
    this.forwarder = forwarder;
    owners = new GroupOwners(machine.identity().getId(), groupId, policy, forwarder);
  }

  /** Any thread. */
  List<HeadSession> getSessions() {
    return sessions;
  }

  /** Returns null unless the log is loaded. Includes the entries that are about to be committed. */
  @Nullable ByteString findDigest() {
    return head == null ? null : head.computeDigest();
  }

  /** Returns null unless the log is loaded. */
  @Nullable QuotaUsage findUsage() {
    return head == null ? null : head.measureUsage();
  }

  /**
   * Continues where the engine has stopped, after {@link #canContinue}. {@code findStream} knows
   * each of its sessions.
   */
  void takeOver(GroupHandover handover, Function<PeerStream, GroupStream> findStream) {
    store = handover.store();
    GroupHead newHead = setHead(new GroupHead(groupId, handover.head(), handover.log()));
    for (SessionHandover session : handover.sessions()) {
      forwardingDue |=
          addSession(findStream.apply(session.stream()), session, newHead).awaitsMajority();
    }
  }

  boolean isFleetInSync() {
    return owners.isFleetInSync();
  }

  /**
   * Returns whether the sessions may continue here. After a pause it closes them, unless the
   * summaries of the other hosts have shown that the group has missed nothing.
   */
  boolean canContinue() {
    HostEpoch present = policy.getEpoch();
    if (!present.equals(epoch)) {
      epoch = present;
      if (!sessions.isEmpty() && !owners.hasCaughtUp()) {
        sessions.forEach(this::closeSession);
      }
    }
    return sessions.isEmpty() || (owners.hasPresentOwners() && owners.canServeReads());
  }

  boolean tryAccept(GroupStream stream, OpeningMessage opening, HeadObserver observer) {
    SyncMessage message = HeadMessages.parseMessage(opening.message());
    if (opening.version() != OpeningMessage.PROTOCOL_VERSION
        || message == null
        || !(message.hasJoinRequest()
            ? HeadMessages.isOrdinaryJoin(message)
            : HeadMessages.isOrdinaryOpening(message))
        || !canContinue()
        || !(message.hasJoinRequest() ? owners.isFleetInSync() : owners.canServeReads())
        || !owners.hasCaughtUp()) {
      return false;
    }
    GroupHead loaded = loadHead();
    if (loaded == null || loaded.record().getDevicesNeedEngine()) {
      return false;
    }
    if (message.hasJoinRequest()) {
      return tryAdmit(stream, message, loaded, observer);
    }
    if (!loaded.isMember(stream.getStream().getPeer())) {
      return false;
    }
    addSession(
        stream,
        stream.createHandover(Route.getDefaultInstance(), message, null, /* answered= */ false),
        loaded);
    return true;
  }

  private boolean tryAdmit(
      GroupStream stream, SyncMessage request, GroupHead loaded, HeadObserver observer) {
    MachineId device = stream.getStream().getPeer();
    Long offsetMillis = policy.findClockOffsetMillis();
    if (offsetMillis == null || policy.getHostList().containsHost(device)) {
      return false;
    }
    boolean wasDurable = loaded.log().isDurable();
    HeadJoin join = HeadJoin.tryAdmit(loaded, getStore(), machine, device, request, offsetMillis);
    if (join == null) {
      return false;
    }
    if (wasDurable) {
      observer.onJoin(groupId, device, request, offsetMillis, join.messages());
    }
    updateHead(join.head());
    forwardingMillis = Math.min(forwardingMillis, getNowMillis() + ADMISSION_DELAY_MILLIS);
    forwardingDue |=
        !forwarder.mayDelayAppends()
            || join.head().log().getEnd() - passedLogEnd >= MAX_DELAYED_ENTRY_COUNT;
    if (pacer == null) {
      pacer = new FanOutPacer(machine.environment().clock());
    }
    pacer.recordJoin(device);
    registerSession(HeadSession.forJoin(stream, machine, join));
    return true;
  }

  boolean tryHandle(HeadSession session, ByteString bytes, HeadObserver observer) {
    SyncMessage message = HeadMessages.parseMessage(bytes);
    if (message == null || !canContinue() || session.getStream().getSession() != session) {
      return false;
    }
    boolean activates = session.isActivatedBy(message);
    if (!activates && !HeadSession.needsHead(message)) {
      boolean wasJoining = session.isJoining();
      boolean handled = session.tryHandle(message, null, this::appendEntries);
      eventWasLocal =
          !message.hasState() && !session.isReplyOwed() && wasJoining == session.isJoining();
      return handled;
    }
    GroupHead loaded = loadHead();
    if (loaded == null) {
      return false;
    }
    long previousEnd = loaded.log().getEnd();
    try {
      return activates
          ? loaded.log().isDurable() && session.tryActivate(message, loaded, policy, observer)
          : session.tryHandle(message, loaded, this::appendEntries);
    } catch (CorruptRecordException e) {
      return false;
    } finally {
      if (loaded.log().getEnd() > previousEnd) {
        policy.recordEntries(groupId, session.getPeer());
      }
      forwardingDue |=
          loaded.log().getEnd() > previousEnd || message.getBatch().getConfirmationRequested();
    }
  }

  /** Returns false without calling {@code callback}. */
  boolean tryAppendFromHost(MachineId host, Append append, Consumer<AppendResult> callback) {
    GroupHead loaded = canContinue() ? loadHead() : null;
    if (loaded == null && groupStore.get(HostStorage.DIGEST_KEY) == null) {
      // The engine would load only to find that it lacks the founding record.
      missing = true;
      callback.accept(AppendResult.REFUSED);
      return true;
    }
    List<MachineId> ownerIds = policy.getHostList().selectHostIds(groupId);
    List<Entry> entries = loaded == null ? null : loaded.parseEntries(append.getEntriesList());
    if (loaded == null || entries == null || !ownerIds.contains(host)) {
      return false;
    }
    try {
      FrontierClaim claim = LogTails.decodeClaim(append);
      if (!claim.isHeldAfter(loaded.log().getAncestry(), entries, ownerIds)) {
        callback.accept(claim.describeMismatch(loaded.log().getAncestry()));
        return true;
      }
      GroupHead.Additions additions =
          loaded.validateEntries(
              entries,
              /* fromHost= */ true,
              /* admitter= */ host,
              machine.environment().scheduler());
      if (additions == null) {
        return false;
      }
      appendEntries(additions);
    } catch (CorruptRecordException e) {
      return false;
    }
    reportCallbacks.add(callback);
    return true;
  }

  /** Returns null if the engine must decide who is a member. */
  @Nullable GroupHead findValidHead() {
    return canContinue() ? loadHead() : null;
  }

  void closeSession(HeadSession session) {
    session.saveCursor(getStore());
    session.getStream().setSession(null);
    session.getStream().getStream().close();
    sessions.remove(session);
  }

  /**
   * Call after each event. Returns false if that has only recorded a device's positions, so that
   * the reports of a large group's devices do not each visit all sessions.
   */
  boolean takePassRequest() {
    boolean needed = !eventWasLocal;
    eventWasLocal = false;
    return needed;
  }

  /** Returns whether an append since the previous call has found that the group is not stored. */
  boolean takeMissing() {
    boolean wasMissing = missing;
    missing = false;
    return wasMissing;
  }

  /** Returns whether nothing may be sent before a commit. */
  boolean hasUncommittedEntries() {
    return head != null && !head.log().isDurable();
  }

  /** Buffers the due cursors, and returns whether any record awaits {@link #beginCommit}. */
  boolean saveCursors() {
    for (HeadSession session : sessions) {
      if (session.isCursorDue()) {
        session.saveCursor(getStore());
      }
    }
    return store != null && store.hasChanges();
  }

  void beginCommit(Consumer<@Nullable RuntimeException> callback) {
    saveCursors();
    groupStore.setUrgent(sessions.stream().anyMatch(HeadSession::awaitsAdmission));
    if (head == null) {
      getStore().beginCommit(callback);
    } else {
      head.log().beginCommit(callback);
    }
  }

  /** Acts on the durable log, and returns false if the engine must take over. */
  boolean finishPass(HeadObserver observer) {
    completeReports(AppendResult.STORED);
    boolean served = canContinue();
    if (head != null) {
      observer.onPass(groupId, head.record());
      forwardEntries(head.log());
      long commitBytes = head.log().getCommitBytes();
      snapshotDue = commitBytes >= head.record().getQuietSnapshotBytes();
      served &= commitBytes < head.record().getBusySnapshotBytes() || !needsSnapshot();
    }
    Route route = sessions.isEmpty() ? Route.getDefaultInstance() : owners.createRoute();
    Route listingRoute = listsConnectedPeers() ? addConnectedPeers(route) : route;
    fanOutMillis = Long.MAX_VALUE;
    if (pacer == null && sessions.size() >= FanOutPacer.MIN_PACED_SESSION_COUNT) {
      pacer = new FanOutPacer(machine.environment().clock());
    }
    boolean holdsFanOut =
        pacer != null
            && head != null
            && !pacer.tryRelease(head.log(), sessions.size(), this::pollFanOutDeadline);
    for (HeadSession session : sessions) {
      if (session.getStream().isSuspected()
          && !session.isJoining()
          && !session.getStream().getStream().isWritable()) {
        // A reconnect costs less than an engine that keeps the backlog of an absent device.
        closeSession(session);
        continue;
      }
      try {
        served =
            served
                && session.trySend(
                    holdsFanOut && session.canHoldFanOut() ? null : head,
                    session.needsConnectedPeers() ? listingRoute : route,
                    policy,
                    observer);
      } catch (CorruptRecordException e) {
        served = false;
      }
    }
    return served && !forwarder.hasFailed();
  }

  /** Returns when a pass must send what the latest one has held back, or {@link Long#MAX_VALUE}. */
  long getNextPassMillis() {
    return Math.min(fanOutMillis, forwardingMillis);
  }

  private boolean pollFanOutDeadline(long deadlineMillis) {
    boolean passed = getNowMillis() >= deadlineMillis;
    fanOutMillis = passed ? Long.MAX_VALUE : deadlineMillis;
    return passed;
  }

  /** Returns whether a connected writer should be asked for a snapshot after a pause. */
  boolean needsSnapshot() {
    return snapshotDue && sessions.stream().anyMatch(HeadSession::canBuildSnapshot);
  }

  /** Returns whether the log has so many tips that its next use is near, and its load costly. */
  boolean isWorthCaching() {
    return head != null && head.log().getAncestry().getTipCount() >= MIN_CACHED_TIP_COUNT;
  }

  /** Frees all but the sessions. No change may be buffered, and no report awaited. */
  void unloadHead() {
    head = null;
    store = null;
    fanOutMillis = Long.MAX_VALUE;
    forwardingMillis = Long.MAX_VALUE;
    if (pacer != null && !pacer.hasRecentJoin()) {
      pacer = null;
    }
  }

  /** Ends every session without closing its stream. Call it directly after {@link #finishPass}. */
  void handOver(BiConsumer<GroupStream, SessionHandover> engine) {
    if (head != null && forwardingMillis != Long.MAX_VALUE) {
      forwardingDue = true;
      forwardEntries(head.log());
    }
    sessions.stream().filter(each -> each.getStream().isSuspected()).forEach(this::closeSession);
    List<HeadSession> handedOver = List.copyOf(sessions);
    sessions.clear();
    eventWasLocal = false;
    unloadHead();
    if (!handedOver.isEmpty() && !owners.hasCaughtUp()) {
      // A new host list or a returning owner does not void what the summaries proved for the group.
      requireNonNull(epoch).markCaughtUp(groupId);
    }
    handedOver.forEach(session -> engine.accept(session.getStream(), session.createHandover()));
  }

  /** Discards all changes, and closes the sessions. */
  void abort() {
    completeReports(AppendResult.REFUSED);
    sessions.forEach(this::closeSession);
    unloadHead();
    forwardingDue = false;
  }

  private void forwardEntries(EntryLog log) {
    if (forwardingDue || getNowMillis() >= forwardingMillis) {
      if (!owners.isFleetInSync()
          || !forwarder.tryForward(log, passedLogEnd, owners.listTargets())) {
        forwarder.markFailed();
      }
      forwardingDue = false;
      forwardingMillis = Long.MAX_VALUE;
    }
    forwarder.sendRetries(log);
    if (forwardingMillis == Long.MAX_VALUE) {
      passedLogEnd = log.getEnd();
    }
    if (!sessions.isEmpty()) {
      confirmMajority(log);
    }
    forwarder.discardReports();
  }

  private void confirmMajority(EntryLog log) {
    List<Endpoint> otherHosts = owners.listOtherHosts();
    long[] positions = new long[otherHosts.size() + 1];
    for (int index = 0; index < otherHosts.size(); index++) {
      positions[index] = forwarder.getStoredPosition(otherHosts.get(index).id(), log);
    }
    positions[otherHosts.size()] = log.getEnd();
    long majorityPosition = HostTopology.findMajorityPosition(positions);
    if (owners.hasPresentOwners()) {
      sessions.forEach(session -> session.recordMajorityPosition(majorityPosition));
    }
  }

  /** Returns whether a device is told which others are connected. */
  boolean listsConnectedPeers() {
    return HostTopology.listsConnectedPeers(deviceCount)
        && sessions.stream().anyMatch(HeadSession::needsConnectedPeers);
  }

  private Route addConnectedPeers(Route route) {
    return HostTopology.addConnectedPeers(
        route,
        sessions.stream()
            .filter(
                session ->
                    session.isJoining()
                        ? !session.getStream().isSuspected()
                        : session.getStream().isResponsive())
            .map(HeadSession::getPeer));
  }

  private void completeReports(AppendResult result) {
    while (!reportCallbacks.isEmpty()) {
      reportCallbacks.remove(0).accept(result);
    }
  }

  private HeadSession addSession(GroupStream stream, SessionHandover handover, GroupHead loaded) {
    CursorRecord cursor;
    try {
      cursor =
          getStore()
              .getMessageOrEmpty(
                  PeerCursors.createCursorKey(handover.stream().getPeer()), CursorRecord.parser());
    } catch (CorruptRecordException e) {
      cursor = CursorRecord.getDefaultInstance();
    }
    return registerSession(new HeadSession(stream, machine, handover, cursor, loaded));
  }

  private HeadSession registerSession(HeadSession session) {
    session.getStream().setSession(session);
    sessions.add(session);
    return session;
  }

  /** Returns null if the group needs its engine. */
  @Nullable GroupHead loadHead() {
    GroupHead loaded = head;
    if (loaded == null) {
      loaded = GroupHead.load(groupId, getStore(), groupStore);
      if (loaded == null || loaded.record().getFeatures() != machine.features().bits()) {
        return null;
      }
      setHead(loaded);
    }
    // On a full disk, the engine refuses commits and still stores a deletion.
    return owners.hasPresentOwners()
            && groupStore.getFreeBytes() > 0
            && loaded.record().getOrderedQuotaBytes() == policy.getOrderedQuotaBytes(groupId)
        ? loaded
        : null;
  }

  private GroupHead setHead(GroupHead newHead) {
    updateHead(newHead);
    owners.setRecord(newHead.record());
    passedLogEnd = newHead.log().getEnd();
    return newHead;
  }

  private void appendEntries(GroupHead.Additions additions) {
    updateHead(requireNonNull(head).appendEntries(additions, getStore()));
  }

  private void updateHead(GroupHead newHead) {
    head = newHead;
    deviceCount = newHead.record().getWritersCount() + newHead.record().getReadersCount();
  }

  private long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }

  private RecordStore getStore() {
    if (store == null) {
      store = new RecordStore(groupStore);
    }
    return store;
  }
}
