package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.join.JoinHedging;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.Confirmations;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A load device's stream to one host. It sends the messages that a device of commit 42a1f311 sends
 * in a group whose hosts are its only peers, and verifies no signature.
 */
final class HostSession implements StreamListener {
  private static final long POSITION_DELAY_MILLIS = 2_000;
  private static final long MAX_POSITION_DELAY_MILLIS = 22_000;
  private static final long REDIAL_DELAY_MILLIS = 250;
  private static final long NO_BACKOFF_DELAY_MILLIS = 10;

  /** Stays below the limit for a message to a host that does not know the sender yet. */
  private static final int MAX_BATCH_BYTES = 256 * 1024;

  /** Like an app's, an opening message replaces more tips than these by their hash. */
  private static final int MAX_OPENING_TIP_COUNT = 48;

  private static final int MAX_LOW_PRIORITY_TIP_COUNT = 8;

  final DialPriority priority;

  private final LoadMember member;
  private final ShardContext context;
  private final HostLink link;
  private final PeerStream stream;
  private boolean active = true;
  private boolean announcedActive = true;

  private JoinHedging.DonorState dialState = JoinHedging.DonorState.CONNECTING;
  private boolean fleetOverloaded;
  private boolean answered;
  private boolean caughtUp;
  private boolean suspected;
  private boolean closed;
  private Route hostRoute = Route.getDefaultInstance();
  private boolean batchQueued;

  /** Null unless the latest batch was the end of the host's log, and its objects are incomplete. */
  private @Nullable LogPosition awaitedEnd;

  /** The end of the member's log in the latest batch with all of its entries. */
  private long sentPosition;

  private long storedPosition;
  private long sentStoredPosition;
  private long lastBatchMillis;
  private @Nullable Cancellable positionTimer;
  private @Nullable SnapshotDownload download;
  private @Nullable SnapshotUpload upload;

  /** A joiner's session with the priority {@code STANDBY} waits for {@link #sendJoinRequest}. */
  HostSession(LoadMember member, HostLink link, DialPriority priority) {
    this.member = member;
    this.link = link;
    this.priority = priority;
    context = member.device.context;
    ByteString opening =
        OpeningMessage.encode(
            member.group.id,
            priority == DialPriority.STANDBY
                ? SyncMessage.getDefaultInstance()
                : createOpeningMessage());
    member.device.getNetwork().declareHost(link.host.id());
    stream = member.device.getNetwork().openStream(link.host, priority, () -> opening, this);
  }

  JoinHedging.DonorState getState() {
    return dialState;
  }

  boolean isFleetOverloaded() {
    return fleetOverloaded;
  }

  void sendJoinRequest() {
    sendMessage(createOpeningMessage().toBuilder());
  }

  long getRoundTripMillis() {
    return stream.getRoundTripMillis();
  }

  boolean isUsable() {
    return answered && !suspected;
  }

  boolean isSuspected() {
    return suspected;
  }

  Route getHostRoute() {
    return hostRoute;
  }

  boolean cannotReach(MachineId otherHost) {
    return hostRoute.getUnreachableHostsList().contains(otherHost.bytes());
  }

  void setActive(boolean newActive) {
    active = newActive;
    if (answered && announcedActive != active) {
      announcedActive = active;
      sendState(active ? describeLog(false) : null);
      queueBatch();
    }
  }

  /** Sends the member's new entries if the session is active, and the positions of both logs. */
  void sendBatch() {
    batchQueued = false;
    cancelPositionTimer();
    if (closed || member.isJoining() || suspected) {
      return;
    }
    MemberLog log = member.log;
    Batch.Builder batch = Batch.newBuilder().setStoredPosition(storedPosition);
    int batchBytes = 0;
    for (ByteString entry :
        active ? log.listOwnEntriesAfter(sentPosition) : List.<ByteString>of()) {
      if (batchBytes + entry.size() > MAX_BATCH_BYTES) {
        sendMessage(SyncMessage.newBuilder().setBatch(batch.clone().setMore(true)));
        batch.clearEntries();
        batchBytes = 0;
      }
      batch.addEntries(entry).setConfirmationRequested(true);
      batchBytes += entry.size();
    }
    if (active || !log.hasUnreplicatedEntries()) {
      sentPosition = log.getPosition();
      sentStoredPosition = storedPosition;
      sendMessage(SyncMessage.newBuilder().setBatch(batch.setPosition(log.getEnd())));
    }
  }

