package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.channel.ClockReport;
import app.dunhollow.db.replication.channel.ExchangeReplies;
import app.dunhollow.db.replication.channel.SessionHandover;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.progress.DeviceSightings;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.session.Confirmations;
import app.dunhollow.db.replication.session.LogSummaries;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.store.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The ordinary session of one device, without the engine. A passive one gets no entries. Between
 * two events it needs neither the head record nor the log. A method that returns false has changed
 * nothing that the engine would misread, and leaves the event to it. Confined to the group's
 * executor.
 */
final class HeadSession {
  /** A larger backlog needs the engine's flow control, or may be larger than a snapshot. */
  private static final int MAX_BACKLOG_BYTES = 128 * 1024;

  /** Half of what the engine, by its estimate, pushes to a new session that asks for offers. */
  private static final int MAX_UNREQUESTED_BYTES = 16 * 1024;

  private static final int MAX_AWAITED_BATCH_COUNT = 1_024;

  /** A cursor that a crash has outdated only lengthens the next summary. */
  private static final long CURSOR_SAVE_INTERVAL_MILLIS = 60_000;

  /** The device's log up to {@code peerPosition} is within this host's up to {@code localEnd}. */
  private record AwaitedBatch(long peerPosition, long localEnd) {}

  private final GroupStream stream;
  private final Machine machine;
  private Route route;
  private final FeatureSet features;
  private final boolean writer;
  private final ExchangeReplies exchanges;
  private final ClockReport clockReport = new ClockReport();
  private final List<AwaitedBatch> awaitedBatches = new ArrayList<>(0);

  /** Null once it is answered. */
  private @Nullable SyncMessage opening;

  /** The active device's frontier hash that differed, until it has sent its tips; else null. */
  private @Nullable LogSummary differentHash;

  /** Null unless a join has been accepted, and not yet answered. */
  private @Nullable HeadJoin join;

  /** The end of the log at the admission of a joiner, until that has confirmed it; else 0. */
  private long joinTargetPosition;

  private HeadLogSender sender;

  /** The latest {@code SessionState.pulls_backlog} of the device. */
  private boolean peerPulls;

  /** The device's latest batch, without its entries. */
  private @Nullable Batch lastBatch;

  private Route hostRoute;
  private CursorRecord cursor;
  private boolean cursorChanged;
  private long cursorSaveMillis;
  private long replicatedPosition;
  private boolean batchOwed;

  /** The position of this log in the latest batch. */
  private long announcedPosition;

  /** The position of the device's log that it knows to be confirmed. */
  private long confirmedPosition;

  /**
   * Takes over a session of a member, whose {@code handover} has a cursor in the log if it is
   * answered.
   */
  HeadSession(
      GroupStream stream,
      Machine machine,
      SessionHandover handover,
      CursorRecord cursor,
      GroupHead head) {
    this.stream = stream;
    this.machine = machine;
    this.cursor = cursor;
    SyncMessage message = handover.opening();
    LogSummary summary = message.getState().getSummary();
    sender = new HeadLogSender(summary.getCursor());
    announcedPosition = summary.getCursor().getPosition();
    cursorSaveMillis = getNowMillis() + CURSOR_SAVE_INTERVAL_MILLIS;
    route = message.getState().getRoute();
    peerPulls = message.getState().getPullsBacklog();
    hostRoute = handover.hostRoute();
    features = new FeatureSet(message.getFeatures());
    writer = head.isWriter(getPeer());
    exchanges = new ExchangeReplies(machine.environment().clock());
    handleSideFields(message);
    opening = handover.answered() ? null : message;
    // Without tips, the device has a confirmation of its whole log.
    confirmedPosition =
        summary.getTipsCount() == 0 && !summary.getComplete() && !summary.hasFrontierHash()
            ? summary.getLogEnd().getPosition()
            : 0;
    Batch batch = handover.batch();
    if (batch != null) {
      exchanges.addReply(Batch.newBuilder());
      recordBatch(batch, head.log().getEnd());
    }
  }

