package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.membership.HostlessDevices;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Chooses the members that neither a device's upstream nor its rings reach, and that possibly only
 * this device can connect to the group.
 *
 * <p>A member that is registered at a relay of this device can dial it there, provided that it
 * knows of it. So a group that was founded with hosts, and whose devices only share relays, needs
 * no dial.
 */
final class AbsentMemberSearch {
  /** A short run of the app needs only its host. */
  private static final long START_DELAY_MILLIS = 3_000;

  /** After an outage, the members reconnect to a host within this time of each other. */
  private static final long RECONNECT_SPREAD_MILLIS = 2_000;

  private static final int MAX_EARLY_DIAL_COUNT = 8;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final long startMillis;
  private List<Endpoint> watchedMembers = List.of();
  private List<Endpoint> outsideMembers = List.of();
  private List<Address> relays = List.of();
  private long membershipVersion = -1;

  AbsentMemberSearch(ReplicaState state, EventLoop loop, SyncSessionTable sessions) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    startMillis = loop.getNowMillis() + START_DELAY_MILLIS;
  }

  /** Returns whether this device needs {@code Route.connected_peers} from its host. */
  boolean needsConnectedPeers() {
    return !listWatchedMembers().isEmpty() && loop.pollDeadline(startMillis);
  }

  /** Returns the watched members that have no session with the host {@code upstream}. */
  List<Candidate> selectMembers(SyncSession upstream) {
    List<Integer> prefixes = upstream.getPeerRoute().getConnectedPeersList();
    if (prefixes.isEmpty()) {
      return List.of();
    }

    Set<MachineId> connected = sessions.findResponsivePeers();
    List<Endpoint> selected = new ArrayList<>();
    int dialCount = 0;
    for (Endpoint member : listWatchedMembers()) {
      if (!prefixes.contains(NeighborRings.getPrefix(member.id()))
          && (connected.contains(member.id())
              || dialCount++ < MAX_EARLY_DIAL_COUNT
              || loop.pollDeadline(upstream.getStartMillis() + RECONNECT_SPREAD_MILLIS))) {
        selected.add(member);
      }
    }
    return Candidate.listOf(selected, DialPriority.IDLE);
  }

  /** Returns whether a member may have to watch another, as far as this device can tell. */
  boolean hasDistinctAddresses() {
    return state.getMembership().getDevices().size() <= ReachableMembers.MAX_DEVICE_COUNT
        && (!listWatchedMembers().isEmpty()
            || relays.size() < state.getMachine().network().getLocalAddresses().size());
  }

  /** Returns the watched members that the rings do not connect to this device. */
  List<Candidate> selectMembersOutside(ReachableMembers reachable, DialPriority priority) {
    List<Endpoint> absent = new ArrayList<>(listWatchedMembers());
    absent.removeIf(member -> reachable.containsMember(member.id()));
    if (!absent.isEmpty() && !reachable.isComplete()) {
      absent.retainAll(outsideMembers);
    }
    outsideMembers = absent;
    return Candidate.listOf(absent, priority);
  }

  /** Returns each member with the addresses at which only this device might start a connection. */
  private List<Endpoint> listWatchedMembers() {
    List<Address> presentRelays = new ArrayList<>(state.getMachine().network().getLocalAddresses());
    presentRelays.removeIf(address -> !address.isRelayed());
    if (membershipVersion == state.getMembershipVersion() && presentRelays.equals(relays)) {
      return watchedMembers;
    }
    membershipVersion = state.getMembershipVersion();
    relays = presentRelays;

    Membership membership = state.getMembership();
    watchedMembers = new ArrayList<>(0);
    if (membership.getDevices().size() <= ReachableMembers.MAX_DEVICE_COUNT) {
      for (Endpoint member : membership.listDialableDevices(state.getSelf())) {
        List<Address> addresses = new ArrayList<>(member.addresses());
        if (!HostlessDevices.precedesHostsAndDevice(membership, member.id(), state.getSelf())) {
          addresses.removeAll(relays);
        }
        if (!addresses.isEmpty()) {
          watchedMembers.add(new Endpoint(member.id(), List.copyOf(addresses)));
        }
      }
    }
    return watchedMembers;
  }
}
