package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.membership.wire.AdmissionRecord;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.JoinProof;
import app.dunhollow.db.replication.proto.HeadInvitation;
import app.dunhollow.db.replication.proto.HeadRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The admissions that a host can write and store without the membership: of a device that has never
 * had a grant, as a new writer or reader, by an unlimited invitation that no revocation touches.
 * Such a record passes the same checks as in {@link RecordFilter}, makes its device a present
 * member, changes nothing else, and obliges no machine to append a record.
 */
public final class OrdinaryAdmissions {
  private static final int MAX_INVITATION_COUNT = 16;
  private static final int MAX_REGISTRATION_BYTES = 1_024;

  /** The effect of one admission. */
  public record NewMember(MachineId device, boolean canWrite) {}

  private OrdinaryAdmissions() {}

  /** Returns the latest invitations that can yield such admissions, also the expired ones. */
  public static List<HeadInvitation> listInvitations(Membership membership) {
    AuthorityGraph graph = membership.getGraph();
    Resolution resolution = membership.getResolution();
    // With these, an admission can change the effect of a stored record.
    if (resolution.acceptedProposals.size() < graph.proposals.size()
        || !graph.deletions.isEmpty()
        || membership.hasUnlinkedRecord()
        || !membership.getHosts().stream()
            .allMatch(host -> isUncontested(graph.hostGrants.get(host.id().bytes()), resolution))) {
      return List.of();
    }
    MissedInvitations missed = new MissedInvitations(membership, true);
    return graph.invitationsByRecord.values().stream()
        .filter(
            invitation ->
                !invitation.isRecovery()
                    && !invitation.isLimited()
                    && !invitation.terms.getLinkDevice()
                    && Role.fromCode(invitation.terms.getRole()) != Role.ADMIN
                    && !graph.closedInvitationIds.contains(invitation.source.id)
                    && isUncontested(invitation.source, resolution)
                    && !resolution.isRevoked(invitation)
                    && !missed.containsInvitation(invitation)
                    && membership.findInvitation(invitation.getInvitationId()) == invitation)
        .sorted(Comparator.comparingInt(invitation -> -invitation.source.arrivalIndex))
        .limit(MAX_INVITATION_COUNT)
        .map(
            invitation ->
                HeadInvitation.newBuilder()
                    .setRecordId(invitation.source.id)
                    .setPublicKey(invitation.publicKey.bytes())
                    .setInvitationId(invitation.getInvitationId())
                    .setCanWrite(Role.fromCode(invitation.terms.getRole()).canWrite())
                    .setExpiresAtMillis(invitation.getExpiresAtMillis(resolution))
                    .build())
        .collect(Collectors.toList());
  }

  /** Adds what {@link #createRecord} and {@link #findNewMember} need, except the invitations. */
  public static void describeMembership(Membership membership, HeadRecord.Builder head) {
    Set<ByteString> writers = new TreeSet<>(Bytes.ORDER);
    Set<ByteString> readers = new TreeSet<>(Bytes.ORDER);
    Set<Integer> otherPrefixes = new TreeSet<>();
    for (MachineId device : membership.listAdmittedDevices()) {
      Role role = membership.getRole(device);
      if (role == null) {
        otherPrefixes.add(getPrefix(device.bytes()));
      } else {
        (role.canWrite() ? writers : readers).add(device.bytes());
      }
    }
    membership.getGraph().hostGrants.keySet().forEach(host -> otherPrefixes.add(getPrefix(host)));
    head.addAllWriters(writers)
        .addAllReaders(readers)
        .addAllOtherMachinePrefixes(otherPrefixes)
        .setNextSequence(membership.createRecordBuilder(null).getSequence());
  }

  /**
   * Returns the control record with which a host would admit {@code joiner} at {@code wallMillis}.
   * It is valid only if {@link #findNewMember} accepts it.
   */
  public static @Nullable ByteString createRecord(
      HeadRecord head,
      HeadInvitation invitation,
      Endpoint joiner,
      JoinProof proof,
      FeatureSet features,
      long wallMillis) {
    if (wallMillis >= invitation.getExpiresAtMillis()
        || head.getWritersCount() + head.getReadersCount() >= AdmissionRequest.MAX_DEVICE_COUNT) {
      return null;
    }
    return ControlRecord.newBuilder()
        .setSequence(head.getNextSequence())
        .setAdmission(
            AdmissionRequest.describeAdmission(invitation.getRecordId(), joiner, proof, features))
        .build()
        .toByteString();
  }

  /**
   * Returns whom a present host's control record {@code payload} admits with a valid proof for one
   * of the invitations of {@code head}, or null unless that is an ordinary admission.
   */
  public static @Nullable NewMember findNewMember(
      GroupId groupId, ByteString payload, HeadRecord head) {
    ControlRecord content = Membership.parseRecord(payload);
    if (content == null
        || !content.getDeviceGrant().isEmpty()
        || !content.getRoleGrant().isEmpty()
        || content.getAdmission().getGeneration() != 0
        || content.getAdmission().getDevice().size() != MachineId.LENGTH
        || mayKnowMachine(head, content.getAdmission().getDevice())) {
      return null;
    }
    AdmissionRecord admission = content.getAdmission();
    for (HeadInvitation invitation : head.getInvitationsList()) {
      if (invitation.getRecordId().equals(admission.getInvitationRecord())
          && RecordFilter.hasValidProof(
              groupId,
              new MachineId(invitation.getPublicKey()),
              admission,
              Identity::verifySignature)) {
        return new NewMember(new MachineId(admission.getDevice()), invitation.getCanWrite());
      }
    }
    return null;
  }

  /** Returns {@code head} after the admission of {@code member}, without the log's new size. */
  public static HeadRecord addMember(HeadRecord head, NewMember member) {
    List<ByteString> devices =
        new ArrayList<>(member.canWrite() ? head.getWritersList() : head.getReadersList());
    ByteString id = member.device().bytes();
    devices.add(-Collections.binarySearch(devices, id, Bytes.ORDER) - 1, id);
    HeadRecord.Builder builder = head.toBuilder().setNextSequence(head.getNextSequence() + 1);
    return (member.canWrite()
            ? builder.clearWriters().addAllWriters(devices)
            : builder.clearReaders().addAllReaders(devices))
        .build();
  }

  /**
   * Returns whether a present device's control record {@code payload} registers an account key.
   * That usually follows a join, and changes nothing in a head record but its next sequence.
   */
  public static boolean isRegistration(ByteString payload) {
    ControlRecord content =
        payload.size() <= MAX_REGISTRATION_BYTES ? Membership.parseRecord(payload) : null;
    return content != null && content.hasAccountKey();
  }

  private static boolean mayKnowMachine(HeadRecord head, ByteString id) {
    return Collections.binarySearch(head.getWritersList(), id, Bytes.ORDER) >= 0
        || Collections.binarySearch(head.getReadersList(), id, Bytes.ORDER) >= 0
        || Collections.binarySearch(head.getOtherMachinePrefixesList(), getPrefix(id)) >= 0;
  }

  /** This is the condition of {@link Resolution#tryInclude} for a record's dependencies. */
  private static boolean isUncontested(@Nullable Node node, Resolution resolution) {
    return node != null && resolution.isActive(node) && !resolution.contestedGrants.contains(node);
  }

  private static int getPrefix(ByteString id) {
    return id.asReadOnlyByteBuffer().getInt();
  }
}
