package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.ConnectedPeer;
import app.dunhollow.db.replication.JoinState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which replicas of a group can sync with each other at one moment. Two are adjacent if both
 * directions of their link work and one of them knows an address that leads to the other.
 */
final class Connectivity {
  private final World world;
  private final SimulatedGroup group;
  private final Map<SimulatedReplica, List<SimulatedReplica>> neighbors = new LinkedHashMap<>();
  private final List<HostReplica> hosts;
  private final Set<SimulatedReplica> readers = new HashSet<>();
  private final Set<SimulatedReplica> settledDevices = new HashSet<>();
  private final Set<MachineId> reinstatedDevices;
  private boolean allLinksWork = true;

  /** Includes the running owners among the hosts, and the running synced members. */
  Connectivity(SimulatedGroup group) {
    this.group = group;
    world = group.world;
    List<MachineId> owners = group.listOwners();
    hosts =
        world.hosts.stream()
            .filter(host -> host.isRunning() && owners.contains(host.getId()))
            .map(host -> host.getReplica(group))
            .toList();
    List<SimulatedReplica> replicas = new ArrayList<>(hosts);
    group.getDevices().stream().filter(DeviceReplica::isMember).forEach(replicas::add);
    reinstatedDevices = group.findReinstatedDevices(replicas);
    replicas.stream()
        .filter(replica -> replica instanceof DeviceReplica device && hasSufficientUpstream(device))
        .forEach(settledDevices::add);
    for (SimulatedReplica replica : replicas) {
      if (replica instanceof DeviceReplica device && device.getState() == JoinState.READ_ONLY) {
        readers.add(replica);
      }
      allLinksWork &= replicas.stream().allMatch(peer -> isLinked(replica, peer));
      neighbors.put(
          replica,
          replicas.stream()
              .filter(peer -> !peer.equals(replica) && isLinked(replica, peer))
              .filter(peer -> wouldDial(replica, peer) || wouldDial(peer, replica))
              .toList());
    }
  }

  Set<SimulatedReplica> getReplicas() {
    return neighbors.keySet();
  }

  List<SimulatedReplica> getNeighbors(SimulatedReplica replica) {
    return neighbors.getOrDefault(replica, List.of());
  }

  /** Returns the devices whose commits some replica may refuse. */
  Set<MachineId> findRestrictedAuthors() {
    Set<MachineId> restricted = new HashSet<>(group.findRestrictedDevices());
    restricted.removeAll(reinstatedDevices);
    return restricted;
  }

  boolean isFullyHealed() {
    return allLinksWork;
  }

  /** Returns the connected components with a device, without the {@code excluded} devices. */
  List<List<SimulatedReplica>> findComponents(Set<MachineId> excluded) {
    Predicate<SimulatedReplica> included = replica -> !excluded.contains(replica.getId());
    List<List<SimulatedReplica>> components = new ArrayList<>();
    for (SimulatedReplica start : neighbors.keySet()) {
      if (start instanceof DeviceReplica
          && included.test(start)
          && components.stream().noneMatch(component -> component.contains(start))) {
        components.add(List.copyOf(findPathDelays(start, included).keySet()));
      }
    }
    return components;
  }

  /**
   * Returns the writes that {@code receiver} must get from its {@code component}, each with the
   * delay of the fastest path from a replica that holds it. Those of a {@code restricted} author
   * travel only through hosts and writers, because a reader cannot attest them.
   */
  Map<Integer, Long> findExpectedWrites(
      SimulatedReplica receiver,
      List<SimulatedReplica> component,
      Map<SimulatedReplica, BitSet> deliverableWrites,
      Set<MachineId> restricted) {
    Map<SimulatedReplica, Long> anyPaths = findPathDelays(receiver, component::contains);
    Map<SimulatedReplica, Long> attestingPaths =
        restricted.isEmpty()
            ? anyPaths
            : findPathDelays(
                receiver,
                peer ->
                    component.contains(peer)
                        && !readers.contains(peer)
                        && !restricted.contains(peer.getId()));
    BitSet restrictedWrites = group.ledger.findWritesBy(restricted);
    Map<Integer, Long> expected = new TreeMap<>();
    for (SimulatedReplica source : component) {
      for (int number : requireNonNull(deliverableWrites.get(source)).stream().toArray()) {
        Long delayMillis = (restrictedWrites.get(number) ? attestingPaths : anyPaths).get(source);
        if (delayMillis != null) {
          expected.merge(number, delayMillis, Math::min);
        }
      }
    }
    return expected;
  }

