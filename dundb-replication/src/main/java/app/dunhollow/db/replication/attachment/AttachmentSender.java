package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.proto.AttachmentHashes;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.proto.AttachmentOffer;
import app.dunhollow.db.replication.proto.AttachmentOffers;
import app.dunhollow.db.replication.proto.AttachmentReceipt;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Offers attachments to one peer, and sends the segments that it lacks, the shortest remainder
 * first. It has a stream only while an offer is open. Confined to the attachment executor.
 */
public final class AttachmentSender implements AttachmentChannel.Handler {
  /** Gets the final receipt of an offer, and the entry as it was offered. */
  public interface Callback {
    void handleReceipt(AttachmentEntry offered, AttachmentReceipt receipt);
  }

  /** Follows the uploads of a sender. */
  public interface Observer {
    Observer NONE = new Observer() {};

    /** The peer needs content. The observer may close the sender instead. */
    default void onUploadStarting(AttachmentId id) {}

    /** The peer has {@code byteCount} bytes of the plaintext's size, or they are on their way. */
    default void onProgress(AttachmentId id, long byteCount) {}
  }

  private static final class Offer {
    final AttachmentEntry entry;
    final List<Callback> callbacks;
    BitSet unsent = new BitSet();
    int unsentCount;
    boolean needsHashes;
    @Nullable CiphertextSource source;

    Offer(AttachmentEntry entry, List<Callback> callbacks) {
      this.entry = entry;
      this.callbacks = callbacks;
    }

    void closeSource() {
      if (source != null) {
        source.close();
        source = null;
      }
    }
  }

  private final AttachmentContext context;
  private final Endpoint peer;
  private final Observer observer;
  private final Map<AttachmentId, List<Callback>> queuedOffers = new LinkedHashMap<>();
  private final Map<AttachmentId, Offer> openOffers = new LinkedHashMap<>();
  private @Nullable AttachmentChannel channel;
  private boolean flushQueued;
  private boolean withholdsContent;

  public AttachmentSender(AttachmentContext context, Endpoint peer, Observer observer) {
    this.context = context;
    this.peer = peer;
    this.observer = observer;
  }

  /** Makes the offers only ask for their outcomes. */
  void withholdContent() {
    withholdsContent = true;
  }

  public Endpoint getPeer() {
    return peer;
  }

  /** Returns whether the stream is connected, and not suspected. */
  public boolean isReachable() {
    return channel != null && channel.isReachable();
  }

  public boolean isIdle() {
    return queuedOffers.isEmpty() && openOffers.isEmpty();
  }

  /**
   * Offers the entry of {@code id} as it is at that time, which is after an open offer of it has
   * ended. A failure of the stream ends every offer with {@link Outcome#UNCONFIRMED}.
   */
  public void offerEntry(AttachmentId id, Callback callback) {
    queuedOffers.computeIfAbsent(id, unused -> new ArrayList<>(1)).add(callback);
    queueFlush();
  }

  /** Ends the stream, and calls no further callback. */
  public void close() {
    if (channel != null) {
      channel.close();
      channel = null;
    }
    openOffers.values().forEach(Offer::closeSource);
    openOffers.clear();
    queuedOffers.clear();
  }

  @Override
  public void handleMessage(AttachmentMessage message) {
    AttachmentChannel present = requireNonNull(channel);
    for (AttachmentReceipt receipt : message.getReceipts().getReceiptsList()) {
      if (receipt.getId().isEmpty()) {
        failOffers(
            receipt.getOutcome() == Outcome.REFUSED ? Outcome.REFUSED : Outcome.UNCONFIRMED,
            receipt.getDetail());
        return;
      }
      Offer offer = openOffers.get(new AttachmentId(receipt.getId()));
      if (offer != null && receipt.getOutcome() == Outcome.NEEDED) {
        offer.unsent =
            BitSet.valueOf(receipt.getMissingSegments().toByteArray())
                .get(0, offer.entry.id().getSegmentCount());
        offer.unsentCount = offer.unsent.cardinality();
        offer.needsHashes = true;
        observer.onUploadStarting(offer.entry.id());
      } else if (offer != null) {
        openOffers.remove(offer.entry.id());
        offer.closeSource();
        offer.callbacks.forEach(callback -> callback.handleReceipt(offer.entry, receipt));
      }
      if (present.isClosed()) {
        return;
      }
    }
    queueFlush();
    handleWritable();
  }

