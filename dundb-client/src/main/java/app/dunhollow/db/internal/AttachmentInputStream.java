package app.dunhollow.db.internal;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentCipher;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.error.AttachmentException;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.internal.engine.EngineLease;
import app.dunhollow.db.replication.attachment.AttachmentFetcher;
import app.dunhollow.db.replication.attachment.GroupAttachments;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Decrypts a range of an attachment on the reader's thread, and waits for the missing segments. */
final class AttachmentInputStream extends InputStream {
  private final EngineLease lease;
  private final GroupAttachments attachments;
  private final AttachmentFetcher.Reader reader;
  private final AttachmentCipher cipher;
  private final int segmentCount;
  private final long endOffset;
  private final AtomicBoolean closed = new AtomicBoolean();
  private long offset;
  private int segmentIndex = -1;
  private byte[] segment = new byte[0];

  /** Takes over {@code lease}. */
  AttachmentInputStream(
      EngineLease lease,
      AttachmentReference reference,
      long offset,
      long endOffset,
      long timeoutMillis) {
    this.lease = lease;
    this.offset = offset;
    this.endOffset = endOffset;
    cipher = new AttachmentCipher(reference.secret());
    segmentCount = reference.id().getSegmentCount();
    attachments = lease.getEngine().getAttachments().getActive();
    reader = attachments.openReader(reference.id(), toIndex(endOffset - 1) + 1, timeoutMillis);
  }

  /** Closes this stream if it throws. */
  void awaitFirstSegment() {
    try {
      if (offset < endOffset) {
        loadSegment();
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public int read() throws IOException {
    return prepareRead()
        ? Byte.toUnsignedInt(segment[(int) (offset++ % AttachmentId.SEGMENT_BYTES)])
        : -1;
  }

  @Override
  public int read(byte[] target, int targetOffset, int length) throws IOException {
    if (length == 0 || !prepareRead()) {
      return length == 0 ? 0 : -1;
    }
    int count = Math.min(length, available());
    System.arraycopy(
        segment, (int) (offset % AttachmentId.SEGMENT_BYTES), target, targetOffset, count);
    offset += count;
    return count;
  }

  /** Downloads nothing of the skipped bytes, unless they are already on their way. */
  @Override
  public long skip(long count) {
    long skipped = Math.max(0, Math.min(count, endOffset - offset));
    offset += skipped;
    return skipped;
  }

  @Override
  public int available() {
    return toIndex(offset) == segmentIndex
        ? (int) (Math.min(endOffset, (segmentIndex + 1L) * AttachmentId.SEGMENT_BYTES) - offset)
        : 0;
  }

  /** Also ends a read that waits on another thread. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      attachments.closeReader(reader);
      lease.close();
    }
  }

  private boolean prepareRead() throws IOException {
    if (closed.get()) {
      throw new IOException("The attachment stream is closed");
    }
    try {
      if (offset < endOffset && toIndex(offset) != segmentIndex) {
        loadSegment();
      }
    } catch (DunDbException e) {
      throw new IOException(e.getMessage(), e);
    }
    return offset < endOffset;
  }

  private void loadSegment() {
    int index = toIndex(offset);
    ByteString ciphertext = reader.readSegment(index);
    while (ciphertext == null) {
      awaitSegment(index);
      ciphertext = reader.readSegment(index);
    }
    byte[] plaintext = cipher.decryptSegment(index, index == segmentCount - 1, ciphertext);
    if (plaintext == null) {
      throw new InvalidRequestException("The key in the reference does not decrypt the attachment");
    }
    segment = plaintext;
    segmentIndex = index;
  }

  private void awaitSegment(int index) {
    try {
      reader.whenStored(index, index + 1).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      close();
      throw AttachmentException.forUnavailable("The thread was interrupted during the download");
    } catch (ExecutionException e) {
      throw (RuntimeException) requireNonNull(e.getCause());
    }
  }

  private static int toIndex(long byteOffset) {
    return (int) (byteOffset / AttachmentId.SEGMENT_BYTES);
  }
}
