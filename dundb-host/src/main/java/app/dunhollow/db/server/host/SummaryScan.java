package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.GroupSummary;
import app.dunhollow.db.server.proto.SummaryPage;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass over some buckets of the stored groups, which sends each recipient the summaries that it
 * needs. It loads no group. Confined to the maintenance executor.
 */
final class SummaryScan {
  private static final Logger LOG = LoggerFactory.getLogger(SummaryScan.class);
  private static final int PAGE_SIZE = 1_024;

  /**
   * A host that needs the summaries of {@code buckets}.
   *
   * @param instance the host's, from before {@code groups} were read
   * @param onEnd receives whether the host has accepted them all
   */
  record Recipient(
      MachineId peer,
      long instance,
      PlacedGroups groups,
      BitSet buckets,
      Consumer<Boolean> onEnd) {}

  private record Transfer(Recipient recipient, SummaryPage.Builder page) {}

  private final MaintenanceContext context;
  private final PlacedGroups groups;
  private final Map<MachineId, Transfer> transfers = new LinkedHashMap<>();
  private final BitSet buckets = new BitSet();
  private final Runnable onEnd;
  private ByteString afterGroupId = ByteString.EMPTY;
  private int nextBucket;
  private int pendingCallCount;

  SummaryScan(MaintenanceContext context, List<Recipient> recipients, Runnable onEnd) {
    this.context = context;
    this.onEnd = onEnd;
    groups = recipients.get(recipients.size() - 1).groups();
    for (Recipient recipient : recipients) {
      transfers.put(recipient.peer(), new Transfer(recipient, SummaryPage.newBuilder()));
      buckets.or(recipient.buckets());
    }
  }

  void readPage() {
    // Under a new list, the hosts share other groups.
    HostList list = context.policy().getHostList();
    endTransfers(
        transfer ->
            !transfer.recipient().groups().hostList.equals(list) || !groups.hostList.equals(list));
    int startBucket = buckets.nextSetBit(nextBucket);
    if (transfers.isEmpty() || startBucket < 0) {
      sendPages(true);
      return;
    }
    if (startBucket > nextBucket) {
      afterGroupId = DigestIndex.getBucketStart(startBucket);
    }
    // One more than the index expects in these buckets shows where they end.
    int limit = 1;
    for (int bucket = startBucket; buckets.get(bucket) && limit < PAGE_SIZE; bucket++) {
      limit += groups.countGroups(bucket);
    }
    limit = Math.min(limit, PAGE_SIZE);
    List<GroupSummary> summaries;
    try {
      summaries = context.storage().listSummaries(afterGroupId, limit);
    } catch (StorageException e) {
      LOG.error("Cannot list the stored groups: cause={}", e.getMessage());
      endTransfers(transfer -> true);
      onEnd.run();
      return;
    }
    summaries.forEach(this::addSummary);
    if (summaries.size() < limit) {
      nextBucket = DigestIndex.BUCKET_COUNT;
    } else {
      afterGroupId = summaries.get(limit - 1).getGroupId();
      nextBucket = DigestIndex.computeBucket(new GroupId(afterGroupId));
    }
    sendPages(false);
  }

  private void addSummary(GroupSummary summary) {
    GroupId groupId = new GroupId(summary.getGroupId());
    List<MachineId> owners = groups.listOwners(groupId);
    if (!owners.contains(context.self())) {
      return;
    }
    for (MachineId owner : owners) {
      Transfer transfer = transfers.get(owner);
      if (transfer != null
          && transfer.recipient().buckets().get(DigestIndex.computeBucket(groupId))) {
        transfer.page().addGroups(summary);
      }
    }
  }

  /** Sends the full pages, or all if {@code last}, and continues when they are answered. */
  private void sendPages(boolean last) {
    Runnable next = last ? onEnd : this::readPage;
    List<Transfer> due =
        transfers.values().stream()
            .filter(transfer -> last || transfer.page().getGroupsCount() >= PAGE_SIZE)
            .toList();
    pendingCallCount = due.size();
    if (due.isEmpty()) {
      context.executor().execute(next);
    }
    for (Transfer transfer : due) {
      Recipient recipient = transfer.recipient();
      SummaryPage page =
          transfer.page().setLast(last).setReceiverInstance(recipient.instance()).build();
      transfer.page().clear();
      context
          .peers()
          .callPeer(
              recipient.peer(),
              FleetRequest.newBuilder().setSummaries(page),
              response -> {
                boolean done = response != null && response.getDone();
                if (last || !done) {
                  transfers.remove(recipient.peer());
                  recipient.onEnd().accept(done);
                }
                if (--pendingCallCount == 0) {
                  next.run();
                }
              });
    }
  }

  private void endTransfers(Predicate<Transfer> condition) {
    for (Transfer transfer : transfers.values().stream().filter(condition).toList()) {
      transfers.remove(transfer.recipient().peer());
      transfer.recipient().onEnd().accept(false);
    }
  }
}
