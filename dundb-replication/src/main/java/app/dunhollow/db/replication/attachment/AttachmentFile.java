package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentDisk;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.attachment.AttachmentEntry.Content;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored segments of one attachment, followed by their hashes. Every read is verified, and
 * damage turns complete content into partial content. A partial file is sparse and needs no fsync:
 * a segment is present if it has its hash. Thread-safe.
 */
public final class AttachmentFile implements CiphertextSource {
  private static final Logger LOG = LoggerFactory.getLogger(AttachmentFile.class);

  /** Bounds the time of the last fsync, and what a power loss makes a peer send again. */
  static final int SEGMENTS_PER_SYNC = 256;

  private static final ByteString EMPTY_TAG = Bytes.wrap(new byte[AttachmentId.TAG_BYTES]);

  private final AttachmentIndex index;
  private final AttachmentId id;

  /** The segments that seem to be stored, and those of them that are known to be intact. */
  private final BitSet present = new BitSet();

  private final BitSet verified = new BitSet();
  private AttachmentDisk.@Nullable File file;
  private @Nullable ByteString hashes;
  private int unsyncedCount;
  private boolean closed;

  /** Guarded by the index. */
  int userCount;

  AttachmentFile(AttachmentIndex index, AttachmentId id) {
    this.index = index;
    this.id = id;
  }

  public AttachmentId getId() {
    return id;
  }

  @Override
  public synchronized @Nullable ByteString findHashes() {
    loadContent();
    return hashes;
  }

  /** Creates the partial file if there is none, so that it counts towards the quota. */
  public synchronized void reserveContent() {
    loadContent();
    if (file == null && !closed) {
      file = index.openContent(id);
    }
  }

  /** Returns false if {@code segmentHashes} do not belong to the id. */
  public synchronized boolean writeHashes(ByteString segmentHashes) {
    if (findHashes() == null) {
      if (closed || !matchesId(id, segmentHashes)) {
        return false;
      }
      reserveContent();
      requireNonNull(file).writeBytes(id.getSegmentOffset(id.getSegmentCount()), segmentHashes);
      hashes = segmentHashes;
    }
    completeIfWhole();
    return true;
  }

  /** Returns false if the hashes are missing, or {@code ciphertext} does not match them. */
  public synchronized boolean writeSegment(int segmentIndex, ByteString ciphertext) {
    ByteString segmentHashes = findHashes();
    if (segmentHashes == null
        || segmentIndex < 0
        || segmentIndex >= id.getSegmentCount()
        || !matchesSegment(segmentHashes, segmentIndex, ciphertext)) {
      return false;
    }
    if (!present.get(segmentIndex)) {
      AttachmentDisk.File target = requireNonNull(file);
      target.writeBytes(id.getSegmentOffset(segmentIndex), ciphertext);
      present.set(segmentIndex);
      verified.set(segmentIndex);
      if (++unsyncedCount % SEGMENTS_PER_SYNC == 0) {
        target.syncContent();
      }
      completeIfWhole();
    }
    return true;
  }

  @Override
  public synchronized @Nullable ByteString readSegment(int segmentIndex) {
    ByteString segmentHashes = findHashes();
    if (segmentHashes == null || !present.get(segmentIndex)) {
      return null;
    }
    ByteString ciphertext =
        requireNonNull(file)
            .readBytes(id.getSegmentOffset(segmentIndex), id.getSegmentLength(segmentIndex));
    if (matchesSegment(segmentHashes, segmentIndex, ciphertext)) {
      verified.set(segmentIndex);
      return ciphertext;
    }
    present.clear(segmentIndex);
    verified.clear(segmentIndex);
    markIncomplete();
    return null;
  }

  /** Returns the segments that must still be written. */
  public synchronized BitSet listMissing() {
    loadContent();
    BitSet missing = (BitSet) present.clone();
    missing.flip(0, id.getSegmentCount());
    return missing;
  }

