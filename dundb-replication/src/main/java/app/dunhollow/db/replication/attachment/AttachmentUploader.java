package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.proto.AttachmentReceipt;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import app.dunhollow.db.replication.quota.HostQuota;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Offers a device's unreplicated attachments to one target at a time: a host, which passes them to
 * the others, or without hosts another writer. Confined to the attachment executor.
 */
final class AttachmentUploader implements AttachmentSender.Observer {
  private static final long MIN_RETRY_MILLIS = 250;
  static final long MAX_RETRY_MILLIS = 30_000;

  /** A failure that lasts this long appears in the status. */
  private static final long ERROR_DELAY_MILLIS = 5_000;

  /** From this size on, a return to the peer that has a part is worth one more timeout. */
  private static final long MIN_RESUMED_BYTES = 512 * 1024;

  /** The state of one attachment that targets have refused, with the latest answer of each. */
  private record Refusal(
      AttachmentEntry offered,
      ReplicaError error,
      int count,
      long retryMillis,
      Map<MachineId, Outcome> outcomes) {}

  private final AttachmentContext context;
  private final GroupAttachments group;
  private final Set<AttachmentId> offeredIds = new HashSet<>();
  private final Map<AttachmentId, Refusal> refusals = new TreeMap<>();

  /** The attachments whose earlier receiver has had another chance. */
  private final Set<AttachmentId> returnedIds = new HashSet<>();

  /** The targets that have failed in this round. */
  private final Set<MachineId> failedTargets = new HashSet<>();

  private final Map<AttachmentId, Long> sentBytes = new ConcurrentHashMap<>();
  private @Nullable AttachmentSender sender;
  private Cancellable timer = () -> {};
  private int failedRoundCount;
  private long retryMillis = Long.MIN_VALUE;
  private long firstFailureMillis;
  private @Nullable ReplicaError streamError;
  private volatile @Nullable ReplicaError error;

  AttachmentUploader(AttachmentContext context, GroupAttachments group) {
    this.context = context;
    this.group = group;
  }

  /** Returns why an attachment is not being replicated, or null. Any thread. */
  @Nullable ReplicaError getError() {
    return error;
  }

  /** Returns how much of the plaintext's size a running upload has sent. Any thread. */
  long getSentBytes(AttachmentId id) {
    return sentBytes.getOrDefault(id, 0L);
  }

  /** Returns whether a working stream is offering {@code id}. */
  boolean isUploading(AttachmentId id) {
    return offeredIds.contains(id) && streamError == null && sender != null && sender.isReachable();
  }

  /** Ends the pauses after failures, because the peers or the rows have changed. */
  void retryNow() {
    retryMillis = Long.MIN_VALUE;
    failedTargets.clear();
    GroupView view = group.getView();
    if (sender != null
        && !sender.isReachable()
        && view != null
        && !view.connected().contains(sender.getPeer().id())) {
      closeSender();
    }
  }

  /** Offers what is due. */
  void offerPending(GroupView view) {
    timer.cancel();
    List<AttachmentId> pendingIds = group.listPendingIds();
    refusals.keySet().retainAll(new HashSet<>(pendingIds));
    List<Endpoint> targets = view.isMember() ? view.listTargets() : List.of();
    if (sender != null
        && (pendingIds.isEmpty() || sender.isIdle() || !targets.contains(sender.getPeer()))) {
      closeSender();
    }
    if (pendingIds.isEmpty()) {
      streamError = null;
      failedRoundCount = 0;
      retryNow();
    }
    long nowMillis = context.getNowMillis();
    long nextMillis = Long.MAX_VALUE;
    for (AttachmentId id : targets.isEmpty() ? List.<AttachmentId>of() : pendingIds) {
      Refusal refusal = refusals.get(id);
      long dueMillis =
          refusal != null && refusal.offered().equals(context.index().getEntry(id))
              ? Math.max(retryMillis, refusal.retryMillis())
              : retryMillis;
      if (dueMillis > nowMillis) {
        nextMillis = Math.min(nextMillis, dueMillis);
      } else if (offeredIds.add(id)) {
        getSender(targets).offerEntry(id, this::handleReceipt);
      }
    }
    if (nextMillis != Long.MAX_VALUE) {
      timer = context.executor().schedule(nextMillis - nowMillis, group::requestUpdate);
    }
    updateError(view);
  }

  /** Returns the attachments that a target has refused, and that a deleted row can release. */
  List<AttachmentEntry> listRefused() {
    List<AttachmentEntry> entries = new ArrayList<>();
    refusals.values().forEach(refusal -> entries.add(refusal.offered()));
    return entries;
  }

  void close() {
    timer.cancel();
    closeSender();
  }

  @Override
  public void onUploadStarting(AttachmentId id) {
    if (id.getSize() < MIN_RESUMED_BYTES) {
      return;
    }
    long present = AttachmentEntry.getFingerprint(requireNonNull(sender).getPeer().id());
    List<Long> receivers = context.index().getEntry(id).listNumbers(AttachmentEntry.RECEIVER);
    for (Endpoint target : requireNonNull(group.getView()).listTargets()) {
      if (!receivers.contains(present)
          && receivers.contains(AttachmentEntry.getFingerprint(target.id()))
          && returnedIds.add(id)) {
        closeSender();
        sender = new AttachmentSender(context, target, this);
        offerAgain();
        return;
      }
    }
    returnedIds.remove(id);
    context
        .index()
        .updateMarkers(
            id,
            entry ->
                entry
                    .withoutMarkers(AttachmentEntry.RECEIVER)
                    .withMarker(AttachmentEntry.createMarker(AttachmentEntry.RECEIVER, present)));
  }

