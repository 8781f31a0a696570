package app.dunhollow.db.replication.state;

import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.objects.CommitParts;
import app.dunhollow.db.replication.objects.LoggedEntry;
import app.dunhollow.db.replication.objects.ObjectSet;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the {@link ObjectSet}s among the snapshots and the log of a replica. */
public final class ObjectLookup {
  private ObjectLookup() {}

  public static @Nullable ObjectSet findById(ReplicaState state, ObjectSetId id) {
    if (id.hasSnapshotId()) {
      return getObjects(state.getSnapshots().findById(id.getSnapshotId()));
    }
    EntryId entryId = EntryId.fromMessage(id.hasEntry() ? id.getEntry() : id.getSplitCommit());
    long position = state.getAncestry().findPosition(entryId);
    return id.hasEntry() && position > 0
        ? new LoggedEntry(state.getGroupId(), state.getLog(), entryId, position)
        : findParts(state, position);
  }

  /** Returns the set to which the corrupt record {@code key} belongs, and which then lacks it. */
  public static @Nullable ObjectSet findDamagedSet(ReplicaState state, ByteString key) {
    if (RecordType.LOG.matchesKey(key)) {
      long position = RecordType.readNumber(key);
      EntryId id = state.getAncestry().findEntryAt(position);
      return id == null ? null : new LoggedEntry(state.getGroupId(), state.getLog(), id, position);
    }
    StoredObjects objects =
        RecordType.CHUNK.matchesKey(key)
            ? getObjects(state.getSnapshots().findByChunkKey(key))
            : findParts(state, findLogPosition(state, key));
    return objects == null || objects.verifyObjects() ? null : objects;
  }

  /** Returns the position of the log item or commit part with the record {@code key}, or 0. */
  public static long findLogPosition(ReplicaState state, ByteString key) {
    if (RecordType.LOG.matchesKey(key)) {
      return RecordType.readNumber(key);
    }
    for (long position = state.getLog().getEnd(); position > 0; position--) {
      LogItem item = state.getLog().findIntactItem(position);
      if (item != null && item.getHash().equals(CommitParts.readEntryHash(key))) {
        return position;
      }
    }
    return 0;
  }

  public static List<StoredObjects> listPartialDownloads(ReplicaState state) {
    List<StoredObjects> downloads = state.getParts().listPartialDownloads();
    StoredSnapshot snapshot = state.getSnapshots().getPartial();
    if (snapshot != null) {
      downloads.add(snapshot.getObjects());
    }
    return downloads;
  }

  /** No peer offers a commit again once a snapshot covers it, and it may hold deleted values. */
  public static void deleteCoveredDownloads(ReplicaState state) {
    state
        .getParts()
        .deleteDownloads(
            id ->
                state.getAncestry().mayContainEntry(id)
                    && findParts(state, state.getAncestry().findPosition(id)) == null);
  }

  /** Returns the size that the partial downloads will have. It does not read the store. */
  public static long countPartialBytes(ReplicaState state) {
    return listPartialDownloads(state).stream()
        .flatMapToLong(
            objects ->
                IntStream.range(0, objects.getObjectCount()).mapToLong(objects::getObjectBytes))
        .sum();
  }

  private static @Nullable StoredObjects getObjects(@Nullable StoredSnapshot snapshot) {
    return snapshot == null ? null : snapshot.getObjects();
  }

  private static @Nullable StoredObjects findParts(ReplicaState state, long position) {
    EntryItem item = state.getLog().findIntactEntry(position);
    return item == null || item.getPartBytes() == 0
        ? null
        : state.getParts().getParts(item.parseEntry(state.getGroupId()));
  }
}
