package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.link.wire.LinkSegment;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Holds the pending streams of one peer, and dials in rounds: one attempt per address, regardless
 * of earlier attempts that are still running. Its {@link PeerLink} is the lock.
 */
final class PeerDialer {
  /**
   * Foreground rounds start at multiples of this tick time, whose phase differs between machines.
   * So after a heal, no lower-ranked host gets a head start on the first.
   */
  private static final long ROUND_INTERVAL_MILLIS = 1_000;

  /** On a fast link, the upstream answers in this time, which ends most low-priority dials. */
  private static final long SWEEP_RECOVERY_DELAY_MILLIS = 500;

  private static final long DIRECT_PROBE_INTERVAL_MILLIS = 15_000;
  private static final long MAX_INTERVAL_MILLIS = 300_000;
  private static final int MAX_BACKOFF_EXPONENT = 10;
  private static final int MAX_DISCOVERED_ADDRESS_COUNT = 4;

  /** Every attempt repeats the first frame, so its size must stay small against a slow uplink. */
  private static final int FIRST_FRAME_BYTES = 32 * 1024;

  private static final int FIRST_FRAME_STREAM_COUNT = 128;

  /** This many rounds outlast a round trip of 1.8 s. */
  private static final int ROUNDS_PER_ROUND_TRIP = 3;

  private record PendingStream(
      MultiplexedStream stream,
      DialPriority priority,
      List<Address> addresses,
      Set<Address> unrefusedAddresses) {}

  private final PeerLink link;
  private final LinkContext context;
  private final Map<Long, PendingStream> pendingStreams = new LinkedHashMap<>();
  private final Deque<Address> discoveredAddresses = new ArrayDeque<>(1);
  private List<Address> latestAddresses = List.of();
  private long nextRoundMillis;
  private long previousRoundMillis;
  private long recoveryRoundMillis = Long.MAX_VALUE;
  private long pendingSinceMillis;

  /** The fraction of a sweep that passes before the next low-priority round. */
  private double sweepFraction;

  private int roundCount;
  private int nextRelayIndex;
  private boolean roundQueued;

  PeerDialer(PeerLink link, LinkContext context) {
    this.link = link;
    this.context = context;
    nextRelayIndex = link.getPeer().bytes().byteAt(0);
  }

  /** Remembers where a relayed peer might be reachable directly. */
  void setLatestAddresses(List<Address> addresses) {
    latestAddresses = addresses;
  }

  /** Returns whether {@code address} is new. */
  boolean addDiscoveredAddress(Address address) {
    boolean known = discoveredAddresses.remove(address);
    discoveredAddresses.addFirst(address);
    if (discoveredAddresses.size() > MAX_DISCOVERED_ADDRESS_COUNT) {
      discoveredAddresses.removeLast();
    }
    return !known;
  }

  void addPendingStream(MultiplexedStream stream, List<Address> addresses, DialPriority priority) {
    boolean first = pendingStreams.isEmpty();
    pendingSinceMillis = first ? context.timer().getTickTimeMillis() : pendingSinceMillis;
    pendingStreams.put(
        stream.getId(), new PendingStream(stream, priority, addresses, new HashSet<>(addresses)));
    updatePriority();
    if (addresses.isEmpty()) {
      stream.notifyListener(listener -> listener.onDialFailed("The peer has no address"));
    }
    if (first) {
      resetBackoff();
    }
    // A low-priority stream waits for the next tick, when the number of such peers is known.
    if (priority == DialPriority.NORMAL) {
      startRoundIfDue();
    }
  }

  void removePendingStream(MultiplexedStream stream) {
    pendingStreams.remove(stream.getId());
    updatePriority();
  }

  long getPendingMillis() {
    return hasPendingStreams() ? context.timer().getTickTimeMillis() - pendingSinceMillis : 0;
  }

  boolean hasPendingStreams() {
    return !pendingStreams.isEmpty();
  }

  boolean isStreamPending(long streamId) {
    return pendingStreams.containsKey(streamId);
  }

  void bindPendingStreams(MultiplexedConnection connection) {
    pendingStreams.values().forEach(pending -> connection.bindStream(pending.stream()));
    pendingStreams.clear();
    roundCount = 0;
    updatePriority();
    scheduleNextRound();
  }

  void abortPendingStreams(String reason) {
    pendingStreams.values().forEach(pending -> pending.stream().abort(reason));
    pendingStreams.clear();
    updatePriority();
  }

  void recordRefusal(Address address, String reason) {
    for (PendingStream pending : pendingStreams.values()) {
      if (pending.unrefusedAddresses().remove(address) && pending.unrefusedAddresses().isEmpty()) {
        pending.stream().notifyListener(listener -> listener.onDialFailed(reason));
      }
    }
  }

  void resetBackoff() {
    roundCount = 0;
    nextRoundMillis = 0;
    recoveryRoundMillis = Long.MAX_VALUE;
    previousRoundMillis = context.timer().getTickTimeMillis();
    sweepFraction = context.environment().random().nextDouble();
  }

