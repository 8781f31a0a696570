package app.dunhollow.db.server.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.attachment.AttachmentContext;
import app.dunhollow.db.replication.attachment.AttachmentEntry;
import app.dunhollow.db.replication.attachment.AttachmentFile;
import app.dunhollow.db.replication.attachment.AttachmentIndex;
import app.dunhollow.db.replication.attachment.CiphertextSource;
import app.dunhollow.db.replication.attachment.SweepRule;
import app.dunhollow.db.replication.proto.AttachmentOffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one group's complete files into the bucket, and keeps the markers that name their objects.
 * While the bucket fails, the files stay and are replicated as without one. Confined to the group's
 * attachment executor.
 */
final class BucketMover {
  private static final Logger LOG = LoggerFactory.getLogger(BucketMover.class);

  private final AttachmentContext context;
  private final AttachmentIndex index;
  private final BucketObjects objects;
  private final Random random;

  /** What waits for each running upload. */
  private final Map<AttachmentId, List<Runnable>> uploads = new HashMap<>();

  /** A wrong bucket option looks the same, so their markers stay until other content arrives. */
  private final Set<AttachmentId> damagedIds = new HashSet<>();

  BucketMover(AttachmentContext context, ObjectBucket bucket, Random random) {
    this.context = context;
    this.random = random;
    index = context.index();
    objects = new BucketObjects(bucket, context.groupId());
  }

  boolean isIdle() {
    return uploads.isEmpty();
  }

  CiphertextSource openSource(AttachmentId id) {
    AttachmentEntry entry = index.getEntry(id);
    List<Long> generations = entry.listNumbers(AttachmentEntry.OBJECT);
    return entry.isComplete() || generations.isEmpty()
        ? index.openFile(id)
        : objects.openObject(id, generations.get(0), () -> damagedIds.add(id));
  }

  /** Uploads the file of {@code id} if it is complete. Runs {@code next} also after a failure. */
  void moveFile(AttachmentId id, Runnable next) {
    AttachmentEntry entry = index.getEntry(id);
    if (!entry.isComplete()) {
      next.run();
    } else if (uploads.containsKey(id)) {
      uploads.get(id).add(next);
    } else {
      long generation =
          entry.listNumbers(AttachmentEntry.UPLOADING).stream()
              .findFirst()
              .orElseGet(() -> random.nextLong() | 1);
      // Without this marker, nothing would delete an object whose upload a crash has interrupted.
      String marker = AttachmentEntry.createMarker(AttachmentEntry.UPLOADING, generation);
      try {
        index.updateMarkers(id, each -> each.withMarker(marker));
        index.syncNames();
      } catch (StorageException e) {
        LOG.warn("Cannot move attachment {} into the bucket: {}", id, e.getMessage());
        next.run();
        return;
      }
      uploads.put(id, new ArrayList<>(List.of(next)));
      context.executor().getScheduler().executeInBackground(() -> uploadFile(id, generation));
    }
  }

  /**
   * Takes the object that {@code offer} names, and returns its generations that stay unused here.
   */
  List<Long> reviewOffer(AttachmentId id, AttachmentOffer offer, boolean fromHost) {
    AttachmentEntry entry = index.getEntry(id);
    List<Long> own = entry.listNumbers(AttachmentEntry.OBJECT);
    long offered = fromHost ? offer.getGeneration() : 0;
    if (!own.isEmpty() && offer.getHasContent() && !own.contains(offered)) {
      if (damagedIds.remove(id) || (!fromHost && !hasObject(id, own.get(0), true))) {
        entry = index.updateMarkers(id, BucketMover::retireOwnObjects);
        own = List.of();
      }
    }
    if (own.isEmpty()
        && offered != 0
        && !uploads.containsKey(id)
        && !context.sweepRule().get().isGarbage(entry)
        && !entry.listNumbers(AttachmentEntry.RETIRED).contains(offered)
        && hasObject(id, offered, false)) {
      useObject(id, offered);
    }
    if (!fromHost || index.getEntry(id).isAvailable()) {
      return List.of();
    }
    for (long generation : offer.getRetiredGenerationsList()) {
      String marker = AttachmentEntry.createMarker(AttachmentEntry.RETIRED, generation);
      // The owners would otherwise return the marker of a deleted object to each other forever.
      if (!index.getEntry(id).hasMarker(marker) && hasObject(id, generation, true)) {
        index.updateMarkers(id, each -> each.withMarker(marker));
      }
    }
    return offer.getRetiredGenerationsList();
  }

  /**
   * Deletes an object that a majority of the owners has retired. The attachment's other objects are
   * retired here, since the only host that knew one may have lost its disk.
   */
  void deleteObject(AttachmentId id, long generation) {
    if (!uploads.containsKey(id)) {
      for (long listed : objects.listGenerations(id)) {
        index.updateMarkers(
            id,
            each -> each.withMarker(AttachmentEntry.createMarker(AttachmentEntry.RETIRED, listed)));
      }
      objects.deleteObject(id, generation);
      String marker = AttachmentEntry.createMarker(AttachmentEntry.RETIRED, generation);
      index.updateMarkers(id, each -> each.withMarkers(markers -> markers.remove(marker)));
    }
  }

  void deleteAll() {
    objects.deleteAll();
  }

  private void uploadFile(AttachmentId id, long generation) {
    boolean stored = false;
    try (AttachmentFile file = index.openFile(id)) {
      objects.putObject(file, generation);
      stored = true;
    } catch (StorageException e) {
      LOG.warn("Cannot move attachment {} into the bucket: {}", id, e.getMessage());
    } finally {
      boolean succeeded = stored;
      context.executor().execute(() -> finishUpload(id, generation, succeeded));
    }
  }

  private void finishUpload(AttachmentId id, long generation, boolean stored) {
    List<Runnable> waiters = requireNonNull(uploads.remove(id));
    try {
      if (stored
          && index.getEntry(id).listNumbers(AttachmentEntry.UPLOADING).contains(generation)) {
        useObject(id, generation);
      }
    } catch (StorageException e) {
      LOG.warn("Cannot record the object of attachment {}: {}", id, e.getMessage());
    }
    waiters.forEach(Runnable::run);
  }

  private void useObject(AttachmentId id, long generation) {
    String uploadMarker = AttachmentEntry.createMarker(AttachmentEntry.UPLOADING, generation);
    index.updateMarkers(
        id,
        entry ->
            retireOwnObjects(entry.withMarkers(markers -> markers.remove(uploadMarker)))
                .withMarker(AttachmentEntry.createMarker(AttachmentEntry.OBJECT, generation))
                .withoutMarkers(AttachmentEntry.ERASED));
    index.syncNames();
    try (AttachmentFile file = index.openFile(id)) {
      file.eraseIf(entry -> true, entry -> entry);
    }
  }

  private boolean hasObject(AttachmentId id, long generation, boolean resultInOutage) {
    try {
      return objects.hasObject(id, generation);
    } catch (StorageException e) {
      LOG.warn("Cannot look up attachment {} in the bucket: {}", id, e.getMessage());
      return resultInOutage;
    }
  }

  private static AttachmentEntry retireOwnObjects(AttachmentEntry entry) {
    return entry
        .withoutMarkers(AttachmentEntry.OBJECT)
        .withoutMarkers(AttachmentEntry.UPLOADING)
        .withMarkers(markers -> markers.addAll(SweepRule.retireObjects(entry).markers()));
  }
}
