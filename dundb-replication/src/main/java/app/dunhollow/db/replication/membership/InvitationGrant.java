package app.dunhollow.db.replication.membership;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An invitation as the control records describe it, and the devices that it has admitted. */
final class InvitationGrant {
  final RecordNode source;
  final InvitationRecord terms;
  final MachineId publicKey;
  final List<DeviceGrant> admitted = new ArrayList<>();

  InvitationGrant(RecordNode source, InvitationRecord terms) {
    this.source = source;
    this.terms = terms;
    publicKey = new MachineId(terms.getPublicKey());
  }

  ByteString getInvitationId() {
    return JoinProofs.deriveInvitationId(source.author, publicKey);
  }

  /** Returns whether this is the recovery invitation, which the founding record defines. */
  boolean isRecovery() {
    return source.authority == null;
  }

  boolean isLimited() {
    return terms.getMaxUses() > 0;
  }

  boolean isExhausted() {
    return isLimited() && admitted.size() >= terms.getMaxUses();
  }

  boolean exceedsLimit() {
    return isLimited() && admitted.size() > terms.getMaxUses();
  }

  /** Returns null unless several admitters must agree on each use. */
  @Nullable UseLimit findUseLimit() {
    if (!isLimited() || terms.getAdmittersCount() < 2) {
      return null;
    }
    return new UseLimit(
        source.id,
        getAdmitters(),
        terms.getMaxUses(),
        terms.getCreatedAtMillis(),
        admitted.stream().map(grant -> grant.device).collect(toList()));
  }

  /** Returns the named admitters, else the inviter. They decide a limited invitation's uses. */
  List<MachineId> getAdmitters() {
    return terms.getAdmittersCount() == 0
        ? List.of(source.author)
        : terms.getAdmittersList().stream().map(MachineId::new).collect(toList());
  }

  /**
   * Returns whether a writer or host may admit with this invitation. The order of admissions
   * decides seniority, so an invitation that can yield an admin is restricted to hosts, the inviter
   * and the admitters that it names.
   */
  boolean allowsDonor(MachineId donor, boolean donorIsHost) {
    if (isLimited()) {
      return getAdmitters().contains(donor);
    }
    boolean decidesSeniority = terms.getLinkDevice() || terms.getRole() == Role.ADMIN.toCode();
    return isRecovery()
        || !decidesSeniority
        || donorIsHost
        || donor.equals(source.author)
        || getAdmitters().contains(donor);
  }
}
