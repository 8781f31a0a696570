package app.dunhollow.db.replication.fetch;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.objects.ObjectSet;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectReply;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.store.CorruptRecordException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the objects that one peer has requested or has been offered. A request stands until it is
 * served or cancelled, so an object that this machine lacks follows as soon as it has arrived here.
 */
public final class ObjectServer {
  private static final int MAX_TRANSFER_COUNT = 1_024;

  /** At 20 Mbit/s, this leaves between two polls of a congested link. */
  private static final long SHORT_QUEUE_BYTES = 128 * 1024;

  private record TransferKey(ObjectSetId id, ObjectPurpose purpose) {}

  private static final class Transfer {
    final ObjectSet objects;
    final Cancellable retention;
    final BitSet requested = new BitSet();
    final BitSet reportedUnavailable = new BitSet();

    Transfer(ObjectSet objects) {
      this.objects = objects;
      retention = objects.retain();
    }
  }

  private final Channel peer;
  private final Function<ObjectSetId, @Nullable ObjectSet> findObjects;
  private final Consumer<CorruptRecordException> onCorruption;
  private final Map<TransferKey, Transfer> transfers = new LinkedHashMap<>(0);

  private long sentObjectCount;
  private boolean paused;
  private boolean keepsQueueShort;

  /** How much the present {@link #sendObjects} may still add to the stream. */
  private long allowanceBytes;

  public ObjectServer(
      Channel peer,
      Function<ObjectSetId, @Nullable ObjectSet> findObjects,
      Consumer<CorruptRecordException> onCorruption) {
    this.peer = peer;
    this.findObjects = findObjects;
    this.onCorruption = onCorruption;
  }

  /**
   * Keeps {@code objects} until the peer has finished, and sends the last {@code pushedCount}
   * unasked.
   */
  public void offerObjects(ObjectSet objects, ObjectPurpose purpose, int pushedCount) {
    BitSet pushed = new BitSet();
    pushed.set(objects.getObjectCount() - pushedCount, objects.getObjectCount());
    offerObjects(objects, purpose, pushed);
  }

  /** Like the other form, for any {@code pushed} objects. */
  void offerObjects(ObjectSet objects, ObjectPurpose purpose, BitSet pushed) {
    transfers
        .computeIfAbsent(new TransferKey(objects.getId(), purpose), key -> new Transfer(objects))
        .requested
        .or(pushed);
  }

  /** While paused, requests stand, but no object is sent. */
  public void setPaused(boolean newPaused) {
    paused = newPaused;
  }

  public boolean isPaused() {
    return paused;
  }

  /**
   * With {@code shortQueue}, adds objects only to an empty queue, so that other messages wait
   * behind few. No event reports that the queue has drained, so the caller polls.
   */
  public void setShortQueue(boolean shortQueue) {
    keepsQueueShort = shortQueue;
  }

  /** Returns whether the server is paused or keeps its queue short. */
  public boolean needsPolls() {
    return paused || keepsQueueShort;
  }

  /** Returns whether an object is requested or pushed, and has not been sent. */
  public boolean hasRequestedObjects() {
    return transfers.values().stream().anyMatch(transfer -> !transfer.requested.isEmpty());
  }

  public boolean hasAnyTransfer() {
    return !transfers.isEmpty();
  }

  /** Returns whether the peer has yet to finish a transfer for {@code purpose}. */
  public boolean hasTransfer(ObjectPurpose purpose) {
    return !transfers.isEmpty()
        && transfers.keySet().stream().anyMatch(key -> key.purpose() == purpose);
  }

  public void handleRequest(ObjectRequest request) {
    TransferKey key = new TransferKey(request.getSet(), request.getPurpose());
    if (request.getFinished()) {
      removeTransfer(key);
      return;
    }
    Transfer transfer = transfers.get(key);
    if (transfer == null) {
      ObjectSet objects =
          transfers.size() < MAX_TRANSFER_COUNT ? findObjects.apply(key.id()) : null;
      if (objects == null) {
        sendReply(key, ObjectReply.newBuilder().setUnknownSet(true));
        return;
      }
      transfer = new Transfer(objects);
      transfers.put(key, transfer);
    }
    int objectCount = transfer.objects.getObjectCount();
    transfer.requested.or(Bitmaps.decode(request.getAdded(), objectCount));
    transfer.requested.andNot(Bitmaps.decode(request.getCancelled(), objectCount));
  }

  /**
   * Sends objects, by priority and up to that of {@code lastPurpose}, while the stream is writable.
   */
  public void sendObjects(ObjectPurpose lastPurpose) {
    if (!transfers.isEmpty() && !paused) {
      allowanceBytes =
          !keepsQueueShort
              ? Long.MAX_VALUE
              : peer.getStream().hasUnsentData() ? 0 : SHORT_QUEUE_BYTES;
      List<TransferKey> keys = new ArrayList<>(transfers.keySet());
      keys.removeIf(key -> key.purpose().compareTo(lastPurpose) > 0);
      keys.sort(Comparator.comparing(TransferKey::purpose));
      keys.forEach(this::sendTransfer);
    }
  }

  public void cancelTransfers(ObjectPurpose purpose) {
    List.copyOf(transfers.keySet()).stream()
        .filter(key -> key.purpose() == purpose)
        .forEach(this::removeTransfer);
  }

  public long getSentObjectCount() {
    return sentObjectCount;
  }

  public void close() {
    List.copyOf(transfers.keySet()).forEach(this::removeTransfer);
  }

  private void sendTransfer(TransferKey key) {
    Transfer transfer = requireNonNull(transfers.get(key));
    if (transfer.requested.isEmpty() || !isWritable(key)) {
      return;
    }
    if (transfer.objects.isDeleted()) {
      removeTransfer(key);
      sendReply(key, ObjectReply.newBuilder().setUnknownSet(true));
      return;
    }
    BitSet unavailable = transfer.objects.listMissing();
    BitSet available = Bitmaps.subtract(transfer.requested, unavailable);
    for (int index = available.nextSetBit(0);
        index >= 0 && isWritable(key);
        index = available.nextSetBit(index + 1)) {
      try {
        sendReply(
            key,
            ObjectReply.newBuilder()
                .setIndex(index)
                .setContent(transfer.objects.readObject(index)));
        transfer.requested.clear(index);
        sentObjectCount++;
        allowanceBytes -= transfer.objects.getObjectBytes(index);
      } catch (CorruptRecordException e) {
        unavailable.set(index);
        onCorruption.accept(e);
      }
    }
    unavailable.and(transfer.requested);
    unavailable.andNot(transfer.reportedUnavailable);
    if (!unavailable.isEmpty()) {
      transfer.reportedUnavailable.or(unavailable);
      sendReply(key, ObjectReply.newBuilder().setUnavailable(Bitmaps.encode(unavailable)));
    }
  }

  /** New entries queue behind an object, and nothing waits as urgently for an optional snapshot. */
  private boolean isWritable(TransferKey key) {
    if (allowanceBytes <= 0) {
      return false;
    }
    return key.purpose() == ObjectPurpose.OPTIONAL_SNAPSHOT
        ? peer.getStream().isWritableAtLowPriority()
        : peer.getStream().isWritable();
  }

  private void sendReply(TransferKey key, ObjectReply.Builder reply) {
    peer.sendMessage(SyncMessage.newBuilder().setObjectReply(reply.setSet(key.id())));
  }

  private void removeTransfer(TransferKey key) {
    Transfer transfer = transfers.remove(key);
    if (transfer != null) {
      transfer.retention.cancel();
    }
  }
}
