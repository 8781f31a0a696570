package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.membership.KeyAccess;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.LogItem;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.ProgressRecord;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What this machine has learned about the copies of its peers. Losing it costs only resends, so it
 * is saved lazily and never adds an fsync to a commit.
 */
public final class Progress {
  private static final ByteString KEY = RecordType.PROGRESS.createKey();

  private final MachineId self;
  private final ReplicaState state;
  private final Map<MachineId, CursorRecord> cursors = new HashMap<>();
  private final Map<ByteString, MessageLite> unsavedRecords = new HashMap<>();
  private ProgressRecord record;

  /** On a host: the log position up to which devices wait for a majority of the hosts. */
  private long awaitedPosition;

  /** The hosts at the latest {@link #reviewConfirmations}, or null without a founding record. */
  private @Nullable Set<MachineId> hostIds;

  /** The own commits between {@link #countStartPosition} and {@link #countedPosition}. */
  private long unreplicatedCommitCount;

  private long countStartPosition;

  private long countedPosition;

  public Progress(MachineId self, ReplicaState state) {
    this.self = self;
    this.state = state;
    record = loadRecord(KEY, ProgressRecord.parser(), ProgressRecord.getDefaultInstance());
    hostIds = state.hasFounding() && !state.isHost() ? listHostIds() : null;
  }

  public CursorRecord getCursor(MachineId peer) {
    return cursors.computeIfAbsent(
        peer,
        unused ->
            loadRecord(
                createCursorKey(peer), CursorRecord.parser(), CursorRecord.getDefaultInstance()));
  }

  /**
   * Records the positions in a {@code batch} from {@code peer} whose entries are stored.
   *
   * @param durable false for a passive session, whose cursor is not worth a disk write
   */
  void recordBatch(MachineId peer, Batch batch, boolean durable) {
    CursorRecord.Builder builder =
        getCursor(peer).toBuilder().setReceived(batch.getPosition()).clearKnowsRemoval();
    // Only the end of the peer's log is sure to follow what the peer received from this machine.
    if (!batch.getMore()) {
      builder.setConfirmedPosition(
          Math.max(builder.getConfirmedPosition(), batch.getStoredPosition()));
    }
    CursorRecord cursor = builder.build();
    if (!cursor.equals(cursors.put(peer, cursor)) && durable) {
      unsavedRecords.put(createCursorKey(peer), cursor);
    }
  }

  /**
   * Records that the log of {@code peer} up to {@code peerEnd} holds the same entries as this log.
   */
  void recordEqualLog(MachineId peer, LogPosition peerEnd, boolean durable) {
    recordBatch(
        peer,
        Batch.newBuilder().setPosition(peerEnd).setStoredPosition(state.getLog().getEnd()).build(),
        durable);
  }

  /** Records that an untrusted {@code peer} has stored this log up to {@code position}. */
  public void recordDelivery(MachineId peer, long position) {
    updateCursor(peer, getCursor(peer).toBuilder().setConfirmedPosition(position).build());
  }

  /** On a device: records that {@code peer} has received the notice of its removal. */
  public void recordRemovalNotice(MachineId peer) {
    if (!state.isHost()
        && state.canSync()
        && state.getMembership().isRemoved(peer)
        && !getCursor(peer).getKnowsRemoval()) {
      updateCursor(peer, getCursor(peer).toBuilder().setKnowsRemoval(true).build());
    }
  }

  private void updateCursor(MachineId peer, CursorRecord cursor) {
    cursors.put(peer, cursor);
    unsavedRecords.put(createCursorKey(peer), cursor);
  }

  /**
   * On a device: records what a trusted {@code peer} confirmed about this machine's log.
   *
   * @param caughtUp whether this machine holds the peer's log. Until then that log may admit
   *     members that lack a key in this machine's unreplicated control records.
   */
  void recordConfirmation(
      MachineId peer, long storedPosition, long majorityPosition, boolean caughtUp) {
    ProgressRecord previousRecord = record;
    if (storedPosition > getCursor(peer).getStoredPosition()) {
      cursors.put(peer, getCursor(peer).toBuilder().setStoredPosition(storedPosition).build());
    }
    Membership membership = state.getMembership();
    // After a removal of this device, only a host or a writer can vouch for its commits.
    long replicatedPosition =
        membership.isHost(peer)
            ? majorityPosition
            : membership.getHosts().isEmpty() && membership.isWriter(peer) ? storedPosition : 0;
    if (storedPosition > record.getStoredPosition()) {
      updateRecord(record.toBuilder().setStoredPosition(storedPosition));
    }
    if (membership.isTrustedForwarder(peer) && storedPosition > record.getVouchedPosition()) {
      updateRecord(record.toBuilder().setVouchedPosition(storedPosition));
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
      unsavedRecords.put(createCursorKey(peer), getCursor(peer));
    }
  }

