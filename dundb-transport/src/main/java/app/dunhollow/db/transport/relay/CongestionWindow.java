package app.dunhollow.db.transport.relay;

import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits the bytes in flight on a registration to what its path delivers in one round trip plus a
 * short queueing delay. Beyond that, bytes would wait in kernel and network buffers, where one
 * stream's transfer delays the handshakes and heartbeats of all others.
 *
 * <p>The sender interleaves pings with its data. Each pong acknowledges the preceding bytes, and
 * scales their share of the window by the ratio of the allowed to the measured round-trip time.
 * Between transfers, pings measure the empty path, so that a transfer starts with a window for the
 * present round-trip time.
 */
final class CongestionWindow {
  private static final int PING_INTERVAL_BYTES = 16 * 1024;
  private static final int MIN_WINDOW_BYTES = 2 * PING_INTERVAL_BYTES;
  private static final int MAX_WINDOW_BYTES = 32 << 20;
  private static final long MIN_QUEUE_MILLIS = 300;

  /** A session starts as if its path carried 20 Mbit/s, so that a join has no slow start. */
  private static final long INITIAL_BYTES_PER_MILLI = 2_500;

  /** Until the first pong, the path is assumed to be the longest that is supported. */
  private static final long INITIAL_ROUND_TRIP_MILLIS = 1_800;

  private static final long MEASUREMENT_INTERVAL_MILLIS = 2_000;

  /** A smaller change of an empty path's round-trip time is jitter. */
  private static final long MIN_PATH_CHANGE_MILLIS = 20;

  private record Ping(
      long sentMillis, long sentBytes, long inFlightBytes, boolean atMinimumWindow) {}

  private final Queue<Ping> pings = new ArrayDeque<>(2);
  private double windowBytes;
  private long baseRoundTripMillis;
  private long sentBytes;
  private long pingedBytes;
  private long acknowledgedBytes;
  private long nextMeasurementMillis = Long.MIN_VALUE;
  private long lastIdleRoundTripMillis = Long.MAX_VALUE;

  CongestionWindow() {
    resetWindow(INITIAL_ROUND_TRIP_MILLIS);
  }

  /** Returns whether the latest measurement is old, so that the session should send a ping. */
  boolean needsMeasurement(long nowMillis) {
    return nowMillis >= nextMeasurementMillis;
  }

  boolean hasSpace() {
    return sentBytes - acknowledgedBytes < windowBytes;
  }

  /** Counts sent data, and returns whether a ping must follow it. */
  boolean recordData(int byteCount) {
    sentBytes += byteCount;
    return sentBytes - pingedBytes >= PING_INTERVAL_BYTES;
  }

  void recordPing(long nowMillis) {
    nextMeasurementMillis = nowMillis + MEASUREMENT_INTERVAL_MILLIS;
    pingedBytes = sentBytes;
    pings.add(
        new Ping(
            nowMillis, sentBytes, sentBytes - acknowledgedBytes, windowBytes <= MIN_WINDOW_BYTES));
  }

  void recordPong(long nowMillis) throws ProtocolException {
    Ping ping = pings.poll();
    if (ping == null) {
      throw new ProtocolException("Received a pong without a ping");
    }
    long roundTripMillis = Math.max(1, nowMillis - ping.sentMillis());
    if (ping.inFlightBytes() < PING_INTERVAL_BYTES) {
      recordIdleRoundTrip(roundTripMillis);
    }
    // At the minimum window the queue is short, so a long round trip means a longer path.
    if (roundTripMillis < baseRoundTripMillis || ping.atMinimumWindow()) {
      baseRoundTripMillis = roundTripMillis;
    }
    double gain = Math.min(1, (double) getAllowedRoundTripMillis() / roundTripMillis - 1);
    if (gain < 0 || ping.inFlightBytes() >= windowBytes / 2) {
      windowBytes += gain * (ping.sentBytes() - acknowledgedBytes);
      windowBytes = Math.max(MIN_WINDOW_BYTES, Math.min(windowBytes, MAX_WINDOW_BYTES));
    }
    acknowledgedBytes = ping.sentBytes();
  }

  /**
   * Starts over if the path has changed. One long sample is often caused by a busy processor, so it
   * takes two.
   */
  private void recordIdleRoundTrip(long roundTripMillis) {
    long pathMillis = Math.min(roundTripMillis, lastIdleRoundTripMillis);
    lastIdleRoundTripMillis = roundTripMillis;
    if (Math.abs(pathMillis - baseRoundTripMillis)
        > Math.max(MIN_PATH_CHANGE_MILLIS, baseRoundTripMillis / 8)) {
      resetWindow(pathMillis);
    }
  }

  private void resetWindow(long roundTripMillis) {
    baseRoundTripMillis = roundTripMillis;
    // The first burst queues behind itself, which shrinks the window; the extra quarter offsets it.
    double pathBytes = INITIAL_BYTES_PER_MILLI * 1.25 * roundTripMillis;
    windowBytes = Math.min(pathBytes + MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }

  private long getAllowedRoundTripMillis() {
    return baseRoundTripMillis + Math.max(MIN_QUEUE_MILLIS, baseRoundTripMillis / 4);
  }
}
