package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.proto.EntryReference;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable write gate of a device, and the founding record of any machine. The phase changes
 * only by a {@link GateTransition}.
 */
public final class Gate {
  private static final int FORMAT_VERSION = 2;
  private static final ByteString KEY = RecordType.GATE.createKey();
  private static final ByteString COPY_KEY = RecordType.GATE.createKey(1);

  private final RecordStore store;
  private final InvitationCipher cipher;
  private final boolean keepsCopy;
  private GateRecord record;

  /** The latest invitation with its account's key, which is never stored. */
  private @Nullable Invitation accountInvitation;

  /** A device {@code keepsCopy} of the record, because no peer has it. */
  Gate(RecordStore store, Machine machine, boolean keepsCopy) {
    this.keepsCopy = keepsCopy;
    this.store = store;
    cipher = new InvitationCipher(machine);
    boolean usesCopy = keepsCopy && !store.isReadable(KEY) && store.isReadable(COPY_KEY);
    record = store.getMessageOrEmpty(usesCopy ? COPY_KEY : KEY, GateRecord.parser());
    if (record.getFormatVersion() > FORMAT_VERSION) {
      throw StorageException.forFailure(
          "The group's log has format version "
              + record.getFormatVersion()
              + ", but this release reads up to version "
              + FORMAT_VERSION,
          null);
    }
    if (record.getPlaintextInvitationsCount() > 0) {
      GateRecord.Builder migrated = record.toBuilder().clearPlaintextInvitations();
      record.getPlaintextInvitationsList().stream()
          .map(cipher::encryptInvitation)
          .forEach(migrated::addEncryptedInvitations);
      saveRecord(migrated);
    } else if (usesCopy || (keepsCopy && store.isReadable(KEY) && !store.isReadable(COPY_KEY))) {
      boolean hadChanges = store.hasChanges();
      saveRecord(record.toBuilder());
      if (!hadChanges) {
        // A start must need no free space.
        store.markChangesDerived();
      }
    }
  }

  public GateRecord.Phase getPhase() {
    return record.getPhase();
  }

  public boolean isSynced() {
    return getPhase() == GateRecord.Phase.SYNCED;
  }

  public boolean isJoining() {
    return getPhase() == GateRecord.Phase.JOINING;
  }

  /** Returns the phase, or during a join the one to which a rejection returns. */
  private GateRecord.Phase getPhaseBeforeJoin() {
    return isJoining() ? record.getPhaseBeforeJoin() : getPhase();
  }

  /** Returns the latest of SYNCED and REMOVED under any key of this device, or else NONE. */
  public GateRecord.Phase getLastJoinedPhase() {
    GateRecord.Phase phase = getPhaseBeforeJoin();
    return phase == GateRecord.Phase.SYNCED || phase == GateRecord.Phase.REMOVED
        ? phase
        : record.getPhaseBeforeRejoin();
  }

  /** Returns whether {@link #markRemoved} is legal. */
  public boolean isRemovable() {
    return GateTransition.REMOVE_DEVICE.isLegalFrom(getPhase());
  }

  /** Returns every redeemed invitation, newest last. */
  public List<Invitation> getInvitations() {
    List<Invitation> invitations = cipher.decryptInvitations(record.getEncryptedInvitationsList());
    if (accountInvitation != null) {
      Collections.replaceAll(invitations, accountInvitation, accountInvitation);
    }
    return invitations;
  }

  /** Returns the latest invitation if this process has its account's key, else null. */
  public @Nullable Invitation findAccountInvitation() {
    return accountInvitation;
  }

  /** Stores {@code updated} in place of {@link #findAccountInvitation}, which it equals. */
  public void updateAccountInvitation(Invitation updated) {
    accountInvitation = updated;
    saveRecord(replaceInvitations(getInvitations()));
  }

  /** Returns the redeemed invitation with {@code invitationId}, or null. */
  public @Nullable Invitation findInvitation(@Nullable ByteString invitationId) {
    return getInvitations().stream()
        .filter(invitation -> invitation.getId().equals(invitationId))
        .reduce((older, newer) -> newer)
        .orElse(null);
  }

  /** Returns the grants that preceded a join which is in progress or was rejected, or null. */
  @Nullable List<ByteString> findGrantIdsBeforeJoin() {
    return isJoining() || isRejected() ? record.getSyncedGrantsList() : null;
  }

  /** Returns whether a join with {@code invitation} is in progress. */
  public boolean isJoiningWith(Invitation invitation) {
    List<Invitation> invitations = getInvitations();
    return isJoining() && invitations.get(invitations.size() - 1).equals(invitation);
  }

