package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds missing records, which no checksum shows. The group's replica may commit meanwhile. */
final class StoredGroupCheck {
  private final Machine machine;
  private final GroupId groupId;
  private final GroupStore store;
  private final @Nullable ByteString initialDigest;
  private final Set<ByteString> chunkKeys = new HashSet<>();
  private long logItemCount;
  private @Nullable ByteString upgradedDigest;

  StoredGroupCheck(Machine machine, GroupId groupId, GroupStore store) {
    this.machine = machine;
    this.groupId = groupId;
    this.store = store;
    initialDigest = store.get(HostStorage.DIGEST_KEY);
  }

  /** Call for each stored key, in order. */
  void countRecord(ByteString key) {
    if (RecordType.CHUNK.matchesKey(key)) {
      chunkKeys.add(key);
    } else if (RecordType.LOG.matchesKey(key)) {
      logItemCount++;
    }
  }

  /** Returns whether a record is missing. False if the digest has changed during the scan. */
  boolean hasMissingRecord() {
    boolean complete;
    try {
      complete = initialDigest == null || isComplete(initialDigest);
    } catch (CorruptRecordException e) {
      complete = false;
    }
    return !complete && isDigestUnchanged();
  }

  /** Adds the snapshot's weight to a digest of an earlier release. The group must be locked. */
  void upgradeDigest() {
    if (upgradedDigest != null && isDigestUnchanged()) {
      SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
      changes.put(HostStorage.DIGEST_KEY, upgradedDigest);
      store.commitWithoutSync(changes);
    }
  }

  /** Valid after {@link #hasMissingRecord}. */
  boolean needsDigestUpgrade() {
    return upgradedDigest != null;
  }

  private boolean isDigestUnchanged() {
    return Objects.equals(initialDigest, store.get(HostStorage.DIGEST_KEY));
  }

  private boolean isComplete(ByteString storedDigest) {
    ReplicaState state = new ReplicaState(machine, groupId, new ReadOnlyStore(store), null);
    if (!state.hasFounding()) {
      return false;
    }
    // The erasure of a deleted group replaces its log and keeps its digest.
    if (state.getMembership().isDeleted()) {
      return true;
    }
    StoredSnapshot snapshot = state.getSnapshots().getCurrent();
    if (logItemCount + state.getLog().countErasedPositions() < state.getLog().getEnd()
        || (snapshot != null
            && !IntStream.range(0, snapshot.getObjects().getObjectCount())
                .mapToObj(snapshot.getObjects()::getKey)
                .allMatch(chunkKeys::contains))) {
      return false;
    }
    ByteString digest =
        HostStorage.createDigest(
            state.getAncestry().computeFrontierDigest(), state.getSnapshots().getCurrentWeight());
    if (!storedDigest.equals(digest)
        && storedDigest.equals(state.getAncestry().computeFrontierDigest())) {
      upgradedDigest = digest;
    }
    return storedDigest.equals(digest) || needsDigestUpgrade();
  }
}
