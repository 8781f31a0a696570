package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.membership.Deletions;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.state.DeletionProgress;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Advances or reverses this machine's {@link DeletionProgress}. The log is erased only when every
 * machine has acknowledged the deletion, or after the retention period. See
 * journal/group-deletion.md.
 */
final class DeletionDuties {
  /** The time in which machines with a working link converge, also over a passive session. */
  private static final long CONVERGENCE_MILLIS = 10_000;

  private DeletionDuties() {}

  /** Runs before each commit, so that a control record and its effect on the tables are atomic. */
  static void updateStage(SyncContext context) {
    ReplicaState state = context.state;
    DeletionState.Stage stage = state.getDeletion().getStage();
    if (!state.hasFounding() || !state.getMembership().isDeleted()) {
      if (stage != DeletionState.Stage.NONE) {
        state.getEraser().reverseDeletion();
      }
      return;
    }
    if (stage == DeletionState.Stage.NONE) {
      state.getEraser().beginDeletion();
    }
    Deletions deletions = new Deletions(state.getMembership());
    // A receipt speaks for a key, and a clone of this device may hold a removal.
    boolean canAcknowledge =
        context.canSync() && (context.isHost() || !state.getRollbacks().mayHaveClone());
    ByteString receipt = canAcknowledge ? deletions.createReceipt(context.self) : null;
    if (receipt != null) {
      state.appendControl(receipt);
    }
    if (stage != DeletionState.Stage.ERASED
        && (deletions.isAcknowledgedByAll()
            || (hasRetentionEnded(context) && areOwnCommitsDelivered(context, deletions)))) {
      state.getEraser().requestErasure(List.of());
    }
  }

  private static boolean hasConverged(SyncContext context, Session session) {
    return session.isTrusted()
        && (session.isCaughtUp() || !session.isActive())
        && context.isDue(session.getStartMillis() + CONVERGENCE_MILLIS);
  }

  private static boolean hasRetentionEnded(SyncContext context) {
    long remainingMillis =
        context.state.getDeletion().getRetentionEndMillis()
            - context.machine.environment().clock().getWallMillis();
    return context.isDue(context.getNowMillis() + remainingMillis);
  }

  /** A device that has reached only the deleting member may hold the last copy of its commits. */
  private static boolean areOwnCommitsDelivered(SyncContext context, Deletions deletions) {
    long position = context.state.getAncestry().getLastPosition(new ChainId(context.self, false));
    Set<MachineId> deletingDevices = deletions.listDeletingDevices();
    List<Endpoint> peers = new ArrayList<>(context.state.getMembership().getHosts());
    peers.addAll(context.state.getMembership().getDevices());
    peers.removeIf(peer -> deletingDevices.contains(peer.id()));
    return position == 0
        || deletingDevices.contains(context.self)
        || context.sessions.stream()
            .anyMatch(
                session ->
                    !deletingDevices.contains(session.getPeer()) && hasConverged(context, session))
        || peers.stream()
            .anyMatch(
                peer -> context.progress.getCursor(peer.id()).getConfirmedPosition() >= position);
  }
}