  /** Returns whether {@link #readSegment} will probably succeed. */
  public synchronized boolean hasSegment(int segmentIndex) {
    return findHashes() != null && present.get(segmentIndex);
  }

  /** Returns how much of the plaintext the stored segments hold. */
  public synchronized long countPresentBytes() {
    loadContent();
    int lastIndex = id.getSegmentCount() - 1;
    return (long) present.cardinality() * AttachmentId.SEGMENT_BYTES
        - (present.get(lastIndex)
            ? (lastIndex + 1L) * AttachmentId.SEGMENT_BYTES - id.getSize()
            : 0);
  }

  /**
   * Deletes the content and applies {@code update} to the markers, if {@code condition} holds. No
   * claim can arrive in between.
   */
  public synchronized boolean eraseIf(
      Predicate<AttachmentEntry> condition, UnaryOperator<AttachmentEntry> update) {
    synchronized (index) {
      if (!condition.test(index.getEntry(id))) {
        return false;
      }
      closeContent();
      index.setContent(id, Content.NONE);
      index.updateMarkers(id, update);
      return true;
    }
  }

  @Override
  public synchronized void close() {
    if (index.releaseFile(this)) {
      closed = true;
      closeContent();
    }
  }

  /** Returns whether {@code segmentHashes} are those of {@code id}. */
  public static boolean matchesId(AttachmentId id, ByteString segmentHashes) {
    return segmentHashes.size() == id.getSegmentCount() * Hashes.LENGTH
        && AttachmentId.compute(id.getSize(), segmentHashes).equals(id);
  }

  /** Returns whether {@code ciphertext} has its hash in the verified {@code segmentHashes}. */
  public static boolean matchesSegment(
      ByteString segmentHashes, int segmentIndex, ByteString ciphertext) {
    return AttachmentId.hashSegment(ciphertext)
        .equals(
            segmentHashes.substring(
                segmentIndex * Hashes.LENGTH, (segmentIndex + 1) * Hashes.LENGTH));
  }

  private void loadContent() {
    if (file != null || closed || index.getEntry(id).content() == Content.NONE) {
      return;
    }
    AttachmentDisk.File opened = index.openContent(id);
    file = opened;
    int segmentCount = id.getSegmentCount();
    ByteString stored =
        opened.readBytes(id.getSegmentOffset(segmentCount), segmentCount * Hashes.LENGTH);
    if (matchesId(id, stored)) {
      hashes = stored;
    } else {
      markIncomplete();
    }
    boolean complete = index.getEntry(id).isComplete();
    for (int segmentIndex = 0; segmentIndex < segmentCount; segmentIndex++) {
      long tagOffset = id.getSegmentOffset(segmentIndex + 1) - AttachmentId.TAG_BYTES;
      present.set(
          segmentIndex,
          complete || !opened.readBytes(tagOffset, AttachmentId.TAG_BYTES).equals(EMPTY_TAG));
    }
    if (!complete && hashes != null) {
      // This finds the damaged segment of a file that was complete.
      completeIfWhole();
    }
  }

  private void completeIfWhole() {
    int segmentCount = id.getSegmentCount();
    if (present.nextClearBit(0) < segmentCount || index.getEntry(id).isComplete()) {
      return;
    }
    for (int segmentIndex = verified.nextClearBit(0);
        segmentIndex < segmentCount;
        segmentIndex = verified.nextClearBit(segmentIndex + 1)) {
      readSegment(segmentIndex);
    }
    if (present.nextClearBit(0) == segmentCount) {
      requireNonNull(file).syncContent();
      index.setContent(id, Content.COMPLETE);
    }
  }

  private void markIncomplete() {
    if (index.getEntry(id).isComplete()) {
      LOG.warn("A stored attachment is damaged, and is fetched again: attachmentId={}", id);
      index.setContent(id, Content.PARTIAL);
    }
  }

  private void closeContent() {
    AttachmentDisk.File previous = file;
    file = null;
    hashes = null;
    present.clear();
    verified.clear();
    if (previous != null) {
      previous.close();
    }
  }
}
