package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.attachment.ServingPolicy.Permission;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.proto.AttachmentOffer;
import app.dunhollow.db.replication.proto.AttachmentReceipt;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import app.dunhollow.db.replication.proto.AttachmentSegment;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores the claims and the content that one {@link AttachmentSender} offers. */
final class OfferServer implements AttachmentChannel.Handler {
  /** A host may need this long to pass the largest attachment on. */
  static final long IDLE_TIMEOUT_MILLIS = 120_000;

  /** The offers that may await their receipts on one stream. */
  static final int MAX_OFFER_COUNT = 64;

  /** A group has at most 1,000 devices, and as many former ones. */
  private static final int MAX_CLAIM_COUNT = 2_000;

  private final AttachmentServer server;
  private final AttachmentContext context;
  private final ServingPolicy policy;
  private final AttachmentChannel channel;

  /** The files whose segments this stream has asked for, and which of those are still to come. */
  private final Map<AttachmentId, Upload> uploads = new HashMap<>();

  private final List<AttachmentReceipt> unsentReceipts = new ArrayList<>();
  private Permission permission = Permission.NONE;
  private int uncheckedCount;

  private static final class Upload {
    final BitSet expected;
    @Nullable AttachmentFile file;

    Upload(BitSet expected) {
      this.expected = expected;
    }
  }

  OfferServer(AttachmentServer server, AttachmentContext context, ServingPolicy policy) {
    this.server = server;
    this.context = context;
    this.policy = policy;
    channel = new AttachmentChannel(context.executor(), this, IDLE_TIMEOUT_MILLIS);
  }

  AttachmentChannel getChannel() {
    return channel;
  }

  boolean expectsFromHost(AttachmentId id) {
    return permission.isHost() && uploads.containsKey(id);
  }

  @Override
  public void handleMessage(AttachmentMessage message) {
    switch (message.getKindCase()) {
      case OFFERS -> checkOffers(message.getOffers().getOffersList());
      case HASHES -> {
        AttachmentId id = new AttachmentId(message.getHashes().getId());
        Upload upload = getUpload(id);
        // A sweep has ended this upload. The sender's next offer gets the outcome.
        checkValid(!context.index().getEntry(id).hasMarker(AttachmentEntry.ERASED), id);
        if (upload.file == null) {
          upload.file = context.index().openFile(id);
        }
        checkValid(upload.file.writeHashes(message.getHashes().getSegmentHashes()), id);
        finishIfReceived(id, upload);
      }
      case SEGMENT -> {
        AttachmentSegment segment = message.getSegment();
        AttachmentId id = new AttachmentId(segment.getId());
        Upload upload = getUpload(id);
        checkValid(
            upload.file != null
                && upload.file.writeSegment(segment.getIndex(), segment.getCiphertext()),
            id);
        upload.expected.clear(segment.getIndex());
        finishIfReceived(id, upload);
      }
      default -> {}
    }
  }

  @Override
  public void handleFailure(String reason) {
    for (Upload upload : uploads.values()) {
      if (upload.file != null) {
        upload.file.close();
      }
    }
    uploads.clear();
    server.removeChannel(channel);
  }

  private void checkOffers(List<AttachmentOffer> offers) {
    uncheckedCount += offers.size();
    if (uncheckedCount + uploads.size() > MAX_OFFER_COUNT) {
      throw new IllegalArgumentException("More than " + MAX_OFFER_COUNT + " open offers");
    }
    policy.checkPeer(
        channel.getStream().getPeer(),
        true,
        checked ->
            channel.runEvent(
                () -> {
                  uncheckedCount -= offers.size();
                  permission = checked;
                  answerOffers(offers);
                }));
  }

  private void answerOffers(List<AttachmentOffer> offers) {
    if (!permission.canOffer()) {
      channel.sendReceipts(
          List.of(
              AttachmentChannel.createReceipt(
                  ByteString.EMPTY,
                  Outcome.REFUSED,
                  "The peer takes no attachment from this device")));
      channel.failChannel("");
      return;
    }
    channel.getStream().markAuthorized();
    List<AttachmentReceipt> receipts = new ArrayList<>();
    offers.forEach(offer -> receipts.add(storeOffer(offer)));
    context.index().syncNames();
    receipts.forEach(this::confirmReceipt);
  }

