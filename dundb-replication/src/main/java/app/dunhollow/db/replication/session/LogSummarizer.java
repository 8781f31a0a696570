package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.EntryReference;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.PartialDownload;
import app.dunhollow.db.replication.state.ObjectLookup;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Describes this machine's log to a peer: by its frontier, its changes, or only a hash. */
public final class LogSummarizer {

  /** A log that has not changed for this long probably equals the peer's. */
  private static final long IDLE_MILLIS = 60_000;

  /** An entry is recent for one to two times this period, which outlasts a flood at 900 ms. */
  private static final long RECENT_MILLIS = 5_000;

  /** With the handshake, this many tips stay below 2 KB. */
  private static final int MAX_EMPTY_RECONNECT_TIP_COUNT = 16;

  /** The first answer arrives within this time at 900 ms of delay. */
  private static final long STARTUP_MILLIS = 4_000;

  private static final int MAX_INVALID_SNAPSHOT_COUNT = 16;

  private final List<ByteString> invalidSnapshotIds = new ArrayList<>(0);
  private final ReplicaState state;
  private final Durability durability;
  private final Clock clock;
  private final long startupEndMillis;
  private long observedLogEnd;
  private long idleMillis;

  /** The ends of the log before the present period of growth, and before the previous one. */
  private long periodStartPosition;

  private long previousStartPosition;
  private long periodEndMillis = Long.MIN_VALUE / 2;

  private long hashedLogEnd = -1;
  private ByteString frontierHash = ByteString.EMPTY;

  public LogSummarizer(ReplicaState state, Durability durability, Clock clock) {
    this.state = state;
    this.durability = durability;
    this.clock = clock;
    startupEndMillis = clock.getMonotonicMillis() + STARTUP_MILLIS;
    observedLogEnd = state.getLog().getEnd();
    idleMillis = clock.getMonotonicMillis();
  }

  /** Notes whether the log has grown since the previous call. */
  public void detectChanges() {
    if (observedLogEnd != state.getLog().getEnd()) {
      if (clock.getMonotonicMillis() >= periodEndMillis) {
        previousStartPosition = getOldPosition();
        periodStartPosition = observedLogEnd;
        periodEndMillis = clock.getMonotonicMillis() + RECENT_MILLIS;
      }
      observedLogEnd = state.getLog().getEnd();
      idleMillis = clock.getMonotonicMillis() + IDLE_MILLIS;
    }
  }

