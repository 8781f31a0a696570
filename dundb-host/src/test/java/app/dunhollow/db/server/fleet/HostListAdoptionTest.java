package app.dunhollow.db.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.host.Host;
import app.dunhollow.db.server.host.HostOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fleet is settled only if every running host has adopted the operator's list. */
class HostListAdoptionTest {
  private static final Address EPHEMERAL_ADDRESS = Address.parse("127.0.0.1:0");

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final Identity operator = Identity.generate(random);
  private final Identity key = Identity.generate(random);

  @Test
  void hostThatAdoptsTheListIsSettled() throws IOException {
    try (Host host = startHost(key, 1, "host")) {
      assertThat(publishSecondList(host, key, host).isSettled()).isTrue();
    }
  }

  @Test
  void hostWithAnotherListOfTheSameVersionIsNotSettled() throws IOException {
    try (Host host = startHost(key, 2, "host")) {
      FleetStatus status = publishSecondList(host, key, host);
      assertThat(status.isSettled()).isFalse();
      assertThat(status.findConflictingList().getVersion()).isEqualTo(2);
    }
  }

  @Test
  void replacedHostThatCannotStoreTheListIsNotSettled() throws IOException {
    Identity successorKey = Identity.generate(random);
    try (Host host = startHost(key, 1, "host");
        Host successor = startHost(successorKey, 1, "successor")) {
      // No file can replace a directory, so the write fails as on a full disk.
      Path listFile = directory.resolve("host/fleet.json");
      Files.delete(listFile);
      Files.createDirectories(listFile.resolve("child"));

      assertThat(publishSecondList(host, successorKey, successor).isSettled()).isFalse();
    }
  }

  /** Lists {@code first} in version 1 and {@code second} in version 2, and queries both. */
  private FleetStatus publishSecondList(Host first, Identity secondKey, Host second)
      throws IOException {
    FleetDirectory fleet = new FleetDirectory(directory.resolve("fleet"));
    Files.createDirectories(fleet.getArchivedListFile(1).getParent());
    FleetFiles.writeKey(fleet.getOperatorKeyFile(), operator);
    FleetFiles.writeHostList(
        fleet.getArchivedListFile(1), createList(1, key, first.getListenAddress()));
    FleetFiles.writeHostList(
        fleet.getHostListFile(), createList(2, secondKey, second.getListenAddress()));
    return FleetStatus.publishAndQuery(fleet, null);
  }

  private HostList createList(long version, Identity hostKey, Address address) {
    FleetHost host = new FleetHost("host-0", new Endpoint(hostKey.getId(), List.of(address)));
    return HostList.create(operator, version, List.of(host), List.of());
  }

  private Host startHost(Identity hostKey, long listVersion, String directoryName) {
    HostList list = createList(listVersion, hostKey, EPHEMERAL_ADDRESS);
    return new Host(
        new HostOptions(hostKey, list, directory.resolve(directoryName), EPHEMERAL_ADDRESS, null));
  }

  @Test
  void restoredDirectoryWithTheListOfAHostIsSettled() throws IOException {
    try (Host host = startHost(key, 1, "host")) {
      FleetDirectory fleet = new FleetDirectory(directory);
      FleetFiles.writeKey(fleet.getOperatorKeyFile(), operator);
      FleetFiles.writeHostList(
          fleet.getHostListFile(), createList(3, key, host.getListenAddress()));
      assertThat(FleetStatus.publishAndQuery(fleet, null).isSettled()).isTrue();
    }
  }

  @Test
  void unreachableSoleHostIsRetiredOnlyAfterItWasSeenDrained() throws IOException {
    Identity successorKey = Identity.generate(random);
    FleetDirectory fleet = new FleetDirectory(directory.resolve("fleet"));
    try (Host successor = startHost(successorKey, 1, "successor")) {
      Host stopped = startHost(key, 1, "host");
      stopped.close();
      assertThat(publishSecondList(stopped, successorKey, successor).isSettled()).isFalse();

      try (Host host = startHost(key, 1, "host")) {
        assertThat(publishSecondList(host, successorKey, successor).isSettled()).isTrue();
      }
      assertThat(FleetStatus.publishAndQuery(fleet, null).isSettled()).isTrue();
    }
  }
}