  private AttachmentReceipt storeOffer(AttachmentOffer offer) {
    AttachmentId id = new AttachmentId(offer.getId());
    checkValid(!uploads.containsKey(id) && offer.getClaimsCount() <= MAX_CLAIM_COUNT, id);
    AttachmentIndex index = context.index();
    AttachmentEntry known = index.getEntry(id);
    AttachmentEntry claimed = known.withClaims(offer.getClaimsList());
    boolean reserves =
        offer.getHasContent()
            && known.content() == AttachmentEntry.Content.NONE
            && !known.isAvailable()
            && !context.sweepRule().get().isGarbage(claimed);
    if (reserves || known.countQuotaBytes() == 0) {
      String excess =
          findExcess(
              claimed.countQuotaBytes()
                  - known.countQuotaBytes()
                  + (reserves ? id.getStoredBytes() : 0));
      if (excess != null) {
        return AttachmentChannel.createReceipt(id.bytes(), Outcome.QUOTA_EXCEEDED, excess);
      }
    }
    index.updateMarkers(id, entry -> entry.withClaims(offer.getClaimsList()));
    boolean garbage = context.sweepRule().get().eraseIfGarbage(index, id);
    List<Long> retired = policy.reviewOffer(channel.getStream().getPeer(), permission, id, offer);
    AttachmentEntry entry = index.getEntry(id);
    AttachmentReceipt receipt;
    if (!garbage && !entry.isAvailable() && offer.getHasContent()) {
      receipt = requestContent(id);
    } else if (entry.isAvailable()) {
      receipt = AttachmentChannel.createReceipt(id.bytes(), Outcome.STORED, "");
    } else {
      if (offer.getErased()
          && permission.isHost()
          && entry.content() == AttachmentEntry.Content.NONE) {
        entry = index.updateMarkers(id, each -> each.withMarker(AttachmentEntry.ERASED));
      }
      receipt =
          AttachmentChannel.createReceipt(
              id.bytes(),
              entry.hasMarker(AttachmentEntry.ERASED) ? Outcome.ERASED : Outcome.ABSENT,
              "");
    }
    return receipt.toBuilder().addAllRetiredGenerations(retired).build();
  }

  private @Nullable String findExcess(long addedBytes) {
    long freeBytes = context.disk().getFreeBytes();
    if (addedBytes > freeBytes) {
      return "The peer's disk is full: neededBytes="
          + addedBytes
          + ", freeBytes="
          + Math.max(0, freeBytes);
    }
    long totalBytes = context.index().getQuotaBytes() + addedBytes;
    return addedBytes > 0 && totalBytes > permission.quotaBytes()
        ? "The group's attachments need "
            + totalBytes
            + " bytes on the host, and its rows leave "
            + Math.max(0, permission.quotaBytes())
            + " bytes of the quota. Deleted ones count until a purge, or the end of the retention period"
        : null;
  }

  private AttachmentReceipt requestContent(AttachmentId id) {
    // Two hosts that refill a third would otherwise both send every attachment.
    if (permission.isHost() && server.isExpectedElsewhere(id, channel.getStream().getPeer())) {
      return AttachmentChannel.createReceipt(id.bytes(), Outcome.ARRIVING, "");
    }
    context.index().updateMarkers(id, entry -> entry.withoutMarkers(AttachmentEntry.ERASED));
    try (AttachmentFile file = context.index().openFile(id)) {
      file.reserveContent();
      if (context.index().getEntry(id).isComplete()) {
        return AttachmentChannel.createReceipt(id.bytes(), Outcome.STORED, "");
      }
      BitSet missing = file.listMissing();
      uploads.put(id, new Upload(missing));
      return AttachmentReceipt.newBuilder()
          .setId(id.bytes())
          .setOutcome(Outcome.NEEDED)
          .setMissingSegments(Bytes.wrap(missing.toByteArray()))
          .build();
    }
  }

  private void finishIfReceived(AttachmentId id, Upload upload) {
    if (!upload.expected.isEmpty()) {
      return;
    }
    uploads.remove(id);
    // A segment from before a power loss can have failed the final verification.
    AttachmentReceipt receipt =
        context.index().getEntry(id).isAvailable()
            ? AttachmentChannel.createReceipt(id.bytes(), Outcome.STORED, "")
            : requestContent(id);
    requireNonNull(upload.file).close();
    context.index().syncNames();
    confirmReceipt(receipt);
  }

  private void confirmReceipt(AttachmentReceipt local) {
    Outcome outcome = local.getOutcome();
    if (outcome == Outcome.STORED || outcome == Outcome.ERASED || outcome == Outcome.ABSENT) {
      policy.confirmOffer(
          permission,
          new AttachmentId(local.getId()),
          outcome,
          confirmed -> queueReceipt(local.toBuilder().setOutcome(confirmed).build()));
    } else {
      queueReceipt(local);
    }
  }

  private void queueReceipt(AttachmentReceipt receipt) {
    unsentReceipts.add(receipt);
    if (unsentReceipts.size() == 1) {
      channel.runEvent(
          () -> {
            channel.sendReceipts(unsentReceipts);
            unsentReceipts.clear();
          });
    }
  }

  private Upload getUpload(AttachmentId id) {
    Upload upload = uploads.get(id);
    checkValid(upload != null, id);
    return requireNonNull(upload);
  }

  private static void checkValid(boolean condition, AttachmentId id) {
    if (!condition) {
      throw new IllegalArgumentException("Unexpected or invalid part of attachment " + id);
    }
  }
}
