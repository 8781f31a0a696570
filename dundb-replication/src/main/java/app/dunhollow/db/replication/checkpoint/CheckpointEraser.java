package app.dunhollow.db.replication.checkpoint;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.replication.ConfirmedClock;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.ErasedItem;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.membership.Retention;
import app.dunhollow.db.replication.proto.CheckpointNotice;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.proto.PendingCheckpoint;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.session.HiddenAncestors;
import app.dunhollow.db.replication.snapshot.CheckpointSlot;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.CheckpointStore;
import app.dunhollow.db.replication.state.ObjectLookup;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the retention period of certified checkpoints, and erases what they cover. Each store commit
 * erases one batch, and leaves a whole log.
 */
final class CheckpointEraser {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointEraser.class);
  private static final int BATCH_BYTES = 512 * 1024;

  /** A host whose erasure is due but impossible loads the group again after at least this time. */
  private static final long MIN_RETRY_MILLIS = 60_000;

  private static final long REVIEW_TOLERANCE_MILLIS = 1_000;

  private static final long PROOF_TIMEOUT_MILLIS = 10_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final CheckpointRules rules;
  private final HostQuota quota;
  private final HiddenAncestors hiddenAncestors;
  private final CheckpointStore checkpoints;

  /** The running erasure has passed the items up to here. */
  private long position;

  CheckpointEraser(
      ReplicaState state,
      EventLoop loop,
      CheckpointRules rules,
      HostQuota quota,
      HiddenAncestors hiddenAncestors) {
    this.hiddenAncestors = hiddenAncestors;
    this.quota = quota;
    this.state = state;
    this.loop = loop;
    this.rules = rules;
    checkpoints = state.getCheckpoints();
  }

  /**
   * @param idle whether no build or comparison is reading the log and its snapshots
   */
  void advanceErasure(boolean idle) {
    // A host that is capped at the previous level can still return to a release that needs its
    // whole log.
    if (state.isHost() && state.getMachine().features().getAllowedLevel() < Retention.LEVEL) {
      return;
    }
    boolean possible = idle && rules.isLogStable();
    if (checkpoints.getRecord().hasErasing()) {
      if (possible) {
        eraseNextBatch();
      }
      return;
    }
    long reviewDelayMillis = Long.MAX_VALUE;
    PendingCheckpoint due = null;
    boolean early = false;
    for (PendingCheckpoint pending : checkpoints.listPending()) {
      if (rules.isCertified(pending)) {
        StoredSnapshot snapshot =
            rules.awaitsSeniorAdmin(pending) ? null : rules.findAccepted(pending);
        long remainingMillis =
            snapshot != null && rules.coversOpenPurge(snapshot) ? 0 : updateRetention(pending);
        // Near the quota, a host keeps only as much of the retention period as fits.
        if (snapshot != null
            && (remainingMillis <= 0 || (due == null && quota.needsEarlyCheckpoint()))) {
          due = pending;
          early = remainingMillis > 0;
        }
        reviewDelayMillis =
            Math.min(
                reviewDelayMillis,
                remainingMillis > 0
                    ? remainingMillis
                    : Math.max(MIN_RETRY_MILLIS, rules.getAgeMillis(pending) / 8));
      } else if (pending.hasCertifiedAtMillis()) {
        checkpoints.updatePending(
            CheckpointStore.getId(pending), PendingCheckpoint.Builder::clearCertifiedAtMillis);
      }
    }
    if (due != null && possible && rules.isUpToDate() && !awaitsAncestorProof(due)) {
      beginErasure(due, early);
    }
    scheduleReview(reviewDelayMillis);
  }

  /**
   * A host that was behind gets the checkpoint as a log item. It could erase its older commits only
   * with the next one, unless it waits for the proof that this one holds them.
   */
  private boolean awaitsAncestorProof(PendingCheckpoint pending) {
    return state.isHost()
        && hiddenAncestors.hasUnprovedTip()
        && !loop.pollDeadline(
            loop.getNowMillis() + PROOF_TIMEOUT_MILLIS - rules.getAgeMillis(pending));
  }

  /**
   * Starts the retention period of {@code pending} if necessary, and returns what is left of it.
   */
  private long updateRetention(PendingCheckpoint pending) {
    ConfirmedClock.Interval now = rules.readConfirmedTime();
    if (now == null) {
      return Math.min(
          Math.max(MIN_RETRY_MILLIS, rules.getAgeMillis(pending)), TimeUnit.DAYS.toMillis(1));
    }
    // A start after the present was recorded while a clock was ahead.
    long startMillis =
        pending.hasCertifiedAtMillis()
                && pending.getCertifiedAtMillis() <= now.latestMillis() + MIN_RETRY_MILLIS
            ? pending.getCertifiedAtMillis()
            : now.latestMillis();
    checkpoints.updatePending(
        CheckpointStore.getId(pending), each -> each.setCertifiedAtMillis(startMillis));
    return startMillis + rules.getRetentionMillis() - now.earliestMillis();
  }

  /** A host unloads an idle group, and with it the timer. */
  private void scheduleReview(long delayMillis) {
    CheckpointState record = checkpoints.getRecord();
    if (delayMillis == Long.MAX_VALUE) {
      if (record.hasReviewAtMillis()) {
        checkpoints.saveRecord(record.toBuilder().clearReviewAtMillis());
      }
      return;
    }
    loop.runAgainBy(loop.getNowMillis() + delayMillis);
    long nowMillis = rules.getWallMillis();
    // An earlier review costs only a load, so a deadline that keeps moving causes no write.
    if (state.isHost()
        && (record.getReviewAtMillis() <= nowMillis
            || record.getReviewAtMillis() > nowMillis + delayMillis + REVIEW_TOLERANCE_MILLIS)) {
      checkpoints.saveRecord(
          record.toBuilder()
              .setReviewAtMillis(nowMillis + Math.max(delayMillis, REVIEW_TOLERANCE_MILLIS)));
    }
  }

  /**
   * @param early whether the quota ends the retention period, which attachments must still get,
   *     since an offline edit can refer to one that no device has
   */
  private void beginErasure(PendingCheckpoint pending, boolean early) {
    StoredSnapshot snapshot = requireNonNull(rules.findAccepted(pending));
    ByteString id = CheckpointStore.getId(pending);
    if (!rules.computeCoverage(snapshot).containsErasedEntries()) {
      // It is concurrent with the checkpoint that this machine has acted on.
      checkpoints.setReview(id, PendingCheckpoint.Review.UNUSABLE);
      return;
    }
    snapshot.verifyChunks();
    boolean purging = rules.coversOpenPurge(snapshot);
    // A builder whose clock is ahead must not erase the conflicts that followed its proposal.
    long builtAtMillis =
        Math.min(
            pending.getProposal().getBuiltAtMillis(),
            state.isHost() ? Long.MAX_VALUE : pending.getReceivedAtMillis() + 1);
    CheckpointSlot.assignSlot(state.getSnapshots(), snapshot);
    List<PendingCheckpoint> all = checkpoints.listPending();
    int index = all.indexOf(requireNonNull(checkpoints.findPending(id)));
    checkpoints.saveRecord(
        checkpoints.getRecord().toBuilder()
            .clearPending()
            .addAllPending(all.subList(index + 1, all.size()))
            .setErasing(
                pending.getProposal().toBuilder()
                    .setBuiltAtMillis(builtAtMillis)
                    .setOmitsAttachments(early || pending.getProposal().getOmitsAttachments()))
            .setPurging(purging));
    position = 0;
  }

  private void eraseNextBatch() {
    CheckpointNotice proposal = checkpoints.getRecord().getErasing();
    StoredSnapshot snapshot = CheckpointSlot.findSnapshot(state.getSnapshots());
    if (snapshot == null
        || !snapshot.getManifest().getId().equals(proposal.getSnapshotId())
        || !snapshot.getState().getComplete()) {
      // A repair has replaced the snapshot by one that no other machine has verified.
      checkpoints.saveRecord(checkpoints.getRecord().toBuilder().clearErasing());
      return;
    }
    // Before the comparison, a concurrent snapshot can have been the current one.
    if (position == 0
        && snapshot == state.getSnapshots().getCurrent()
        && !hiddenAncestors.inferFromTables()) {
      return;
    }
    EntryLog log = state.getLog();
    Coverage coverage = rules.computeCoverage(snapshot);
    long endPosition = coverage.findLastCommitPosition();
    List<LogItem> covered = new ArrayList<>();
    long nextPosition = position;
    for (long byteCount = 0; nextPosition < endPosition && byteCount < BATCH_BYTES; ) {
      for (LogItem item : log.readItems(nextPosition + 1, (int) (BATCH_BYTES - byteCount))) {
        nextPosition = item.getEndPosition();
        byteCount += item.getRecordBytes();
        boolean control =
            item instanceof EntryItem entry
                && log.getAncestry().getLastId(entry.getBranch()).chain().control();
        if (!control && !(item instanceof ErasedItem) && coverage.containsItem(item)) {
          covered.add(item);
        }
      }
    }
    if (!covered.isEmpty()) {
      log.eraseItems(covered);
      covered.stream()
          .filter(EntryItem.class::isInstance)
          .forEach(item -> state.getParts().deleteParts((EntryItem) item));
    }
    position = nextPosition;
    if (position >= endPosition) {
      finishErasure(snapshot, coverage, proposal);
    } else {
      loop.execute(() -> {});
    }
  }

  /** Deletes the other records that can hold values of the erased commits. */
  private void finishErasure(
      StoredSnapshot checkpoint, Coverage coverage, CheckpointNotice proposal) {
    SnapshotStore snapshots = state.getSnapshots();
    CheckpointSlot.releaseCoveredSnapshots(snapshots, coverage);
    for (StoredSnapshot snapshot : List.copyOf(snapshots.getAll())) {
      Manifest manifest = snapshot.getManifest();
      if (!snapshot.getState().getInLog()
          && !snapshot.isInTransfer()
          && !checkpoints.needsSnapshot(manifest.getId())
          && manifest.getFrontier().stream().allMatch(coverage::containsEntry)) {
        snapshots.deleteSnapshot(snapshot);
      }
    }
    ObjectLookup.deleteCoveredDownloads(state);
    state.getStore().deleteRecords(RecordType.UNSIGNED);
    CheckpointState record = checkpoints.getRecord();
    state.getHistoryEraser().eraseHistory(proposal.getBuiltAtMillis(), record.getPurging());
    CheckpointState.Builder finished =
        record.toBuilder()
            .clearErasing()
            .clearPurging()
            .setErasedBeforeMillis(proposal.getBuiltAtMillis())
            .setErasedAtMillis(rules.getWallMillis());
    if (state.isHost()
        && record.hasErasedBeforeMillis()
        && state.getStore().getFilesErasedAtMillis() > record.getErasedAtMillis()) {
      finished.setFilesErasedBeforeMillis(record.getErasedBeforeMillis());
    }
    if (record.getPurging()) {
      finished.setPurgedBeforeMillis(proposal.getBuiltAtMillis());
    }
    AttachmentSweeps.addSweep(finished, proposal, record.getPurging(), coverage);
    checkpoints.saveRecord(finished);
    LOG.debug(
        "A checkpoint has replaced its commits: groupId={}, checkpointBytes={}",
        state.getGroupId(),
        checkpoint.getManifest().getByteCount());
  }
}
