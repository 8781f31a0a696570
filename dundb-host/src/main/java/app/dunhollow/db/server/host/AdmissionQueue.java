package app.dunhollow.db.server.host;

import static app.dunhollow.db.transport.session.GroupBuckets.NO_GROUP;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.transport.session.GroupBuckets;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;

/**
 * The waiting work of one {@link WorkClass}, oldest first, except that joins take turns by the
 * {@linkplain GroupBuckets bucket} of their group. Work on streams precedes handshakes, because its
 * own is already paid for. A handshake is refused when it has waited too long. From then on, the
 * queue holds only as many as it can start soon, and the others are refused on arrival.
 */
final class AdmissionQueue {
  static final int HANDSHAKE_COST = 1;

  /** The limit at first, because a storm must end within the 10 s of a heal. */
  static final int STORM_RETRY_AFTER_MILLIS = 5_000;

  /** For this long after a refusal, the queue is short. */
  private static final long SHORT_QUEUE_MILLIS = 500;

  /** A short queue holds about the handshakes that start within this time. */
  private static final double SHORT_WAIT_MILLIS = 150;

  private static final int MIN_QUEUE_SIZE = 16;

  /** Retries arrive at this multiple of the rate of starts, so that the queue never runs empty. */
  private static final double RETRY_SURPLUS = 2;

  /** Their refusals cost about 1% of a core. */
  private static final int MIN_RETRIES_PER_CORE_SECOND = 250;

  /** Leaves new sessions about 2% of the cost, so that they never starve. */
  private static final int YIELDING_FACTOR = 16;

  private record StreamWork(long arrivalMillis, IntSupplier cost, Runnable action) {}

  private record Handshake(long arrivalMillis, Runnable start, IntConsumer refuse) {}

  private record Bucket(Queue<StreamWork> streamWork, Queue<Handshake> handshakes) {
    boolean isEmpty() {
      return streamWork.isEmpty() && handshakes.isEmpty();
    }
  }

  final WorkClass workClass;
  private final int minRetriesPerSecond;
  private final RetrySchedule retries = new RetrySchedule();

  /** They take turns, in this order. None is empty. */
  private final Map<Integer, Bucket> buckets = new LinkedHashMap<>();

  /** The admitted cost divided by the weight. The queue with the least goes next. */
  private double virtualTime;

  /** The started handshakes, each of which decays with {@link #SHORT_WAIT_MILLIS}. */
  private double recentStartCount;

  private int size;
  private long latestStartMillis;
  private long refusedCount;
  private long firstRefusalMillis;
  private long latestRefusalMillis = Long.MIN_VALUE / 2;

  AdmissionQueue(WorkClass workClass, int coreCount) {
    minRetriesPerSecond = MIN_RETRIES_PER_CORE_SECOND * coreCount;
    this.workClass = workClass;
  }

  int getSize() {
    return size;
  }

  long getRefusedCount() {
    return refusedCount;
  }

  long getLatestRefusalMillis() {
    return latestRefusalMillis;
  }

  double getVirtualTime() {
    return virtualTime;
  }

  /** An idle class saves no credit. */
  void advanceVirtualTime(double minTime) {
    virtualTime = Math.max(virtualTime, minTime);
  }

  void addStreamWork(int bucketIndex, long nowMillis, IntSupplier cost, Runnable action) {
    getBucket(bucketIndex).streamWork.add(new StreamWork(nowMillis, cost, action));
    size++;
  }

  /** Returns false if the handshake would wait too long. See {@link #recordRefusal}. */
  boolean tryAddHandshake(int bucketIndex, long nowMillis, Runnable start, IntConsumer refuse) {
    Bucket bucket = getBucket(bucketIndex);
    if (nowMillis - latestRefusalMillis < SHORT_QUEUE_MILLIS
        && bucket.handshakes.size()
            >= Math.max(
                1, Math.max(MIN_QUEUE_SIZE, countRecentStarts(nowMillis)) / buckets.size())) {
      return false;
    }
    size++;
    return bucket.handshakes.add(new Handshake(nowMillis, start, refuse));
  }

  /** Returns how long the next work on a stream has waited, or 0. */
  long getStreamWaitMillis(long nowMillis) {
    StreamWork work =
        buckets.isEmpty() ? null : buckets.values().iterator().next().streamWork.peek();
    return work == null ? 0 : nowMillis - work.arrivalMillis();
  }

  /**
   * Moves the next work, which must exist, to {@code actions}, and returns its cost. If {@code
   * yields}, this class pays for it as if it had a fraction of its weight.
   */
  int takeWork(long nowMillis, boolean yields, List<Runnable> actions) {
    Integer bucketIndex = buckets.keySet().iterator().next();
    Bucket bucket = requireNonNull(buckets.remove(bucketIndex));
    StreamWork work = bucket.streamWork.poll();
    int cost = work == null ? HANDSHAKE_COST : work.cost().getAsInt();
    if (work == null) {
      actions.add(bucket.handshakes.remove().start());
      recentStartCount = countRecentStarts(nowMillis) + 1;
      latestStartMillis = nowMillis;
    } else {
      actions.add(work.action());
    }
    if (!bucket.isEmpty()) {
      buckets.put(bucketIndex, bucket);
    }
    size--;
    virtualTime += (double) cost * (yields ? YIELDING_FACTOR : 1) / workClass.weight;
    return cost;
  }

  /**
   * Adds the refusals of the expired handshakes to {@code actions}. The last one of a group stays,
   * because its retry would wait behind those of the other groups.
   */
  void takeExpired(long nowMillis, List<Runnable> actions) {
    buckets.forEach(
        (bucketIndex, bucket) -> {
          while (bucket.handshakes.size() > (bucketIndex == NO_GROUP ? 0 : 1)
              && nowMillis - bucket.handshakes.element().arrivalMillis()
                  >= workClass.maxWaitMillis) {
            IntConsumer refuse = bucket.handshakes.remove().refuse();
            int retryAfterMillis = recordRefusal(nowMillis);
            actions.add(() -> refuse.accept(retryAfterMillis));
            size--;
          }
        });
    buckets.values().removeIf(Bucket::isEmpty);
  }

  /** Returns the retry-after. In a long overload, its limit is half of that duration. */
  int recordRefusal(long nowMillis) {
    if (nowMillis - latestRefusalMillis >= SHORT_QUEUE_MILLIS) {
      firstRefusalMillis = nowMillis;
    }
    refusedCount++;
    latestRefusalMillis = nowMillis;
    double startsPerSecond = countRecentStarts(nowMillis) * 1_000 / SHORT_WAIT_MILLIS;
    return retries.reserveDelayMillis(
        nowMillis,
        Math.max(minRetriesPerSecond, RETRY_SURPLUS * startsPerSecond),
        Math.max(STORM_RETRY_AFTER_MILLIS, (nowMillis - firstRefusalMillis) / 2));
  }

  private Bucket getBucket(int bucketIndex) {
    return buckets.computeIfAbsent(
        bucketIndex, index -> new Bucket(new ArrayDeque<>(), new ArrayDeque<>()));
  }

  private double countRecentStarts(long nowMillis) {
    return recentStartCount == 0
        ? 0
        : recentStartCount * Math.exp((latestStartMillis - nowMillis) / SHORT_WAIT_MILLIS);
  }
}
