package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a device's neighbors: on each of three hash rings, its first connected successor that is
 * not a neighbor yet. It keeps dialing the members that it has skipped, which joins the rings of a
 * partition's sides when it heals. A small group is a full mesh. See journal/neighbor-rings.md.
 */
final class NeighborRings {
  private static final int RING_COUNT = 3;

  /** With its predecessors, a device on the rings has this many sessions on average too. */
  static final int MAX_MESH_PEER_COUNT = 2 * RING_COUNT;

  /** While no successor answers, a ring dials this many times more in each interval. */
  private static final int WIDENING_FACTOR = 4;

  private static final long WIDENING_INTERVAL_MILLIS = 1_000;

  /** The skipped members of one ring that an idle device dials at a time. */
  private static final int MAX_IDLE_PROBE_COUNT = 16;

  private static final long ROTATION_INTERVAL_MILLIS = 12_000;

  /** When all sessions fail, each of the remaining ones is a neighbor for a moment. */
  private static final long MIN_NEIGHBOR_MILLIS = 3_000;

  private static final class Ring {
    List<Endpoint> successors = List.of();
    int probeCount;
    long wideningMillis = Long.MIN_VALUE;
    @Nullable MachineId neighbor;
    long neighborSinceMillis;

    /** The likeliest member to answer after an outage. */
    @Nullable MachineId previousNeighbor;
  }

  private final ReplicaState state;
  private final EventLoop loop;
  private final List<Ring> rings = new ArrayList<>(0);
  private final Set<MachineId> neighbors = new LinkedHashSet<>(0);
  private List<Endpoint> members = List.of();
  private long membershipVersion = -1;

  NeighborRings(ReplicaState state, EventLoop loop) {
    this.state = state;
    this.loop = loop;
  }

  /** Returns the connected members that the latest {@link #selectMembers} has chosen. */
  Set<MachineId> getNeighbors() {
    return neighbors;
  }

  boolean isMesh() {
    refreshMembers();
    return members.size() <= MAX_MESH_PEER_COUNT;
  }

  void clear() {
    neighbors.clear();
    rings.forEach(ring -> ring.probeCount = 0);
  }

  /**
   * Returns the neighbors, and the members to dial, the likeliest first.
   *
   * @param idle whether no member is likely to need this device's log
   */
  List<Candidate> selectMembers(Set<MachineId> connected, boolean idle) {
    neighbors.clear();
    DialPriority firstPriority = idle ? DialPriority.IDLE : DialPriority.NORMAL;
    if (isMesh()) {
      members.stream().map(Endpoint::id).filter(connected::contains).forEach(neighbors::add);
      return Candidate.listOf(members, firstPriority);
    }
    List<Candidate> first = new ArrayList<>();
    List<Candidate> further = new ArrayList<>();
    Set<MachineId> selected = new HashSet<>();
    for (Ring ring : rings) {
      List<Endpoint> skipped = new ArrayList<>();
      Endpoint neighbor = findNeighbor(ring, connected, selected, skipped);
      recordNeighbor(ring, neighbor == null ? null : neighbor.id());
      if (neighbor != null) {
        neighbors.add(neighbor.id());
        first.add(new Candidate(neighbor, firstPriority));
      }
      int likelyIndex = 0;
      for (int index = 0; index < skipped.size(); index++) {
        likelyIndex = skipped.get(index).id().equals(ring.previousNeighbor) ? index : likelyIndex;
      }
      if (!skipped.isEmpty() && !idle) {
        selected.add(skipped.get(likelyIndex).id());
        first.add(new Candidate(skipped.remove(likelyIndex), firstPriority));
      }
      for (Endpoint member : selectProbes(ring, skipped, idle)) {
        selected.add(member.id());
        further.add(new Candidate(member, idle ? DialPriority.IDLE : DialPriority.LOW));
      }
    }
    first.addAll(further);
    return first;
  }

