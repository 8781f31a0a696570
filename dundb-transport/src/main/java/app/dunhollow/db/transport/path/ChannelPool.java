package app.dunhollow.db.transport.path;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.Protocol;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The channels that a {@link ChannelSearch} has dialed. The lock of that search guards it. */
public final class ChannelPool {
  /** Covers proxy, TLS and WebSocket at a round-trip time of 1.8 s. */
  private static final long ATTEMPT_TIMEOUT_MICROS = 15_000_000;

  /** Only a server that answers every attempt without completing one reaches this limit. */
  private static final int MAX_CHANNELS_PER_ADDRESS = 48;

  private final DialPolicy policy;
  private final ChannelDialer dialer;
  private final Map<PacketChannel, Attempt> attempts = new LinkedHashMap<>(4);

  ChannelPool(DialPolicy policy, ChannelDialer dialer) {
    this.policy = policy;
    this.dialer = dialer;
  }

  public List<PacketChannel> listOpenChannels() {
    return attempts.values().stream()
        .filter(attempt -> attempt.open)
        .map(attempt -> attempt.channel)
        .collect(Collectors.toList());
  }

  /** Closes the channels that {@code filter} accepts, without telling the owner. */
  public void closeChannels(Predicate<PacketChannel> filter) {
    for (PacketChannel channel : List.copyOf(attempts.keySet())) {
      if (filter.test(channel)) {
        attempts.remove(channel);
        channel.close();
      }
    }
  }

  /** Makes later searches start with the protocol of {@code channel}. */
  public void recordSuccess(PacketChannel channel) {
    Attempt attempt = attempts.get(channel);
    if (attempt != null && dialer.supportsDatagrams(attempt.address)) {
      policy.recordProtocol(attempt.address, attempt.protocol);
    }
  }

  /**
   * Makes the next search try TCP at once. A firewall that passes only the start of each UDP flow
   * would otherwise end one session after another.
   */
  public void recordFailure(PacketChannel channel) {
    Attempt attempt = attempts.get(channel);
    if (attempt != null && attempt.protocol == Protocol.DATAGRAM) {
      policy.markUdpSuspected(attempt.address);
    }
  }

  /** If {@code address} has too many channels, {@code listener} gets the close of the oldest. */
  void openChannel(Address address, Protocol protocol, PacketListener listener) {
    List<Attempt> earlier =
        streamAttempts()
            .filter(attempt -> attempt.address.equals(address))
            .collect(Collectors.toList());
    PacketChannel channel = dialer.openChannel(address, protocol, listener);
    long nowMicros = policy.getEnvironment().clock().getMonotonicMicros();
    attempts.put(channel, new Attempt(address, protocol, channel, nowMicros));
    if (earlier.size() >= MAX_CHANNELS_PER_ADDRESS) {
      earlier.get(0).channel.close();
      listener.onClose(earlier.get(0).channel, "Too many attempts");
    }
  }

  /** Closes the unanswered channels that have had no probe and no refusal for the timeout. */
  void closeExpiredChannels(long nowMicros) {
    closeChannels(
        channel -> {
          Attempt attempt = requireNonNull(attempts.get(channel));
          return !attempt.answered
              && Math.max(attempt.probedMicros, attempt.refusedMicros)
                  < nowMicros - ATTEMPT_TIMEOUT_MICROS;
        });
  }

  /** Returns the attempts from the oldest to the newest. */
  Stream<Attempt> streamAttempts() {
    return attempts.values().stream();
  }

  @Nullable Attempt findAttempt(PacketChannel channel) {
    return attempts.get(channel);
  }

  @Nullable Attempt removeAttempt(PacketChannel channel) {
    return attempts.remove(channel);
  }

  @Nullable Attempt findLatest(Address address, Predicate<Attempt> filter) {
    Attempt latest = null;
    for (Attempt attempt : attempts.values()) {
      latest = attempt.address.equals(address) && filter.test(attempt) ? attempt : latest;
    }
    return latest;
  }
}
