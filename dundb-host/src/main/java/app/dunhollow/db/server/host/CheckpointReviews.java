package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.state.CheckpointStore;
import app.dunhollow.db.replication.store.RecordStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Loads an idle group when the retention period of its checkpoint ends. The group stores that time.
 * Only one that is near has a timer, because the daily pass of the {@link Scrubber} reads all
 * others. Confined to the maintenance executor.
 */
final class CheckpointReviews {
  private static final long MAX_TIMER_MILLIS = TimeUnit.DAYS.toMillis(3);

  private final MaintenanceContext context;
  private final Map<GroupId, Cancellable> timers = new HashMap<>();

  CheckpointReviews(MaintenanceContext context) {
    this.context = context;
  }

  /** Reads the stored time of {@code groupId}, and sets its timer if that is near. */
  void scheduleReview(GroupId groupId) {
    CheckpointState record =
        new CheckpointStore(new RecordStore(context.storage().getStore(groupId)), context.clock())
            .getRecord();
    Cancellable previous = timers.remove(groupId);
    if (previous != null) {
      previous.cancel();
    }
    long delayMillis = Math.max(0, record.getReviewAtMillis() - context.clock().getWallMillis());
    if (record.hasReviewAtMillis() && delayMillis <= MAX_TIMER_MILLIS) {
      timers.put(groupId, context.executor().schedule(delayMillis, () -> reviewGroup(groupId)));
    }
  }

  /** The other hosts confirm the time, and supply an objection or the snapshot. */
  private void reviewGroup(GroupId groupId) {
    timers.remove(groupId);
    if (context.storage().findDigest(groupId) != null) {
      var unused = context.groups().syncGroup(groupId, host -> true, List.of());
    }
  }
}
