package app.dunhollow.db.server.fleet;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Signs the next version of a fleet's host list. Each method throws {@link
 * InvalidRequestException}, and writes nothing, if the change is invalid.
 */
public final class FleetEditor {
  private final FleetDirectory directory;
  private final Identity operator;
  private final HostList current;
  private final List<FleetHost> hosts;

  /** Reads the files of {@code directory}. An editor makes one change. */
  public FleetEditor(FleetDirectory directory) {
    this.directory = directory;
    operator = FleetFiles.readKey(directory.getOperatorKeyFile());
    current = FleetFiles.readHostList(directory.getHostListFile());
    hosts = new ArrayList<>(current.getHosts());
    if (!operator.getId().equals(current.getOperator())) {
      throw new InvalidRequestException(
          directory.getHostListFile() + " is not signed by " + directory.getOperatorKeyFile());
    }
  }

  /**
   * Adds a host under a stable id that no list or key file has, and returns its key file.
   *
   * @param zone empty if, and only if, the fleet has no zones
   */
  public Path addHost(Address address, String zone, Random random) throws IOException {
    if (zone.isEmpty() == current.hasZones()) {
      throw new InvalidRequestException(
          current.hasZones()
              ? "The fleet has zones, so the host needs --zone"
              : "The fleet has no zones; name those of its hosts with `fleet set-zones` first");
    }
    Set<String> usedIds = new HashSet<>();
    directory.listKnownHosts().forEach(host -> usedIds.add(host.stableId()));
    // A restored directory can lack the lists that named a former host, and still have its key.
    int number = usedIds.size();
    String stableId;
    do {
      stableId = "host-" + number++;
    } while (usedIds.contains(stableId) || Files.exists(directory.getHostKeyFile(stableId)));
    return addMachine(stableId, address, zone, directory.getHostKeyFile(stableId), random);
  }

  /** Gives the groups of {@code stableId} to a new machine, and returns its key file. */
  public Path replaceHost(String stableId, Address address, Random random) throws IOException {
    String zone = hosts.remove(findHost(stableId)).zone();
    Path keyFile = directory.getHostKeyFile(stableId + ".v" + (current.getVersion() + 1));
    return addMachine(stableId, address, zone, keyFile, random);
  }

  /** Spreads the groups of {@code stableId} over the other hosts. */
  public void drainHost(String stableId) throws IOException {
    hosts.remove(findHost(stableId));
    if (hosts.size() < HostList.HOSTS_PER_GROUP) {
      throw new InvalidRequestException(
          "Draining "
              + stableId
              + " would leave "
              + hosts.size()
              + " hosts, expected at least "
              + HostList.HOSTS_PER_GROUP
              + "; add a host first, or use `fleet replace`");
    }
    writeList(signList(), readCredential());
  }

  /**
   * Sets the zones of the hosts with the stable ids in {@code zones}. The first call names all
   * hosts.
   *
   * @param status the fleet's present state, because every running host must know zones
   */
  public void setZones(Map<String, String> zones, FleetStatus status) throws IOException {
    zones.forEach(
        (stableId, zone) -> {
          int index = findHost(stableId);
          if (zone.isEmpty()) {
            throw new InvalidRequestException("The zone of " + stableId + " is empty");
          }
          hosts.set(index, new FleetHost(stableId, hosts.get(index).endpoint(), zone));
        });
    HostList next = signList();
    List<String> outdatedHosts =
        current.hasZones() ? List.of() : status.listHostsWithout(Feature.ZONES);
    if (!outdatedHosts.isEmpty()) {
      throw new InvalidRequestException(
          "Hosts "
              + outdatedHosts
              + " are unreachable, or of a release that knows no zones; start or upgrade them first");
    }
    writeList(next, readCredential());
  }

  private int findHost(String stableId) {
    List<String> stableIds = hosts.stream().map(FleetHost::stableId).toList();
    if (!stableIds.contains(stableId)) {
      throw new InvalidRequestException(
          "Unknown host " + stableId + ", expected one of " + stableIds);
    }
    return stableIds.indexOf(stableId);
  }

  private Path addMachine(
      String stableId, Address address, String zone, Path keyFile, Random random)
      throws IOException {
    List<Address> addresses = new ArrayList<>(List.of(address));
    hosts.forEach(host -> addresses.addAll(host.endpoint().addresses()));
    FleetDirectory.checkAddresses(addresses, current.getRelays());
    FleetCredential credential = readCredential();
    // The file exists if an earlier replacement was interrupted.
    Identity key = Files.exists(keyFile) ? FleetFiles.readKey(keyFile) : Identity.generate(random);
    hosts.add(new FleetHost(stableId, new Endpoint(key.getId(), List.of(address)), zone));
    HostList next = signList();
    FleetFiles.writeKey(keyFile, key);
    writeList(next, credential);
    return keyFile;
  }

  private FleetCredential readCredential() {
    return FleetFiles.readCredential(directory.getCredentialFile());
  }

  private HostList signList() {
    return FleetDirectory.signList(operator, current.getVersion() + 1, hosts, current.getRelays());
  }

  private void writeList(HostList next, FleetCredential credential) throws IOException {
    directory.archiveList(credential.getHostList());
    directory.archiveList(current);
    FleetFiles.writeHostList(directory.getHostListFile(), next);
    FleetFiles.writeCredential(directory.getCredentialFile(), credential.withHostList(next));
  }
}
