package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.demo.DemoGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Joins, first writes and crashes, on separate processes with real sockets and disks. */
@Timeout(300)
class MainJobTest {
  private Testbed testbed;

  @BeforeEach
  void createTestbed() throws IOException {
    testbed = TestClusters.createTestbed();
  }

  @AfterEach
  void closeTestbed() {
    testbed.close();
  }

  @Test
  void demoPasses() {
    String[] arguments =
        Stream.concat(Stream.of("demo", "--delay-ms=50"), TestClusters.getTestbedArguments())
            .toArray(String[]::new);

    CommandResult.runCommand(arguments).requireSuccess();
  }

  @Test
  void founderAndDirectJoinerWriteAfterAnOfflineRestart() {
    EmulatedDevice founder = testbed.startListeningNode("founder");
    EmulatedDevice joiner = testbed.startNode("joiner", List.of());
    DemoGroup group = new DemoGroup(founder.client());
    joiner.joinAndAwaitWritable(group.getInvitation(), TestClusters.TIMEOUT);
    List<EmulatedDevice> devices = List.of(founder, joiner);
    devices.forEach(device -> device.process().kill());
    Cancellable cut = testbed.getNetwork().cutLinks((sender, receiver) -> true);

    Tasks.runInParallel(
        devices,
        device -> {
          device.process().start();
          group.insertChore(device.client(), "Offline " + device.getName()).requireSuccess();
          assertThat(
                  device
                      .client()
                      .queryRows(
                          group.getId(), "SELECT title FROM chores WHERE title LIKE 'Offline%'"))
              .hasToString("[[\"Offline " + device.getName() + "\"]]");
        });

    cut.cancel();
    assertThat(devices).allMatch(device -> group.awaitExpectedRows(device.client()));
  }

  @Test
  void relayedMembersThatCreateOneTableInAPartitionBothKeepTheirRows() {
    testbed.startRelays(1);
    List<EmulatedDevice> devices =
        Tasks.mapInParallel(2, index -> testbed.startNode("device-" + index, List.of()));
    DemoGroup group = new DemoGroup(devices.get(0).client());
    devices.get(1).machine().setDelay(Duration.ofMillis(50));
    devices.get(1).joinAndAwaitWritable(group.getInvitation(), TestClusters.TIMEOUT);
    assertThat(group.hasExpectedRows(devices.get(1).client())).isTrue();
    Function<EmulatedDevice, String> queryPets =
        device ->
            device.client().queryRows(group.getId(), "SELECT id FROM pets ORDER BY id").toString();

    Cancellable cut = testbed.getNetwork().partitionMachines(Set.of(devices.get(1).machine()));
    for (EmulatedDevice device : devices) {
      device
          .client()
          .execute(group.getId(), "CREATE TABLE pets (id TEXT PRIMARY KEY NOT NULL)")
          .requireSuccess();
      device
          .client()
          .execute(group.getId(), "INSERT INTO pets VALUES (?)", device.getName())
          .requireSuccess();
      assertThat(queryPets.apply(device)).isEqualTo("[[\"" + device.getName() + "\"]]");
    }
    cut.cancel();

    String expected = "[[\"device-0\"],[\"device-1\"]]";
    Tasks.waitUntil(
        TestClusters.TIMEOUT, () -> devices.stream().map(queryPets).allMatch(expected::equals));
    assertThat(devices).map(queryPets).containsOnly(expected);
  }

  @Test
  void hostsAdmitAJoinerWhileEveryMemberIsOffline() {
    testbed.startHosts(3);
    List<EmulatedDevice> devices =
        Tasks.mapInParallel(
            2, index -> testbed.startNode("device-" + index, testbed.getFleetOptions()));
    EmulatedDevice founder = devices.get(0);
    EmulatedDevice joiner = devices.get(1);
    DemoGroup group = new DemoGroup(founder.client());
    founder.awaitReplicated(group.getId());
    founder.process().kill();

    joiner.joinAndAwaitWritable(group.getInvitation(), TestClusters.TIMEOUT);
    group.insertChore(joiner.client(), "First write").requireSuccess();

    assertThat(group.hasExpectedRows(joiner.client())).isTrue();
    joiner.awaitReplicated(group.getId());
    joiner.process().kill();
    founder.process().start();
    assertThat(group.awaitExpectedRows(founder.client())).isTrue();
  }

  @Test
  void stalledTransferKeepsTheGateClosedAcrossSigkill() {
    int stallCount = 12;
    EmulatedDevice founder = testbed.startListeningNode("founder");
    List<EmulatedDevice> devices = testbed.startDevices("joiner", stallCount + 1, List.of());
    DemoGroup group = new DemoGroup(founder.client());
    EmulatedDevice reference = devices.get(stallCount);
    reference.joinAndAwaitWritable(group.getInvitation(), TestClusters.TIMEOUT);
    // Each row has 244 random bits, so no encoding can finish within this many bytes.
    long minimumBytes = group.getRowCount() * 244L / Byte.SIZE;
    List<EmulatedDevice> joiners = devices.subList(0, stallCount);
    Tasks.runInParallel(
        joiners,
        joiner -> {
          long offset = minimumBytes * joiners.indexOf(joiner) / (stallCount - 1);
          joiner.machine().stallAfter(offset);
          joiner.client().joinGroup(group.getInvitation());
        });
    assertThat(
            Tasks.waitUntil(
                TestClusters.TIMEOUT,
                () ->
                    joiners.stream()
                        .anyMatch(
                            joiner ->
                                joiner
                                    .client()
                                    .getStatus(group.getId())
                                    .path("state")
                                    .asText()
                                    .equals("FETCHING_HISTORIES"))))
        .isTrue();
    Tasks.runInParallel(joiners, joiner -> assertGateStaysClosed(group, joiner));

    reference.process().kill();
    reference.process().start();

    Tasks.runInParallel(joiners, joiner -> assertGateStaysClosed(group, joiner));
    Tasks.runInParallel(
        joiners,
        joiner -> {
          joiner.machine().endStall();
          assertThat(
                  joiner
                      .client()
                      .awaitStatus(group.getId(), "writable", TestClusters.TIMEOUT)
                      .path("state")
                      .asText())
              .isEqualTo("WRITABLE");
          assertThat(group.hasExpectedRows(joiner.client())).isTrue();
        });
    joiners.forEach(joiner -> group.insertChore(joiner.client(), "First write").requireSuccess());
    assertThat(group.awaitExpectedRows(reference.client())).isTrue();
  }

  private static void assertGateStaysClosed(DemoGroup group, EmulatedDevice joiner) {
    joiner.client().awaitStatus(group.getId(), "writable", Duration.ofSeconds(1));
    assertThat(group.insertChore(joiner.client(), "Too early").getErrorCode())
        .isEqualTo("NOT_YET_SYNCED");
    assertThat(
            joiner
                .client()
                .execute(group.getId(), "CREATE TABLE early (id TEXT PRIMARY KEY NOT NULL)")
                .getErrorCode())
        .isEqualTo("NOT_YET_SYNCED");
  }
}
