package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which machines can sync with each other at one moment. Two are adjacent if both directions of
 * their link work and one of them would dial an address that leads to the other.
 */
final class Connectivity {
  private final World world;
  private final Map<SimulatedMachine, List<SimulatedMachine>> neighbors = new LinkedHashMap<>();
  private boolean allLinksWork = true;

  /** Includes the running hosts and the running synced members. */
  Connectivity(World world) {
    this.world = world;
    List<SimulatedMachine> machines = new ArrayList<>();
    world.hosts.stream().filter(SimulatedHost::isRunning).forEach(machines::add);
    world.devices.stream().filter(SimulatedDevice::isMember).forEach(machines::add);
    for (SimulatedMachine machine : machines) {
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
    Set<SimulatedMachine> remaining = new LinkedHashSet<>(neighbors.keySet());
    remaining.removeIf(machine -> excluded.contains(machine.getId()));
    List<List<SimulatedMachine>> components = new ArrayList<>();
    for (SimulatedMachine start : neighbors.keySet()) {
      if (start instanceof SimulatedDevice && remaining.remove(start)) {
        List<SimulatedMachine> component = new ArrayList<>(List.of(start));
        for (int index = 0; index < component.size(); index++) {
          for (SimulatedMachine neighbor : requireNonNull(neighbors.get(component.get(index)))) {
            if (remaining.remove(neighbor)) {
              component.add(neighbor);
            }
          }
        }
        components.add(component);
      }
    }
    return components;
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
