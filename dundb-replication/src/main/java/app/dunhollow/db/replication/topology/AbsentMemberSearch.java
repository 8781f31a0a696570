package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.Session;
import app.dunhollow.db.replication.session.SessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Chooses the members that a device dials although its host reaches all other hosts. A member that
 * reaches no host dials the other members, but without a relay a NAT may prevent that. So a device
 * without a relayed address asks its host for the connected members, and dials the others.
 */
final class AbsentMemberSearch {
  /** A short run of the app needs only its host. */
  private static final long START_DELAY_MILLIS = 3_000;

  private static final int SAMPLE_COUNT = DialTable.MAX_MESH_DEVICE_COUNT - 1;

  /** Two attempts and a connection at 900 ms. */
  private static final long SAMPLE_DURATION_MILLIS = 5_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SessionTable sessions;
  private final long startMillis;

  AbsentMemberSearch(ReplicaState state, EventLoop loop, SessionTable sessions) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    startMillis = loop.getNowMillis() + START_DELAY_MILLIS;
  }

  /** Returns whether this device needs {@code Route.connected_peers} from its host. */
  boolean needsConnectedPeers() {
    Membership membership = state.getMembership();
    return state.getMachine().network().getLocalAddresses().stream().noneMatch(Address::isRelayed)
        && membership.getDevices().size() <= MemberTree.MAX_DEVICE_COUNT
        && !membership.listDialableDevices(state.getSelf()).isEmpty()
        && loop.isDue(startMillis);
  }

  /** Returns the members that have an address, and no session with the host {@code upstream}. */
  List<Candidate> selectMembers(Session upstream) {
    List<Integer> prefixes = upstream.getPeerRoute().getConnectedPeersList();
    if (prefixes.isEmpty()) {
      return List.of();
    }
    Set<MachineId> connected = sessions.findResponsivePeers();
    List<Endpoint> selected = new ArrayList<>();
    List<Endpoint> unconnected = new ArrayList<>();
    for (Endpoint member : state.getMembership().listDialableDevices(state.getSelf())) {
      if (!prefixes.contains(MemberTree.getPrefix(member.id()))) {
        (connected.contains(member.id()) ? selected : unconnected).add(member);
      }
    }
    if (unconnected.size() > SAMPLE_COUNT) {
      long sampleIndex = (loop.getNowMillis() - startMillis) / SAMPLE_DURATION_MILLIS;
      Collections.rotate(unconnected, (int) (sampleIndex * SAMPLE_COUNT % unconnected.size()));
      loop.runAgainBy(startMillis + (sampleIndex + 1) * SAMPLE_DURATION_MILLIS);
    }
    selected.addAll(unconnected.subList(0, Math.min(unconnected.size(), SAMPLE_COUNT)));
    return Candidate.listOf(selected, DialPriority.LOW);
  }
}
