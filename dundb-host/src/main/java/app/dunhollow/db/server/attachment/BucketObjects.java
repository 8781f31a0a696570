package app.dunhollow.db.server.attachment;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.attachment.AttachmentFile;
import app.dunhollow.db.replication.attachment.CiphertextSource;
import com.google.protobuf.ByteString;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects of one group. Each upload gets a random <b>generation</b>, so a deletion that a
 * majority has agreed on can never hit a later upload of the same attachment. Thread-safe.
 */
final class BucketObjects {
  private static final Logger LOG = LoggerFactory.getLogger(BucketObjects.class);

  /** Each request costs a round trip, and each reader keeps this many segments in memory. */
  private static final int SEGMENTS_PER_READ = 32;

  private final ObjectBucket bucket;
  private final String prefix;

  BucketObjects(ObjectBucket bucket, GroupId groupId) {
    this.bucket = bucket;
    prefix = Bytes.encodeHex(groupId.bytes()) + "/";
  }

  /** Uploads the complete {@code file}, verifying each segment. */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no iterator.
  void putObject(AttachmentFile file, long generation) {
    AttachmentId id = file.getId();
    bucket.putObject(
        createKey(id, generation),
        id.getStoredBytes(),
        () -> {
          Iterator<InputStream> parts =
              IntStream.rangeClosed(0, id.getSegmentCount())
                  .mapToObj(index -> openPart(file, index))
                  .iterator();
          return new SequenceInputStream(
              new Enumeration<InputStream>() {
                @Override
                public boolean hasMoreElements() {
                  return parts.hasNext();
                }

                @Override
                public InputStream nextElement() {
                  return parts.next();
                }
              });
        });
  }

  boolean hasObject(AttachmentId id, long generation) {
    return bucket.hasObject(createKey(id, generation));
  }

  void deleteObject(AttachmentId id, long generation) {
    bucket.deleteObject(createKey(id, generation));
  }

  List<Long> listGenerations(AttachmentId id) {
    return bucket.listKeys(prefix + id + ".").stream()
        .map(key -> Long.parseUnsignedLong(key.substring(key.lastIndexOf('.') + 1), 16))
        .toList();
  }

  void deleteAll() {
    bucket.listKeys(prefix).forEach(bucket::deleteObject);
  }

  /** {@code onDamaged} runs if the object is missing or fails its verification. */
  CiphertextSource openObject(AttachmentId id, long generation, Runnable onDamaged) {
    return new ObjectSource(id, createKey(id, generation), onDamaged);
  }

  private static InputStream openPart(AttachmentFile file, int index) {
    ByteString part =
        index == file.getId().getSegmentCount() ? file.findHashes() : file.readSegment(index);
    if (part == null) {
      throw StorageException.forDamage(
          "The copy of attachment " + file.getId() + " is incomplete", null);
    }
    return part.newInput();
  }

  private String createKey(AttachmentId id, long generation) {
    return prefix + id + "." + Long.toHexString(generation);
  }

  private final class ObjectSource implements CiphertextSource {
    private final AttachmentId id;
    private final String key;
    private final Runnable onDamaged;
    private @Nullable ByteString hashes;
    private ByteString buffer = ByteString.EMPTY;
    private long bufferOffset;

    ObjectSource(AttachmentId id, String key, Runnable onDamaged) {
      this.id = id;
      this.key = key;
      this.onDamaged = onDamaged;
    }

    @Override
    public @Nullable ByteString findHashes() {
      if (hashes == null) {
        int segmentCount = id.getSegmentCount();
        // One request brings the whole of a photo.
        ByteString stored =
            readBytes(
                segmentCount <= 2 * SEGMENTS_PER_READ ? 0 : id.getSegmentOffset(segmentCount),
                id.getStoredBytes(),
                id.getSegmentOffset(segmentCount),
                segmentCount * Hashes.LENGTH);
        hashes = checkIntact(stored, AttachmentFile.matchesId(id, stored));
      }
      return hashes;
    }

    @Override
    public @Nullable ByteString readSegment(int segmentIndex) {
      ByteString segmentHashes = findHashes();
      if (segmentHashes == null) {
        return null;
      }
      long offset = id.getSegmentOffset(segmentIndex);
      ByteString ciphertext =
          readBytes(
              offset,
              id.getSegmentOffset(Math.min(id.getSegmentCount(), segmentIndex + SEGMENTS_PER_READ)),
              offset,
              id.getSegmentLength(segmentIndex));
      return checkIntact(
          ciphertext, AttachmentFile.matchesSegment(segmentHashes, segmentIndex, ciphertext));
    }

    @Override
    public void close() {
      buffer = ByteString.EMPTY;
    }

    /** Unless the buffer has the bytes, it is filled from {@code fillStart} to {@code fillEnd}. */
    private ByteString readBytes(long fillStart, long fillEnd, long offset, int length) {
      if (!containsRange(offset, length)) {
        ByteString stored = bucket.readRange(key, fillStart, (int) (fillEnd - fillStart));
        buffer = stored == null ? ByteString.EMPTY : stored;
        bufferOffset = fillStart;
      }
      int start = (int) (offset - bufferOffset);
      return containsRange(offset, length)
          ? buffer.substring(start, start + length)
          : ByteString.EMPTY;
    }

    private boolean containsRange(long offset, int length) {
      return offset >= bufferOffset && offset + length <= bufferOffset + buffer.size();
    }

    private @Nullable ByteString checkIntact(ByteString part, boolean intact) {
      if (!intact) {
        LOG.error("An object of the bucket is missing or damaged: key={}", key);
        onDamaged.run();
      }
      return intact ? part : null;
    }
  }
}
