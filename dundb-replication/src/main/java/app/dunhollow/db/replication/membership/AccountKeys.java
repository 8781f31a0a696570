package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.AccountKeyRecord;
import app.dunhollow.db.replication.membership.wire.RevocationRecord;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The <em>registrations</em> of account keys in one member, as one of its confirmed devices sees
 * and edits them. A registration lasts as long as the grant of its author. See journal/accounts.md.
 */
public final class AccountKeys {
  /** The least feature level of a group with registrations. */
  public static final int LEVEL = 2;

  private final Membership membership;
  private final MembershipEditor editor;
  private final Authority authority;

  /** Throws unless {@code self} is a confirmed member. */
  public AccountKeys(Membership membership, MachineId self) {
    this.membership = membership;
    editor = new MembershipEditor(membership, self);
    authority = editor.getAuthority(Role.READER, "Registering an account key");
  }

  /** Returns the recovery keys that the present one has replaced, directly or indirectly. */
  public static Set<MachineId> listReplacedRecoveryKeys(Membership membership) {
    Set<MachineId> keys = new TreeSet<>();
    InvitationGrant present = membership.getResolution().findRecoveryKey();
    for (InvitationGrant key = present == null ? null : present.previousKey;
        key != null;
        key = key.previousKey) {
      keys.add(key.publicKey);
    }
    return keys;
  }

  /** Returns whether a proposed recovery key still waits for its witnesses. */
  public static boolean hasPendingRecoveryKey(Membership membership) {
    return new Endorsements(membership).findPendingRecoveryKey() != null;
  }

  /**
   * Returns the record id of this device's registration of {@code key} that is in effect, or null.
   */
  public @Nullable ByteString findRegistrationId(MachineId key) {
    return listOwnRegistrations(key)
        .filter(registration -> isInEffect(registration, membership.getResolution()))
        .map(InvitationGrant::getInvitationId)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether this device has registered {@code key} in its member, in effect or not. */
  public boolean hasRegistered(MachineId key) {
    return listOwnRegistrations(key).findAny().isPresent();
  }

  /** Returns a record that registers {@code key}, and seals {@code headKeys} to it. */
  public ByteString createRegistration(MachineId key, List<ContentKey> headKeys, Random random) {
    membership.checkFeatureLevel(LEVEL, "An account key");
    AccountKeyRecord.Builder record = AccountKeyRecord.newBuilder().setPublicKey(key.bytes());
    headKeys.forEach(head -> record.addKeys(head.createShares(List.of(key), List.of(), random)));
    return membership.createRecordBuilder(authority).setAccountKey(record).build().toByteString();
  }

  /** Returns a record that revokes the member's registrations of {@code keys}, or null if none. */
  public @Nullable ByteString createRevocation(Set<MachineId> keys) {
    return createRevocation(link -> link.isAccountKey() && keys.contains(link.publicKey));
  }

  /** Returns a record that revokes the member's registrations and link invitations, or null. */
  public @Nullable ByteString createLinksRevocation() {
    return createRevocation(link -> !link.isDirectLink());
  }

  private @Nullable ByteString createRevocation(Predicate<InvitationGrant> filter) {
    RevocationRecord.Builder revocation = RevocationRecord.newBuilder();
    listLinks()
        .filter(filter)
        .filter(link -> !membership.getResolution().isRevoked(link))
        .forEach(link -> MembershipEditor.addInvitation(revocation, link));
    return revocation.getInvitationRecordsCount() == 0
        ? null
        : editor.buildRevocation(authority, revocation);
  }

  static boolean isInEffect(InvitationGrant registration, Resolution resolution) {
    Authority author =
        resolution.findAuthority(requireNonNull(registration.findInviter()).device());
    return author != null && resolution.isConfirmed(author) && !resolution.isRevoked(registration);
  }

  private Stream<InvitationGrant> listOwnRegistrations(MachineId key) {
    return listLinks()
        .filter(InvitationGrant::isAccountKey)
        .filter(registration -> registration.source.author.equals(authority.device().device))
        .filter(registration -> registration.publicKey.equals(key));
  }

  private Stream<InvitationGrant> listLinks() {
    return membership.getGraph().invitationsByRecord.values().stream()
        .filter(invitation -> invitation.terms.getLinkDevice())
        .filter(
            link ->
                requireNonNull(link.findInviter()).device().member == authority.device().member);
  }
}
