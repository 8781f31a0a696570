package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.Transport;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Implements {@link PeerNetwork} on a {@link Transport}: dialing, heartbeats, multiplexing and flow
 * control. It does no I/O of its own, and is deterministic if its {@link Environment} is. Each peer
 * has its own lock. {@code docs/format-link.md} specifies the protocol.
 */
public final class MultiplexedNetwork implements PeerNetwork, AutoCloseable {
  private static final String CLOSE_REASON = "The network was closed";

  private final ConcurrentHashMap<MachineId, PeerLink> links = new ConcurrentHashMap<>();
  private final LinkContext context;
  private volatile boolean closed;

  public MultiplexedNetwork(Transport transport, Environment environment) {
    LinkTimer timer =
        new LinkTimer(environment, () -> updateAllLinks(PeerLink::handleTick), links::size);
    context =
        new LinkContext(
            transport,
            environment,
            timer,
            new AtomicReference<>(),
            new AtomicLong(),
            new DialBudget());
  }

  @Override
  public void acceptStreams(StreamAcceptor acceptor) {
    context.acceptor().set(acceptor);
    context.transport().acceptConnections(this::acceptConnection);
  }

  @Override
  public PeerStream openStream(
      Endpoint peer,
      DialPriority priority,
      Supplier<ByteString> openingMessage,
      StreamListener listener) {
    return updateLink(
        peer.id(), link -> link.openStream(peer.addresses(), priority, openingMessage, listener));
  }

  @Override
  public List<Address> getLocalAddresses() {
    return context.transport().getLocalAddresses();
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    return context.transport().registerAtRelay(relay);
  }

  /**
   * Selects the mode; the default is foreground. In the background, dialing backs off exponentially
   * and connections to hosts and to other background devices have slow heartbeats.
   */
  public void setForeground(boolean foreground) {
    context.timer().setForeground(foreground);
    updateAllLinks(foreground ? PeerLink::redialNow : PeerLink::handleTick);
  }

  /**
   * For a host: makes the heartbeats of each connection slow while its peer is in the background.
   */
  public void followPeerHeartbeats() {
    context.timer().followPeers();
  }

  /** Returns the peers that have, or recently had, a stream or a connection. */
  public Set<MachineId> getPeerIds() {
    return Set.copyOf(Collections.list(links.keys()));
  }

  /** Dials at once and checks every connection, in background mode too. */
  public void notifyNetworkChanged() {
    context.timer().suspendBackgroundMode();
    updateAllLinks(PeerLink::redialNow);
  }

  /**
   * Adds {@code address} to those that are dialed for {@code peer}. The address of an unused peer
   * expires after a minute, so discovery should report it repeatedly.
   */
  public void addDiscoveredAddress(MachineId peer, Address address) {
    updateLink(
        peer,
        link -> {
          link.addDiscoveredAddress(address);
          return link;
        });
  }

  /** Closes every stream and connection, but not the transport. */
  @Override
  public void close() {
    closed = true;
    updateAllLinks(link -> link.close(CLOSE_REASON));
    context.timer().stop();
  }

  private ConnectionListener acceptConnection(Connection connection) {
    return updateLink(connection.getPeer(), link -> link.acceptConnection(connection));
  }

  private <T> T updateLink(MachineId peer, Function<PeerLink, T> update) {
    while (true) {
      PeerLink link = links.get(peer);
      if (link == null) {
        link = links.computeIfAbsent(peer, id -> new PeerLink(id, context));
        context.timer().startIfNeeded();
      }
      synchronized (link) {
        if (!link.isClosed()) {
          T result = update.apply(link);
          if (closed) {
            link.close(CLOSE_REASON);
          }
          return result;
        }
      }
      links.remove(peer, link);
    }
  }

  private void updateAllLinks(Consumer<PeerLink> update) {
    for (PeerLink link : links.values()) {
      synchronized (link) {
        update.accept(link);
        if (link.isClosed()) {
          links.remove(link.getPeer(), link);
        }
      }
    }
  }
}