  /** Starts the session of a joiner. */
  static HeadSession forJoin(GroupStream stream, Machine machine, HeadJoin join) {
    EntryLog log = join.head().log();
    SyncMessage opening =
        SessionHandover.createOpening(
            SyncSession.ACTIVE_ROUTE,
            log.getPrefix(),
            /* confirmedPosition= */ 0,
            new FeatureSet(join.request().getFeatures()),
            /* exchangeNumber= */ 0);
    HeadSession session =
        new HeadSession(
            stream,
            machine,
            stream.createHandover(Route.getDefaultInstance(), opening, null, /* answered= */ true),
            CursorRecord.getDefaultInstance(),
            join.head());
    session.handleSideFields(join.request());
    session.join = join;
    session.joinTargetPosition = log.getEnd();
    return session;
  }

  /** Returns whether the device is a joiner that has not yet confirmed what it was sent. */
  boolean isJoining() {
    return joinTargetPosition > 0;
  }

  /** Returns whether the answer to the device's join waits for the next commit. */
  boolean awaitsAdmission() {
    return join != null;
  }

  /** Returns whether a pass would send something although the log and the routes are unchanged. */
  boolean isReplyOwed() {
    return batchOwed || exchanges.isReplyOwed();
  }

  /** Returns whether the new entries can wait for this device while others are joining. */
  boolean canHoldFanOut() {
    return opening == null && !isJoining() && !isReplyOwed();
  }

  MachineId getPeer() {
    return stream.getStream().getPeer();
  }

  GroupStream getStream() {
    return stream;
  }

  /** Returns whether the device waits until a majority of the hosts has stored its entries. */
  boolean awaitsMajority() {
    return !awaitedBatches.isEmpty();
  }

  boolean needsConnectedPeers() {
    return route.getNeedsConnectedPeers();
  }

  /** Returns whether the engine would ask this device for a snapshot. */
  boolean canBuildSnapshot() {
    return writer
        && !stream.isSuspected()
        && route.getActive()
        && lastBatch != null
        && !lastBatch.getMore()
        && !lastBatch.getCannotBuildSnapshot();
  }

  /** Returns whether {@link #tryHandle} needs a head for {@code message}. */
  static boolean needsHead(SyncMessage message) {
    Batch batch = message.getBatch();
    return batch.getEntriesCount() + batch.getAssumedCount() > 0
        || batch.getConfirmationRequested();
  }

  /** Returns whether {@code message} is for {@link #tryActivate}. */
  boolean isActivatedBy(SyncMessage message) {
    return opening == null
        && message.getState().getRoute().getActive()
        && (!route.getActive() || (differentHash != null && message.getState().hasSummary()));
  }

  /**
   * Answers at once, since the device's batches follow without waiting. The log must be durable.
   */
  boolean tryActivate(
      SyncMessage message, GroupHead head, HostPolicy policy, HeadObserver observer) {
    if (!HeadMessages.isOrdinaryOpening(message)) {
      return false;
    }
    handleSideFields(message);
    return tryAnswer(message, head, policy, observer);
  }

  boolean tryHandle(
      SyncMessage message, @Nullable GroupHead head, Consumer<GroupHead.Additions> appender) {
    if (opening != null || join != null || (differentHash != null && message.hasBatch())) {
      return false;
    }
    if (HeadMessages.isRouteChange(message)) {
      recordState(message.getState());
    } else if (!HeadMessages.isTransferEnd(message) && !tryHandleBatch(message, head, appender)) {
      return false;
    }
    handleSideFields(message);
    return true;
  }

