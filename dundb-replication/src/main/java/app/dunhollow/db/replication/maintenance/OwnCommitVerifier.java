package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.state.ReplicaState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a refusal, finds the commits that this device has stored with a wrong signature or id.
 * Their records are deleted, so that {@link LostItemRecovery} delivers their rows in a snapshot.
 */
public final class OwnCommitVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(OwnCommitVerifier.class);
  private static final int MAX_ITEMS_PER_PASS = 64;

  private final ReplicaState state;
  private final EventLoop loop;
  private long verifiedPosition;
  private long endPosition;

  public OwnCommitVerifier(ReplicaState state, EventLoop loop) {
    this.state = state;
    this.loop = loop;
  }

  /** Verifies the next log items, each only once. Call it before each store commit. */
  public void verifyNextItems(@Nullable ReplicaError lastError) {
    if (lastError != null && lastError.code().equals("PROTOCOL_VIOLATION")) {
      endPosition = state.getLastOwnPosition(false);
    }
    long passEnd = Math.min(endPosition, verifiedPosition + MAX_ITEMS_PER_PASS);
    while (verifiedPosition < passEnd) {
      verifyItem(++verifiedPosition);
    }
    if (verifiedPosition < endPosition) {
      loop.execute(() -> {});
    }
  }

  private void verifyItem(long position) {
    EntryItem item = state.getLog().findIntactEntry(position);
    if (item == null) {
      return;
    }
    Entry entry = item.parseEntry(state.getGroupId());
    if (state.listOwnChains(false).contains(entry.getId().chain())
        && !(entry.getId().hash().equals(item.getHash()) && entry.hasValidSignature())) {
      LOG.warn(
          "A stored commit is wrongly signed: groupId={}, position={}",
          state.getGroupId(),
          position);
      state.getLog().deleteRecord(position);
    }
  }
}
