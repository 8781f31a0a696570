package app.dunhollow.db.replication.checkpoint;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.state.TableComparison;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.CheckpointNotice;
import app.dunhollow.db.replication.proto.PendingCheckpoint;
import app.dunhollow.db.replication.session.HiddenAncestors;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.CheckpointStore;
import app.dunhollow.db.replication.state.LogApplier;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a device: compares each pending checkpoint with the tables; a writer then certifies or
 * objects.
 */
final class CheckpointVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointVerifier.class);
  private static final long RETRY_MILLIS = 10_000;

  /**
   * A joiner's first write should not compete with the comparison of the snapshot that it has just
   * merged.
   */
  private static final long MERGE_DELAY_MILLIS = 3_000;

  /** Each writer waits up to this long per device, so that few certify the same checkpoint. */
  private static final int DELAY_MILLIS_PER_DEVICE = 250;

  private static final int MAX_DELAY_MILLIS = 10_000;

  /**
   * During a purge and near the quota, a second writer has this long, and the time of a download at
   * 100 KB/s.
   */
  private static final long PURGE_TIMEOUT_MILLIS = 10_000;

  private static final long DOWNLOAD_BYTES_PER_MILLI = 100;

  private final ReplicaState state;
  private final EventLoop loop;
  private final RecordRepair repair;
  private final HiddenAncestors hiddenAncestors;
  private final CheckpointRules rules;
  private final CheckpointTransfer transfer;
  private final Map<ByteString, Long> certificateDeadlines = new HashMap<>(0);
  private final Map<ByteString, Long> majorityTimes = new HashMap<>(0);
  private @Nullable ComparisonJob job;
  private Set<Long> comparedAttachments = Set.of();
  private long retryMillis = Long.MIN_VALUE;

  CheckpointVerifier(
      ReplicaState state,
      EventLoop loop,
      RecordRepair repair,
      HiddenAncestors hiddenAncestors,
      CheckpointRules rules,
      CheckpointTransfer transfer) {
    this.state = state;
    this.loop = loop;
    this.repair = repair;
    this.hiddenAncestors = hiddenAncestors;
    this.rules = rules;
    this.transfer = transfer;
  }

  /** Adds the attachments of the latest compared snapshot to its {@code proposal}. */
  CheckpointNotice.Builder addAttachments(CheckpointNotice.Builder proposal) {
    return AttachmentSweeps.addList(proposal, comparedAttachments);
  }

  boolean isComparing() {
    return job != null;
  }

  /** Starts the comparison of the latest stored checkpoint that has had none. */
  void startNextComparison() {
    List<PendingCheckpoint> all = state.getCheckpoints().listPending();
    for (int index = 0; index < all.size() && job == null; index++) {
      PendingCheckpoint pending = all.get(index);
      StoredSnapshot snapshot = state.getSnapshots().findById(CheckpointStore.getId(pending));
      if (pending.getReview() == PendingCheckpoint.Review.OPEN
          && rules.isUsable(pending)
          && snapshot != null
          && snapshot.getObjects().listMissing().isEmpty()
          && loop.pollDeadline(retryMillis)
          && hasMergeDelayEnded(pending, snapshot)) {
        tryCompare(
            snapshot,
            /* checksLog= */ false,
            result ->
                recordResult(
                    snapshot,
                    result == TableComparison.Result.EQUAL
                            && !AttachmentSweeps.listsAll(
                                pending.getProposal(), comparedAttachments)
                        ? TableComparison.Result.DIFFERENT
                        : result));
      }
    }
  }

  /**
   * Starts a comparison with {@code snapshot}, unless that is impossible now. {@code listener} gets
   * its result, or null after a failure.
   *
   * @param checksLog whether to check also that the tables contain the items of the log
   */
  boolean tryCompare(
      StoredSnapshot snapshot,
      boolean checksLog,
      Consumer<TableComparison.@Nullable Result> listener) {
    SymmetricKey key = state.getKeyRing().findKey(snapshot.getManifest().getKeyId());
    LogApplier applier = requireNonNull(state.getApplier());
    if (job != null
        || key == null
        || !rules.isLogStable()
        || !state.getAncestry().containsAll(snapshot.getManifest().getFrontier())
        || applier.getSnapshotApplier().hasUnknownFormat(snapshot, key)) {
      return false;
    }
    // Otherwise the commits before a snapshot that this device has merged would count as later
    // ones.
    SnapshotSource source = hiddenAncestors.inferFromTables() ? applier.openSnapshot() : null;
    if (source == null) {
      return false;
    }
    job =
        new ComparisonJob(
            state,
            loop,
            repair,
            source,
            result -> {
              comparedAttachments = requireNonNull(job).listAttachments();
              job = null;
              listener.accept(snapshot.getObjects().isDeleted() ? null : result);
            });
    if (checksLog) {
      StoredSnapshot previous = rules.findLatestAccepted();
      job.addEarlierItems(previous, rules.computeCoverage(previous));
    }
    job.start(snapshot);
    return true;
  }

  /** Appends the certificates that are due. */
  void appendCertificates() {
    certificateDeadlines.keySet().removeIf(id -> state.getCheckpoints().findPending(id) == null);
    majorityTimes.keySet().removeIf(id -> state.getCheckpoints().findPending(id) == null);
    for (PendingCheckpoint pending : state.getCheckpoints().listPending()) {
      ByteString id = CheckpointStore.getId(pending);
      boolean needed = !rules.isCertified(pending) || rules.awaitsOwnCertificate(pending);
      StoredSnapshot snapshot = needed ? rules.findAccepted(pending) : null;
      if (snapshot != null
          && rules.canWriteNotice()
          && transfer.isStoredByMajority(id)
          && loop.pollDeadline(loop.getNowMillis() + computeRemainingMillis(pending, snapshot))
          && loop.pollDeadline(
              certificateDeadlines.computeIfAbsent(
                  id, unused -> loop.getNowMillis() + drawDelayMillis(pending)))) {
        appendNotice(CheckpointNotice.Kind.CERTIFICATE, id);
      }
    }
  }

  void close() {
    if (job != null) {
      job.close();
    }
  }

  private boolean hasMergeDelayEnded(PendingCheckpoint pending, StoredSnapshot snapshot) {
    return !snapshot.getState().getInLog()
        || loop.pollDeadline(
            loop.getNowMillis() + MERGE_DELAY_MILLIS - rules.getAgeMillis(pending));
  }

  /** Call once a majority stores the snapshot, because a second writer may not get it before. */
  private long computeRemainingMillis(PendingCheckpoint pending, StoredSnapshot snapshot) {
    long waitMillis = computeWaitMillis(pending, snapshot);
    long storedMillis =
        majorityTimes.computeIfAbsent(
            CheckpointStore.getId(pending), unused -> loop.getNowMillis());
    return Math.max(
        waitMillis - rules.getAgeMillis(pending),
        storedMillis + Math.min(waitMillis, computeTimeoutMillis(snapshot)) - loop.getNowMillis());
  }

  private static long computeTimeoutMillis(StoredSnapshot snapshot) {
    return PURGE_TIMEOUT_MILLIS + snapshot.getManifest().getByteCount() / DOWNLOAD_BYTES_PER_MILLI;
  }

  /**
   * Returns how long after its proposal a checkpoint waits for a better verifier than this device.
   */
  private long computeWaitMillis(PendingCheckpoint pending, StoredSnapshot snapshot) {
    Membership membership = state.getMembership();
    boolean second = !state.getMachine().hasKey(new MachineId(pending.getBuilder()));
    // Two devices that have merged the same wrong snapshot would agree.
    if (rules.isCertified(pending)
        || (second && (pending.getProposal().getIndependent() || rules.isIndependent()))
        || membership.getDevices().stream()
            .noneMatch(
                device ->
                    membership.isWriter(device.id()) && !state.getMachine().hasKey(device.id()))) {
      return 0;
    }
    long timeoutMillis = computeTimeoutMillis(snapshot);
    return pending.getProposal().getUrgent() || rules.coversOpenPurge(snapshot)
        ? timeoutMillis
        : Math.max(timeoutMillis, rules.getRetentionMillis());
  }

  /** The devices of other members come first. */
  private long drawDelayMillis(PendingCheckpoint pending) {
    Membership membership = state.getMembership();
    int maxMillis =
        Math.min(MAX_DELAY_MILLIS, DELAY_MILLIS_PER_DEVICE * (membership.getDevices().size() - 1));
    boolean sameMember =
        Objects.equals(
            membership.getMemberId(state.getSelf()),
            membership.getMemberId(new MachineId(pending.getBuilder())));
    return state.getMachine().environment().random().nextInt(maxMillis + 1)
        + (sameMember ? maxMillis : 0L);
  }

  private void recordResult(StoredSnapshot snapshot, TableComparison.@Nullable Result result) {
    ByteString id = snapshot.getManifest().getId();
    if (result == null) {
      retryMillis = loop.getNowMillis() + RETRY_MILLIS;
    } else if (result == TableComparison.Result.EQUAL) {
      state.getCheckpoints().setReview(id, PendingCheckpoint.Review.MATCHED);
      state.getSnapshots().markComplete(snapshot, state.getLog());
    } else {
      state.getCheckpoints().setReview(id, PendingCheckpoint.Review.UNUSABLE);
      if (result == TableComparison.Result.DIFFERENT) {
        LOG.error(
            "A checkpoint differs from the tables: groupId={}, author={}",
            state.getGroupId(),
            snapshot.getManifest().getAuthor());
        state.getSnapshots().markSuspected(List.of(id));
        if (state.getMembership().isWriter(state.getSelf()) && !state.hasSwitchedKey()) {
          appendNotice(CheckpointNotice.Kind.OBJECTION, id);
        }
      }
    }
  }

  private void appendNotice(CheckpointNotice.Kind kind, ByteString snapshotId) {
    state
        .getUnsignedCommits()
        .appendNotice(
            CheckpointNotice.newBuilder()
                .setKind(kind)
                .setSnapshotId(snapshotId)
                .setStoredByHosts(
                    kind == CheckpointNotice.Kind.CERTIFICATE
                        && !state.getMembership().getHosts().isEmpty())
                .build());
  }
}
