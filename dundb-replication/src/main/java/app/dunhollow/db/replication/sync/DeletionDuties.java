package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ConfirmedClock;
import app.dunhollow.db.replication.membership.Deletions;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.state.DeletionProgress;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.function.Predicate;

/** Advances or reverses this machine's {@link DeletionProgress}. See journal/group-deletion.md. */
final class DeletionDuties {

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
    if (stage != DeletionState.Stage.ERASED && mayEraseLog(context, deletions)) {
      state.getEraser().requestErasure();
    }
  }

  /**
   * A device with commits of its own may hold their last copy, so for it a timeout never replaces a
   * confirmation. A senior admin's receipt alone does not suffice either: it may be a clone's.
   */
  private static boolean mayEraseLog(SyncContext context, Deletions deletions) {
    long ownPosition = context.state.getLastOwnPosition(false);
    if (ownPosition == 0) {
      return deletions.isAcknowledgedByAll() || hasRetentionEnded(context);
    }
    Predicate<MachineId> holdsCommits =
        peer -> context.progress.getCursor(peer).getConfirmedPosition() >= ownPosition;
    return (deletions.isAcknowledgedByAll() && !deletions.hasSeniorAdmin())
        || (hasRetentionEnded(context) && deletions.isConfirmedFor(context.self, holdsCommits));
  }

  private static boolean hasRetentionEnded(SyncContext context) {
    ConfirmedClock.Interval now = context.machine.confirmedClock().readInterval();
    return now != null
        && context.isDue(context.getNowMillis() + context.state.getDeletion().updateRetention(now));
  }
}
