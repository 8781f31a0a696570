package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.socket.NativeDatagramSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Divides the work of one event loop among shares, by the deficit round robin of RFC 8290. Reading
 * and classifying a packet costs a fraction of sending it. So under overload the loop keeps
 * reading, and discards here the packets of the heaviest shares, where a full socket would discard
 * anyone's. Confined to one loop. See journal/relay-capacity.md.
 */
final class FairQueue {
  /** Above the queue delay to which a session's rate reacts. */
  static final long MAX_DELAY_MILLIS = 50;

  /** A share's turn, in packets of full size. One system call can send them. */
  private static final int QUANTUM = 8;

  private static final int COST_PER_TURN = NativeDatagramSocket.MAX_RECEIVE_COUNT;

  /** Handles consecutive packets of one channel. */
  interface Action {
    void handlePackets(PacketChannel channel, List<byte[]> packets);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Item(
      Action action, PacketChannel channel, byte[] packet, int cost, long expiryMillis) {}

  private static final class Share {
    final Object key;
    final Deque<Item> items = new ArrayDeque<>(1);
    int deficit = QUANTUM;

    Share(Object key) {
      this.key = key;
    }
  }

  private final Executor turnExecutor;
  private final Clock clock;
  private final Runnable onDiscard;
  private final Runnable turnTask = this::runTurn;
  private final Map<Object, Share> sharesByKey = new HashMap<>();
  private final Deque<Share> newShares = new ArrayDeque<>();
  private final Deque<Share> oldShares = new ArrayDeque<>();
  private int arrivalCount;
  private boolean turnRequested;

  /** {@code turnExecutor} runs a task after the loop has next read its sockets. */
  FairQueue(Executor turnExecutor, Clock clock, Runnable onDiscard) {
    this.turnExecutor = turnExecutor;
    this.clock = clock;
    this.onDiscard = onDiscard;
  }

  /**
   * Passes {@code packet} to {@code action} later, or discards it. {@code cost} is 1 for a send.
   */
  void addPacket(
      Object shareKey,
      Action action,
      PacketChannel channel,
      byte[] packet,
      int cost,
      long nowMillis) {
    Share share = sharesByKey.get(shareKey);
    if (share == null) {
      share = new Share(shareKey);
      sharesByKey.put(shareKey, share);
      newShares.add(share);
    }
    discardExpiredItems(share, nowMillis);
    share.items.add(new Item(action, channel, packet, cost, nowMillis + MAX_DELAY_MILLIS));
    arrivalCount++;
    requestTurn();
  }

  private void requestTurn() {
    if (!turnRequested) {
      turnExecutor.execute(turnTask);
      turnRequested = true;
    }
  }

  private void runTurn() {
    turnRequested = false;
    // After a full batch, the socket holds more. The rest of a turn keeps a flood from stopping all
    // work.
    int budget = arrivalCount >= NativeDatagramSocket.MAX_RECEIVE_COUNT ? QUANTUM : COST_PER_TURN;
    arrivalCount = 0;
    long nowMillis = clock.getMonotonicMillis();
    try {
      while (budget > 0 && !sharesByKey.isEmpty()) {
        budget -= serveNextShare(nowMillis);
      }
    } finally {
      if (!sharesByKey.isEmpty()) {
        requestTurn();
      }
    }
  }

  /** Returns the cost of the work. */
  private int serveNextShare(long nowMillis) {
    Deque<Share> list = newShares.isEmpty() ? oldShares : newShares;
    Share share = list.getFirst();
    discardExpiredItems(share, nowMillis);
    if (share.deficit > 0 && !share.items.isEmpty()) {
      return serveBatch(share);
    }
    list.removeFirst();
    if (share.deficit <= 0) {
      share.deficit += QUANTUM;
      oldShares.add(share);
    } else if (list.equals(newShares) && !oldShares.isEmpty()) {
      // Otherwise a share could stay new by pausing, and starve the old ones.
      oldShares.add(share);
    } else {
      sharesByKey.remove(share.key);
    }
    return 0;
  }

  private static int serveBatch(Share share) {
    Item first = share.items.getFirst();
    List<byte[]> packets = new ArrayList<>(Math.min(share.items.size(), QUANTUM));
    int cost = 0;
    for (Item item = first;
        item != null
            && cost < share.deficit
            && item.action().equals(first.action())
            && item.channel().equals(first.channel());
        item = share.items.peekFirst()) {
      packets.add(share.items.removeFirst().packet());
      cost += item.cost();
    }
    share.deficit -= cost;
    first.action().handlePackets(first.channel(), packets);
    return cost;
  }

  private void discardExpiredItems(Share share, long nowMillis) {
    while (!share.items.isEmpty() && share.items.getFirst().expiryMillis() < nowMillis) {
      share.items.removeFirst();
      onDiscard.run();
    }
  }
}