  /** Without pending streams, the round probes the direct addresses of a relayed peer. */
  void startRoundIfDue() {
    if (!roundQueued && isRoundDue()) {
      roundQueued = true;
      link.runCallback(this::runRound);
    }
  }

  /**
   * An attempt from before a link's recovery may have met the same cut, so it is repeated early.
   */
  private boolean isRoundDue() {
    DialBudget budget = context.dialBudget();
    long nowMillis = context.timer().getTickTimeMillis();
    long sweepMillis = budget.getSweepMillis(link.getPeer());
    if (hasPendingStreams()
        && !context.timer().isBackground()
        && budget.hasRecoveredSince(previousRoundMillis)) {
      recoveryRoundMillis =
          Math.min(
              recoveryRoundMillis,
              nowMillis + (sweepMillis == 0 ? 0 : SWEEP_RECOVERY_DELAY_MILLIS));
    }
    return nowMillis >= recoveryRoundMillis
        || (nowMillis >= nextRoundMillis
            && nowMillis - previousRoundMillis >= sweepFraction * sweepMillis);
  }

  private void updatePriority() {
    context
        .dialBudget()
        .setLowPriority(
            link.getPeer(),
            hasPendingStreams()
                && pendingStreams.values().stream()
                    .allMatch(pending -> pending.priority() == DialPriority.LOW));
  }

  private void runRound() {
    synchronized (link) {
      roundQueued = false;
      previousRoundMillis = context.timer().getTickTimeMillis();
      sweepFraction = 1;
      recoveryRoundMillis = Long.MAX_VALUE;
      scheduleNextRound();
      if (hasPendingStreams() || link.needsDirectConnection()) {
        dialAddresses(listAddresses());
      }
    }
  }

  private void dialAddresses(List<Address> addresses) {
    boolean restricted = context.dialBudget().isRestricted(link.getPeer());
    int roundTripCount = addresses.stream().mapToInt(PeerDialer::countRoundTrips).max().orElse(0);
    List<Address> relays =
        addresses.stream().filter(Address::isRelayed).collect(Collectors.toList());
    if (restricted && !relays.isEmpty()) {
      addresses.removeAll(relays);
      addresses.add(relays.get(Math.floorMod(nextRelayIndex++, relays.size())));
    }
    addresses.forEach(link::dial);
    if (restricted) {
      link.limitAttempts(1 + ROUNDS_PER_ROUND_TRIP * roundTripCount * addresses.size());
    }
  }

  /** Counts TCP and the handshake, and any WebSocket upgrade and TLS 1.3 handshake. */
  private static int countRoundTrips(Address address) {
    return switch (address.getServerUri().getScheme()) {
      case "wss" -> 4;
      case "ws" -> 3;
      default -> 2;
    };
  }

  /**
   * Runs when an attempt's socket has connected, so it includes the streams opened since the dial.
   * The caller must not hold the lock.
   */
  List<LinkSegment> createOpeningSegments() {
    List<PendingStream> candidates;
    synchronized (link) {
      candidates =
          pendingStreams.values().stream()
              .limit(FIRST_FRAME_STREAM_COUNT)
              .collect(Collectors.toList());
    }
    List<LinkSegment> segments = new ArrayList<>();
    int remainingBytes = FIRST_FRAME_BYTES;
    for (PendingStream pending : candidates) {
      ByteString message = pending.stream().createOpeningMessage();
      if (message == null) {
        continue;
      }
      LinkSegment segment =
          LinkSegment.newBuilder()
              .setStreamId(pending.stream().getId())
              .setOpen(true)
              .setData(message)
              .setEndOfMessage(true)
              .build();
      if (segment.getSerializedSize() <= remainingBytes) {
        segments.add(segment);
        remainingBytes -= segment.getSerializedSize();
      }
    }
    return segments;
  }

  /** Returns the addresses for one round, direct ones first. */
  private List<Address> listAddresses() {
    Set<Address> distinctAddresses = new LinkedHashSet<>(discoveredAddresses);
    pendingStreams.values().forEach(pending -> distinctAddresses.addAll(pending.addresses()));
    if (!hasPendingStreams()) {
      distinctAddresses.addAll(latestAddresses);
      distinctAddresses.removeIf(Address::isRelayed);
    }
    List<Address> addresses = new ArrayList<>(distinctAddresses);
    addresses.sort(Comparator.comparing(Address::isRelayed));
    return addresses;
  }

  private void scheduleNextRound() {
    if (hasPendingStreams() && !context.timer().isBackground()) {
      nextRoundMillis =
          (context.timer().getTickTimeMillis() / ROUND_INTERVAL_MILLIS + 1) * ROUND_INTERVAL_MILLIS;
      return;
    }
    roundCount = Math.min(roundCount + 1, MAX_BACKOFF_EXPONENT);
    long intervalMillis =
        Math.min(
            (hasPendingStreams() ? ROUND_INTERVAL_MILLIS : DIRECT_PROBE_INTERVAL_MILLIS)
                << roundCount,
            MAX_INTERVAL_MILLIS);
    int jitterMillis = context.environment().random().nextInt((int) intervalMillis / 2);
    nextRoundMillis = context.timer().getTickTimeMillis() + intervalMillis - jitterMillis;
  }
}
