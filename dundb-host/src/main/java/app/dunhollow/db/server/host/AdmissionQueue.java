package app.dunhollow.db.server.host;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;

/**
 * The waiting work of one {@link WorkClass}. Work on streams goes first, oldest first, because
 * their handshakes are already paid for. Handshakes go oldest first too, until one expires. Then
 * the newest goes first, so an admitted one has hardly waited, and the others are refused before
 * their dialers give up.
 */
final class AdmissionQueue {
  /** For this long after a refusal, the newest handshake goes first. */
  private static final long NEWEST_FIRST_MILLIS = 300;

  static final int HANDSHAKE_COST = 1;
  static final int MIN_RETRY_AFTER_MILLIS = 700;

  /** A storm must end within the 10 s of a heal. */
  static final int MAX_RETRY_AFTER_MILLIS = 5_000;

  /** The number of handshakes over which the share of refusals is averaged. */
  private static final double AVERAGED_HANDSHAKE_COUNT = 256;

  private record StreamWork(int cost, Runnable action) {}

  private record Handshake(long arrivalMillis, Runnable start, IntConsumer refuse) {}

  final WorkClass workClass;
  private final Queue<StreamWork> streamWork = new ArrayDeque<>();
  private final Deque<Handshake> handshakes = new ArrayDeque<>();

  /** The admitted cost divided by the weight. The queue with the least goes next. */
  private double virtualTime;

  private double refusedShare;
  private long refusedCount;
  private long newestFirstEndMillis = Long.MIN_VALUE;

  AdmissionQueue(WorkClass workClass) {
    this.workClass = workClass;
  }

  int getSize() {
    return streamWork.size() + handshakes.size();
  }

  long getRefusedCount() {
    return refusedCount;
  }

  double getVirtualTime() {
    return virtualTime;
  }

  /** An idle class saves no credit. */
  void advanceVirtualTime(double minTime) {
    virtualTime = Math.max(virtualTime, minTime);
  }

  void addStreamWork(int cost, Runnable action) {
    streamWork.add(new StreamWork(cost, action));
  }

  void addHandshake(long nowMillis, Runnable start, IntConsumer refuse) {
    handshakes.add(new Handshake(nowMillis, start, refuse));
  }

  /** Moves the next work, which must exist, to {@code actions}, and returns its cost. */
  int takeWork(long nowMillis, List<Runnable> actions) {
    StreamWork work = streamWork.poll();
    if (work == null) {
      Handshake handshake =
          nowMillis < newestFirstEndMillis ? handshakes.removeLast() : handshakes.removeFirst();
      work = new StreamWork(HANDSHAKE_COST, handshake.start());
      refusedShare -= refusedShare / AVERAGED_HANDSHAKE_COUNT;
    }
    actions.add(work.action());
    virtualTime += (double) work.cost() / workClass.weight;
    return work.cost();
  }

  /** Adds the refusals of the expired handshakes to {@code actions}; returns whether any has. */
  boolean takeExpired(long nowMillis, List<Runnable> actions) {
    long previousCount = refusedCount;
    while (!handshakes.isEmpty()
        && nowMillis - handshakes.getFirst().arrivalMillis() >= workClass.maxWaitMillis) {
      IntConsumer refuse = handshakes.removeFirst().refuse();
      int retryAfterMillis = computeRetryAfterMillis();
      actions.add(() -> refuse.accept(retryAfterMillis));
      refusedShare += (1 - refusedShare) / AVERAGED_HANDSHAKE_COUNT;
      refusedCount++;
      newestFirstEndMillis = nowMillis + NEWEST_FIRST_MILLIS;
    }
    return refusedCount > previousCount;
  }

  /** Forgets the refusals of an overload that has ended. */
  void resetRetryAfter() {
    refusedShare = 0;
  }

  /** Grows with the attempts per admitted handshake, which keeps the cost of refusals bounded. */
  private int computeRetryAfterMillis() {
    return (int) Math.min(MAX_RETRY_AFTER_MILLIS, MIN_RETRY_AFTER_MILLIS / (1 - refusedShare));
  }
}
