package app.dunhollow.db.replication.fetch;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.ErasedItem;
import app.dunhollow.db.replication.objects.ObjectSet;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.LogApplier;
import app.dunhollow.db.replication.state.ObjectLookup;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the entries and objects that failed their checksum from the connected peers. */
public final class RecordRepair {
  private static final Logger LOG = LoggerFactory.getLogger(RecordRepair.class);
  private static final long REQUEST_INTERVAL_MILLIS = 2_000;
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** A pending repair starts further dials, whose peers connect within this many attempts. */
  private static final int MIN_ATTEMPT_COUNT = 2;

  /** A writer that awaits a content key can neither get the record nor build a snapshot. */
  private static final long SLOW_REQUEST_INTERVAL_MILLIS = 60_000;

  /** Damage is often local, and each entry that is found later costs another round trip. */
  private static final int NEIGHBOR_CHECK_COUNT = 64;

  private final ReplicaState state;
  private final EventLoop loop;
  private final FetchScheduler fetchScheduler;

  /**
   * The set of each corrupt record, in key order: an entry is rebuilt from its predecessor. The
   * item of a snapshot has none, because no peer holds a copy.
   */
  private final SortedMap<ByteString, @Nullable ObjectSet> setsByKey = new TreeMap<>(Bytes.ORDER);

  private List<Channel> requestedPeers = List.of();
  private long nextRequestMillis;
  private int attemptCount;
  private long membershipVersion;

  public RecordRepair(ReplicaState state, EventLoop loop, FetchScheduler fetchScheduler) {
    this.state = state;
    this.loop = loop;
    this.fetchScheduler = fetchScheduler;
  }

  /** Schedules the repair of the record of {@code failure}, or rethrows it if there is none. */
  public void scheduleRepair(CorruptRecordException failure) {
    ByteString key = failure.getKey();
    if (RecordType.CHUNK.matchesKey(key)) {
      // A download that shares the object must fetch it: no peer may have the older snapshot any
      // more.
      state.getSnapshots().getAll().stream()
          .filter(snapshot -> !snapshot.getState().getComplete())
          .forEach(snapshot -> snapshot.getObjects().verifyObjects());
    }
    if (setsByKey.containsKey(key)) {
      return;
    }
    if (RecordType.LOG.matchesKey(key)) {
      long position = RecordType.readNumber(key);
      long endPosition = Math.min(state.getLog().getEnd(), position + NEIGHBOR_CHECK_COUNT);
      addLogItem(position);
      LongStream.rangeClosed(Math.max(1, position - NEIGHBOR_CHECK_COUNT), endPosition)
          .filter(
              neighbor ->
                  !isErased(neighbor)
                      && !state.getStore().isReadable(RecordType.LOG.createKey(neighbor)))
          .forEach(this::addLogItem);
    } else if (RecordType.CHUNK.matchesKey(key) || RecordType.COMMIT_PART.matchesKey(key)) {
      ObjectSet objects = ObjectLookup.findDamagedSet(state, key);
      if (objects != null) {
        setsByKey.put(key, objects);
      }
    } else if (!rewriteRecord(key)) {
      throw failure;
    }
    LOG.warn("{}, groupId={}; repairing it", failure.getMessage(), state.getGroupId());
    nextRequestMillis = loop.getNowMillis();
    attemptCount = 0;
  }

  public boolean isPending() {
    return !setsByKey.isEmpty();
  }

