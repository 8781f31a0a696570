package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.membership.wire.AttestationRecord;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.RecoveryKeyRecord;
import app.dunhollow.db.replication.membership.wire.RecoveryRecord;
import app.dunhollow.db.replication.membership.wire.RevocationRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates the records that set and use the recovery key, in the manner of {@link MembershipEditor}.
 */
public final class RecoveryEditor {
  private final Membership membership;
  private final AuthorityGraph graph;
  private final MachineId self;

  public RecoveryEditor(Membership membership, MachineId self) {
    this.membership = membership;
    this.graph = membership.getGraph();
    this.self = self;
  }

  /**
   * Proposes {@code publicKey} as the recovery key. Needs an admin: of the founder's member for the
   * first key, and else with {@code presentKey}.
   */
  public ByteString createKeyProposal(
      MachineId publicKey, List<KeyShares> keys, @Nullable Identity presentKey) {
    Authority author =
        new MembershipEditor(membership, self).getAuthority(Role.ADMIN, "Setting the recovery key");
    Endorsements endorsements = new Endorsements(membership);
    RecoveryKeyRecord.Builder proposal =
        RecoveryKeyRecord.newBuilder()
            .setPublicKey(publicKey.bytes())
            .setUnwitnessed(!endorsements.hasWitness(author))
            .addAllKeys(keys);
    if (presentKey != null) {
      InvitationGrant previous = getPresentKey(presentKey);
      proposal
          .setPreviousRecord(previous.source.id)
          .setPreviousSignature(
              presentKey.signHash(
                  RecoveryLinker.computeReplacementHash(graph.groupId, self, publicKey.bytes())));
      previous.admitted.forEach(grant -> proposal.addSeenGrants(grant.id));
    } else if (membership.getRecoveryKey() != null) {
      throw new PermissionDeniedException(
          "Group " + graph.groupId + " has a recovery key; replacing it needs that key");
    } else if (author.device().member != graph.getFounderMember()) {
      throw new PermissionDeniedException(
          "Only the founder's member can add the first recovery key: deviceId=" + self);
    }
    if (!proposal.getUnwitnessed() && endorsements.findPendingRecoveryKey() != null) {
      throw new InvalidRequestException(
          "Another recovery key of group "
              + graph.groupId
              + " is waiting for the hosts or another admin; replace it once it is in effect");
    }
    return membership.createRecordBuilder(author).setRecoveryKey(proposal).build().toByteString();
  }

  /** Makes the caller a device of the founder's member that outranks every other device. */
  public ByteString createRecovery(Identity recoveryKey) {
    InvitationGrant key = getPresentKey(recoveryKey);
    long generation = 1;
    for (DeviceGrant grant : key.admitted) {
      if (grant.recovery != null) {
        generation =
            Math.max(generation, Math.min(grant.recovery.generation(), Long.MAX_VALUE - 1) + 1);
      }
    }
    return membership
        .createRecordBuilder(null)
        .setRecovery(
            RecoveryRecord.newBuilder()
                .setKeyRecord(key.source.id)
                .setGeneration(generation)
                .setSignature(
                    recoveryKey.signHash(
                        RecoveryLinker.computeRecoveryHash(
                            graph.groupId, key.source.id, self, generation))))
        .build()
        .toByteString();
  }

  /**
   * Returns the records of {@link #createRecovery} in log order. A recovery restores a demoted
   * founder's rank, so it repeats the removals of her devices. It also ends the caller's grants in
   * other members, and cancels the resignations that were ignored for lack of another admin. Those
   * records come first, because no machine may hold the recovery without them.
   */
  public List<ByteString> createRecoveryRecords(Identity recoveryKey) {
    ByteString recovery = createRecovery(recoveryKey);
    MemberGrants founder = graph.getFounderMember();
    RevocationRecord.Builder removals = RevocationRecord.newBuilder().setRepetition(true);
    MembershipEditor editor = new MembershipEditor(membership, self);
    if (!membership.getResolution().isActive(founder.roles.get(0))) {
      editor.repeatRemovals(removals, founder);
    }
    for (DeviceGrant grant : graph.getGrants(self)) {
      if (grant.member != founder && membership.getResolution().isActive(grant)) {
        editor.addDeviceGrant(removals, grant);
      }
    }
    List<ControlRecord.Builder> records = new ArrayList<>();
    // One record that names both a device and its link would remove the link's unconfirmed joiners.
    if (removals.getDeviceGrantsCount() > 0) {
      records.add(
          membership
              .createRecordBuilder(null)
              .setRevocation(removals.clone().clearInvitationRecords()));
    }
    if (removals.getInvitationRecordsCount() > 0) {
      records.add(membership.createRecordBuilder(null).setRevocation(removals.clearDeviceGrants()));
    }
    for (RecordNode resignation : membership.getResolution().ignoredResignations) {
      records.add(
          membership
              .createRecordBuilder(null)
              .setAttestation(
                  AttestationRecord.newBuilder()
                      .setRevocationRecord(resignation.id)
                      .addPreceding(resignation.id)));
    }
    RecoveryRecord content = requireNonNull(Membership.parseRecord(recovery)).getRecovery();
    ByteString grantId =
        RecordOrder.toId(
            RecoveryLinker.computeRecoveryHash(
                graph.groupId, content.getKeyRecord(), self, content.getGeneration()));
    List<ByteString> payloads = new ArrayList<>();
    records.forEach(record -> payloads.add(record.setDeviceGrant(grantId).build().toByteString()));
    payloads.add(recovery);
    return payloads;
  }

  private InvitationGrant getPresentKey(Identity recoveryKey) {
    if (!recoveryKey.getId().equals(membership.getRecoveryKey())) {
      throw new PermissionDeniedException(
          "The text is not the recovery key of group "
              + graph.groupId
              + "; it may have been replaced, or may not be in effect on this device yet");
    }
    return requireNonNull(membership.getResolution().findRecoveryKey());
  }
}
