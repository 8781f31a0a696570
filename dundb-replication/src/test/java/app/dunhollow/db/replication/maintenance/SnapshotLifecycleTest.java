package app.dunhollow.db.replication.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.membership.wire.DropRecord;
import app.dunhollow.db.replication.proto.SnapshotRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.transport.virtual.VirtualLink;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotLifecycleTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void deviceWithTheSameCommitsAndDifferentRowsReportsAFault(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    List<TestMachine> devices = new ArrayList<>(group.addMembers(2));
    devices.add(group.founder);
    writeSnapshot(group, group.founder, "first");
    assertThat(listErrors(devices)).isEmpty();

    TestMachine damaged = devices.get(0);
    damaged.disk.applyCommit(damaged.identity.getId(), ByteString.copyFromUtf8("stray row"), false);
    writeSnapshot(group, group.founder, "second");

    assertThat(listErrors(devices))
        .isNotEmpty()
        .allSatisfy(
            error -> {
              assertThat(error.code()).isEqualTo(ReplicaError.TABLES_DIVERGED);
              assertThat(error.message()).contains("tables=[rows]");
            });
  }

  @Test
  void digestsFromBeforeADemotionThatMayVoidADropAreNotCompared() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    group.founder.applyEdit(
        editor -> editor.createDropAuthorization(DropRecord.getDefaultInstance()));
    group.founder.writeRows("row", 40, 10_000);
    group.assertWithin(5_000, () -> countSnapshots(group.founder) > 0);
    group.scheduler.advanceTime(2_000);

    group.founder.changeRole(member, Role.READER);
    List<TestMachine> devices = List.of(group.founder, member);
    for (TestMachine device : devices) {
      device.disk.applyCommit(member.identity.getId(), ByteString.copyFromUtf8("restored"), false);
    }
    group.waitUntilQuiet();

    assertThat(listErrors(devices))
        .noneMatch(error -> error.code().equals(ReplicaError.TABLES_DIVERGED));
  }

  @Test
  void ownSnapshotReplacesALogItemAndRefillsAnEmptyHost() {
    TestGroup group = new TestGroup(1, 50);
    writeSnapshot(group, group.founder, "first");
    TestMachine member = group.addMember();
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    group.founder.powerOff();
    writeSnapshot(group, member, "second");
    writeSnapshot(group, member, "third");
    member.writeRow("after the snapshots");
    assertThat(countSnapshots(member)).isOne();

    member.restartWith(member.disk.copy());
    group.hosts.get(0).restartWith(new TestDisk());
    group.waitUntilQuiet();
    assertThat(member.getStatus().replicated()).isTrue();
    member.powerOff();
    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(5_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).hasSize(122).isEqualTo(member.disk.getRows());
  }

  @Test
  void interruptedJoinResumesASnapshotThatANewerOneHasReplaced() {
    TestGroup group = new TestGroup(0, 50);
    group.network.blockDatagrams();
    Invitation invitation = group.founder.createInvitation();
    writeSnapshot(group, group.founder, "first");
    TestMachine joiner = group.startJoin(invitation);
    VirtualLink link = group.getLink(group.founder, joiner);
    link.stallAfterBytes(300_000);
    group.scheduler.advanceTime(1_000);
    joiner.powerOff();
    group.founder.writeRows("second", 4, 10_000);
    group.waitUntilQuiet();
    link.heal();
    group.waitUntilQuiet();
    assertThat(countSnapshots(group.founder)).isEqualTo(2);
    long initialBytes = joiner.getReceivedBytes(group.founder);

    joiner.start();

    group.assertWithin(5_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    assertThat(joiner.getReceivedBytes(group.founder) - initialBytes).isLessThan(170_000);
  }

  /** Writes 400 KB, and waits for the snapshot and the comparison of its digests. */
  private static void writeSnapshot(TestGroup group, TestMachine writer, String rowPrefix) {
    writer.writeRows(rowPrefix, 40, 10_000);
    group.scheduler.advanceTime(120_000);
  }

  private static List<ReplicaError> listErrors(List<TestMachine> devices) {
    return devices.stream()
        .map(device -> device.getStatus().lastError())
        .filter(Objects::nonNull)
        .toList();
  }

  private static int countSnapshots(TestMachine machine) {
    return new RecordStore(machine.disk)
        .readMessages(RecordType.MANIFEST, 0, Long.MAX_VALUE, SnapshotRecord.parser())
        .size();
  }
}
