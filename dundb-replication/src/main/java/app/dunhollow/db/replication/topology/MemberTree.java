package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The members that a device knows to be in its tree: those that have a session with its upstream,
 * or with itself if it is the root. The others are <em>absent</em>, and each is assigned to one
 * member of the tree, which dials it. So a tree searches about as much as one device would,
 * whatever its size.
 *
 * <p>Members are identified by a 32-bit prefix of their id. A collision only delays a dial, because
 * the root of a tree dials every member that it has no session with.
 */
final class MemberTree {

  /** In a classroom, every join would send the list of peers to every member. */
  static final int MAX_DEVICE_COUNT = 64;

  private static final long ANNOUNCEMENT_INTERVAL_MILLIS = 300;

  private final ReplicaState state;
  private final EventLoop loop;
  private final Set<Integer> prefixes = new HashSet<>();
  private List<Integer> announcedPeers = List.of();
  private long nextAnnouncementMillis;

  MemberTree(ReplicaState state, EventLoop loop) {
    this.state = state;
    this.loop = loop;
    nextAnnouncementMillis = loop.getNowMillis();
  }

  /** Returns whether the members of a group of {@code deviceCount} devices track their trees. */
  static boolean isTracked(int deviceCount) {
    return deviceCount > DialTable.MAX_MESH_DEVICE_COUNT && deviceCount <= MAX_DEVICE_COUNT;
  }

  /** Updates the tree from the trusted {@code sessions}. */
  void updateTree(@Nullable SyncSession upstream, Collection<SyncSession> sessions) {
    List<Integer> peerPrefixes =
        sessions.stream()
            .map(session -> getPrefix(session.getPeer()))
            .sorted()
            .collect(Collectors.toList());
    if (!peerPrefixes.equals(announcedPeers)
        && sessions.stream().anyMatch(this::isChild)
        && loop.pollDeadline(nextAnnouncementMillis)) {
      announcedPeers = peerPrefixes;
      nextAnnouncementMillis = loop.getNowMillis() + ANNOUNCEMENT_INTERVAL_MILLIS;
    }
    prefixes.clear();
    prefixes.add(getPrefix(upstream == null ? state.getSelf() : upstream.getPeer()));
    (upstream == null ? peerPrefixes : upstream.getPeerRoute().getConnectedPeersList())
        .stream().limit(MAX_DEVICE_COUNT).forEach(prefixes::add);
  }

  void clear() {
    prefixes.clear();
    announcedPeers = List.of();
  }

  /** Returns {@code route} with this device's peers, if it is the upstream of {@code session}. */
  Route addAnnouncement(Route route, SyncSession session) {
    return !announcedPeers.isEmpty() && isChild(session)
        ? route.toBuilder().addAllConnectedPeers(announcedPeers).build()
        : route;
  }

  boolean containsMember(MachineId member) {
    return prefixes.contains(getPrefix(member));
  }

  /** Returns whether {@code member} is absent, and rendezvous hashing assigns it to this device. */
  boolean isAssignedToSelf(MachineId member) {
    if (!containsMember(state.getSelf()) || containsMember(member)) {
      return false;
    }
    int target = getPrefix(member);
    long ownWeight = computeOwnWeight(member);
    return prefixes.stream().allMatch(prefix -> computeWeight(prefix, target) <= ownWeight);
  }

  /** Returns a hash of {@code member} that orders the members differently on each device. */
  long computeOwnWeight(MachineId member) {
    return computeWeight(getPrefix(state.getSelf()), getPrefix(member));
  }

  private boolean isChild(SyncSession session) {
    return session.getPeerRoute().getUpstream().equals(state.getSelf().bytes());
  }

  private static long computeWeight(int dialerPrefix, int targetPrefix) {
    return Integer.toUnsignedLong(dialerPrefix * (targetPrefix | 1));
  }

  static int getPrefix(MachineId member) {
    int prefix = 0;
    for (int index = 0; index < Integer.BYTES; index++) {
      prefix = (prefix << Byte.SIZE) | Byte.toUnsignedInt(member.bytes().byteAt(index));
    }
    return prefix;
  }
}
