package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * Runs the key agreements that unauthenticated peers request, at a low priority and with a bounded
 * backlog. A reconnect storm therefore cannot delay the packets of established sessions.
 *
 * <p>Under overload the newest request goes first. In arrival order, each would be answered after
 * its dialer had sent another or given up. See journal/fleet-capacity.md.
 */
public final class HandshakeQueue {
  /** Added to each request's size, so that one limit bounds both memory and waiting time. */
  static final int HANDSHAKE_COST_BYTES = 4 * 1024;

  /** A third of the shortest interval between a dialer's attempts. */
  static final long OVERLOAD_WAIT_MILLIS = 250;

  private record Request(int costBytes, long arrivalMillis, Runnable handshake, Runnable refusal) {}

  private final Executor executor;
  private final Clock clock;
  private final Deque<Request> requests = new ArrayDeque<>();

  private long availableBytes;

  /** The executor's tasks that have not taken a request yet; never fewer than the requests. */
  private int taskCount;

  public HandshakeQueue(Executor executor, Clock clock, int capacityBytes) {
    this.executor = executor;
    this.clock = clock;

    availableBytes = capacityBytes;
  }

  /** Returns how long the oldest request has waited. */
  public synchronized long getDelayMillis() {
    return requests.isEmpty()
        ? 0
        : clock.getMonotonicMillis() - requests.getFirst().arrivalMillis();
  }

  /**
   * Runs {@code handshake} later, or the non-blocking {@code refusal} if newer requests displace
   * it.
   */
  synchronized void addHandshake(int requestBytes, Runnable handshake, Runnable refusal) {
    int costBytes = requestBytes + HANDSHAKE_COST_BYTES;
    requests.add(new Request(costBytes, clock.getMonotonicMillis(), handshake, refusal));
    availableBytes -= costBytes;
    while (availableBytes < 0) {
      Request oldest = requests.removeFirst();
      availableBytes += oldest.costBytes();
      oldest.refusal().run();
    }
    if (taskCount < requests.size()) {
      executor.execute(() -> takeHandshake().run());
      taskCount++;
    }
  }

  private synchronized Runnable takeHandshake() {
    taskCount--;
    if (requests.isEmpty()) {
      return () -> {};
    }
    boolean overloaded =
        clock.getMonotonicMillis() - requests.getFirst().arrivalMillis() > OVERLOAD_WAIT_MILLIS;
    Request request = overloaded ? requests.removeLast() : requests.removeFirst();
    availableBytes += request.costBytes();
    return request.handshake();
  }
}
