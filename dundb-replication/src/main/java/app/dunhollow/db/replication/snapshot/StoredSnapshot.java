package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.ErasedItem;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.SnapshotState;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A whole or partly received snapshot on this machine's disk. */
public final class StoredSnapshot {
  private static final long JOIN_RETENTION_MILLIS = 48 * 3_600_000L;
  private static final int MAX_PENDING_JOINER_COUNT = 16;

  private final RecordStore store;
  private final long slot;
  private final Manifest manifest;
  private SnapshotState state;
  private final StoredObjects objects;

  /** Whether the objects are {@link SharedObjects}, instead of records of this slot. */
  private boolean shared;

  private Runnable logItemListener = () -> {};
  private boolean suspected;
  private ByteString baseId = ByteString.EMPTY;
  private BitSet objectsOutsideBase = new BitSet();

  /** The content key, while a download waits for the start of a reproduction. */
  private @Nullable SymmetricKey reproductionKey;

  private boolean reproductionRequested;

  StoredSnapshot(RecordStore store, long slot, Manifest manifest, boolean shared) {
    this.store = store;
    this.slot = slot;
    this.manifest = manifest;
    this.shared = shared;
    state = store.getMessageOrEmpty(RecordType.SNAPSHOT.createKey(slot), SnapshotState.parser());
    objects =
        new StoredObjects(
            store,
            manifest.getSetId(),
            manifest.getObjects(),
            index ->
                this.shared
                    ? SharedObjects.createKey(manifest.getObjects().get(index).getHash())
                    : createSlotKey(index),
            manifest.getFirstObjectIndex(
                Math.min(state.getStoredChunkCount(), manifest.getChunkCount())));
  }

  private ByteString createSlotKey(int objectIndex) {
    int chunkIndex = manifest.findChunkIndex(objectIndex);
    return createKey(slot, chunkIndex, objectIndex - manifest.getFirstObjectIndex(chunkIndex));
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

  /**
   * Reads the header, and returns the means to decrypt all chunks under the content {@code key}.
   */
  public SnapshotCipher openCipher(SymmetricKey key) {
    return new SnapshotCipher(manifest, key, readChunk(0));
  }

  /** Reads and decrypts the chunks one at a time, header first. */
  public Iterator<ByteString> readPlaintext(SymmetricKey key) {
    return listPlaintext(key).iterator();
  }

  /** Returns a view of the chunks, header first, which reads and decrypts one at each access. */
  public List<ByteString> listPlaintext(SymmetricKey key) {
    SnapshotCipher cipher = openCipher(key);
    return new AbstractList<>() {
      @Override
      public ByteString get(int index) {
        return index == 0 ? cipher.getHeader() : cipher.decryptChunk(index, readChunk(index));
      }

      @Override
      public int size() {
        return manifest.getChunkCount();
      }
    };
  }

  /** Reads every chunk, so that a corrupt one is found before any row is installed. */
  public void verifyChunks() {
    IntStream.range(0, manifest.getChunkCount()).forEach(this::readChunk);
  }

  /** Returns whether every chunk is stored and matches its checksum. */
  public boolean isIntact() {
    return objects.verifyObjects();
  }

  /** Returns whether this snapshot stands for the erased items of the log. */
  public boolean isCheckpoint() {
    return state.getInLog() && state.getReplacedSlotsList().contains(ErasedItem.SLOT);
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
    if (state.getInLog() && shared) {
      logItemListener.run();
    }
  }

  /** Records whether {@code joiner} may resume a transfer of this snapshot. */
  public void setJoinPending(MachineId joiner, boolean pending, long wallMillis) {
    List<ByteString> joiners = new ArrayList<>(state.getPendingJoinersList());
    // A full list stands for every joiner, because each pass would otherwise replace an element.
    boolean wasPending =
        joiners.remove(joiner.bytes()) || (pending && joiners.size() >= MAX_PENDING_JOINER_COUNT);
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

  /** Returns whether a device has reported it as invalid since this group was loaded. */
  public boolean isSuspected() {
    return suspected;
  }

  /** Returns the objects that a peer lacks if it has the snapshot {@code id}, as far as known. */
  public BitSet listObjectsOutside(ByteString id) {
    return !id.isEmpty() && id.equals(baseId) ? (BitSet) objectsOutsideBase.clone() : new BitSet();
  }

  /**
   * Holds back the download of all but the header, until this device has reproduced the chunks that
   * its own rows yield. Only the first call has an effect.
   */
  public void requestReproduction(SymmetricKey key) {
    if (!reproductionRequested) {
      reproductionRequested = true;
      reproductionKey = key;
      objects.limitRequests(manifest.getFirstObjectIndex(1));
    }
  }

  /** Returns the key of {@link #requestReproduction} once, when the header is stored; else null. */
  public @Nullable SymmetricKey takeReproductionKey() {
    SymmetricKey key = reproductionKey;
    if (key == null || getStoredChunkCount() == 0) {
      return null;
    }
    reproductionKey = null;
    return key;
  }

  public void endReproduction() {
    objects.limitRequests(Integer.MAX_VALUE);
  }

  void markSuspected() {
    suspected = true;
  }

  void recordBase(Manifest base) {
    baseId = base.getId();
    objectsOutsideBase = manifest.findObjectsOutside(base);
  }

  boolean isShared() {
    return shared;
  }

  /** Returns the index of the shared object with {@code hash}, or -1. */
  int findSharedObject(ByteString hash) {
    return shared ? manifest.findObjectIndex(hash) : -1;
  }

  /** {@code listener} runs when a snapshot with shared objects becomes a log item. */
  void setLogItemListener(Runnable listener) {
    logItemListener = listener;
  }

  /** Copies the intact shared objects to records of this slot. */
  void unshareObjects() {
    for (int index = 0; index < objects.getObjectCount(); index++) {
      if (store.isReadable(objects.getKey(index))) {
        store.putBytes(createSlotKey(index), objects.readObject(index));
      }
    }
    shared = false;
  }
}
