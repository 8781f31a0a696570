package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.server.proto.CopyRequest;
import app.dunhollow.db.server.proto.GroupSummary;
import app.dunhollow.db.server.proto.RangeDigests;
import app.dunhollow.db.server.proto.SummaryPage;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compares what another host's {@link SummaryPublisher} sends with the groups on this one, and
 * queues those that differ. Confined to the maintenance executor.
 */
record SummaryReceiver(MaintenanceContext context, DigestIndex index, RepairQueue repairQueue) {
  /**
   * Returns the ranges whose summaries {@code source} must send, or null for digests that are
   * malformed, or from before this host's latest start or pause.
   */
  @Nullable BitSet compareRanges(MachineId source, RangeDigests request) {
    HostEpoch epoch = context.policy().getEpoch();
    int rangeCount = request.getDigestsCount();
    if (request.getReceiverInstance() != epoch.getId()
        || rangeCount == 0
        || DigestIndex.BUCKET_COUNT % rangeCount != 0) {
      return null;
    }
    long[] digests = index.getCurrentGroups().computeRangeDigests(source, rangeCount);
    BitSet differentRanges = new BitSet();
    for (int range = 0; range < rangeCount; range++) {
      differentRanges.set(
          range, !index.isComplete() || digests[range] != request.getDigests(range));
    }
    if (differentRanges.isEmpty()) {
      markSummarized(epoch, source);
    }
    return differentRanges;
  }

  /** Returns false for a scan that began before this host's latest start or pause. */
  boolean compareSummaries(MachineId source, SummaryPage page) {
    HostEpoch epoch = context.policy().getEpoch();
    if (page.hasReceiverInstance() && page.getReceiverInstance() != epoch.getId()) {
      return false;
    }
    PlacedGroups groups = index.getCurrentGroups();
    for (GroupSummary summary : page.getGroupsList()) {
      GroupId groupId = new GroupId(summary.getGroupId());
      if (!groups.containsSummary(summary)
          && addFetch(groupId, source, summary.getDigest(), page.hasReceiverInstance())) {
        epoch.markDifferent(groupId, source);
      } else {
        epoch.markFetched(groupId, source);
      }
    }
    if (page.getLast()) {
      markSummarized(epoch, source);
    }
    repairQueue.startTasks();
    return true;
  }

  /** Serves another host's request. Completes on a worker, since devices wait for the answer. */
  CompletableFuture<List<GroupSummary>> readSummaries(CopyRequest request) {
    return CompletableFuture.supplyAsync(
        () -> findSummaries(request.getGroupIdsList()), context.executor().getScheduler());
  }

  private List<GroupSummary> findSummaries(List<ByteString> groupIds) {
    List<GroupSummary> summaries = new ArrayList<>();
    for (ByteString groupId : groupIds) {
      ByteString digest = context.storage().findDigest(new GroupId(groupId));
      if (digest != null) {
        summaries.add(GroupSummary.newBuilder().setGroupId(groupId).setDigest(digest).build());
      }
    }
    return summaries;
  }

  /** Handles the result of {@link #readSummaries} on {@code source}, requested in this epoch. */
  void compareRequested(MachineId source, Set<GroupId> groupIds, List<GroupSummary> summaries) {
    HostEpoch epoch = context.policy().getEpoch();
    Map<ByteString, ByteString> digests = new HashMap<>();
    summaries.forEach(summary -> digests.put(summary.getGroupId(), summary.getDigest()));
    for (GroupId groupId : groupIds) {
      ByteString digest = digests.get(groupId.bytes());
      if (digest != null && repairQueue.addFetch(groupId, source, digest)) {
        epoch.markDifferent(groupId, source);
      } else {
        epoch.markFetched(groupId, source);
      }
      epoch.markCompared(groupId, source);
    }
  }

  /**
   * After an outage of {@code source}, all groups in use differ from its copies. If they all left
   * their head records for that, the hosts that have stayed up would be overloaded too.
   *
   * @param fromScan false for {@link MissedAppends}, which this host does lack
   */
  private boolean addFetch(GroupId groupId, MachineId source, ByteString digest, boolean fromScan) {
    boolean sourceLags =
        fromScan
            && context.storage().hasManyGroups()
            && context.policy().hasKeptMajority(groupId, source);
    return sourceLags
        ? repairQueue.addBackgroundFetch(groupId, source, digest)
        : repairQueue.addFetch(groupId, source, digest);
  }

  private void markSummarized(HostEpoch epoch, MachineId source) {
    epoch.markSummarized(source);
    context.policy().markCompared(source);
  }
}