  private boolean tryHandleBatch(
      SyncMessage message, @Nullable GroupHead head, Consumer<GroupHead.Additions> appender) {
    Batch batch = message.getBatch();
    long sentPosition = sender.getSentPrefix().getPosition();
    if (!HeadMessages.isOrdinaryBatch(message)
        || (route.getActive()
            ? Long.compareUnsigned(batch.getStoredPosition(), sentPosition) > 0
            : head != null)
        || awaitedBatches.size() == MAX_AWAITED_BATCH_COUNT
        || (head != null && !tryAppend(batch, head, appender))) {
      return false;
    }
    // A passive session's positions are not worth a write, and its activation repeats them.
    if (message.hasBatch() && route.getActive()) {
      recordBatch(batch, head == null ? 0 : head.log().getEnd());
    }
    return true;
  }

  /** Releases the batches that a majority holds, which has this log up to {@code position}. */
  void recordMajorityPosition(long position) {
    while (!awaitedBatches.isEmpty() && awaitedBatches.get(0).localEnd() <= position) {
      replicatedPosition = awaitedBatches.remove(0).peerPosition();
      batchOwed = true;
    }
  }

  /** Sends what is due. The log must be durable; without {@code head}, it has not changed. */
  boolean trySend(
      @Nullable GroupHead head, Route newHostRoute, HostPolicy policy, HeadObserver observer) {
    if (join != null) {
      answerJoin(join.messages());
    }
    if (!newHostRoute.equals(hostRoute)) {
      hostRoute = newHostRoute;
      if (opening == null) {
        sendMessage(SyncMessage.newBuilder().setState(createState(policy)));
      }
    }
    SyncMessage request = opening;
    if (request != null) {
      return head != null && tryAnswer(request, head, policy, observer);
    }
    if (differentHash != null) {
      return true;
    }
    List<Batch.Builder> batches = List.of(Batch.newBuilder());
    if (head != null && route.getActive()) {
      batches = readBatches(sender, head, MAX_BACKLOG_BYTES);
      if (batches == null) {
        return false;
      }
      sender.markSent(head.log());
    }
    if (batchOwed
        || batches.get(0).getEntriesCount() > 0
        || (route.getActive() && exchanges.isReplyOwed())) {
      sendBatches(batches);
    }
    return true;
  }

  /** Sends the positions that have waited for another batch. The log must be durable. */
  void sendPositions() {
    long peerLag =
        lastBatch == null ? 0 : lastBatch.getPosition().getPosition() - confirmedPosition;
    long ownLag = sender.getSentPrefix().getPosition() - announcedPosition;
    if (opening == null
        && differentHash == null
        && Math.max(peerLag, ownLag) >= Confirmations.MAX_POSITION_LAG) {
      sendBatches(List.of(Batch.newBuilder()));
    }
  }

  boolean isCursorDue() {
    return cursorChanged && getNowMillis() >= cursorSaveMillis;
  }

  void saveCursor(RecordStore store) {
    if (cursorChanged) {
      cursorChanged = false;
      cursorSaveMillis = getNowMillis() + CURSOR_SAVE_INTERVAL_MILLIS;
      store.putMessage(PeerCursors.createCursorKey(getPeer()), cursor);
    }
  }

  SessionHandover createHandover() {
    if (join != null) {
      // The engine finds the admission, and serves the request as that of a member.
      return stream.createHandover(hostRoute, join.request(), null, /* answered= */ false);
    }
    return stream.createHandover(
        hostRoute,
        opening != null ? opening : createOpening(),
        lastBatch == null
            ? null
            : lastBatch.toBuilder().setConfirmationRequested(awaitsMajority() || batchOwed).build(),
        opening == null);
  }

  private SyncMessage createOpening() {
    SyncMessage message =
        SessionHandover.createOpening(
            route, sender.getSentPrefix(), confirmedPosition, features, exchanges.getPeerNumber());
    SessionState.Builder state = message.getState().toBuilder().setPullsBacklog(peerPulls);
    return message.toBuilder()
        .setState(differentHash == null ? state : state.setSummary(differentHash))
        .build();
  }

  private void answerJoin(List<SyncMessage.Builder> messages) {
    join = null;
    stream.getStream().markAuthorized();
    messages.get(0).setFeatures(machine.features().bits());
    SyncMessage.Builder last = messages.get(messages.size() - 1);
    Batch.Builder lastBatch = last.getBatch().toBuilder();
    exchanges.addReply(lastBatch);
    last.setBatch(lastBatch);
    messages.forEach(this::sendMessage);
  }

