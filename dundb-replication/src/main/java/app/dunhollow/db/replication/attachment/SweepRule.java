package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.replication.proto.AttachmentClaim;
import app.dunhollow.db.replication.proto.AttachmentSweep;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Decides by the latest erased checkpoint which attachments no row can need. It stays valid until
 * the next one, so a copy from a restored disk is erased again.
 */
public final class SweepRule {
  public static final SweepRule NONE = new SweepRule(AttachmentSweep.getDefaultInstance());

  /** An app has this long between adding an attachment and writing its reference. */
  static final long DRAFT_LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(7);

  private final AttachmentSweep sweep;
  private final long[] fingerprints;
  private final Map<Long, Long> coveredSequences = new HashMap<>(0);

  public SweepRule(AttachmentSweep sweep) {
    this.sweep = sweep;
    fingerprints =
        sweep.getFingerprintsList().stream().mapToLong(Long::longValue).sorted().toArray();
    sweep
        .getCoveredSequencesList()
        .forEach(claim -> coveredSequences.put(claim.getAuthor(), claim.getSequence()));
  }

  public AttachmentSweep getSweep() {
    return sweep;
  }

  /** Returns whether the checkpoint covers every commit that wrote the reference, and lacks it. */
  public boolean isGarbage(AttachmentEntry entry) {
    List<AttachmentClaim> claims = entry.listClaims();
    return !isListed(entry.id())
        && !claims.isEmpty()
        && claims.stream()
            .allMatch(
                claim ->
                    claim.getSequence() <= coveredSequences.getOrDefault(claim.getAuthor(), -1L));
  }

  /** Erases the content of {@code id}, and marks it as erased, if it is garbage. */
  public boolean eraseIfGarbage(AttachmentIndex index, AttachmentId id) {
    return eraseIf(index, id, this::isGarbage);
  }

  /**
   * Does the same if another host has found {@code id} with {@code claims} to be garbage, and this
   * one knows no other claim. A refilled host has no sweep of its own.
   */
  public void eraseIfCovered(AttachmentIndex index, AttachmentId id, List<AttachmentClaim> claims) {
    eraseIf(index, id, entry -> !isListed(id) && entry.listClaims().equals(claims));
  }

  private static boolean eraseIf(
      AttachmentIndex index, AttachmentId id, Predicate<AttachmentEntry> condition) {
    try (AttachmentFile file = index.openFile(id)) {
      return file.eraseIf(
          condition,
          entry ->
              retireObjects(entry)
                  .withClaims(entry.listClaims())
                  .withMarker(AttachmentEntry.ERASED));
    }
  }

  /**
   * Durably erases the garbage. The unlisted attachments that no commit has claimed go too, if they
   * are older than this sweep. Their author keeps its draft, and sends it again with a claim.
   *
   * @param sweptAtMillis when this machine erased the checkpoint's commits
   */
  public void applyTo(AttachmentIndex index, long sweptAtMillis) {
    if (sweep.getCoveredSequencesCount() == 0) {
      return;
    }
    for (AttachmentEntry entry : index.listEntries()) {
      if (isGarbage(entry)) {
        if (!entry.hasMarker(AttachmentEntry.ERASED)
            || entry.isAvailable()
            || entry.content() != AttachmentEntry.Content.NONE) {
          eraseIfGarbage(index, entry.id());
        }
      } else if (!isListed(entry.id()) && entry.listClaims().isEmpty()) {
        long minAgeMillis = entry.hasMarker(AttachmentEntry.DRAFT) ? DRAFT_LIFETIME_MILLIS : 0;
        if (!index.isOpen(entry.id())
            && !(entry.hasMarker(AttachmentEntry.TRACKED) && index.isPinned(entry.id()))
            && index.getUseMillis(entry) + minAgeMillis <= sweptAtMillis) {
          try (AttachmentFile file = index.openFile(entry.id())) {
            file.eraseIf(each -> each.listClaims().isEmpty(), SweepRule::retireObjects);
          }
        }
      }
    }
    index.syncNames();
  }

  /** Returns an entry with only the markers of the bucket's objects that await their deletion. */
  public static AttachmentEntry retireObjects(AttachmentEntry entry) {
    return entry.withMarkers(
        markers -> {
          markers.removeIf(marker -> !marker.startsWith(AttachmentEntry.RETIRED));
          List<Long> generations = entry.listNumbers(AttachmentEntry.OBJECT);
          generations.addAll(entry.listNumbers(AttachmentEntry.UPLOADING));
          for (long generation : generations) {
            markers.add(AttachmentEntry.createMarker(AttachmentEntry.RETIRED, generation));
          }
        });
  }

  private boolean isListed(AttachmentId id) {
    return Arrays.binarySearch(fingerprints, id.getFingerprint()) >= 0;
  }
}