  /** Builds and offers a snapshot. {@code onEnd} runs when its transfer has ended in any way. */
  void offerSnapshot(Runnable onEnd) {
    endUpload();
    upload = new SnapshotUpload(member, this::sendMessage, onEnd);
  }

  void close() {
    closed = true;
    cancelPositionTimer();
    stream.close();
    endUpload();
  }

  @Override
  public void onMessage(ByteString bytes) {
    if (closed) {
      return;
    }
    stream.releaseBytes(bytes.size());
    SyncMessage message = RefusedInputException.parseInput(SyncMessage.parser(), bytes);
    switch (message.getKindCase()) {
      case STATE -> handleState(message.getState());
      case JOIN_ACCEPTED -> markAnswered();
      case BATCH -> handleBatch(message.getBatch());
      case SNAPSHOT_OFFER -> {
        download = new SnapshotDownload(member, message.getSnapshotOffer(), this::sendMessage);
      }
      case OBJECT_REPLY -> {
        if (download != null && download.receiveObject(message.getObjectReply())) {
          download = null;
          checkCaughtUp();
        }
      }
      case BUILD_REQUEST -> {
        // A running upload answers the request.
        if (upload == null) {
          offerSnapshot(() -> {});
        }
      }
      case OBJECT_REQUEST -> {
        if (upload != null && upload.serveRequest(message.getObjectRequest())) {
          endUpload();
        }
      }
      case FRONTIER_REQUEST -> sendState(describeLog(true));
      case REFUSAL -> {
        member.handleRefusal();
        endSession(Math.max(REDIAL_DELAY_MILLIS, message.getRefusal().getRetryAfterMillis()));
      }
      // The host lacks the member's admission, which only another host can supply.
      case PROOF_REQUEST -> endSession(REDIAL_DELAY_MILLIS);
      default -> {}
    }
  }

  @Override
  public void onConnected() {
    dialState = JoinHedging.DonorState.CONNECTED;
    if (!closed && member.isJoining()) {
      member.updateSessions();
    }
  }

  @Override
  public void onWritable() {}

  @Override
  public void onDialFailed(String reason) {
    if (closed) {
      return;
    }
    fleetOverloaded = reason.contains(FLEET_OVERLOADED);
    dialState =
        fleetOverloaded
            ? JoinHedging.DonorState.FLEET_OVERLOADED
            : JoinHedging.DonorState.UNAVAILABLE;
    if (member.device.ignoresBackoff) {
      endSession(0);
    } else {
      member.updateSessions();
    }
  }

  @Override
  public void onSuspicionChanged(boolean newSuspected) {
    suspected = newSuspected;
    if (closed) {
      return;
    }
    // As in production, a join or a quiet session outlasts an outage.
    boolean quiet = caughtUp && active && download == null && upload == null;
    if (suspected && !member.isJoining() && !(quiet && stream.isResumable())) {
      endSession(0);
      return;
    }
    member.updateSessions();
    if (!suspected && !member.isJoining() && sentPosition < member.log.getPosition()) {
      queueBatch();
    }
    if (!suspected && caughtUp) {
      member.handleCaughtUp(this);
    }
  }

  @Override
  public void onClose(String reason) {
    if (!closed) {
      endSession(answered ? 0 : REDIAL_DELAY_MILLIS);
    }
  }

  private void endUpload() {
    if (upload != null) {
      context.loop.execute(upload.onEnd);
      upload = null;
    }
  }

  private void endSession(long redialDelayMillis) {
    link.earliestDialMillis =
        context.getNowMillis()
            + (member.device.ignoresBackoff ? NO_BACKOFF_DELAY_MILLIS : redialDelayMillis);
    link.closeSession();
    member.updateSessions();
  }

  private void handleState(SessionState state) {
    hostRoute = state.getRoute();
    if (!answered) {
      queueBatch();
    }
    markAnswered();
    // A later activation sends the tips anyway.
    if (state.getHashMismatch() && announcedActive) {
      sendState(describeLog(true));
    }
  }

  private void markAnswered() {
    answered = true;
    member.updateSessions();
  }

  private void handleBatch(Batch batch) {
    for (List<ByteString> entries : List.of(batch.getEntriesList(), batch.getStagedEntriesList())) {
      entries.forEach(entry -> member.receiveEntry(this, Entry.parse(member.group.id, entry)));
    }
    lastBatchMillis = context.getNowMillis();
    if (download == null && !member.isJoining()) {
      recordPosition(batch.getPosition());
    }
    if (batch.getConfirmationRequested() && download == null) {
      queueBatch();
    }
    member.log.markReplicated(batch.getReplicatedPosition());
    member.checkConfirmations();
    awaitedEnd = batch.getMore() ? null : batch.getPosition();
    checkCaughtUp();
  }

