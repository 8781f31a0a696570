package app.dunhollow.db.replication.sync;

import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.RepairReply;
import app.dunhollow.db.replication.proto.RepairRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.GroupState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches log entries and snapshot chunks that failed their checksum from the connected peers. */
final class RecordRepair {
  private static final Logger LOG = LoggerFactory.getLogger(RecordRepair.class);
  private static final long REQUEST_INTERVAL_MILLIS = 2_000;

  private final GroupState state;

  /** The key of each corrupt record, and the request that identifies its content. */
  private final Map<ByteString, RepairRequest> requests = new LinkedHashMap<>();

  private long nextRequestMillis;

  RecordRepair(GroupState state) {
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
    RepairRequest.Builder request = RepairRequest.newBuilder();
    EntryId id =
        RecordType.LOG.matchesKey(key)
            ? state.getAncestry().findEntryAt(RecordType.readNumber(key))
            : null;
    if (id != null) {
      request.setEntry(id.toMessage());
    } else if (RecordType.CHUNK.matchesKey(key)) {
      request
          .setSnapshotId(
              state.getSnapshots().getBySlot(RecordType.readNumber(key)).getManifest().getId())
          .setChunkIndex((int) RecordType.readNumber(key.substring(Long.BYTES)));
    } else {
      throw failure;
    }
    LOG.warn("{}, groupId={}; fetching it from a peer", failure.getMessage(), state.getGroupId());
    requests.put(key, request.build());
    nextRequestMillis = nowMillis;
  }

  boolean isPending() {
    return !requests.isEmpty();
  }

  void sendRequests(SyncContext context) {
    while (!requests.isEmpty() && !context.sessions.isEmpty() && context.isDue(nextRequestMillis)) {
      nextRequestMillis = context.getNowMillis() + REQUEST_INTERVAL_MILLIS;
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

  void answerRequest(Session session, RepairRequest request) {
    if (!session.isTrusted() || !session.getChannel().getStream().isWritable()) {
      return;
    }
    StoredSnapshot snapshot = state.getSnapshots().findById(request.getSnapshotId());
    ByteString content = null;
    if (request.hasEntry()) {
      content = state.getLog().findEntryBytes(EntryId.fromMessage(request.getEntry()));
    } else if (snapshot != null
        && Integer.compareUnsigned(request.getChunkIndex(), snapshot.getStoredChunkCount()) < 0) {
      content = snapshot.readChunk(request.getChunkIndex());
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
        replaceRecord(pending.getKey(), request, reply.getContent());
        requests.remove(pending.getKey());
        return;
      }
    }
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
