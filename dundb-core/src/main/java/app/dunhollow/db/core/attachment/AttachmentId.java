package app.dunhollow.db.core.attachment;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * Names the ciphertext of an attachment, and lets a machine without the key verify each segment. It
 * is the plaintext's size and a hash of the segments' hashes. See docs/format-attachments.md.
 */
public record AttachmentId(ByteString bytes) implements Comparable<AttachmentId> {
  public static final int LENGTH = 24;
  public static final long MAX_SIZE = 2L << 30;

  /** The plaintext of each segment but the last. */
  public static final int SEGMENT_BYTES = 64 * 1024;

  public static final int TAG_BYTES = 16;

  public AttachmentId {
    Bytes.checkLength("Attachment id", bytes, LENGTH);
    if (readSize(bytes) > MAX_SIZE) {
      throw new IllegalArgumentException(
          "Attachment has " + readSize(bytes) + " bytes, limit " + MAX_SIZE);
    }
  }

  /** {@code segmentHashes} concatenates the results of {@link #hashSegment}. */
  public static AttachmentId compute(long size, ByteString segmentHashes) {
    ByteString sizeBytes = Bytes.wrap(ByteBuffer.allocate(4).putInt((int) size).array());
    ByteString hash = Hashes.computeHash("dundb/attachment/1", sizeBytes, segmentHashes);
    return new AttachmentId(Bytes.wrap(sizeBytes.concat(hash).substring(0, LENGTH).toByteArray()));
  }

  public static ByteString hashSegment(ByteString ciphertext) {
    return Hashes.computeHash("dundb/attachment-segment/1", ciphertext);
  }

  /** Returns the size of the plaintext. */
  public long getSize() {
    return readSize(bytes);
  }

  /** An empty attachment has one segment. */
  public int getSegmentCount() {
    return (int) Math.max(1, (getSize() + SEGMENT_BYTES - 1) / SEGMENT_BYTES);
  }

  /**
   * Returns where segment {@code index} starts in the stored bytes. The segment count gives the
   * start of the hashes.
   */
  public long getSegmentOffset(int index) {
    return Math.min(getSize(), (long) index * SEGMENT_BYTES) + (long) index * TAG_BYTES;
  }

  /** Returns the length of the ciphertext of segment {@code index}. */
  public int getSegmentLength(int index) {
    return (int) (getSegmentOffset(index + 1) - getSegmentOffset(index));
  }

  /** Returns the size of the segments and their hashes. */
  public long getStoredBytes() {
    return getSize() + (long) getSegmentCount() * (TAG_BYTES + Hashes.LENGTH);
  }

  /**
   * Returns the 64 bits by which a checkpoint lists this id. A collision only delays an erasure.
   */
  public long getFingerprint() {
    return bytes.substring(4).asReadOnlyByteBuffer().getLong();
  }

  @Override
  public int compareTo(AttachmentId other) {
    return Bytes.ORDER.compare(bytes, other.bytes);
  }

  @Override
  public String toString() {
    return Bytes.encodeHex(bytes);
  }

  private static long readSize(ByteString bytes) {
    return bytes.asReadOnlyByteBuffer().getInt() & 0xFFFFFFFFL;
  }
}
