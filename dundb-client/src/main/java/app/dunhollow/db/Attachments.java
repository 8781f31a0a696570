package app.dunhollow.db;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A group's photos and files. An attachment is immutable, encrypted, and not part of a join; a
 * column of type {@code TEXT ATTACHMENT} holds its reference. Thread-safe.
 */
public interface Attachments {
  /** The largest attachment: 2 GiB. */
  long MAX_SIZE = 2L << 30;

  /** How long {@link #openAttachment(String)} and its reads wait without receiving anything. */
  Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Reads {@code content} to its end, without closing it, and returns the reference once the bytes
   * are on this device's disk. It works offline. Write the reference into a row within seven days.
   *
   * @throws IOException if {@code content} throws it
   * @throws app.dunhollow.db.error.LimitExceededException above {@link #MAX_SIZE}
   */
  String addAttachment(InputStream content) throws IOException;

  /** Opens all bytes of {@code reference}, with {@link #DEFAULT_TIMEOUT}. */
  default InputStream openAttachment(String reference) {
    return openAttachment(reference, 0, Long.MAX_VALUE, DEFAULT_TIMEOUT);
  }

  /**
   * Opens up to {@code length} bytes from {@code offset} on, and downloads those that this device
   * lacks. It returns when the first of them are here. A later failure is an {@link IOException} of
   * the stream, whose cause is the {@link app.dunhollow.db.error.DunDbException}. Every byte is
   * verified before it is returned.
   *
   * @param timeout the longest wait in which nothing arrives
   * @throws app.dunhollow.db.error.AttachmentException if no reachable machine has the bytes
   */
  InputStream openAttachment(String reference, long offset, long length, Duration timeout);

  /**
   * Downloads {@code reference} into the cache, after earlier prefetches and while no read is
   * waiting. It keeps trying until the result is cancelled or the device is closed.
   */
  CompletableFuture<Void> prefetchAttachment(String reference);

  /** Returns the size and the progress of {@code reference}, without using the network. */
  AttachmentStatus getStatus(String reference);

  /** Returns the totals of this group on this device. */
  AttachmentUsage getUsage();
}
