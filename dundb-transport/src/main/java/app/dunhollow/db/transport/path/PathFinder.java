package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The initiator's part in choosing paths: it probes other channels while the active one is in
 * doubt, looks for a cheaper one from time to time, and closes those that it does not need.
 */
public final class PathFinder implements SearchOwner {
  /** The head start of the active path, so that a costlier one wins only if that has failed. */
  private static final long MAX_FALLBACK_DELAY_MICROS = 50_000;

  /** Directly after the handshake, that head start is an eighth of a round trip, or this. */
  private static final long MIN_FALLBACK_DELAY_MICROS = 12_000;

  /** A firewall classifies a flow by its first packets, while the answer to a join has more. */
  private static final int MAX_INSPECTED_DATAGRAMS = 3;

  private static final long FILTER_SILENCE_MICROS = 25_000;

  /** An unused channel stays this long after a search, to answer late or to take over at once. */
  private static final long STANDBY_MICROS = 5_000_000;

  /** 0.4 Mbit/s. */
  private static final long MAX_BULK_MICROS_PER_BYTE = 20;

  private static final long MIN_PAUSE_MICROS = 150_000;

  private static final long MIN_UPGRADE_INTERVAL_MICROS = 15_000_000;
  private static final long MAX_UPGRADE_INTERVAL_MICROS = 300_000_000;

  /** The session, which gets the events of the channels. */
  public interface Listener extends PacketListener {
    void sendPing(NetworkPath path);

    /** An address of the peer has refused a probe. */
    void onRefusal(String reason);

    /** Returns whether a large transfer is running, in either direction. */
    boolean isTransferring();
  }

  private final ChannelSearch search;
  private final PathSet paths;
  private final Listener session;
  private final ParallelConnections connections;
  private final @Nullable DialPriority dialPriority;

  private final DeadlineTimer fallbackTimer;
  private final DeadlineTimer filterTimer;
  private final DeadlineTimer standbyTimer;
  private final DeadlineTimer upgradeTimer;
  private final Set<PacketChannel> fallbackChannels = new LinkedHashSet<>(2);
  private long upgradeIntervalMicros = MIN_UPGRADE_INTERVAL_MICROS;
  private int announcedCost = Integer.MAX_VALUE;
  private long lastBulkPacketMicros = Long.MIN_VALUE;
  private int datagramCount = 1;
  private @Nullable MachineId suspendedHost;
  private boolean searching;
  private boolean inBulkTransfer;
  private boolean transferPaused;

  /** Whether the responder may have chosen another path, because this round offered several. */
  private boolean ambiguous;

  /** Takes over {@code search} from the handshake, and passes its packets to {@code session}. */
  public PathFinder(
      Environment environment, Object lock, ChannelSearch search, PathSet paths, Listener session) {
    this.search = search;
    this.paths = paths;
    this.session = session;

    fallbackTimer = new DeadlineTimer(environment, lock, this::probeFallbacks);
    filterTimer = new DeadlineTimer(environment, lock, this::probeForFilter);
    standbyTimer = new DeadlineTimer(environment, lock, this::closeUnusedChannels);
    upgradeTimer = new DeadlineTimer(environment, lock, this::tryUpgrade);
    connections = search.getConnections();
    dialPriority = search.getPriority();
    search.stop();
    search.setOwner(this);
  }

  /** Offers the other channels of the handshake, in case the first passes nothing after it. */
  public void confirmPath() {
    announcedCost = paths.getActiveCost();
    paths.startRound();
    offerParallelConnections();
    // An earlier connection has not answered its handshake, so it may be dead.
    PacketChannel first = paths.getActivePaths().get(0).getChannel();
    search.getPool().listOpenChannels().stream()
        .filter(channel -> !connections.hasConnectedBefore(channel, first))
        .forEach(this::onOpen);
    probeCostlierChannels();
    scheduleCleanUp();
  }

  /** Starts or ends the search for a path that works. */
  public void setSearching(boolean newSearching) {
    if (searching == newSearching) {
      return;
    }
    searching = newSearching;
    if (searching) {
      standbyTimer.cancel();
      upgradeTimer.cancel();
      paths.startRound();
      probeCostlierChannels();
      search.start(DialPriority.NORMAL);
    } else {
      search.stop();
      scheduleCleanUp();
      if (ambiguous) {
        announceChoice();
      }
      if (inBulkTransfer) {
        offerParallelConnections();
        inBulkTransfer = false; // The next bulk packet replaces those that have closed.
      }
    }
  }

  /**
   * While {@code host} is not null, this device waits for that silent host with open streams, and
   * its pings are attempts of the {@link RetryBudget}.
   */
  public void setSuspendedHost(@Nullable MachineId host) {
    boolean suspends = host != null && suspendedHost == null;
    suspendedHost = host;
    if (suspends) {
      search.stop();
      search.start(DialPriority.HIGH);
    }
  }

