package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.SnapshotState;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A whole or partly received snapshot on this machine's disk. */
public final class StoredSnapshot {
  private static final long JOIN_RETENTION_MILLIS = 48 * 3_600_000L;
  private static final int MAX_PENDING_JOINER_COUNT = 16;

  private final RecordStore store;
  private final long slot;
  private final Manifest manifest;
  private SnapshotState state;
  private final StoredObjects objects;

  StoredSnapshot(RecordStore store, long slot, Manifest manifest) {
    this.store = store;
    this.slot = slot;
    this.manifest = manifest;
    state = store.getMessageOrEmpty(RecordType.SNAPSHOT.createKey(slot), SnapshotState.parser());
    objects =
        new StoredObjects(
            store,
            manifest.getSetId(),
            manifest.getObjects(),
            index -> {
              int chunkIndex = manifest.findChunkIndex(index);
              return createKey(slot, chunkIndex, index - manifest.getFirstObjectIndex(chunkIndex));
            },
            manifest.getFirstObjectIndex(
                Math.min(state.getStoredChunkCount(), manifest.getChunkCount())));
  }

  /** Returns the record key of the object at {@code pieceIndex} of a chunk. */
  static ByteString createKey(long slot, int chunkIndex, int pieceIndex) {
    return pieceIndex == 0
        ? RecordType.CHUNK.createKey(slot, chunkIndex)
        : RecordType.CHUNK.createKey(slot, chunkIndex, pieceIndex);
  }

  public StoredObjects getObjects() {
    return objects;
  }

  /** Returns the number under which this machine stores the snapshot, from 1. */
  public long getSlot() {
    return slot;
  }

  public Manifest getManifest() {
    return manifest;
  }

  public SnapshotState getState() {
    return state;
  }

  /** Returns the index of the first chunk that lacks an object. */
  public int getStoredChunkCount() {
    return manifest.findChunkIndex(objects.findFirstMissing());
  }

  /** Returns how many stored chunks wait for an early installation. */
  public int countUninstalledChunks() {
    return state.getPartlyInstalled() && !objects.isDeleted()
        ? getStoredChunkCount() - state.getInstalledChunkCount()
        : 0;
  }

  public ByteString readChunk(int index) {
    return ByteString.copyFrom(
        manifest
            .streamObjectIndexes(index)
            .mapToObj(objects::readObject)
            .collect(Collectors.toList()));
  }

  /** Reads every chunk, so that a corrupt one is found before any row is installed. */
  public void verifyChunks() {
    IntStream.range(0, manifest.getChunkCount()).forEach(this::readChunk);
  }

  /** Returns whether every chunk is stored and matches its checksum. */
  public boolean isIntact() {
    return objects.verifyObjects();
  }

  /** Returns the slots by which log items can name this snapshot. */
  public List<Long> listLogItemSlots() {
    return state.getReplacedSlotsCount() == 0 ? List.of(slot) : state.getReplacedSlotsList();
  }

  /** Keeps this snapshot for a new log item, and returns the slot that the item must name. */
  public long markInLog() {
    saveState(state.toBuilder().setInLog(true));
    return listLogItemSlots().get(0);
  }

  /** Lets this snapshot also stand for the log items of {@code other}, which must be deleted. */
  public void takeLogItems(StoredSnapshot other) {
    saveState(
        state.toBuilder()
            .setInLog(true)
            .clearReplacedSlots()
            .addAllReplacedSlots(listLogItemSlots())
            .addAllReplacedSlots(other.listLogItemSlots()));
  }

  public void saveState(SnapshotState.Builder newState) {
    state =
        newState
            .setStoredChunkCount(Math.max(state.getStoredChunkCount(), getStoredChunkCount()))
            .build();
    store.putMessage(RecordType.SNAPSHOT.createKey(slot), state);
  }

  /** Records whether {@code joiner} may resume a transfer of this snapshot. */
  public void setJoinPending(MachineId joiner, boolean pending, long wallMillis) {
    List<ByteString> joiners = new ArrayList<>(state.getPendingJoinersList());
    boolean wasPending = joiners.remove(joiner.bytes());
    boolean renewalDue =
        pending
            && Math.abs(wallMillis - state.getPendingJoinWallMillis()) > JOIN_RETENTION_MILLIS / 2;
    if (objects.isDeleted() || (pending == wasPending && !renewalDue)) {
      return;
    }
    SnapshotState.Builder newState = state.toBuilder().clearPendingJoiners();
    if (pending) {
      newState.addPendingJoiners(joiner.bytes()).setPendingJoinWallMillis(wallMillis);
    }
    saveState(
        newState.addAllPendingJoiners(
            joiners.subList(0, Math.min(joiners.size(), MAX_PENDING_JOINER_COUNT - 1))));
  }

  boolean hasPendingJoin(long wallMillis) {
    return state.getPendingJoinersCount() > 0
        && Math.abs(wallMillis - state.getPendingJoinWallMillis()) < JOIN_RETENTION_MILLIS;
  }

  public boolean isInTransfer() {
    return objects.isRetained();
  }
}
