package app.dunhollow.db.rig.simulator;

import java.util.List;

/** Injects and heals the faults of links and of the relay. */
final class NetworkFaults {
  private static final int MAX_BYTES_BEFORE_STALL = 50_000;

  private final World world;
  private final Choices choices;

  NetworkFaults(World world) {
    this.world = world;
    this.choices = world.choices;
  }

  void partitionMachines() {
    cutOffMachines(
        world.getMachines().stream().filter(machine -> choices.drawPercent(50)).toList());
  }

  void cutOffMachines(List<SimulatedMachine> side) {
    world.trace.logEvent("partition around " + side);
    for (SimulatedMachine other : world.getMachines()) {
      if (!side.contains(other)) {
        side.forEach(machine -> world.network.cutLinks(machine.transport, other.transport));
      }
    }
  }

  void cutOneWay(SimulatedMachine machine) {
    boolean outgoing = choices.drawPercent(50);
    for (SimulatedMachine peer : pickPeers(machine)) {
      cutLink(outgoing ? machine : peer, outgoing ? peer : machine);
    }
  }

  void stallIncomingLinks(SimulatedMachine machine) {
    int limitBytes = choices.drawLogUniform(MAX_BYTES_BEFORE_STALL);
    world.trace.logEvent("links to " + machine + " stall after " + limitBytes + " bytes");
    world.getMachines().forEach(peer -> world.getLink(peer, machine).stallAfterBytes(limitBytes));
  }

  void resetConnections(SimulatedMachine machine) {
    List<SimulatedMachine> peers = pickPeers(machine);
    world.trace.logEvent("reset between " + machine + " and " + peers);
    peers.forEach(peer -> world.network.resetConnections(machine.transport, peer.transport));
  }

  void stopRelay() {
    world.trace.logEvent("relay stops");
    world.network.setRelayRunning(World.RELAY, false);
  }

  void healNetwork() {
    world.trace.logEvent("network heals");
    world.network.healAllLinks();
    world.network.setRelayRunning(World.RELAY, true);
  }

  /** Cuts links independently of each other, so that reachability is not transitive. */
  void cutRandomLinks() {
    int cutPercent = choices.drawInt(10, 40);
    for (SimulatedMachine sender : world.getMachines()) {
      for (SimulatedMachine receiver : world.getMachines()) {
        if (!sender.equals(receiver) && choices.drawPercent(cutPercent)) {
          cutLink(sender, receiver);
        }
      }
    }
  }

  private void cutLink(SimulatedMachine sender, SimulatedMachine receiver) {
    world.trace.logEvent("cut from " + sender + " to " + receiver);
    world.getLink(sender, receiver).cut();
  }

  private List<SimulatedMachine> pickPeers(SimulatedMachine machine) {
    return world.getMachines().stream()
        .filter(peer -> !peer.equals(machine) && choices.drawPercent(70))
        .toList();
  }
}
