package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.JoinState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which machines can sync with each other at one moment. Two are adjacent if both directions of
 * their link work and one of them would dial an address that leads to the other.
 */
final class Connectivity {
  private final World world;
  private final Map<SimulatedMachine, List<SimulatedMachine>> neighbors = new LinkedHashMap<>();
  private final Set<SimulatedMachine> vouchers = new HashSet<>();
  private boolean allLinksWork = true;

  /** Includes the running hosts and the running synced members. */
  Connectivity(World world) {
    this.world = world;
    List<SimulatedMachine> machines = new ArrayList<>();
    world.hosts.stream().filter(SimulatedHost::isRunning).forEach(machines::add);
    world.devices.stream().filter(SimulatedDevice::isMember).forEach(machines::add);
    for (SimulatedMachine machine : machines) {
      if (!(machine instanceof SimulatedDevice device) || device.getState() == JoinState.WRITABLE) {
        vouchers.add(machine);
      }
      allLinksWork &= machines.stream().allMatch(peer -> isLinked(machine, peer));
      neighbors.put(
          machine,
          machines.stream()
              .filter(peer -> isLinked(machine, peer))
              .filter(peer -> wouldDial(machine, peer) || wouldDial(peer, machine))
              .toList());
    }
  }

  Set<SimulatedMachine> getMachines() {
    return neighbors.keySet();
  }

  boolean isFullyHealed() {
    return allLinksWork;
  }

  /** Returns the connected components with a device, without the {@code excluded} devices. */
  List<List<SimulatedMachine>> findComponents(Set<MachineId> excluded) {
    Predicate<SimulatedMachine> included = machine -> !excluded.contains(machine.getId());
    List<List<SimulatedMachine>> components = new ArrayList<>();
    for (SimulatedMachine start : neighbors.keySet()) {
      if (start instanceof SimulatedDevice
          && included.test(start)
          && components.stream().noneMatch(component -> component.contains(start))) {
        components.add(List.copyOf(findReachable(start, included)));
      }
    }
    return components;
  }

  /**
   * Returns the writes that {@code machine} must receive from its {@code component}. Those of a
   * former writer travel only through hosts and writers, because a reader cannot vouch for them.
   */
  BitSet findExpectedWrites(
      SimulatedMachine machine,
      List<SimulatedMachine> component,
      Map<SimulatedMachine, BitSet> deliverableWrites,
      Set<MachineId> restricted) {
    BitSet expected = new BitSet();
    component.forEach(source -> expected.or(deliverableWrites.get(source)));
    if (!restricted.isEmpty()) {
      expected.andNot(world.ledger.findWritesBy(restricted));
      findReachable(machine, peer -> vouchers.contains(peer) && component.contains(peer))
          .forEach(source -> expected.or(deliverableWrites.get(source)));
    }
    return expected;
  }

  Map<SimulatedMachine, BitSet> readDeliverableWrites() {
    Map<SimulatedMachine, BitSet> writes = new HashMap<>();
    getMachines().forEach(machine -> writes.put(machine, machine.getDeliverableWrites()));
    return writes;
  }

  /** Returns false for a clone too, because a dial to its key may reach the other copy. */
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

  private Set<SimulatedMachine> findReachable(
      SimulatedMachine start, Predicate<SimulatedMachine> passable) {
    Set<SimulatedMachine> reached = new LinkedHashSet<>();
    Queue<SimulatedMachine> pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      SimulatedMachine next = pending.remove();
      if (reached.add(next)) {
        requireNonNull(neighbors.get(next)).stream().filter(passable).forEach(pending::add);
      }
    }
    return reached;
  }

  private boolean isLinked(SimulatedMachine first, SimulatedMachine second) {
    return !world.getLink(first, second).isCut() && !world.getLink(second, first).isCut();
  }

  boolean wouldDial(SimulatedMachine dialer, SimulatedMachine target) {
    if (target instanceof SimulatedHost || dialer instanceof SimulatedHost) {
      return target instanceof SimulatedHost;
    }
    // A device that reaches a host need not dial members; they dial it.
    return knowsAddress(dialer, target)
        && (knowsAddress(target, dialer)
            || world.hosts.stream().noneMatch(host -> host.isRunning() && isLinked(dialer, host)));
  }

  private boolean knowsAddress(SimulatedMachine first, SimulatedMachine second) {
    return isReachableAt(second, first.getMembership().getDevice(second.getId()));
  }
}
