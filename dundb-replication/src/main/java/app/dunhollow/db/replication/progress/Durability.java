package app.dunhollow.db.replication.progress;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.ProgressRecord;
import app.dunhollow.db.replication.snapshot.CheckpointSlot;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which prefix of this machine's log is safe on other machines, by their confirmations and present
 * roles. It decides {@code replicated}, and whether a device may forget the group.
 */
public final class Durability {
  private static final ByteString KEY = RecordType.PROGRESS.createKey();

  private final MachineId self;
  private final ReplicaState state;
  private final ProgressRecords records;
  private final PeerCursors cursors;
  private ProgressRecord record;
  private boolean awaitsAttestations;

  /** The hosts at the latest {@link #reviewConfirmations}, or null without a founding record. */
  private @Nullable Set<MachineId> hostIds;

  /** The own commits between {@link #countStartPosition} and {@link #countedPosition}. */
  private long unreplicatedCommitCount;

  private long countStartPosition;

  private long countedPosition;

  public Durability(ReplicaState state, ProgressRecords records, PeerCursors cursors) {
    self = state.getSelf();
    this.state = state;
    this.records = records;
    this.cursors = cursors;
    record = records.loadRecord(KEY, ProgressRecord.parser(), ProgressRecord.getDefaultInstance());
    hostIds = state.hasFounding() && !state.isHost() ? listHostIds() : null;
  }

  public PeerCursors getCursors() {
    return cursors;
  }

  /**
   * On a device: records what a trusted {@code peer} confirmed about this machine's log.
   *
   * @param caughtUp whether this machine holds the peer's log. Until then that log may admit
   *     members that lack a key in this machine's unreplicated control records.
   */
  public void recordConfirmation(
      MachineId peer, long storedPosition, long majorityPosition, boolean caughtUp) {
    ProgressRecord previousRecord = record;
    cursors.raiseStoredPosition(peer, storedPosition);
    Membership membership = state.getMembership();
    // After a removal of this device, only a host or a writer can attest its commits.
    long replicatedPosition =
        membership.isHost(peer)
            ? majorityPosition
            : membership.getHosts().isEmpty() && membership.isWriter(peer) ? storedPosition : 0;
    if (storedPosition > record.getStoredPosition()) {
      updateRecord(record.toBuilder().setStoredPosition(storedPosition));
    }
    if (membership.isTrustedForwarder(peer) && storedPosition > record.getAttestedPosition()) {
      updateRecord(record.toBuilder().setAttestedPosition(storedPosition));
    }
    // A peer that lacks the departure may still count this device as a holder.
    if (storedPosition >= state.getLastOwnPosition(true)) {
      recordHandover(peer, storedPosition);
    }
    if (replicatedPosition > record.getReplicatedPosition()
        && (caughtUp || state.getLastOwnPosition(true) <= record.getReplicatedPosition())) {
      updateRecord(record.toBuilder().setReplicatedPosition(replicatedPosition));
    }
    if (!record.equals(previousRecord)) {
      cursors.saveCursor(peer);
    }
  }

  /**
   * On a former member: records that {@code peer} still holds the commits up to {@code position}.
   */
  public void recordHandover(MachineId peer, long position) {
    if (position > record.getHandoverPosition()
        && isFormerMember()
        && state.getMembership().isTrustedForwarder(peer)) {
      updateRecord(record.toBuilder().setHandoverPosition(position));
    }
  }

  public long getHandoverPosition() {
    return record.getHandoverPosition();
  }

  /**
   * Records that {@code peer} lacks the item after {@code position}, and returns whether that
   * withdraws a confirmation to this device. A host withdraws those of all hosts, which may have
   * been restored with it.
   *
   * @param reachesMajority whether {@code peer} is a host that holds what a majority holds
   */
  public boolean limitConfirmation(MachineId peer, long position, boolean reachesMajority) {
    if (state.isHost()
        || !state.hasFounding()
        || position
            >= Math.max(
                cursors.getHeldPosition(peer),
                reachesMajority ? record.getReplicatedPosition() : 0)) {
      return false;
    }

    cursors.limitCursor(peer, position);
    if (state.getMembership().isHost(peer)) {
      state.getMembership().getHosts().forEach(host -> cursors.limitCursor(host.id(), position));
    }
    reviewConfirmations();
    return true;
  }

