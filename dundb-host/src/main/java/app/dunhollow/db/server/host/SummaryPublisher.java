package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import app.dunhollow.db.server.proto.GroupSummary;
import app.dunhollow.db.server.proto.SummaryPage;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends each other host the digests of the groups that it should share with this one, so that it
 * can fetch what it lacks. One scan of the group index serves all hosts and loads no group. The
 * scan also finds the groups that this host no longer owns. Confined to the maintenance executor.
 */
final class SummaryPublisher {
  /** Finds the differences that no restart, outage or new host list has announced. */
  static final long SCAN_INTERVAL_MILLIS = 300_000;

  /** Merges the requests that one event causes, and limits the rate of retries. */
  private static final long SCAN_DELAY_MILLIS = 200;

  private static final int PAGE_SIZE = 1_024;

  private final MaintenanceContext context;
  private final RepairQueue repairQueue;
  private final Set<MachineId> nextRecipients = new LinkedHashSet<>();
  private boolean scanRequested;
  private boolean scanning;

  private volatile boolean scanPending = true;

  /** The number of stored groups per set of owners, at the latest scan. */
  private volatile Map<Set<MachineId>, Integer> groupCounts = Map.of();

  SummaryPublisher(MaintenanceContext context, RepairQueue repairQueue) {
    this.context = context;
    this.repairQueue = repairQueue;
  }

  /** Scans for every reachable host now, and again after each {@link #SCAN_INTERVAL_MILLIS}. */
  void scanPeriodically() {
    context.executor().schedule(SCAN_INTERVAL_MILLIS, this::scanPeriodically);
    scheduleScan(context.peers().listReachablePeers());
  }

  /** Returns whether stored groups await the first scan or a requested one. Any thread. */
  boolean isScanPending() {
    return scanPending && context.storage().getGroupCount() > 0;
  }

  void requestScan(Collection<MachineId> recipients) {
    scanPending = true;
    scheduleScan(recipients);
  }

  private void scheduleScan(Collection<MachineId> recipients) {
    nextRecipients.addAll(recipients);
    scanRequested = true;
    if (!scanning) {
      scanning = true;
      context.executor().schedule(SCAN_DELAY_MILLIS, () -> new Scan().sendPage(ByteString.EMPTY));
    }
  }

  /** Returns how many groups of the latest scan have an unreachable owner. Any thread. */
  int countUnderReplicatedGroups() {
    return groupCounts.entrySet().stream()
        .filter(entry -> !entry.getKey().stream().allMatch(context.peers()::isReachable))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  private final class Scan {
    /** The instance of each recipient at the start of the scan. */
    private final Map<MachineId, Long> recipients = new LinkedHashMap<>();

    private final Map<Set<MachineId>, Integer> counts = new HashMap<>();
    private int pendingCallCount;

    Scan() {
      // The other hosts refuse the summaries of a drained one.
      if (context.peers().isSelfListed()) {
        nextRecipients.forEach(peer -> recipients.put(peer, context.peers().getInstance(peer)));
      }
      nextRecipients.clear();
      scanRequested = false;
    }

    void sendPage(ByteString afterGroupId) {
      List<GroupSummary> summaries;
      try {
        summaries = context.storage().listSummaries(afterGroupId, PAGE_SIZE);
      } catch (StorageException e) {
        scanning = false;
        throw e;
      }
      boolean last = summaries.size() < PAGE_SIZE;
      Map<MachineId, SummaryPage.Builder> pages = new LinkedHashMap<>();
      recipients.forEach(
          (peer, instance) ->
              pages.put(
                  peer, SummaryPage.newBuilder().setLast(last).setReceiverInstance(instance)));
      summaries.forEach(summary -> addSummary(summary, pages));
      Runnable next =
          last ? this::finishScan : () -> sendPage(summaries.get(PAGE_SIZE - 1).getGroupId());
      pendingCallCount = pages.size();
      if (pages.isEmpty()) {
        context.executor().execute(next);
      }
      pages.forEach(
          (peer, page) ->
              context
                  .peers()
                  .callPeer(
                      peer,
                      FleetRequest.newBuilder().setSummaries(page),
                      response -> handleResponse(peer, response, next)));
    }

    private void addSummary(GroupSummary summary, Map<MachineId, SummaryPage.Builder> pages) {
      GroupId groupId = new GroupId(summary.getGroupId());
      Set<MachineId> owners = Set.copyOf(context.policy().getHostList().selectHostIds(groupId));
      counts.merge(owners, 1, Integer::sum);
      if (!owners.contains(context.self())) {
        repairQueue.addHandover(groupId);
        return;
      }
      for (MachineId owner : owners) {
        pages.computeIfPresent(owner, (peer, page) -> page.addGroups(summary));
      }
    }

    private void handleResponse(MachineId peer, @Nullable FleetResponse response, Runnable next) {
      if (response == null || !response.getDone()) {
        recipients.remove(peer);
        if (context.peers().listReachablePeers().contains(peer)) {
          requestScan(List.of(peer));
        }
      }
      if (--pendingCallCount == 0) {
        next.run();
      }
    }

    private void finishScan() {
      groupCounts = counts;
      scanning = false;
      if (scanRequested) {
        scheduleScan(List.of());
      } else {
        scanPending = false;
      }
    }
  }
}
