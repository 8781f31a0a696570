package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.replication.membership.wire.RevocationRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A {@link RevocationRecord} whose references have been resolved. */
record Revocation(
    RecordNode source,
    Authority author,
    List<DeviceGrant> devices,
    List<RoleGrant> roles,
    List<InvitationGrant> invitations,
    Set<ByteString> seenIds) {

  Revocation withSeenIds(Set<ByteString> addedIds) {
    Set<ByteString> ids = new HashSet<>(seenIds);
    ids.addAll(addedIds);
    return new Revocation(source, author, devices, roles, invitations, ids);
  }

  /** Returns the part that needs no role: the devices and invitations of the author's member. */
  Revocation restrictToOwnMember() {
    MemberGrants member = author.device().member;
    List<DeviceGrant> ownDevices = new ArrayList<>(devices);
    ownDevices.removeIf(device -> device.member != member);
    List<InvitationGrant> ownInvitations = new ArrayList<>(invitations);
    ownInvitations.removeIf(
        invitation -> requireNonNull(invitation.findInviter()).device().member != member);
    return new Revocation(source, author, ownDevices, List.of(), ownInvitations, seenIds);
  }

  RevocationRecord getContent() {
    return source.content.hasSeniorRemoval()
        ? source.content.getSeniorRemoval().getRemoval()
        : source.content.getRevocation();
  }

  /** Returns the other records under {@code grant} that the author had not seen. */
  List<RecordNode> listUnseenRecords(Node grant) {
    List<RecordNode> records = new ArrayList<>();
    for (Node dependent : grant.dependents) {
      if (dependent instanceof RecordNode record
          && record != source
          && !seenIds.contains(record.id)) {
        records.add(record);
      }
    }
    return records;
  }

  boolean namesDeviceOf(MemberGrants member) {
    return devices.stream().anyMatch(device -> device.member == member);
  }

  /** Returns whether the author revokes one of the grants under which it acts. */
  boolean isResignation() {
    return devices.contains(author.device()) || roles.contains(author.role());
  }

  /** Returns whether this only takes rights away, and is no resignation. */
  boolean isRestriction() {
    RevocationRecord content = source.content.getRevocation();
    return !isResignation()
        && roles.stream()
            .allMatch(
                grant ->
                    grant.member != author.device().member
                        && Role.fromCode(content.getNewRole()).compareTo(grant.role) > 0);
  }
}
