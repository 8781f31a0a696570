package app.dunhollow.db.replication.checkpoint;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.state.TableComparison;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.ErasedItem;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.maintenance.SnapshotScheduler;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.proto.CheckpointNotice;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.proto.PendingCheckpoint;
import app.dunhollow.db.replication.session.HiddenAncestors;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a writer: proposes a checkpoint when one is due.
 *
 * <pre>
 * idle      -> building:  a quarter of the retention period has passed, or a purge is open
 * building  -> comparing: its own snapshot covers the log as it was at that time
 * comparing -> idle:      it appends the proposal if the snapshot equals the tables, else it backs off
 * </pre>
 */
final class CheckpointProposer {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointProposer.class);
  private static final int PROPOSALS_PER_RETENTION = 4;
  private static final long MIN_INTERVAL_MILLIS = 1_000;

  /** Keeps the writers of a group from proposing at the same time. */
  private static final long MAX_JITTER_MILLIS = 600_000;

  /** The other writers leave a purge to its admin for one to two times this long. */
  private static final long PURGE_DELAY_MILLIS = 15_000;

  private static final long INITIAL_BACKOFF_MILLIS = 15_000;
  private static final int MAX_BACKOFF_EXPONENT = 12;

  /** While a host refuses commits, a writer tests this often whether its rows fit again. */
  private static final long REFUSAL_RETRY_MILLIS = 5_000;

  private static final int SCAN_BYTES = 16 * 1024;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SnapshotScheduler scheduler;
  private final HiddenAncestors hiddenAncestors;
  private final CheckpointRules rules;
  private final CheckpointVerifier verifier;
  private final EarlyCheckpoints early;

  /** The frontier that the running attempt must cover, or null. */
  private @Nullable List<EntryId> targetTips;

  private long targetMillis;
  private boolean buildStarted;

  /** The running attempt takes only a snapshot in a later slot, which has no lost values. */
  private long previousSlot;

  /**
   * Whether the running attempt is for the quota, and the log's end at the start of the latest such
   * one.
   */
  private boolean urgent;

  private long urgentLogEnd;
  private long urgentRetryMillis = Long.MIN_VALUE;

  /** The latest proposal in place of refused commits, and how many before it got no certificate. */
  private ByteString refusedProposalId = ByteString.EMPTY;

  private int refusalCount;

  private boolean comparing;
  private int failureCount;
  private long retryMillis = Long.MIN_VALUE;

  /** Whether the tables were replayed because they seemed to lack an item of the log. */
  private boolean replayed;

  private long purgePosition;
  private long purgeSeenMillis;

  /** The end of the log and the snapshot at the latest scan that has found no uncovered commit. */
  private long coveredLogEnd;

  private @Nullable StoredSnapshot coveringSnapshot;

  CheckpointProposer(
      ReplicaState state,
      EventLoop loop,
      SnapshotScheduler scheduler,
      HiddenAncestors hiddenAncestors,
      CheckpointRules rules,
      CheckpointVerifier verifier,
      EarlyCheckpoints early) {
    this.early = early;
    this.state = state;
    this.loop = loop;
    this.scheduler = scheduler;
    this.hiddenAncestors = hiddenAncestors;
    this.rules = rules;
    this.verifier = verifier;
  }

  /** Takes the next step. Call it directly after a commit. */
  void advanceProposal() {
    if (comparing
        || verifier.isComparing()
        || hiddenAncestors.isInferring()
        || scheduler.isBuilding()
        || !rules.isLogStable()) {
      return;
    }
    if (targetTips == null) {
      urgent = isUrgentlyDue();
      if (!urgent && !isDue()) {
        return;
      }
      early.recordAttempt();
      hiddenAncestors.inferFromTables();
      state.getHistoryEraser().eraseLostValues();
      previousSlot =
          state.getSnapshots().getAll().stream().mapToLong(StoredSnapshot::getSlot).max().orElse(0);
      targetTips = requireNonNull(state.getApplier()).getLaterFormats().listAppliedTips();
      targetMillis = rules.getWallMillis();
      buildStarted = false;
      // The build reads only what is committed.
      state.getCheckpoints().commitRecord();
      return;
    }
    StoredSnapshot snapshot = findOwnSnapshot(targetTips);
    long maxBytes = early.getMaxSnapshotBytes();
    if (snapshot != null && maxBytes > 0 && snapshot.getManifest().getByteCount() > maxBytes) {
      // Further deletes can make it fit.
      urgentRetryMillis = loop.getNowMillis() + REFUSAL_RETRY_MILLIS;
      endAttempt(/* failed= */ true);
      return;
    }
    if (snapshot != null) {
      comparing =
          verifier.tryCompare(snapshot, !replayed, result -> finishComparison(snapshot, result));
    } else if (!buildStarted) {
      // Without a safe key, this rotates it instead, and the next pass builds.
      buildStarted = state.getKeyRing().getEncryptionKeyId() != null || !state.canBuildSnapshot();
      scheduler.startBuild(List.of());
      if (scheduler.isBuilding() || !buildStarted) {
        return;
      }
    }
    if (!comparing && !hiddenAncestors.isInferring()) {
      endAttempt(/* failed= */ true);
    }
  }

  private boolean isUrgentlyDue() {
    boolean refused = early.getMaxSnapshotBytes() > 0;
    if (!(refused ? urgentLogEnd != state.getLog().getEnd() : early.isRequested())
        || !state.canBuildSnapshot()
        || !rules.canWriteNotice()
        || !loop.pollDeadline(urgentRetryMillis)) {
      return false;
    }
    urgentLogEnd = state.getLog().getEnd();
    urgentRetryMillis = loop.getNowMillis() + (refused ? REFUSAL_RETRY_MILLIS : 0);
    return true;
  }

  private boolean isDue() {
    CheckpointState record = state.getCheckpoints().getRecord();
    EntryItem purge = rules.findOpenPurge();
    if (!state.canBuildSnapshot()
        || record.hasErasing()
        || !(purge == null ? hasIntervalEnded(record) : hasPurgeDelayEnded(purge))
        || !rules.canWriteNotice()
        || !loop.pollDeadline(retryMillis)) {
      return false;
    }
    for (PendingCheckpoint pending : record.getPendingList()) {
      // An earlier proposal cannot cover the purge, and its builder may have vanished.
      boolean arriving =
          (purge == null || !isOwn(purge))
              && pending.getReview() == PendingCheckpoint.Review.OPEN
              && !loop.pollDeadline(
                  loop.getNowMillis()
                      + CheckpointTransfer.QUERY_MILLIS
                      - rules.getAgeMillis(pending));
      boolean awaitsCertificate =
          purge == null && rules.findAccepted(pending) != null && !rules.isCertified(pending);
      if (rules.isUsable(pending) && (arriving || awaitsCertificate)) {
        return false;
      }
    }
    StoredSnapshot latest = rules.findLatestAccepted();
    return purge == null
        ? hasUncoveredCommit(latest)
        : !rules.computeCoverage(latest).containsItem(purge);
  }

  private boolean hasIntervalEnded(CheckpointState record) {
    long intervalMillis =
        Math.max(MIN_INTERVAL_MILLIS, rules.getRetentionMillis() / PROPOSALS_PER_RETENTION);
    long jitterMillis =
        computeJitter(record.getPeriodStartMillis(), Math.min(intervalMillis, MAX_JITTER_MILLIS));
    return record.hasPeriodStartMillis()
        && loop.pollDeadline(
            loop.getNowMillis()
                + intervalMillis
                + jitterMillis
                - Math.abs(rules.getWallMillis() - record.getPeriodStartMillis()));
  }

  private boolean hasPurgeDelayEnded(EntryItem purge) {
    if (purgePosition != purge.getPosition()) {
      purgePosition = purge.getPosition();
      purgeSeenMillis = loop.getNowMillis();
      failureCount = 0;
      retryMillis = Long.MIN_VALUE;
    }
    return isOwn(purge)
        || loop.pollDeadline(
            purgeSeenMillis
                + PURGE_DELAY_MILLIS
                + computeJitter(purgePosition, PURGE_DELAY_MILLIS));
  }

  private boolean isOwn(EntryItem purge) {
    return state
        .getMachine()
        .hasKey(state.getAncestry().getLastId(purge.getBranch()).chain().author());
  }

  /**
   * Returns a delay below {@code boundMillis} that differs by device, and that a restart repeats.
   */
  private long computeJitter(long seed, long boundMillis) {
    return new SplittableRandom(seed ^ state.getSelf().bytes().asReadOnlyByteBuffer().getLong())
        .nextLong(boundMillis);
  }

  /**
   * Returns the start of the attempt, or the time after the open purge if {@code snapshot} covers
   * it.
   */
  private long computeProposalMillis(StoredSnapshot snapshot) {
    EntryItem purge = rules.findOpenPurge();
    return purge == null || !rules.computeCoverage(snapshot).containsItem(purge)
        ? targetMillis
        : Math.max(
            targetMillis,
            RefusedInputException.parseInput(
                        ControlRecord.parser(), purge.parseEntry(state.getGroupId()).getPayload())
                    .getPurge()
                    .getWallMillis()
                + 1);
  }

  /**
   * Notices do not count, or each checkpoint would cause the next. Nor does a joiner's snapshot.
   */
  private boolean hasUncoveredCommit(@Nullable StoredSnapshot latest) {
    EntryLog log = state.getLog();
    if (latest == coveringSnapshot && coveredLogEnd == log.getEnd()) {
      return false;
    }
    Coverage coverage = rules.computeCoverage(latest);
    long position =
        coverage.extendPrefix(latest == coveringSnapshot ? coveredLogEnd : 0, log.getEnd());
    while (position < log.getEnd()) {
      for (LogItem item : log.readItems(position + 1, SCAN_BYTES)) {
        if (!coverage.containsItem(item) && holdsRows(item)) {
          return true;
        }
        position = item.getEndPosition();
      }
    }
    coveringSnapshot = latest;
    coveredLogEnd = log.getEnd();
    return false;
  }

  private boolean holdsRows(LogItem item) {
    if (item instanceof EntryItem entry) {
      return entry.parseEntry(state.getGroupId()).isKnownCommit()
          && !requireNonNull(state.getApplier()).getLaterFormats().isSkipped(item.getPosition());
    }
    return !(item instanceof ErasedItem)
        && item.getPosition() > state.getAncestry().getFirstCommitPosition();
  }

  private @Nullable StoredSnapshot findOwnSnapshot(List<EntryId> tips) {
    StoredSnapshot snapshot =
        state
            .getSnapshots()
            .findMaxWeight(
                each ->
                    each.getSlot() > previousSlot
                        && each.getManifest().getAuthor().equals(state.getSelf())
                        && each.getManifest().isReusable()
                        && !each.isSuspected());
    return snapshot != null
            && tips.stream().allMatch(rules.computeCoverage(snapshot)::containsEntry)
        ? snapshot
        : null;
  }

  private void finishComparison(StoredSnapshot snapshot, TableComparison.@Nullable Result result) {
    comparing = false;
    ByteString id = snapshot.getManifest().getId();
    boolean proposes =
        result == TableComparison.Result.EQUAL && rules.isEnabled() && rules.canWriteNotice();
    if (proposes) {
      replayed = false;
      state
          .getUnsignedCommits()
          .appendNotice(
              verifier
                  .addAttachments(CheckpointNotice.newBuilder())
                  .setSnapshotId(id)
                  .setBuiltAtMillis(computeProposalMillis(snapshot))
                  .setIndependent(rules.isIndependent())
                  .setUrgent(urgent)
                  .build());
      state.getCheckpoints().setReview(id, PendingCheckpoint.Review.MATCHED);
      if (early.getMaxSnapshotBytes() > 0) {
        early.sendInPlaceOfCommits(id);
        PendingCheckpoint previous = state.getCheckpoints().findPending(refusedProposalId);
        refusalCount =
            previous != null && !rules.isCertified(previous)
                ? Math.min(refusalCount + 1, MAX_BACKOFF_EXPONENT)
                : 0;
        refusedProposalId = id;
        urgentRetryMillis = loop.getNowMillis() + (REFUSAL_RETRY_MILLIS << refusalCount);
      }
    } else if (result == TableComparison.Result.INCOMPLETE_TABLES) {
      LOG.warn("The tables lack a change of the log; replaying it: groupId={}", state.getGroupId());
      state.getSnapshots().markSuspected(List.of(id));
      replayed = state.getRewrite().tryReplayLog();
    } else if (result == TableComparison.Result.DIFFERENT) {
      LOG.error("A new snapshot differs from the tables: groupId={}", state.getGroupId());
      state.getSnapshots().markSuspected(List.of(id));
    }
    endAttempt(/* failed= */ !proposes);
  }

  private void endAttempt(boolean failed) {
    targetTips = null;
    failureCount = failed ? Math.min(failureCount + 1, MAX_BACKOFF_EXPONENT) : 0;
    // After an objection, an open purge would otherwise cause the next proposal at once.
    retryMillis =
        loop.getNowMillis()
            + (failed || rules.findOpenPurge() != null
                ? INITIAL_BACKOFF_MILLIS << Math.max(0, failureCount - 1)
                : 0);
    loop.runAgainBy(retryMillis);
  }
}
