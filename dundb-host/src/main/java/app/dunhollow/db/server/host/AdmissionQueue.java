package app.dunhollow.db.server.host;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;

/**
 * The waiting work of one {@link WorkClass}, oldest first. Work on streams precedes handshakes,
 * because its own is already paid for. A handshake is refused when it has waited too long. From
 * then on, the queue holds only as many as it can start soon, and the others are refused on
 * arrival.
 */
final class AdmissionQueue {
  static final int HANDSHAKE_COST = 1;
  static final int MIN_RETRY_AFTER_MILLIS = 700;

  /** The limit at first, because a storm must end within the 10 s of a heal. */
  static final int STORM_RETRY_AFTER_MILLIS = 5_000;

  /** In a longer overload, the limit is half of its duration, up to this. */
  private static final int MAX_RETRY_AFTER_MILLIS = 30_000;

  /** For this long after a refusal, the queue is short. */
  private static final long SHORT_QUEUE_MILLIS = 500;

  /** A short queue holds about the handshakes that start within this time. */
  private static final double SHORT_WAIT_MILLIS = 150;

  private static final int MIN_QUEUE_SIZE = 16;

  /** The number of handshakes over which the share of refusals is averaged. */
  private static final double AVERAGED_HANDSHAKE_COUNT = 256;

  private record StreamWork(IntSupplier cost, Runnable action) {}

  private record Handshake(long arrivalMillis, Runnable start, IntConsumer refuse) {}

  final WorkClass workClass;
  private final Queue<StreamWork> streamWork = new ArrayDeque<>();
  private final Queue<Handshake> handshakes = new ArrayDeque<>();

  /** The admitted cost divided by the weight. The queue with the least goes next. */
  private double virtualTime;

  /** The started handshakes, each of which decays with {@link #SHORT_WAIT_MILLIS}. */
  private double recentStartCount;

  private long latestStartMillis;
  private double refusedShare;
  private long refusedCount;
  private long firstRefusalMillis;
  private long latestRefusalMillis = Long.MIN_VALUE / 2;

  AdmissionQueue(WorkClass workClass) {
    this.workClass = workClass;
  }

  int getSize() {
    return streamWork.size() + handshakes.size();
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

  void addStreamWork(IntSupplier cost, Runnable action) {
    streamWork.add(new StreamWork(cost, action));
  }

  /** Returns false if the handshake would wait too long. See {@link #recordRefusal}. */
  boolean tryAddHandshake(long nowMillis, Runnable start, IntConsumer refuse) {
    if (nowMillis - latestRefusalMillis < SHORT_QUEUE_MILLIS
        && handshakes.size() >= Math.max(MIN_QUEUE_SIZE, countRecentStarts(nowMillis))) {
      return false;
    }
    return handshakes.add(new Handshake(nowMillis, start, refuse));
  }

  /** Moves the next work, which must exist, to {@code actions}, and returns its cost. */
  int takeWork(long nowMillis, List<Runnable> actions) {
    StreamWork work = streamWork.poll();
    int cost = work == null ? HANDSHAKE_COST : work.cost().getAsInt();
    if (work == null) {
      actions.add(handshakes.remove().start());
      refusedShare -= refusedShare / AVERAGED_HANDSHAKE_COUNT;
      recentStartCount = countRecentStarts(nowMillis) + 1;
      latestStartMillis = nowMillis;
    } else {
      actions.add(work.action());
    }
    virtualTime += (double) cost / workClass.weight;
    return cost;
  }

  /** Adds the refusals of the expired handshakes to {@code actions}. */
  void takeExpired(long nowMillis, List<Runnable> actions) {
    while (!handshakes.isEmpty()
        && nowMillis - handshakes.element().arrivalMillis() >= workClass.maxWaitMillis) {
      IntConsumer refuse = handshakes.remove().refuse();
      int retryAfterMillis = recordRefusal(nowMillis);
      actions.add(() -> refuse.accept(retryAfterMillis));
    }
  }

  /** Returns the retry-after, which grows with the attempts per admitted handshake. */
  int recordRefusal(long nowMillis) {
    if (nowMillis - latestRefusalMillis >= SHORT_QUEUE_MILLIS) {
      refusedShare = 0;
      firstRefusalMillis = nowMillis;
    }
    refusedShare += (1 - refusedShare) / AVERAGED_HANDSHAKE_COUNT;
    refusedCount++;
    latestRefusalMillis = nowMillis;
    long limitMillis =
        Math.max(
            STORM_RETRY_AFTER_MILLIS,
            Math.min((nowMillis - firstRefusalMillis) / 2, MAX_RETRY_AFTER_MILLIS));
    return (int) Math.min((double) limitMillis, MIN_RETRY_AFTER_MILLIS / (1 - refusedShare));
  }

  private double countRecentStarts(long nowMillis) {
    return recentStartCount == 0
        ? 0
        : recentStartCount * Math.exp((latestStartMillis - nowMillis) / SHORT_WAIT_MILLIS);
  }
}
