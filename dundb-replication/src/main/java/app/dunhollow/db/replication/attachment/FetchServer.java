package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.replication.proto.AttachmentFetch;
import app.dunhollow.db.replication.proto.AttachmentHashes;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import app.dunhollow.db.replication.proto.AttachmentSegment;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one range of an attachment to the peer that has fetched it. */
final class FetchServer implements AttachmentChannel.Handler {
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  /** A member's removal ends its running download within this time. */
  private static final long CHECK_INTERVAL_MILLIS = 1_000;

  /** The other streams of the group get a turn after this many segments. */
  static final int SEGMENTS_PER_TASK = 8;

  private final AttachmentServer server;
  private final AttachmentContext context;
  private final ServingPolicy policy;
  private final AttachmentChannel channel;
  private @Nullable AttachmentId id;
  private @Nullable CiphertextSource source;
  private int nextIndex;
  private int endIndex;
  private long checkedAtMillis;
  private boolean checking;

  FetchServer(AttachmentServer server, AttachmentContext context, ServingPolicy policy) {
    this.server = server;
    this.context = context;
    this.policy = policy;
    channel = new AttachmentChannel(context.executor(), this, IDLE_TIMEOUT_MILLIS);
  }

  AttachmentChannel getChannel() {
    return channel;
  }

  @Override
  public void handleMessage(AttachmentMessage message) {
    if (id != null) {
      throw new IllegalArgumentException("A fetch stream has one request");
    }
    AttachmentFetch fetch = message.getFetch();
    AttachmentId requestedId = new AttachmentId(fetch.getId());
    id = requestedId;
    nextIndex = Math.max(0, fetch.getStartIndex());
    endIndex = Math.min(fetch.getEndIndex(), requestedId.getSegmentCount());
    policy.checkPeer(
        channel.getStream().getPeer(),
        false,
        permission ->
            channel.runEvent(
                () -> startAnswer(requestedId, permission.canFetch(), fetch.getNeedsHashes())));
  }

  @Override
  public void handleWritable() {
    if (source == null || checking) {
      return;
    }
    if (context.getNowMillis() - checkedAtMillis >= CHECK_INTERVAL_MILLIS) {
      checkPeerAgain();
      return;
    }
    for (int count = 0; nextIndex < endIndex; count++, nextIndex++) {
      if (!channel.getStream().isWritable()) {
        return;
      }
      if (count == SEGMENTS_PER_TASK) {
        channel.onWritable();
        return;
      }
      ByteString ciphertext = source.readSegment(nextIndex);
      if (ciphertext == null) {
        refuseFetch(getMissingOutcome());
        return;
      }
      channel.sendMessage(createSegment(requireNonNull(id), nextIndex, ciphertext));
    }
    channel.failChannel("");
  }

  @Override
  public void handleFailure(String reason) {
    if (source != null) {
      source.close();
    }
    server.removeChannel(channel);
  }

  static AttachmentMessage.Builder createSegment(
      AttachmentId id, int index, ByteString ciphertext) {
    return AttachmentMessage.newBuilder()
        .setSegment(
            AttachmentSegment.newBuilder()
                .setId(id.bytes())
                .setIndex(index)
                .setCiphertext(ciphertext));
  }

  private void startAnswer(AttachmentId requestedId, boolean permitted, boolean needsHashes) {
    if (!permitted || !policy.mayServe(requestedId)) {
      refuseFetch(permitted ? Outcome.ARRIVING : Outcome.REFUSED);
      return;
    }
    checkedAtMillis = context.getNowMillis();
    channel.getStream().markAuthorized();
    channel.getStream().markBulk();
    source = context.sources().apply(requestedId);
    ByteString hashes = source.findHashes();
    if (hashes == null) {
      refuseFetch(getMissingOutcome());
      return;
    }
    channel.sendMessage(
        AttachmentMessage.newBuilder()
            .setHashes(
                AttachmentHashes.newBuilder()
                    .setId(requestedId.bytes())
                    .setSegmentHashes(needsHashes ? hashes : ByteString.EMPTY)
                    .addAllClaims(context.index().getEntry(requestedId).listClaims())));
    handleWritable();
  }

  private void checkPeerAgain() {
    checking = true;
    policy.checkPeer(
        channel.getStream().getPeer(),
        false,
        permission ->
            channel.runEvent(
                () -> {
                  checking = false;
                  checkedAtMillis = context.getNowMillis();
                  if (permission.canFetch()) {
                    handleWritable();
                  } else {
                    refuseFetch(Outcome.REFUSED);
                  }
                }));
  }

  private Outcome getMissingOutcome() {
    AttachmentEntry entry = context.index().getEntry(requireNonNull(id));
    if (entry.content() != AttachmentEntry.Content.NONE) {
      return Outcome.ARRIVING;
    }
    return entry.hasMarker(AttachmentEntry.ERASED) ? Outcome.ERASED : Outcome.ABSENT;
  }

  private void refuseFetch(Outcome outcome) {
    channel.sendReceipts(List.of(AttachmentChannel.createReceipt(ByteString.EMPTY, outcome, "")));
    channel.failChannel("");
  }
}
