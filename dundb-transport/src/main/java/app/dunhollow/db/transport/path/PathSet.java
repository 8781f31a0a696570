package app.dunhollow.db.transport.path;

import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.wire.Packet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The paths of one session, and the choice among them.
 *
 * <p>The initiator numbers rounds. It starts one whenever it doubts or changes its choice, and uses
 * the cheapest path that has answered the latest probe on it. The responder uses the cheapest path
 * on which the greatest round has arrived. TCP connections of equal cost are used together.
 */
public final class PathSet {
  private static final int MAX_PATH_COUNT = 48;

  private final boolean initiator;
  private final Random random;
  private final Map<PacketChannel, NetworkPath> paths = new LinkedHashMap<>(4);
  private List<NetworkPath> activePaths = List.of();
  private int round;
  private int pathIndex;
  private boolean expectsParallelPaths;

  public PathSet(boolean initiator, Random random) {
    this.initiator = initiator;
    this.random = random;
  }

  /** Returns the paths that carry data. The list is replaced, never modified. */
  public List<NetworkPath> getActivePaths() {
    return activePaths;
  }

  /** Returns the remote host of the active path, unless that is a relay. */
  public @Nullable Object findDirectHost() {
    return activePaths.isEmpty() || getActiveCost() >= PacketChannel.RELAY_COST
        ? null
        : activePaths.get(0).getChannel().getRemoteHost();
  }

  /** Returns the cost of the active paths, or {@link Integer#MAX_VALUE} if there is none. */
  public int getActiveCost() {
    return activePaths.isEmpty() ? Integer.MAX_VALUE : activePaths.get(0).getChannel().getCost();
  }

  public boolean isReliable() {
    return !activePaths.isEmpty() && activePaths.get(0).isReliable();
  }

  /** Returns whether TCP carries the active paths for at least one of their legs. */
  public boolean hasConnectionLeg() {
    return !activePaths.isEmpty()
        && getActiveCost() != 0
        && getActiveCost() != PacketChannel.RELAY_COST;
  }

  boolean allowsParallelPaths() {
    return !activePaths.isEmpty() && activePaths.get(0).allowsParallelPaths();
  }

  /** Limits the next active connection at its start, so that data remains for parallel ones. */
  public void expectParallelPaths() {
    expectsParallelPaths = true;
  }

  /** Returns the value of {@code Packet.parallel} for a ping on {@code path}. */
  public boolean announcesParallelPaths(NetworkPath path) {
    return initiator && expectsParallelPaths && !path.active;
  }

  /** Returns the value of {@code Packet.round} for a packet on {@code path}. */
  public int getRound(NetworkPath path) {
    return initiator ? path.probedRound : Math.max(0, path.receivedRound);
  }

  /** Returns the path of {@code channel}, which it adds if necessary. */
  public NetworkPath getPath(PacketChannel channel) {
    NetworkPath path = paths.get(channel);
    if (path == null) {
      if (paths.size() == MAX_PATH_COUNT) {
        removePath(
            Collections.min(paths.values(), Comparator.comparing(NetworkPath::isActive))
                .getChannel());
      }
      path = new NetworkPath(channel);
      path.validated = initiator || channel.isSourceValidated();
      path.token = path.validated ? 0 : random.nextLong() | 1;
      paths.put(channel, path);
    }
    return path;
  }

  /** Records an unauthenticated packet of the handshake. The first one's path becomes active. */
  public NetworkPath recordHandshake(PacketChannel channel, int byteCount) {
    NetworkPath path = getPath(channel);
    path.recordReceivedBytes(byteCount);
    if (activePaths.isEmpty()) {
      setActivePaths(List.of(path));
    }
    return path;
  }

  /** Records an authenticated packet that is not a duplicate. */
  public NetworkPath recordPacket(
      PacketChannel channel, long number, Packet packet, int byteCount) {
    NetworkPath path = getPath(channel);
    path.recordReceivedBytes(byteCount);
    if (!initiator && packet.getPathToken() == path.token) {
      path.validated = true;
      path.token = 0;
    } else if (initiator && number > path.largestReceived) {
      path.token = packet.getPathToken();
    }
    expectsParallelPaths |= packet.getParallel();
    path.largestReceived = Math.max(path.largestReceived, number);
    if (packet.getRound() > path.receivedRound || !path.active) {
      path.receivedRound = Math.max(path.receivedRound, packet.getRound());
      round = initiator ? round : Math.max(round, path.receivedRound);
      selectPaths();
    }
    return path;
  }