  private void checkCaughtUp() {
    LogPosition end = awaitedEnd;
    if (end != null && download == null && !closed) {
      awaitedEnd = null;
      recordPosition(end);
      link.cursorOutdated = false;
      caughtUp = true;
      if (member.isJoining()) {
        queueBatch();
      }
      member.handleCaughtUp(this);
    }
  }

  private void recordPosition(LogPosition position) {
    link.cursor = position;
    if (Math.abs(position.getPosition() - sentStoredPosition) >= Confirmations.MAX_POSITION_LAG
        && positionTimer == null
        && !closed) {
      schedulePosition(lastBatchMillis + MAX_POSITION_DELAY_MILLIS, POSITION_DELAY_MILLIS);
    }
    storedPosition = position.getPosition();
  }

  /** Confirms the host's log once no batch has arrived for a while. */
  private void schedulePosition(long deadlineMillis, long delayMillis) {
    positionTimer =
        context.loop.schedule(
            delayMillis,
            () -> {
              long remainingMillis =
                  Math.min(deadlineMillis, lastBatchMillis + POSITION_DELAY_MILLIS)
                      - context.getNowMillis();
              if (remainingMillis > 0) {
                schedulePosition(deadlineMillis, remainingMillis);
              } else {
                sendBatch();
              }
            });
  }

  private void cancelPositionTimer() {
    if (positionTimer != null) {
      positionTimer.cancel();
      positionTimer = null;
    }
  }

  /** One batch answers all messages that have arrived together. */
  private void queueBatch() {
    if (!batchQueued) {
      batchQueued = true;
      context.loop.execute(
          () -> {
            if (batchQueued) {
              sendBatch();
            }
          });
    }
  }

  private SyncMessage createOpeningMessage() {
    SyncMessage.Builder message = SyncMessage.newBuilder();
    if (member.isJoining()) {
      return message
          .setJoinRequest(
              JoinRequest.newBuilder()
                  .setProof(member.group.invitation.createJoinProof(member.device.key.getId()))
                  .setSummary(
                      LogSummary.newBuilder()
                          .setComplete(true)
                          .setLogEnd(LogPosition.getDefaultInstance())))
          .build();
    }
    SessionState.Builder state = createState(describeLogForOpening());
    if (link.cursor == null
        && (priority == DialPriority.HIGH || member.log.hasUnreplicatedEntries())) {
      state.setFounding(member.group.founding);
    }
    return message.setState(state).setWallMillis(System.currentTimeMillis()).build();
  }

  private LogSummary.Builder describeLogForOpening() {
    LogSummary.Builder summary = describeLog(false);
    if (summary.getTipsCount()
        <= (priority.isLow() ? MAX_LOW_PRIORITY_TIP_COUNT : MAX_OPENING_TIP_COUNT)) {
      return summary;
    }
    List<ByteString> hashes = new ArrayList<>(summary.getTipsCount());
    summary.getTipsList().forEach(tip -> hashes.add(tip.getHash()));
    return summary
        .clearCursor()
        .clearComplete()
        .clearTips()
        .setFrontierHash(Ancestry.hashTips(hashes));
  }

  private LogSummary.Builder describeLog(boolean complete) {
    MemberLog log = member.log;
    LogSummary.Builder summary = LogSummary.newBuilder().setSnapshotWeight(log.getSnapshotWeight());
    if (link.cursor != null) {
      summary.setCursor(link.cursor);
    }
    if (complete || link.cursor == null || link.cursorOutdated || log.hasUnreplicatedEntries()) {
      return summary.setComplete(true).addAllTips(log.listTips()).setLogEnd(log.getEnd());
    }
    return summary.setLogEnd(LogPosition.newBuilder().setPosition(log.getPosition()));
  }

  private SessionState.Builder createState(LogSummary.@Nullable Builder summary) {
    SessionState.Builder state =
        SessionState.newBuilder()
            .setRoute(
                Route.newBuilder()
                    .setNeeded(true)
                    .setActive(active)
                    .setInstance(member.device.getInstance()));
    return summary == null ? state : state.setSummary(summary);
  }

  private void sendState(LogSummary.@Nullable Builder summary) {
    sendMessage(SyncMessage.newBuilder().setState(createState(summary)));
  }

  private void sendMessage(SyncMessage.Builder message) {
    stream.sendMessage(message.build().toByteString());
  }
}