  /**
   * Returns the devices that a neighbor has to refuse, because the records of both remove them. A
   * record elsewhere may void that removal later.
   */
  Set<MachineId> findRefusedDevices() {
    Set<MachineId> refused = new HashSet<>();
    Set<MachineId> restricted = group.findRestrictedDevices();
    for (SimulatedReplica replica : getReplicas()) {
      if (restricted.contains(replica.getId())
          && getNeighbors(replica).stream()
              .anyMatch(
                  peer ->
                      group.readMembership(List.of(replica, peer)).isRemoved(replica.getId()))) {
        refused.add(replica.getId());
      }
    }
    return refused;
  }

  Map<SimulatedReplica, BitSet> readDeliverableWrites() {
    Map<SimulatedReplica, BitSet> writes = new HashMap<>();
    Set<MachineId> restricted = findRestrictedAuthors();
    LostRecords lostRecords = new LostRecords(this);
    getReplicas()
        .forEach(
            replica -> writes.put(replica, lostRecords.findDeliverableWrites(replica, restricted)));
    return writes;
  }

  /** Returns false for a clone too: a peer that has reached its key cannot know of another copy. */
  boolean isReachableAt(SimulatedMachine machine, @Nullable Endpoint endpoint) {
    return endpoint != null
        && endpoint.id().equals(machine.getId())
        && !Collections.disjoint(endpoint.addresses(), machine.transport.getLocalAddresses())
        && world.devices.stream()
            .noneMatch(
                other ->
                    !other.equals(machine)
                        && other.isRunning()
                        && other.getId().equals(machine.getId()));
  }

  boolean wouldDial(SimulatedReplica dialer, SimulatedReplica target) {
    if (dialer instanceof HostReplica replica) {
      return target instanceof HostReplica
          && replica.host.getHostList().selectHostIds(group.getId()).contains(target.getId());
    }
    if (target instanceof HostReplica) {
      return dialer.getMembership().isHost(target.getId());
    }
    return knowsAddress(dialer, target)
        && (knowsAddress(target, dialer) || !settledDevices.contains(dialer));
  }

  /**
   * A device need not dial members if its upstream reaches all other hosts. That is its best-ranked
   * reachable host, or the host on which it has already settled.
   */
  private boolean hasSufficientUpstream(DeviceReplica device) {
    List<Endpoint> knownHosts = device.getMembership().getHosts();
    List<HostReplica> runningHosts =
        knownHosts.stream()
            .flatMap(
                known ->
                    world.hosts.stream()
                        .filter(host -> host.isRunning() && host.getId().equals(known.id())))
            .map(host -> host.getReplica(group))
            .toList();
    List<ConnectedPeer> peers = device.getReplica().listPeers();
    MachineId onlyPeer = peers.size() == 1 ? peers.get(0).id() : null;
    return runningHosts.size() == knownHosts.size()
        && runningHosts.stream()
            .filter(host -> isLinked(device, host))
            .filter(
                host ->
                    host.getId().equals(onlyPeer)
                        || runningHosts.stream()
                            .takeWhile(better -> !better.equals(host))
                            .noneMatch(better -> isLinked(device, better)))
            .anyMatch(upstream -> runningHosts.stream().allMatch(host -> isLinked(upstream, host)));
  }

  /** Returns the delay of the fastest path to each replica that {@code start} reaches. */
  private Map<SimulatedReplica, Long> findPathDelays(
      SimulatedReplica start, Predicate<SimulatedReplica> passable) {
    Map<SimulatedReplica, Long> delays = new LinkedHashMap<>(Map.of(start, 0L));
    Queue<SimulatedReplica> pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      SimulatedReplica next = pending.remove();
      for (SimulatedReplica peer : getNeighbors(next)) {
        long delayMillis = requireNonNull(delays.get(next)) + getHopMillis(peer, next);
        if (delayMillis < delays.getOrDefault(peer, Long.MAX_VALUE) && passable.test(peer)) {
          delays.put(peer, delayMillis);
          pending.add(peer);
        }
      }
    }
    return delays;
  }

  /** Two devices that need only their hosts have no session, and sync through up to two hosts. */
  private long getHopMillis(SimulatedReplica sender, SimulatedReplica receiver) {
    return settledDevices.contains(sender) && settledDevices.contains(receiver)
        ? 3L * world.scenario.maxDelayMillis()
        : world.getLink(sender.machine, receiver.machine).getDelayMillis();
  }

  private boolean isLinked(SimulatedReplica first, SimulatedReplica second) {
    return !world.getLink(first.machine, second.machine).isCut()
        && !world.getLink(second.machine, first.machine).isCut();
  }

  private boolean knowsAddress(SimulatedReplica first, SimulatedReplica second) {
    return isReachableAt(second.machine, first.getMembership().getDevice(second.getId()));
  }
}
