package app.dunhollow.db.replication.invitation;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.InvalidInvitationException;
import app.dunhollow.db.replication.membership.AdmissionRequest;
import app.dunhollow.db.replication.membership.JoinProofs;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.RecoveryEditor;
import app.dunhollow.db.replication.membership.wire.JoinProof;
import app.dunhollow.db.replication.membership.wire.JoinTicket;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A bearer secret that admits devices to one group, and the donors to ask. Immutable. One from
 * {@link AccountInvitations} has a {@link JoinTicket}, which is stored in place of its secret.
 */
public final class Invitation {
  /** The length to which surplus addresses are dropped, so that a QR code stays easy to scan. */
  public static final int TARGET_TEXT_LENGTH = 512;

  static final int SECRET_LENGTH = 16;
  static final ByteString NO_SECRET = Bytes.wrap(new byte[SECRET_LENGTH]);

  private final GroupId groupId;
  private final ByteString secret;
  private final List<Endpoint> donors;
  private final int fallbackCount;
  private final Identity key;
  private final @Nullable JoinTicket ticket;

  Invitation(GroupId groupId, ByteString secret, List<Endpoint> donors, int fallbackCount) {
    this(groupId, secret, donors, fallbackCount, null);
  }

  private Invitation(
      GroupId groupId,
      ByteString secret,
      List<Endpoint> donors,
      int fallbackCount,
      @Nullable JoinTicket ticket) {
    this.ticket = ticket;
    this.groupId = groupId;
    this.secret = secret;
    this.donors = List.copyOf(donors);
    this.fallbackCount = fallbackCount;
    key = deriveKey(secret);
  }

  /** Finds the only invitation in {@code text}; throws {@link InvalidInvitationException}. */
  public static Invitation parse(String text) {
    return InvitationCodec.decode(text);
  }

  static Invitation create(
      Membership membership, ByteString secret, Endpoint inviter, List<Endpoint> fallbacks) {
    GroupId groupId = membership.getFounding().getGroupId();
    List<Endpoint> donors = new ArrayList<>(membership.getHosts());
    donors.add(inviter);
    donors.addAll(fallbacks);
    while (InvitationCodec.encode(groupId, secret, donors, fallbacks.size()).length()
        > TARGET_TEXT_LENGTH) {
      if (!fallbacks.isEmpty() && !membership.getHosts().isEmpty()) {
        // A standby writer never displaces an address of a host or of the inviter.
        return create(membership, secret, inviter, fallbacks.subList(0, fallbacks.size() - 1));
      }
      Endpoint largest =
          Collections.max(donors, Comparator.comparingInt(donor -> donor.addresses().size()));
      List<Address> addresses = largest.addresses();
      if (addresses.size() <= 1) {
        break;
      }
      donors.set(
          donors.indexOf(largest), new Endpoint(largest.id(), dropLeastUsefulAddress(addresses)));
    }
    return new Invitation(groupId, secret, donors, fallbacks.size());
  }

  /** Returns the secret under which relays list the writers that admit for {@code inviter}. */
  public static ByteString deriveListingSecret(GroupId groupId, MachineId inviter) {
    return Hashes.computeHash("dundb/writer-listing", groupId.bytes(), inviter.bytes());
  }

  static ByteString generateSecret(Random random) {
    return Bytes.generateRandom(random, SECRET_LENGTH);
  }

  static Identity deriveKey(ByteString secret) {
    return new Identity(Hashes.computeHash("dundb/invitation-key", secret));
  }

  /** Returns URL-safe text that contains the secret, or else the ticket. */
  public String encode() {
    return ticket != null
        ? AccountInvitations.encodeTicket(ticket)
        : InvitationCodec.encode(groupId, secret, donors, fallbackCount);
  }

  /** Returns an invitation that names the same donors, and admits nobody. */
  public Invitation withoutSecret() {
    return new Invitation(groupId, NO_SECRET, donors, fallbackCount, ticket);
  }

  /** Returns whether this has an account's key, which {@link #encode} omits. */
  public boolean hasAccountKey() {
    return ticket != null && !secret.equals(NO_SECRET);
  }

  /** Returns false if {@link #createJoinProof} has only a stored proof to repeat. */
  public boolean canSign() {
    return ticket == null || hasAccountKey();
  }

  /** Returns whether the join must end with a recovery, whose key this process lacks. */
  public boolean lacksRecoveryKey() {
    return ticket != null && ticket.getRecovery() && !hasAccountKey();
  }

  /** Returns the content keys that the account's key has opened, sealed to the device. */
  public List<KeyShares> getSealedKeys() {
    return ticket == null ? List.of() : ticket.getKeysList();
  }

  /** Returns a copy whose ticket admits {@code joiner} without the account's key. */
  public Invitation withProofFor(MachineId joiner) {
    return hasAccountKey() ? withTicket(signTicket(joiner, 0), this) : this;
  }

  /** Requires a ticket. */
  public Invitation withSealedKeys(List<KeyShares> keys) {
    return withTicket(
        requireNonNull(ticket).toBuilder().clearKeys().addAllKeys(keys).build(), this);
  }