  /** Returns why the join was rejected. */
  public ReplicaError getRejection() {
    return new ReplicaError(record.getRejectionCode(), record.getRejectionMessage());
  }

  public void markFounded() {
    saveRecord(prepareTransition(GateTransition.FOUND_GROUP));
  }

  public void markJoined() {
    saveRecord(prepareTransition(GateTransition.COMPLETE_JOIN).clearSendOnly());
  }

  /** Lets the device sync. It refuses writes while {@link #isRejected} holds. */
  public void markReinstated() {
    saveRecord(prepareTransition(GateTransition.REINSTATE_DEVICE).clearSendOnly());
  }

  public void markSendOnly() {
    saveRecord(record.toBuilder().setSendOnly(true));
  }

  /** Returns whether this device syncs only to deliver its departure, and must store no entry. */
  public boolean isSendOnly() {
    return isSynced() && record.getSendOnly();
  }

  /** Returns whether the latest join was rejected, whichever phase followed. */
  public boolean isRejected() {
    return getPhase() == GateRecord.Phase.REJECTED || record.getRejoinRejected();
  }

  /** Returns whether a donor has reported the group's deletion, whose record may be missing. */
  public boolean isRejectedForDeletion() {
    return getPhase() == GateRecord.Phase.REJECTED
        && record.getRejectionCode().equals(ReplicaError.GROUP_DELETED.code());
  }

  public void clearRejoinRejection() {
    if (record.getRejoinRejected()) {
      saveRecord(record.toBuilder().clearRejoinRejected());
    }
  }

  /** Returns the invitation that this device redeemed as a member without its record, or null. */
  public @Nullable Invitation findDeferredInvitation() {
    return record.getDeferredInvitation().isEmpty()
        ? null
        : cipher.decryptInvitations(List.of(record.getDeferredInvitation())).get(0);
  }

  public void setDeferredInvitation(@Nullable Invitation invitation) {
    if (invitation != null) {
      saveRecord(
          record.toBuilder().setDeferredInvitation(cipher.encryptInvitation(invitation.encode())));
    } else if (!record.getDeferredInvitation().isEmpty()) {
      saveRecord(record.toBuilder().clearDeferredInvitation());
    }
  }

  /** Returns whether the present or next join follows a removal notice. */
  boolean wasRemoved() {
    return getPhaseBeforeJoin() == GateRecord.Phase.REMOVED;
  }

  public void markRejected(ReplicaError reason) {
    GateTransition transition =
        switch (record.getPhaseBeforeJoin()) {
          case SYNCED -> GateTransition.RESUME_SYNC;
          case REMOVED -> GateTransition.RESUME_REMOVAL;
          default -> GateTransition.REJECT_JOIN;
        };
    saveRecord(
        prepareTransition(isJoining() ? transition : GateTransition.REJECT_JOIN)
            .setRejoinRejected(transition != GateTransition.REJECT_JOIN)
            .setRejectionCode(reason.code())
            .setRejectionMessage(reason.message()));
  }

  /** Records a removal that the control record {@code removal} completed. */
  public void markRemoved(EntryId removal, boolean removedByOther, boolean awaitingConfirmation) {
    saveRecord(
        prepareTransition(GateTransition.REMOVE_DEVICE)
            .setRemoval(removal.toMessage())
            .setRemovedByOther(removedByOther)
            .setAwaitingConfirmation(awaitingConfirmation));
  }

  /** Returns whether the removal named this device, and was no departure or void admission. */
  public boolean isRemovedByOther() {
    return record.getRemovedByOther();
  }

  /** Returns whether this restored device is removed until an admin confirms its new key. */
  public boolean isAwaitingConfirmation() {
    return getPhase() == GateRecord.Phase.REMOVED && record.getAwaitingConfirmation();
  }

  /**
   * Returns {@code machine} under the key of this group. A new group stores that with its first
   * phase.
   */
  Machine selectKey(Machine machine) {
    if (getPhase() == GateRecord.Phase.NONE && !machine.keys().isEmpty()) {
      record =
          record.toBuilder()
              .setDeviceId(machine.selectFoundingKey().identity().getId().bytes())
              .build();
    }
    return isDeviceId(machine.identity().getId())
        ? machine
        : machine.selectKey(new MachineId(record.getDeviceId()));
  }

  /** Returns false if the group has moved to a key other than {@code id}. */
  boolean isDeviceId(MachineId id) {
    return record.getDeviceId().isEmpty() || record.getDeviceId().equals(id.bytes());
  }

