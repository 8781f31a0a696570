package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.AdmissionRecord;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.proto.HeadInvitation;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a host store another host's admission of a new writer without the membership. Such a record
 * passes the same checks as in {@link RecordFilter}, makes {@link Membership#couldCommit} hold for
 * its device, and obliges no machine to append a record. Whether the device is a present member
 * stays open until the membership is resolved.
 */
public final class OrdinaryAdmissions {
  private static final int MAX_INVITATION_COUNT = 16;

  private OrdinaryAdmissions() {}

  /** Returns the latest open invitations that can yield such admissions by a host. */
  public static List<HeadInvitation> listInvitations(Membership membership) {
    AuthorityGraph graph = membership.getGraph();
    // With these, an admission can change the effect of a stored record.
    if (!graph.proposals.isEmpty()
        || !graph.deletions.isEmpty()
        || membership.hasUnlinkedRecord()) {
      return List.of();
    }
    return graph.invitationsByRecord.values().stream()
        .filter(
            invitation ->
                !invitation.isRecovery()
                    && !invitation.terms.getLinkDevice()
                    && Role.fromCode(invitation.terms.getRole()).canWrite()
                    && !invitation.isExhausted()
                    && !graph.closedInvitationIds.contains(invitation.source.id)
                    && !membership.getResolution().isRevoked(invitation)
                    && membership.getHosts().stream()
                        .allMatch(
                            host -> invitation.allowsDonor(host.id(), /* donorIsHost= */ true)))
        .sorted(Comparator.comparingInt(invitation -> -invitation.source.arrivalIndex))
        .limit(MAX_INVITATION_COUNT)
        .map(
            invitation ->
                HeadInvitation.newBuilder()
                    .setRecordId(invitation.source.id)
                    .setPublicKey(invitation.publicKey.bytes())
                    .build())
        .collect(Collectors.toList());
  }

  /**
   * Returns the device that a present host's control record {@code payload} admits with a valid
   * proof for one of {@code invitations}, or null.
   */
  public static @Nullable MachineId findAdmittedDevice(
      GroupId groupId, ByteString payload, List<HeadInvitation> invitations) {
    ControlRecord content = Membership.parseRecord(payload);
    if (content == null
        || !content.getDeviceGrant().isEmpty()
        || !content.getRoleGrant().isEmpty()
        || content.getAdmission().getGeneration() != 0
        || content.getAdmission().getDevice().size() != MachineId.LENGTH) {
      return null;
    }
    AdmissionRecord admission = content.getAdmission();
    for (HeadInvitation invitation : invitations) {
      if (invitation.getRecordId().equals(admission.getInvitationRecord())
          && RecordFilter.hasValidProof(
              groupId,
              new MachineId(invitation.getPublicKey()),
              admission,
              Identity::verifySignature)) {
        return new MachineId(admission.getDevice());
      }
    }
    return null;
  }
}
