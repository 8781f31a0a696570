package app.dunhollow.db.server.fleet;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.ThreadPoolScheduler;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.transport.SocketTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The operator's directory of {@link FleetFiles}. */
public record FleetDirectory(Path path) {
  private static final long FIRST_LIST_VERSION = 1;

  public Path getOperatorKeyFile() {
    return path.resolve("operator.key");
  }

  public Path getHostListFile() {
    return path.resolve("fleet.json");
  }

  public Path getCredentialFile() {
    return path.resolve("client.json");
  }

  public Path getHostKeyFile(String stableId) {
    return path.resolve(stableId + ".key");
  }

  /** Runs {@code action} with the operator's key on a network that is open until it returns. */
  <T> T callAsOperator(@Nullable String proxyUri, Function<Machine, T> action) {
    Identity operator = FleetFiles.readKey(getOperatorKeyFile());
    SocketTransport.Builder builder = SocketTransport.builder(operator);
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(1);
        SocketTransport transport = (proxyUri == null ? builder : builder.proxy(proxyUri)).open()) {
      return action.apply(
          new Machine(operator, Environment.forProduction(scheduler), transport.getNetwork()));
    }
  }

  /** Returns the present hosts, followed by the former ones, latest first. */
  public List<FleetHost> listKnownHosts() {
    HostList current = FleetFiles.readHostList(getHostListFile());
    List<FleetHost> hosts = new ArrayList<>(current.getHosts());
    listArchivedLists().forEach(list -> hosts.addAll(list.getHosts()));
    // A host whose zone has changed is still one machine.
    Set<Endpoint> endpoints = new HashSet<>();
    return hosts.stream().filter(host -> endpoints.add(host.endpoint())).toList();
  }

  /** Returns whether {@code host} was the only host of a list, and has not been seen drained. */
  boolean mayHoldOnlyCopies(FleetHost host) {
    return !Files.exists(getDrainedFile(host))
        && listArchivedLists().stream().anyMatch(list -> list.getHosts().equals(List.of(host)));
  }

  void recordDrained(FleetHost host) {
    try {
      PrivateFiles.writeAtomically(getDrainedFile(host), new byte[0]);
    } catch (IOException e) {
      throw StorageException.forFailure("Cannot write " + getDrainedFile(host) + ": " + e, e);
    }
  }

  /** Exists once a former sole host has handed over its groups. */
  public Path getDrainedFile(FleetHost host) {
    return path.resolve("history").resolve("drained-" + host.endpoint().id());
  }

  /**
   * Latest first. In a restored directory with a host's newer list, only the credential has the
   * list of the backup, and the versions between them are missing.
   */
  private List<HostList> listArchivedLists() {
    List<HostList> lists = new ArrayList<>();
    HostList credentialList =
        Files.exists(getCredentialFile())
            ? FleetFiles.readCredential(getCredentialFile()).getHostList()
            : null;
    for (long version = FleetFiles.readHostList(getHostListFile()).getVersion() - 1;
        version >= FIRST_LIST_VERSION;
        version--) {
      if (Files.exists(getArchivedListFile(version))) {
        lists.add(FleetFiles.readHostList(getArchivedListFile(version)));
      } else if (credentialList != null && credentialList.getVersion() == version) {
        lists.add(credentialList);
      }
    }
    return lists;
  }

  void archiveList(HostList list) throws IOException {
    PrivateFiles.createDirectories(path.resolve("history"));
    FleetFiles.writeHostList(getArchivedListFile(list.getVersion()), list);
  }

  Path getArchivedListFile(long version) {
    return path.resolve("history").resolve("fleet-v" + version + ".json");
  }

  /** Creates a fleet without zones. */
  public HostList createFleet(
      List<Address> hostAddresses, List<Address> relays, long quotaBytes, Random random)
      throws IOException {
    return createFleet(hostAddresses, List.of(), relays, quotaBytes, random);
  }

  /**
   * Writes the files of a new fleet, whose hosts have the stable ids {@code host-0}, {@code host-1}
   * and so on. Throws {@link InvalidRequestException}, and writes nothing, if one of them exists.
   *
   * @param zones the zone of each host, or an empty list
   * @param quotaBytes how much each host stores at most for one group
   */
  public HostList createFleet(
      List<Address> hostAddresses,
      List<String> zones,
      List<Address> relays,
      long quotaBytes,
      Random random)
      throws IOException {
    checkAddresses(hostAddresses, relays);
    if (!zones.isEmpty() && (zones.size() != hostAddresses.size() || zones.contains(""))) {
      throw new InvalidRequestException(
          "Zones are "
              + zones
              + ", expected a name for each of the "
              + hostAddresses.size()
              + " hosts");
    }
    if (quotaBytes < 1) {
      throw new InvalidRequestException(
          "Group quota is " + quotaBytes + " bytes, expected at least 1");
    }
    Identity operator = Identity.generate(random);
    Map<Path, Identity> keysByFile = new LinkedHashMap<>();
    keysByFile.put(getOperatorKeyFile(), operator);
    List<FleetHost> hosts = new ArrayList<>();
    for (Address address : hostAddresses) {
      String stableId = "host-" + hosts.size();
      Identity key = Identity.generate(random);
      keysByFile.put(getHostKeyFile(stableId), key);
      String zone = zones.isEmpty() ? "" : zones.get(hosts.size());
      hosts.add(new FleetHost(stableId, new Endpoint(key.getId(), List.of(address)), zone));
    }
    HostList hostList = signList(operator, FIRST_LIST_VERSION, hosts, relays);
    keysByFile.keySet().forEach(FleetDirectory::checkAbsent);
    checkAbsent(getHostListFile());
    checkAbsent(getCredentialFile());

    PrivateFiles.createDirectories(path);
    for (Map.Entry<Path, Identity> entry : keysByFile.entrySet()) {
      FleetFiles.writeKey(entry.getKey(), entry.getValue());
    }
    FleetFiles.writeCredential(
        getCredentialFile(), FleetCredential.create(operator, hostList, quotaBytes, random));
    FleetFiles.writeHostList(getHostListFile(), hostList);
    return hostList;
  }

  static HostList signList(
      Identity operator, long version, List<FleetHost> hosts, List<Address> relays) {
    try {
      return HostList.create(operator, version, hosts, relays);
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException(String.valueOf(e.getMessage()), e);
    }
  }

  static void checkAddresses(List<Address> hostAddresses, List<Address> relays) {
    List<Address> addresses = new ArrayList<>(hostAddresses);
    addresses.addAll(relays);
    Set<Address> distinctAddresses = new HashSet<>();
    for (Address address : addresses) {
      if (address.isRelayed() || address.getServerUri().getPort() == 0) {
        throw new InvalidRequestException(
            "Address " + address + " is not a direct address with a fixed port");
      }
      if (!distinctAddresses.add(address)) {
        throw new InvalidRequestException("Address " + address + " is listed twice");
      }
    }
  }

  private static void checkAbsent(Path file) {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new InvalidRequestException("Cannot create a fleet, because " + file + " exists");
    }
  }
}
