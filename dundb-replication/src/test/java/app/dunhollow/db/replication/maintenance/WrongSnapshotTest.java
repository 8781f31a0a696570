package app.dunhollow.db.replication.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.state.TableReplayer;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A device that has joined from a validly signed snapshot with a row that no commit wrote. */
class WrongSnapshotTest {
  private final TestGroup group = new TestGroup(1, 50);
  private final TestMachine host = group.hosts.get(0);

  @ParameterizedTest
  @EnumSource(names = {"WRITER", "READER"})
  void deviceRebuildsFromTheSignedEntries(Role role) {
    TestMachine device = joinFromWrongSnapshot(role);
    group.network.isolateMachine(device.transport);
    group.founder.writeRows("second", 20, 10_000);
    group.assertWithin(30_000, () -> group.founder.disk.builtSnapshotCount > 0);

    group.network.healAllLinks();

    assertThat(group.scheduler.runUntil(() -> !device.disk.getRows().contains("catalog"), 60_000))
        .isFalse();
    assertThat(device.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    assertThat(device.getStatus().caughtUp()).isTrue();
    assertThat(device.getStatus().lastError()).isNull();
  }

  @Test
  void authorOfTheNextSnapshotResumesItsRepairAndKeepsItsUnsentWrite() {
    TestMachine device = joinFromWrongSnapshot(Role.WRITER);
    group.network.isolateMachine(group.founder.transport);
    device.writeRows("second", 20, 10_000);
    group.assertWithin(30_000, () -> device.disk.builtSnapshotCount > 0);
    group.network.healAllLinks();
    group.assertWithin(30_000, () -> device.getStatus().lastError() != null);
    group.getLink(host, device).stallAfterBytes(700_000);
    group.partition(List.of(device), List.of(group.founder));
    group.waitUntilQuiet();
    group.network.isolateMachine(device.transport);
    device.writeRow("unsent");
    device.restartWith(device.disk.copy());
    assertThat(device.disk.getRows()).contains("wrong");

    group.healAfterQuietPeriod();

    assertThat(device.disk.getRows()).contains("unsent").isEqualTo(group.founder.disk.getRows());
    assertThat(device.getStatus().replicated()).isTrue();
    assertThat(device.disk.get(RecordType.HISTORY.createKey(0))).isNull();
  }

  @Test
  void snapshotStaysUntilEveryPartOfItsCommitsIsStored() {
    TestMachine device = joinFromWrongSnapshot(Role.READER);
    group.founder.writeRows("second", 20, 10_000);
    group.assertWithin(30_000, () -> device.getStatus().lastError() != null);
    group.getLink(host, device).stallAfterBytes(700_000);
    group.partition(List.of(device), List.of(group.founder));
    group.waitUntilQuiet();
    Machine machine = device.replica.getMachine();
    device.powerOff();

    device.disk.clear();
    new TableReplayer(machine, group.groupId, device.disk, device.disk).rebuildTables(true);

    assertThat(device.disk.getRows()).contains("wrong").containsAll(group.founder.disk.getRows());
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITER", "READER"})
  void deviceOfACompactedGroupRebuildsFromAReplayedSnapshot(Role role) {
    group.founder.writeRows("erased", 3, 100);
    purgeGroup();
    TestMachine device = joinFromWrongSnapshot(role);

    group.founder.writeRows("second", 20, 10_000);

    group.assertWithin(7_200_000, () -> device.disk.getRows().equals(group.founder.disk.getRows()));
    assertThat(device.disk.getRows()).doesNotContain("wrong");
    purgeGroup();
    group.assertWithin(60_000, () -> device.replica.getCheckpoints().hasErasedBeforeMillis());
  }

  private void purgeGroup() {
    long erasedBeforeMillis = host.replica.getCheckpoints().getErasedBeforeMillis();
    group.waitUntilQuiet();
    group.founder.replica.purge();
    group.founder.replica.flush();
    group.assertWithin(
        60_000, () -> host.replica.getCheckpoints().getErasedBeforeMillis() > erasedBeforeMillis);
  }

  private TestMachine joinFromWrongSnapshot(Role role) {
    TestMachine damaged = group.addMember();
    Invitation invitation =
        group.founder.createInvitation(new InvitationOptions(role, 600_000, 0, false));
    group.waitUntilQuiet();
    group.founder.powerOff();
    group.waitUntilQuiet();
    damaged.disk.applyCommit(damaged.identity.getId(), ByteString.copyFromUtf8("wrong"), false);
    damaged.writeRows("first", 12, 100_000);
    group.waitUntilQuiet();
    damaged.powerOff();
    group.founder.start();
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();
    group.waitUntilQuiet();
    assertThat(joiner.disk.getRows()).contains("wrong");
    return joiner;
  }
}
