package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.core.runtime.SerialExecutor;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections and streams between this machine and one peer id.
 *
 * <p>A new connection never replaces an existing one, because the two may lead to different clones
 * of one disk. A dead connection times out, and a redundant one closes when its streams have ended.
 *
 * <p>This object's monitor guards all state of the peer. Application code is never called while it
 * is held: callbacks run in order on the shared scheduler.
 */
final class PeerLink {
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final int MAX_RECENT_STREAM_COUNT = 512;

  /** How long discovered addresses and recent stream ids outlast the last connection. */
  private static final long RETENTION_MILLIS = 60_000;

  /** A direct connection must work for this long before streams leave a relayed one for it. */
  private static final long MIGRATION_DELAY_MILLIS = 10_000;

  private final MachineId peer;
  private final LinkContext context;
  private final SerialExecutor callbacks;
  private final PeerDialer dialer;
  private final List<MultiplexedConnection> connections = new CopyOnWriteArrayList<>();
  private final Set<Long> recentStreamIds = new LinkedHashSet<>();
  private long lastActiveMillis;
  private long initialSlackMillis;
  private boolean closed;

  PeerLink(MachineId peer, LinkContext context) {
    this.peer = peer;
    this.context = context;
    callbacks = new SerialExecutor(context.environment().scheduler());
    dialer = new PeerDialer(this, context);
    lastActiveMillis = context.timer().getTickTimeMillis();
  }

  MachineId getPeer() {
    return peer;
  }

  LinkContext getContext() {
    return context;
  }

  boolean isClosed() {
    return closed;
  }

  void runCallback(Runnable callback) {
    callbacks.execute(callback);
  }

  PeerStream openStream(
      List<Address> addresses,
      DialPriority priority,
      Supplier<ByteString> openingMessage,
      StreamListener listener) {
    long streamId = context.environment().random().nextLong();
    MultiplexedStream stream = new MultiplexedStream(this, streamId, openingMessage, listener);
    dialer.setLatestAddresses(addresses);
    MultiplexedConnection connection = findPreferredConnection();
    if (connection == null) {
      dialer.addPendingStream(stream, addresses, priority);
    } else {
      connection.bindStream(stream);
    }
    return stream;
  }

  ConnectionListener acceptConnection(Connection transportConnection) {
    MultiplexedConnection connection = addConnection();
    connection.accept(transportConnection);
    return connection;
  }

  void dial(Address address) {
    addConnection().dial(address, dialer::createOpeningSegments);
  }

  /** Keeps the newest attempts, and the oldest, so that a very slow link still connects. */
  void limitAttempts(int maxCount) {
    List<MultiplexedConnection> attempts = new ArrayList<>(connections);
    attempts.removeIf(connection -> !connection.isDialing());
    while (attempts.size() > maxCount) {
      attempts.remove(1).close("Attempt cancelled");
    }
  }

  void addDiscoveredAddress(Address address) {
    lastActiveMillis = context.timer().getTickTimeMillis();
    if (dialer.addDiscoveredAddress(address)) {
      redialNow();
    }
  }

  void redialNow() {
    dialer.resetBackoff();
    handleTick();
  }

  boolean isStreamPending(long streamId) {
    return dialer.isStreamPending(streamId);
  }

  void cancelPendingStream(MultiplexedStream stream) {
    dialer.removePendingStream(stream);
    if (!dialer.hasPendingStreams()) {
      cancelAttempts(true);
    }
  }

  void recordRefusal(Address address, String reason) {
    dialer.recordRefusal(address, reason);
  }

  /**
   * Returns whether the first attempt of the pending streams will probably be answered within
   * {@code roundTripMillis}, which is what opening them on another connection would take.
   */
  boolean expectsEarlierAnswer(long roundTripMillis) {
    long pendingMillis = dialer.getPendingMillis();
    return pendingMillis > roundTripMillis && pendingMillis <= 2 * roundTripMillis;
  }

