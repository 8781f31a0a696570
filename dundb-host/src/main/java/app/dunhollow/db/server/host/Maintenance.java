package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.server.attachment.AttachmentService;
import app.dunhollow.db.server.proto.FleetResponse;
import java.util.List;
import java.util.function.Consumer;

/**
 * A host's background work: it follows the other hosts and the host list, repairs and scrubs. All
 * of it runs on one serial executor, the maintenance executor.
 */
final class Maintenance implements FleetPeers.Listener, HostedGroups.Listener {
  final MaintenanceContext context;
  final GroupCopier copier;
  final RepairQueue repairQueue;
  final DigestIndex index;
  final SummaryPublisher publisher;
  final SummaryReceiver receiver;
  final Scrubber scrubber;
  final OrderExchange orders;
  final UsageScanner usageScanner;
  private final PolicyRefresher refresher;
  private final MissedAppends missedAppends;
  private final CheckpointReviews reviews;

  Maintenance(Machine machine, MaintenanceContext context, int coreCount) {
    this.context = context;
    copier = new GroupCopier(machine, context);
    repairQueue = new RepairQueue(context, copier, coreCount);
    index = new DigestIndex(context);
    publisher = new SummaryPublisher(context, index, repairQueue);
    receiver = new SummaryReceiver(context, index, repairQueue);
    reviews = new CheckpointReviews(context);
    scrubber = new Scrubber(machine, context, index, repairQueue, reviews);
    orders = new OrderExchange(context);
    usageScanner = new UsageScanner(context);
    refresher = new PolicyRefresher(context);
    missedAppends = new MissedAppends(context, publisher);
  }

  /** {@code digestListener} learns of the same changes as the index, and of each order. */
  void startTasks(Consumer<GroupId> digestListener) {
    context.groups().setListener(this);
    context
        .storage()
        .setDigestListener(
            digestListener.andThen(index::markChanged).andThen(orders::eraseIfDeleted));
    orders.startTasks(digestListener);
    context.executor().execute(() -> context.peers().startPolls(this));
    context.executor().execute(index::startLoad);
    context.executor().execute(publisher::scanPeriodically);
    context.executor().execute(scrubber::schedulePasses);
  }

  /** See {@link HostService#getPendingRepairCount}. Any thread. */
  int getPendingRepairCount() {
    boolean compared =
        !context.peers().isSelfListed()
            || context.policy().countComparedHosts() >= context.peers().listPeers().size();
    return Math.max(
        compared
                && !publisher.isScanPending()
                && !missedAppends.isPending()
                && !context.storage().hasRecentWriteFailure()
            ? 0
            : 1,
        context.policy().getPendingGroupCount()
            + scrubber.getCorruptGroupCount()
            + context
                .policy()
                .getAttachments()
                .map(AttachmentService::getPendingRepairCount)
                .orElse(0));
  }

  @Override
  public void onPeerReturned(MachineId peer) {
    expectComparisons(List.of(peer));
    refresher.refreshGradually();
    // A restarted peer may never have counted as lost.
    publisher.requestScan(context.peers().listReachablePeers());
    context.policy().getAttachments().ifPresent(service -> service.handlePeerReturn(peer));
  }

  @Override
  public void onPeerLost() {
    refresher.refreshAfterLoss();
    // Its last appends may have reached only one of the other owners.
    publisher.requestScan(context.peers().listReachablePeers());
  }

  @Override
  public void onPollAnswered(MachineId peer, FleetResponse response) {
    orders.handlePoll(peer, response);
  }

  @Override
  public void onHostListChanged() {
    orders.recordHostList(context.policy().getHostList());
    expectComparisons(context.peers().listReachablePeers());
    refresher.refreshGradually();
    index.startLoad();
    context.policy().getAttachments().ifPresent(AttachmentService::handleHostListChange);
    publisher.requestScan(context.peers().listReachablePeers());
  }

  @Override
  public void onStoreFailed(GroupId groupId) {
    context.executor().execute(() -> scrubber.scrubGroup(groupId));
  }

  @Override
  public void onCommitFailed(GroupId groupId) {
    context
        .executor()
        .execute(
            () -> {
              if (context.storage().findDigest(groupId) != null) {
                repairQueue.addFetches(groupId);
              }
            });
  }

  @Override
  public void onUnconfirmed(List<MachineId> hosts) {
    context.executor().execute(() -> publisher.requestDelayedScan(hosts));
  }

  @Override
  public boolean tryDeferAppend(MachineId owner, GroupId groupId) {
    return missedAppends.tryDefer(owner, groupId);
  }

  @Override
  public void onCheckpointsChanged(GroupId groupId) {
    context.executor().execute(() -> reviews.scheduleReview(groupId));
    context.policy().getAttachments().ifPresent(service -> service.reviewGroup(groupId));
  }

  @Override
  public void onNotOwned(GroupId groupId) {
    context.executor().execute(() -> repairQueue.addHandover(groupId));
    context.policy().getAttachments().ifPresent(service -> service.handleNotOwned(groupId));
  }

  private void expectComparisons(List<MachineId> peers) {
    if (context.storage().hasManyGroups()) {
      peers.stream()
          .filter(context.peers()::hasAnswered)
          .forEach(context.policy()::expectComparison);
    }
  }
}
