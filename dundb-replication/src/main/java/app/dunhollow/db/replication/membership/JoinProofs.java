package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.JoinProof;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * Proofs of possession of an invitation. Each is bound to one device, so a replay gains nothing.
 */
public final class JoinProofs {
  private static final int INVITATION_ID_LENGTH = 15;

  private JoinProofs() {}

  /** The id includes the inviter, so that no other member can write a record with the same id. */
  public static ByteString deriveInvitationId(MachineId inviter, MachineId invitationKey) {
    return Hashes.computeHash("dundb/invitation-id", inviter.bytes(), invitationKey.bytes())
        .substring(0, INVITATION_ID_LENGTH);
  }

  /** Returns the serialized {@link JoinProof} that {@code joiner} sends to a donor. */
  public static ByteString createProof(
      GroupId groupId,
      MachineId inviter,
      Identity invitationKey,
      MachineId joiner,
      int generation) {
    return JoinProof.newBuilder()
        .setInvitationId(deriveInvitationId(inviter, invitationKey.getId()))
        .setSignature(invitationKey.signHash(computeSignedHash(groupId, joiner, generation)))
        .setGeneration(generation)
        .build()
        .toByteString();
  }

  /**
   * Returns 0, or for a recovery or account key the least generation that {@code joiner} has not
   * used.
   */
  public static int selectGeneration(
      Membership membership, ByteString invitationId, MachineId joiner) {
    InvitationGrant key = membership.findInvitation(invitationId);
    int generation = 0;
    while (key != null
        && !key.isOrdinary()
        && membership
            .getGraph()
            .deviceGrants
            .containsKey(DeviceGrant.deriveId(key.source.id, joiner, generation))) {
      generation++;
    }
    return generation;
  }

  public static ByteString computeSignedHash(GroupId groupId, MachineId device, int generation) {
    return Hashes.computeHash(
        "dundb/join-proof", groupId.bytes(), device.bytes(), encodeGeneration(generation));
  }

  /** An account has one key for all of its registrations, so its proof names one of them. */
  public static ByteString computeAccountHash(
      GroupId groupId, ByteString registrationId, MachineId device, int generation) {
    return Hashes.computeHash(
        "dundb/account-proof",
        groupId.bytes(),
        registrationId,
        device.bytes(),
        encodeGeneration(generation));
  }

  static ByteString encodeGeneration(int generation) {
    return Bytes.wrap(ByteBuffer.allocate(Integer.BYTES).putInt(generation).array());
  }
}
