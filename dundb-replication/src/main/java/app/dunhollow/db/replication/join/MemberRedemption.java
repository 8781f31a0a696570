package app.dunhollow.db.replication.join;

import static java.util.stream.Collectors.toSet;

import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.membership.ContentKey;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.MemberInvitations;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.state.Gate;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Handles an invitation on a device that is a member. A recovery key takes effect, and any other
 * invitation that promises more than the device has is an error.
 */
public final class MemberRedemption {
  private final ReplicaState state;
  private final EventLoop loop;

  /** The latest invitation, if it was redeemed before its record had arrived. */
  private @Nullable Invitation earlyInvitation;

  public MemberRedemption(ReplicaState state, EventLoop loop) {
    this.state = state;
    this.loop = loop;
    earlyInvitation = state.getGate().findDeferredInvitation();
  }

  public void redeemInvitation(Invitation invitation) {
    String refusal = findRefusal(invitation);
    if (refusal != null) {
      throw new InvalidRequestException(refusal);
    }
    if (invitation.isRecordedIn(state.getMembership())
        && state.getGate().findDeferredInvitation() != null) {
      // Only the deferred invitation can be newer than a removal that this device has missed.
      return;
    }
    earlyInvitation = invitation.isRecordedIn(state.getMembership()) ? null : invitation;
    state.getGate().setDeferredInvitation(earlyInvitation);
    if (earlyInvitation != null
        || MemberInvitations.isUnusedBy(
            state.getMembership(), state.getSelf(), invitation.getId())) {
      state.getInvitationDonors().saveDonors(invitation, state.getSelf());
    }
    loop.markTopologyChanged();
  }

  /**
   * Returns the invitation that this device redeemed as a member although it was none, or null.
   * Either it had yet to learn of its removal, or its donor lacked its departure.
   */
  public @Nullable Invitation takeUnusedInvitation() {
    Gate gate = state.getGate();
    if (gate.getPhase() != GateRecord.Phase.REMOVED || gate.isRejected()) {
      return null;
    }
    Invitation invitation = gate.findDeferredInvitation();
    earlyInvitation = null;
    List<Invitation> invitations =
        invitation == null && state.lacksOwnDeparture() ? gate.getInvitations() : List.of();
    if (invitations.isEmpty()) {
      return invitation;
    }
    Invitation latest = invitations.get(invitations.size() - 1);
    return MemberInvitations.isUnusedBy(state.getMembership(), state.getSelf(), latest.getId())
        ? latest
        : null;
  }

  /** Runs after each change of the membership. A later departure cancels the invitation. */
  public void discardObsoleteInvitation() {
    if (earlyInvitation == null) {
      return;
    }
    if (new KeyAccess(state.getMembership()).hasLeft(state.getSelf())) {
      earlyInvitation = null;
    }
    if (earlyInvitation == null || earlyInvitation.isRecordedIn(state.getMembership())) {
      state.getGate().setDeferredInvitation(null);
    }
  }

  /** Runs in the commit that opens the gate. Only now does the joiner know whom to outrank. */
  public void completeJoin() {
    List<Invitation> invitations = state.getGate().getInvitations();
    applyIfRecoveryKey(invitations.get(invitations.size() - 1));
  }

  /**
   * Erases the recovery key with which this device joined, so that its thief cannot use it. The
   * same commit seals the content keys to the device itself.
   */
  public void eraseRecoveryKey() {
    for (Invitation invitation : state.getGate().getInvitations()) {
      if (invitation.isRecoveryKeyOf(state.getMembership())) {
        state.appendControl(
            state.getKeyRing().createOwnGrantRecord(state.getMachine().environment().random()));
        state.eraseSecret(invitation);
        state.getHistoryEraser().eraseDeletedRecords();
      }
    }
  }

  /**
   * Runs before each commit. Seals the content keys that an account's key has opened to this
   * device, so that the join survives a restart without that key, and discards it when the join
   * ends.
   */
  public void saveAccountKeys() {
    Invitation invitation = state.getGate().findAccountInvitation();
    if (invitation == null) {
      return;
    }
    List<ContentKey> headKeys = state.hasFounding() ? state.getKeyRing().getHeadKeys() : List.of();
    Set<ByteString> savedIds =
        invitation.getSealedKeys().stream().map(KeyShares::getKeyId).collect(toSet());
    if (!headKeys.stream().map(ContentKey::getId).allMatch(savedIds::contains)) {
      List<KeyShares> keys = new ArrayList<>();
      Random random = state.getMachine().environment().random();
      headKeys.forEach(
          key -> keys.add(key.createShares(List.of(state.getSelf()), List.of(), random)));
      invitation = invitation.withSealedKeys(keys);
      state.getGate().updateAccountInvitation(invitation);
    }
    if (!state.getGate().isJoining()) {
      state.eraseSecret(invitation);
    }
  }

  /** Runs on a member after each change of the membership. */
  public void retryEarlyInvitation() {
    Invitation invitation = earlyInvitation;
    if (invitation != null
        && invitation.isRecordedIn(state.getMembership())
        && (applyIfRecoveryKey(invitation) || findRefusal(invitation) == null)) {
      earlyInvitation = null;
      if (invitation.isRecoveryKeyOf(state.getMembership())) {
        grantRecoveredKeys(invitation);
      }
    }
  }

  /** Seals the content keys of {@code recoveryKey}, which is not stored, to this member. */
  public void grantRecoveredKeys(Invitation recoveryKey) {
    KeyRing recovered =
        new KeyRing(state.getMembership(), state.getMachine().identity(), List.of(recoveryKey));
    if (recovered.getHeadKeys().stream()
        .anyMatch(key -> state.getKeyRing().findKey(key.getId()) == null)) {
      state.appendControl(
          recovered.createOwnGrantRecord(state.getMachine().environment().random()));
    }
  }

  /** Returns the error that {@link #redeemInvitation} could not yet throw, or null. */
  public @Nullable ReplicaError findError() {
    String refusal = earlyInvitation == null ? null : findRefusal(earlyInvitation);
    return refusal == null ? null : new ReplicaError(ErrorCode.INVALID_REQUEST.name(), refusal);
  }

  private @Nullable String findRefusal(Invitation invitation) {
    return MemberInvitations.findRefusal(
        state.getMembership(), state.getSelf(), invitation.getId());
  }

  private boolean applyIfRecoveryKey(Invitation invitation) {
    Membership membership = state.getMembership();
    if (!invitation.isRecoveryKeyOf(membership)) {
      return false;
    }
    invitation.createRecoveryRecords(membership, state.getSelf()).forEach(state::appendControl);
    return true;
  }
}
