package app.dunhollow.db.replication.session;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.DeviceKey;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.CommitsRefused;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.state.EntryValidator;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which commits and snapshots of one session are stored.
 *
 * <p>A correct peer can hold data that this machine must refuse: a late commit of a former writer,
 * for which that peer cannot attest, or a commit past the quota. The session then continues, so
 * that the peer still receives entries and delivers control records. But it confirms nothing
 * further, so the peer offers the data again in each later session.
 */
public final class CommitFilter {
  private static final long QUOTA_RETRY_MILLIS = 5_000;
  private static final int MAX_REFUSED_TIP_COUNT = 64;

  private final ReplicaState state;
  private final EventLoop loop;
  private final LogSummarizer summarizer;
  private final HostQuota quota;
  private final StorageReceipts receipts;
  private final Channel channel;
  private final Map<MachineId, ByteString> firstRefusedHashes = new LinkedHashMap<>();

  /** A later commit of a refused author means that another peer has attested it. */
  private final Map<MachineId, Long> positionsAtRefusal = new HashMap<>();

  /** The hashes of each author's refused data, without the ancestors of its later commits. */
  private final Map<MachineId, Set<ByteString>> refusedTips = new HashMap<>();

  /** Whether data was refused or skipped that {@link #refusedTips} does not account for. */
  private boolean hasUntrackedRefusal;

  private boolean quotaExceeded;
  private long refusedBytes;
  private boolean reportOwed;
  private boolean hasSkippedCommit;
  private boolean hasCaughtUp;

  /** Whether a reader's commit was refused, and the rest of the peer's log may promote it. */
  private boolean awaitsPromotion;

  private @Nullable Manifest invalidSnapshot;

  public CommitFilter(
      ReplicaState state,
      EventLoop loop,
      LogSummarizer summarizer,
      HostQuota quota,
      StorageReceipts receipts,
      Channel channel) {
    this.state = state;
    this.loop = loop;
    this.summarizer = summarizer;
    this.quota = quota;
    this.receipts = receipts;
    this.channel = channel;
  }

  boolean hasRefused() {
    return quotaExceeded || !firstRefusedHashes.isEmpty() || invalidSnapshot != null;
  }

  /** Skips a snapshot that failed its verification. A joiner ends the stream instead. */
  void refuseInvalidSnapshot(Manifest manifest) {
    boolean firstRefusal = summarizer.addInvalidSnapshot(manifest.getId());
    if (state.getGate().getPhase() == GateRecord.Phase.JOINING) {
      ReplicaError error = ReplicaError.forInvalidSnapshot(manifest.getAuthor());
      throw new RefusedInputException(error.code(), error.message());
    }
    invalidSnapshot = manifest;
    loop.markTopologyChanged();
    if (firstRefusal) {
      // It may be a substitute for commits. The next session's summary asks for another.
      channel.close();
    }
  }

  /** Returns null unless the peer holds commits only inside an invalid snapshot. */
  @Nullable ReplicaError findSnapshotError() {
    // A later snapshot can hold the same commits without proving it.
    return invalidSnapshot == null
            || invalidSnapshot.getFrontier().stream().allMatch(state.getAncestry()::mayContainEntry)
        ? null
        : ReplicaError.forInvalidSnapshot(invalidSnapshot.getAuthor());
  }

  /**
   * Returns whether to skip a commit, because it may depend on the commits of an invalid snapshot,
   * or on refused ones that the rest of the peer's log can make acceptable. A removed author's
   * snapshot blocks nothing.
   */
  boolean skipsCommit() {
    boolean skips =
        awaitsPromotion
            || (findSnapshotError() != null
                && !state.getMembership().isRemoved(requireNonNull(invalidSnapshot).getAuthor()));
    hasSkippedCommit |= skips;
    return skips;
  }

  /**
   * Returns whether to store an authenticated commit or snapshot.
   *
   * @throws RefusedInputException if {@code author} never had the required role
   */
  boolean acceptsData(
      MachineId author,
      ByteString hash,
      boolean needsAdmin,
      long byteCount,
      Membership membership) {
    return acceptsAuthor(author, hash, needsAdmin, membership) && acceptsBytes(byteCount);
  }

  private boolean acceptsAuthor(
      MachineId author, ByteString hash, boolean needsAdmin, Membership membership) {
    if (state.getDeletion().getStage() == DeletionState.Stage.ERASED) {
      return false;
    }
    EntryValidator.checkAccepted(membership.couldCommit(author, needsAdmin), author);
    // A joiner relies on its donor, whose own admission may come later in the stream.
    boolean fromDonor = state.getGate().getPhase() == GateRecord.Phase.JOINING;
    if (firstRefusedHashes.containsKey(author)
        || (!fromDonor
            && ((!membership.acceptsCommit(author, needsAdmin, channel.getForwarder())
                    && !receipts.isAttested(hash))
                || isRemovedCopy(membership)))) {
      boolean isFirst = firstRefusedHashes.putIfAbsent(author, hash) == null;
      reportOwed |= isFirst;
      awaitsPromotion |=
          isFirst
              && !hasCaughtUp
              && membership.getRole(author) == Role.READER
              && !receipts.isSettledRefusal(hash);
      loop.markTopologyChangedIf(
          positionsAtRefusal.putIfAbsent(author, getLastCommitPosition(author)) == null);
      Set<ByteString> tips = refusedTips.computeIfAbsent(author, unused -> new HashSet<>());
      hasUntrackedRefusal |= tips.size() == MAX_REFUSED_TIP_COUNT;
      if (!hasUntrackedRefusal) {
        tips.add(hash);
      }
      return false;
    }
    return true;
  }