  /** Adds the members before the neighbor to {@code skipped}, unless another ring dials them. */
  private @Nullable Endpoint findNeighbor(
      Ring ring, Set<MachineId> connected, Set<MachineId> selected, List<Endpoint> skipped) {
    for (Endpoint member : ring.successors) {
      if (!connected.contains(member.id())) {
        if (!selected.contains(member.id())) {
          skipped.add(member);
        }
      } else if (!neighbors.contains(member.id())) {
        return member;
      }
    }
    return null;
  }

  private void recordNeighbor(Ring ring, @Nullable MachineId neighbor) {
    if (ring.neighbor != null && ring.neighbor.equals(neighbor)) {
      return;
    }
    if (ring.neighbor != null
        && loop.getNowMillis() >= ring.neighborSinceMillis + MIN_NEIGHBOR_MILLIS) {
      ring.previousNeighbor = ring.neighbor;
    }
    ring.neighbor = neighbor;
    ring.neighborSinceMillis = loop.getNowMillis();
  }

  private List<Endpoint> selectProbes(Ring ring, List<Endpoint> skipped, boolean idle) {
    ring.probeCount = Math.min(ring.probeCount, skipped.size());
    if (ring.probeCount == skipped.size()) {
      ring.wideningMillis = Long.MIN_VALUE;
    } else if (ring.wideningMillis == Long.MIN_VALUE || loop.pollDeadline(ring.wideningMillis)) {
      int probeCount = WIDENING_FACTOR * (ring.probeCount + 1);
      boolean started = ring.wideningMillis != Long.MIN_VALUE;
      ring.probeCount = started ? Math.min(skipped.size(), probeCount) : ring.probeCount;
      ring.wideningMillis = loop.getNowMillis() + WIDENING_INTERVAL_MILLIS;
      loop.runAgainBy(ring.wideningMillis);
    }
    if (!idle || ring.probeCount <= MAX_IDLE_PROBE_COUNT) {
      return skipped.subList(0, ring.probeCount);
    }
    long turnIndex = Math.floorDiv(loop.getNowMillis(), ROTATION_INTERVAL_MILLIS);
    loop.runAgainBy((turnIndex + 1) * ROTATION_INTERVAL_MILLIS);
    List<Endpoint> probes = new ArrayList<>();
    for (int index = 0; index < MAX_IDLE_PROBE_COUNT; index++) {
      long rotatedIndex = turnIndex * MAX_IDLE_PROBE_COUNT + index;
      probes.add(skipped.get((int) Math.floorMod(rotatedIndex, (long) ring.probeCount)));
    }
    return probes;
  }

  private void refreshMembers() {
    if (membershipVersion == state.getMembershipVersion()) {
      return;
    }
    membershipVersion = state.getMembershipVersion();
    members = List.copyOf(state.getMembership().listDialableDevices(state.getSelf()));
    for (int index = 0; members.size() > MAX_MESH_PEER_COUNT && index < RING_COUNT; index++) {
      if (rings.size() == index) {
        rings.add(new Ring());
      }
      rings.get(index).successors = sortMembers(index);
    }
  }

  /** The first ring has no readers, because only a writer confirms a write or attests a commit. */
  private List<Endpoint> sortMembers(int ringIndex) {
    int ownPosition = getRingPosition(state.getSelf(), ringIndex);
    List<Endpoint> sorted = new ArrayList<>(members);
    sorted.removeIf(member -> ringIndex == 0 && !state.getMembership().isWriter(member.id()));
    sorted.sort(
        Comparator.comparingLong(
            member ->
                Integer.toUnsignedLong(getRingPosition(member.id(), ringIndex) - ownPosition)));
    return sorted;
  }

  /** Returns the first four bytes of {@code machine}, which identify it in lists of peers. */
  static int getPrefix(MachineId machine) {
    return getRingPosition(machine, 0);
  }

  /** An id is a public key, so its bytes are uniform. */
  private static int getRingPosition(MachineId machine, int ringIndex) {
    int position = 0;
    for (int index = 0; index < Integer.BYTES; index++) {
      byte next = machine.bytes().byteAt(ringIndex * Integer.BYTES + index);
      position = (position << Byte.SIZE) | Byte.toUnsignedInt(next);
    }
    return position;
  }
}
