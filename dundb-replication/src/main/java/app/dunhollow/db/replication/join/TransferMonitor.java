package app.dunhollow.db.replication.join;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;

/**
 * Decides when a joiner asks another donor. Asking early is cheap, because the joiner withdraws the
 * request if the present donor continues within that round trip.
 */
final class TransferMonitor {
  /** The first timeout for a transfer that is too slow. It doubles, so slow links finish. */
  static final long STALL_TIMEOUT_MILLIS = 4_000;

  /** This much counts as progress without a whole message. A queued transfer delivers more. */
  private static final long MIN_PROGRESS_BYTES = 16 * 1024;

  /** Exceeds the first flight, after which the donor waits for an acknowledgement. */
  private static final long FIRST_FLIGHT_BYTES = 64 * 1024;

  private static final long MIN_SILENCE_MILLIS = 200;
  private static final int CONGESTED_FACTOR = 2;
  private static final int QUEUED_FACTOR = 16;

  /** Packets cause no event until they complete a message. */
  private static final long POLL_MILLIS = 100;

  private final EventLoop loop;
  private long stallTimeoutMillis = STALL_TIMEOUT_MILLIS;
  private boolean stalled;
  private long progressMessageBytes;
  private long progressArrivedBytes;
  private long progressMillis;
  private long silenceMillis = MIN_SILENCE_MILLIS;
  private boolean silent;
  private long arrivedBytes;
  private long arrivalMillis;

  TransferMonitor(EventLoop loop) {
    this.loop = loop;
  }

  void startTransfer(Channel channel) {
    stallTimeoutMillis *= stalled ? 2 : 1;
    stalled = false;
    progressMessageBytes = 0;
    arrivedBytes = channel.getStream().getArrivedBytes();
  }

  /** {@code localBytes} have arrived from other sources since the start of the transfer. */
  boolean isProgressing(Channel channel, long localBytes) {
    recordArrivals(channel, localBytes);
    long flightGapMillis =
        arrivedBytes < FIRST_FLIGHT_BYTES ? channel.getStream().getRoundTripMillis() : 0;
    silent = loop.pollDeadline(arrivalMillis + flightGapMillis + silenceMillis);
    stalled = loop.pollDeadline(progressMillis + stallTimeoutMillis);
    loop.runAgainBy(arrivalMillis + POLL_MILLIS);
    return !silent && !stalled;
  }

  /**
   * Like {@link #isProgressing}, while other joiners fill a link. A pause then says nothing about
   * the donor, least of all while the objects are {@code queued}, and a second donor adds load.
   */
  boolean isProgressingInCongestion(Channel channel, long localBytes, boolean queued) {
    recordArrivals(channel, localBytes);
    silent = false;
    stalled =
        loop.pollDeadline(
            progressMillis + stallTimeoutMillis * (queued ? QUEUED_FACTOR : CONGESTED_FACTOR));
    return !stalled && channel.isBidirectional();
  }

  private void recordArrivals(Channel channel, long localBytes) {
    long nowMillis = loop.getNowMillis();
    long roundTripMillis = channel.getStream().getRoundTripMillis();
    long previousBytes = arrivedBytes;
    arrivedBytes = channel.getStream().getArrivedBytes() + localBytes;
    boolean hasNewMessage = channel.getReceivedBytes() > progressMessageBytes;
    if (hasNewMessage || arrivedBytes - progressArrivedBytes >= MIN_PROGRESS_BYTES) {
      progressMessageBytes = channel.getReceivedBytes();
      progressArrivedBytes = arrivedBytes;
      progressMillis = nowMillis;
    }
    if (hasNewMessage || arrivedBytes > previousBytes) {
      // Pauses are normal on this path, or the next donor has nothing more to send either.
      silenceMillis = silent ? 2 * Math.max(silenceMillis, roundTripMillis) : silenceMillis;
      arrivalMillis = nowMillis;
    }
  }
}
