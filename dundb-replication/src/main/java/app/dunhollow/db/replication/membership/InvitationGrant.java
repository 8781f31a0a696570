package app.dunhollow.db.replication.membership;

import static java.util.stream.Collectors.toList;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An invitation as the control records describe it, and the devices that it has admitted. */
final class InvitationGrant {
  final RecordNode source;

  /** As recorded; only {@link #getFullTerms} has all sequences. */
  final InvitationRecord terms;

  final MachineId publicKey;
  final List<DeviceGrant> admitted = new ArrayList<>();
  final List<RecordNode> clockCorrections = new ArrayList<>(0);

  /** For a recovery key: the key that it replaces. */
  final @Nullable InvitationGrant previousKey;

  /** See {@link InvitationSequences}. Set when the record is linked. */
  @Nullable InvitationGrant sequencesBase;

  private @Nullable InvitationRecord fullTerms;

  InvitationGrant(RecordNode source, InvitationRecord terms) {
    this(source, terms, null);
  }

  private InvitationGrant(
      RecordNode source, InvitationRecord terms, @Nullable InvitationGrant previousKey) {
    this.previousKey = previousKey;
    this.source = source;
    this.terms = terms;
    publicKey = new MachineId(terms.getPublicKey());
  }

  static InvitationGrant forRecoveryKey(
      RecordNode source, ByteString publicKey, @Nullable InvitationGrant previousKey) {
    return new InvitationGrant(
        source,
        InvitationRecord.newBuilder()
            .setPublicKey(publicKey)
            .setRole(Role.ADMIN.toCode())
            .setExpiresAtMillis(Long.MAX_VALUE)
            .build(),
        previousKey);
  }

  static InvitationGrant forAccountKey(RecordNode source) {
    return new InvitationGrant(
        source,
        InvitationRecord.newBuilder()
            .setPublicKey(source.content.getAccountKey().getPublicKey())
            .setLinkDevice(true)
            .setExpiresAtMillis(Long.MAX_VALUE)
            .build());
  }

  InvitationRecord getFullTerms() {
    if (fullTerms == null) {
      fullTerms = expandTerms();
    }
    return fullTerms;
  }

  /** Like {@link #getFullTerms}, but keeps no copy. */
  InvitationRecord expandTerms() {
    return sequencesBase == null ? terms : InvitationSequences.expandTerms(this);
  }

  int countPreviousKeys() {
    int keyCount = 0;
    for (InvitationGrant key = previousKey; key != null; key = key.previousKey) {
      keyCount++;
    }
    return keyCount;
  }

  ByteString getInvitationId() {
    return isAccountKey() ? source.id : JoinProofs.deriveInvitationId(source.author, publicKey);
  }

  /** Returns what a join proof of {@code device} signs. */
  ByteString computeProofHash(GroupId groupId, MachineId device, int generation) {
    return isAccountKey()
        ? JoinProofs.computeAccountHash(groupId, source.id, device, generation)
        : JoinProofs.computeSignedHash(groupId, device, generation);
  }

  int getRecordIdPrefix() {
    return source.id.asReadOnlyByteBuffer().getInt();
  }

  /** Returns whether this is a recovery key, from the founding record or from a proposal. */
  boolean isRecovery() {
    return !isOrdinary() && !isAccountKey();
  }

  /** Returns false for a recovery key and an account key, which never expire or close. */
  boolean isOrdinary() {
    return source.content.hasInvitation();
  }

  boolean isAccountKey() {
    return source.content.hasAccountKey();
  }

  /** Returns whether this is a link that its inviter redeems for the joiner; see AccountLinks. */
  boolean isDirectLink() {
    return terms.getLinkDevice()
        && terms.getMaxUses() == 1
        && terms.getAdmittersCount() == 0
        && terms.getKeysCount() == 0;
  }

  /**
   * Returns whether no device keeps the secret, so that only the inviter's removal revokes this.
   */
  boolean isSecretless() {
    return isAccountKey() || isDirectLink();
  }

  /** Returns null for a recovery key, which no member can revoke. */
  @Nullable Authority findInviter() {
    return isRecovery() ? null : source.authority;
  }

  long getCreatedAtMillis() {
    return correctTime(terms.getCreatedAtMillis(), record -> true);
  }

  /** A correction that a removal has made void extends nothing. */
  long getExpiresAtMillis(Resolution resolution) {
    return correctTime(terms.getExpiresAtMillis(), resolution::isValid);
  }

  private long correctTime(long wallMillis, Predicate<RecordNode> isApplied) {
    long offsetMillis =
        clockCorrections.stream()
            .filter(isApplied)
            .mapToLong(record -> record.content.getClockCorrection().getOffsetMillis())
            .max()
            .orElse(0);
    long correctedMillis = wallMillis + offsetMillis;
    if (offsetMillis < 0) {
      return correctedMillis > wallMillis ? 0 : Math.max(0, correctedMillis);
    }
    return correctedMillis < wallMillis ? Long.MAX_VALUE : correctedMillis;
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
        getCreatedAtMillis(),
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
    return !isOrdinary()
        || !decidesSeniority
        || donorIsHost
        || donor.equals(source.author)
        || getAdmitters().contains(donor);
  }
}
