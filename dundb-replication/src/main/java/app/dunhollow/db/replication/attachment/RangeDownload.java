package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.error.AttachmentException;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.proto.AttachmentFetch;
import app.dunhollow.db.replication.proto.AttachmentHashes;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.proto.AttachmentReceipt;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import app.dunhollow.db.replication.proto.AttachmentSegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fetches consecutive segments into a file. Each round asks the sources in turn, the next one as
 * soon as the previous has refused or is late, and keeps the first that sends a segment. Confined
 * to the attachment executor.
 */
final class RangeDownload {
  private static final long HEDGE_DELAY_MILLIS = 1_000;
  private static final long IDLE_TIMEOUT_MILLIS = 8_000;
  private static final long MIN_RETRY_MILLIS = 100;

  /** A row usually arrives before its attachment, so the first rounds follow each other quickly. */
  private static final long MAX_EARLY_RETRY_MILLIS = 1_000;

  private static final int EARLY_ROUND_COUNT = 30;
  private static final long MAX_RETRY_MILLIS = 30_000;

  /** Receives the events of a download. */
  interface Listener {
    /** Segments have arrived, or the download has stopped being active. */
    void onProgress();

    /** The download has ended because of {@code failure}. */
    void onFailed(DunDbException failure);
  }

  private final AttachmentContext context;
  private final SourcePolicy policy;
  private final AttachmentFile file;
  private final Listener listener;
  private final int endIndex;
  private final Map<MachineId, Attempt> attempts = new LinkedHashMap<>();
  private final Set<MachineId> erasedPeers = new HashSet<>();
  private final Set<MachineId> absentPeers = new HashSet<>();
  private final Deque<Endpoint> untriedSources = new ArrayDeque<>();
  private Cancellable timer = () -> {};
  private @Nullable Attempt supplier;
  private int nextIndex;
  private int round;
  private boolean roundEnded;
  private boolean arriving;
  private boolean closed;
  private String lastFailure = "No peer has answered";

  RangeDownload(
      AttachmentContext context,
      SourcePolicy policy,
      AttachmentFile file,
      int startIndex,
      int endIndex,
      Listener listener) {
    this.context = context;
    this.policy = policy;
    this.file = file;
    this.nextIndex = startIndex;
    this.endIndex = endIndex;
    this.listener = listener;
  }

