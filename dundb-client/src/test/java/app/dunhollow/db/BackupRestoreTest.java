package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.INSERT_CHORE;
import static app.dunhollow.db.TestDevices.waitForTitles;
import static app.dunhollow.db.TestDevices.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A data directory that is copied to another device. */
class BackupRestoreTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void restoredPhoneOutlastsTheRemovalOfTheLostOne() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "Cook");
    GroupStatus lost = devices.joinGroup("lost", founder.createInvitation()).getStatus();
    copyDevice("lost", "restored");
    Group restored = devices.restartDevice("restored");
    waitUntil(founder, () -> founder.getMembers().get(1).deviceIds().size() == 2);

    founder.removeDevice(lost.deviceId());
    founder.execute(INSERT_CHORE, "Sweep");
    waitForTitles(restored, "Cook", "Sweep");
    restored.execute("INSERT INTO chores (id, title) VALUES ('w', 'Wash')");

    waitForTitles(founder, "Cook", "Sweep", "Wash");
    String newId = devices.getDevice("restored").getId();
    assertThat(founder.getMembers())
        .contains(new Member(lost.memberId(), Role.WRITER, List.of(newId), List.of()));
    assertThat(restored.getLastChange("chores", "w"))
        .isEqualTo(founder.getLastChange("chores", "w"));
    assertThat(devices.restartDevice("restored").getStatus().deviceId()).isEqualTo(newId);
    Group stolen = devices.restartDevice("lost");
    waitUntil(stolen, () -> stolen.getStatus().state() == GroupState.REMOVED);
  }

  @Test
  void writeUnderTheOldKeyThatLosesIsReportedAsAConflict() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "Cook");
    devices.joinGroup("other", founder.createInvitation());
    Group lost = devices.joinGroup("lost", founder.createInvitation());
    String oldId = lost.getStatus().deviceId();
    devices.getDevice("other").close();
    lost.execute("UPDATE chores SET title = 'Loser'");
    copyDevice("lost", "restored");
    Group switching = devices.restartDevice("restored");
    waitUntil(switching, () -> !switching.getStatus().deviceId().equals(oldId));
    devices.getDevice("restored").close();
    devices.getDevice("founder").close();

    devices.restartDevice("other").execute("UPDATE chores SET title = 'Winner'");
    Group restored = devices.restartDevice("restored");

    waitForTitles(restored, "Winner");
    assertThat(restored.getConflicts())
        .extracting(Conflict::lostValues)
        .containsExactly(Map.of("title", "Loser"));
  }

  @Test
  void movedNodeStaysReachableAtItsFixedPort() throws Exception {
    Group founder = devices.foundGroup();
    String oldId = founder.getStatus().deviceId();
    String invitation = founder.createInvitation().text();
    String address = devices.getDevice("founder").getAddresses().get(0);
    copyDevice("founder", "moved");
    Group moved =
        devices.openDevice("moved", builder -> builder.listen(address)).getGroups().get(0);
    try (Device phone = Device.builder(directory.resolve("phone")).open()) {
      Group joined = phone.joinGroup(invitation);
      joined.awaitWritable(TestDevices.TIMEOUT);
      joined.execute(INSERT_CHORE, "Cook");
      waitForTitles(moved, "Cook");

      moved.removeDevice(oldId);
      moved.execute(INSERT_CHORE, "Sweep");
      waitForTitles(joined, "Cook", "Sweep");
      devices.restartDevice("moved").execute(INSERT_CHORE, "Wash");

      waitForTitles(joined, "Cook", "Sweep", "Wash");
      assertThat(joined.getMembers().get(0).deviceIds())
          .containsExactly(devices.getDevice("moved").getId());
    }
  }

  @Test
  void nodesAtFixedPortsKeepSyncingAfterRepeatedRecursiveChowns() throws Exception {
    devices.joinGroup("member", devices.foundGroup().createInvitation());
    List<String> names = List.of("founder", "member");
    SortedSet<String> expectedTitles = new TreeSet<>();
    for (int round = 0; round < 3; round++) {
      names.forEach(name -> devices.getDevice(name).close());
      for (String name : names) {
        devices.restartDevice(name).execute(INSERT_CHORE, "unsent " + name + round);
        expectedTitles.add("unsent " + name + round);
        devices.getDevice(name).close();
        // Without the stop record, as after a crash, the change of owner counts as a restore.
        Files.delete(devices.getDirectory(name).resolve("restore-stop-record"));
        try (Stream<Path> files = Files.walk(devices.getDirectory(name))) {
          for (Path file : files.toList()) {
            Files.setOwner(file, Files.getOwner(file));
          }
        }
      }
      List<Group> groups = names.stream().map(devices::restartDevice).toList();
      for (Group group : groups) {
        String title = "restored " + expectedTitles.size();
        group.execute(INSERT_CHORE, title);
        expectedTitles.add(title);
      }
      int expectedKeyCount = round + 2;
      for (Group group : groups) {
        waitForTitles(group, expectedTitles.toArray());
        waitUntil(
            group,
            () ->
                group.getMembers().stream()
                    .allMatch(member -> member.deviceIds().size() == expectedKeyCount));
      }
    }
  }

  private void copyDevice(String sourceName, String targetName) throws IOException {
    devices.getDevice(sourceName).close();
    Path source = devices.getDirectory(sourceName);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, devices.getDirectory(targetName).resolve(source.relativize(file)));
      }
    }
  }
}
