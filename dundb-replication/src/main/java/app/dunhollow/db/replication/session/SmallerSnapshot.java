package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a returning device gets the current snapshot instead of the commits that it
 * covers. The device then downloads only the chunks that differ from its rows. A host cannot verify
 * a snapshot, so it gets the commits unless they exceed its quota.
 */
final class SmallerSnapshot {
  /** A smaller gain does not repay the round trips, and the peer's comparison of its rows. */
  private static final long MIN_SAVED_BYTES = 256 * 1024;

  private final ReplicaState state;
  private final Channel channel;
  private final DeletedValueFilter deletedValues;
  private @Nullable StoredSnapshot consideredSnapshot;
  private boolean offeredForQuota;

  SmallerSnapshot(ReplicaState state, Channel channel, DeletedValueFilter deletedValues) {
    this.state = state;
    this.channel = channel;
    this.deletedValues = deletedValues;
  }

  /** Returns the current snapshot if it is smaller than its part of the backlog, at most once. */
  @Nullable StoredSnapshot findSnapshot(LongSupplier estimateBacklogBytes) {
    ByteString quotaId = state.getCheckpoints().getQuotaSnapshotId();
    if (!quotaId.isEmpty()
        && !offeredForQuota
        && state.getMembership().isHost(channel.getPeer())
        && state.getCheckpoints().needsSnapshot(quotaId)) {
      offeredForQuota = true;
      return state.getSnapshots().findById(quotaId);
    }
    StoredSnapshot snapshot = state.getSnapshots().getCurrent();
    if (snapshot == null || snapshot == consideredSnapshot) {
      return null;
    }
    consideredSnapshot = snapshot;
    Manifest manifest = snapshot.getManifest();
    Membership membership = state.getMembership();
    long tailBytes = state.getLog().getCommitBytes() - snapshot.getState().getCoveredCommitBytes();
    long minBacklogBytes = manifest.getByteCount() + tailBytes + MIN_SAVED_BYTES;
    return manifest.isReusable()
            && state.getLog().getCommitBytes() > minBacklogBytes
            && channel.hasFeature(Feature.READS_LEVEL_2)
            && membership.getRole(channel.getPeer()) != null
            && membership.isWriter(manifest.getAuthor())
            && membership.isTrustedForwarder(state.getSelf())
            && !snapshot.isSuspected()
            && deletedValues.allowsSnapshot(snapshot)
            && estimateBacklogBytes.getAsLong() - state.getSnapshots().countLogItemBytes()
                > minBacklogBytes
        ? snapshot
        : null;
  }
}
