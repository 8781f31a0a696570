package app.dunhollow.db.replication.membership;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.ClosureRecord;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A live view of the invitations that still get content keys. A closure ends that, but refuses no
 * admission: a device that a donor admits anyway gets its keys from a member.
 */
public final class InvitationClosures {
  /** Keeps a closure within the size limit of a control record. */
  private static final int MAX_IDS_PER_CLOSURE = 10_000;

  /**
   * An invitation that is neither revoked nor closed.
   *
   * @param endMillis the wall time of its last admission if it is {@code exhausted}, else its
   *     expiry
   */
  public record OpenInvitation(
      ByteString recordId, MachineId inviter, boolean exhausted, long endMillis) {}

  private final Membership membership;
  private final AuthorityGraph graph;

  public InvitationClosures(Membership membership) {
    this.membership = membership;
    graph = membership.getGraph();
  }

  /** Returns the open invitations in the order of their record ids. */
  public List<OpenInvitation> listOpenInvitations() {
    return graph.invitationsByRecord.values().stream()
        .filter(
            invitation ->
                invitation.isOrdinary()
                    && !graph.closedInvitationIds.contains(invitation.source.id)
                    && !membership.getResolution().isRevoked(invitation))
        .map(
            invitation ->
                new OpenInvitation(
                    invitation.source.id,
                    invitation.source.author,
                    invitation.isExhausted(),
                    getEndMillis(invitation)))
        .collect(toList());
  }

  /** Returns an upper bound of the shares in the rotation that follows a closure. */
  public int estimateShareCount(List<OpenInvitation> openInvitations) {
    return graph.grantsByDevice.size() + openInvitations.size();
  }

  /**
   * Returns the record with which the writer {@code self} closes the invitations that are used up,
   * or expired at {@code wallMillis}. Returns null if there are none.
   */
  public @Nullable ByteString createRecord(MachineId self, long wallMillis) {
    ClosureRecord.Builder closure = ClosureRecord.newBuilder();
    listOpenInvitations().stream()
        .filter(invitation -> invitation.exhausted() || invitation.endMillis() <= wallMillis)
        .limit(MAX_IDS_PER_CLOSURE)
        .forEach(invitation -> closure.addInvitationRecords(invitation.recordId()));
    if (closure.getInvitationRecordsCount() == 0) {
      return null;
    }
    return membership
        .createRecordBuilder(membership.getResolution().findAuthority(self))
        .setClosure(closure)
        .build()
        .toByteString();
  }

  /** Returns whether an invitation is closed, and at most one device is entitled to new keys. */
  public boolean hasSingleKeyHolder() {
    return !graph.closedInvitationIds.isEmpty()
        && !membership.isDeleted()
        && graph.grantsByDevice.keySet().stream()
                .filter(
                    device ->
                        membership.getRole(device) != null && !membership.isUnconfirmed(device))
                .limit(2)
                .count()
            < 2;
  }

  public static boolean isClosure(ByteString payload) {
    ControlRecord content = Membership.parseRecord(payload);
    return content != null && content.hasClosure();
  }

  private long getEndMillis(InvitationGrant invitation) {
    if (!invitation.isExhausted()) {
      return invitation.getExpiresAtMillis(membership.getResolution());
    }
    return invitation.admitted.stream()
        .flatMap(grant -> grant.dependencies.stream())
        .mapToLong(issuer -> ((RecordNode) issuer).content.getAdmission().getAdmittedAtMillis())
        .max()
        .orElse(0);
  }
}
