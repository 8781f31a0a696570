package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.ProgressRecord;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.HashMap;
import java.util.Map;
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

  /** The own commits after the stored position; negative while they have to be counted. */
  private long unreplicatedCommitCount = -1;

  private long countedPosition;

  public Progress(MachineId self, ReplicaState state) {
    this.self = self;
    this.state = state;
    record = loadRecord(KEY, ProgressRecord.parser(), ProgressRecord.getDefaultInstance());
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
    CursorRecord.Builder builder = getCursor(peer).toBuilder().setReceived(batch.getPosition());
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

  /** On a device: records what a trusted {@code peer} confirmed about this machine's log. */
  void recordConfirmation(MachineId peer, long storedPosition, long majorityPosition) {
    Membership membership = state.getMembership();
    // After a removal of this device, only a host or a writer can vouch for its commits.
    long replicatedPosition =
        membership.isHost(peer)
            ? majorityPosition
            : membership.getHosts().isEmpty() && membership.isWriter(peer) ? storedPosition : 0;
    if (storedPosition > record.getStoredPosition()) {
      unreplicatedCommitCount = -1;
      updateRecord(record.toBuilder().setStoredPosition(storedPosition));
    }
    if (membership.isTrustedForwarder(peer) && storedPosition > record.getVouchedPosition()) {
      updateRecord(record.toBuilder().setVouchedPosition(storedPosition));
    }
    if (replicatedPosition > record.getReplicatedPosition()) {
      updateRecord(record.toBuilder().setReplicatedPosition(replicatedPosition));
    }
  }

  /** On a device: records that the last item of the log came from {@code peer}. */
  void recordReceivedItem(MachineId peer) {
    Membership membership = state.getMembership();
    if (!membership.isHost(peer) && !membership.getHosts().isEmpty()) {
      updateRecord(record.toBuilder().setForwardedPosition(state.getLog().getEnd()));
    }
  }

  public boolean areHostsAwaitingSnapshot() {
    return record.getHostsAwaitSnapshot();
  }

  public void setHostsAwaitSnapshot(boolean awaiting) {
    if (awaiting != areHostsAwaitingSnapshot()) {
      updateRecord(record.toBuilder().setHostsAwaitSnapshot(awaiting));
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

  public boolean isStoredByPeer(long position) {
    return position <= record.getStoredPosition();
  }

  /** A truncation reuses the positions of the detached commits, so those must not be passed. */
  public long getReplicatedPosition() {
    long position = record.getReplicatedPosition();
    return state.getDetachedItems().hasMovedOwnCommitPast(position) ? 0 : position;
  }

  /** On a device: returns the last item that it must send and that is not replicated, or 0. */
  public long getUnreplicatedEnd() {
    long position = Math.max(getLastOwnPosition(), record.getForwardedPosition());
    return position > record.getReplicatedPosition() ? position : 0;
  }

  /** Returns the position of this machine's latest entry, or 0. */
  public long getLastOwnPosition() {
    return Math.max(state.getLastOwnPosition(false), state.getLastOwnPosition(true));
  }

  public long countUnreplicatedCommits() {

    if (unreplicatedCommitCount < 0) {
      unreplicatedCommitCount = 0;
      countedPosition = record.getStoredPosition();
    }
    for (ChainId commits : state.listOwnChains(false)) {
      unreplicatedCommitCount += state.getAncestry().countEntriesAfter(commits, countedPosition);
    }
    countedPosition = state.getLog().getEnd();
    return unreplicatedCommitCount + state.getDetachedItems().countOwnCommits();
  }

  /** Returns whether no host and no other writer has confirmed this device's latest commit. */
  public boolean hasUnvouchedCommit() {
    return state.getLastOwnPosition(false)
        > Math.max(record.getVouchedPosition(), record.getReplicatedPosition());
  }

  /** Returns whether a revocation or deletion by this device has yet to reach another machine. */
  public boolean hasUnsentRevocation() {
    if (!state.getGate().isSynced()) {
      return false;
    }
    Membership membership = state.getMembership();
    if (membership.getHosts().isEmpty()
        && membership.getDevices().stream().allMatch(device -> device.id().equals(self))) {
      return false;
    }
    return state.getLog().readControlItems().stream()
        .filter(item -> item.getPosition().getPosition() > record.getStoredPosition())
        .map(item -> Entry.parse(state.getGroupId(), item.getEntry()))
        .anyMatch(
            entry -> entry.getAuthor().equals(self) && membership.endsAccess(entry.getPayload()));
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
