package app.dunhollow.db.replication.objects;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.proto.ObjectReference;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.store.RecordStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The objects of one signed list, each in a record of its own. They can arrive in any order. */
public final class StoredObjects implements ObjectSet {
  /** An interrupted transfer loses at most one object. Format version 1 has larger ones. */
  public static final int MAX_OBJECT_BYTES = 64 * 1024;

  private final RecordStore store;
  private final ObjectSetId id;
  private final List<ObjectReference> references;
  private final IntFunction<ByteString> createKey;
  private final BitSet missing = new BitSet();

  /** The objects that may be stored, but have not been looked for. */
  private final BitSet unchecked = new BitSet();

  private Consumer<ByteString> storeListener = hash -> {};
  private int requestableCount = Integer.MAX_VALUE;

  private int userCount;
  private boolean deleted;

  /** The first {@code storedCount} objects are known to be stored. */
  public StoredObjects(
      RecordStore store,
      ObjectSetId id,
      List<ObjectReference> references,
      IntFunction<ByteString> createKey,
      int storedCount) {
    this.store = store;
    this.id = id;
    this.references = references;
    this.createKey = createKey;
    unchecked.set(Math.min(storedCount, references.size()), references.size());
  }

  /** {@code listener} gets the hash of each object that {@link #storeObject} stores. */
  public void setStoreListener(Consumer<ByteString> listener) {
    storeListener = listener;
  }

  /** Declares that the object at {@code index} is stored and intact. */
  public void markStored(int index) {
    unchecked.clear(index);
    missing.clear(index);
  }

  /** Lets only the first {@code count} objects be requested from peers. */
  public void limitRequests(int count) {
    requestableCount = count;
  }

  @Override
  public BitSet listRequestable() {
    return listMissing().get(0, requestableCount);
  }

  /** Returns the record key of the object at {@code index}. */
  public ByteString getKey(int index) {
    return createKey.apply(index);
  }

  public static ObjectReference describeObject(ByteString content) {
    return ObjectReference.newBuilder()
        .setHash(Hashes.computeHash("dundb/chunk/1", content))
        .setByteCount(content.size())
        .build();
  }

  /** Cuts {@code content} into pieces of at most {@link #MAX_OBJECT_BYTES}, without copying it. */
  public static List<ByteString> splitContent(ByteString content) {
    List<ByteString> pieces = new ArrayList<>();
    for (int offset = 0; offset < content.size(); offset += MAX_OBJECT_BYTES) {
      pieces.add(content.substring(offset, Math.min(content.size(), offset + MAX_OBJECT_BYTES)));
    }
    return pieces;
  }

  @Override
  public ObjectSetId getId() {
    return id;
  }

  @Override
  public int getObjectCount() {
    return references.size();
  }

  @Override
  public int getObjectBytes(int index) {
    return references.get(index).getByteCount();
  }

  @Override
  public BitSet listMissing() {
    for (int index = unchecked.nextSetBit(0); index >= 0; index = unchecked.nextSetBit(index)) {
      missing.set(index, !store.isReadable(createKey.apply(index)));
      unchecked.clear(index);
    }
    return (BitSet) missing.clone();
  }

  /** Returns the index of the first missing object, or the object count. */
  public int findFirstMissing() {
    int index = listMissing().nextSetBit(0);
    return index < 0 ? references.size() : index;
  }

  public long countStoredBytes() {
    BitSet stored = listMissing();
    stored.flip(0, references.size());
    return countBytes(stored);
  }

  @Override
  public ByteString readObject(int index) {
    return store.getBytes(createKey.apply(index));
  }

  @Override
  public void storeObject(int index, ByteString content) {
    checkInput(
        index >= 0
            && index < references.size()
            && references.get(index).equals(describeObject(content)),
        "Object does not match its signed hash: index=" + index);
    store.putBytes(createKey.apply(index), content);
    markStored(index);
    storeListener.accept(references.get(index).getHash());
  }

  /**
   * Reads every object, counts the corrupt ones as missing, and returns whether none is missing.
   */
  public boolean verifyObjects() {
    unchecked.set(0, references.size());
    return listMissing().isEmpty();
  }

  /** Looks for the missing objects again, which another set may have stored. */
  public void recheckMissing() {
    unchecked.or(missing);
  }

  /** Ends every transfer of this set, whose records the caller deletes or keeps for other sets. */
  public void markDeleted() {
    deleted = true;
  }

  public void deleteObjects() {
    markDeleted();
    IntStream.range(0, references.size()).mapToObj(createKey).forEach(store::deleteRecord);
  }

  @Override
  public boolean isDeleted() {
    return deleted;
  }

  @Override
  public Cancellable retain() {
    userCount++;
    return Cancellable.forAction(() -> userCount--);
  }

  public boolean isRetained() {
    return userCount > 0;
  }
}
