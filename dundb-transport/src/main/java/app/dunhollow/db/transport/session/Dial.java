package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.path.ChannelSearch;
import app.dunhollow.db.transport.path.DeadlineTimer;
import app.dunhollow.db.transport.path.HostPaths;
import app.dunhollow.db.transport.path.SearchOwner;
import app.dunhollow.db.transport.recovery.RttEstimator;
import app.dunhollow.db.transport.stream.MultiplexedStream;
import app.dunhollow.db.transport.stream.PeerContext;
import app.dunhollow.db.transport.wire.DialPurpose;
import app.dunhollow.db.transport.wire.Segment;
import app.dunhollow.db.transport.wire.StreamFrame;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The streams that wait for a session with one peer, and the handshake that carries their opening
 * messages. It ends when the peer answers or no stream is left.
 */
final class Dial implements SearchOwner {

  private static final int MAX_EARLY_STREAM_COUNT = 128;

  private static final int MAX_CANCELLED_STREAM_COUNT = 256;

  /** Lets a datagram reach the responder first, despite jitter and its choice of threads. */
  private static final long CONNECTION_DELAY_MICROS = 20_000;

  /** For this long, a dial that replaces a refused one asks only for a host's spare capacity. */
  private static final long SPILL_OVER_MICROS = 10_000_000;

  /**
   * Up to this, the further round trip of a large answer costs less than the packets that avoid it.
   */
  private static final long MAX_UNPADDED_ROUND_TRIP_MICROS = 200_000;

  private record PendingStream(
      MultiplexedStream stream,
      DialPriority priority,
      List<Address> addresses,
      Set<Address> unrefusedAddresses,
      AtomicBoolean versionRefused) {}

  private final SessionContext context;
  private final PeerContext peer;
  private final Consumer<@Nullable Session> onEnd;
  private final ChannelSearch search;
  private final NavigableMap<Long, PendingStream> streamsById = new TreeMap<>();

  /** The responder may have accepted these streams from an earlier attempt. */
  private final List<Long> cancelledIds = new ArrayList<>();

  private final Map<PacketChannel, Long> firstProbeMicros = new WeakHashMap<>();
  private final Set<PacketChannel> delayedConnections = new LinkedHashSet<>(0);
  private final DeadlineTimer connectionTimer;
  private final long startMicros;

  /** Whether this dial probably replaces one that a host has refused. */
  private final boolean followsOverload;

  private @Nullable InitiationWriter writer;
  private long flightMicros;
  private int flightCount;
  private long nextStreamId = 1;

  /** {@code onEnd} receives the new session, or null if the dial ends without one. */
  Dial(SessionContext context, PeerContext peer, Consumer<@Nullable Session> onEnd) {
    this.context = context;
    this.peer = peer;
    this.onEnd = onEnd;
    startMicros = context.getNowMicros();
    followsOverload = context.policy().followsOverload(startMicros);
    connectionTimer =
        new DeadlineTimer(context.getEnvironment(), peer, this::probeDelayedConnections);
    search =
        new ChannelSearch(peer, context.policy(), context.network().getDialer(peer.id()), this);
  }

  long getStartMicros() {
    return startMicros;
  }

  void addStream(MultiplexedStream stream, List<Address> addresses, DialPriority priority) {
    long streamId = nextStreamId;
    nextStreamId += 2;
    streamsById.put(
        streamId,
        new PendingStream(
            stream, priority, addresses, new HashSet<>(addresses), new AtomicBoolean()));
    stream.setCancellationHandler(() -> cancelStream(streamId));
    if (addresses.isEmpty()) {
      stream.notifyListener(listener -> listener.onDialFailed("The peer has no address"));
    }
  }

  /** Dials the addresses of the streams, and {@code discoveredAddresses}. */
  void updateSearch(Collection<Address> discoveredAddresses) {
    Set<Address> addresses = new LinkedHashSet<>(discoveredAddresses);
    streamsById.values().forEach(pending -> addresses.addAll(pending.addresses()));
    if (!addresses.isEmpty()) {
      search.setAddresses(List.copyOf(addresses));
      search.start(getPriority());
    }
  }

  /** Abandons the handshake, and passes each stream to {@code action}. */
  void removeStreams(Consumer<MultiplexedStream> action) {
    streamsById.values().forEach(pending -> action.accept(pending.stream()));
    streamsById.clear();
    abandonHandshake();
    search.close();
    onEnd.accept(null);
  }

