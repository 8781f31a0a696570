package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.AttestationRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a resignation from voiding earlier records that it does not list as seen. Its author
 * chooses that list freely, so other machines attest that they had stored those records first. See
 * journal/membership-resolution.md.
 */
public final class Attestations {
  private final Membership membership;
  private final AuthorityGraph graph;
  private int reviewedCount;

  /** Reviews the revocations that are added to {@code membership} from now on. */
  public Attestations(Membership membership) {
    this.membership = membership;
    graph = membership.getGraph();
    reviewedCount = graph.revocations.size();
  }

  /**
   * Returns the attestations that {@code self} owes for the revocations since the last call. Hosts
   * attest; without hosts, the most senior remaining admin device does. A host that has stored a
   * resignation before a joiner that it omits says so by an empty attestation.
   */
  public List<ByteString> createRecords(MachineId self) {
    Map<ByteString, List<ByteString>> idsByRevocation = new LinkedHashMap<>(0);
    for (; reviewedCount < graph.revocations.size(); reviewedCount++) {
      Revocation revocation = graph.revocations.get(reviewedCount);
      List<ByteString> omittedIds =
          revocation.isResignation() ? listOmittedIds(revocation) : List.of();
      if (!omittedIds.isEmpty() && isWitness(self)) {
        idsByRevocation.put(revocation.source().id, omittedIds);
      }
    }
    if (membership.isHost(self)) {
      for (Revocation revocation : graph.revocations) {
        if (!listOmittedJoiners(membership, revocation).isEmpty()
            && listAttestations(graph, revocation).stream()
                .noneMatch(record -> record.author.equals(self))) {
          idsByRevocation.putIfAbsent(revocation.source().id, List.of());
        }
      }
    }
    List<ByteString> records = new ArrayList<>(0);
    idsByRevocation.forEach(
        (revocationId, omittedIds) ->
            records.add(
                membership
                    .createRecordBuilder(
                        membership.isHost(self)
                            ? null
                            : membership.getResolution().findAuthority(self))
                    .setAttestation(
                        AttestationRecord.newBuilder()
                            .setRevocationRecord(revocationId)
                            .addAllPreceding(omittedIds))
                    .build()
                    .toByteString()));
    return records;
  }

  /**
   * Returns the ids that an admin, or a majority of the hosts of one host list, has attested for
   * {@code revocation}.
   */
  static Set<ByteString> findAttestedIds(
      AuthorityGraph graph, Resolution resolution, Revocation revocation) {
    Set<ByteString> attestedIds = new HashSet<>();
    Map<ByteString, Set<MachineId>> hostsById = new HashMap<>();
    for (RecordNode record : listAttestations(graph, revocation)) {
      List<ByteString> ids = record.content.getAttestation().getPrecedingList();
      if (record.authority == null) {
        ids.forEach(
            id -> hostsById.computeIfAbsent(id, unused -> new HashSet<>()).add(record.author));
      } else if (resolution.isValid(record)) {
        attestedIds.addAll(ids);
      }
    }
    hostsById.forEach(
        (id, hosts) -> {
          if (resolution.hasHostMajorityIn(hosts)) {
            attestedIds.add(id);
          }
        });
    return attestedIds;
  }

  /**
   * Returns the devices that a departure has left unconfirmed, and that the hosts without an
   * attestation of that departure could still confirm.
   */
  public static Set<MachineId> listUndecidedJoiners(Membership membership) {
    Set<MachineId> joiners = new HashSet<>(0);
    AuthorityGraph graph = membership.getGraph();
    for (Revocation revocation : graph.revocations) {
      for (DeviceGrant grant : listOmittedJoiners(membership, revocation)) {
        Set<MachineId> silentHosts = new HashSet<>();
        membership.getHosts().forEach(host -> silentHosts.add(host.id()));
        Set<MachineId> witnesses = new HashSet<>();
        for (RecordNode record : listAttestations(graph, revocation)) {
          silentHosts.remove(record.author);
          if (record.content.getAttestation().getPrecedingList().contains(grant.id)) {
            witnesses.add(record.author);
          }
        }
        boolean isAttested = membership.getResolution().hasHostMajorityIn(witnesses);
        witnesses.addAll(silentHosts);
        if (!isAttested && membership.getResolution().hasHostMajorityIn(witnesses)) {
          joiners.add(grant.device);
        }
      }
    }
    return joiners;
  }

  /**
   * Returns the unconfirmed joiners of the invitations of a resignation that does not list them.
   */
  private static List<DeviceGrant> listOmittedJoiners(
      Membership membership, Revocation revocation) {
    if (!revocation.isResignation()) {
      return List.of();
    }
    List<DeviceGrant> joiners = new ArrayList<>(0);
    for (InvitationGrant invitation : revocation.invitations()) {
      for (DeviceGrant grant : invitation.admitted) {
        if (!revocation.seenIds().contains(grant.id)
            && membership.getResolution().unconfirmedGrants.contains(grant)) {
          joiners.add(grant);
        }
      }
    }
    return joiners;
  }

  private static List<RecordNode> listAttestations(AuthorityGraph graph, Revocation revocation) {
    return graph.attestations.getOrDefault(revocation.source().id, List.of());
  }

  private boolean isWitness(MachineId self) {
    if (!membership.getHosts().isEmpty()) {
      return membership.isHost(self);
    }
    Resolution resolution = membership.getResolution();
    Authority authority = resolution.findAuthority(self);
    return authority != null
        && resolution.getRole(authority) == Role.ADMIN
        && graph.deviceGrants.values().stream()
            .noneMatch(grant -> resolution.isProtected(grant, authority));
  }

  /** Lists no deletion, so that a stale witness cannot let a former admin delete the group. */
  private static List<ByteString> listOmittedIds(Revocation revocation) {
    int arrivalIndex = revocation.source().arrivalIndex;
    Set<ByteString> ids = new LinkedHashSet<>();
    List<Node> grants = new ArrayList<>(revocation.devices());
    grants.addAll(revocation.roles());
    for (Node grant : grants) {
      for (Node dependent : grant.dependents) {
        if (dependent instanceof RecordNode record
            && record.arrivalIndex < arrivalIndex
            && !record.content.hasDeletion()) {
          ids.add(record.id);
        }
      }
    }
    for (InvitationGrant invitation : revocation.invitations()) {
      for (DeviceGrant grant : invitation.admitted) {
        if (((RecordNode) grant.dependencies.get(0)).arrivalIndex < arrivalIndex) {
          ids.add(grant.id);
        }
      }
    }
    ids.removeAll(revocation.seenIds());
    return List.copyOf(ids);
  }
}
