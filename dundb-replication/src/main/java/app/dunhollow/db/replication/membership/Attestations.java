package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.AttestationRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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
   * attest; without hosts, the most senior remaining admin device does.
   */
  public List<ByteString> createRecords(MachineId self) {
    List<ByteString> records = new ArrayList<>(0);
    for (; reviewedCount < graph.revocations.size(); reviewedCount++) {
      Revocation revocation = graph.revocations.get(reviewedCount);
      List<ByteString> omittedIds =
          revocation.isResignation() ? listOmittedIds(revocation) : List.of();
      if (!omittedIds.isEmpty() && isWitness(self)) {
        records.add(
            membership
                .createRecordBuilder(
                    membership.isHost(self) ? null : membership.getResolution().findAuthority(self))
                .setAttestation(
                    AttestationRecord.newBuilder()
                        .setRevocationRecord(revocation.source().id)
                        .addAllPreceding(omittedIds))
                .build()
                .toByteString());
      }
    }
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
    for (RecordNode record : graph.attestations.getOrDefault(revocation.source().id, List.of())) {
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
   * Returns the devices that a departure has left unconfirmed, and that the attestations of a
   * majority of the hosts would confirm.
   */
  public static Set<MachineId> listAttestableJoiners(Membership membership) {
    Set<DeviceGrant> unconfirmed = membership.getResolution().unconfirmedGrants;
    Set<MachineId> joiners = new HashSet<>(0);
    if (unconfirmed.isEmpty() || membership.getHosts().isEmpty()) {
      return joiners;
    }
    for (Revocation revocation : membership.getGraph().revocations) {
      if (revocation.isResignation()) {
        revocation.invitations().stream()
            .flatMap(invitation -> invitation.admitted.stream())
            .filter(unconfirmed::contains)
            .forEach(grant -> joiners.add(grant.device));
      }
    }
    return joiners;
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
