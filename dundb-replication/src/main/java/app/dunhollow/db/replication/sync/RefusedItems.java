package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.CommitsRefused;
import app.dunhollow.db.replication.proto.LogItem;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.HashMap;
import java.util.Map;

/**
 * Acts on one peer's report of the commits and snapshots that it has refused. A device never
 * discards its own. A reader cannot deliver those of a former writer, so it keeps them only while a
 * connected host or writer, which can, holds them too. See journal/late-entries.md.
 */
final class RefusedItems {
  private final SyncContext context;
  private final ReplicaState state;
  private final MachineId peer;

  /** The first refused item of each author. */
  private Map<MachineId, LogItem> firstItems = Map.of();

  RefusedItems(SyncContext context, MachineId peer) {
    this.context = context;
    this.state = context.state;
    this.peer = peer;
  }

  void handleReport(CommitsRefused report) {
    if (!state.getMembership().canVouch(peer)) {
      return;
    }
    if (!report.getQuotaMessage().isEmpty()) {
      context.lastError = new ReplicaError(HostQuota.EXCEEDED_CODE, report.getQuotaMessage());
    } else if (state.listOwnChains(false).stream()
        .anyMatch(chain -> report.getAuthorsList().contains(chain.author().bytes()))) {
      context.lastError =
          new ReplicaError(
              "WRITES_REFUSED",
              "This device became a reader before it sent its last writes; it sends them when it is a writer again");
    } else if (!context.isHost()) {
      firstItems = state.getRewrite().findItems(report.getHashesList());
    }
  }

  /** Runs after each commit, and so after the end of any other session. */
  void update() {
    Membership membership = state.getMembership();
    if (firstItems.isEmpty()
        || membership.getRole(context.self) != Role.READER
        || !membership.canVouch(peer)) {
      return;
    }
    Map<MachineId, Long> firstPositions = new HashMap<>();
    firstItems.forEach(
        (author, item) -> {
          if (!membership.canVouch(author)
              && !context.machine.hasKey(author)
              && !isHeldByVouchingPeer(item)) {
            firstPositions.put(author, item.getPosition().getPosition());
          }
        });
    if (!firstPositions.isEmpty()) {
      context.executor.execute(() -> state.getRewrite().discardItems(firstPositions));
    }
  }

  private boolean isHeldByVouchingPeer(LogItem item) {
    return context.sessions.stream()
        .anyMatch(
            session ->
                !session.getPeer().equals(peer)
                    && state.getMembership().canVouch(session.getPeer())
                    && session.getSender().isHeldByPeer(item));
  }
}