  /**
   * On a device: lowers each position to what peers with the required present role have confirmed.
   * The next store commit includes the change.
   */
  public void reviewConfirmations() {
    Membership membership = state.getMembership();
    long hostPosition = 0;
    for (Endpoint host : membership.getHosts()) {
      hostPosition = Math.max(hostPosition, cursors.getHeldPosition(host.id()));
    }
    long attestedPosition = hostPosition;
    long storedPosition = hostPosition;
    for (Endpoint device : membership.getDevices()) {
      if (attestedPosition < record.getStoredPosition()) {
        long position = cursors.getHeldPosition(device.id());
        storedPosition = Math.max(storedPosition, position);
        if (membership.isWriter(device.id())) {
          attestedPosition = Math.max(attestedPosition, position);
        }
      }
    }
    long replicatedPosition = membership.getHosts().isEmpty() ? attestedPosition : hostPosition;
    ProgressRecord.Builder lowered =
        record.toBuilder()
            .setStoredPosition(Math.min(record.getStoredPosition(), storedPosition))
            .setAttestedPosition(Math.min(record.getAttestedPosition(), attestedPosition))
            .setReplicatedPosition(Math.min(record.getReplicatedPosition(), replicatedPosition))
            .setHandoverPosition(isMember() ? 0 : record.getHandoverPosition())
            .setKeysReleased(!isMember() && record.getKeysReleased())
            .setUnreadablePosition(findUnreadableCommit(membership));
    Set<MachineId> previousHostIds = hostIds;
    hostIds = listHostIds();
    if (previousHostIds != null && !previousHostIds.equals(hostIds) && getRequiredPosition() > 0) {
      lowered.setHostChangePosition(state.getLog().getEnd());
    }
    if (!lowered.build().equals(record)) {
      updateRecord(lowered);
      records.saveRecords();
    }
  }

  /** Records that {@code peer} is about to erase its copy, and returns its former cursor. */
  public CursorRecord withdrawCopy(MachineId peer) {
    CursorRecord cursor = cursors.getCursor(peer);
    resetReplicatedPosition();
    cursors.limitCursor(peer, 0);
    cursors.updateCursor(peer, cursors.getCursor(peer).toBuilder().setKnowsRemoval(true).build());
    cursors.recordLostCommit(peer, state.getAncestry().getLastPosition(new ChainId(peer, false)));
    reviewConfirmations();
    records.saveRecords();
    return cursor;
  }

  /** Reverses {@link #withdrawCopy}, which has returned {@code cursor}. */
  public void restoreCopy(MachineId peer, CursorRecord cursor) {
    cursors.updateCursor(peer, cursor);
    recordConfirmation(peer, cursors.getHeldPosition(peer), 0, /* caughtUp= */ false);
  }

  /** Counts only what all other devices hold as replicated, until a writer confirms more again. */
  private void resetReplicatedPosition() {
    long position = record.getReplicatedPosition();
    for (Endpoint device : state.getMembership().getDevices()) {
      if (!state.getMachine().hasKey(device.id())) {
        position = Math.min(position, cursors.getHeldPosition(device.id()));
      }
    }
    if (position < record.getReplicatedPosition()) {
      updateRecord(record.toBuilder().setReplicatedPosition(position));
      records.saveRecords();
    }
  }

  /** Records this device's removal by {@code evidence}, which has records that the log lacks. */
  public void recordRemoval(Membership evidence) {
    updateRecord(record.toBuilder().setUnreadablePosition(findUnreadableCommit(evidence)));
    records.saveRecords();
  }

  /** On a device: voids the confirmations of the hosts, if {@code peer} is one of them. */
  public void recordOperatorDeletion(MachineId peer) {
    if (!state.isHost()
        && state.hasFounding()
        && state.getMembership().isHost(peer)
        && !record.getDeletingHostIdsList().contains(peer.bytes())) {
      updateRecord(record.toBuilder().addDeletingHostIds(peer.bytes()).clearHandoverPosition());
      records.saveRecords();
    }
  }

  /** An operator's deletion is final, so only a move to another fleet ends this. */
  public boolean isDeletedByOperator() {
    return record.getDeletingHostIdsCount() > 0
        && state.getMembership().getHosts().stream()
            .anyMatch(host -> record.getDeletingHostIdsList().contains(host.id().bytes()));
  }

  /** On a former member: records that no member needs a key from it. */
  public void recordKeysReleased() {
    if (!areKeysReleased()) {
      updateRecord(record.toBuilder().setKeysReleased(true));
    }
  }

  public boolean areKeysReleased() {
    return record.getKeysReleased();
  }

  /** On a former member: records that every member has the keys of its commits. */
  public void recordKeysGranted() {
    if (hasUnreadableCommit()) {
      updateRecord(record.toBuilder().clearUnreadablePosition());
    }
  }

