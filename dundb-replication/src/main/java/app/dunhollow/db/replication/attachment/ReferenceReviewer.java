package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.replication.proto.AttachmentClaim;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops offering a refused attachment while no row refers to it, and resumes when one does.
 * Confined to the attachment executor.
 */
final class ReferenceReviewer {
  /** Each review scans the tables. */
  private static final long REVIEW_DELAY_MILLIS = 500;

  private final AttachmentContext context;
  private final AttachmentIndex index;
  private final Supplier<@Nullable GroupView> views;
  private final GroupAttachments.Owner owner;
  private final Supplier<List<AttachmentEntry>> refusals;
  private final FormerFleetQuery formerFleetQuery;
  private boolean reviewQueued;
  private boolean closed;

  ReferenceReviewer(
      AttachmentContext context,
      Supplier<@Nullable GroupView> views,
      GroupAttachments.Owner owner,
      Supplier<List<AttachmentEntry>> refusals) {
    this.context = context;
    this.views = views;
    this.owner = owner;
    this.refusals = refusals;
    index = context.index();
    formerFleetQuery = new FormerFleetQuery(context);
  }

  /** Returns whether this device could upload {@code entry}, but has stopped offering it. */
  static boolean isUnused(AttachmentEntry entry) {
    return entry.isComplete() && entry.hasMarker(AttachmentEntry.UNUSED);
  }

  void requestReview() {
    if (!reviewQueued) {
      reviewQueued = true;
      context.executor().schedule(REVIEW_DELAY_MILLIS, this::runReview);
    }
  }

  void close() {
    closed = true;
    formerFleetQuery.close();
  }

  private void runReview() {
    reviewQueued = false;
    List<AttachmentEntry> refused = refusals.get();
    List<AttachmentEntry> unused = index.listEntries();
    unused.removeIf(entry -> !isUnused(entry));
    Set<AttachmentId> referencedIds =
        closed || (refused.isEmpty() && unused.isEmpty()) ? null : owner.listReferencedIds();
    if (referencedIds == null) {
      return;
    }
    for (AttachmentEntry entry : unused) {
      if (referencedIds.contains(entry.id())) {
        index.deleteMarker(entry.id(), AttachmentEntry.UNUSED);
      }
    }
    for (AttachmentEntry entry : refused) {
      GroupView view = requireNonNull(views.get());
      if (!referencedIds.contains(entry.id())) {
        markUnused(entry);
      } else if (entry.isComplete()) {
        claimAboveFork(entry, view.forkClaim());
      } else if (entry.listClaims().isEmpty()) {
        formerFleetQuery.untrackIfAbsent(entry.id(), view.formerFleets());
      }
    }
  }

  /** After the restore of a disk image, a new commit can have the sequence of an erased one. */
  private void claimAboveFork(AttachmentEntry refused, @Nullable AttachmentClaim claim) {
    if (claim != null && refused.hasMarker(AttachmentEntry.UNCONFIRMED)) {
      index.updateMarkers(refused.id(), entry -> entry.withClaims(List.of(claim)));
    }
  }

  private void markUnused(AttachmentEntry refused) {
    index.updateMarkers(
        refused.id(),
        entry ->
            entry.listClaims().equals(refused.listClaims())
                ? entry
                    .withoutMarkers(AttachmentEntry.UNCONFIRMED)
                    .withMarker(AttachmentEntry.UNUSED)
                : entry);
  }
}
