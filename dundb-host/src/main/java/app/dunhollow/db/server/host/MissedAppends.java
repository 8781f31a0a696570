package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.GroupSummary;
import app.dunhollow.db.server.proto.SummaryPage;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The budget for the sessions that follow failed appends. A slow, lost or refilling owner fails
 * every append, and a session for each would overload all three owners. So beyond the budget, this
 * host only sends that owner the group's summary, and its {@link RepairQueue} fetches the group at
 * the rate that the load allows. See journal/host-failover.md. Thread-safe.
 */
final class MissedAppends {
  /** Also the size of a burst. A host with many groups has no budget. */
  static final int SESSIONS_PER_SECOND = 20;

  private static final long SEND_DELAY_MILLIS = 250;
  private static final int PAGE_SIZE = 2_000;

  private final MaintenanceContext context;
  private final SummaryPublisher publisher;
  private final RateLimit sessionRate;

  /** An owner has an entry from its first missed append until it has accepted all summaries. */
  private final Map<MachineId, Set<GroupId>> groupsByOwner = new HashMap<>();

  MissedAppends(MaintenanceContext context, SummaryPublisher publisher) {
    this.context = context;
    this.publisher = publisher;
    sessionRate = new RateLimit(context.clock(), SESSIONS_PER_SECOND);
  }

  /** Returns false if the caller should sync the group in sessions. */
  synchronized boolean tryDefer(MachineId owner, GroupId groupId) {
    if (!context.storage().hasManyGroups() && sessionRate.tryAcquire()) {
      return false;
    }
    if (!groupsByOwner.containsKey(owner)) {
      context.executor().schedule(SEND_DELAY_MILLIS, () -> sendSummaries(owner));
    }
    groupsByOwner.computeIfAbsent(owner, unused -> new LinkedHashSet<>()).add(groupId);
    return true;
  }

  /** Returns whether an owner has yet to learn that it lacks entries. */
  synchronized boolean isPending() {
    return !groupsByOwner.isEmpty();
  }

  private void sendSummaries(MachineId owner) {
    List<GroupId> groupIds = takePage(owner);
    if (groupIds.isEmpty()) {
      return;
    }
    SummaryPage.Builder page = SummaryPage.newBuilder();
    for (GroupId groupId : groupIds) {
      ByteString digest = findDigest(groupId);
      if (digest != null) {
        page.addGroups(GroupSummary.newBuilder().setGroupId(groupId.bytes()).setDigest(digest));
      }
    }
    context
        .peers()
        .callPeer(
            owner,
            FleetRequest.newBuilder().setSummaries(page),
            response -> {
              // An unreachable owner gets all summaries when it returns.
              if ((response == null || !response.getDone()) && context.peers().isReachable(owner)) {
                publisher.requestDelayedScan(List.of(owner));
              }
              context.executor().schedule(SEND_DELAY_MILLIS, () -> sendSummaries(owner));
            });
  }

  /** The scrubber repairs a group whose digest is unreadable. */
  private @Nullable ByteString findDigest(GroupId groupId) {
    try {
      return context.storage().findDigest(groupId);
    } catch (StorageException e) {
      return null;
    }
  }

  private synchronized List<GroupId> takePage(MachineId owner) {
    Set<GroupId> pending = requireNonNull(groupsByOwner.get(owner));
    List<GroupId> page = pending.stream().limit(PAGE_SIZE).toList();
    page.forEach(pending::remove);
    if (page.isEmpty()) {
      groupsByOwner.remove(owner);
    }
    return page;
  }
}
