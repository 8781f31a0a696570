package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.server.fleet.GroupListing;
import app.dunhollow.db.server.proto.GroupDescription;
import app.dunhollow.db.server.proto.GroupQuery;
import app.dunhollow.db.server.proto.GroupReply;
import app.dunhollow.db.server.proto.GroupRequest;
import app.dunhollow.db.server.proto.GroupUsage;
import app.dunhollow.db.server.proto.ListPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Answers {@code dundb fleet group}. Confined to the maintenance executor. */
final class GroupRequestServer {
  /** The ranges of group ids that a query reads in parallel. */
  private static final int RANGE_COUNT = 16;

  private final MaintenanceContext context;
  private final OrderExchange orders;
  private final UsageIndex index;
  private final Executor background;

  GroupRequestServer(MaintenanceContext context, OrderExchange orders) {
    this.context = context;
    this.orders = orders;
    index = context.groups().getUsage();
    background = context.executor().getScheduler()::executeInBackground;
  }

  /** The caller must be the operator. The result does not fail. */
  CompletableFuture<GroupReply> serveRequest(GroupRequest request) {
    CompletableFuture<GroupReply> reply;
    try {
      orders.addOrders(request.getOrdersList());
      reply = request.hasQuery() ? runQuery(request.getQuery()) : describeGroups(request);
    } catch (StorageException e) {
      reply = CompletableFuture.failedFuture(e);
    }
    return reply.exceptionally(
        failure -> {
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          return GroupReply.newBuilder().setError(String.valueOf(cause)).build();
        });
  }

  private CompletableFuture<GroupReply> describeGroups(GroupRequest request) {
    List<GroupId> groupIds = request.getGroupIdsList().stream().map(GroupId::new).toList();
    List<GroupDescription.Builder> descriptions =
        groupIds.stream()
            .map(id -> GroupDescription.newBuilder().addAllOrders(orders.getStore().listOrders(id)))
            .toList();
    return CompletableFuture.supplyAsync(
        () -> {
          GroupReply.Builder reply = GroupReply.newBuilder();
          for (int position = 0; position < groupIds.size(); position++) {
            GroupUsage usage = index.findUsage(groupIds.get(position));
            GroupDescription.Builder description = descriptions.get(position);
            reply.addDescriptions(usage == null ? description : description.setUsage(usage));
          }
          return reply.build();
        },
        background);
  }

  private CompletableFuture<GroupReply> runQuery(GroupQuery query) {
    long groupCount = context.storage().getGroupCount();
    CompletableFuture<Void> flushed = CompletableFuture.runAsync(index::flushChanges, background);
    CompletableFuture<Selection> merged = CompletableFuture.completedFuture(new Selection(query));
    int rangeSize = DigestIndex.BUCKET_COUNT / RANGE_COUNT;
    for (int range = 0; range < RANGE_COUNT; range++) {
      int startBucket = range * rangeSize;
      merged =
          merged.thenCombine(
              flushed.thenApplyAsync(
                  unused -> {
                    Selection selection = new Selection(query);
                    index.scanRecords(startBucket, startBucket + rangeSize, selection::offerGroup);
                    return selection;
                  },
                  background),
              Selection::addSelection);
    }
    return merged.thenApply(
        selection ->
            GroupReply.newBuilder()
                .addAllPositions(new ArrayList<>(selection.positions))
                .setUnmeasuredGroupCount(Math.max(0, groupCount - selection.offeredCount))
                .build());
  }

  /** The first positions of a query among the groups offered so far. */
  private final class Selection {
    final NavigableSet<ListPosition> positions = new TreeSet<>(GroupListing.POSITION_ORDER);
    long offeredCount;
    private final GroupQuery query;
    private final int limit;

    Selection(GroupQuery query) {
      this.query = query;
      limit = Math.max(1, Math.min(query.getLimit(), GroupListing.MAX_QUERY_LIMIT));
    }

    void offerGroup(GroupId groupId, GroupUsage usage) {
      offeredCount++;
      long sortKey =
          context.policy().getOrders().getSettings(groupId).computeSortKey(query.getSort(), usage);
      if (positions.size() < limit || sortKey < positions.last().getSortKey()) {
        // Ids ascend, so a group with the last key would be last.
        addPosition(
            ListPosition.newBuilder().setSortKey(sortKey).setGroupId(groupId.bytes()).build());
      }
    }

    Selection addSelection(Selection other) {
      offeredCount += other.offeredCount;
      other.positions.forEach(this::addPosition);
      return this;
    }

    private void addPosition(ListPosition position) {
      if (!query.hasAfter()
          || GroupListing.POSITION_ORDER.compare(position, query.getAfter()) > 0) {
        positions.add(position);
        if (positions.size() > limit) {
          positions.pollLast();
        }
      }
    }
  }
}
