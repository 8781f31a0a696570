package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds the addresses at which a device may find its group when those in its log are outdated: its
 * own relays, the successors of its hosts, and the donors of a newer invitation.
 */
final class AddressHints {
  /** Longer than a connection at 900 ms, so that only unreachable hosts cause further dials. */
  private static final long SUCCESSOR_DELAY_MILLIS = 5_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private long successorMillis = Long.MAX_VALUE;

  /** The fleet of {@link #successors}. Ranking it takes one hash per host. */
  private @Nullable GroupHosting rankedHosting;

  private List<Endpoint> successors = List.of();

  AddressHints(ReplicaState state, EventLoop loop, SyncSessionTable sessions) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
  }

  /** Returns {@code candidates} with further addresses, followed by further candidates. */
  List<Candidate> extendCandidates(List<Candidate> candidates) {
    List<Candidate> all = new ArrayList<>(candidates);
    all.addAll(Candidate.listOf(listSuccessors(), DialPriority.LOW));
    all.addAll(
        Candidate.listOf(
            state.getInvitationDonors().listDonors(state.getMembership()), DialPriority.LOW));
    Map<MachineId, Candidate> candidatesById = new LinkedHashMap<>();
    for (Candidate candidate : all) {
      candidatesById.merge(
          candidate.id(),
          candidate,
          (first, next) -> addAddresses(first, next.endpoint().addresses()));
    }
    List<Address> relays = new ArrayList<>(state.getMachine().network().getLocalAddresses());
    relays.removeIf(address -> !address.isRelayed());
    candidatesById.replaceAll(
        (id, candidate) ->
            state.getMembership().getRole(id) == null
                ? candidate
                : addAddresses(candidate, relays));
    return List.copyOf(candidatesById.values());
  }

  private List<Endpoint> listSuccessors() {
    GroupHosting hosting = state.getMembership().getHosting();
    if (hosting == null || sessions.stream().anyMatch(this::leadsToHost)) {
      successorMillis = Long.MAX_VALUE;
      return List.of();
    }
    successorMillis = Math.min(successorMillis, loop.getNowMillis() + SUCCESSOR_DELAY_MILLIS);
    if (hosting.getHostList().getHostCount() <= HostList.HOSTS_PER_GROUP
        || !loop.pollDeadline(successorMillis)) {
      return List.of();
    }
    if (!hosting.equals(rankedHosting)) {
      rankedHosting = hosting;
      successors = hosting.getHostList().selectSuccessors(state.getGroupId());
    }
    return successors;
  }

  private boolean leadsToHost(SyncSession session) {
    return session.findPeerHost() != null;
  }

  private static Candidate addAddresses(Candidate candidate, List<Address> added) {
    if (candidate.endpoint().addresses().containsAll(added)) {
      return candidate;
    }
    Set<Address> addresses = new LinkedHashSet<>(candidate.endpoint().addresses());
    addresses.addAll(added);
    return new Candidate(
        new Endpoint(candidate.id(), List.copyOf(addresses)), candidate.priority());
  }
}