  /** Closes {@code channel}. */
  public void removePath(PacketChannel channel) {
    channel.close();
    NetworkPath path = paths.remove(channel);
    if (path != null && path.active) {
      List<NetworkPath> remaining = new ArrayList<>(activePaths);
      remaining.remove(path);
      setActivePaths(remaining);
      selectPaths();
    }
  }

  public List<PacketChannel> listChannels() {
    return List.copyOf(paths.keySet());
  }

  /**
   * Returns an active path that can take a payload. Else an event or {@code onWritable} follows.
   *
   * @param inTurn spreads the packets evenly, which keeps them out of the kernel's buffers
   */
  public @Nullable NetworkPath findWritablePath(boolean inTurn, Runnable onWritable) {
    return findPath(
        inTurn,
        path ->
            path.allowsBytes(PacketChannel.MAX_DATAGRAM_BYTES)
                && (!path.hasWindow() || path.getWindow().getFreeBytes() > 0)
                && path.getChannel().isWritable(onWritable));
  }

  /** Returns an active path for an acknowledgement; else {@code onWritable} follows. */
  public @Nullable NetworkPath findControlPath(boolean inTurn, Runnable onWritable) {
    return findPath(inTurn, path -> path.getChannel().isWritable(onWritable));
  }

  /**
   * Any connection may be dead. So this skips the delayed ones while there are others, and unless
   * {@code inTurn} prefers the path that was heard last.
   */
  private @Nullable NetworkPath findPath(boolean inTurn, Predicate<NetworkPath> filter) {
    boolean allDelayed = true;
    for (NetworkPath path : activePaths) {
      allDelayed &= path.getWindow().isDelayed() || path.connectedLate;
    }
    NetworkPath best = null;
    for (int count = 0; count < activePaths.size() && !(inTurn && best != null); count++) {
      pathIndex = (pathIndex + 1) % activePaths.size();
      NetworkPath path = activePaths.get(pathIndex);
      if ((best == null || path.largestReceived > best.largestReceived)
          && (!path.connectedLate || activePaths.stream().allMatch(other -> other.connectedLate))
          && (allDelayed || !path.getWindow().isDelayed())
          && filter.test(path)) {
        best = path;
      }
    }
    return best;
  }

  void startRound() {
    round++;
    activePaths.forEach(this::enterRound);
  }

  /** Keeps one of several active paths; the responder follows at the next round. */
  void deactivateParallelPaths() {
    setActivePaths(
        List.of(Collections.min(activePaths, Comparator.comparing(path -> path.connectedLate))));
  }

  /** Makes the initiator's next packets on {@code path} offer it to the responder. */
  void enterRound(NetworkPath path) {
    path.probedRound = round;
  }

  /** Treats {@code path} as if it had answered the present round. */
  void assumeAnswer(NetworkPath path) {
    path.receivedRound = round;
    selectPaths();
  }

  boolean hasAnswered(NetworkPath path) {
    return path.receivedRound >= (initiator ? path.probedRound : round);
  }

  /** An initiator's path of round 0 was never offered, so it is a candidate for an upgrade only. */
  private boolean isCandidate(NetworkPath path) {
    return hasAnswered(path)
        && (!initiator
            || path.probedRound == round
            || path.getChannel().getCost() < getActiveCost());
  }

  private void selectPaths() {
    // Among equal datagram paths, the initiator stays and the responder follows the latest packet.
    NetworkPath best =
        paths.values().stream()
            .filter(this::isCandidate)
            .min(
                Comparator.<NetworkPath>comparingInt(path -> path.getChannel().getCost())
                    .thenComparing(path -> !(initiator && path.active))
                    .thenComparingLong(path -> -path.largestReceived))
            .orElse(null);
    if (best == null) {
      return;
    }
    List<NetworkPath> selected = new ArrayList<>();
    for (NetworkPath path : paths.values()) {
      boolean parallel =
          best.allowsParallelPaths()
              && path.allowsParallelPaths()
              && isCandidate(path)
              && path.getChannel().getCost() == best.getChannel().getCost();
      if (parallel || path.equals(best)) {
        selected.add(path);
      }
    }
    if (!selected.equals(activePaths)) {
      setActivePaths(selected);
    }
  }

  private void setActivePaths(List<NetworkPath> selected) {
    activePaths.forEach(path -> path.active = false);
    if (selected.size() == 1 && activePaths.size() > 1) {
      // In the middle of a transfer, the others have merely not seen the new round yet.
      expectsParallelPaths &=
          activePaths.stream().anyMatch(path -> path.getWindow().hasTransferInFlight());
    }
    activePaths = selected;
    for (NetworkPath path : selected) {
      path.active = true;
      path.parallel = selected.size() > 1;
      path.expectsParallel = expectsParallelPaths;
    }
  }
}