  /**
   * The kernel repeats the SYNs of an outage, so a connection can open before the next datagram is
   * due. The responder answers on the first path, and a backlog would then pay for slow start.
   */
  @Override
  public void sendProbe(PacketChannel channel) {
    if (search.probesHostPresence() && channel.isSourceValidated()) {
      search.markHostPresent(); // The connection shows it.
      return;
    }
    if ((getPriority() == DialPriority.IDLE && search.isPeerAbsent(channel))
        || search.probesHostPresence()) {
      channel.sendPacket(PacketCodec.createPresenceProbe(context.getNowMicros()));
      return;
    }
    PacketChannel datagrams =
        channel.isSourceValidated() && !search.isFirstRound() && getPriority() == DialPriority.HIGH
            ? findCheaperDatagramChannel(channel)
            : null;
    if (datagrams == null) {
      sendFlight(channel);
      return;
    }
    if (delayedConnections.isEmpty()) {
      sendFlight(datagrams);
    }
    delayedConnections.add(channel);
    connectionTimer.runAfter(CONNECTION_DELAY_MICROS);
  }

  private @Nullable PacketChannel findCheaperDatagramChannel(PacketChannel connection) {
    return search.getPool().listOpenChannels().stream()
        .filter(other -> !other.isSourceValidated() && other.getCost() < connection.getCost())
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  private void probeDelayedConnections() {
    if (!streamsById.isEmpty()) {
      delayedConnections.retainAll(search.getPool().listOpenChannels());
      delayedConnections.forEach(this::sendFlight);
    }
    delayedConnections.clear();
  }

  private void sendFlight(PacketChannel channel) {
    try {
      if (writer == null) {
        writer =
            new InitiationWriter(
                context.handshaker(), peer.id(), context.getEnvironment().random());
      }
    } catch (IOException e) {
      streamsById
          .values()
          .forEach(
              pending ->
                  pending
                      .addresses()
                      .forEach(address -> onRefusal(address, Failures.describeFailure(e))));
      return;
    }
    long nowMicros = context.getNowMicros();
    flightMicros = nowMicros;
    flightCount++;
    boolean first =
        firstProbeMicros.putIfAbsent(channel, nowMicros) == null && search.isFirstRound();
    writer.setParallel(search.expectsParallelConnections(channel));
    writer.setPurpose(getPurpose());
    HostPaths.Path path = search.findHostPath();
    writer.setRoundTripHint(
        path == null || getPurpose() == DialPurpose.DIAL_PURPOSE_JOIN ? 0 : path.roundTripMicros());
    writer.sendFlight(
        channel,
        createEarlyData(),
        first && !context.policy().followsOverload(nowMicros) && !channel.isSourceValidated()
            ? countPaddedPackets()
            : 0);
  }

  private DialPurpose getPurpose() {
    if (context.followsPeers().get()) {
      return DialPurpose.DIAL_PURPOSE_FLEET;
    }
    DialPriority priority = getPriority();
    if (priority == DialPriority.BULK || priority == DialPriority.STANDBY) {
      return DialPurpose.DIAL_PURPOSE_JOIN;
    }
    if (priority.isLow()
        || (followsOverload && context.getNowMicros() < startMicros + SPILL_OVER_MICROS)) {
      return DialPurpose.DIAL_PURPOSE_OPTIONAL;
    }
    return priority == DialPriority.HIGH && !followsOverload
        ? DialPurpose.DIAL_PURPOSE_RECONNECT
        : DialPurpose.DIAL_PURPOSE_FAILOVER;
  }

  /** The first answer may be three times as large as these packets. */
  private int countPaddedPackets() {
    HostPaths.Path path = search.findHostPath();
    if (path != null && path.roundTripMicros() <= MAX_UNPADDED_ROUND_TRIP_MICROS) {
      return getPriority().isLow() ? 0 : 1;
    }
    return switch (getPriority()) {
      case BULK -> 14; // 48 KB even if one packet is lost
      // After a network change, the peer cannot know this address from an earlier session.
      case HIGH -> context.policy().followsNetworkChange(context.getNowMicros()) ? 14 : 4;
      case STANDBY, NORMAL -> 4; // The peer's frontier and some dozen commits
      case LOW -> 2;
      case IDLE -> 0;
    };
  }

  @Override
  public boolean isDial() {
    return true;
  }

  @Override
  public MachineId findPossibleHost() {
    return peer.id();
  }

  @Override
  public void onRefusal(Address address, String reason) {
    if (writer != null && writer.getHandshake().tryDiscardTicket(reason)) {
      abandonHandshake();
      firstProbeMicros.clear();
      search.getPool().closeChannels(channel -> true);
      search.stop();
      search.start(getPriority());
      return;
    }
    for (PendingStream pending : streamsById.values()) {
      boolean allRefused =
          pending.unrefusedAddresses().remove(address) && pending.unrefusedAddresses().isEmpty();
      boolean versionRefused = reason.contains(StreamListener.UNSUPPORTED_VERSION);
      if ((allRefused || versionRefused) && !pending.versionRefused().get()) {
        pending.versionRefused().set(versionRefused);
        pending.stream().notifyListener(listener -> listener.onDialFailed(reason));
      }
    }
  }

  @Override
  public void onPacket(PacketChannel channel, byte[] packet) {
    if (PacketCodec.isPresenceAnswer(packet)) {
      long nowMicros = context.getNowMicros();
      long roundTripMicros = PacketCodec.computePresenceRoundTripMicros(packet, nowMicros);
      context.policy().recordHostAnswer(peer.id(), roundTripMicros, true);
      // The answer to a later flight may still be in the same queue.
      if (flightCount == 0 || nowMicros - roundTripMicros > flightMicros) {
        search.markHostPresent();
      }
      if (search.tryMarkPresent(channel)) {
        sendFlight(channel);
      }
      return;
    }
    ByteString response = PacketCodec.readResponse(packet);
    if (response == null || writer == null) {
      return;
    }
    RttEstimator rtt =
        new RttEstimator(
            context.getNowMicros() - firstProbeMicros.getOrDefault(channel, startMicros));
    Handshaker.Completion completion;
    try {
      completion = writer.getHandshake().completeHandshake(response);
    } catch (IOException e) {
      // A response costs four key agreements, so each channel gets one.
      search.getPool().closeChannels(channel::equals);
      return;
    }
    context.policy().recordHostAnswer(peer.id(), context.getNowMicros() - flightMicros, false);
    Session session =
        new Session(
            context, peer, new PacketCodec(completion.cipher(), response, true), nextStreamId, rtt);
    if (search.expectsParallelConnections(channel)) {
      session.expectParallelPaths();
    }
    cancelledIds.stream()
        .filter(id -> id <= completion.lastStreamId())
        .forEach(session.getStreams()::sendClose);
    streamsById.forEach(
        (id, pending) -> {
          if (id <= completion.lastStreamId()) {
            session.getStreams().adoptStream(pending.stream(), id);
          } else {
            session.getStreams().openStream(pending.stream());
          }
        });
    streamsById.clear();
    writer = null;
    onEnd.accept(session);
    session.startInitiator(search, channel, packet);
  }

  @Override
  public void onClose(PacketChannel channel, String reason) {}

  private DialPriority getPriority() {
    return streamsById.values().stream()
        .map(PendingStream::priority)
        .min(Comparator.naturalOrder())
        .orElse(DialPriority.LOW);
  }

  /** Takes the streams in the order of their ids, so that one id says which were accepted. */
  private Segment createEarlyData() {
    Segment.Builder segment = Segment.newBuilder();
    int remainingBytes = InitiationWriter.MAX_EARLY_DATA_BYTES;
    for (Map.Entry<Long, PendingStream> entry : streamsById.entrySet()) {
      StreamFrame frame =
          StreamFrame.newBuilder()
              .setStreamId(entry.getKey())
              .setOpen(true)
              .setData(entry.getValue().stream().createOpeningMessage())
              .setEndOfMessage(true)
              .build();
      remainingBytes -= CodedOutputStream.computeMessageSize(Segment.FRAMES_FIELD_NUMBER, frame);
      if (remainingBytes < 0 || segment.getFramesCount() == MAX_EARLY_STREAM_COUNT) {
        break;
      }
      segment.addFrames(frame);
    }
    return segment.build();
  }

  private void cancelStream(long streamId) {
    streamsById.remove(streamId);
    cancelledIds.add(streamId);
    if (streamsById.isEmpty()) {
      removeStreams(stream -> {});
    } else if (cancelledIds.size() > MAX_CANCELLED_STREAM_COUNT) {
      abandonHandshake();
      search.getPool().closeChannels(channel -> true);
    }
  }

  private void abandonHandshake() {
    // After an outage, every device ends its dials of the hosts that it does not need.
    boolean forgotten =
        search.findHostPath() != null
            && context.getNowMicros() - flightMicros > Session.CONFIRMATION_TIMEOUT_MICROS;
    if (writer != null && !forgotten) {
      byte[] reset = PacketCodec.createReset(writer.getDialId());
      search.getPool().listOpenChannels().forEach(channel -> channel.sendPacket(reset));
    }
    writer = null;
    cancelledIds.clear();
  }
}
