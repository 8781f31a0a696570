package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.crypto.SignatureVerifier;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.wire.AdmissionRecord;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.RevocationRecord;
import org.jspecify.annotations.Nullable;

/** Decides whether a control record from the network may be stored. */
final class RecordFilter {
  private final Membership membership;
  private final AuthorityGraph graph;
  private final SignatureVerifier proofVerifier;

  RecordFilter(Membership membership, SignatureVerifier proofVerifier) {
    this.proofVerifier = proofVerifier;
    this.membership = membership;
    graph = membership.getGraph();
  }

  /** A null {@code forwarder} stands for a peer that may attest. */
  boolean acceptsRecord(MachineId author, ControlRecord content, @Nullable MachineId forwarder) {
    try {
      return isAuthentic(author, content)
          && (forwarder == null || acceptsForwarder(content, forwarder));
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Verifies that the author is known, and every signature inside the record. */
  private boolean isAuthentic(MachineId author, ControlRecord content) {
    boolean knownAuthor =
        graph.hostGrants.containsKey(author.bytes()) || graph.grantsByDevice.containsKey(author);
    if (content.hasHostList()) {
      FleetChoice fleet = graph.fleets.get(content.getHostList().getFleetRecord());
      HostList list = HostList.fromTrustedDocument(content.getHostList().getHostList());
      list.verify();
      return fleet != null
          && fleet.hasOperatorOf(list)
          && (knownAuthor || list.findHost(author) != null);
    }
    if (knownAuthor && content.hasFleetChange()) {
      GroupHosting hosting = new GroupHosting(graph.groupId, content.getFleetChange());
      hosting.getHostList().verify();
      return hosting.isAuthorizedBy(hosting.getHostList().getOperator());
    }
    return knownAuthor && (!content.hasAdmission() || hasValidProof(content.getAdmission()));
  }

  private boolean hasValidProof(AdmissionRecord admission) {
    InvitationGrant invitation = graph.invitationsByRecord.get(admission.getInvitationRecord());
    return invitation != null
        && proofVerifier.acceptSignature(
            invitation.publicKey,
            invitation.computeProofHash(
                graph.groupId, new MachineId(admission.getDevice()), admission.getGeneration()),
            admission.getProof());
  }

  static boolean hasValidProof(
      GroupId groupId,
      MachineId invitationKey,
      AdmissionRecord admission,
      SignatureVerifier verifier) {
    return verifier.acceptSignature(
        invitationKey,
        JoinProofs.computeSignedHash(
            groupId, new MachineId(admission.getDevice()), admission.getGeneration()),
        admission.getProof());
  }

  /**
   * A late record under a revoked grant has no effect, so any member may forward it. The exception
   * is a second resignation, with which a former admin could disown its grants. Only a host or
   * another member may forward it, which includes its author after a new invitation.
   */
  private boolean acceptsForwarder(ControlRecord content, MachineId forwarder) {

    DeviceGrant device = graph.deviceGrants.get(content.getDeviceGrant());
    RoleGrant role = graph.roleGrants.get(RecordLinker.getRoleGrantId(content));
    if (device == null || role == null) {
      return true;
    }

    RevocationRecord revocation = content.getRevocation();
    boolean resigns =
        revocation.getDeviceGrantsList().contains(device.id)
            || revocation.getRoleGrantsList().contains(role.id);
    boolean hasResigned =
        resigns
            && graph.revocations.stream()
                .anyMatch(
                    earlier ->
                        earlier.author().equals(new Authority(device, role))
                            && earlier.isResignation());
    Resolution resolution = membership.getResolution();
    return !hasResigned
        || (resolution.isActive(device) && resolution.isActive(role))
        || ((membership.isHost(forwarder) || membership.getRole(forwarder) != null)
            && !device.member.getMemberId().equals(membership.getMemberId(forwarder)));
  }
}
