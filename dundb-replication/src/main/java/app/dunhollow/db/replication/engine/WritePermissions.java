package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.state.ReplicaState;

/** Checks a local write of {@code self} against the gate and the device's role. */
record WritePermissions(ReplicaState state, MachineId self, JoinState joinState) {
  /** Throws unless the gate is open and this device has the role that a commit needs. */
  void checkCommit(boolean needsAdmin) {
    Role role = checkMember();
    if (!role.canWrite()) {
      throw new PermissionDeniedException(
          "Write rejected, this device is a reader: groupId=" + state.getGroupId());
    }
    if (needsAdmin && role != Role.ADMIN) {
      throw new PermissionDeniedException(
          "Write rejected, it requires the admin role: groupId=" + state.getGroupId());
    }
  }

  /** Returns this device's role; throws unless the gate is open and the device is a member. */
  Role checkMember() {
    GateRecord.Phase phase = state.getGate().getPhase();
    if (phase == GateRecord.Phase.NONE || phase == GateRecord.Phase.JOINING) {
      throw new NotYetSyncedException(
          "Write rejected, not yet synced: groupId=" + state.getGroupId() + ", state=" + joinState);
    }
    if (state.hasFounding() && state.getMembership().isDeleted()) {
      throw new PermissionDeniedException(
          "Write rejected, an admin has deleted the group: groupId=" + state.getGroupId());
    }
    Role role =
        phase == GateRecord.Phase.SYNCED && !state.getGate().isRejected()
            ? state.getMembership().getRole(self)
            : null;
    if (role == null) {
      throw new PermissionDeniedException(
          "Write rejected, this device is not a member: groupId="
              + state.getGroupId()
              + ", state="
              + joinState);
    }
    return role;
  }
}