  /**
   * Returns the first own commit whose key a member of {@code membership} lacks, or 0. The holders
   * of that key may leave before they grant it.
   */
  private long findUnreadableCommit(Membership membership) {
    if (membership.getRole(self) != null) {
      return 0;
    }

    Set<ByteString> heldKeyIds = new KeyAccess(membership).findKeysHeldByAllMembers();
    if (state.getKeyRing().getHeadKeys().stream()
        .allMatch(key -> heldKeyIds.contains(key.getId()))) {
      return 0;
    }

    Map<ByteString, Long> positions = findOwnKeyPositions();
    positions.keySet().removeAll(heldKeyIds);
    return positions.isEmpty() ? 0 : Collections.min(positions.values());
  }

  /** Returns the position of this device's first commit under each key id. */
  public Map<ByteString, Long> findOwnKeyPositions() {
    Map<ByteString, Long> positions = new LinkedHashMap<>();
    StoredSnapshot checkpoint = CheckpointSlot.findSnapshot(state.getSnapshots());
    if (checkpoint != null
        && state.listOwnChains(false).stream().anyMatch(state.getAncestry()::hasErasedEntry)) {
      // A member that lacks the erased commits needs the key of the checkpoint instead.
      positions.put(checkpoint.getManifest().getKeyId(), state.getLog().getFirstErasedPosition());
    }
    long endPosition = state.getLastOwnPosition(false);
    for (long position = 1;
        position <= endPosition;
        position = state.getLog().getItemEnd(position) + 1) {
      EntryItem item = state.getLog().findIntactEntry(position);
      if (item != null) {
        Entry entry = item.parseEntry(state.getGroupId());
        if (!entry.isControl()
            && !entry.isNotice()
            && state.getMachine().hasKey(entry.getAuthor())) {
          positions.putIfAbsent(entry.getKeyId(), position);
        }
      }
    }
    return positions;
  }

  private Set<MachineId> listHostIds() {
    return state.getMembership().getHosts().stream().map(Endpoint::id).collect(Collectors.toSet());
  }

  /** Returns whether the other members can get and read all that this device has to send. */
  public boolean isReplicated() {
    return state.hasFounding()
        && state.getDetachedItems().countOwnCommits() == 0
        && getUnreplicatedEnd() == 0
        && !areHostsAwaitingSnapshot()
        && !isDeletedByOperator()
        && !hasUnreadableCommit()
        && !isKeyGrantOwed();
  }

  /**
   * Like {@link #isReplicated}. A former member gets no confirmation from a majority, so one host
   * or writer suffices for its commits, and one peer for its departure.
   */
  public boolean isDelivered() {
    return isMember() ? isReplicated() : countUnreplicatedCommits() == 0 && !hasUnsentRevocation();
  }

  /**
   * Returns whether the machine of {@code state} may confirm a peer's commits. A device that has
   * left forwards none, and a peer that lacks its departure would count it as a writer.
   */
  public static boolean canConfirm(ReplicaState state) {
    return state.isHost()
        || !state.getGate().isSynced()
        || state.getMembership().getRole(state.getSelf()) != null;
  }

  public boolean isMember() {
    return state.getGate().isSynced() && state.getMembership().getRole(self) != null;
  }

  /** A device that joins again stays a former member until its gate opens. */
  public boolean isFormerMember() {
    return state.getGate().isSynced()
        ? state.getMembership().getRole(self) == null
        : state.getGate().getLastJoinedPhase() != GateRecord.Phase.NONE
            && !state.getGate().isRejectedForDeletion();
  }

  /** Returns whether a member lacks the key of one of this former member's commits. */
  public boolean hasUnreadableCommit() {
    return record.getUnreadablePosition() > 0;
  }

  /** Returns whether a member or an open invitation lacks a key that this device can grant. */
  public boolean isKeyGrantOwed() {
    return !state.isHost()
        && state.getGate().isSynced()
        && !state.getMembership().isDeleted()
        && (awaitsAttestations || state.getKeyRing().isGrantNeeded());
  }

  /** While {@code awaiting}, a grant counts as owed to a joiner that may soon be confirmed. */
  public void setAwaitsAttestations(boolean awaiting) {
    awaitsAttestations = awaiting;
  }

  /** On a device: records that the last item of the log came from {@code peer}. */
  public void recordReceivedItem(MachineId peer) {
    Membership membership = state.getMembership();
    if (!membership.isHost(peer) && !membership.getHosts().isEmpty()) {
      updateRecord(record.toBuilder().setForwardedPosition(state.getLog().getEnd()));
    }
  }

  /** On a device: returns a prefix of the log whose commits by other authors a host has stored. */
  public long getHostedPosition() {
    if (state.getMembership().getHosts().isEmpty()) {
      return 0;
    }
    long position = getReplicatedPosition();
    return Math.max(record.getForwardedPosition(), record.getHostChangePosition()) > position
        ? position
        : state.getLog().getEnd();
  }

  public boolean areHostsAwaitingSnapshot() {
    return record.getHostsAwaitSnapshot();
  }

