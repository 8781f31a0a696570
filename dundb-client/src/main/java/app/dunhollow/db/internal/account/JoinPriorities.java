package app.dunhollow.db.internal.account;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.internal.engine.GroupEngine;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Pauses the other joins of an account while the app waits for a group, so that this one has the
 * link and the processor to itself. Thread-safe; no method blocks.
 */
final class JoinPriorities {
  /** Less than the time after which a join without progress must report an error. */
  private static final long MAX_PAUSE_MILLIS = 7_000;

  private static final int MAX_REQUEST_COUNT = 64;

  private final AccountGroups groups;
  private final Clock clock;
  private final Set<GroupId> joins = new LinkedHashSet<>();
  private final Set<GroupId> requestedGroups = new LinkedHashSet<>();
  private long deadlineMillis = Long.MAX_VALUE;

  JoinPriorities(AccountGroups groups, Clock clock) {
    this.groups = groups;
    this.clock = clock;
  }

  /**
   * Records that the app uses {@code groupId}, which may be absent. Returns whether that is new.
   */
  synchronized boolean requestGroup(GroupId groupId) {
    boolean isNew = requestedGroups.size() < MAX_REQUEST_COUNT && requestedGroups.add(groupId);
    if (isNew) {
      updatePauses();
    }
    return isNew;
  }

  /** Removes and returns a requested group of {@code groupIds}, or else the first one. */
  synchronized GroupId takeNext(Set<GroupId> groupIds) {
    GroupId next =
        requestedGroups.stream()
            .filter(groupIds::contains)
            .findFirst()
            .orElseGet(() -> groupIds.iterator().next());
    groupIds.remove(next);
    return next;
  }

  synchronized void addJoin(GroupId groupId) {
    joins.add(groupId);
    updatePauses();
  }

  /** Returns whether a join of {@code groupId} must wait for another. */
  synchronized boolean isOutranked(GroupId groupId) {
    return !requestedGroups.contains(groupId)
        && clock.getMonotonicMillis() < deadlineMillis
        && requestedGroups.stream()
            .anyMatch(requested -> joins.contains(requested) && isJoining(requested));
  }

  /** Returns the monotonic time at which to call this again. */
  synchronized long updatePauses() {
    boolean anyPaused = false;
    for (GroupId groupId : List.copyOf(joins)) {
      boolean joining = isJoining(groupId);
      boolean paused = joining && isOutranked(groupId);
      groups.setPaused(groupId, paused);
      anyPaused |= paused;
      if (!joining) {
        joins.remove(groupId);
      }
    }
    if (anyPaused) {
      deadlineMillis = Math.min(deadlineMillis, clock.getMonotonicMillis() + MAX_PAUSE_MILLIS);
    } else if (requestedGroups.stream().noneMatch(joins::contains)) {
      deadlineMillis = Long.MAX_VALUE;
    }
    return anyPaused ? deadlineMillis : Long.MAX_VALUE;
  }

  /** Discards the requests for groups that have arrived, or that no directory lists. */
  synchronized void discardEndedRequests() {
    requestedGroups.retainAll(joins);
  }

  /** Resumes all joins. */
  synchronized void reset() {
    requestedGroups.clear();
    updatePauses();
    joins.clear();
  }

  private boolean isJoining(GroupId groupId) {
    GroupEngine engine = groups.findOpenEngine(groupId);
    return engine != null
        && GroupState.valueOf(engine.getReplica().getStatus().state().name()).isJoining();
  }
}
