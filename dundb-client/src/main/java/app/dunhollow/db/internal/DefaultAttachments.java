package app.dunhollow.db.internal;

import app.dunhollow.db.AttachmentStatus;
import app.dunhollow.db.AttachmentUsage;
import app.dunhollow.db.Attachments;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Futures;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.error.AttachmentException;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.internal.engine.EngineLease;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.internal.engine.GroupLock;
import app.dunhollow.db.internal.events.StatusPublisher;
import app.dunhollow.db.replication.attachment.AttachmentCache;
import app.dunhollow.db.replication.attachment.AttachmentEntry;
import app.dunhollow.db.replication.attachment.AttachmentFetcher;
import app.dunhollow.db.replication.attachment.AttachmentFile;
import app.dunhollow.db.replication.attachment.AttachmentIndex;
import app.dunhollow.db.replication.attachment.GroupAttachments;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Implements {@link Attachments} by letting the app's threads wait for the group's transfers. */
final class DefaultAttachments implements Attachments {
  /** The second hides the round trip with which each download starts. */
  private static final int MAX_PREFETCH_COUNT = 2;

  private static final long MIN_PREFETCH_RETRY_MILLIS = 2_000;
  private static final long MAX_PREFETCH_RETRY_MILLIS = 300_000;
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(6);

  private record Prefetch(AttachmentId id, CompletableFuture<Void> result, long retryMillis) {}

  private final EngineHolder holder;
  private final StatusPublisher statusPublisher;
  private final Executor callbacks;
  private final Scheduler scheduler;
  private final AttachmentCache cache;

  /** Guarded by this object, like the count. */
  private final Deque<Prefetch> queuedPrefetches = new ArrayDeque<>();

  private int runningPrefetchCount;
  private final Set<CompletableFuture<Void>> unfinishedPrefetches = ConcurrentHashMap.newKeySet();

  DefaultAttachments(EngineHolder holder, StatusPublisher statusPublisher, Executor callbacks) {
    this.holder = holder;
    this.statusPublisher = statusPublisher;
    this.callbacks = callbacks;
    scheduler = holder.getContext().machine().environment().scheduler();
    cache = holder.getContext().attachments();
  }

  @Override
  public String addAttachment(InputStream content) throws IOException {
    try (EngineLease lease = holder.acquireLease()) {
      return lease.getEngine().getAttachments().addAttachment(content).encode(holder.getGroupId());
    }
  }

  @Override
  public InputStream openAttachment(String reference, long offset, long length, Duration timeout) {
    AttachmentReference parsed = parseReference(reference);
    long size = parsed.id().getSize();
    if (offset < 0 || offset > size || length < 0) {
      throw new InvalidRequestException(
          "The range has offset="
              + offset
              + " and length="
              + length
              + ", expected an offset from 0 to "
              + size
              + " and a length of at least 0");
    }
    long timeoutMillis = Arguments.toMillis(timeout);
    EngineLease lease = holder.acquireLease();
    try {
      checkNotDeleted();
      AttachmentInputStream stream =
          new AttachmentInputStream(
              lease, parsed, offset, offset + Math.min(length, size - offset), timeoutMillis);
      stream.awaitFirstSegment();
      return stream;
    } catch (RuntimeException e) {
      lease.close();
      throw e;
    }
  }

  @Override
  @SuppressWarnings("CollectionUndefinedEquality") // A result is removed by identity.
  public CompletableFuture<Void> prefetchAttachment(String reference) {
    AttachmentId id = parseReference(reference).id();
    checkNotDeleted();
    CompletableFuture<Void> result = new CompletableFuture<>();
    unfinishedPrefetches.add(result);
    var unused = result.whenComplete((value, failure) -> unfinishedPrefetches.remove(result));
    queuePrefetch(new Prefetch(id, result, MIN_PREFETCH_RETRY_MILLIS));
    return result;
  }

  @Override
  public AttachmentStatus getStatus(String reference) {
    AttachmentId id = parseReference(reference).id();
    GroupAttachments active = findActive();
    try (AttachmentFile file = cache.getIndex(holder.getGroupId()).openFile(id)) {
      return new AttachmentStatus(
          id.getSize(),
          file.countPresentBytes(),
          active == null ? 0 : active.countUnsentBytes(id),
          active == null || !active.isPending(id));
    }
  }