  private boolean acceptsBytes(long byteCount) {
    if (quota.findExcess(channel.getPeer(), byteCount) != null) {
      refuseForQuota(byteCount);
    }
    return !quotaExceeded;
  }

  /** Like {@link #acceptsData}, for a snapshot that is to become a log item. */
  boolean acceptsSnapshot(Manifest manifest, Membership membership) {
    // It can replace a full log, so the quota does not count it.
    boolean exempt =
        manifest.isReusable() && manifest.getByteCount() <= quota.getMaxExcessSnapshotBytes();
    return acceptsAuthor(manifest.getAuthor(), manifest.getId(), false, membership)
        && (exempt ? !quotaExceeded : acceptsBytes(manifest.getByteCount()));
  }

  /** Returns whether to skip a commit whose dependencies may be inside refused data. */
  boolean skipsDependentCommit() {
    hasUntrackedRefusal |= hasRefused();
    return hasRefused();
  }

  /**
   * Records an authenticated {@code entry} that was not appended. Withdraws the refusal of its
   * author's commits once all are ancestors of held ones, and so are inside a stored snapshot.
   */
  void recordSkippedEntry(Entry entry) {
    Set<ByteString> tips = refusedTips.get(entry.getAuthor());
    if (tips == null || hasUntrackedRefusal || entry.isControl()) {
      return;
    }
    // A commit of a refused author is either held or in tips.
    entry.getParents().forEach(parent -> tips.remove(parent.hash()));
    if (tips.isEmpty()) {
      refusedTips.remove(entry.getAuthor());
      firstRefusedHashes.remove(entry.getAuthor());
      positionsAtRefusal.remove(entry.getAuthor());
      reportOwed &= quotaExceeded || !firstRefusedHashes.isEmpty();
      loop.markTopologyChanged();
    }
  }

  /** Refuses all further commits, because one of {@code byteCount} bytes was not stored. */
  void refuseForQuota(long byteCount) {
    if (!quotaExceeded) {
      quotaExceeded = true;
      refusedBytes = byteCount;
      quota.reportExcess(channel.getPeer(), byteCount);
      reportOwed = true;
    }
  }

  void checkControlRecord(Entry entry) {
    quota.checkControlRecord(channel.getPeer(), entry);
  }

  /**
   * Ends the session if refused data has become acceptable, so that the peer sends it again. Else
   * reports the refusals once the peer's log has been read up to {@code peerPosition}.
   */
  void reviewRefusals(boolean caughtUp, long peerPosition) {
    hasCaughtUp |= caughtUp;
    if (awaitsPromotion && caughtUp) {
      awaitsPromotion = false;
      firstRefusedHashes.values().forEach(receipts::settleRefusal);
    }
    if (!hasRefused() && !hasSkippedCommit) {
      return;
    }
    Membership membership = state.getMembership();
    if (!caughtUp && isRemovedCopy(membership)) {
      // The rest of the peer's log may admit this device again.
      return;
    }
    RefusedInputException quotaRefusal =
        quotaExceeded ? quota.findExcess(channel.getPeer(), refusedBytes) : null;
    if (firstRefusedHashes.keySet().stream()
            .anyMatch(
                author ->
                    membership.isTrustedForwarder(author)
                        || membership.isTrustedForwarder(channel.getForwarder()))
        || (!isRemovedCopy(membership)
            && firstRefusedHashes.values().stream().anyMatch(receipts::isAttested))
        || (invalidSnapshot != null && state.findUnknownCommits(invalidSnapshot).isEmpty())
        || (hasSkippedCommit && !skipsCommit())
        || positionsAtRefusal.entrySet().stream()
            .anyMatch(refusal -> getLastCommitPosition(refusal.getKey()) > refusal.getValue())
        || (quotaExceeded && quotaRefusal == null)) {
      channel.close();
      return;
    }
    if (quotaRefusal != null) {
      loop.runAgainBy(loop.getNowMillis() + QUOTA_RETRY_MILLIS);
    }
    if (reportOwed && caughtUp) {
      reportOwed = false;
      CommitsRefused.Builder report = CommitsRefused.newBuilder().setPosition(peerPosition);
      firstRefusedHashes.forEach(
          (author, hash) -> report.addAuthors(author.bytes()).addHashes(hash));
      if (quotaRefusal != null) {
        report
            .setQuotaMessage(quotaRefusal.getMessage())
            .setMaxSnapshotBytes(quota.getMaxExcessSnapshotBytes());
      }
      channel.sendMessage(SyncMessage.newBuilder().setCommitsRefused(report));
    }
  }

  /** A peer that dials an earlier key of a restored device takes it for the original. */
  private boolean isRemovedCopy(Membership membership) {
    List<DeviceKey> keys = state.getMachine().keys();
    if (keys.isEmpty() || !membership.isRemoved(state.getSelf())) {
      return false;
    }
    // After a further restore, the removal names a key between the original's and the present one.
    return membership.isRemovedByOther(state.getSelf())
        || (keys.stream().anyMatch(key -> membership.getRole(key.getIdentity().getId()) != null)
            && keys.stream()
                .map(key -> key.getIdentity().getId())
                .anyMatch(id -> membership.isRemoved(id) && membership.isRemovedByOther(id)));
  }

  private long getLastCommitPosition(MachineId author) {
    return state.getAncestry().getLastPosition(new ChainId(author, false));
  }
}