  public Invitation withSealedKeysOf(Invitation other) {
    return ticket == null ? this : withSealedKeys(other.getSealedKeys());
  }

  /** Returns a copy with {@code newTicket}, and with the secret of {@code keySource}. */
  Invitation withTicket(JoinTicket newTicket, Invitation keySource) {
    return new Invitation(groupId, keySource.secret, donors, fallbackCount, newTicket);
  }

  public GroupId getGroupId() {
    return groupId;
  }

  /** Returns the group's hosts by rank, then the inviter, then the fallback writers. */
  public List<Endpoint> getDonors() {
    return donors;
  }

  List<Endpoint> listHosts() {
    return donors.subList(0, donors.size() - 1 - fallbackCount);
  }

  /** Returns the fallback writers if there are hosts. A join that a host serves dials none. */
  public List<Endpoint> getStandbyWriters() {
    int startIndex = donors.size() - fallbackCount;
    return startIndex > 1 ? donors.subList(startIndex, donors.size()) : List.of();
  }

  public ByteString getListingSecret() {
    return deriveListingSecret(groupId, getInviter());
  }

  /** Returns the key pair that signs join proofs and opens the keys sealed to this invitation. */
  public Identity getKey() {
    return key;
  }

  /** Returns a proof that admits {@code joiner} and no other device. */
  public ByteString createJoinProof(MachineId joiner) {
    return createJoinProof(joiner, 0);
  }

  /** A {@code generation} above 0 is for a device that has used this recovery key before. */
  public ByteString createJoinProof(MachineId joiner, int generation) {
    if (ticket == null) {
      return JoinProofs.createProof(groupId, getInviter(), key, joiner, generation);
    }
    JoinTicket signed = signTicket(joiner, generation);
    return JoinProof.newBuilder()
        .setInvitationId(signed.getInvitationId())
        .setSignature(signed.getSignature())
        .setGeneration(signed.getGeneration())
        .build()
        .toByteString();
  }

  private JoinTicket signTicket(MachineId joiner, int generation) {
    JoinTicket stored = requireNonNull(ticket);
    if (!hasAccountKey()) {
      return stored;
    }
    ByteString hash =
        stored.getRecovery()
            ? JoinProofs.computeSignedHash(groupId, joiner, generation)
            : JoinProofs.computeAccountHash(groupId, getId(), joiner, generation);
    return stored.toBuilder().setSignature(key.signHash(hash)).setGeneration(generation).build();
  }

  /**
   * Returns the proof of a {@code joiner} that already has the records in {@code membership}.
   *
   * @param hasLeft whether a departure that {@code membership} lacks has ended the joiner's grants
   */
  public ByteString createJoinProof(
      MachineId joiner, Membership membership, int minGeneration, boolean hasLeft) {
    int generation = JoinProofs.selectGeneration(membership, getId(), joiner);
    return AdmissionRequest.addEndedGrants(
        createJoinProof(joiner, Math.max(generation, minGeneration)), membership, joiner, hasLeft);
  }

  /** See {@link RecoveryEditor#createRecovery}. */
  public ByteString createRecoveryRecord(Membership membership, MachineId self) {
    return new RecoveryEditor(membership, self).createRecovery(key);
  }

  /** See {@link RecoveryEditor#createRecoveryRecords}. */
  public List<ByteString> createRecoveryRecords(Membership membership, MachineId self) {
    return new RecoveryEditor(membership, self).createRecoveryRecords(key);
  }

  public boolean isRecoveryKeyOf(Membership membership) {
    return key.getId().equals(membership.getRecoveryKey());
  }

  public boolean isRecordedIn(Membership membership) {
    return membership.hasInvitation(getId());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Invitation invitation
        && groupId.equals(invitation.groupId)
        && getIdentifier().equals(invitation.getIdentifier())
        && donors.equals(invitation.donors);
  }

  @Override
  public int hashCode() {
    return getIdentifier().hashCode();
  }

  @Override
  public String toString() {
    return "Invitation[groupId=" + groupId + ", invitationId=" + Bytes.encodeText(getId()) + "]";
  }

  public ByteString getId() {
    return ticket != null
        ? ticket.getInvitationId()
        : JoinProofs.deriveInvitationId(getInviter(), key.getId());
  }

  private ByteString getIdentifier() {
    return ticket != null ? ticket.getInvitationId() : key.getId().bytes();
  }

  private MachineId getInviter() {
    return donors.get(donors.size() - 1 - fallbackCount).id();
  }

  /** Drops the last direct address if there is one, because a relay works from any network. */
  private static List<Address> dropLeastUsefulAddress(List<Address> addresses) {
    int index = addresses.size() - 1;
    while (index >= 0 && addresses.get(index).isRelayed()) {
      index--;
    }
    List<Address> remaining = new ArrayList<>(addresses);
    remaining.remove(index < 0 ? addresses.size() - 1 : index);
    return remaining;
  }
}
