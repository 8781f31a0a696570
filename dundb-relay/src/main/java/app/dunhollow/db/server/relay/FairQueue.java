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
import java.util.function.IntConsumer;

/**
 * Divides the work of one event loop among shares, by deficit round robin. Reading and classifying
 * a packet costs a fraction of sending it. So under overload the loop keeps reading, and discards
 * here the packets of the heaviest shares, where a full socket would discard anyone's. Confined to
 * one loop. See journal/relay-capacity.md.
 */
final class FairQueue {
  /** A session has repeated an older packet. */
  private static final long MAX_DELAY_MILLIS = 250;

  /**
   * A share may queue as many packets as remain of this number. The garbage collector copies what
   * is queued, and its pauses overflow the socket.
   */
  private static final int CAPACITY = 4_096;

  /** A share's turn, in packets of full size. One system call can send them. */
  private static final int QUANTUM = 8;

  /** A full turn, which is the cheapest to send, and so leaves each share the most. */
  private static final int MIN_SHARE_CAPACITY = QUANTUM;

  /** Bounds the memory if every share is full. */
  private static final int MAX_ITEM_COUNT = 8 * CAPACITY;

  /**
   * A light share regains one packet of its quantum in this time, so up to 100 packets a second go
   * ahead of the round however long that takes.
   */
  private static final long MILLIS_PER_LIGHT_PACKET = 10;

  private static final Action SEND = PacketChannel::sendPackets;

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
    boolean prioritized;

    /** Whether a packet has exceeded its quantum. A share ends when its turn finds it empty. */
    boolean heavy;

    long refillMillis;

    Share(Object key, long nowMillis) {
      this.key = key;
      refillMillis = nowMillis;
    }

