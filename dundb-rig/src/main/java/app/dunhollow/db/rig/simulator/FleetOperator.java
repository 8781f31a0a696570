package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Creates the fleet, and adds, drains and replaces its hosts without waiting for earlier changes.
 */
final class FleetOperator {
  private static final int MAX_CHANGE_COUNT = 3;

  /** The source of the credential, and then of the first founding record. */
  final Random random;

  private final World world;
  private final List<FleetHost> listedHosts = new ArrayList<>();
  private final Identity operator;
  private final FleetCredential firstCredential;

  /** The number of changes from which on the list has zones. */
  private final int zonedChangeCount;

  private int changeCount;
  private boolean hasDestroyedHost;

  /** Adds the hosts of the scenario, which are not yet running, to {@code world}. */
  FleetOperator(World world) {
    this.world = world;
    for (int index = 0; index < world.scenario.hostCount(); index++) {
      createHost("host" + index, "host" + index, world.choices);
    }
    random = world.choices.createRandom();
    operator = world.generateIdentity();
    Choices zoneChoices = world.features.get(Feature.ZONES);
    zonedChangeCount = zoneChoices == null ? Integer.MAX_VALUE : zoneChoices.drawInt(0, 2);
    HostList hostList = signHostList();
    world.hosts.forEach(host -> host.configureHostList(hostList));
    // A founder of the previous release reads only the list without zones.
    HostList foundersList =
        zoneChoices != null && zoneChoices.drawPercent(50)
            ? HostList.fromTrustedDocument(hostList.toDocument())
            : hostList;
    firstCredential =
        FleetCredential.create(operator, foundersList, FleetCredential.DEFAULT_QUOTA_BYTES, random);
  }

  /** Returns the credential with the first host list, as an app that was never updated has it. */
  FleetCredential getCredential() {
    return firstCredential;
  }

  void changeFleet(Choices choices) {
    if (changeCount == MAX_CHANGE_COUNT) {
      return;
    }
    changeCount++;
    String name = "host" + (world.scenario.hostCount() + changeCount - 1);
    FleetHost leaving = choices.pickOne(listedHosts);
    if (listedHosts.size() > HostList.HOSTS_PER_GROUP && choices.drawPercent(70)) {
      logChange("drains " + findHost(leaving), RareState.HOST_DRAINED);
      listedHosts.remove(leaving);
      publishHostList(findHost(choices.pickOne(listedHosts)));
    } else if (choices.drawPercent(50)) {
      logChange("adds " + name, RareState.HOST_ADDED);
      publishHostList(createHost(name, name, choices));
    } else {
      logChange("replaces " + findHost(leaving) + " by " + name, RareState.HOST_REPLACED);
      // A device finds its group only while one of the hosts that it knows is running.
      if (world.scenario.hostCount() > 1 && !hasDestroyedHost && choices.drawPercent(50)) {
        destroyHost(findHost(leaving));
      }
      listedHosts.remove(leaving);
      publishHostList(createHost(name, leaving.stableId(), choices));
    }
  }

  private void destroyHost(SimulatedHost host) {
    hasDestroyedHost = true;
    host.eraseDisk();
    world.hosts.remove(host);
    world.recordDiskLoss(host, RareState.HOST_ERASED);
  }

  /**
   * The listed hosts learn of the list from {@code first}; the operator tells the unlisted ones.
   */
  private void publishHostList(SimulatedHost first) {
    HostList hostList = signHostList();
    for (SimulatedHost host : world.hosts) {
      if (host.equals(first) || hostList.findHost(host.getId()) == null) {
        host.crash();
        host.configureHostList(hostList);
        host.recover();
      }
    }
  }

  private SimulatedHost createHost(String name, String stableId, Choices choices) {
    SimulatedHost host =
        new SimulatedHost(world, name, Identity.generate(choices.createRandom()), choices);
    world.hosts.add(host);
    listedHosts.add(new FleetHost(stableId, host.transport.getEndpoint()));
    return host;
  }

  private HostList signHostList() {
    boolean zoned =
        changeCount >= zonedChangeCount && listedHosts.size() >= HostList.HOSTS_PER_GROUP;
    List<FleetHost> hosts = new ArrayList<>();
    for (FleetHost host : listedHosts) {
      String zone = zoned ? "zone" + hosts.size() % HostList.HOSTS_PER_GROUP : "";
      hosts.add(new FleetHost(host.stableId(), host.endpoint(), zone));
    }
    HostList hostList = HostList.create(operator, changeCount + 1L, hosts, List.of());
    world.hostList = hostList;
    return hostList;
  }

  private SimulatedHost findHost(FleetHost listed) {
    return world.hosts.stream()
        .filter(host -> host.getId().equals(listed.endpoint().id()))
        .findFirst()
        .orElseThrow();
  }

  private void logChange(String description, RareState state) {
    world.trace.logEvent("the operator " + description);
    world.trace.countState(state);
  }
}
