package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.LocalPort;
import app.dunhollow.db.core.net.PeerLiveness;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.noise.TicketStore;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.PacketNetwork;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.path.HostPaths;
import app.dunhollow.db.transport.path.ValidatedAddresses;
import app.dunhollow.db.transport.recovery.RttEstimator;
import app.dunhollow.db.transport.recovery.SharedBottlenecks;
import app.dunhollow.db.transport.socket.BufferBudget;
import app.dunhollow.db.transport.stream.MultiplexedStream;
import app.dunhollow.db.transport.stream.PeerContext;
import app.dunhollow.db.transport.wire.DialPurpose;
import app.dunhollow.db.transport.wire.Ticket;
import com.google.protobuf.ByteString;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Implements {@link PeerNetwork} on a {@link PacketNetwork}: handshakes, paths, reliable delivery
 * and streams. It does no I/O of its own, and is deterministic if its {@link Environment} is. Each
 * peer has its own lock. {@code docs/format-transport.md} specifies the protocol.
 */
public final class SessionNetwork implements PeerNetwork, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SessionNetwork.class);
  private static final String CLOSE_REASON = "The network was closed";

  /** The most that an unauthorized session occupies besides its part of the shared quota. */
  static final int UNAUTHORIZED_SESSION_BYTES = 100 * 1024;

  /**
   * This machine opens no stream on a session in which it answers for another of its identities.
   */
  private record PeerKey(MachineId peer, boolean forAlias) {}

  private final ConcurrentHashMap<PeerKey, PeerSessions> peers = new ConcurrentHashMap<>();
  private final LongAdder unsentBytes = new LongAdder();
  private final SessionContext context;
  private final InitiationReader initiations;
  private final BufferBudget unauthorizedSessions;
  private volatile @Nullable StreamAcceptor acceptor;
  private volatile boolean closed;

  public SessionNetwork(
      Handshaker handshaker, PacketNetwork network, DialPolicy policy, HandshakeQueue handshakes) {
    this(handshaker, network, policy, handshakes, Runtime.getRuntime().maxMemory() / 4);
  }

  /** The oldest unauthorized session ends when all could exceed {@code unauthorizedLimitBytes}. */
  SessionNetwork(
      Handshaker handshaker,
      PacketNetwork network,
      DialPolicy policy,
      HandshakeQueue handshakes,
      long unauthorizedLimitBytes) {
    unauthorizedSessions = new BufferBudget(unauthorizedLimitBytes);
    context =
        new SessionContext(
            network,
            policy,
            handshaker,
            new SessionTable(),
            new SharedBottlenecks(),
            new ValidatedAddresses(),
            new FleetPaths(),
            new AtomicLong(),
            new AtomicBoolean(),
            new AtomicReference<>(
                (purpose, start, refuser) -> {
                  start.run();
                  return true;
                }));
    initiations = new InitiationReader(context, handshakes, this::acceptSession);
  }

  @Override
  public void acceptStreams(StreamAcceptor newAcceptor) {
    acceptor = newAcceptor;
    context.network().acceptPackets(new IncomingPackets());
  }

  @Override
  public PeerStream openStream(
      Endpoint peer,
      DialPriority priority,
      Supplier<ByteString> openingMessage,
      StreamListener listener) {
    List<PeerStream> opened = new ArrayList<>(1);
    updatePeer(
        new PeerKey(peer.id(), false),
        sessions -> {
          MultiplexedStream stream =
              new MultiplexedStream(sessions.getPeer(), openingMessage, listener);
          sessions.openStream(stream, peer.addresses(), priority);
          opened.add(stream);
        });
    return opened.get(0);
  }

  @Override
  public void declareHost(MachineId host) {
    TicketStore store = context.handshaker().getTicketStore();
    Ticket ticket = store == null ? null : store.findPath();
    context
        .policy()
        .getHostPaths()
        .addHost(
            host,
            ticket == null
                ? null
                : new HostPaths.Path(
                    1_000L * ticket.getRoundTripMillis(),
                    ticket.getOverTcp() ? Protocol.STREAM : Protocol.DATAGRAM,
                    false));
  }

  @Override
  public List<Address> getLocalAddresses() {
    return context.network().getLocalAddresses();
  }

  @Override
  public long estimateUplinkBytesPerSecond() {
    return (long) context.bottlenecks().getUplinkBytesPerSecond();
  }

  @Override
  public Scheduler getScheduler() {
    return context.getEnvironment().scheduler();
  }

  @Override
  public RelayDirectory getRelayDirectory() {
    return context.network().getRelayDirectory();
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    return context.network().registerAtRelay(relay);
  }

  @Override
  public @Nullable LocalPort openLocalPort() {
    return context.network().openLocalPort();
  }

  /**
   * Selects the mode; the default is foreground. In the background, dialing backs off
   * exponentially, and sessions with hosts and with other background devices ping rarely.
   */
  public void setForeground(boolean foreground) {
    context.policy().setForeground(foreground);
    forEachPeer(sessions -> sessions.getSessions().forEach(Session::runDueWork));
  }

  /** For a host: each session pings rarely while its peer does, and assumes a fast uplink. */
  public void followPeerModes() {
    context.followsPeers().set(true);
    context.bottlenecks().assumeFastUplink();
  }

  /** Moves every dialed session to a new socket, and repeats every dial at once. */
  public void notifyNetworkChanged() {
    context.policy().notifyNetworkChanged();
    context.bottlenecks().notifyNetworkChanged();
    forEachPeer(sessions -> sessions.getSessions().forEach(Session::handleNetworkChange));
  }

  /** Returns the peers that have a stream or a session. */
  public Set<MachineId> getPeerIds() {
    return Collections.list(peers.keys()).stream().map(PeerKey::peer).collect(Collectors.toSet());
  }

  /** Returns whether this machine is in the foreground, and a peer has yet to answer its dial. */
  public boolean hasForegroundDial() {
    return context.policy().isForeground()
        && peers.values().stream().anyMatch(PeerSessions::isDialing);
  }

  /** Makes {@code admission} decide on each later handshake that another machine starts. */
  public void setHandshakeAdmission(HandshakeAdmission admission) {
    context.admission().set(admission);
  }

  /**
   * Returns the size of the messages that the streams have queued, and no packet has carried yet.
   */
  public long countUnsentBytes() {
    return unsentBytes.sum();
  }

  @Override
  public @Nullable PeerLiveness findLiveness(MachineId peer) {
    PeerSessions sessions = peers.get(new PeerKey(peer, false));
    if (sessions == null) {
      return null;
    }
    synchronized (sessions.getPeer()) {
      return sessions.getSessions().stream()
          .filter(session -> !session.getStreams().isEmpty())
          .map(Session::describeLiveness)
          .min(Comparator.comparingLong(PeerLiveness::silenceMillis))
          .orElse(null);
    }
  }

  public int countSessions() {
    return peers.values().stream().mapToInt(sessions -> sessions.getSessions().size()).sum();
  }

  /**
   * Adds {@code address} to those of {@code peer}, for as long as that has a stream or a session.
   */
  public void addDiscoveredAddress(MachineId peer, Address address) {
    updatePeer(new PeerKey(peer, false), sessions -> sessions.addDiscoveredAddress(address));
  }

  /** Closes every stream and session, but not the packet network. */
  @Override
  public void close() {
    closed = true;
    forEachPeer(sessions -> sessions.close(CLOSE_REASON));
  }

  /** Discards every stream, dial and session, even one that an Error has left inconsistent. */
  public void resetSessions() {
    peers.forEach(
        (key, sessions) -> {
          synchronized (sessions.getPeer()) {
            try {
              sessions.abort("The process ran out of memory");
            } catch (RuntimeException e) {
              LOG.debug("Cannot close the sessions with peer {}", key.peer(), e);
            }
            peers.remove(key, sessions);
          }
        });
  }

  private void acceptSession(InitiationReader.Accepted accepted) {
    context.policy().recordPacket(context.getNowMicros());
    updatePeer(
        new PeerKey(accepted.peer(), accepted.forAlias()),
        sessions -> {
          Session session =
              new Session(
                  context,
                  sessions.getPeer(),
                  accepted.codec(),
                  2,
                  new RttEstimator(RttEstimator.MAX_INITIAL_MICROS));
          sessions.addSession(
              session,
              context
                  .acceptedSessions()
                  .addSession(accepted.dialId(), accepted.codec().getSessionId(), session));
          session.getStreams().setHandshakeObserver(context.getAdmission().observeHandshake());
          chargeSession(sessions.getPeer(), session);
          if (accepted.lastPart().getRoundTripHint() > 0) {
            session.delayResponse();
            session.limitRepairs(
                accepted.lastPart().getRoundTripHint() * InitiationWriter.ROUND_TRIP_HINT_MICROS);
          }
          if (accepted.lastPart().getRoundTripHint() > 0
              || accepted.lastPart().getPurpose() == DialPurpose.DIAL_PURPOSE_FLEET) {
            session.allowLateConfirmation();
          }
          if (accepted.lastPart().getParallel()) {
            session.expectParallelPaths();
          }
          try {
            session.getStreams().receiveSegment(accepted.earlyData());
          } catch (ProtocolException e) {
            session.close("Protocol violation: " + e.getMessage());
          }
          session.runDueWork();
        });
  }

  private void chargeSession(PeerContext peer, Session session) {
    Runnable close =
        () -> {
          synchronized (peer) {
            session.close("Too many sessions of unauthorized peers");
          }
        };
    BufferBudget.Account account =
        unauthorizedSessions.openAccount(() -> context.getEnvironment().scheduler().execute(close));
    session.getStreams().setQuotaEndListener(account::close);
    account.addBytes(UNAUTHORIZED_SESSION_BYTES);
  }

  private void updatePeer(PeerKey key, Consumer<PeerSessions> update) {
    while (true) {
      PeerSessions sessions = peers.computeIfAbsent(key, this::createPeer);
      synchronized (sessions.getPeer()) {
        if (sessions.equals(peers.get(key))) {
          update.accept(sessions);
          if (closed) {
            sessions.close(CLOSE_REASON);
          }
          sessions.reportIfUnused();
          return;
        }
      }
    }
  }

  private PeerSessions createPeer(PeerKey key) {
    PeerContext peer =
        new PeerContext(
            key.peer(),
            new SerialExecutor(context.getEnvironment().scheduler()),
            () -> acceptor,
            unsentBytes);
    return new PeerSessions(context, peer, unused -> peers.remove(key, unused));
  }

  private void forEachPeer(Consumer<PeerSessions> action) {
    for (PeerSessions sessions : peers.values()) {
      synchronized (sessions.getPeer()) {
        action.accept(sessions);
      }
    }
  }

  /** Routes the packets of the channels that other machines have opened. */
  private final class IncomingPackets implements PacketListener {
    @Override
    public void onPacket(PacketChannel channel, byte[] packet) {
      boolean reset = PacketCodec.hasHeader(packet, PacketCodec.RESET);
      if (reset || PacketCodec.hasHeader(packet, PacketCodec.FROM_INITIATOR)) {
        long id = PacketCodec.readId(packet);
        Session session = context.acceptedSessions().findSession(id);
        if (session != null) {
          session.onPacket(channel, packet);
        } else if (reset) {
          initiations.cancelDial(id, channel);
        } else {
          channel.sendPacket(PacketCodec.createReset(id));
        }
      } else if (!Requests.isRequest(packet)) {
        // Refusing a refusal could go on forever.
        if (Requests.parseRefusal(packet) == null) {
          Requests.refuseRequest(channel, packet, InitiationReader.NOT_A_RELAY);
        }

      } else if (!closed) {
        initiations.receiveRequest(channel, packet);
      }
    }

    @Override
    public void onClose(PacketChannel channel, String reason) {
      Session session = context.acceptedSessions().removeChannel(channel);
      if (session != null) {
        session.onClose(channel, reason);
      }
    }
  }
}