  /** Returns whether the session should send no ping of its own. */
  public boolean usesRetryBudget() {
    return suspendedHost != null && search.findHostPath() != null;
  }

  @Override
  public @Nullable MachineId findPossibleHost() {
    return suspendedHost;
  }

  /** Tells the responder about a change to a path of another cost. */
  public void handlePathChange() {
    if (paths.getActiveCost() != announcedCost && !paths.getActivePaths().isEmpty()) {
      announceChoice();
    }
  }

  /**
   * Opens parallel connections once per transfer, unless the link is too slow to gain by them. A
   * proxy may hide slow start, so through one the transfer must also have paused.
   */
  public void recordBulkPacket(PacketChannel channel, int byteCount, long nowMicros) {
    NetworkPath path = paths.getPath(channel);
    boolean isFastLink = path.bulkPacketMicros > nowMicros - byteCount * MAX_BULK_MICROS_PER_BYTE;
    transferPaused =
        lastBulkPacketMicros > nowMicros - STANDBY_MICROS
            && (transferPaused || lastBulkPacketMicros < nowMicros - MIN_PAUSE_MICROS);
    lastBulkPacketMicros = nowMicros;
    path.bulkPacketMicros = nowMicros;
    if ((isFastLink || path.awaitsParallelPaths())
        && (transferPaused || !connections.usesProxy(channel))
        && !searching
        && !inBulkTransfer
        && !paths.getActivePaths().isEmpty()) {
      inBulkTransfer = true;
      connections.openConnections(paths.getActivePaths().get(0).getChannel());
      offerParallelConnections();
      standbyTimer.runAfter(STANDBY_MICROS);
    }
  }

  /** Records a data packet without {@code bulk}, after which a pause may be the sender's own. */
  public void recordSmallTransfer() {
    lastBulkPacketMicros = Long.MIN_VALUE;
  }

  /** Uses {@code addresses} from now on. If {@code tryAtOnce}, it looks for a cheaper path. */
  public void setAddresses(List<Address> addresses, boolean tryAtOnce) {
    search.setAddresses(addresses);
    if (tryAtOnce && !searching) {
      upgradeIntervalMicros = MIN_UPGRADE_INTERVAL_MICROS;
      upgradeTimer.runAfter(0);
    }
  }

  /** Closes every channel, because its socket may be bound to an address that is gone. */
  public void closeChannels() {
    search.getPool().closeChannels(channel -> true);
    paths.listChannels().forEach(paths::removePath);
  }

  public void close() {
    if (searching) {
      paths.getActivePaths().forEach(path -> search.getPool().recordFailure(path.getChannel()));
    }
    search.close();
    fallbackTimer.cancel();
    filterTimer.cancel();
    standbyTimer.cancel();
    upgradeTimer.cancel();
  }

  @Override
  public void sendProbe(PacketChannel channel) {
    if (channel.getCost() > paths.getActiveCost()) {
      fallbackChannels.add(channel);
      long delayMicros =
          Math.min(connections.getConnectMicros(channel) / 8, MAX_FALLBACK_DELAY_MICROS);
      fallbackTimer.runAfter(
          searching || delayMicros <= 0
              ? MAX_FALLBACK_DELAY_MICROS
              : Math.max(delayMicros, MIN_FALLBACK_DELAY_MICROS));
    } else if (searching || isParallel(channel)) {
      // The session itself pings an active datagram path.
      if (channel.isReliable() || !paths.getPath(channel).isActive() || usesRetryBudget()) {
        offerChannel(channel);
      }
    } else if (channel.getCost() < paths.getActiveCost()) {
      // Without the round, so that the responder stays until this path has worked both ways.
      session.sendPing(paths.getPath(channel));
    }
  }

  /** A new TCP connection has just worked both ways, so data need not wait for an answer on it. */
  @Override
  public void onOpen(PacketChannel channel) {
    boolean isDirectParallel = isParallel(channel) && channel.getCost() < PacketChannel.RELAY_COST;
    if ((searching || isDirectParallel)
        && channel.isReliable()
        && channel.getCost() <= paths.getActiveCost()) {
      NetworkPath path = paths.getPath(channel);
      paths.enterRound(path);
      paths.assumeAnswer(path);
      paths
          .getActivePaths()
          .forEach(
              active -> active.connectedLate = connections.hasConnectedLate(active.getChannel()));
      session.onOpen(channel);
    }
  }

