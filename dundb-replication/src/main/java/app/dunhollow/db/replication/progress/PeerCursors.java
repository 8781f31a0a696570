package app.dunhollow.db.replication.progress;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How much of each peer's log this machine holds, and how much of its own the peer has confirmed.
 */
public final class PeerCursors {
  private final ReplicaState state;
  private final ProgressRecords records;
  private final Map<MachineId, CursorRecord> cursors = new HashMap<>();

  /** On a host: the log position up to which devices wait for a majority of the hosts. */
  private long awaitedPosition;

  public PeerCursors(ReplicaState state, ProgressRecords records) {
    this.state = state;
    this.records = records;
  }

  public CursorRecord getCursor(MachineId peer) {
    return cursors.computeIfAbsent(
        peer,
        unused ->
            records.loadRecord(
                createCursorKey(peer), CursorRecord.parser(), CursorRecord.getDefaultInstance()));
  }

  /**
   * Records the positions in a {@code batch} from {@code peer} whose entries are stored.
   *
   * @param durable false for a passive session, whose cursor is not worth a disk write
   */
  public void recordBatch(MachineId peer, Batch batch, boolean durable) {
    CursorRecord cursor = advanceCursor(getCursor(peer), batch);
    if (!cursor.equals(cursors.put(peer, cursor)) && durable) {
      records.putRecord(createCursorKey(peer), cursor);
    }
  }

  /** Returns {@code cursor} after a {@code batch} whose entries are stored. */
  public static CursorRecord advanceCursor(CursorRecord cursor, Batch batch) {
    CursorRecord.Builder builder =
        cursor.toBuilder().setReceived(batch.getPosition()).clearKnowsRemoval();
    // Only the end of the peer's log is sure to follow what the peer received from this machine.
    if (!batch.getMore()) {
      builder.setConfirmedPosition(
          Math.max(builder.getConfirmedPosition(), batch.getStoredPosition()));
    }
    return builder.build();
  }

  /**
   * Records that the log of {@code peer} up to {@code peerEnd} holds the same entries as this log.
   */
  public void recordEqualLog(MachineId peer, LogPosition peerEnd, boolean durable) {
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

  /** Returns the prefix of this log that {@code peer} has confirmed. */
  public long getHeldPosition(MachineId peer) {
    CursorRecord cursor = getCursor(peer);
    return Math.max(cursor.getStoredPosition(), cursor.getConfirmedPosition());
  }

  void limitCursor(MachineId peer, long position) {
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
    records.putRecord(createCursorKey(peer), getCursor(peer));
  }

  /** Records that {@code peer} lacks its own commit at {@code position}. */
  public void recordLostCommit(MachineId peer, long position) {
    if (!state.isHost() && position != getCursor(peer).getLostCommitPosition()) {
      cursors.put(peer, getCursor(peer).toBuilder().setLostCommitPosition(position).build());
      records.putRecord(createCursorKey(peer), getCursor(peer));
    }
  }

  /** Returns whether {@code peer} has confirmed the commits of its own that it was seen to lack. */
  public boolean holdsOwnCommits(MachineId peer) {
    return getHeldPosition(peer) >= getCursor(peer).getLostCommitPosition();
  }

  public long getAwaitedPosition() {
    return awaitedPosition;
  }

  public void setAwaitedPosition(long position) {
    awaitedPosition = position;
  }

  /** Raises the position that {@code peer} has confirmed, in memory until {@link #saveCursor}. */
  void raiseStoredPosition(MachineId peer, long position) {
    if (position > getCursor(peer).getStoredPosition()) {
      cursors.put(peer, getCursor(peer).toBuilder().setStoredPosition(position).build());
    }
  }

  void saveCursor(MachineId peer) {
    records.putRecord(createCursorKey(peer), getCursor(peer));
  }

  /** Returns whether this device has removed another, and no other machine has learned of it. */
  boolean hasUndeliveredRemoval() {
    List<MachineId> peers = new ArrayList<>(state.getMembership().listAdmittedDevices());
    peers.removeIf(state.getMachine()::hasKey);
    long sentPosition = peers.stream().mapToLong(this::getHeldPosition).max().orElse(0);
    peers.removeIf(peer -> getCursor(peer).getKnowsRemoval());

    Membership replayed = new Membership(state.getMembership().getFounding());
    for (EntryItem item : state.getLog().readControlItems()) {
      boolean unsent =
          item.getPosition() > sentPosition
              && state.getMachine().hasKey(item.parseEntry(state.getGroupId()).getAuthor());
      List<MachineId> members = new ArrayList<>(unsent ? peers : List.of());
      members.removeIf(peer -> replayed.getRole(peer) == null);
      ReplicaState.addControlItem(replayed, item);
      if (members.stream().anyMatch(replayed::isRemoved)) {
        return true;
      }
    }
    return false;
  }

  void updateCursor(MachineId peer, CursorRecord cursor) {
    cursors.put(peer, cursor);
    records.putRecord(createCursorKey(peer), cursor);
  }

  public static ByteString createCursorKey(MachineId peer) {
    return RecordType.CURSOR.createKey().concat(peer.bytes());
  }
}
