package app.dunhollow.db.server.push;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.proto.PushSubscription;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The push subscriptions on a host's disk. Lists are ordered by device id. Thread-safe. */
public interface SubscriptionStore {
  /** Returns the readable subscriptions, which may include those of removed devices. May block. */
  List<PushSubscription> readSubscriptions(GroupId groupId);

  /**
   * Stores those of {@code added} that are new, deletes those of all devices that are not members,
   * and returns the result once it is on disk. That is empty after a failure, and for a group that
   * the operator has blocked. An unknown group has no subscription. May block on one read.
   */
  CompletableFuture<Optional<List<PushSubscription>>> mergeSubscriptions(
      GroupId groupId, List<PushSubscription> added);
}
