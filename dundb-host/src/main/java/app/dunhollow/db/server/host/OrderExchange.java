package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.fleet.GroupOrder;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import app.dunhollow.db.server.proto.GroupAccess;
import app.dunhollow.db.server.proto.OrderPage;
import app.dunhollow.db.server.proto.OrderPull;
import app.dunhollow.db.server.proto.SignedOrder;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores and enforces the operator's orders, and fetches those that another host's poll shows to be
 * missing. Every host has all orders, so none has to move with its group. Confined to the
 * maintenance executor, except where noted. See journal/operator-orders.md.
 */
final class OrderExchange {
  private static final Logger LOG = LoggerFactory.getLogger(OrderExchange.class);

  /** A page ends with the bucket that takes it past this count. */
  private static final int PAGE_SIZE = 512;

  private static final long RETRY_DELAY_MILLIS = 3_000;

  private final MaintenanceContext context;
  private final OrderTable table;
  private final OrderStore store;
  private final Set<MachineId> pulledPeers = new HashSet<>();
  private final Set<GroupId> queuedErasures = ConcurrentHashMap.newKeySet();
  private Consumer<GroupId> accessListener = groupId -> {};

  /** The latest host list that names this host, or empty. */
  private ByteString lastListed = ByteString.EMPTY;

  /** Reads the stored orders, so that they apply to the first stream. */
  OrderExchange(MaintenanceContext context) {
    this.context = context;
    table = context.policy().getOrders();
    store = new OrderStore(context.storage().getHostStore(), table);
    recordHostList(context.policy().getHostList());
  }

  /** {@code listener} learns of each group whose orders have changed. */
  void startTasks(Consumer<GroupId> listener) {
    accessListener = listener;
    // A crash or a rollback can separate an order from its erasure.
    table.listGroups(GroupAccess.GROUP_ACCESS_DELETED).forEach(this::eraseIfDeleted);
  }

  OrderStore getStore() {
    return store;
  }

  /** Remembers the hosts of a present or former {@code list} of this fleet. */
  void recordHostList(HostList list) {
    list.getHosts().forEach(host -> table.addFormerHost(host.endpoint().id()));
    if (list.containsHost(context.self())) {
      lastListed = list.toByteString();
    }
  }

  /**
   * Stores and enforces those of {@code signedOrders} that are authentic and not superseded.
   *
   * @throws StorageException if it has stored none
   */
  void addOrders(List<SignedOrder> signedOrders) {
    List<GroupOrder> orders = new ArrayList<>();
    for (SignedOrder signed : signedOrders) {
      try {
        orders.add(GroupOrder.parse(signed));
      } catch (IllegalArgumentException e) {
        LOG.debug("Ignored an order: reason={}", e.getMessage());
      }
    }
    MachineId operator = context.policy().getHostList().getOperator();
    for (GroupOrder order : store.addOrders(orders, each -> each.isSignedBy(operator))) {
      GroupId groupId = order.getGroupId();
      LOG.info(
          "Applied an order: groupId={}, version={}, settings={}",
          groupId,
          order.content().getVersion(),
          table.getSettings(groupId));
      // A device learns of the refusal or of the new quota when it dials again.
      context.groups().closeDeviceStreams(groupId);
      accessListener.accept(groupId);
      context.policy().getAttachments().ifPresent(service -> service.reviewGroup(groupId));
      eraseIfDeleted(groupId);
    }
  }

  /** Call after each write of a group, which may have begun before its deletion. Any thread. */
  void eraseIfDeleted(GroupId groupId) {
    if (table.isDeleted(groupId) && queuedErasures.add(groupId)) {
      context.executor().execute(() -> eraseGroup(groupId));
    }
  }

  /** Acts on the answer to a poll of {@code peer}. */
  void handlePoll(MachineId peer, FleetResponse response) {
    boolean differs = response.getOrdersDigest() != store.getDigest();
    // Without its proof, the owners would refuse a blocked group from a draining host.
    boolean draining = !context.peers().isSelfListed() && context.storage().getGroupCount() > 0;
    if (response.getOrdersDigest() != 0
        && context.policy().getOwnFeatures().contains(Feature.GROUP_ORDERS)
        && (draining || (differs && context.peers().isSelfListed()))
        && pulledPeers.add(peer)) {
      pullPage(peer, differs ? 0 : OrderStore.BUCKET_COUNT);
    }
  }

  /** Returns null unless {@code caller} is a present or former host. */
  @Nullable OrderPage answerPull(MachineId caller, OrderPull pull) {
    if (!table.isFormerHost(caller) && !tryAddFormerHost(caller, pull.getFormerHostList())) {
      return null;
    }
    OrderPage.Builder page = OrderPage.newBuilder();
    int bucketCount = Math.min(OrderStore.BUCKET_COUNT, pull.getBucketDigestsCount());
    for (int bucket = Math.max(0, pull.getStartBucket()); bucket < bucketCount; bucket++) {
      if (page.getOrdersCount() >= PAGE_SIZE) {
        return page.setNextBucket(bucket).build();
      }
      if (pull.getBucketDigests(bucket) != store.getBucketDigest(bucket)) {
        page.addAllOrders(store.listBucket(bucket));
      }
    }
    return page.build();
  }

  private boolean tryAddFormerHost(MachineId caller, ByteString signedList) {
    try {
      HostList list = HostList.parse(signedList);
      if (list.getOperator().equals(context.policy().getHostList().getOperator())
          && list.containsHost(caller)) {
        table.addFormerHost(caller);
      }
    } catch (IllegalArgumentException e) {
      LOG.debug("Ignored a former host list: reason={}", e.getMessage());
    }
    return table.isFormerHost(caller);
  }

  private void pullPage(MachineId peer, int startBucket) {
    OrderPull.Builder pull = OrderPull.newBuilder().setStartBucket(startBucket);
    if (startBucket < OrderStore.BUCKET_COUNT) {
      pull.addAllBucketDigests(store.listBucketDigests());
    }
    if (!context.peers().isSelfListed()) {
      pull.setFormerHostList(lastListed);
    }
    context
        .peers()
        .callPeer(
            peer,
            FleetRequest.newBuilder().setOrderPull(pull),
            response -> {
              OrderPage page =
                  response == null ? OrderPage.getDefaultInstance() : response.getOrderPage();
              pulledPeers.remove(peer);
              try {
                addOrders(page.getOrdersList());
              } catch (StorageException e) {
                LOG.warn("Cannot store orders: peer={}, cause={}", peer, e.getMessage());
                return;
              }
              if (page.getNextBucket() > startBucket) {
                pulledPeers.add(peer);
                pullPage(peer, page.getNextBucket());
              }
            });
  }

  private void eraseGroup(GroupId groupId) {
    queuedErasures.remove(groupId);
    try {
      if (context.storage().findDigest(groupId) == null) {
        return;
      }
    } catch (StorageException e) {
      LOG.warn("Cannot read a digest: groupId={}, cause={}", groupId, e.getMessage());
    }
    var unused =
        context
            .groups()
            .eraseGroup(groupId, () -> true, () -> context.storage().purgeGroup(groupId))
            .whenComplete(
                (erased, failure) -> {
                  if (failure == null && erased) {
                    LOG.info("Erased a group on the operator's order: groupId={}", groupId);
                  } else {
                    context.executor().schedule(RETRY_DELAY_MILLIS, () -> eraseIfDeleted(groupId));
                  }
                });
  }
}
