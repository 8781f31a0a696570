package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.Device;
import app.dunhollow.db.DeviceBuilder;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.server.fleet.FleetFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three host processes per test class, and named devices in this JVM. */
@Timeout(240)
abstract class AccountFleet {
  static final Duration TIMEOUT = TestClusters.TIMEOUT;
  static final List<String> SCHEMA = List.of("CREATE TABLE notes (body TEXT PRIMARY KEY NOT NULL)");

  @TempDir static Path clusterDirectory;
  static LocalCluster cluster;
  static LocalCluster.Fleet fleet;

  @TempDir Path directory;
  private final List<Device> devices = new ArrayList<>();

  @BeforeAll
  static void startFleet() throws IOException {
    cluster = TestClusters.createCluster(clusterDirectory);
    fleet = cluster.initFleet(3, List.of());
    cluster.startHosts(fleet, index -> List.of());
  }

  @AfterAll
  static void stopFleet() {
    cluster.close();
  }

  @AfterEach
  void closeDevices() {
    devices.forEach(Device::close);
  }

  Device openDevice(String name) {
    return openDevice(
        name,
        builder ->
            builder.fleetCredential(
                FleetFiles.readCredential(Path.of(fleet.getClientFile())).encode()));
  }

  Device openDevice(String name, UnaryOperator<DeviceBuilder> configure) {
    Device device = configure.apply(Device.builder(directory.resolve(name))).open();
    devices.add(device);
    return device;
  }

  Device restoreDevice(String name, String accountKey) {
    Device device = openDevice(name, builder -> builder);
    device.getAccount().restore(accountKey);
    awaitSynced(device);
    return device;
  }

  Device linkDevice(String name, Device present) {
    Device device = openDevice(name);
    device.getAccount().link(present.getAccount().createLinkCode());
    awaitSynced(device);
    return device;
  }

  static AccountStatus awaitSynced(Device device) {
    AccountStatus status = device.getAccount().awaitSynced(TIMEOUT);
    assertThat(status.synced())
        .as(() -> status + " " + device.getGroups().stream().map(Group::getStatus).toList())
        .isTrue();
    return status;
  }

  static Group joinGroup(Device device, Group inviter, Role role) {
    Group group =
        device.joinGroup(inviter.createInvitation(InvitationOptions.DEFAULT.withRole(role)).text());
    assertThat(group.awaitWritable(TIMEOUT).state())
        .isIn(GroupState.WRITABLE, GroupState.READ_ONLY);
    inviter.awaitCaughtUp(TIMEOUT);
    return group;
  }

  static void writeNote(Group group, String body) {
    group.execute("INSERT INTO notes VALUES (?)", body);
    assertThat(group.awaitReplicated(TIMEOUT).replicated()).isTrue();
  }

  static List<String> readNotes(Group group) {
    group.awaitCaughtUp(TIMEOUT);
    return group.query("SELECT body FROM notes ORDER BY 1").rows().stream()
        .map(row -> row.getString("body"))
        .toList();
  }

  static List<String> listDeviceIds(Group group) {
    group.awaitCaughtUp(TIMEOUT);
    return group.getMembers().stream().flatMap(member -> member.deviceIds().stream()).toList();
  }

  static List<String> listGroupIds(Device device) {
    return device.getGroups().stream().map(Group::getId).toList();
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left").isPositive();
      Thread.sleep(20);
    }
  }
}