  void setDeviceId(MachineId id) {
    saveRecord(record.toBuilder().setDeviceId(id.bytes()));
  }

  public EntryReference getRemoval() {
    return record.getRemoval();
  }

  /** See {@link LogRewrite}. */
  public boolean isRebuilding() {
    return record.getRebuilding();
  }

  /** Returns whether a snapshot of the log may have wrong rows. */
  public boolean isSnapshotSuspected() {
    return record.getSnapshotSuspected();
  }

  public void setSnapshotSuspected(boolean suspected) {
    if (suspected != isSnapshotSuspected()) {
      saveRecord(record.toBuilder().setSnapshotSuspected(suspected));
    }
  }

  boolean isKeyShared() {
    return record.getKeyShared();
  }

  void markKeyShared() {
    if (!isKeyShared()) {
      saveRecord(record.toBuilder().setKeyShared(true));
    }
  }

  int getRollbackInvitationCount() {
    return record.getRollbackInvitationCount();
  }

  long getRollbackMillis() {
    return record.hasRollbackMillis() ? record.getRollbackMillis() : Long.MIN_VALUE;
  }

  /** See {@link RollbackDetector}. */
  void recordRollback(int invitationCount, long startedAtMillis) {
    if (invitationCount > 0
        && (invitationCount != getRollbackInvitationCount()
            || startedAtMillis != getRollbackMillis())) {
      saveRecord(
          record.toBuilder()
              .setRollbackInvitationCount(invitationCount)
              .setRollbackMillis(startedAtMillis));
    }
  }

  /** See {@link DetachedItems}. */
  public long getLastDetachedNumber() {
    return record.getLastDetachedNumber();
  }

  void setLastDetachedNumber(long number) {
    saveRecord(record.toBuilder().setLastDetachedNumber(number));
  }

  public void setRebuilding(boolean rebuilding) {
    if (rebuilding != isRebuilding()) {
      saveRecord(record.toBuilder().setRebuilding(rebuilding));
    }
  }

  /** A rejection returns to the present phase if {@code keepsKey}, and the device has joined. */
  void markJoining(Invitation invitation, boolean keepsKey, List<ByteString> syncedGrantIds) {
    GateRecord.Phase previousPhase = getPhaseBeforeJoin();
    List<Invitation> invitations = getInvitations();
    int index = invitations.indexOf(invitation);
    Invitation latest = invitation;
    if (index >= 0) {
      Invitation earlier = invitations.remove(index);
      // The earlier ticket may have the only copy of a content key.
      latest = invitation.withSealedKeysOf(earlier);
    }
    invitations.add(latest);
    accountInvitation = latest.hasAccountKey() ? latest : null;
    saveRecord(
        replaceInvitations(invitations)
            .setPhaseBeforeJoin(keepsKey ? previousPhase : GateRecord.Phase.NONE)
            .setPhaseBeforeRejoin(getLastJoinedPhase())
            .clearRejoinRejected()
            .clearDeferredInvitation()
            .clearSyncedGrants()
            .addAllSyncedGrants(syncedGrantIds)
            .setPhase(GateTransition.BEGIN_JOIN.getNextPhase(getPhase())));
  }

  void eraseSecret(Invitation spent) {
    List<Invitation> invitations = getInvitations();
    Collections.replaceAll(invitations, spent, spent.withoutSecret());
    accountInvitation = null;
    saveRecord(replaceInvitations(invitations));
  }

  /** Returns the serialized founding record, or an empty string. */
  ByteString getFounding() {
    return record.getFounding();
  }

  void saveFounding(Founding founding) {
    saveRecord(record.toBuilder().setFounding(founding.toByteString()));
  }

  private GateRecord.Builder prepareTransition(GateTransition transition) {
    return record.toBuilder().setPhase(transition.getNextPhase(getPhase()));
  }

  private GateRecord.Builder replaceInvitations(List<Invitation> invitations) {
    GateRecord.Builder builder = record.toBuilder().clearEncryptedInvitations();
    invitations.forEach(
        invitation ->
            builder.addEncryptedInvitations(cipher.encryptInvitation(invitation.encode())));
    return builder;
  }

  private void saveRecord(GateRecord.Builder newRecord) {
    record = newRecord.setFormatVersion(FORMAT_VERSION).build();
    store.putMessage(KEY, record);
    if (keepsCopy) {
      store.putMessage(COPY_KEY, record);
    }
  }
}