  private void handleSideFields(SyncMessage message) {
    exchanges.recordRequest(message.getExchangeNumber());
    if (message.hasWallMillis()) {
      machine.confirmedClock().recordPeerTime(message.getWallMillis());
    }
  }

  private boolean tryAppend(Batch batch, GroupHead head, Consumer<GroupHead.Additions> appender) {
    List<EntryId> assumedIds = HeadLogSender.findIds(batch.getAssumedList());
    List<Entry> entries = head.parseEntries(batch.getEntriesList());
    GroupHead.Additions additions =
        entries != null && assumedIds != null && head.log().getAncestry().containsAll(assumedIds)
            ? head.validateEntries(
                entries,
                /* fromHost= */ false,
                /* admitter= */ null,
                machine.environment().scheduler())
            : null;
    if (additions == null) {
      return false;
    }
    appender.accept(additions);
    additions.entries().forEach(entry -> sender.recordHeldEntry(entry.getId(), head.log()));
    return true;
  }

  /**
   * A requested confirmation waits for the majority's, which follows within milliseconds, so that
   * one batch carries both.
   */
  private void recordBatch(Batch batch, long logEnd) {
    lastBatch = batch.toBuilder().clearEntries().clearAssumed().build();
    if (batch.getStoredPosition() >= joinTargetPosition) {
      joinTargetPosition = 0;
    }
    CursorRecord advanced = PeerCursors.advanceCursor(cursor, batch);
    if (features.getAllowedLevel() < FeatureSet.LATEST_LEVEL) {
      advanced = DeviceSightings.addSighting(advanced, machine.confirmedClock(), 0);
    }
    if (!cursor.hasReceived() || advanced.getSeenDay() != cursor.getSeenDay()) {
      cursorSaveMillis = Long.MIN_VALUE;
    }
    cursorChanged |= !advanced.equals(cursor);
    cursor = advanced;
    if (batch.getConfirmationRequested()) {
      awaitedBatches.add(new AwaitedBatch(batch.getPosition().getPosition(), logEnd));
    }
  }

  /**
   * Answers the {@code request} that opens or activates this session, and sends what an active
   * device lacks. Changes nothing if it returns false.
   */
  private boolean tryAnswer(
      SyncMessage request, GroupHead head, HostPolicy policy, HeadObserver observer) {
    SessionState requested = request.getState();
    LogSummary summary = requested.getSummary();
    HeadLogSender newSender = HeadLogSender.forSummary(summary, head.log());
    boolean active = requested.getRoute().getActive();
    if (newSender == null && summary.hasFrontierHash() && opening != null) {
      requestTips(request, head, policy, observer);
      return true;
    }
    if (newSender == null
        || (active && !newSender.tryApplyTips(summary, head.log(), machine.identity().getId()))) {
      return false;
    }
    int maxBytes = requested.getPullsBacklog() ? MAX_UNREQUESTED_BYTES : MAX_BACKLOG_BYTES;
    List<Batch.Builder> batches = active ? readBatches(newSender, head, maxBytes) : List.of();
    if (batches == null) {
      return false;
    }
    CursorRecord previousCursor = cursor;
    SessionState state = describeLog(summary, head, policy);
    observer.onAnswer(head.groupId(), getPeer(), previousCursor, request, state, batches);
    sender = newSender;
    if (differentHash == null) {
      sendAnswer(state);
    }
    differentHash = null;
    recordState(requested);
    if (active) {
      sender.markSent(head.log());
      sendBatches(batches);
    }
    return true;
  }

