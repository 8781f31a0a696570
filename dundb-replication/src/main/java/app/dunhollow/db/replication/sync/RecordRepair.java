package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.RepairReply;
import app.dunhollow.db.replication.proto.RepairRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.LogApplier;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches log entries and snapshot chunks that failed their checksum from the connected peers. */
final class RecordRepair {
  private static final Logger LOG = LoggerFactory.getLogger(RecordRepair.class);
  private static final long REQUEST_INTERVAL_MILLIS = 2_000;
  private static final int MAX_CHUNK_ATTEMPT_COUNT = 5;

  /** Damage is often local, and each entry that is found later costs another round trip. */
  private static final int NEIGHBOR_CHECK_COUNT = 64;

  private final ReplicaState state;

  /**
   * The request for each corrupt record, in key order: an entry is rebuilt from its predecessor.
   */
  private final Map<ByteString, RepairRequest> requests = new TreeMap<>(Bytes.ORDER);

  private long nextRequestMillis;
  private int attemptCount;

  RecordRepair(ReplicaState state) {
    this.state = state;
  }

  /**
   * Schedules the repair of the record of {@code failure}, or rethrows it if no peer has a copy.
   */
  void scheduleRepair(CorruptRecordException failure, long nowMillis) {
    ByteString key = failure.getKey();
    if (requests.containsKey(key)) {
      return;
    }
    if (!addRequest(key)) {
      throw failure;
    }
    LOG.warn("{}, groupId={}; fetching it from a peer", failure.getMessage(), state.getGroupId());
    nextRequestMillis = nowMillis;
    attemptCount = 0;
    if (RecordType.LOG.matchesKey(key)) {
      long position = RecordType.readNumber(key);
      long endPosition = Math.min(state.getLog().getEnd(), position + NEIGHBOR_CHECK_COUNT);
      LongStream.rangeClosed(Math.max(1, position - NEIGHBOR_CHECK_COUNT), endPosition)
          .mapToObj(RecordType.LOG::createKey)
          .filter(neighbor -> !isReadable(neighbor))
          .forEach(this::addRequest);
    }
  }

  boolean isPending() {
    return !requests.isEmpty();
  }

  void sendRequests(SyncContext context) {
    if (requests.entrySet().removeIf(pending -> isObsolete(pending.getKey(), pending.getValue()))) {
      state.retryUnapplied();
    }
    LogApplier applier = state.getApplier();
    if (applier != null) {
      applier
          .takeReadFailures()
          .forEach(failure -> scheduleRepair(failure, context.getNowMillis()));
    }
    while (!requests.isEmpty() && !context.sessions.isEmpty() && context.isDue(nextRequestMillis)) {
      nextRequestMillis = context.getNowMillis() + REQUEST_INTERVAL_MILLIS;
      if (++attemptCount > MAX_CHUNK_ATTEMPT_COUNT) {
        deleteUnrepairedSnapshots(context);
      }
      for (Session session : context.sessions) {
        requests
            .values()
            .forEach(
                request ->
                    session
                        .getChannel()
                        .sendMessage(SyncMessage.newBuilder().setRepairRequest(request)));
      }
    }
  }

  /** Also answers a peer known only by its proof, whose admission may follow the corrupt entry. */
  void answerRequest(Session session, RepairRequest request) {
    if (!session.getChannel().getStream().isWritable()) {
      return;
    }
    ByteString content = null;
    try {
      content = findContent(request);
    } catch (CorruptRecordException e) {
      scheduleRepair(e, 0);
    }
    if (content != null) {
      session
          .getChannel()
          .sendMessage(
              SyncMessage.newBuilder()
                  .setRepairReply(
                      RepairReply.newBuilder().setRequest(request).setContent(content)));
    }
  }

  void handleReply(RepairReply reply) {
    RepairRequest request = reply.getRequest();
    for (Map.Entry<ByteString, RepairRequest> pending : requests.entrySet()) {
      if (pending.getValue().equals(request)) {
        try {
          replaceRecord(pending.getKey(), request, reply.getContent());
        } catch (CorruptRecordException predecessorFailure) {
          scheduleRepair(predecessorFailure, 0);
        }
        return;
      }
    }
  }

  /** Returns false if the record of {@code key} is of a kind that no peer can supply. */
  private boolean addRequest(ByteString key) {
    RepairRequest.Builder request = RepairRequest.newBuilder();
    EntryId id =
        RecordType.LOG.matchesKey(key)
            ? state.getAncestry().findEntryAt(RecordType.readNumber(key))
            : null;
    if (id != null) {
      ByteString copyKey = RecordType.CONTROL.createKey(RecordType.readNumber(key));
      if (isReadable(copyKey)) {
        state.getStore().putBytes(key, state.getStore().getBytes(copyKey));
      }
      request.setEntry(id.toMessage());
    } else if (RecordType.CHUNK.matchesKey(key)) {
      request
          .setSnapshotId(
              state.getSnapshots().getBySlot(RecordType.readNumber(key)).getManifest().getId())
          .setChunkIndex((int) RecordType.readNumber(key.substring(Long.BYTES)));
    } else {
      return false;
    }
    requests.put(key, request.build());
    return true;
  }

  /** A record can also become readable by itself, or be deleted with a superseded snapshot. */
  private boolean isObsolete(ByteString key, RepairRequest request) {
    return isReadable(key)
        || (!request.hasEntry() && state.getSnapshots().findById(request.getSnapshotId()) == null);
  }

  /** The log covers a complete snapshot that is not one of its items, so joins work without it. */
  private void deleteUnrepairedSnapshots(SyncContext context) {
    for (RepairRequest request : requests.values()) {
      StoredSnapshot snapshot = state.getSnapshots().findById(request.getSnapshotId());
      if (snapshot != null
          && snapshot.getState().getComplete()
          && !snapshot.getState().getInLog()
          && snapshot.getState().getReplacedSlotsCount() == 0) {
        List.copyOf(context.sessions).forEach(session -> session.getChannel().close());
        state.getSnapshots().deleteSnapshot(snapshot);
      }
    }
  }

  private boolean isReadable(ByteString key) {
    try {
      return state.getStore().findBytes(key) != null;
    } catch (CorruptRecordException e) {
      return false;
    }
  }

  private @Nullable ByteString findContent(RepairRequest request) {
    if (request.hasEntry()) {
      return state.getLog().findEntryBytes(EntryId.fromMessage(request.getEntry()));
    }
    StoredSnapshot snapshot = state.getSnapshots().findById(request.getSnapshotId());
    return snapshot != null
            && Integer.compareUnsigned(request.getChunkIndex(), snapshot.getStoredChunkCount()) < 0
        ? snapshot.readChunk(request.getChunkIndex())
        : null;
  }

  private void replaceRecord(ByteString key, RepairRequest request, ByteString content) {
    StoredSnapshot snapshot = state.getSnapshots().findById(request.getSnapshotId());
    if (request.hasEntry()) {
      Entry entry = Entry.parse(state.getGroupId(), content);
      RefusedInputException.checkInput(
          entry.getId().toMessage().equals(request.getEntry()), "Repaired entry has another id");
      state.getLog().replaceEntry(RecordType.readNumber(key), entry);
    } else if (snapshot != null) {
      snapshot.storeChunk(request.getChunkIndex(), content);
    }
  }
}
