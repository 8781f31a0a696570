package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.JoinAccepted;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.ObjectReply;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.EntryBatches;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.OwnAddresses;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a host sends to a small group's joiner that holds nothing, computed from the
 * store alone. It equals what a {@link Donor} and its session send. See docs/hosts.md.
 */
public final class JoinStream {
  /** A larger join needs flow control, and can gain from the packing of its control records. */
  private static final long MAX_LOG_BYTES = 128 * 1024;

  private final EntryLog log;
  private final JoinAccepted.Builder accepted = JoinAccepted.newBuilder();
  private final List<EntryId> snapshotTips = new ArrayList<>(0);
  private final List<SyncMessage.Builder> messages = new ArrayList<>();
  private Batch.Builder lastBatch = Batch.newBuilder();
  private int lastBatchBytes;

  /** Added to the size of the log's entries, it gives the size of the join. */
  private long snapshotExtraBytes;

  private JoinStream(EntryLog log) {
    this.log = log;
  }

  /**
   * Reads the stream up to the end of {@code log}. Returns null if it needs the engine, which
   * includes every item for which {@code isSendable} does not hold, unless the snapshot covers it.
   */
  public static @Nullable JoinStream readStream(
      GroupId groupId,
      RecordStore store,
      EntryLog log,
      List<KeyShares> keyShares,
      Predicate<LogItem> isSendable) {
    SnapshotStore snapshots = new SnapshotStore(groupId, store, /* isHost= */ true);
    StoredSnapshot snapshot = snapshots.getCurrent();
    long coveredBytes = snapshot == null ? 0 : snapshot.getState().getCoveredCommitBytes();
    if (log.getControlBytes() + log.getCommitBytes() - coveredBytes >= MAX_LOG_BYTES
        || (snapshot != null
            && snapshot.getManifest().getByteCount() >= SharedLinks.MIN_SNAPSHOT_BYTES)) {
      return null;
    }
    JoinStream stream = new JoinStream(log);
    stream.accepted.setFounding(
        store.getMessage(RecordType.GATE.createKey(), GateRecord.parser()).getFounding());
    Coverage coverage = new Coverage(log.getAncestry());
    if (snapshot == null) {
      stream.snapshotExtraBytes = snapshots.countLogItemBytes();
    } else {
      stream.snapshotExtraBytes = snapshot.getManifest().getByteCount() - coveredBytes;
      stream.addSnapshot(snapshot, keyShares, coverage);
    }
    return stream.tryAddEntries(coverage, isSendable) ? stream : null;
  }

  /** Parses the addresses of {@code request}, or returns null if a donor would refuse them. */
  public static @Nullable List<Address> findAddresses(JoinRequest request) {
    try {
      return request.getAddressesCount() <= OwnAddresses.MAX_ADDRESSES
          ? EndpointMessages.parseAddresses(request.getAddressesList())
          : null;
    } catch (RefusedInputException e) {
      return null;
    }
  }

  /**
   * Returns all messages, once {@code admission} has become the log's last entry. The last message
   * is a batch that ends the log.
   */
  public List<SyncMessage.Builder> finishStream(Entry admission, long fleetMillis) {
    Set<EntryId> target = new LinkedHashSet<>(log.getAncestry().getTipsAfter(0));
    snapshotTips.forEach(target::remove);
    accepted
        .addAllTarget(EntryId.toMessages(target))
        .setEstimatedBytes(log.getControlBytes() + log.getCommitBytes() + snapshotExtraBytes)
        .setFleetMillis(fleetMillis);
    messages.add(0, SyncMessage.newBuilder().setJoinAccepted(accepted));
    lastBatch
        .addEntries(admission.toByteString())
        .setPosition(log.getPrefix())
        .setConfirmationRequested(true);
    messages.add(SyncMessage.newBuilder().setBatch(lastBatch));
    return messages;
  }

  private void addSnapshot(StoredSnapshot snapshot, List<KeyShares> keyShares, Coverage coverage) {
    Manifest manifest = snapshot.getManifest();
    accepted.setSnapshotId(manifest.getId());
    snapshotTips.addAll(manifest.getFrontier());
    snapshotTips.forEach(coverage::addEntry);
    List<EntryItem> controls = log.readControlItems();
    controls.removeIf(item -> !coverage.containsItem(item));
    for (List<ByteString> entries : EntryBatches.splitEntries(controls)) {
      messages.add(
          SyncMessage.newBuilder()
              .setBatch(
                  Batch.newBuilder()
                      .addAllStagedEntries(entries)
                      .setPosition(LogPosition.getDefaultInstance())
                      .setMore(true)));
    }
    StoredObjects objects = snapshot.getObjects();
    messages.add(
        SyncMessage.newBuilder()
            .setSnapshotOffer(
                SnapshotOffer.newBuilder()
                    .setManifest(manifest.toMessage())
                    .addAllKeyShares(keyShares)
                    .setPushedCount(objects.getObjectCount())));
    for (int index = 0; index < objects.getObjectCount(); index++) {
      messages.add(
          SyncMessage.newBuilder()
              .setObjectReply(
                  ObjectReply.newBuilder()
                      .setSet(objects.getId())
                      .setIndex(index)
                      .setContent(objects.readObject(index))));
    }
  }

  private boolean tryAddEntries(Coverage coverage, Predicate<LogItem> isSendable) {
    long position = coverage.extendPrefix(0, log.getEnd());
    long readBytes = 0;
    while (position < log.getEnd()) {
      for (LogItem item : log.readItems(position + 1, EntryBatches.MAX_BYTES)) {
        position++;
        // A snapshot can omit an early commit, and then most of what follows is read in vain.
        readBytes += item.getRecordBytes();
        if (!coverage.containsItem(item)) {
          if (!isSendable.test(item)) {
            return false;
          }
          addEntry((EntryItem) item);
        }
      }
      if (readBytes > 2 * MAX_LOG_BYTES) {
        return false;
      }
    }
    return true;
  }

  private void addEntry(EntryItem item) {
    lastBatch.addEntries(item.getEntry());
    lastBatchBytes += item.getEntry().size();
    if (lastBatchBytes >= EntryBatches.MAX_BYTES) {
      lastBatch.setPosition(log.getPrefix(item.getPosition())).setMore(true);
      messages.add(SyncMessage.newBuilder().setBatch(lastBatch));
      lastBatch = Batch.newBuilder();
      lastBatchBytes = 0;
    }
  }
}
