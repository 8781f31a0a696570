package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.channel.LastError;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.CommitsRefused;
import app.dunhollow.db.replication.proto.LogItem;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Acts on one peer's report of the commits and snapshots that it has refused. A device never
 * discards its own, or those that it stored as a writer. A reader cannot deliver those of a former
 * writer, so it keeps the others only while a connected host or writer, which can, holds them too.
 * See journal/late-entries.md.
 */
public final class RefusedItems {
  private final ReplicaState state;
  private final EventLoop loop;
  private final LastError lastError;
  private final SessionTable sessions;
  private final MachineId peer;

  /** The first refused item of each author. */
  private Map<MachineId, LogItem> firstItems = Map.of();

  private boolean quotaExceeded;

  /** Whether the peer refused an item that this device may have confirmed as a writer. */
  private boolean hasConfirmedItem;

  public RefusedItems(
      ReplicaState state,
      EventLoop loop,
      LastError lastError,
      SessionTable sessions,
      MachineId peer) {
    this.state = state;
    this.loop = loop;
    this.lastError = lastError;
    this.sessions = sessions;
    this.peer = peer;
  }

  void handleReport(CommitsRefused report) {
    if (!state.getMembership().isTrustedForwarder(peer)) {
      return;
    }
    loop.markTopologyChangedIf(!report.getQuotaMessage().isEmpty());
    quotaExceeded = !report.getQuotaMessage().isEmpty();
    if (!report.getQuotaMessage().isEmpty()) {
      lastError.set(new ReplicaError(HostQuota.EXCEEDED_CODE, report.getQuotaMessage()));
    } else if (state.listOwnChains(false).stream()
        .anyMatch(chain -> report.getAuthorsList().contains(chain.author().bytes()))) {
      lastError.set(
          new ReplicaError(
              "WRITES_REFUSED",
              "This device became a reader before it sent its last writes; it sends them when it is a writer again"));
    } else if (!state.isHost()) {
      firstItems = state.getRewrite().findItems(report.getHashesList());
      long writerPosition = ForgetCheck.findLastWriterPosition(state);
      hasConfirmedItem =
          firstItems.values().removeIf(item -> item.getPosition().getPosition() <= writerPosition);
    }
  }

  /** Returns whether the peer, a host, stores no further commit of this session. */
  public boolean isQuotaExceeded() {
    return quotaExceeded;
  }

  /** Returns null unless this reader keeps commits of another device that the peer refuses. */
  public @Nullable ReplicaError findError() {
    return hasConfirmedItem && !state.getMembership().isWriter(state.getSelf())
        ? new ReplicaError(
            "WRITES_REFUSED",
            "This device became a reader before it forwarded a former writer's writes; it sends them when it is a writer again")
        : null;
  }

  /** Runs after each commit, and so after the end of any other session. */
  public void update(PeerInstance peerInstance) {
    Membership membership = state.getMembership();
    if (firstItems.isEmpty()
        || membership.getRole(state.getSelf()) != Role.READER
        || !membership.isTrustedForwarder(peer)) {
      return;
    }
    Map<MachineId, Long> firstPositions = new HashMap<>();
    firstItems.forEach(
        (author, item) -> {
          if (!membership.isTrustedForwarder(author)
              && !state.getMachine().hasKey(author)
              && !isHeldByVouchingPeer(item, peerInstance)) {
            firstPositions.put(author, item.getPosition().getPosition());
          }
        });
    if (!firstPositions.isEmpty()) {
      loop.execute(() -> state.getRewrite().discardItems(firstPositions));
    }
  }

  /** A clone of the refusing peer counts, because it would send {@code item} again. */
  private boolean isHeldByVouchingPeer(LogItem item, PeerInstance refusingPeer) {
    return sessions.stream()
        .anyMatch(
            session ->
                !session.getPeerInstance().equals(refusingPeer)
                    && state.getMembership().isTrustedForwarder(session.getPeer())
                    && session.getSender().isHeldByPeer(item));
  }
}
