package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Protocol;
import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many TCP connections a {@link ChannelSearch} opens to one address, because slow start
 * and the reaction to loss apply per connection. See journal/transport-tcp-fallback.md.
 */
final class ParallelConnections {
  private static final int MIN_COUNT = 8;
  private static final int MAX_COUNT = 24;
  private static final long ROUND_TRIP_MICROS_PER_CONNECTION = 50_000;

  /** A connection that took longer has probably waited for the end of an outage. */
  private static final long MAX_ROUND_TRIP_MICROS = 2_000_000;

  /** A connection that opens sooner may end at a transparent proxy, as before a satellite link. */
  private static final long MIN_ROUND_TRIP_MICROS = 20_000;

  /** Half of the time after which a kernel repeats a SYN. */
  private static final long LATE_CONNECT_MICROS = 500_000;

  /** An answer over UDP arrives at most this long after a TCP connection has opened. */
  private static final long DATAGRAM_DELAY_MICROS = 30_000;

  private final ChannelPool pool;
  private final Consumer<Address> openConnection;
  private boolean anticipated;

  /** {@code openConnection} adds to {@code pool}. */
  ParallelConnections(ChannelPool pool, Consumer<Address> openConnection) {
    this.pool = pool;
    this.openConnection = openConnection;
  }

  /** Adds connections to the address of {@code channel}, if that is a connection. */
  void openConnections(PacketChannel channel) {
    Attempt first = pool.findAttempt(channel);
    if (first == null || first.protocol != Protocol.STREAM) {
      return;
    }
    long roundTripMicros = getRoundTripMicros(first.address);
    long targetCount =
        Math.max(
            MIN_COUNT, Math.min(roundTripMicros / ROUND_TRIP_MICROS_PER_CONNECTION, MAX_COUNT));
    // Earlier attempts may date from an outage, and never connect.
    long minStartMicros = first.getConnectedMicros() - roundTripMicros;
    long count =
        pool.streamAttempts()
            .filter(attempt -> attempt.open || attempt.startMicros >= minStartMicros)
            .filter(attempt -> areParallel(channel, attempt.channel))
            .count();
    for (; count < targetCount; count++) {
      openConnection.accept(first.address);
    }
  }

  /**
   * Returns whether a dial with {@code priority} opens connections before the peer has answered.
   */
  boolean anticipatesTransfer(Attempt attempt, @Nullable DialPriority priority) {
    // A backlog is usually small, so it needs them only where a round trip is long.
    return attempt.connectMicros >= 0
        && !attempt.address.isRelayed()
        && (priority == DialPriority.BULK
            || (priority == DialPriority.HIGH
                && getRoundTripMicros(attempt.address) >= DialPolicy.ROUND_MICROS));
  }

  /** Returns until when UDP may still answer, now that {@code attempt} has connected. */
  long getDatagramDeadlineMicros(Attempt attempt) {
    long roundTripMicros = getRoundTripMicros(attempt.address);
    Attempt datagram =
        pool.findLatest(attempt.address, other -> other.protocol == Protocol.DATAGRAM);
    long answerMicros = attempt.getConnectedMicros();
    if (datagram != null && datagram.startMicros <= attempt.startMicros + DATAGRAM_DELAY_MICROS) {
      answerMicros = Math.max(answerMicros, datagram.openedMicros + roundTripMicros);
    }
    return answerMicros + DATAGRAM_DELAY_MICROS + roundTripMicros / 16;
  }

  /** Saves a transfer one round trip. A server that closes each connection gets them only once. */
  void anticipateTransfer(@Nullable DialPriority priority) {
    Attempt first =
        pool.streamAttempts()
            .filter(attempt -> anticipatesTransfer(attempt, priority))
            .min(Comparator.comparingLong(Attempt::getConnectedMicros))
            .orElse(null);
    if (first != null
        && !anticipated
        && pool.findLatest(
                first.address, other -> other.protocol == Protocol.DATAGRAM && other.answered)
            == null) {
      anticipated = true;
      openConnections(first.channel);
    }
  }

  boolean hasAnticipatedTransfer() {
    return anticipated;
  }

  /** Returns whether a sender on {@code channel} should leave data for later connections. */
  boolean expectsConnections(PacketChannel channel, @Nullable DialPriority priority) {
    Attempt attempt = pool.findAttempt(channel);
    return attempt != null
        && channel.hasSlowStart()
        && attempt.connectMicros >= MIN_ROUND_TRIP_MICROS
        && (priority == DialPriority.BULK || anticipatesTransfer(attempt, priority));
  }

  /** Returns whether both channels are connections to one address. */
  boolean areParallel(PacketChannel firstChannel, PacketChannel secondChannel) {
    Attempt first = pool.findAttempt(firstChannel);
    Attempt second = pool.findAttempt(secondChannel);
    return first != null
        && second != null
        && first.protocol == Protocol.STREAM
        && second.protocol == Protocol.STREAM
        && first.address.equals(second.address);
  }

  boolean hasConnectedBefore(PacketChannel firstChannel, PacketChannel secondChannel) {
    Attempt first = pool.findAttempt(firstChannel);
    Attempt second = pool.findAttempt(secondChannel);
    return first != null
        && second != null
        && first.getConnectedMicros() < second.getConnectedMicros();
  }

  /**
   * Returns whether the kernel has repeated the SYN of {@code channel} before one got through.
   * After two repetitions, its initial window is one segment instead of ten.
   */
  boolean hasConnectedLate(PacketChannel channel) {
    return pool.streamAttempts()
        .anyMatch(
            other ->
                other.connectMicros >= 0
                    && other.connectMicros < getConnectMicros(channel) - LATE_CONNECT_MICROS
                    && areParallel(channel, other.channel));
  }

  /** Requires that {@code channel} has opened. */
  boolean usesProxy(PacketChannel channel) {
    Attempt attempt = pool.findAttempt(channel);
    return attempt != null && attempt.protocol == Protocol.STREAM && attempt.connectMicros < 0;
  }

  /** See {@link Attempt#connectMicros}. */
  long getConnectMicros(PacketChannel channel) {
    Attempt attempt = pool.findAttempt(channel);
    return attempt == null ? -1 : attempt.connectMicros;
  }

  /** Returns -1 through a proxy. */
  long getRoundTripMicros(Address address) {
    return pool.streamAttempts()
        .filter(attempt -> attempt.connectMicros >= 0 && attempt.address.equals(address))
        .mapToLong(attempt -> Math.min(attempt.connectMicros, MAX_ROUND_TRIP_MICROS))
        .min()
        .orElse(-1);
  }
}
