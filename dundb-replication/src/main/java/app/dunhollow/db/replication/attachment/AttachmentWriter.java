package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentCipher;
import app.dunhollow.db.core.attachment.AttachmentDisk;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;

/** Encrypts a stream into a new attachment, in one pass and with constant memory. */
public final class AttachmentWriter {
  private AttachmentWriter() {}

  /** Reads {@code content} to its end, and returns once the new draft is on disk. */
  public static AttachmentReference writeAttachment(
      AttachmentDisk disk, AttachmentIndex index, InputStream content, Random random)
      throws IOException {
    ByteString secret = Bytes.generateRandom(random, AttachmentReference.SECRET_LENGTH);
    String name = AttachmentIndex.TEMPORARY_PREFIX + Long.toHexString(random.nextLong());
    AttachmentDisk.File file = index.getDirectory().openFile(name);
    boolean added = false;
    try {
      AttachmentId id;
      try {
        id = writeSegments(disk, file, new AttachmentCipher(secret), content);
      } finally {
        file.close();
      }
      index.addDraft(name, id);
      added = true;
      index.syncNames();
      return new AttachmentReference(id, secret);
    } finally {
      if (!added) {
        index.getDirectory().deleteFile(name);
      }
    }
  }

  public static void checkSize(long size) {
    if (size > AttachmentId.MAX_SIZE) {
      throw new LimitExceededException(
          "Attachment has at least " + size + " bytes, limit " + AttachmentId.MAX_SIZE);
    }
  }

  private static AttachmentId writeSegments(
      AttachmentDisk disk, AttachmentDisk.File file, AttachmentCipher cipher, InputStream content)
      throws IOException {
    ByteString.Output hashes = ByteString.newOutput();
    // The extra byte shows whether a full segment is the last one.
    byte[] buffer = new byte[AttachmentId.SEGMENT_BYTES + 1];
    int bufferedCount = 0;
    long size = 0;
    long offset = 0;
    boolean last = false;
    for (int segmentIndex = 0; !last; segmentIndex++) {
      bufferedCount = fillBuffer(content, buffer, bufferedCount);
      checkSize(size + bufferedCount);
      last = bufferedCount < buffer.length;
      if (segmentIndex % AttachmentFile.SEGMENTS_PER_SYNC == 0 && disk.getFreeBytes() <= 0) {
        throw StorageException.forFullDisk(
            "The disk has no space for an attachment beyond the reserve for rows", null);
      }
      int length = Math.min(bufferedCount, AttachmentId.SEGMENT_BYTES);
      ByteString ciphertext = cipher.encryptSegment(segmentIndex, last, buffer, length);
      file.writeBytes(offset, ciphertext);
      AttachmentId.hashSegment(ciphertext).writeTo(hashes);
      offset += ciphertext.size();
      size += length;
      buffer[0] = buffer[AttachmentId.SEGMENT_BYTES];
      bufferedCount = 1;
    }
    ByteString segmentHashes = hashes.toByteString();
    file.writeBytes(offset, segmentHashes);
    file.syncContent();
    return AttachmentId.compute(size, segmentHashes);
  }

  private static int fillBuffer(InputStream content, byte[] buffer, int start) throws IOException {
    int end = start;
    for (int count = 0; count >= 0 && end < buffer.length; end += Math.max(0, count)) {
      count = content.read(buffer, end, buffer.length - end);
    }
    return end;
  }
}
