package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.PeerLiveness;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.path.ChannelSearch;
import app.dunhollow.db.transport.path.DeadlineTimer;
import app.dunhollow.db.transport.path.HostPaths;
import app.dunhollow.db.transport.path.NetworkPath;
import app.dunhollow.db.transport.path.PathFinder;
import app.dunhollow.db.transport.path.PathSet;
import app.dunhollow.db.transport.path.ValidatedAddresses;
import app.dunhollow.db.transport.recovery.ReliableSender;
import app.dunhollow.db.transport.recovery.RttEstimator;
import app.dunhollow.db.transport.stream.PeerContext;
import app.dunhollow.db.transport.stream.StreamMultiplexer;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle and the timer of one session, from its handshake until its close. The monitor of
 * its {@link PeerContext} guards all state.
 */
final class Session implements PathFinder.Listener {
  private static final long IDLE_TIMEOUT_MICROS = 15_000_000;

  /** A responder that has heard only the handshake may be facing a replay or a one-way cut. */
  static final long CONFIRMATION_TIMEOUT_MICROS = 6_000_000;

  /** Covers a queue of 6 s at each of two hosts. */
  private static final long LATE_CONFIRMATION_TIMEOUT_MICROS = 12_000_000;

  /** Later attempts start a new session, because this one may end before their confirmation. */
  private static final long MAX_INITIATION_AGE_MICROS = 3_500_000;

  /** The packets of one padded flight arrive closer together than this. */
  private static final long FLIGHT_GAP_MICROS = 200_000;

  /** A process that was restored from a memory image would repeat its nonces. */
  private static final long MAX_CLOCK_JUMP_MILLIS = 5_000;

  /** About what one connection delivers in its first round trip. */
  private static final int MAX_SMALL_TRANSFER_SEGMENTS = 10;

  private static final int CONFIRMATION_COPY_COUNT = 2;

  /**
   * A host's answer to a reconnect usually leaves within this time, and carries the handshake's.
   */
  private static final long RESPONSE_DELAY_MICROS = 20_000;

  private final SessionContext context;
  private final PeerContext peer;
  private final PacketCodec codec;
  private final PathSet paths;
  private final StreamMultiplexer streams;
  private final ReliableSender sender;
  private final RttEstimator rtt;
  private final Liveness liveness;
  private final PacketExchange exchange;
  private final DeadlineTimer timer;
  private final Runnable updateTask = this::runRequestedUpdate;
  private final long startMicros;
  private Runnable onChange = () -> {};
  private @Nullable PathFinder pathFinder;
  private @Nullable PathReporter pathReporter;
  private List<NetworkPath> usedPaths = List.of();
  private long clockOffsetMillis;
  private long confirmationTimeoutMicros = CONFIRMATION_TIMEOUT_MICROS;
  private long confirmationMicros;
  private long lastInitiationMicros;
  private long responseDueMicros = Long.MIN_VALUE;
  private long lastUsedMicros;
  private long addressRenewalMicros = Long.MIN_VALUE;
  private volatile boolean confirmed;
  private boolean suspected;
  private boolean usable;
  private boolean updateRequested;
  private boolean closed;

  /** {@code firstStreamId} is odd for the initiator, and even for the responder. */
  Session(
      SessionContext context,
      PeerContext peer,
      PacketCodec codec,
      long firstStreamId,
      RttEstimator rtt) {
    this.context = context;
    this.peer = peer;
    this.codec = codec;
    this.rtt = rtt;
    confirmed = firstStreamId % 2 == 1;
    startMicros = context.getNowMicros();
    lastInitiationMicros = startMicros - FLIGHT_GAP_MICROS;
    lastUsedMicros = startMicros;
    clockOffsetMillis = readClockOffsetMillis(startMicros);
    paths = new PathSet(confirmed, context.getEnvironment().random());
    streams =
        new StreamMultiplexer(
            peer, firstStreamId, context.unauthorizedBytes(), this::requestUpdate);
    sender = new ReliableSender(peer.id(), streams, rtt, context.bottlenecks(), startMicros);
    liveness = new Liveness(context, rtt, confirmed, startMicros);
    exchange = new PacketExchange(codec, paths, streams, sender, liveness);
    timer = new DeadlineTimer(context.getEnvironment(), peer, this::runDueWork);
  }

