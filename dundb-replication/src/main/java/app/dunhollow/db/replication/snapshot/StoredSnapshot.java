package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.SnapshotState;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;

/** A whole or partly received snapshot on this machine's disk. */
public final class StoredSnapshot {
  private final RecordStore store;
  private final long slot;
  private final Manifest manifest;
  private SnapshotState state;
  private int transferCount;

  StoredSnapshot(RecordStore store, long slot, Manifest manifest) {
    this.store = store;
    this.slot = slot;
    this.manifest = manifest;
    state = store.getMessageOrEmpty(RecordType.SNAPSHOT.createKey(slot), SnapshotState.parser());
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

  public int getStoredChunkCount() {
    return state.getStoredChunkCount();
  }

  /** Returns how many stored chunks wait for an early installation. */
  public int countUninstalledChunks() {
    return state.getPartlyInstalled() ? getStoredChunkCount() - state.getInstalledChunkCount() : 0;
  }

  public boolean hasAllChunks() {
    return getStoredChunkCount() == manifest.getChunkCount();
  }

  public ByteString readChunk(int index) {
    return store.getBytes(RecordType.CHUNK.createKey(slot, index));
  }

  /** Reads every chunk, so that a corrupt one is found before any row is installed. */
  public void verifyChunks() {
    IntStream.range(0, manifest.getChunkCount()).forEach(this::readChunk);
  }

  /** Returns whether every chunk is stored and matches its checksum. */
  public boolean isIntact() {
    return IntStream.range(0, manifest.getChunkCount())
        .allMatch(index -> store.isReadable(RecordType.CHUNK.createKey(slot, index)));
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

  /** Verifies and stores a chunk from a peer: the next one, or one that is already counted. */
  public void storeChunk(int index, ByteString ciphertext) {
    RefusedInputException.checkInput(
        index <= getStoredChunkCount() && manifest.matchesChunk(index, ciphertext),
        "Snapshot chunk is out of order or does not match its manifest");
    store.putBytes(RecordType.CHUNK.createKey(slot, index), ciphertext);
    saveState(state.toBuilder().setStoredChunkCount(Math.max(getStoredChunkCount(), index + 1)));
  }

  public void saveState(SnapshotState.Builder newState) {
    state = newState.build();
    store.putMessage(RecordType.SNAPSHOT.createKey(slot), state);
  }

  /** Protects the chunks from deletion until {@link #endTransfer}. */
  public void beginTransfer() {
    transferCount++;
  }

  public void endTransfer() {
    transferCount--;
  }

  public boolean isInTransfer() {
    return transferCount > 0;
  }
}