  /** Binds the pending streams to {@code connection}, which has just shown that it works. */
  void useConnection(MultiplexedConnection connection) {
    if (dialer.hasPendingStreams()) {
      dialer.bindPendingStreams(connection);
    }
    if (connections.size() > 1) {
      if (connections.stream().anyMatch(connection::hasOvertaken)) {
        context.dialBudget().recordRecovery(connection.getDialMillis());
      }
      cancelAttempts(!connection.isRelayed());
    }
  }

  /** Returns false if an earlier attempt or another connection has opened {@code streamId}. */
  boolean recordFirstFrameStream(long streamId) {
    boolean unseen = recentStreamIds.add(streamId);
    if (recentStreamIds.size() > MAX_RECENT_STREAM_COUNT) {
      recentStreamIds.remove(recentStreamIds.iterator().next());
    }
    return unseen && connections.stream().noneMatch(connection -> connection.hasStream(streamId));
  }

  void abortSupersededStream(long streamId) {
    for (MultiplexedConnection connection : connections) {
      connection.abortStream(streamId, "The peer uses another connection for this stream");
    }
  }

  void removeConnection(MultiplexedConnection connection) {
    connections.remove(connection);
  }

  /** See {@link LivenessMonitor#getSuccessorSlackMillis}. */
  void setInitialSlackMillis(long slackMillis) {
    initialSlackMillis = slackMillis;
  }

  long takeInitialSlackMillis() {
    long slackMillis = initialSlackMillis;
    initialSlackMillis = 0;
    return slackMillis;
  }

  boolean needsDirectConnection() {
    MultiplexedConnection preferred = findPreferredConnection();
    return preferred != null && preferred.isRelayed();
  }

  /** Runs all periodic work, and closes this link once it has been unused for long enough. */
  void handleTick() {
    context.dialBudget().setUnreachable(peer, dialer.hasPendingStreams());
    long nowMillis = context.timer().getTickTimeMillis();
    if (connections.isEmpty() && !dialer.hasPendingStreams()) {
      closed |= nowMillis - lastActiveMillis > RETENTION_MILLIS;
      return;
    }
    lastActiveMillis = nowMillis;
    connections.forEach(MultiplexedConnection::handleTick);
    if (dialer.hasPendingStreams() || needsDirectConnection()) {
      dialer.startRoundIfDue();
    } else if (connections.size() > 1) {
      migrateRelayedStreams();
    }
  }

  void close(String reason) {
    closed = true;
    dialer.abortPendingStreams(reason);
    connections.forEach(connection -> connection.close(reason));
  }

  /**
   * Closes relayed streams. Their owners reopen them, which binds them to the direct connection.
   */
  private void migrateRelayedStreams() {
    MultiplexedConnection direct = findPreferredConnection();
    if (direct == null || direct.getStateDurationMillis() < MIGRATION_DELAY_MILLIS) {
      return;
    }
    for (MultiplexedConnection connection : connections) {
      if (connection.isRelayed()) {
        connection.closeLocallyOpenedStreams("A direct connection replaces the relayed one");
      }
    }
  }

  private MultiplexedConnection addConnection() {
    if (connections.size() >= MAX_CONNECTION_COUNT) {
      Collections.min(connections, Comparator.comparing(MultiplexedConnection::isUsable))
          .close("More than " + MAX_CONNECTION_COUNT + " connections with one peer");
    }
    MultiplexedConnection connection = new MultiplexedConnection(this);
    connections.add(connection);
    return connection;
  }

  private void cancelAttempts(boolean includeDirect) {
    for (MultiplexedConnection connection : connections) {
      if (connection.isDialing() && (includeDirect || connection.isRelayed())) {
        connection.close("Attempt cancelled");
      }
    }
  }

  private @Nullable MultiplexedConnection findPreferredConnection() {
    MultiplexedConnection best = null;
    for (MultiplexedConnection connection : connections) {
      if (connection.isUsable()
          && (best == null || MultiplexedConnection.PREFERENCE.compare(connection, best) < 0)) {
        best = connection;
      }
    }
    return best;
  }
}