  /**
   * On a former member: records that {@code peer} still holds the commits up to {@code position}.
   */
  void recordHandover(MachineId peer, long position) {
    if (position > record.getHandoverPosition()
        && isFormerMember()
        && state.getMembership().isWriter(peer)) {
      updateRecord(record.toBuilder().setHandoverPosition(position));
    }
  }

  long getHandoverPosition() {
    return record.getHandoverPosition();
  }

  /**
   * Records that {@code peer} lacks the item after {@code position}, and returns whether that
   * withdraws a confirmation to this device. A host withdraws those of all hosts, which may have
   * been restored with it.
   *
   * @param reachesMajority whether {@code peer} is a host that holds what a majority holds
   */
  boolean limitConfirmation(MachineId peer, long position, boolean reachesMajority) {
    if (state.isHost()
        || !state.hasFounding()
        || position
            >= Math.max(
                getHeldPosition(peer), reachesMajority ? record.getReplicatedPosition() : 0)) {
      return false;
    }

    limitCursor(peer, position);
    if (state.getMembership().isHost(peer)) {
      state.getMembership().getHosts().forEach(host -> limitCursor(host.id(), position));
    }
    reviewConfirmations();
    return true;
  }

  private void limitCursor(MachineId peer, long position) {
    if (position >= getHeldPosition(peer)) {
      return;
    }

    CursorRecord cursor = getCursor(peer);
    cursors.put(
        peer,
        cursor.toBuilder()
            .setStoredPosition(position)
            .setConfirmedPosition(Math.min(position, cursor.getConfirmedPosition()))
            .build());
    unsavedRecords.put(createCursorKey(peer), getCursor(peer));
  }