  @Override
  public AttachmentUsage getUsage() {
    AttachmentIndex index = cache.getIndex(holder.getGroupId());
    GroupAttachments active = findActive();
    List<AttachmentId> pendingIds = active == null ? List.of() : active.listPendingIds();
    long localBytes = 0;
    long cachedBytes = 0;
    long unsentBytes = 0;
    for (AttachmentEntry entry : index.listEntries()) {
      long byteCount = AttachmentCache.countLocalBytes(index, entry);
      localBytes += byteCount;
      if (active != null && active.isPending(entry.id())) {
        unsentBytes += active.countUnsentBytes(entry.id());
      } else if (AttachmentCache.isEvictable(entry)) {
        cachedBytes += byteCount;
      }
    }
    return new AttachmentUsage(
        localBytes, cachedBytes, cache.getLimitBytes(), pendingIds.size(), unsentBytes);
  }

  /**
   * Runs {@code departure} once no other member can need an attachment from this device, or throws.
   * A device that has left can upload nothing.
   */
  void runAfterHandover(Runnable departure, String alternative) {
    try (EngineLease lease = holder.acquireLease()) {
      GroupAttachments active = lease.getEngine().getAttachments().findUpdated();
      if (active == null || active.isAlone()) {
        departure.run();
        return;
      }
      Cancellable handover = active.beginHandover();
      try {
        statusPublisher.awaitStatus(status -> active.isReplicated(), HANDOVER_TIMEOUT);
        int lastCopyCount = active.countLastCopies();
        if (lastCopyCount > 0) {
          throw new InvalidRequestException(
              "This device may hold the last copy of "
                  + lastCopyCount
                  + " attachments; wait for their replication, or "
                  + alternative);
        }
        departure.run();
      } finally {
        handover.cancel();
      }
    }
  }

  /** Fails the unfinished prefetches. */
  void close() {
    for (CompletableFuture<Void> result : unfinishedPrefetches) {
      callbacks.execute(
          () -> result.completeExceptionally(GroupLock.createClosedException(holder.getGroupId())));
    }
  }

  private @Nullable GroupAttachments findActive() {
    GroupEngine engine = holder.findEngine();
    return engine == null ? null : engine.getAttachments().findActive();
  }

  private void checkNotDeleted() {
    if (GroupEngine.isDeleted(holder.getStatus())) {
      throw AttachmentException.forErased("An admin has deleted the group with its attachments");
    }
  }

  private AttachmentReference parseReference(String reference) {
    AttachmentReference parsed = AttachmentReference.tryParse(holder.getGroupId(), reference);
    if (parsed == null) {
      throw new InvalidRequestException(
          "reference is not the reference of an attachment of this group");
    }
    return parsed;
  }

  private synchronized void queuePrefetch(Prefetch prefetch) {
    queuedPrefetches.add(prefetch);
    startPrefetches();
  }

  private synchronized void startPrefetches() {
    while (runningPrefetchCount < MAX_PREFETCH_COUNT && !queuedPrefetches.isEmpty()) {
      Prefetch prefetch = queuedPrefetches.remove();
      if (!prefetch.result().isDone()) {
        runningPrefetchCount++;
        callbacks.execute(() -> runPrefetch(prefetch));
      }
    }
  }

  private void runPrefetch(Prefetch prefetch) {
    try (EngineLease lease = holder.acquireLease()) {
      GroupAttachments active = lease.getEngine().getAttachments().getActive();
      AttachmentFetcher.Reader reader =
          active.openPrefetch(prefetch.id(), DEFAULT_TIMEOUT.toMillis());
      try {
        CompletableFuture<Void> stored = reader.whenStored(0, prefetch.id().getSegmentCount());
        Futures.awaitResult(CompletableFuture.anyOf(stored, prefetch.result()));
      } finally {
        active.closeReader(reader);
      }
      prefetch.result().complete(null);
    } catch (RuntimeException e) {
      if (e instanceof DunDbException known
          && known.getCode() == ErrorCode.ATTACHMENT_UNAVAILABLE) {
        long nextMillis = Math.min(2 * prefetch.retryMillis(), MAX_PREFETCH_RETRY_MILLIS);
        scheduler.schedule(
            prefetch.retryMillis(),
            () -> queuePrefetch(new Prefetch(prefetch.id(), prefetch.result(), nextMillis)));
      } else {
        prefetch.result().completeExceptionally(e);
      }
    } finally {
      synchronized (this) {
        runningPrefetchCount--;
        startPrefetches();
      }
    }
  }
}
