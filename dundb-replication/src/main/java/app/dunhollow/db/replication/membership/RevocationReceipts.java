package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.RevocationReceipt;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a removal, demotion or revocation of an invitation in effect although its author loses its
 * own role concurrently. A former admin can backdate such a record, so it counts only if a host or
 * another writer stored it while it was valid. See journal/membership-resolution.md.
 */
public final class RevocationReceipts {
  /** Keeps a receipt within the size limit of a control record. */
  private static final int MAX_IDS_PER_RECEIPT = 10_000;

  private static final int MAX_DEFERRED_COUNT = 100;

  private final Membership membership;
  private final AuthorityGraph graph;
  private int reviewedCount;

  /**
   * Reviews the revocations that are added to {@code membership} from now on, and deferred ones.
   */
  public RevocationReceipts(Membership membership) {
    this.membership = membership;
    graph = membership.getGraph();
    reviewedCount = graph.revocations.size();
    while (reviewedCount > 0 && isDeferrable(graph.revocations.get(reviewedCount - 1))) {
      reviewedCount--;
    }
  }

  /**
   * Returns whether {@link #createRecord} must run before the control record {@code payload} is
   * stored. A receipt then precedes the key that its revocation caused, so no reader of this log
   * passes that key to the removed device. Receipts of others go first, as they may suffice.
   */
  public boolean isDueBefore(ByteString payload) {
    if (reviewedCount == graph.revocations.size()) {
      return false;
    }
    ControlRecord content = Membership.parseRecord(payload);
    return content == null || !(content.hasRevocationReceipt() || continuesSeries(content));
  }

  /**
   * Returns whether {@link #createRecord} may wait briefly, so that one receipt covers a series of
   * removals. Only a host waits, for removals that another host has signed.
   */
  public boolean mayDefer(MachineId self) {
    return reviewedCount < graph.revocations.size() && isDeferring() && membership.isHost(self);
  }

  /** Such a record cannot void the deferred ones. */
  private boolean continuesSeries(ControlRecord content) {
    ByteString authorGrant = graph.revocations.get(reviewedCount).author().device().id;
    return content.hasRevocation()
        && content.getDeviceGrant().equals(authorGrant)
        && content.getRevocation().getRoleGrantsCount() == 0
        && !content.getRevocation().getDeviceGrantsList().contains(authorGrant)
        && isDeferring();
  }

  private boolean isDeferring() {
    List<Revocation> pending = graph.revocations.subList(reviewedCount, graph.revocations.size());
    return pending.size() <= MAX_DEFERRED_COUNT && pending.stream().allMatch(this::isDeferrable);
  }

  private boolean isDeferrable(Revocation revocation) {
    return revocation.source().arrivalIndex > membership.getLastNonRemovalIndex()
        && revocation.source().content.hasRevocation()
        && revocation.author().isAdmin()
        && revocation.author().equals(graph.revocations.get(graph.revocations.size() - 1).author())
        && revocation.roles().isEmpty()
        && !revocation.devices().isEmpty()
        && revocation.devices().stream().noneMatch(device -> device.member.hasBeenAdmin())
        && graph.revocationReceipts.getOrDefault(revocation.source().id, List.of()).stream()
            .anyMatch(receipt -> receipt.authority == null);
  }

  /**
   * Returns the receipt that {@code self} owes for the revocations since the last call, or null.
   */
  public @Nullable ByteString createRecord(MachineId self) {
    List<ByteString> ids = new ArrayList<>(0);
    while (reviewedCount < graph.revocations.size() && ids.size() < MAX_IDS_PER_RECEIPT) {
      Revocation revocation = graph.revocations.get(reviewedCount++);
      if (needsReceipt(revocation, self)) {
        ids.add(revocation.source().id);
      }
    }
    if (ids.isEmpty()) {
      return null;
    }
    return membership
        .createRecordBuilder(
            membership.isHost(self) ? null : membership.getResolution().findAuthority(self))
        .setRevocationReceipt(RevocationReceipt.newBuilder().addAllRevocationRecords(ids))
        .build()
        .toByteString();
  }

  /**
   * Returns the hosts, and the writers of other members, with a valid receipt for {@code
   * revocation}.
   */
  static Set<MachineId> findSigners(
      AuthorityGraph graph, Resolution resolution, Revocation revocation) {
    Set<MachineId> signers = new HashSet<>();
    for (RecordNode receipt :
        graph.revocationReceipts.getOrDefault(revocation.source().id, List.of())) {
      if (resolution.isValid(receipt) && canSign(revocation, receipt.author)) {
        signers.add(receipt.author);
      }
    }
    return signers;
  }

  private static boolean canSign(Revocation revocation, MachineId machine) {
    return revocation.isRestriction()
        && revocation.author().device().member.devices.stream()
            .noneMatch(grant -> grant.device.equals(machine));
  }

  private boolean needsReceipt(Revocation revocation, MachineId self) {
    boolean eligible =
        membership.isHost(self) || (membership.isWriter(self) && !membership.isUnconfirmed(self));
    Resolution resolution = membership.getResolution();
    return eligible
        && canSign(revocation, self)
        && resolution.isValid(revocation.source())
        && !namesSeniorMember(revocation)
        && findSigners(graph, resolution, revocation).stream()
            .noneMatch(signer -> replacesReceipt(signer, self, revocation.author()));
  }

  /** A receipt also states that the removal arrived before any promotion above its author. */
  private boolean namesSeniorMember(Revocation revocation) {
    Authority author = revocation.author();
    return revocation.devices().stream()
        .filter(device -> device.member != author.device().member)
        .anyMatch(
            device -> membership.getResolution().isAnyProtected(device.member.devices, author));
  }

  /** Every host signs. A writer relies on a host, or on an admin that outranks {@code author}. */
  private boolean replacesReceipt(MachineId signer, MachineId self, Authority author) {
    if (signer.equals(self) || membership.isHost(self)) {
      return signer.equals(self);
    }
    Authority authority = membership.getResolution().findAuthority(signer);
    return membership.isHost(signer)
        || (authority != null
            && membership.getResolution().seniority.isSeniorAdmin(authority, author));
  }
}