  @Override
  public void onPacket(PacketChannel channel, byte[] packet) {
    if (dialPriority == DialPriority.BULK
        && !channel.isSourceValidated()
        && datagramCount <= MAX_INSPECTED_DATAGRAMS) {
      filterTimer.cancel();
      if (++datagramCount <= MAX_INSPECTED_DATAGRAMS) {
        filterTimer.runAfter(FILTER_SILENCE_MICROS);
      }
    }
    session.onPacket(channel, packet);
  }

  @Override
  public void onClose(PacketChannel channel, String reason) {
    session.onClose(channel, reason);
  }

  @Override
  public void onRefusal(Address address, String reason) {
    session.onRefusal(reason);
  }

  /** Costs do not tell, because that of a relayed channel is unknown until its first answer. */
  private boolean isParallel(PacketChannel channel) {
    return (inBulkTransfer || connections.hasAnticipatedTransfer())
        && paths.getActivePaths().stream()
            .anyMatch(path -> connections.areParallel(channel, path.getChannel()));
  }

  /** These opened before the handshake ended, or were not the first to answer the last round. */
  private void offerParallelConnections() {
    search.getPool().listOpenChannels().stream()
        .filter(channel -> isParallel(channel) && !paths.getPath(channel).isActive())
        .forEach(this::offerChannel);
  }

  /** The first round may have passed the firewall, and then keeps the responder on a dead flow. */
  private void probeForFilter() {
    if (!searching && paths.getActivePaths().stream().noneMatch(paths::hasAnswered)) {
      announceChoice();
      paths.getActivePaths().forEach(session::sendPing); // One loss must not end UDP.
      probeCostlierChannels();
      if (session.isTransferring()) {
        fallbackChannels.stream()
            .filter(channel -> connections.expectsConnections(channel, dialPriority))
            .findFirst()
            .ifPresent(connections::openConnections);
      }
    }
  }

  private void probeCostlierChannels() {
    search.getPool().listOpenChannels().stream()
        .filter(channel -> channel.getCost() > paths.getActiveCost())
        .forEach(this::sendProbe);
  }

  private void probeFallbacks() {
    fallbackChannels.retainAll(search.getPool().listOpenChannels());
    if (searching || paths.getActivePaths().stream().noneMatch(paths::hasAnswered)) {
      if (!searching
          && fallbackChannels.stream()
              .anyMatch(channel -> connections.expectsConnections(channel, dialPriority))) {
        paths.expectParallelPaths();
      }
      fallbackChannels.forEach(this::offerChannel);
    }
    fallbackChannels.clear();
  }

  private void offerChannel(PacketChannel channel) {
    NetworkPath path = paths.getPath(channel);
    ambiguous |= searching && !path.isActive();
    paths.enterRound(path);
    session.sendPing(path);
  }

  private void announceChoice() {
    ambiguous = false;
    announcedCost = paths.getActiveCost();
    paths.startRound();
    paths.getActivePaths().forEach(session::sendPing);
  }

  private void scheduleCleanUp() {
    paths.getActivePaths().forEach(path -> search.getPool().recordSuccess(path.getChannel()));
    // A cheaper channel may have lost the race through one lost datagram.
    search.getPool().listOpenChannels().stream()
        .filter(channel -> channel.getCost() < paths.getActiveCost())
        .forEach(this::sendProbe);
    standbyTimer.runAfter(STANDBY_MICROS);
  }

  private void closeUnusedChannels() {
    if (paths.allowsParallelPaths() && session.isTransferring()) {
      standbyTimer.runAfter(STANDBY_MICROS);
      return;
    }
    inBulkTransfer = false;
    if (paths.getActivePaths().size() > 1) {
      // Packets may still be in flight on the others, so those close later.
      paths.deactivateParallelPaths();
      announceChoice();
      standbyTimer.runAfter(STANDBY_MICROS);
      return;
    }
    List<PacketChannel> used =
        paths.getActivePaths().stream().map(NetworkPath::getChannel).collect(Collectors.toList());
    search.getPool().closeChannels(channel -> !used.contains(channel));
    paths.listChannels().stream()
        .filter(channel -> !used.contains(channel))
        .forEach(paths::removePath);
    used.forEach(search.getPool()::recordSuccess);
    if (!listUpgrades().isEmpty()) {
      upgradeTimer.runAfter(upgradeIntervalMicros);
    }
  }

  private void tryUpgrade() {
    listUpgrades().forEach(Runnable::run);
    upgradeIntervalMicros = Math.min(2 * upgradeIntervalMicros, MAX_UPGRADE_INTERVAL_MICROS);
    standbyTimer.cancel();
    standbyTimer.runAfter(STANDBY_MICROS);
  }

  private List<Runnable> listUpgrades() {
    List<NetworkPath> active = paths.getActivePaths();
    return active.isEmpty() ? List.of() : search.listUpgrades(active.get(0).getChannel());
  }
}
