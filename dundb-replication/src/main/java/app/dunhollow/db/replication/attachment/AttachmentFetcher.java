package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.error.AttachmentException;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Supplies the segments that readers wait for. Readers of the same bytes share one download. */
public final class AttachmentFetcher {
  /** Waiting for this many segments of another download costs less than fetching them twice. */
  private static final int MAX_SHARED_DISTANCE = 64;

  /** Further downloads wait, so that the first photos of a list appear early. */
  private static final int MAX_DOWNLOAD_COUNT = 8;

  private final AttachmentContext context;
  private final SourcePolicy policy;

  /** The readers that have had to wait, in that order. Confined to the executor. */
  private final Set<Reader> readers = new LinkedHashSet<>();

  private final Set<CompletableFuture<Void>> waits = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  public AttachmentFetcher(AttachmentContext context, SourcePolicy policy) {
    this.context = context;
    this.policy = policy;
  }

  /**
   * Opens the segments of {@code id} before {@code endIndex}. Any thread.
   *
   * @param timeoutMillis a read fails after this time without progress; the maximum for never
   * @param background whether its download pauses during those of other readers
   */
  public Reader openReader(AttachmentId id, int endIndex, long timeoutMillis, boolean background) {
    return new Reader(context.index().openFile(id), endIndex, timeoutMillis, background);
  }

  /** Fails all present and later waits, also if the executor's threads have ended. Any thread. */
  public void close() {
    closed = true;
    waits.forEach(result -> result.completeExceptionally(createClosedException()));
    context
        .executor()
        .execute(
            () ->
                new ArrayList<>(readers)
                    .forEach(reader -> reader.failWait(createClosedException())));
  }

  private static DunDbException createClosedException() {
    return new InvalidRequestException("The attachment, its group or the device was closed");
  }

  private void updateReaders() {
    for (Reader reader : new ArrayList<>(readers)) {
      try {
        reader.updateWait();
      } catch (StorageException e) {
        reader.failWait(e);
      }
    }
  }

  /** One consumer of an attachment, with one read at a time. Its methods run on any thread. */
  public final class Reader implements AutoCloseable {
    private final AttachmentFile file;
    private final int endIndex;
    private final long timeoutMillis;
    private final boolean background;
    private final AtomicBoolean released = new AtomicBoolean();
    private @Nullable CompletableFuture<Void> wait;

    /** The wait ends when the segments from {@link #waitIndex} to here are stored. */
    private int waitEndIndex;

    private int waitIndex;
    private @Nullable RangeDownload download;

    /** The download that will bring the awaited segment, which may be another reader's. */
    private @Nullable RangeDownload source;

    private Cancellable timer = () -> {};

    private Reader(AttachmentFile file, int endIndex, long timeoutMillis, boolean background) {
      this.background = background;
      this.file = file;
      this.endIndex = endIndex;
      this.timeoutMillis = timeoutMillis;
    }

    /** Returns the verified ciphertext from the local disk, or null. */
    public @Nullable ByteString readSegment(int index) {
      return file.readSegment(index);
    }

    /**
     * Completes, on the executor, once the segments from {@code start} to {@code end} are stored.
     */
    @SuppressWarnings("CollectionUndefinedEquality") // A wait is removed by identity.
    public CompletableFuture<Void> whenStored(int start, int end) {
      CompletableFuture<Void> result = new CompletableFuture<>();
      waits.add(result);
      var unused = result.whenComplete((value, failure) -> waits.remove(result));
      if (closed) {
        result.completeExceptionally(createClosedException());
      }
      context
          .executor()
          .execute(
              () -> {
                if (closed || released.get()) {
                  result.completeExceptionally(createClosedException());
                  return;
                }
                wait = result;
                waitIndex = start;
                waitEndIndex = end;
                readers.add(this);
                scheduleTimeout();
                updateReaders();
                // A background reader that precedes this one sees its download only now.
                updateReaders();
              });
      return result;
    }

    @Override
    public void close() {
      if (released.compareAndSet(false, true)) {
        file.close();
        context.executor().execute(() -> failWait(createClosedException()));
      }
    }

    private void updateWait() {
      if (download != null && download.isClosed()) {
        download = null;
      }
      CompletableFuture<Void> result = wait;
      if (result == null || released.get()) {
        return;
      }
      while (waitIndex < waitEndIndex && file.hasSegment(waitIndex)) {
        waitIndex++;
      }
      if (waitIndex == waitEndIndex) {
        wait = null;
        timer.cancel();
        result.complete(null);
      } else if (mustYield()) {
        closeDownload();
      } else if (source == null || !source.deliversSoon(waitIndex, MAX_SHARED_DISTANCE)) {
        selectSource();
      }
    }

    private boolean mustYield() {
      return background
          && readers.stream().noneMatch(other -> !other.background && other.file == file)
          && readers.stream()
              .anyMatch(
                  other -> !other.background && other.source != null && other.source.isActive());
    }

    private void closeDownload() {
      if (download != null) {
        download.close();
        download = null;
      }
      source = null;
    }

    private void selectSource() {
      source = null;
      int downloadCount = 0;
      for (Reader other : readers) {
        RangeDownload candidate = other.download;
        if (candidate != null
            && other.file == file
            && candidate.deliversSoon(waitIndex, MAX_SHARED_DISTANCE)) {
          source = candidate;
          candidate.retrySoon();
          return;
        }
        downloadCount += other != this && candidate != null && candidate.isActive() ? 1 : 0;
      }
      if (downloadCount >= MAX_DOWNLOAD_COUNT) {
        return;
      }
      closeDownload();
      int missingEnd = waitIndex + 1;
      while (missingEnd < endIndex && !file.hasSegment(missingEnd)) {
        missingEnd++;
      }
      RangeDownload started =
          new RangeDownload(context, policy, file, waitIndex, missingEnd, new DownloadListener());
      download = started;
      source = started;
      started.startRound();
    }

    private void scheduleTimeout() {
      if (timeoutMillis == Long.MAX_VALUE) {
        return;
      }
      long progress = getProgress();
      timer =
          context
              .executor()
              .schedule(
                  timeoutMillis,
                  () -> {
                    if (getProgress() != progress && getProgress() != 0) {
                      scheduleTimeout();
                    } else {
                      failWait(
                          AttachmentException.forUnavailable(
                              "The attachment is not on this device, and nothing of it has arrived for "
                                  + timeoutMillis
                                  + " ms. "
                                  + (source == null
                                      ? "Other downloads go first"
                                      : source.getLastFailure())));
                    }
                  });
    }

    /** A queued reader does not time out while the downloads before it advance. */
    private long getProgress() {
      return source != null
          ? source.getProgress()
          : readers.stream()
              .mapToLong(other -> other.download == null ? 0 : other.download.getProgress())
              .sum();
    }

    private void failWait(DunDbException failure) {
      timer.cancel();
      closeDownload();
      CompletableFuture<Void> result = wait;
      wait = null;
      if (readers.remove(this)) {
        context.executor().execute(AttachmentFetcher.this::updateReaders);
      }
      if (result != null) {
        result.completeExceptionally(failure);
      }
    }

    private final class DownloadListener implements RangeDownload.Listener {
      @Override
      public void onProgress() {
        updateReaders();
      }

      @Override
      public void onFailed(DunDbException failure) {
        failWait(failure);
      }
    }
  }
}
