package app.dunhollow.db.replication.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A digest mismatch on a device that was invited after a deletion. */
class ReplayedSnapshotTest {
  @ParameterizedTest
  @CsvSource({"1, WRITER", "3, WRITER", "3, READER"})
  void wrongDeviceIsRepairedWithoutDeletedValues(int hostCount, Role role) {
    TestGroup group = new TestGroup(hostCount, 50);
    TestMachine device = joinFromWrongSnapshot(group, inviteAfterDeletion(group, role));

    announceDigests(group, group.founder, device);

    assertRepaired(device, group.founder);
  }

  @ParameterizedTest
  @CsvSource({"0", "3"})
  void correctDeviceReceivesNoDeletedValues(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    TestMachine device = group.startJoin(inviteAfterDeletion(group, Role.READER));
    group.waitUntilQuiet();
    addWrongRow(group.founder);

    announceDigests(group, group.founder, device);

    assertRepaired(device, group.founder);
  }

  @Test
  void repairWaitsForAnEntitledWriterAndKeepsAnUnsentWrite() {
    TestGroup group = new TestGroup(1, 50);
    Invitation earlyInvitation = group.founder.createInvitation();
    Invitation invitation = inviteAfterDeletion(group, Role.WRITER);
    TestMachine correct = group.startJoin(invitation);
    group.waitUntilQuiet();
    correct.powerOff();
    TestMachine device = joinFromWrongSnapshot(group, invitation);
    TestMachine entitled = group.startJoin(earlyInvitation);
    correct.start();
    group.waitUntilQuiet();
    assertThat(entitled.disk.getRows()).contains("wrong");
    entitled.powerOff();
    group.founder.powerOff();
    announceDigests(group, correct, device);
    assertThat(device.getStatus().lastError())
        .extracting(ReplicaError::code)
        .isEqualTo(ReplicaError.TABLES_DIVERGED);
    group.network.isolateMachine(device.transport);
    device.writeRow("unsent");
    device.restartWith(device.disk.copy());

    entitled.start();
    group.healAfterQuietPeriod();
    group.waitUntilQuiet();

    assertThat(device.disk.getRows()).contains("unsent");
    assertRepaired(device, entitled);
    assertRepaired(correct, entitled);
  }

  @Test
  void laterFormatOfARemovedAuthorIsReplacedWithoutDeletedValues() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine author = group.addMember();
    author.disk.upgraded = true;
    Invitation invitation = inviteAfterDeletion(group, Role.WRITER);
    group.waitUntilQuiet();
    group.founder.powerOff();
    group.waitUntilQuiet();
    author.writeRows("row", 40, 1_000);
    group.waitUntilQuiet();
    group.founder.start();
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();
    assertThat(joiner.isWritable()).isFalse();

    group.founder.removeDevice(author);

    group.assertWithin(10_000, joiner::isWritable);
    group.waitUntilQuiet();
    assertRepaired(joiner, group.founder);
  }

  private static Invitation inviteAfterDeletion(TestGroup group, Role role) {
    group.founder.writeRow("secret");
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    return group.founder.createInvitation(new InvitationOptions(role, 3_600_000, 0, false));
  }

  private static TestMachine joinFromWrongSnapshot(TestGroup group, Invitation invitation) {
    TestMachine damaged = group.addMember();
    group.waitUntilQuiet();
    group.founder.powerOff();
    group.waitUntilQuiet();
    addWrongRow(damaged);
    damaged.writeRows("first", 20, 10_000);
    group.waitUntilQuiet();
    damaged.powerOff();
    group.founder.start();
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();
    assertThat(joiner.disk.getRows()).contains("wrong");
    return joiner;
  }

  private static void addWrongRow(TestMachine device) {
    device.disk.applyCommit(device.identity.getId(), ByteString.copyFromUtf8("wrong"), false);
  }

  /** Writes enough for a new snapshot, whose digests differ from those of {@code device}. */
  private static void announceDigests(TestGroup group, TestMachine writer, TestMachine device) {
    group.scheduler.advanceTime(30_000);
    writer.writeRows("second", 1, 400_000);
    group.assertWithin(60_000, () -> device.getStatus().lastError() != null);
    group.waitUntilQuiet();
  }

  private static void assertRepaired(TestMachine device, TestMachine reference) {
    assertThat(device.disk.receivedRows.contains("secret"))
        .as("received a deleted value")
        .isFalse();
    assertThat(device.disk.getRows().contains("wrong")).as("shows the wrong row").isFalse();
    assertThat(device.disk.getRows()).isEqualTo(reference.disk.getRows());
    assertThat(device.getStatus().caughtUp()).isTrue();
    assertThat(device.getStatus().lastError()).isNull();
  }
}
