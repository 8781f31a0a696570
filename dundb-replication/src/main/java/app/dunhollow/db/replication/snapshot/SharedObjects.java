package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.SnapshotRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The objects of reusable snapshots, each stored once under its hash. An object stays while a
 * snapshot or the running build names it.
 *
 * <p>The keys are those of slot 0, which on a host has the record of an unfinished build. So
 * 42a1f311 deletes them all when a host returns to that release, and asks a writer for a snapshot.
 */
final class SharedObjects {
  static final long SLOT = 0;

  private static final ByteString PREFIX = RecordType.CHUNK.createKey(SLOT);

  private final RecordStore store;
  private final Collection<StoredSnapshot> snapshots;
  private final Set<ByteString> draftHashes = new LinkedHashSet<>(0);

  /** {@code snapshots} is a view of all that this machine stores. */
  SharedObjects(RecordStore store, Collection<StoredSnapshot> snapshots) {
    this.store = store;
    this.snapshots = snapshots;
  }

  static ByteString createKey(ByteString hash) {
    return PREFIX.concat(hash);
  }

  /** Returns the hash in the key of a shared object, or null for any other key. */
  static @Nullable ByteString readHash(ByteString key) {
    return key.startsWith(PREFIX) ? key.substring(PREFIX.size()) : null;
  }

  /** Call in the commit of the first object. */
  void reserveSlot() {
    store.putMessage(RecordType.MANIFEST.createKey(SLOT), SnapshotRecord.getDefaultInstance());
  }

  /** Tells each snapshot that names {@code hash} that its object is now intact. */
  void recordStored(ByteString hash) {
    for (StoredSnapshot snapshot : snapshots) {
      int index = snapshot.findSharedObject(hash);
      if (index >= 0) {
        snapshot.getObjects().markStored(index);
      }
    }
  }

  /** Keeps the objects of the running build's base until {@link #releaseDraft}. */
  void retainForDraft(Manifest base) {
    base.getObjects().forEach(object -> draftHashes.add(object.getHash()));
  }

  void storeForDraft(ByteString content) {
    ByteString hash = StoredObjects.describeObject(content).getHash();
    draftHashes.add(hash);
    store.putBytes(createKey(hash), content);
    recordStored(hash);
  }

  void releaseDraft() {
    List<ByteString> hashes = new ArrayList<>(draftHashes);
    draftHashes.clear();
    hashes.forEach(this::deleteIfUnused);
  }

  /** Deletes the objects of {@code manifest} that nothing else names. */
  void releaseObjects(Manifest manifest) {
    manifest.getObjects().forEach(object -> deleteIfUnused(object.getHash()));
  }

  /** Reads all objects to find those that nothing names, as after a crash during a build. */
  void deleteAllUnused() {
    store.deleteMatching(
        PREFIX, RecordType.CHUNK.createKey(SLOT + 1), key -> !isUsed(key.substring(PREFIX.size())));
  }

  private void deleteIfUnused(ByteString hash) {
    if (!isUsed(hash)) {
      store.deleteRecord(createKey(hash));
    }
  }

  private boolean isUsed(ByteString hash) {
    return draftHashes.contains(hash)
        || snapshots.stream().anyMatch(snapshot -> snapshot.findSharedObject(hash) >= 0);
  }
}