  /** Returns whether {@code index} will arrive within the next {@code segmentCount} segments. */
  boolean deliversSoon(int index, int segmentCount) {
    return !closed && index >= nextIndex && index < Math.min(endIndex, nextIndex + segmentCount);
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns whether it uses the link, as opposed to waiting for a peer that has the attachment. */
  boolean isActive() {
    return !closed && (round == 0 || supplier != null);
  }

  /** Returns a number that changes while data arrives, also within one segment. */
  long getProgress() {
    return supplier == null ? 0 : supplier.channel.getStream().getArrivedBytes();
  }

  String getLastFailure() {
    return arriving ? "Its upload has not finished" : lastFailure;
  }

  /** Ends a long pause between two rounds, for a new reader. */
  void retrySoon() {
    if (!closed && roundEnded && round > EARLY_ROUND_COUNT) {
      round = 1;
      startRound();
    }
  }

  void startRound() {
    roundEnded = false;
    arriving = false;
    erasedPeers.clear();
    absentPeers.clear();
    untriedSources.clear();
    untriedSources.addAll(policy.listSources(round));
    askNextSource();
  }

  void close() {
    closed = true;
    timer.cancel();
    attempts.values().forEach(attempt -> attempt.channel.close());
    attempts.clear();
  }

  private void askNextSource() {
    timer.cancel();
    untriedSources.removeIf(source -> attempts.containsKey(source.id()));
    Endpoint source = untriedSources.poll();
    if (source == null) {
      endRound();
      return;
    }
    Attempt attempt = new Attempt(source.id());
    attempts.put(source.id(), attempt);
    attempt.channel.openStream(
        context.network().get(),
        source,
        AttachmentMessage.newBuilder()
            .setGroupId(context.groupId().bytes())
            .setFetch(
                AttachmentFetch.newBuilder()
                    .setId(file.getId().bytes())
                    .setNeedsHashes(file.findHashes() == null)
                    .setStartIndex(nextIndex)
                    .setEndIndex(endIndex)));
    long roundTripMillis = attempt.channel.getStream().getRoundTripMillis();
    long delayMillis =
        HEDGE_DELAY_MILLIS + (roundTripMillis < IDLE_TIMEOUT_MILLIS ? roundTripMillis : 0);
    timer = context.executor().schedule(delayMillis, this::askNextSource);
  }

  /** A late attempt stays open, and its answer counts in the next round. */
  private void endRound() {
    if (!arriving && policy.isErased(file.getId(), erasedPeers, absentPeers)) {
      failDownload(
          AttachmentException.forErased(
              "The attachment was erased, because no row referred to it for the retention period or at a purge"));
      return;
    }
    roundEnded = true;
    round++;
    long delayMillis =
        round > EARLY_ROUND_COUNT
            ? MAX_RETRY_MILLIS
            : Math.min(MAX_EARLY_RETRY_MILLIS, MIN_RETRY_MILLIS * round);
    timer = context.executor().schedule(delayMillis, this::startRound);
    if (round == 1) {
      context.executor().execute(listener::onProgress);
    }
  }

  private void failDownload(DunDbException failure) {
    close();
    listener.onFailed(failure);
  }

  private final class Attempt implements AttachmentChannel.Handler {
    final MachineId peer;
    final AttachmentChannel channel =
        new AttachmentChannel(context.executor(), this, IDLE_TIMEOUT_MILLIS);

    Attempt(MachineId peer) {
      this.peer = peer;
    }

    @Override
    public void handleMessage(AttachmentMessage message) {
      try {
        switch (message.getKindCase()) {
          case HASHES -> storeHashes(message.getHashes());
          case SEGMENT -> storeSegment(message.getSegment());
          case RECEIPTS -> message.getReceipts().getReceiptsList().forEach(this::handleRefusal);
          default -> {}
        }
      } catch (StorageException e) {
        failDownload(e);
      }
    }

    @Override
    public void handleFailure(String reason) {
      attempts.remove(peer);
      lastFailure = reason;
      if (supplier == this) {
        supplier = null;
        askNextSource();
      } else if (supplier == null
          && !roundEnded
          && (attempts.isEmpty() || !untriedSources.isEmpty())) {
        askNextSource();
      }
    }

    private void storeHashes(AttachmentHashes hashes) {
      AttachmentId id = file.getId();
      long neededBytes = id.getSegmentOffset(endIndex) - id.getSegmentOffset(nextIndex);
      if (neededBytes > context.disk().getFreeBytes()) {
        throw StorageException.forFullDisk(
            "The disk has no space for " + neededBytes + " bytes of an attachment", null);
      }
      context
          .index()
          .updateMarkers(
              id,
              entry ->
                  entry.withClaims(hashes.getClaimsList()).withoutMarkers(AttachmentEntry.ERASED));
      if (!file.writeHashes(hashes.getSegmentHashes())) {
        throw new IllegalArgumentException("A peer has sent wrong hashes");
      }
      policy.onSourceFound(id, peer);
      supplier = this;
      roundEnded = false;
      timer.cancel();
      for (Attempt other : new ArrayList<>(attempts.values())) {
        if (other != this) {
          other.channel.close();
          attempts.remove(other.peer);
        }
      }
      listener.onProgress();
    }

    private void storeSegment(AttachmentSegment segment) {
      if (segment.getIndex() != nextIndex
          || !file.writeSegment(nextIndex, segment.getCiphertext())) {
        throw new IllegalArgumentException("A peer has sent a wrong segment");
      }
      round = 0;
      if (++nextIndex == endIndex) {
        close();
      }
      listener.onProgress();
    }

    private void handleRefusal(AttachmentReceipt receipt) {
      Outcome outcome = receipt.getOutcome();
      arriving |= outcome == Outcome.ARRIVING;
      if (outcome == Outcome.ERASED) {
        erasedPeers.add(peer);
      } else if (outcome == Outcome.ABSENT) {
        absentPeers.add(peer);
      }
      channel.failChannel(
          outcome == Outcome.REFUSED
              ? "A peer does not know this device as a member"
              : "No reachable peer has it");
    }
  }
}
