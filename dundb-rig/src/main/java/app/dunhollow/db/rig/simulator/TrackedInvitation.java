package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.membership.Membership;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * An invitation of the workload.
 *
 * @param hostCount the hosts that the group had, which count the uses
 * @param inviterWrites what the inviter held when it created the invitation
 * @param admittedDevices the new devices that have synced with it
 */
record TrackedInvitation(
    IssuedInvitation issued,
    InvitationOptions options,
    MachineId inviter,
    int hostCount,
    BitSet inviterWrites,
    Set<MachineId> admittedDevices) {
  ByteString getPublicKey() {
    return issued.invitation().getKey().getId().bytes();
  }

  /** Returns whether the invitation's text and {@code membership} yield {@code keyId}. */
  boolean canDeriveKey(Membership membership, ByteString keyId) {
    return new KeyRing(membership, issued.invitation().getKey(), List.of()).findKey(keyId) != null;
  }
}
