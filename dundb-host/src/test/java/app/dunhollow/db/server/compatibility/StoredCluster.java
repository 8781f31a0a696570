package app.dunhollow.db.server.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.ResourceStack;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.FleetFiles;
import app.dunhollow.db.server.host.Host;
import app.dunhollow.db.server.host.HostOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Runs one host and its devices from the subdirectories of {@code root}. Stored data names a fixed
 * host address, so the devices use a proxy that leads to the host's present ephemeral port.
 */
final class StoredCluster implements AutoCloseable {
  static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/stored-data");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ResourceStack resources = new ResourceStack();
  private final Path root;
  private final RedirectingProxy proxy;
  private volatile Host host;

  StoredCluster(Path root) throws IOException {
    this.root = root;
    proxy =
        resources.addResource(
            new RedirectingProxy(
                () -> {
                  Host target = host;
                  return target == null ? 0 : target.getListenAddress().getServerUri().getPort();
                }));
  }

  static List<Object> queryColumn(Group group, String sql) {
    return group.query(sql).rows().stream().map(row -> row.getValue(0)).toList();
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds until the timeout")
          .isPositive();
      Thread.sleep(10);
    }
  }

  static Group waitUntilWritable(Group group) {
    assertThat(group.awaitWritable(TIMEOUT).state()).isEqualTo(GroupState.WRITABLE);
    return group;
  }

  static void waitUntilReplicated(Group group) {
    assertThat(group.awaitReplicated(TIMEOUT).replicated()).isTrue();
  }

  FleetDirectory getFleet() {
    return new FleetDirectory(root.resolve("fleet"));
  }

  void createFleet() throws IOException {
    getFleet()
        .createFleet(
            List.of(Address.parse("host.invalid:7401")),
            List.of(),
            FleetCredential.DEFAULT_QUOTA_BYTES,
            new SecureRandom());
  }

  /** Returns the file with the text of an open invitation. */
  Path getInvitationFile() {
    return root.resolve("invitation.txt");
  }

  RedirectingProxy getProxy() {
    return proxy;
  }

  void startHost(String directoryName) {
    HostOptions options =
        new HostOptions(
            FleetFiles.readKey(getFleet().getHostKeyFile("host-0")),
            FleetFiles.readHostList(getFleet().getHostListFile()),
            root.resolve(directoryName),
            Address.parse("127.0.0.1:0"),
            null);
    host = resources.addResource(new Host(options));
  }

  void stopHost() {
    Host stopping = host;
    host = null;
    stopping.close();
  }

  Device openDevice(String directoryName) {
    return resources.addResource(
        Device.builder(root.resolve(directoryName))
            .proxy("http://127.0.0.1:" + proxy.getPort())
            .fleetCredential(FleetFiles.readCredential(getFleet().getCredentialFile()).encode())
            .open());
  }

  /** Opens a device, and returns its only group. */
  Group openGroup(String directoryName) {
    Device device = openDevice(directoryName);
    // Throws the reason for which a group cannot be opened.
    device.getUnreadableGroupIds().forEach(device::getGroup);
    assertThat(device.getGroups()).hasSize(1);
    return device.getGroups().get(0);
  }

  @Override
  public void close() {
    resources.close();
  }
}