  @Override
  public void onProgress(AttachmentId id, long byteCount) {
    sentBytes.put(id, byteCount);
    if (streamError != null || refusals.remove(id) != null) {
      streamError = null;
      group.requestUpdate();
    }
  }

  private void offerAgain() {
    for (AttachmentId id : group.listPendingIds()) {
      offeredIds.add(id);
      requireNonNull(sender).offerEntry(id, this::handleReceipt);
    }
  }

  private AttachmentSender getSender(List<Endpoint> targets) {
    if (sender == null) {
      Endpoint target =
          targets.stream()
              .filter(each -> !failedTargets.contains(each.id()))
              .findFirst()
              .orElse(targets.get(0));
      sender = new AttachmentSender(context, target, this);
    }
    return sender;
  }

  private void closeSender() {
    if (sender != null) {
      sender.close();
      sender = null;
    }
    offeredIds.clear();
    sentBytes.clear();
  }

  private void handleReceipt(AttachmentEntry offered, AttachmentReceipt receipt) {
    if (sender == null) {
      // An earlier callback has handled the failure of this stream.
      return;
    }
    MachineId target = sender.getPeer().id();
    AttachmentId id = offered.id();
    offeredIds.remove(id);
    sentBytes.remove(id);
    group.requestUpdate();
    Refusal previous = refusals.get(id);
    Map<MachineId, Outcome> outcomes = previous == null ? new HashMap<>() : previous.outcomes();
    outcomes.put(target, receipt.getOutcome());
    switch (resolveOutcome(offered, receipt.getOutcome(), outcomes)) {
      case STORED, ERASED -> {
        refusals.remove(id);
        returnedIds.remove(id);
        streamError = null;
        failedRoundCount = 0;
        group.recordConfirmation(offered, target, receipt.getOutcome() == Outcome.STORED);
      }
      case QUOTA_EXCEEDED ->
          recordRefusal(
              offered,
              target,
              outcomes,
              new ReplicaError(HostQuota.EXCEEDED_CODE, receipt.getDetail()));
      case ABSENT, ARRIVING ->
          recordRefusal(
              offered,
              target,
              outcomes,
              new ReplicaError(
                  ErrorCode.ATTACHMENT_UNAVAILABLE.name(),
                  "A row refers to an attachment that this device lacks, and that its peers have not replicated: attachmentId="
                      + id));
      default -> recordFailure(target, receipt);
    }
  }

  /**
   * An erasure is not final for an own commit that this device's sweep does not cover, which may be
   * a fork. Without hosts, a copied reference is erased only once no writer has its content.
   */
  private Outcome resolveOutcome(
      AttachmentEntry offered, Outcome latest, Map<MachineId, Outcome> outcomes) {
    GroupView view = requireNonNull(group.getView());
    if (latest == Outcome.ERASED
        && offered.isAvailable()
        && offered.hasMarker(AttachmentEntry.UNCONFIRMED)
        && !view.sweepRule().isGarbage(offered)) {
      return Outcome.ABSENT;
    }
    if (view.hasHosts()
        || offered.isAvailable()
        || (latest != Outcome.ERASED && latest != Outcome.ABSENT)) {
      return latest;
    }
    boolean erased =
        outcomes.containsValue(Outcome.ERASED)
            && view.writers().stream()
                .map(outcomes::get)
                .allMatch(outcome -> outcome == Outcome.ERASED || outcome == Outcome.ABSENT);
    return erased ? Outcome.ERASED : Outcome.ABSENT;
  }

  private void recordRefusal(
      AttachmentEntry offered,
      MachineId target,
      Map<MachineId, Outcome> outcomes,
      ReplicaError reason) {
    Refusal previous = refusals.get(offered.id());
    int count = previous == null ? 0 : previous.count() + 1;
    refusals.put(
        offered.id(),
        new Refusal(
            offered, reason, count, context.getNowMillis() + computeDelayMillis(count), outcomes));
    streamError = null;
    markFailed(target);
    group.handleRefusal();
  }

  private void recordFailure(MachineId target, AttachmentReceipt receipt) {
    if (streamError == null) {
      firstFailureMillis = context.getNowMillis();
    }
    streamError =
        new ReplicaError(
            ReplicaError.SYNC_STALLED,
            "An attachment is not being replicated: "
                + (receipt.getDetail().isEmpty()
                    ? "A majority of the hosts has not stored it"
                    : receipt.getDetail()));
    closeSender();
    if (markFailed(target)) {
      retryMillis = context.getNowMillis() + computeDelayMillis(failedRoundCount++);
    }
  }

  /** Returns whether that ends the round. */
  private boolean markFailed(MachineId target) {
    failedTargets.add(target);
    boolean allFailed =
        requireNonNull(group.getView()).listTargets().stream()
            .allMatch(each -> failedTargets.contains(each.id()));
    if (allFailed) {
      failedTargets.clear();
    }
    return allFailed;
  }

  private void updateError(GroupView view) {
    ReplicaError found = null;
    if (streamError != null
        && !view.connected().isEmpty()
        && context.getNowMillis() - firstFailureMillis >= ERROR_DELAY_MILLIS) {
      found = streamError;
    }
    for (Refusal refusal : refusals.values()) {
      // Another member's upload of a copied reference usually ends soon.
      if (refusal.error().code().equals(HostQuota.EXCEEDED_CODE) || refusal.count() >= 4) {
        found = refusal.error();
      }
    }
    error = found;
  }

  private static long computeDelayMillis(int failureCount) {
    return Math.min(MAX_RETRY_MILLIS, MIN_RETRY_MILLIS << Math.min(failureCount, Byte.SIZE));
  }
}
