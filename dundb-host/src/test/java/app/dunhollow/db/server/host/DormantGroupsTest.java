package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Cursor;
import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.Subscription;
import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.FleetFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device with more groups than it keeps open, and three hosts on real sockets. */
class DormantGroupsTest {
  private static final int OPEN_COUNT = 12;
  private static final int GROUP_COUNT = OPEN_COUNT + 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final List<String> SCHEMA =
      List.of("CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL)");
  private static final String INSERT = "INSERT INTO notes VALUES (?)";

  @TempDir Path directory;
  private final List<Host> hosts = new ArrayList<>();
  private final List<Device> devices = new ArrayList<>();
  private final List<String> groupIds = new ArrayList<>();
  private FleetDirectory fleet;
  private HostList hostList;
  private Device device;

  @BeforeEach
  void createGroups() throws Exception {
    fleet = new FleetDirectory(directory.resolve("fleet"));
    List<Address> addresses = List.of(findFreeAddress(), findFreeAddress(), findFreeAddress());
    hostList =
        fleet.createFleet(addresses, List.of(), FleetCredential.DEFAULT_QUOTA_BYTES, new Random());
    startHosts(FeatureSet.ALL);
    device = openDevice("device");
    for (int index = 0; index < GROUP_COUNT; index++) {
      groupIds.add(device.createGroup("Group " + index, SCHEMA).getId());
    }
    assertThat(device.syncOnce(TIMEOUT)).isTrue();
  }

  @AfterEach
  void closeAll() {
    devices.forEach(Device::close);
    stopHosts();
  }