  /** {@code listener} runs under the lock when this session becomes usable, and at its close. */
  void setChangeListener(Runnable listener) {
    onChange = listener;
  }

  StreamMultiplexer getStreams() {
    return streams;
  }

  PeerLiveness describeLiveness() {
    long silenceMicros = context.getNowMicros() - liveness.getLastPacketMicros();
    long roundTripMicros = rtt.hasSample() ? rtt.getSmoothedMicros() : confirmationMicros;
    return new PeerLiveness(silenceMicros / 1_000, roundTripMicros / 1_000);
  }

  long getId() {
    return codec.getSessionId();
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns whether new streams may be opened on this session. */
  boolean isUsable() {
    return usable;
  }

  /** See {@link RttEstimator#getTimeoutMicros}. */
  long getAnswerTimeoutMicros() {
    return rtt.getTimeoutMicros();
  }

  int getCost() {
    return paths.getActiveCost();
  }

  /**
   * Starts the initiator's end with the channels of its handshake, and the packet that ended it.
   */
  void startInitiator(ChannelSearch search, PacketChannel channel, byte[] firstPacket) {
    boolean savesPackets = search.reconnectsOnShortPath(rtt.getMinMicros());
    if (savesPackets) {
      HostPaths.Path knownPath = search.findHostPath();
      limitRepairs(knownPath == null ? rtt.getMinMicros() : knownPath.roundTripMicros());
      liveness.getHeartbeats().askAtOnce();
      liveness.getCongestion().recordDelay(context.policy().getQueueDelayMicros(), startMicros);
      context.policy().recordHostSession();
      if (!search.isFirstRound()) {
        liveness.getCongestion().assumeCongestion(startMicros);
      }
    }
    pathReporter = new PathReporter(context, peer.id(), rtt, paths, liveness);
    PathFinder finder = new PathFinder(context.getEnvironment(), peer, search, paths, this);
    pathFinder = finder;
    NetworkPath path = paths.recordHandshake(channel, 0);
    finder.confirmPath();
    exchange.setPingFollows(savesPackets);
    onPacket(channel, firstPacket);
    exchange.setPingFollows(false);
    for (int count = 0;
        count < (path.isReliable() || savesPackets ? 1 : CONFIRMATION_COPY_COUNT);
        count++) {
      sendPing(path);
    }
  }

  /** See {@link PathSet#expectParallelPaths}. */
  void expectParallelPaths() {
    paths.expectParallelPaths();
  }

  /** See {@link ReliableSender#limitRepairs}. */
  void limitRepairs(long roundTripMicros) {
    sender.limitRepairs(roundTripMicros);
  }

  /** Lets the responder's first packet wait for data. Call it before the first initiation. */
  void delayResponse() {
    responseDueMicros = startMicros + RESPONSE_DELAY_MICROS;
  }

  /** For an initiator that keeps its session while a queue delays all answers. */
  void allowLateConfirmation() {
    confirmationTimeoutMicros = LATE_CONFIRMATION_TIMEOUT_MICROS;
  }

  /** Returns whether a repeated handshake belongs to this session. Needs no lock. */
  boolean acceptsInitiation() {
    return confirmed || context.getNowMicros() - startMicros < MAX_INITIATION_AGE_MICROS;
  }

  /** Handles {@code byteCount} bytes of the handshake, which anyone may have replayed. */
  void receiveInitiation(PacketChannel channel, int byteCount) {
    synchronized (peer) {
      if (confirmed || !checkOpen()) {
        return;
      }
      long nowMicros = context.getNowMicros();
      NetworkPath path = paths.recordHandshake(channel, byteCount);
      if (!path.isActive() || nowMicros - lastInitiationMicros >= FLIGHT_GAP_MICROS) {
        context.validatedAddresses().grantAllowance(peer.id(), path, nowMicros);
        if (nowMicros >= responseDueMicros || !path.isActive()) {
          exchange.sendAck(path, nowMicros);
        }
      }
      lastInitiationMicros = nowMicros;
      requestUpdate();
    }
  }

  @Override
  public void onOpen(PacketChannel channel) {
    requestUpdate();
  }

  @Override
  public void onPacket(PacketChannel channel, byte[] encoded) {
    synchronized (peer) {
      if (!checkOpen()) {
        return;
      }
      if (PacketCodec.hasHeader(encoded, PacketCodec.RESET)) {
        receiveReset(channel, PacketCodec.readId(encoded));
        return;
      }
      PacketCodec.Decoded decoded = exchange.decodePacket(encoded);
      if (decoded == null) {
        return;
      }
      if (pathFinder == null) {
        context.acceptedSessions().addChannel(channel, this);
      }
      if (!confirmed) {
        confirmed = true;
        confirmationMicros = context.getNowMicros() - startMicros;
        codec.omitResponse();
        streams.markConfirmed();
      }
      long nowMicros = context.getNowMicros();
      context.policy().recordPacket(nowMicros);
      try {
        exchange.receivePacket(channel, decoded, encoded.length, nowMicros);
        renewValidatedAddress(channel, nowMicros);
        if (pathReporter != null) {
          pathReporter.reportChanges(nowMicros);
        }
        if (exchange.getBarrier().isAwaited()) {
          context.policy().recordResumingHost(!channel.isReliable(), nowMicros);
        }
        if (pathFinder != null && decoded.packet().getBulk()) {
          pathFinder.recordBulkPacket(channel, encoded.length, nowMicros);
        } else if (pathFinder != null && decoded.packet().getSegmentsCount() > 0) {
          pathFinder.recordSmallTransfer();
        }
      } catch (IOException e) {
        close("Protocol violation: " + e.getMessage());
      }
      runDueWork();
    }
  }

  @Override
  public void onClose(PacketChannel channel, String reason) {
    synchronized (peer) {
      paths.removePath(channel);
      if (paths.getActivePaths().isEmpty()) {
        liveness.suspect(context.getNowMicros());
      }
      runDueWork();
    }
  }

  @Override
  public void onRefusal(String reason) {
    if (liveness.isSuspected() && paths.getActivePaths().isEmpty()) {
      close(reason);
    }
  }

  @Override
  public boolean isTransferring() {
    return streams.hasSegment()
        || sender.countUndeliveredSegments() > MAX_SMALL_TRANSFER_SEGMENTS
        || liveness.expectsData()
        || exchange.hasGap();
  }

  /** See {@link PathFinder#setAddresses}. */
  void setAddresses(List<Address> addresses, boolean tryAtOnce) {
    if (pathFinder != null && !addresses.isEmpty()) {
      pathFinder.setAddresses(addresses, tryAtOnce);
    }
  }

  void handleNetworkChange() {
    if (pathFinder != null) {
      pathFinder.closeChannels();
    } else if (confirmed) {
      paths.getActivePaths().forEach(this::sendPing);
    }
    runDueWork();
  }

  /** Sends what is due, and sets the timer for the next event. */
  void runDueWork() {
    if (!checkOpen()) {
      return;
    }
    long nowMicros = context.getNowMicros();
    if (!usedPaths.equals(paths.getActivePaths())) {
      usedPaths = paths.getActivePaths();
      addressRenewalMicros = nowMicros;
      sender.handlePathChange(nowMicros);
      if (pathFinder != null) {
        pathFinder.handlePathChange();
      }
    }
    long dueMicros = confirmed ? updateLiveness(nowMicros) : awaitConfirmation(nowMicros);
    if (!streams.isEmpty() || !sender.isDrained()) {
      lastUsedMicros = nowMicros;
    } else if (nowMicros - lastUsedMicros >= IDLE_TIMEOUT_MICROS) {
      close("No stream for " + IDLE_TIMEOUT_MICROS / 1_000 + " ms");
    } else {
      dueMicros = Math.min(dueMicros, lastUsedMicros + IDLE_TIMEOUT_MICROS);
    }
    if (sender.hasBlackHole()) {
      close("The path drops datagrams of " + sender.getMaxDatagramBytes() + " bytes");
    }
    if (closed) {
      return;
    }
    sender.runDueWork(nowMicros);
    streams.setRoundTripMicros(sender.getRoundTripMicros());
    streams.setCongested(rtt.isCongested());
    streams.setPublicAddressKey(paths.findDirectHost());
    // Before the payloads, which would take all space that a TCP connection has.
    long ackMicros = exchange.sendDueAck(updateTask, nowMicros);
    if (!liveness.isSuspected() || paths.isReliable()) {
      dueMicros = Math.min(dueMicros, exchange.sendPayloads(updateTask, nowMicros));
    }
    exchange.sendDueBacklogEnd(nowMicros);
    dueMicros = Math.min(dueMicros, Math.min(ackMicros, sender.getDueMicros()));
    timer.moveTo(
        sender.getOverdueMicros() > nowMicros
            ? Math.min(dueMicros, sender.getOverdueMicros())
            : dueMicros);
  }

  /** Ends the streams, and tells the peer without waiting for it. */
  void close(String reason) {
    if (!closed) {
      paths
          .getActivePaths()
          .forEach(path -> path.sendPacket(PacketCodec.createReset(codec.getSessionId())));
      abort(reason);
    }
  }

  private void abort(String reason) {
    closed = true;
    usable = false;
    timer.cancel();
    sender.endTransfer();
    streams.close(reason);
    paths.listChannels().forEach(PacketChannel::close);
    if (pathFinder != null) {
      pathFinder.close();
    }
    onChange.run();
  }

  private void renewValidatedAddress(PacketChannel channel, long nowMicros) {
    if (pathFinder == null
        && nowMicros >= addressRenewalMicros
        && context.validatedAddresses().recordPath(peer.id(), paths.getPath(channel), nowMicros)) {
      addressRenewalMicros = nowMicros + ValidatedAddresses.RENEWAL_INTERVAL_MICROS;
    }
  }

  /** Another address of the peer may lead to a clone, which does not know this session. */
  private void receiveReset(PacketChannel channel, long id) {
    boolean inUse =
        liveness.isSuspected()
            || paths.getActivePaths().stream().anyMatch(path -> path.getChannel().equals(channel));
    if (inUse && (id == codec.getSessionId() || !confirmed)) {
      abort("The peer has ended the session");
    }
  }

  /** Returns when to check again. */
  private long awaitConfirmation(long nowMicros) {
    long timeoutMicros = startMicros + confirmationTimeoutMicros;
    if (nowMicros >= timeoutMicros || liveness.isSuspected()) {
      close("Session not confirmed within " + confirmationTimeoutMicros / 1_000 + " ms");
    }
    if (codec.getSentCount() == 0 && responseDueMicros != Long.MIN_VALUE && !usedPaths.isEmpty()) {
      if (nowMicros < responseDueMicros) {
        return responseDueMicros;
      }
      exchange.sendAck(usedPaths.get(0), nowMicros);
    }
    return timeoutMicros;
  }

  /** Returns when to check again. */
  private long updateLiveness(long nowMicros) {
    Liveness.State previous = liveness.getState();
    PeerCongestion congestion = liveness.getCongestion();
    congestion.updateTimeout(nowMicros);
    sender.setHostBusy(congestion.isBusy(), congestion.getQueueDelayMicros() > 0);
    liveness.updateState(sender.getOverdueMicros(), paths, nowMicros);
    Liveness.State state = liveness.getState();
    if (state == Liveness.State.EXPIRED || (liveness.isSuspected() && streams.isEmpty())) {
      close("The peer has stopped answering");
      return Long.MAX_VALUE;
    }
    if (state != previous && state == Liveness.State.OVERDUE) {
      sender.retransmitOverdue(nowMicros);
    } else if (!suspected && liveness.isSuspected()) {
      sender.restart(nowMicros);
      if (liveness.getHeartbeats().requestsResumable()) {
        context.policy().recordHostFailure(nowMicros);
      }
      if (pathFinder != null && streams.isResumable()) {
        exchange.getBarrier().startWaiting();
      }
    }
    suspected = liveness.isSuspected();
    boolean awaitsBacklog = exchange.getBarrier().isAwaited();
    if (pathFinder != null) {
      // Further sockets would only add to the queues of a busy host.
      boolean awaitsBusyHost = congestion.isBusy() && !suspected && !usedPaths.isEmpty();
      pathFinder.setSearching(state != Liveness.State.HEALTHY && !awaitsBusyHost);
      pathFinder.setSuspendedHost(suspected && awaitsBacklog ? peer.id() : null);
    }
    if (liveness.getHeartbeats().isResumable() && rtt.hasSample()) {
      limitRepairs(rtt.getMinMicros());
    }
    streams.setResumable(liveness.getHeartbeats().isResumable());
    streams.setStalled(liveness.isStalled());
    streams.setSuspected(suspected || awaitsBacklog);
    if (usable == (suspected || awaitsBacklog || liveness.isStalled())) {
      usable = !usable;
      onChange.run();
    }
    if (usedPaths.isEmpty()) {
      return liveness.getStateEndMicros();
    }
    if (nowMicros >= getPingMicros()) {
      (state == Liveness.State.HEALTHY ? usedPaths.subList(0, 1) : usedPaths)
          .forEach(path -> exchange.sendPing(path, nowMicros));
    }
    if (nowMicros >= liveness.getHeartbeatMicros()) {
      exchange.sendAck(usedPaths.get(0), nowMicros);
    }
    return Math.min(
        Math.min(getPingMicros(), liveness.getHeartbeatMicros()), liveness.getStateEndMicros());
  }

  private long getPingMicros() {
    if (pathFinder != null && pathFinder.usesRetryBudget()) {
      return Long.MAX_VALUE;
    }
    return exchange.getBarrier().needsAnswer()
        ? Math.min(
            liveness.getPingMicros(),
            liveness.getLastRequestMicros()
                + BacklogBarrier.REQUEST_INTERVAL_MICROS
                + liveness.getCongestion().getQueueDelayMicros())
        : liveness.getPingMicros();
  }

  @Override
  public void sendPing(NetworkPath path) {
    if (checkOpen()) {
      exchange.sendPing(path, context.getNowMicros());
      requestUpdate();
    }
  }

  /** Ends this session if its keys must not encrypt another packet; returns whether it is open. */
  private boolean checkOpen() {
    long nowMicros = context.getNowMicros();
    long offsetMillis = readClockOffsetMillis(nowMicros);
    if (Math.abs(offsetMillis - clockOffsetMillis) > MAX_CLOCK_JUMP_MILLIS) {
      close("The clock has jumped by " + (offsetMillis - clockOffsetMillis) + " ms");
    } else if (liveness.wasPaused(nowMicros)
        || (!confirmed
            && nowMicros - startMicros > confirmationTimeoutMicros + Liveness.MIN_OVERDUE_MICROS)) {
      close("This process was paused");
    } else if (codec.getSentCount() >= PacketCodec.MAX_PACKET_COUNT) {
      close("The session has sent its limit of " + PacketCodec.MAX_PACKET_COUNT + " packets");
    }
    clockOffsetMillis = offsetMillis;
    return !closed;
  }

  private long readClockOffsetMillis(long nowMicros) {
    return context.getEnvironment().clock().getWallMillis() - nowMicros / 1_000;
  }

  /** Defers the update to a network thread, so that consecutive messages share packets. */
  private void requestUpdate() {
    if (!updateRequested) {
      updateRequested = true;
      context.getEnvironment().scheduler().execute(updateTask);
    }
  }

  private void runRequestedUpdate() {
    synchronized (peer) {
      updateRequested = false;
      runDueWork();
    }
  }
}