  /** Passes the records that no peer has supplied to {@code recovery}. */
  public void sendRequests(Supplier<List<Channel>> listPeers, Consumer<List<ByteString>> recovery) {
    if (setsByKey.keySet().removeIf(this::isObsolete)) {
      state.retryUnapplied();
      reviewSnapshots();
    }
    LogApplier applier = state.getApplier();
    if (applier != null) {
      applier.takeReadFailures().forEach(failure -> scheduleRepair(failure));
    }
    if (membershipVersion != state.getMembershipVersion() && attemptCount > MAX_ATTEMPT_COUNT) {
      attemptCount = MAX_ATTEMPT_COUNT;
      nextRequestMillis = loop.getNowMillis();
    }
    membershipVersion = state.getMembershipVersion();
    while (isPending() && !listPeers.get().isEmpty() && loop.pollDeadline(nextRequestMillis)) {
      nextRequestMillis =
          loop.getNowMillis()
              + (attemptCount < 4 * MAX_ATTEMPT_COUNT
                  ? REQUEST_INTERVAL_MILLIS
                  : SLOW_REQUEST_INTERVAL_MILLIS);
      List<ByteString> lostKeys = new ArrayList<>(setsByKey.keySet());
      // Only a writer can recover from its own rows, without discarding data.
      if (attemptCount >= MIN_ATTEMPT_COUNT
          && state.canBuildSnapshot()
          && !hasPossibleSource(listPeers.get())) {
        attemptCount = Math.max(attemptCount, MAX_ATTEMPT_COUNT);
      }
      if (++attemptCount <= MAX_ATTEMPT_COUNT) {
        lostKeys.removeIf(key -> setsByKey.get(key) != null);
      }
      try {
        recovery.accept(lostKeys);
      } catch (CorruptRecordException predecessorFailure) {
        scheduleRepair(predecessorFailure);
      }
      requestedPeers = listPeers.get();
      requestedPeers.forEach(this::requestRecords);
    }
  }

  /** Snapshots share objects, so a repair of one may have ended without a trace in another. */
  private void reviewSnapshots() {
    for (StoredSnapshot snapshot : state.getSnapshots().getAll()) {
      StoredObjects objects = snapshot.getObjects();
      if (snapshot.getState().getComplete()) {
        objects.recheckMissing();
        objects.listMissing().stream()
            .forEach(index -> setsByKey.putIfAbsent(objects.getKey(index), objects));
      }
    }
  }

  /** Returns false if each of {@code peers} has answered that it lacks every record. */
  private boolean hasPossibleSource(List<Channel> peers) {
    return !requestedPeers.containsAll(peers)
        || setsByKey.values().stream()
            .anyMatch(
                objects -> objects != null && fetchScheduler.hasPossibleSource(objects.getId()));
  }

  private void requestRecords(Channel channel) {
    for (ObjectSet objects : new LinkedHashSet<>(setsByKey.values())) {
      if (objects != null) {
        // The peer may have lacked the set, or its reply may have preceded that for an earlier
        // entry.
        fetchScheduler.cancelSource(channel, objects.getId(), ObjectPurpose.REPAIR);
        fetchScheduler.addSource(
            objects,
            channel,
            ObjectPurpose.REPAIR,
            0,
            /* urgent= */ true,
            new FetchScheduler.Listener() {});
      }
    }
  }

  private void addLogItem(long position) {
    ByteString key = RecordType.LOG.createKey(position);
    ByteString copyKey = RecordType.CONTROL.createKey(position);
    if (state.getStore().isReadable(copyKey)) {
      state.getStore().putBytes(key, state.getStore().getBytes(copyKey));
    }
    setsByKey.put(key, ObjectLookup.findDamagedSet(state, key));
  }

  /** A record can also become readable by itself, or be deleted with a superseded snapshot. */
  private boolean isObsolete(ByteString key) {
    ObjectSet objects = setsByKey.get(key);
    return state.getStore().isReadable(key)
        || (objects != null && objects.isDeleted())
        || (RecordType.LOG.matchesKey(key) && isErased(RecordType.readNumber(key)));
  }

  private boolean isErased(long position) {
    return state.getLog().findIntactItem(position) instanceof ErasedItem;
  }

  /** Returns false unless the record of {@code key} has a local copy or is dispensable. */
  private boolean rewriteRecord(ByteString key) {
    RecordStore store = state.getStore();
    if (RecordType.CONTROL.matchesKey(key)) {
      store.putBytes(key, store.getBytes(RecordType.LOG.createKey(RecordType.readNumber(key))));
    } else if (RecordType.ERASED_RANGES.matchesKey(key)) {
      store.putBytes(
          key, store.getBytes(RecordType.ERASED_RANGES.createKey(1 - RecordType.readNumber(key))));
    } else if (RecordType.DETACHED.matchesKey(key)
        || RecordType.PACKED_INDEX.matchesKey(key)
        || RecordType.CHECKPOINTS.matchesKey(key)
        || RecordType.PARTIAL_COMMIT.matchesKey(key)
        || RecordType.SPACE_PROBE.matchesKey(key)
        || RecordType.isExpendable(key)) {
      store.putBytes(key, ByteString.EMPTY);
    }
    return store.isReadable(key);
  }
}
