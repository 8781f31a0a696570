package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.server.fleet.GroupOrder;
import app.dunhollow.db.server.proto.SignedOrder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest order of each kind for every group of the fleet, owned or not, and their digests by
 * bucket. Confined to the maintenance executor.
 */
final class OrderStore {
  static final int BUCKET_COUNT = 1 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(OrderStore.class);
  private static final ByteString PREFIX = ByteString.copyFromUtf8("O");
  private static final ByteString END_KEY = ByteString.copyFromUtf8("P");

  private final GroupStore store;
  private final OrderTable table;
  private final long[] bucketDigests = new long[BUCKET_COUNT];
  private long digest;

  /** Reads the orders in {@code store} into {@code table}. */
  OrderStore(GroupStore store, OrderTable table) {
    this.store = store;
    this.table = table;
    scanOrders(PREFIX, END_KEY, order -> replaceOrder(null, order));
  }

  /** Returns 0 if there is no order. */
  long getDigest() {
    return digest;
  }

  List<Long> listBucketDigests() {
    return Arrays.stream(bucketDigests).boxed().toList();
  }

  long getBucketDigest(int bucket) {
    return bucketDigests[bucket];
  }

  /**
   * Durably stores and returns those of {@code orders} that supersede the stored ones and are
   * {@code authentic}.
   */
  List<GroupOrder> addOrders(List<GroupOrder> orders, Predicate<GroupOrder> authentic) {
    SortedMap<ByteString, GroupOrder> added = new TreeMap<>(Bytes.ORDER);
    SortedMap<ByteString, GroupOrder> replaced = new TreeMap<>(Bytes.ORDER);
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    for (GroupOrder order : orders) {
      ByteString key = createKey(order.getGroupId(), order.content().getKindCase().getNumber());
      GroupOrder stored = parseRecord(store.get(key));
      GroupOrder previous = added.getOrDefault(key, stored);
      if ((previous == null || GroupOrder.PRECEDENCE.compare(order, previous) > 0)
          && authentic.test(order)) {
        added.put(key, order);
        changes.put(key, order.signed().toByteString());
        if (stored != null) {
          replaced.put(key, stored);
        }
      }
    }
    if (!changes.isEmpty()) {
      store.commit(changes);
    }
    added.forEach((key, order) -> replaceOrder(replaced.get(key), order));
    return List.copyOf(added.values());
  }

  List<SignedOrder> listOrders(GroupId groupId) {
    return listOrders(createKey(groupId, 0), createKey(groupId, 0xFF));
  }

  List<SignedOrder> listBucket(int bucket) {
    return listOrders(
        getBucketStart(bucket), bucket + 1 == BUCKET_COUNT ? END_KEY : getBucketStart(bucket + 1));
  }

  private List<SignedOrder> listOrders(ByteString startKey, ByteString endKey) {
    List<SignedOrder> orders = new ArrayList<>();
    scanOrders(startKey, endKey, order -> orders.add(order.signed()));
    return orders;
  }

  private void scanOrders(ByteString startKey, ByteString endKey, Consumer<GroupOrder> visitor) {
    store.scan(
        startKey,
        endKey,
        (key, value) -> {
          GroupOrder order = parseRecord(value);
          if (order != null) {
            visitor.accept(order);
          }
          return true;
        });
  }

  private void replaceOrder(@Nullable GroupOrder previous, GroupOrder order) {
    long change = order.computeDigest() - (previous == null ? 0 : previous.computeDigest());
    int bucket =
        DigestIndex.computeBucket(order.getGroupId()) / (DigestIndex.BUCKET_COUNT / BUCKET_COUNT);
    bucketDigests[bucket] += change;
    digest += change;
    table.applyOrder(order);
  }

  /** An unreadable order is missing from the digests, so another host supplies it. */
  private static @Nullable GroupOrder parseRecord(@Nullable ByteString value) {
    try {
      return value == null ? null : GroupOrder.parse(SignedOrder.parseFrom(value));
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      LOG.warn("Ignored a stored order: reason={}", e.getMessage());
      return null;
    }
  }

  private static ByteString getBucketStart(int bucket) {
    return PREFIX.concat(
        DigestIndex.getBucketStart(bucket * (DigestIndex.BUCKET_COUNT / BUCKET_COUNT)));
  }

  private static ByteString createKey(GroupId groupId, int kindNumber) {
    return PREFIX.concat(groupId.bytes()).concat(Bytes.wrap(new byte[] {(byte) kindNumber}));
  }
}