  /** Returns the prefix of the log that has been here so long that any neighbor may hold it too. */
  long getOldPosition() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis >= periodEndMillis + RECENT_MILLIS) {
      return observedLogEnd;
    }
    return nowMillis >= periodEndMillis ? periodStartPosition : previousStartPosition;
  }

  /** Returns when the log counts as idle, unless it grows. */
  public long getIdleMillis() {
    return idleMillis;
  }

  /** Returns whether the log has not grown since well before {@code monotonicMillis}. */
  public boolean wasIdleAt(long monotonicMillis) {
    return monotonicMillis >= idleMillis && durability.getUnreplicatedEnd() == 0;
  }

  /** Names {@code snapshotId} as invalid in all later summaries, and returns whether it is new. */
  boolean addInvalidSnapshot(ByteString snapshotId) {
    if (invalidSnapshotIds.contains(snapshotId)) {
      return false;
    }
    if (invalidSnapshotIds.size() == MAX_INVALID_SNAPSHOT_COUNT) {
      invalidSnapshotIds.remove(0);
    }
    return invalidSnapshotIds.add(snapshotId);
  }

  public LogSummary.Builder describeFrontier(MachineId peer) {
    return describeTips(durability.getCursors().getCursor(peer), true);
  }

  /**
   * For a peer whose log is older than this device's admission. Its tips probably lie inside a
   * snapshot here, where they cannot be proved, so it is told not to assume them.
   */
  LogSummary.Builder describeForOlderPeer(MachineId peer) {
    LogSummary.Builder summary = describeFrontier(peer);
    Ancestry ancestry = state.getAncestry();
    for (EntryId tip : isFrontierSmall() ? ancestry.getTipsAfter(0) : List.<EntryId>of()) {
      if (ancestry.countEntriesAfter(tip.chain(), 0) < tip.sequence()) {
        summary
            .addUnproved(tip.toMessage())
            .addAllTips(EntryId.toMessages(ancestry.sampleChain(tip.chain())));
      }
    }
    return summary;
  }

  /** Lists the tips that changed since the last session with {@code peer}, if there was one. */
  LogSummary.Builder describeChanges(MachineId peer) {
    CursorRecord cursor = durability.getCursors().getCursor(peer);
    return describeTips(cursor, !cursor.hasReceived() || isFrontierWorthSending(peer, cursor));
  }

  /** For a {@code peer} whose log has just been recorded as equal: names only its end. */
  LogSummary.Builder describeEqualLog(MachineId peer) {
    return describeTips(durability.getCursors().getCursor(peer), false);
  }

  /** The frontier saves a round trip if the disk of {@code peer} has been restored or cloned. */
  private boolean isFrontierWorthSending(MachineId peer, CursorRecord cursor) {
    if (state.getApplier() == null || isStarting()) {
      return false;
    }
    return cursor.getConfirmedPosition() < durability.getUnreplicatedEnd()
        ? isFrontierSmall()
        : !state.getMembership().isHost(peer)
            && state.getAncestry().getTipCount() <= MAX_EMPTY_RECONNECT_TIP_COUNT;
  }

  /**
   * Returns whether the group has just been opened. Those reconnects are frequent, so they save
   * bytes. Later ones follow a fault, so they save round trips.
   */
  boolean isStarting() {
    return clock.getMonotonicMillis() < startupEndMillis;
  }

  /** A complete frontier also works if a restored or cloned disk has made the cursor void. */
  boolean isFrontierSmall() {
    return LogSummaries.isFrontierSmall(state.getAncestry());
  }

  LogSummary.Builder describeByHash() {
    return LogSummary.newBuilder()
        .setSnapshotWeight(state.getSnapshots().getCurrentWeight())
        .setRequiredSnapshotInTables(state.getDetachedItems().hasRequiredSnapshotInTables())
        .setFrontierHash(getFrontierHash())
        .setLogEnd(state.getLog().getPrefix());
  }

  /** Returns whether the hash or the complete tips in {@code peerSummary} equal this frontier. */
  boolean matchesFrontier(LogSummary peerSummary) {
    if (peerSummary.hasFrontierHash()) {
      return peerSummary.getFrontierHash().equals(getFrontierHash());
    }
    return LogSummaries.matchesTips(peerSummary, state.getAncestry());
  }

  /**
   * Returns {@code peerSummary} with their tips, if they are the hash of this machine's frontier.
   */
  LogSummary expandHash(LogSummary peerSummary) {
    return peerSummary.hasFrontierHash() && matchesFrontier(peerSummary)
        ? peerSummary.toBuilder().setComplete(true).addAllTips(listTipsAfter(0)).build()
        : peerSummary;
  }

  private LogSummary.Builder describeTips(CursorRecord cursor, boolean complete) {
    LogSummary.Builder summary =
        LogSummaries.describeTips(state.getLog(), cursor, complete)
            .addAllInvalidSnapshotIds(invalidSnapshotIds)
            .setRequiredSnapshotInTables(state.getDetachedItems().hasRequiredSnapshotInTables())
            .setSnapshotWeight(state.getSnapshots().getCurrentWeight());
    for (StoredObjects objects : ObjectLookup.listPartialDownloads(state)) {
      summary.addPartialDownloads(
          PartialDownload.newBuilder()
              .setSet(objects.getId())
              .setStoredCount(objects.findFirstMissing()));
    }
    return summary;
  }

  private List<EntryReference> listTipsAfter(long position) {
    return EntryId.toMessages(state.getAncestry().getTipsAfter(position));
  }

  private ByteString getFrontierHash() {
    if (hashedLogEnd != state.getLog().getEnd()) {
      hashedLogEnd = state.getLog().getEnd();
      frontierHash = state.getAncestry().computeFrontierHash(List.of());
    }
    return frontierHash;
  }
}