  /**
   * On a device: lowers each position to what peers with the required present role have confirmed.
   * The next store commit includes the change.
   */
  public void reviewConfirmations() {
    Membership membership = state.getMembership();
    long hostPosition = 0;
    for (Endpoint host : membership.getHosts()) {
      hostPosition = Math.max(hostPosition, getHeldPosition(host.id()));
    }
    long vouchedPosition = hostPosition;
    long storedPosition = hostPosition;
    for (Endpoint device : membership.getDevices()) {
      if (vouchedPosition < record.getStoredPosition()) {
        long position = getHeldPosition(device.id());
        storedPosition = Math.max(storedPosition, position);
        if (membership.isWriter(device.id())) {
          vouchedPosition = Math.max(vouchedPosition, position);
        }
      }
    }
    long replicatedPosition = membership.getHosts().isEmpty() ? vouchedPosition : hostPosition;
    ProgressRecord.Builder lowered =
        record.toBuilder()
            .setStoredPosition(Math.min(record.getStoredPosition(), storedPosition))
            .setVouchedPosition(Math.min(record.getVouchedPosition(), vouchedPosition))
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
      saveRecords();
    }
  }

  /** Records that {@code peer} is about to erase its copy, and returns its former cursor. */
  CursorRecord withdrawCopy(MachineId peer) {
    CursorRecord cursor = getCursor(peer);
    resetReplicatedPosition();
    limitCursor(peer, 0);
    updateCursor(peer, getCursor(peer).toBuilder().setKnowsRemoval(true).build());
    recordLostCommit(peer, state.getAncestry().getLastPosition(new ChainId(peer, false)));
    reviewConfirmations();
    saveRecords();
    return cursor;
  }

  /** Reverses {@link #withdrawCopy}, which has returned {@code cursor}. */
  void restoreCopy(MachineId peer, CursorRecord cursor) {
    updateCursor(peer, cursor);
    recordConfirmation(peer, getHeldPosition(peer), 0, /* caughtUp= */ false);
  }

  /** Counts only what all other devices hold as replicated, until a writer confirms more again. */
  private void resetReplicatedPosition() {
    long position = record.getReplicatedPosition();
    for (Endpoint device : state.getMembership().getDevices()) {
      if (!state.getMachine().hasKey(device.id())) {
        position = Math.min(position, getHeldPosition(device.id()));
      }
    }
    if (position < record.getReplicatedPosition()) {
      updateRecord(record.toBuilder().setReplicatedPosition(position));
      saveRecords();
    }
  }

  /** Records this device's removal by {@code evidence}, which has records that the log lacks. */
  void recordRemoval(Membership evidence) {
    updateRecord(record.toBuilder().setUnreadablePosition(findUnreadableCommit(evidence)));
    saveRecords();
  }

  /** See {@link KeyHandover#isAwaitingRelease}. */
  void recordKeysReleased() {
    if (!areKeysReleased()) {
      updateRecord(record.toBuilder().setKeysReleased(true));
    }
  }

  boolean areKeysReleased() {
    return record.getKeysReleased();
  }

  /** On a former member: records that every member has the keys of its commits. */
  void recordKeysGranted() {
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
  Map<ByteString, Long> findOwnKeyPositions() {
    Map<ByteString, Long> positions = new LinkedHashMap<>();
    long endPosition = state.getLastOwnPosition(false);
    for (long position = 1; position <= endPosition; position++) {
      LogItem item = state.getLog().findIntactItem(position);
      if (item != null && !item.getEntry().isEmpty()) {
        Entry entry = Entry.parse(state.getGroupId(), item.getEntry());
        if (!entry.isControl() && state.getMachine().hasKey(entry.getAuthor())) {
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

  boolean isMember() {
    return state.getGate().isSynced() && state.getMembership().getRole(self) != null;
  }

  /** A device that joins again stays a former member until its gate opens. */
  boolean isFormerMember() {
    return state.getGate().isSynced()
        ? state.getMembership().getRole(self) == null
        : state.getGate().getLastJoinedPhase() != GateRecord.Phase.NONE
            && !state.getGate().isRejectedForDeletion();
  }

  /** Returns whether a member lacks the key of one of this former member's commits. */
  boolean hasUnreadableCommit() {
    return record.getUnreadablePosition() > 0;
  }

  /** Returns whether a member or an open invitation lacks a key that this device can grant. */
  public boolean isKeyGrantOwed() {
    return !state.isHost()
        && state.getGate().isSynced()
        && !state.getMembership().isDeleted()
        && state.getKeyRing().isGrantNeeded();
  }

  /** Returns the prefix of this log that {@code peer} has confirmed. */
  long getHeldPosition(MachineId peer) {
    CursorRecord cursor = getCursor(peer);
    return Math.max(cursor.getStoredPosition(), cursor.getConfirmedPosition());
  }

  /** Records that {@code peer} lacks its own commit at {@code position}. */
  void recordLostCommit(MachineId peer, long position) {
    if (!state.isHost() && position != getCursor(peer).getLostCommitPosition()) {
      cursors.put(peer, getCursor(peer).toBuilder().setLostCommitPosition(position).build());
      unsavedRecords.put(createCursorKey(peer), getCursor(peer));
    }
  }

  /** Returns whether {@code peer} has confirmed the commits of its own that it was seen to lack. */
  boolean holdsOwnCommits(MachineId peer) {
    return getHeldPosition(peer) >= getCursor(peer).getLostCommitPosition();
  }

  /** On a device: records that the last item of the log came from {@code peer}. */
  void recordReceivedItem(MachineId peer) {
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
  boolean areInvitationsServed(List<ByteString> invitationIds) {
    return invitationIds.isEmpty()
        || (new HashSet<>(record.getServedInvitationIdsList()).containsAll(invitationIds)
            && listHostIds().stream()
                .map(MachineId::bytes)
                .allMatch(record.getServingHostIdsList()::contains));
  }

  void recordServedInvitations(List<ByteString> invitationIds) {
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

  long getStoredPosition() {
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
        isMember() ? record.getStoredPosition() : limitToReadable(getVouchedPosition());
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
  boolean hasUnvouchedCommit() {
    return state.getLastOwnPosition(false) > getVouchedPosition();
  }

  private long getVouchedPosition() {
    return Math.max(record.getVouchedPosition(), record.getReplicatedPosition());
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
      return RemovalNotice.hasUndeliveredRemoval(state, this);
    }
    return state.getLog().readControlItems().stream()
        .filter(item -> item.getPosition().getPosition() > record.getStoredPosition())
        .map(item -> Entry.parse(state.getGroupId(), item.getEntry()))
        .anyMatch(
            entry ->
                state.getMachine().hasKey(entry.getAuthor())
                    && membership.endsAccess(entry.getPayload()));
  }

  public long getAwaitedPosition() {
    return awaitedPosition;
  }

  public void setAwaitedPosition(long position) {
    awaitedPosition = position;
  }

  public boolean hasUnsavedRecords() {
    return !unsavedRecords.isEmpty();
  }

  public void saveRecords() {
    unsavedRecords.forEach(state.getStore()::putMessage);
    unsavedRecords.clear();
  }

  private <T> T loadRecord(ByteString key, Parser<T> parser, T emptyRecord) {
    try {
      return state.getStore().getMessageOrEmpty(key, parser);
    } catch (CorruptRecordException e) {
      return emptyRecord;
    }
  }

  private void updateRecord(ProgressRecord.Builder newRecord) {
    record = newRecord.build();
    unsavedRecords.put(KEY, record);
  }

  private static ByteString createCursorKey(MachineId peer) {
    return RecordType.CURSOR.createKey().concat(peer.bytes());
  }
}