    /** Call before each packet is added. */
    void refillQuantum(long nowMillis) {
      long packetCount = (nowMillis - refillMillis) / MILLIS_PER_LIGHT_PACKET;
      if (!heavy && packetCount > 0) {
        deficit = (int) Math.min(QUANTUM, deficit + packetCount);
        refillMillis += packetCount * MILLIS_PER_LIGHT_PACKET;
      }
      heavy |= items.size() >= deficit;
    }
  }

  private final Executor turnExecutor;
  private final Clock clock;
  private final IntConsumer onDiscard;
  private final PacketPool pool = new PacketPool(2 * CAPACITY);
  private final Runnable turnTask = this::runTurn;
  private final Map<Object, Share> sharesByKey = new HashMap<>();

  /** All shares, in the order of their turns. */
  private final Deque<Share> round = new ArrayDeque<>();

  /** The shares that were empty, and may use the rest of their quantum ahead of the round. */
  private final Deque<Share> prioritizedShares = new ArrayDeque<>();

  /** The sources whose latest packet has met a full share. */
  private final Map<PacketChannel, Share> sharesByHeavySource = new HashMap<>();

  private int itemCount;
  private int arrivalCount;
  private int discardCount;
  private boolean turnRequested;

  /** {@code turnExecutor} runs a task after the loop has next read its sockets. */
  FairQueue(Executor turnExecutor, Clock clock, IntConsumer onDiscard) {
    this.turnExecutor = turnExecutor;
    this.clock = clock;
    this.onDiscard = onDiscard;
  }

  /**
   * Returns whether to discard a packet that {@code source} wants forwarded, because the share of
   * its earlier one is still full. That saves the packet's routing.
   */
  boolean tryDiscardEarly(PacketChannel source) {
    Share share = sharesByHeavySource.isEmpty() ? null : sharesByHeavySource.get(source);
    if (share == null || !isFull(share)) {
      return false;
    }
    arrivalCount++;
    discardCount++;
    return true;
  }

  /** Like {@link #tryDiscardEarly} with the opposite result, for a packet that has been read. */
  boolean tryAccept(PacketChannel source, byte[] packet) {
    if (tryDiscardEarly(source)) {
      pool.releaseArray(packet);
      return false;
    }
    arrivalCount++;
    return true;
  }

  PacketPool getPool() {
    return pool;
  }

  /** Forwards {@code packet} from {@code source} to {@code destination} later, or discards it. */
  void addForwarded(
      Object shareKey,
      PacketChannel source,
      PacketChannel destination,
      byte[] packet,
      long nowMillis) {
    Share share = getShare(shareKey, nowMillis);
    if (!tryAddItem(share, new Item(SEND, destination, packet, 1, nowMillis + MAX_DELAY_MILLIS))) {
      if (sharesByHeavySource.size() == CAPACITY) {
        sharesByHeavySource.clear();
      }
      sharesByHeavySource.put(source, share);
      pool.releaseArray(packet);
    }
  }

  /**
   * Passes {@code packet} to {@code action} later, or discards it. {@code cost} is 1 for a send.
   */
  void addRequest(
      Object shareKey,
      Action action,
      PacketChannel source,
      byte[] packet,
      int cost,
      long nowMillis) {
    arrivalCount++;
    tryAddItem(
        getShare(shareKey, nowMillis),
        new Item(action, source, packet, cost, nowMillis + MAX_DELAY_MILLIS));
  }

  private Share getShare(Object key, long nowMillis) {
    Share share = sharesByKey.get(key);
    if (share == null) {
      share = new Share(key, nowMillis);
      sharesByKey.put(key, share);
      round.add(share);
    }
    share.refillQuantum(nowMillis);
    return share;
  }

  private boolean tryAddItem(Share share, Item item) {
    requestTurn();
    if (isFull(share) || itemCount >= MAX_ITEM_COUNT) {
      discardCount++;
      return false;
    }
    if (share.items.isEmpty() && share.deficit > 0 && !share.prioritized) {
      share.prioritized = true;
      prioritizedShares.add(share);
    }
    share.items.add(item);
    itemCount++;
    return true;
  }

  private boolean isFull(Share share) {
    return share.items.size() >= Math.max(MIN_SHARE_CAPACITY, CAPACITY - itemCount);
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
      } else if (!sharesByHeavySource.isEmpty()) {
        sharesByHeavySource.clear();
      }
    }
    if (discardCount > 0) {
      onDiscard.accept(discardCount);
      discardCount = 0;
    }
  }

  /** Returns the cost of the work. */
  private int serveNextShare(long nowMillis) {
    boolean prioritized = !prioritizedShares.isEmpty();
    Share share = (prioritized ? prioritizedShares : round).getFirst();
    discardExpiredItems(share, nowMillis);
    if (prioritized) {
      if (share.deficit > 0 && !share.items.isEmpty()) {
        return serveBatch(share);
      }
      prioritizedShares.removeFirst().prioritized = false;
      return 0;
    }
    if (share.items.isEmpty()) {
      sharesByKey.remove(round.removeFirst().key);
      return 0;
    }
    share.deficit += share.deficit <= 0 ? QUANTUM : 0;
    int cost = serveBatch(share);
    if (share.items.isEmpty()) {
      // As a new share, it would send its next packets one by one, ahead of the light users'.
      share.deficit = Math.min(share.deficit, 0);
    }
    if (share.deficit <= 0) {
      round.add(round.removeFirst());
    }
    return cost;
  }

  private int serveBatch(Share share) {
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
    itemCount -= packets.size();
    first.action().handlePackets(first.channel(), packets);
    // A connection keeps its packets until it can write them.
    if (first.action().equals(SEND) && !first.channel().isReliable()) {
      packets.forEach(pool::releaseArray);
    }
    return cost;
  }

  private void discardExpiredItems(Share share, long nowMillis) {
    while (!share.items.isEmpty() && share.items.getFirst().expiryMillis() < nowMillis) {
      share.items.removeFirst();
      itemCount--;
      discardCount++;
    }
  }
}
