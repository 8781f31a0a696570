package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentDisk;
import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.StorageException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The attachments of all groups of a device. It evicts the least recently used of those that hosts
 * have confirmed, and of the unfinished downloads, once they exceed the limit. Thread-safe.
 */
public final class AttachmentCache {
  public static final long DEFAULT_LIMIT_BYTES = 1L << 30;

  private static final Logger LOG = LoggerFactory.getLogger(AttachmentCache.class);

  private record Candidate(
      AttachmentIndex index, AttachmentId id, long byteCount, long useMillis) {}

  private final AttachmentDisk disk;
  private final long limitBytes;
  private final SerialExecutor executor;
  private final Map<GroupId, AttachmentIndex> indexes = new LinkedHashMap<>();
  private final AtomicBoolean evictionQueued = new AtomicBoolean();
  private boolean loadedAll;
  private volatile boolean closed;

  public AttachmentCache(AttachmentDisk disk, long limitBytes, Scheduler scheduler) {
    this.disk = disk;
    this.limitBytes = limitBytes;
    executor = new SerialExecutor(scheduler);
  }

  public AttachmentDisk getDisk() {
    return disk;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Lists the group's directory at the first call. */
  public synchronized AttachmentIndex getIndex(GroupId groupId) {
    return indexes.computeIfAbsent(
        groupId, unused -> new AttachmentIndex(disk.getDirectory(groupId)));
  }

  /** Returns whether the group has a file. Unlike {@link #getIndex}, it keeps nothing in memory. */
  public boolean hasFiles(GroupId groupId) {
    return !disk.getDirectory(groupId).listNames().isEmpty();
  }

  /** Durably deletes the attachments of a group that has been closed. */
  public void eraseGroup(GroupId groupId) {
    getIndex(groupId).eraseAll();
  }

  public void requestEviction() {
    if (evictionQueued.compareAndSet(false, true)) {
      executor.execute(this::evictExcess);
    }
  }

  public void close() {
    closed = true;
  }

  /**
   * Returns whether the hosts have the content, or it is an unfinished download. A member's
   * unfinished upload stays with its claims, because the sender will count this device as a holder.
   */
  public static boolean isEvictable(AttachmentEntry entry) {
    return entry.content() != AttachmentEntry.Content.NONE
        && !entry.hasMarker(AttachmentEntry.UNCONFIRMED)
        && !entry.hasMarker(AttachmentEntry.DRAFT)
        && (!entry.listNumbers(AttachmentEntry.FLEET).isEmpty()
            || (!entry.isComplete() && entry.listClaims().isEmpty()));
  }

  /** Returns about how much of the disk the content of {@code entry} takes. */
  public static long countLocalBytes(AttachmentIndex index, AttachmentEntry entry) {
    if (entry.content() != AttachmentEntry.Content.PARTIAL) {
      return entry.isComplete() ? entry.id().getStoredBytes() : 0;
    }
    try (AttachmentFile file = index.openFile(entry.id())) {
      return file.countPresentBytes() + (long) entry.id().getSegmentCount() * Hashes.LENGTH;
    }
  }

  private void evictExcess() {
    evictionQueued.set(false);
    try {
      List<AttachmentIndex> all = closed ? List.of() : listIndexes();
      if (all.stream().mapToLong(AttachmentIndex::getQuotaBytes).sum() > limitBytes) {
        evictFrom(all);
      }
    } catch (StorageException e) {
      LOG.warn("Cannot evict attachments: {}", e.toString());
    }
  }

  private void evictFrom(List<AttachmentIndex> all) {
    List<Candidate> candidates = new ArrayList<>();
    for (AttachmentIndex index : all) {
      for (AttachmentEntry entry : index.listEntries()) {
        if (isEvictable(entry) && !index.isOpen(entry.id())) {
          candidates.add(
              new Candidate(
                  index, entry.id(), countLocalBytes(index, entry), index.getUseMillis(entry)));
        }
      }
    }
    // The latest go first, so an attachment above the limit displaces no other.
    candidates.sort(Comparator.comparingLong(Candidate::useMillis).reversed());
    long keptBytes = 0;
    for (Candidate candidate : candidates) {
      keptBytes += candidate.byteCount() <= limitBytes ? candidate.byteCount() : 0;
      if ((keptBytes > limitBytes || candidate.byteCount() > limitBytes)
          && !closed
          && !candidate.index().isOpen(candidate.id())) {
        try (AttachmentFile file = candidate.index().openFile(candidate.id())) {
          file.eraseIf(
              entry -> isEvictable(entry) && !candidate.index().isPinned(entry.id()),
              entry -> entry.hasMarker(AttachmentEntry.TRACKED) ? entry : entry.withoutMarkers(""));
        }
      }
    }
    // No sweep runs in a group without files, so a power loss must not bring them back.
    candidates.stream().map(Candidate::index).distinct().forEach(AttachmentIndex::syncNames);
  }

  private synchronized List<AttachmentIndex> listIndexes() {
    if (!loadedAll) {
      disk.listGroups().forEach(this::getIndex);
      loadedAll = true;
    }
    return new ArrayList<>(indexes.values());
  }
}