  /** Answers an opening message whose frontier hash is not this log's. */
  private void requestTips(
      SyncMessage request, GroupHead head, HostPolicy policy, HeadObserver observer) {
    SessionState.Builder state = createLimitedState(head, policy).setHashMismatch(true);
    if (route.getActive()) {
      differentHash = request.getState().getSummary();
      boolean complete =
          !cursor.hasReceived() || LogSummaries.isFrontierSmall(head.log().getAncestry());
      state.setSummary(describeTips(head, complete));
    }
    observer.onAnswer(head.groupId(), getPeer(), cursor, request, state.build(), List.of());
    sendAnswer(state.build());
  }

  private void sendAnswer(SessionState state) {
    opening = null;
    stream.getStream().markAuthorized();
    sendMessage(SyncMessage.newBuilder().setState(state).setFeatures(machine.features().bits()));
  }

  private @Nullable List<Batch.Builder> readBatches(
      HeadLogSender source, GroupHead head, int maxBytes) {
    List<Batch.Builder> batches = source.readBatches(head, maxBytes);
    return batches == null
            || batches.get(0).getEntriesCount() == 0
            || stream.getStream().isWritable()
        ? batches
        : null;
  }

  private void recordState(SessionState state) {
    route = state.getRoute();
    peerPulls = state.getPullsBacklog();
    if (!route.getActive()) {
      sender.discardCoverage();
      differentHash = null;
    }
  }

  private SessionState describeLog(LogSummary summary, GroupHead head, HostPolicy policy) {
    EntryLog log = head.log();
    boolean equal =
        summary.hasFrontierHash() || LogSummaries.matchesTips(summary, log.getAncestry());
    if (equal) {
      cursor =
          PeerCursors.advanceCursor(
              cursor,
              Batch.newBuilder()
                  .setPosition(summary.getLogEnd())
                  .setStoredPosition(log.getEnd())
                  .build());
    }
    boolean complete =
        !equal && (!cursor.hasReceived() || LogSummaries.needsCompleteAnswer(summary, log));
    return createLimitedState(head, policy).setSummary(describeTips(head, complete)).build();
  }

  private LogSummary.Builder describeTips(GroupHead head, boolean complete) {
    return LogSummaries.describeTips(head.log(), cursor, complete)
        .setSnapshotWeight(head.record().getSnapshotWeight());
  }

  private SessionState.Builder createLimitedState(GroupHead head, HostPolicy policy) {
    SessionState.Builder state = createState(policy);

    Long remainingBytes = HostQuota.findAnnouncedBytes(head.getRemainingQuotaBytes());
    if (remainingBytes != null) {
      state.setRemainingQuotaBytes(remainingBytes);
    }
    return state;
  }

  /** A device may get its first state long after its join, so each one has the fleet's time. */
  private SessionState.Builder createState(HostPolicy policy) {
    SessionState.Builder state = SessionState.newBuilder().setRoute(hostRoute);
    Long offsetMillis = policy.findClockOffsetMillis();
    if (offsetMillis == null || offsetMillis != 0) {
      state.setFleetMillis(
          offsetMillis == null ? 0 : machine.environment().clock().getWallMillis() + offsetMillis);
    }
    return state;
  }

  /** Gives the last of {@code batches} the position up to which the log has been sent. */
  private void sendBatches(List<Batch.Builder> batches) {
    long storedPosition = lastBatch == null ? 0 : lastBatch.getPosition().getPosition();
    batches.get(batches.size() - 1).setPosition(sender.getSentPrefix()).setMore(!route.getActive());
    for (Batch.Builder batch : batches) {
      batch.setStoredPosition(storedPosition).setReplicatedPosition(replicatedPosition);
      exchanges.addReply(batch);
      sendMessage(SyncMessage.newBuilder().setBatch(batch));
    }
    confirmedPosition = Math.max(confirmedPosition, storedPosition);
    announcedPosition = sender.getSentPrefix().getPosition();
    batchOwed = false;
  }

  private long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }

  private void sendMessage(SyncMessage.Builder message) {
    Clock clock = machine.environment().clock();
    if (clockReport.isDue(clock)) {
      clockReport.addWallTime(message, clock);
    }
    stream.getStream().sendMessage(message.build().toByteString());
  }
}
