package app.dunhollow.db.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogRecoveryTest {
  @ParameterizedTest
  @CsvSource({"0, 2", "0, 5", "0, 9", "3, 2", "3, 5", "3, 9"})
  void bothBranchesOfARestoredDeviceSurvive(int hostCount, int rowCountAfterRestore) {
    TestGroup group = new TestGroup(hostCount, 900);
    TestMachine member = group.addMember();
    member.writeRows("common", 3, 0);
    group.waitUntilQuiet();
    TestDisk backup = member.disk.copy();
    member.writeRows("before restore", 5, 0);
    group.waitUntilQuiet();

    member.restartWith(backup);
    member.writeRows("after restore", rowCountAfterRestore, 0);
    member.restartWith(member.disk.copy());

    group.assertConvergence(10_000, List.of(group.founder, member));
    member.writeRow("merges both branches");
    group.assertConvergence(10_000, List.of(group.founder, member, group.addMember()));
    assertThat(member.disk.getRows()).hasSize(10 + rowCountAfterRestore);
  }

  @Test
  void forkInsideASnapshotIsNotTakenForAnAncestor() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    member.writeRows("common", 3, 0);
    TestDisk backup = member.disk.copy();
    member.writeRows("before restore", 20, 2_000);
    group.waitUntilQuiet();
    TestMachine snapshotJoiner = group.addMember();
    assertThat(snapshotJoiner.disk.installedSnapshotCount).isOne();
    group.founder.powerOff();

    member.restartWith(backup);
    member.writeRow("after restore");

    group.assertConvergence(10_000, List.of(member, snapshotJoiner));
  }

  @Test
  void detachedOwnCommitsThatASnapshotContainsAreReplicated() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    group.founder.writeRow("corrupted");
    group.waitUntilQuiet();
    long position = new EntryLog(new RecordStore(member.disk)).getEnd();
    member.writeRows("own", 3, 0);
    group.waitUntilQuiet();
    group.founder.changeRole(member, Role.READER);
    group.founder.writeRows("later", 30, 2_000);
    group.waitUntilQuiet();
    TestMachine snapshotJoiner = group.addMember();
    group.waitUntilQuiet();
    group.founder.powerOff();
    TestDisk disk = member.disk.copy();
    disk.corruptRecord(RecordType.LOG.createKey(position));
    disk.corruptRecord(RecordType.LOG.createKey(position + 1));
    Machine machine = member.replica.getMachine();
    DetachedItems detached =
        new ReplicaState(machine, group.groupId, disk, disk).getDetachedItems();
    detached.requestTruncation(position);
    detached.truncateLog();

    member.restartWith(disk);
    group.scheduler.advanceTime(60_000);

    assertThat(member.disk.getRows()).isEqualTo(snapshotJoiner.disk.getRows());
    assertThat(member.getStatus().unreplicatedCommitCount()).isZero();
    assertThat(member.getStatus().replicated()).isTrue();
  }

  @Test
  void clonesOfOneDiskBothKeepTheirWrites() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine original = group.addMember();
    TestMachine clone = group.startClone(original);
    for (int round = 0; round < 10; round++) {
      original.writeRow("original " + round);
      clone.writeRow("clone " + round);
      group.scheduler.advanceTime(70);
    }

    group.assertConvergence(3_000, List.of(group.founder, original, clone));
  }

  @Test
  void laterWritesOfAClonedFounderReachTheOriginal() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    TestMachine clone = group.startClone(group.founder);
    group.waitUntilQuiet();

    clone.writeRows("by the clone", 10, 100_000);
    group.founder.writeRows("by the original", 10, 100_000);

    group.assertConvergence(60_000, List.of(group.founder, clone, member));
  }

  @Test
  void writesThatExistOnlyInASnapshotReachEveryMember() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine member = group.addMember();
    TestMachine firstHost = group.hosts.get(0);
    List<TestMachine> others = List.of(member, group.hosts.get(1), group.hosts.get(2));
    group.partition(List.of(group.founder, firstHost), others);
    group.founder.writeRows("last write", 30, 1_000);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(invitation);
    group.partition(List.of(joiner), others);
    group.assertWithin(1_000, joiner::isWritable);
    assertThat(joiner.disk.installedSnapshotCount).isOne();

    // The admission is lost too, so the other hosts know neither the joiner nor its invitation.
    group.founder.powerOff();
    firstHost.restartWith(new TestDisk());
    joiner.writeRow("row of the joiner");
    group.network.healAllLinks();
    group.partition(List.of(joiner), List.of(member));

    group.assertConvergence(10_000, List.of(joiner, member));
  }

  @Test
  void memberRefillsErasedHosts() {
    TestGroup group = new TestGroup(3, 50);
    Invitation invitation = group.founder.createInvitation();
    TestMachine member = group.addMember();
    member.writeRows("row", 5, 0);
    group.waitUntilQuiet();
    group.founder.powerOff();

    group.hosts.forEach(host -> host.restartWith(new TestDisk()));
    group.waitUntilQuiet();
    member.powerOff();
    group.hosts.get(0).powerOff();

    TestMachine joiner = group.startJoin(invitation);
    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(member.disk.getRows());
  }

  @Test
  void reconnectCostsTwoRoundTripsAndOnlyTheChangedBytes() {
    TestGroup group = new TestGroup(3, 50);
    List<TestMachine> members = group.addMembers(60);
    members.forEach(member -> member.writeRow("row of " + member.identity.getId()));
    TestMachine phone = members.get(0);
    for (int appOpen = 0; appOpen < 100; appOpen++) {
      phone.restartWith(phone.disk.copy());
      phone.writeRow("app open " + appOpen);
    }
    group.waitUntilQuiet();
    phone.powerOff();
    group.waitUntilQuiet();
    group.founder.writeRow("missed");
    group.waitUntilQuiet();
    TestMachine host = group.hosts.get(0);
    LongSupplier transferredBytes =
        () -> phone.getReceivedBytes(host) + host.getReceivedBytes(phone);
    long initialBytes = transferredBytes.getAsLong();

    phone.start();

    group.assertWithin(210, () -> phone.getStatus().caughtUp());
    assertThat(phone.disk.getRows()).contains("missed");
    group.scheduler.advanceTime(500);
    assertThat(transferredBytes.getAsLong() - initialBytes).isLessThan(1_500);
  }

  @Test
  void flushThatWasQueuedBeforeAFailureDoesNotReloadTheStore() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    // A stream from a peer would load the replica too.
    member.transport.setDirectlyReachable(false);
    member.restartWith(member.disk.copy());
    CompletableFuture<Void> flushed = member.replica.whenFlushed();

    member.replica.discardUnflushed(StorageException.forDamage("A row is damaged", null));
    group.founder.writeRow("row");

    assertThat(flushed).isCompletedExceptionally();
    assertThat(group.scheduler.runUntil(() -> member.disk.getRows().contains("row"), 900))
        .isFalse();
    group.assertConvergence(10_000, List.of(group.founder, member));
  }

  @Test
  void fullDiskFailsOnlyTheWritesThatItCannotStore() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    member.writeRow("before");
    member.disk.full = true;

    assertThatThrownBy(() -> member.writeRow("refused")).isInstanceOf(StorageException.class);
    group.founder.writeRow("remote");
    group.waitUntilQuiet();
    assertThat(member.getStatus().lastError().code()).isEqualTo("STORAGE_FULL");
    assertThat(group.founder.getStatus().unreplicatedCommitCount()).isOne();

    member.disk.full = false;
    member.writeRow("after");
    group.assertConvergence(3_000, List.of(group.founder, member));
    assertThat(member.disk.getRows()).containsExactly("after", "before", "catalog", "remote");
  }

  @Test
  void commitThatExhaustsTheHeapIsReceivedAgain() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    member.disk.nextApplyError = new OutOfMemoryError("Injected by the test");
    group.founder.writeRow("large");

    assertThatThrownBy(group::waitUntilQuiet).isInstanceOf(OutOfMemoryError.class);
    ReplicaStatus statusAfterError = member.getStatus();

    group.assertConvergence(3_000, List.of(group.founder, member));
    assertThat(member.disk.getRows()).containsExactly("catalog", "large");
    assertThat(statusAfterError.caughtUp()).isFalse();
    assertThat(statusAfterError.lastError().message()).contains("OutOfMemoryError");
  }

  @Test
  void corruptEntryAndChunkAreFetchedAgain() {
    TestGroup group = new TestGroup(1, 50);
    Invitation invitation = group.founder.createInvitation();
    group.founder.writeRows("row", 30, 1_000);
    group.waitUntilQuiet();
    group.founder.writeRows("tail", 3, 0);
    group.waitUntilQuiet();
    TestMachine host = group.hosts.get(0);
    TestDisk corruptDisk = host.disk.copy();
    corruptDisk.corruptRecord(corruptDisk.findChunkKey(1, 7));
    corruptDisk.corruptRecord(RecordType.LOG.createKey(34));
    // The last item, and the second copy of the invitation's record.
    corruptDisk.corruptRecord(RecordType.LOG.createKey(35));
    corruptDisk.corruptRecord(RecordType.CONTROL.createKey(2));
    host.restartWith(corruptDisk);

    TestMachine joiner = group.startJoin(invitation);
    group.partition(List.of(joiner), List.of(group.founder));

    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void writeIsReplicatedOnlyOnAMajorityOfTheHosts() {
    TestGroup group = new TestGroup(3, 50);
    group.waitUntilQuiet();
    group.hosts.get(1).powerOff();
    group.hosts.get(2).powerOff();

    group.founder.writeRow("row");
    assertThat(group.founder.getStatus().unreplicatedCommitCount()).isOne();
    group.waitUntilQuiet();
    assertThat(group.founder.getStatus().unreplicatedCommitCount()).isZero();
    assertThat(group.founder.getStatus().replicated()).isFalse();

    group.hosts.get(2).start();
    group.assertWithin(3_000, () -> group.founder.getStatus().replicated());
  }
}