  @Test
  void restartListsAndSyncsUnchangedGroupsWithoutOpeningThem() throws Exception {
    List<String> dormantIds = waitForDormantGroups();
    device.close();
    device = openDevice("device");

    assertThat(device.syncOnce(TIMEOUT)).isTrue();
    assertThat(device.getGroups()).hasSize(GROUP_COUNT);
    for (String groupId : dormantIds) {
      Group group = device.getGroup(groupId);
      assertThat(group.getName()).isEqualTo("Group " + groupIds.indexOf(groupId));
      assertThat(group.awaitCaughtUp(TIMEOUT).caughtUp()).isTrue();
      assertThat(group.getStatus().state()).isEqualTo(GroupState.WRITABLE);
      assertThat(isDormant(groupId)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remoteWriteOpensADormantGroupAndReachesItsListener(boolean hostFails) throws Exception {
    Group member = joinFirstGroup();
    Group group = device.getGroup(member.getId());
    CountDownLatch changed = new CountDownLatch(1);
    group.watchChanges(event -> changed.countDown());
    waitUntilDormant(group.getId());
    assertThat(group.awaitCaughtUp(TIMEOUT).caughtUp()).isTrue();
    if (hostFails) {
      hosts.remove(0).close();
    }

    member.execute(INSERT, "remote");

    assertThat(changed.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    waitUntil(() -> countNotes(group) == 1);
  }

  @Test
  void oldAppVersionKeepsItsDeclaredTriggerAfterItsGroupWasDormant() throws Exception {
    Group member = joinFirstGroup();
    Group group = device.getGroup(member.getId());
    group.ensureSchema(
        List.of(
            SCHEMA.get(0),
            "CREATE TABLE log (entry TEXT)",
            "CREATE TRIGGER logged AFTER INSERT ON notes BEGIN INSERT INTO log VALUES (new.id); END"));
    group.execute("DROP TRIGGER logged");
    group.ensureSchema(
        List.of(
            SCHEMA.get(0),
            "CREATE TRIGGER logged AFTER INSERT ON notes BEGIN INSERT INTO log VALUES (new.id); END"));
    waitUntilDormant(group.getId());

    group.execute(INSERT, "late");

    assertThat(group.query("SELECT * FROM log").rows()).hasSize(1);
  }

  @Test
  void memberReachesADormantGroupWhileTheHostsAreDown() throws Exception {
    device.close();
    device = Device.builder(directory.resolve("device")).listen("127.0.0.1:0").open();
    devices.add(device);
    Group member = joinFirstGroup();
    assertThat(member.awaitCaughtUp(TIMEOUT).caughtUp()).isTrue();
    devices.remove(devices.size() - 1).close();
    waitUntilDormant(member.getId());
    stopHosts();

    openDevice("member").getGroup(member.getId()).execute(INSERT, "direct");

    waitUntil(() -> !isDormant(member.getId()));
    waitUntil(() -> countNotes(device.getGroup(member.getId())) == 1);
  }

  @Test
  void syncAfterARestartFetchesWhatChangedMeanwhile() throws Exception {
    Group member = joinFirstGroup();
    waitUntilDormant(member.getId());
    device.close();
    member.execute(INSERT, "remote");
    assertThat(member.awaitReplicated(TIMEOUT).replicated()).isTrue();

    device = openDevice("device");
    assertThat(device.syncOnce(TIMEOUT)).isTrue();
    stopHosts();

    assertThat(countNotes(device.getGroup(member.getId()))).isEqualTo(1);
  }

  @Test
  void offlineWriteIsDeliveredAfterARestartEvenIfItsOldRecordSurvived() throws Exception {
    Group member = joinFirstGroup();
    waitUntilDormant(member.getId());
    Path recordFile = getFile(member.getId(), ".db-dormant");
    byte[] record = Files.readAllBytes(recordFile);
    stopHosts();
    device.getGroup(member.getId()).execute(INSERT, "offline");
    device.close();
    assertThat(recordFile).doesNotExist();
    // The previous release writes to the group without deleting the record.
    Files.write(recordFile, record);

    startHosts(FeatureSet.ALL);
    device = openDevice("device");

    waitUntil(() -> countNotes(member) == 1);
  }

  @Test
  void dormantGroupRefillsHostsThatLostIt() throws Exception {
    String groupId = groupIds.get(0);
    device.getGroup(groupId).execute(INSERT, "only copy");
    String invitation = device.getGroup(groupId).createInvitation().text();
    waitUntilDormant(groupId);
    stopHosts();
    hostList.getHosts().forEach(host -> Directories.deleteTree(directory.resolve(host.stableId())));

    startHosts(FeatureSet.ALL);

    Group member = openDevice("member").joinGroup(invitation);
    assertThat(member.awaitWritable(TIMEOUT).state()).isEqualTo(GroupState.WRITABLE);
    assertThat(countNotes(member)).isEqualTo(1);
  }

  @Test
  void allGroupsOpenWhenTheHostsLoseTheFeature() throws Exception {
    waitForDormantGroups();
    stopHosts();

    startHosts(FeatureSet.NONE);

    waitUntil(() -> groupIds.stream().noneMatch(this::isDormant));
    assertThat(device.syncOnce(TIMEOUT)).isTrue();
  }

  @Test
  void cursorsConnectionsAndLiveQueriesKeepTheirGroupsOpen() throws Exception {
    SqlStatement query = SqlStatement.of("SELECT * FROM notes");
    List<String> usedIds = groupIds.subList(0, 3);
    try (Cursor cursor = device.getGroup(usedIds.get(0)).openCursor(query.sql());
        Connection connection = device.getGroup(usedIds.get(1)).getDataSource().getConnection();
        Subscription liveQuery =
            device.getGroup(usedIds.get(2)).watchQuery(query, result -> {}, failure -> {})) {
      groupIds.subList(usedIds.size(), GROUP_COUNT).forEach(id -> countNotes(device.getGroup(id)));

      assertThat(waitForDormantGroups()).doesNotContainAnyElementsOf(usedIds);
      assertThat(connection.createStatement().executeUpdate("INSERT INTO notes VALUES ('')"))
          .isEqualTo(1);
    }
    waitUntilDormant(usedIds.get(2));
  }

  @Test
  void dormantGroupWhoseFileCannotBeOpenedIsListedAsUnreadable() throws Exception {
    String groupId = waitForDormantGroups().get(0);
    Group group = device.getGroup(groupId);
    Files.write(getFile(groupId, ".db"), new byte[0]);

    assertThatThrownBy(() -> countNotes(group)).isInstanceOf(StorageException.class);
    assertThat(device.getUnreadableGroupIds()).containsExactly(groupId);
    device.forgetUnreadableGroup(groupId);
    assertThat(device.getGroups()).hasSize(GROUP_COUNT - 1);
  }

  private Group joinFirstGroup() {
    Group member =
        openDevice("member").joinGroup(device.getGroup(groupIds.get(0)).createInvitation().text());
    assertThat(member.awaitWritable(TIMEOUT).state()).isEqualTo(GroupState.WRITABLE);
    assertThat(member.awaitReplicated(TIMEOUT).replicated()).isTrue();
    assertThat(device.syncOnce(TIMEOUT)).isTrue();
    return member;
  }

  /** Keeps all other groups open, so that only {@code groupId} can make room. */
  private void waitUntilDormant(String groupId) throws Exception {
    List<Connection> connections = new ArrayList<>();
    for (Group group : device.getGroups()) {
      if (!group.getId().equals(groupId)) {
        connections.add(group.getDataSource().getConnection());
      }
    }
    waitUntil(() -> isDormant(groupId) && !getFile(groupId, ".db-wal").toFile().exists());
    for (Connection connection : connections) {
      connection.close();
    }
  }

  private List<String> waitForDormantGroups() throws InterruptedException {
    waitUntil(() -> groupIds.stream().filter(this::isDormant).count() == GROUP_COUNT - OPEN_COUNT);
    return groupIds.stream().filter(this::isDormant).toList();
  }

  private boolean isDormant(String groupId) {
    return getFile(groupId, ".db-dormant").toFile().length() > 0;
  }

  private Path getFile(String groupId, String suffix) {
    return directory.resolve(
        "device/groups/" + Bytes.encodeHex(GroupId.parse(groupId).bytes()) + suffix);
  }

  private Device openDevice(String name) {
    String credential = FleetFiles.readCredential(fleet.getCredentialFile()).encode();
    Device opened = Device.builder(directory.resolve(name)).fleetCredential(credential).open();
    devices.add(opened);
    return opened;
  }

  private void startHosts(FeatureSet features) {
    hostList
        .getHosts()
        .forEach(
            host ->
                hosts.add(
                    new Host(
                        new HostOptions(
                            FleetFiles.readKey(fleet.getHostKeyFile(host.stableId())),
                            hostList,
                            directory.resolve(host.stableId()),
                            null,
                            null,
                            features))));
  }

  private void stopHosts() {
    hosts.forEach(Host::close);
    hosts.clear();
  }

  private static int countNotes(Group group) {
    return group.query("SELECT * FROM notes").rows().size();
  }

  /** The port is below the ephemeral range, so no connection takes it while its host is down. */
  static Address findFreeAddress() {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(10_000, 32_768);
      try (ServerSocket unused = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return Address.parse("127.0.0.1:" + port);
      } catch (IOException e) {
        // Another process has the port.
      }
    }
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("Time of the wait").isLessThan(deadlineNanos);
      Thread.sleep(20);
    }
  }
}
