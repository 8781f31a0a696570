package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.INSERT_CHORE;
import static app.dunhollow.db.TestDevices.SCHEMA;
import static app.dunhollow.db.TestDevices.SELECT_TITLES;
import static app.dunhollow.db.TestDevices.TIMEOUT;
import static app.dunhollow.db.TestDevices.queryColumn;
import static app.dunhollow.db.TestDevices.waitForTitles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.NotYetSyncedException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class JoinTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void joinerWritesAfterSyncAndTheWriteReachesTheFounder() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "Cook");

    Group joiner = devices.joinGroup("joiner", founder.createInvitation());

    GroupStatus status = joiner.getStatus();
    assertThat(status.state()).isEqualTo(GroupState.WRITABLE);
    assertThat(status.tablesSynced()).isEqualTo(status.tablesTotal()).isEqualTo(1);
    assertThat(joiner.getName()).isEqualTo("Home");
    assertThat(queryColumn(joiner, SELECT_TITLES)).containsExactly("Cook");
    assertThat(joiner.execute(INSERT_CHORE, "Sweep").whenReplicated()).succeedsWithin(TIMEOUT);
    assertThat(queryColumn(founder, SELECT_TITLES)).containsExactly("Cook", "Sweep");
  }

  @Test
  void gateRefusesEveryWriteUntilADonorAnswersAlsoAcrossARestart() {
    String invitation = devices.foundGroup().createInvitation().text();
    devices.getDevice("founder").close();
    assertGateIsClosed(devices.openDevice("joiner").joinGroup(invitation));

    Group joiner = devices.restartDevice("joiner");
    assertThat(devices.getDevice("joiner").joinGroup(invitation)).isSameAs(joiner);
    assertGateIsClosed(joiner);

    devices.openDevice("founder");
    assertThat(joiner.awaitWritable(TIMEOUT).state()).isEqualTo(GroupState.WRITABLE);
    devices.getDevice("joiner").joinGroup(invitation);
    assertThat(joiner.execute(INSERT_CHORE, "Sweep").getId()).isNotNull();
  }

  @Test
  void founderAndJoinerWriteAfterAnOfflineRestart() throws Exception {
    devices.joinGroup("joiner", devices.foundGroup().createInvitation());
    devices.getDevice("joiner").close();
    for (String name : List.of("founder", "joiner")) {
      Group group = devices.restartDevice(name);
      group.execute(INSERT_CHORE, name);
      assertThat(queryColumn(group, SELECT_TITLES)).containsExactly(name);
      assertThat(group.getStatus().replicated()).isFalse();
      devices.getDevice(name).close();
    }

    for (Group group : List.of(devices.restartDevice("founder"), devices.restartDevice("joiner"))) {
      waitForTitles(group, "founder", "joiner");
    }
  }

  @Test
  void partitionedMembersThatCreateOneTableKeepTheRowsOfBoth() throws Exception {
    Group founder = devices.openDevice("founder").createGroup("Home", List.of());
    devices.joinGroup("joiner", founder.createInvitation());
    devices.getDevice("joiner").close();
    for (String name : List.of("founder", "joiner")) {
      Group group = devices.restartDevice(name);
      assertThat(group.ensureSchema(SCHEMA).getId()).isNotNull();
      assertThat(group.ensureSchema(SCHEMA).getId()).isNull();
      group.execute(INSERT_CHORE, name);
      devices.getDevice(name).close();
    }

    for (Group group : List.of(devices.restartDevice("founder"), devices.restartDevice("joiner"))) {
      waitForTitles(group, "founder", "joiner");
      assertThat(group.getTableNames()).containsExactly("chores");
    }
  }

  @Test
  void concurrentEditLeavesTheLostValueAsAConflict() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute("INSERT INTO chores (id, title) VALUES ('a', 'Cook')");
    devices.joinGroup("joiner", founder.createInvitation());
    devices.getDevice("joiner").close();
    founder.execute("UPDATE chores SET title = 'Earlier'");
    devices.getDevice("founder").close();
    Group joiner = devices.restartDevice("joiner");
    joiner.execute("UPDATE chores SET title = 'Later'");

    Group restarted = devices.restartDevice("founder");
    waitForTitles(restarted, "Later");

    assertThat(restarted.getConflicts()).hasSize(1);
    Conflict conflict = restarted.getConflicts().get(0);
    assertThat(conflict.primaryKey()).containsExactly("a");
    assertThat(conflict.lostValues()).containsExactly(Map.entry("title", "Earlier"));
    RowChange change = restarted.getLastChange("chores", "a").orElseThrow();
    assertThat(change.deviceId()).isEqualTo(joiner.getStatus().deviceId());
    assertThat(change.memberId()).isEqualTo(joiner.getStatus().memberId());
    restarted.dismissConflict(conflict.id());
    assertThat(restarted.getConflicts()).isEmpty();
  }

  @Test
  void syncOnceDeliversOfflineWritesInBackgroundMode() {
    Group joiner = devices.joinGroup("joiner", devices.foundGroup().createInvitation());
    Device device = devices.getDevice("joiner");
    devices.getDevice("founder").close();
    device.setForeground(false);
    joiner.execute(INSERT_CHORE, "Sweep");
    assertThat(device.syncOnce(Duration.ofMillis(50))).isFalse();

    Group founder = devices.restartDevice("founder");
    assertThat(device.syncOnce(TIMEOUT)).isTrue();
    assertThat(queryColumn(founder, SELECT_TITLES)).containsExactly("Sweep");
  }

  private static void assertGateIsClosed(Group group) {
    assertThat(group.awaitWritable(Duration.ofMillis(20)).state()).isEqualTo(GroupState.CONNECTING);
    assertThat(group.getStatus().tablesTotal()).isNull();
    assertThat(group.getMembers()).isEmpty();
    List<Runnable> calls =
        List.of(
            () -> group.execute(INSERT_CHORE, "Sweep"),
            () -> group.execute(SCHEMA.get(0)),
            () -> group.ensureSchema(SCHEMA),
            () -> group.seed(List.of(SqlStatement.of(INSERT_CHORE, "Sweep"))),
            () -> group.createInvitation(InvitationOptions.LINK_DEVICE),
            () -> group.query(SELECT_TITLES));
    for (Runnable call : calls) {
      assertThatThrownBy(call::run)
          .isInstanceOf(NotYetSyncedException.class)
          .hasMessageContaining("not yet synced");
    }
  }
}
