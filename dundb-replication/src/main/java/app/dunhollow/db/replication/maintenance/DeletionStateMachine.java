package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ConfirmedClock;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.membership.Deletions;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.state.DeletionProgress;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.function.Predicate;

/** Advances or reverses this machine's {@link DeletionProgress}. See journal/group-deletion.md. */
public final class DeletionStateMachine {

  private final ReplicaState state;
  private final EventLoop loop;
  private final PeerCursors cursors;

  public DeletionStateMachine(ReplicaState state, EventLoop loop, PeerCursors cursors) {
    this.state = state;
    this.loop = loop;
    this.cursors = cursors;
  }

  /** Runs before each commit, so that a control record and its effect on the tables are atomic. */
  public void updateStage() {
    DeletionState.Stage stage = state.getDeletion().getStage();
    if (state.hasFounding() && state.getGate().isRejectedForDeletion()) {
      // A rejected joiner receives no further record, so it cannot wait for acknowledgements.
      if (stage == DeletionState.Stage.NONE) {
        state.getEraser().beginDeletion();
      }
      if (stage != DeletionState.Stage.ERASED && state.getLastOwnPosition(false) == 0) {
        state.getEraser().requestErasure();
      }
      return;
    }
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
        state.canSync() && (state.isHost() || !state.getRollbacks().mayHaveClone());
    ByteString receipt = canAcknowledge ? deletions.createReceipt(state.getSelf()) : null;
    if (receipt != null) {
      state.appendControl(receipt);
    }
    if (stage != DeletionState.Stage.ERASED && mayEraseLog(deletions)) {
      state.getEraser().requestErasure();
    }
  }

  /**
   * A device with commits of its own may hold their last copy, so for it a timeout never replaces a
   * confirmation. A senior admin's receipt alone does not suffice either: it may be a clone's.
   */
  private boolean mayEraseLog(Deletions deletions) {
    long ownPosition = state.getLastOwnPosition(false);
    if (ownPosition == 0) {
      return deletions.isAcknowledgedByAll() || hasRetentionEnded();
    }
    Predicate<MachineId> holdsCommits =
        peer -> cursors.getCursor(peer).getConfirmedPosition() >= ownPosition;
    return (deletions.isAcknowledgedByAll() && !deletions.hasSeniorAdmin())
        || (hasRetentionEnded() && deletions.isConfirmedFor(state.getSelf(), holdsCommits));
  }

  private boolean hasRetentionEnded() {
    ConfirmedClock.Interval now = state.getMachine().confirmedClock().readInterval();
    return now != null
        && loop.pollDeadline(loop.getNowMillis() + state.getDeletion().updateRetention(now));
  }
}