  public void setHostsAwaitSnapshot(boolean awaiting) {
    if (awaiting != areHostsAwaitingSnapshot()) {
      updateRecord(record.toBuilder().setHostsAwaitSnapshot(awaiting));
    }
  }

  /** On a host: returns whether a majority has confirmed the snapshots of {@code invitationIds}. */
  public boolean areInvitationsServed(List<ByteString> invitationIds) {
    return invitationIds.isEmpty()
        || (new HashSet<>(record.getServedInvitationIdsList()).containsAll(invitationIds)
            && listHostIds().stream()
                .map(MachineId::bytes)
                .allMatch(record.getServingHostIdsList()::contains));
  }

  public void recordServedInvitations(List<ByteString> invitationIds) {
    if (!areInvitationsServed(invitationIds)) {
      ProgressRecord.Builder served =
          record.toBuilder().clearServedInvitationIds().clearServingHostIds();
      state.getMembership().getHosts().forEach(host -> served.addServingHostIds(host.id().bytes()));
      updateRecord(served.addAllServedInvitationIds(invitationIds));
    }
  }

  public void recordSyncTime(long wallMillis) {
    if (!Long.valueOf(wallMillis).equals(getSyncTime())) {
      updateRecord(record.toBuilder().setLastSyncedAtMillis(wallMillis));
    }
  }

  public @Nullable Long getSyncTime() {
    return record.hasLastSyncedAtMillis() ? record.getLastSyncedAtMillis() : null;
  }

  public long getStoredPosition() {
    return record.getStoredPosition();
  }

  public boolean isStoredByPeer(long position) {
    return position <= record.getStoredPosition();
  }

  /** A truncation reuses the positions of the detached commits, so those must not be passed. */
  public long getReplicatedPosition() {
    long position = record.getReplicatedPosition();
    return position < record.getHostChangePosition()
            || state.getDetachedItems().hasMovedOwnCommitPast(position)
        ? 0
        : limitToReadable(position);
  }

  private long limitToReadable(long position) {
    return hasUnreadableCommit()
        ? Math.min(position, record.getUnreadablePosition() - 1)
        : position;
  }

  /** Returns the prefix of the log that must be replicated. */
  private long getRequiredPosition() {
    return Math.max(
        getLastOwnPosition(),
        Math.max(record.getForwardedPosition(), record.getHostChangePosition()));
  }

  /** On a device: returns the last item that it must send and that is not replicated, or 0. */
  public long getUnreplicatedEnd() {
    long position = getRequiredPosition();
    return position > record.getReplicatedPosition() ? position : 0;
  }

  /** Returns the position of this machine's latest entry, or 0. */
  public long getLastOwnPosition() {
    return Math.max(state.getLastOwnPosition(false), state.getLastOwnPosition(true));
  }

  /** Counts the own commits that no peer stores or, on a former member, can pass on and decrypt. */
  public long countUnreplicatedCommits() {
    long startPosition =
        isMember() ? record.getStoredPosition() : limitToReadable(getAttestedPosition());
    if (startPosition != countStartPosition) {
      unreplicatedCommitCount = 0;
      countStartPosition = startPosition;
      countedPosition = startPosition;
    }
    for (ChainId commits : state.listOwnChains(false)) {
      unreplicatedCommitCount += state.getAncestry().countEntriesAfter(commits, countedPosition);
    }
    countedPosition = state.getLog().getEnd();
    return unreplicatedCommitCount + state.getDetachedItems().countOwnCommits();
  }

  /** Returns whether no host and no other writer has confirmed this device's latest commit. */
  public boolean hasUnattestedCommit() {
    return state.getLastOwnPosition(false) > getAttestedPosition();
  }

  private long getAttestedPosition() {
    return Math.max(record.getAttestedPosition(), record.getReplicatedPosition());
  }

  /** Returns whether a revocation or deletion by this device has yet to reach another machine. */
  public boolean hasUnsentRevocation() {
    if (state.getGate().getLastJoinedPhase() != GateRecord.Phase.SYNCED
        || state.getGate().isRejectedForDeletion()) {
      return false;
    }
    Membership membership = state.getMembership();
    if (membership.getHosts().isEmpty()
        && membership.getDevices().stream().allMatch(device -> device.id().equals(self))) {
      return cursors.hasUndeliveredRemoval();
    }
    return state.getLog().readControlItems().stream()
        .filter(item -> item.getPosition() > record.getStoredPosition())
        .map(item -> item.parseEntry(state.getGroupId()))
        .anyMatch(
            entry ->
                state.getMachine().hasKey(entry.getAuthor())
                    && membership.endsAccess(entry.getPayload()));
  }

  private void updateRecord(ProgressRecord.Builder newRecord) {
    record = newRecord.build();
    records.putRecord(KEY, record);
  }
}