  @Override
  public void handleWritable() {
    AttachmentChannel present = requireNonNull(channel);
    for (int count = 0; count < FetchServer.SEGMENTS_PER_TASK; count++) {
      Offer next = null;
      for (Offer offer : openOffers.values()) {
        if ((offer.needsHashes || offer.unsentCount > 0)
            && (next == null || offer.unsentCount < next.unsentCount)) {
          next = offer;
        }
      }
      if (next == null || !present.getStream().isWritable()) {
        return;
      }
      sendNextPart(present, next);
    }
    present.onWritable();
  }

  @Override
  public void handleFailure(String reason) {
    failOffers(Outcome.UNCONFIRMED, reason);
  }

  private void sendNextPart(AttachmentChannel present, Offer offer) {
    AttachmentId id = offer.entry.id();
    if (offer.source == null) {
      offer.source = context.sources().apply(id);
    }
    if (offer.needsHashes) {
      offer.needsHashes = false;
      present.sendMessage(
          AttachmentMessage.newBuilder()
              .setHashes(
                  AttachmentHashes.newBuilder()
                      .setId(id.bytes())
                      .setSegmentHashes(checkIntact(offer.source.findHashes(), id))));
    } else {
      int index = offer.unsent.nextSetBit(0);
      present.sendMessage(
          FetchServer.createSegment(id, index, checkIntact(offer.source.readSegment(index), id)));
      offer.unsent.clear(index);
      offer.unsentCount--;
    }
    observer.onProgress(
        id, Math.max(0, id.getSize() - (long) offer.unsentCount * AttachmentId.SEGMENT_BYTES));
    if (offer.unsentCount == 0) {
      offer.closeSource();
    }
  }

  private static ByteString checkIntact(@Nullable ByteString part, AttachmentId id) {
    if (part == null) {
      throw StorageException.forDamage("The copy of attachment " + id + " is incomplete", null);
    }
    return part;
  }

  private void queueFlush() {
    if (!flushQueued) {
      flushQueued = true;
      context.executor().execute(this::flushOffers);
    }
  }

  private void flushOffers() {
    flushQueued = false;
    AttachmentOffers.Builder offers = AttachmentOffers.newBuilder();
    Iterator<Map.Entry<AttachmentId, List<Callback>>> queue = queuedOffers.entrySet().iterator();
    while (queue.hasNext() && openOffers.size() < OfferServer.MAX_OFFER_COUNT) {
      Map.Entry<AttachmentId, List<Callback>> queued = queue.next();
      if (!openOffers.containsKey(queued.getKey())) {
        AttachmentEntry entry = context.index().getEntry(queued.getKey());
        openOffers.put(entry.id(), new Offer(entry, queued.getValue()));
        queue.remove();
        offers.addOffers(createOffer(entry));
      }
    }
    AttachmentMessage.Builder message = AttachmentMessage.newBuilder().setOffers(offers);
    if (openOffers.isEmpty()) {
      close();
    } else if (channel == null) {
      channel = new AttachmentChannel(context.executor(), this, OfferServer.IDLE_TIMEOUT_MILLIS);
      channel.openStream(
          context.network().get(), peer, message.setGroupId(context.groupId().bytes()));
      channel.getStream().markBulk();
    } else if (offers.getOffersCount() > 0) {
      channel.sendMessage(message);
    }
  }

  private AttachmentOffer.Builder createOffer(AttachmentEntry entry) {
    return AttachmentOffer.newBuilder()
        .setId(entry.id().bytes())
        .addAllClaims(entry.listClaims())
        .setHasContent(entry.isAvailable() && !withholdsContent)
        .setErased(entry.hasMarker(AttachmentEntry.ERASED))
        .setGarbage(context.sweepRule().get().isGarbage(entry))
        .setGeneration(entry.listNumbers(AttachmentEntry.OBJECT).stream().findFirst().orElse(0L))
        .addAllRetiredGenerations(entry.listNumbers(AttachmentEntry.RETIRED));
  }

  private void failOffers(Outcome outcome, String detail) {
    List<Offer> failed = new ArrayList<>(openOffers.values());
    queuedOffers.forEach(
        (id, callbacks) -> failed.add(new Offer(context.index().getEntry(id), callbacks)));
    close();
    // The empty id tells a callback that the whole stream has failed.
    AttachmentReceipt receipt = AttachmentChannel.createReceipt(ByteString.EMPTY, outcome, detail);
    for (Offer offer : failed) {
      offer.callbacks.forEach(callback -> callback.handleReceipt(offer.entry, receipt));
    }
  }
}
