package app.dunhollow.db.transport.virtual;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;

/** One direction between two machines of a {@link VirtualNetwork}, shared by their channels. */
public final class VirtualLink {
  /** The IPv4 and UDP headers. */
  private static final int DATAGRAM_OVERHEAD_BYTES = 28;

  /** An idle time that ends a burst of loss. */
  private static final long BURST_GAP_MILLIS = 100;

  private final VirtualScheduler scheduler;
  private final Random random;
  private final Bottleneck bottleneck = new Bottleneck();
  private final List<Bottleneck> bottlenecks = new ArrayList<>(2);
  private final List<Runnable> stalledSenders = new ArrayList<>();
  private LongSupplier delayMillis;
  private Impairments impairments = Impairments.NONE;
  private boolean cut;
  private long bytesUntilStall = Long.MAX_VALUE;
  private long remainingDatagramCount = Long.MAX_VALUE;
  private long lastLossMillis = Long.MIN_VALUE;
  private int maxDatagramBytes = Integer.MAX_VALUE;
  private int maxReorderingMillis = 20;
  private long lastArrivalMillis;
  private long byteCount;
  private long packetCount;

  VirtualLink(
      VirtualScheduler scheduler,
      Random random,
      Bottleneck uplink,
      LongSupplier defaultDelayMillis) {
    this.scheduler = scheduler;
    this.random = random;
    delayMillis = defaultDelayMillis;
    Collections.addAll(bottlenecks, uplink, bottleneck);
  }

  public long getDelayMillis() {
    return delayMillis.getAsLong();
  }

  public void setDelayMillis(long oneWayMillis) {
    delayMillis = () -> oneWayMillis;
  }

  public Bottleneck getBottleneck() {
    return bottleneck;
  }

  /** Makes packets pass {@code other}, which several links may share, before this link's own. */
  public void addBottleneck(Bottleneck other) {
    bottlenecks.add(1, other);
  }

  public void setImpairments(Impairments newImpairments) {
    impairments = newImpairments;
  }

  /** Discards every datagram after the next {@code count}, as a firewall does. */
  public void blockDatagramsAfter(long count) {
    remainingDatagramCount = count;
  }

  /**
   * Silently discards whatever departs or arrives until {@link #heal}. A connection that has lost a
   * packet never delivers another one in that direction.
   */
  public void cut() {
    cut = true;
  }

  /** Silently discards larger datagrams, as a small MTU does where ICMP is filtered. */
  public void setMaxDatagramBytes(int byteCount) {
    maxDatagramBytes = byteCount;
  }

  /** Sets the limit of the additional delay of a reordered datagram. */
  public void setMaxReorderingMillis(int millis) {
    maxReorderingMillis = millis;
  }

  public boolean isCut() {
    return cut;
  }

  /** After {@code limitBytes} more bytes, holds back connections and discards datagrams. */
  public void stallAfterBytes(long limitBytes) {
    bytesUntilStall = limitBytes;
  }

  /** Ends a cut or a stall. Packets that a stall held back are delivered. */
  public void heal() {
    cut = false;
    bytesUntilStall = Long.MAX_VALUE;
    List<Runnable> senders = new ArrayList<>(stalledSenders);
    stalledSenders.clear();
    senders.forEach(Runnable::run);
  }

  /** Returns the size of all packets sent, lost ones included, without IP, UDP or TCP headers. */
  public long getByteCount() {
    return byteCount;
  }

  public long getPacketCount() {
    return packetCount;
  }

  /** Runs {@code delivery} when a datagram of {@code payloadBytes} arrives, if it does. */
  void sendDatagram(int payloadBytes, Runnable delivery) {
    if (!admitPacket(payloadBytes)
        || cut
        || remainingDatagramCount == 0
        || payloadBytes > maxDatagramBytes) {
      return;
    }
    remainingDatagramCount--;
    forwardDatagram(payloadBytes, 0, (double) scheduler.getMonotonicMillis(), delivery);
  }

  /** Passes the bottlenecks from {@code startIndex} on, which it reaches at {@code startMillis}. */
  private void forwardDatagram(
      int payloadBytes, int startIndex, double startMillis, Runnable delivery) {
    long nowMillis = scheduler.getMonotonicMillis();
    double departureMillis = startMillis;
    for (int index = startIndex; index < bottlenecks.size(); index++) {
      long waitMillis = (long) departureMillis - nowMillis;
      // A reservation for a later time would block the other links that share this bottleneck.
      if (waitMillis > 0 && index < bottlenecks.size() - 1) {
        int nextIndex = index;
        double arrivalMillis = departureMillis;
        scheduler.schedule(
            waitMillis, () -> forwardDatagram(payloadBytes, nextIndex, arrivalMillis, delivery));
        return;
      }
      Bottleneck next = bottlenecks.get(index);
      if (next.isFull(departureMillis)) {
        return;
      }
      departureMillis = next.reserveBytes(departureMillis, payloadBytes + DATAGRAM_OVERHEAD_BYTES);
    }
    if (drawLoss(nowMillis)) {
      return;
    }
    long jitterMillis =
        impairments.jitterMillis() == 0 ? 0 : random.nextInt(impairments.jitterMillis() + 1);
    lastArrivalMillis =
        Math.max(lastArrivalMillis, (long) departureMillis + getDelayMillis() + jitterMillis);
    long transitMillis = lastArrivalMillis - nowMillis;
    boolean late = draw(2 * impairments.reorderingRate());
    if (late) {
      scheduleArrival(transitMillis + 1 + random.nextInt(maxReorderingMillis), delivery);
    }
    if (!late || random.nextBoolean()) {
      scheduleArrival(transitMillis, delivery);
    }
  }

  /** Returns when {@code packetBytes} bytes of a connection, which no queue discards, have left. */
  long reserveBytes(int packetBytes) {
    double departureMillis = 0;
    for (Bottleneck next : bottlenecks) {
      departureMillis =
          Math.max(
              departureMillis,
              next.reserveBytes((double) scheduler.getMonotonicMillis(), packetBytes));
    }
    return (long) departureMillis;
  }

  /** Counts a packet, or returns false in a stall. */
  boolean admitPacket(int packetBytes) {
    if (packetBytes > bytesUntilStall) {
      bytesUntilStall = -1;
      return false;
    }
    bytesUntilStall -= packetBytes;
    byteCount += packetBytes;
    packetCount += packetBytes > 0 ? 1 : 0;
    return true;
  }

  void runAfterStall(Runnable sender) {
    stalledSenders.add(sender);
  }

  private void scheduleArrival(long transitMillis, Runnable delivery) {
    scheduler.schedule(
        transitMillis,
        () -> {
          if (!cut) {
            delivery.run();
          }
        });
  }

  /** A Gilbert model: a burst continues with a fixed probability. */
  private boolean drawLoss(long nowMillis) {
    boolean inBurst =
        impairments.burstLength() > 1 && lastLossMillis > nowMillis - BURST_GAP_MILLIS;
    boolean lost =
        draw(
            inBurst
                ? 1 - 1 / impairments.burstLength()
                : impairments.lossRate() / impairments.burstLength());
    lastLossMillis = lost ? nowMillis : Long.MIN_VALUE;
    return lost;
  }

  private boolean draw(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }
}
