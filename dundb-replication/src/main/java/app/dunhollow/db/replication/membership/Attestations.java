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
 * Keeps a resignation from voiding what its author did earlier. The author chooses which of its
 * records a resignation lists as seen, so other machines attest the omitted ones that they had
 * stored before it. See journal/membership-resolution.md.
 */
public final class Attestations {
  private final Membership membership;
  private final AuthorityGraph graph;
  private int reviewedCount;

  /** Reviews the resignations that are added to {@code membership} from now on. */
  public Attestations(Membership membership) {
    this.membership = membership;
    graph = membership.getGraph();
    reviewedCount = graph.revocations.size();
  }

  /**
   * Returns the attestations that {@code self} owes for the resignations since the last call. Hosts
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
                        .setResignationRecord(revocation.source().id)
                        .addAllPreceding(omittedIds))
                .build()
                .toByteString());
      }
    }
    return records;
  }

  /**
   * Returns the ids that an admin, or a majority of the hosts of one host list, has attested for
   * {@code resignation}.
   */
  static Set<ByteString> findAttestedIds(
      AuthorityGraph graph, Resolution resolution, Revocation resignation) {
    Set<ByteString> attestedIds = new HashSet<>();
    Map<ByteString, Set<MachineId>> hostsById = new HashMap<>();
    for (RecordNode record : graph.attestations.getOrDefault(resignation.source().id, List.of())) {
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
          if (graph.fleets.values().stream()
              .anyMatch(fleet -> resolution.isValid(fleet.source) && fleet.hasMajorityIn(hosts))) {
            attestedIds.add(id);
          }
        });
    return attestedIds;
  }

  /**
   * Returns the void revocations that this machine stored before a resignation which omits them.
   * The attestations that restore them may still be on their way.
   */
  static List<Revocation> listOmittedRevocations(AuthorityGraph graph, Resolution resolution) {
    List<Revocation> omitted = new ArrayList<>(graph.revocations);
    omitted.removeIf(revocation -> resolution.isValid(revocation.source()));
    Set<ByteString> omittedIds = new HashSet<>();
    for (Revocation revocation : graph.revocations) {
      if (!omitted.isEmpty() && revocation.isResignation()) {
        omittedIds.addAll(listOmittedIds(revocation));
      }
    }
    omitted.removeIf(revocation -> !omittedIds.contains(revocation.source().id));
    return omitted;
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

  /**
   * A deletion is never attested, so a stale witness cannot let a former admin delete the group.
   */
  private static List<ByteString> listOmittedIds(Revocation resignation) {
    int resignationIndex = resignation.source().arrivalIndex;
    Set<ByteString> ids = new LinkedHashSet<>();
    List<Node> grants = new ArrayList<>(resignation.devices());
    grants.addAll(resignation.roles());
    for (Node grant : grants) {
      for (Node dependent : grant.dependents) {
        if (dependent instanceof RecordNode record
            && record.arrivalIndex < resignationIndex
            && !record.content.hasDeletion()) {
          ids.add(record.id);
        }
      }
    }
    for (InvitationGrant invitation : resignation.invitations()) {
      for (DeviceGrant grant : invitation.admitted) {
        if (((RecordNode) grant.dependencies.get(0)).arrivalIndex < resignationIndex) {
          ids.add(grant.id);
        }
      }
    }
    ids.removeAll(resignation.seenIds());
    return List.copyOf(ids);
  }
}
