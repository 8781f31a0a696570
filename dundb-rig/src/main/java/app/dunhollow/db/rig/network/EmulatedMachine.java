package app.dunhollow.db.rig.network;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A device, host or relay as the {@link NetworkEmulator} sees it. A new machine has no delay and no
 * bandwidth cap. Thread-safe; changes also apply to open connections.
 *
 * <p>The one-way delay of a direct link is the greater delay of its two machines. The delay of a
 * relayed path is the sum of their relay delays, which by default is the mean of their delays.
 */
public final class EmulatedMachine {
  final Bandwidth uplink = new Bandwidth();
  final Bandwidth downlink = new Bandwidth();

  private final String name;
  private final boolean relay;
  private final AtomicLong sentByteCount = new AtomicLong();
  private final AtomicLong receivedByteCount = new AtomicLong();
  private volatile @Nullable Long firstDialNanos;
  private volatile Duration delay = Duration.ZERO;
  private volatile Duration relayDelay = Duration.ZERO;
  private volatile long maxReceivedByteCount = Long.MAX_VALUE;

  EmulatedMachine(String name, boolean relay) {
    this.name = name;
    this.relay = relay;
  }

  public String getName() {
    return name;
  }

  /** Sets the end-to-end delay; half of it lies between this machine and a relay. */
  public void setDelay(Duration delay) {
    setDelay(delay, delay.dividedBy(2));
  }

  /** Sets the end-to-end delay, and the part of it that lies between this machine and a relay. */
  public void setDelay(Duration delay, Duration relayDelay) {
    this.delay = delay;
    this.relayDelay = relayDelay;
  }

  public Duration getDelay() {
    return delay;
  }

  /** Sets a delay drawn from {@code delayRange}, and one bandwidth cap for both directions. */
  public void configureLink(DelayRange delayRange, double bandwidthMegabits, Random random) {
    setDelay(Duration.ofMillis(delayRange.drawMillis(random)));
    setBandwidth(bandwidthMegabits, bandwidthMegabits);
  }

  /** Sets the bandwidth caps in Mbit/s; zero means unlimited. */
  public void setBandwidth(double uplinkMegabits, double downlinkMegabits) {
    uplink.setMegabitsPerSecond(uplinkMegabits);
    downlink.setMegabitsPerSecond(downlinkMegabits);
  }

  /** Delivers exactly {@code byteCount} more bytes to this machine, and discards the rest. */
  public void stallAfter(long byteCount) {
    maxReceivedByteCount = receivedByteCount.get() + byteCount;
  }

  /** Undoes {@link #stallAfter}. A connection that has lost bytes stays silent. */
  public void endStall() {
    maxReceivedByteCount = Long.MAX_VALUE;
  }

  public long getSentByteCount() {
    return sentByteCount.get();
  }

  public long getReceivedByteCount() {
    return receivedByteCount.get();
  }

  /** Returns the {@link System#nanoTime} of the first connection attempt that met no cut. */
  public long getFirstDialNanos() {
    return requireNonNull(firstDialNanos, "No connection attempt since the counters were reset");
  }

  /** Resets the byte counts and the time of the first connection attempt. */
  public void resetCounters() {
    sentByteCount.set(0);
    receivedByteCount.set(0);
    firstDialNanos = null;
  }

  @Override
  public String toString() {
    return name;
  }

  boolean isRelay() {
    return relay;
  }

  long getDelayNanosTo(EmulatedMachine peer) {
    return relay || peer.relay
        ? relayDelay.plus(peer.relayDelay).toNanos()
        : Math.max(delay.toNanos(), peer.delay.toNanos());
  }

  /** Opening a connection costs a whole end-to-end round trip, also if the peer is a relay. */
  long getConnectNanosTo(EmulatedMachine peer) {
    return 2 * Math.max(delay.toNanos(), peer.delay.toNanos());
  }

  synchronized void recordDial() {
    if (firstDialNanos == null) {
      firstDialNanos = System.nanoTime();
    }
  }

  void countSentBytes(int byteCount) {
    sentByteCount.addAndGet(byteCount);
  }

  /** Counts and returns how many of {@code byteCount} arriving bytes precede the stall. */
  synchronized int acceptBytes(int byteCount) {
    long remainingCount = Math.max(0, maxReceivedByteCount - receivedByteCount.get());
    int acceptedCount = (int) Math.min(byteCount, remainingCount);
    receivedByteCount.addAndGet(acceptedCount);
    return acceptedCount;
  }
}
