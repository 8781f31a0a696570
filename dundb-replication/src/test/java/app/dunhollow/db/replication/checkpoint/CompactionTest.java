package app.dunhollow.db.replication.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.StorageStatus;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.membership.Retention;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.PendingCheckpoint;
import app.dunhollow.db.replication.snapshot.CheckpointSlot;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.store.RecordStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest extends CompactionFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void erasesEveryLogAfterTheRetentionPeriodAndNotBefore(int hostCount) {
    startGroup(hostCount);
    group.scheduler.advanceTime(RETENTION_MILLIS);
    assertThat(listMachines())
        .allMatch(machine -> countCommits(machine) > 0 && !hasErased(machine));
    group.scheduler.advanceTime(RETENTION_MILLIS);
    assertThat(listMachines()).allMatch(machine -> countCommits(machine) == 0);
    TestMachine joiner = group.addMember();
    assertThat(joiner.disk.getRows()).isEqualTo(founder.disk.getRows()).hasSize(11);
  }

  @Test
  void erasesWhileTwoDevicesKeepWriting() {
    startGroup(3);
    founder.replica.setRetention(2);
    for (int index = 0; index < 500; index++) {
      (index % 2 == 0 ? founder : member).writeRow("busy" + index);
      group.scheduler.advanceTime(40);
    }

    assertThat(listMachines()).allMatch(machine -> countCommits(machine) < 250);
  }

  @Test
  void hostsThatAreAllRestoredToBeforeAPurgeEraseAgain() {
    startGroup(3);
    List<TestDisk> backups = group.hosts.stream().map(host -> host.disk.copy()).toList();
    founder.writeRow(TestDisk.DELETE_PREFIX + "row");
    purge();
    assertThat(readErasedBeforeMillis(founder)).isNotNull();
    group.hosts.forEach(TestMachine::powerOff);

    for (int index = 0; index < backups.size(); index++) {
      group.hosts.get(index).restartWith(backups.get(index));
    }

    group.assertWithin(
        60_000, () -> group.hosts.stream().allMatch(host -> countCommits(host) == 0));
    group.waitUntilQuiet();
    assertThat(readErasedBeforeMillis(founder)).isNotNull();
  }

  @Test
  void proposesNothingFurtherInAnIdleGroup() {
    startGroup(3);
    group.scheduler.advanceTime(3 * RETENTION_MILLIS);
    long logEnd = readLog(founder).getEnd();
    group.scheduler.advanceTime(10 * RETENTION_MILLIS);
    assertThat(readLog(founder).getEnd()).isEqualTo(logEnd);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void deliversTheWritesOfADeviceThatReturnsBelowTheErasedRange(int hostCount) {
    startGroup(hostCount);
    TestMachine absent = group.addMember();
    group.partition(List.of(absent), listMachines());
    absent.writeRow("unsent");
    founder.writeRow(TestDisk.DELETE_PREFIX + "row");
    purge();
    group.network.healAllLinks();
    group.assertWithin(
        10_000,
        () ->
            founder.disk.getRows().contains("unsent")
                && absent.disk.getRows().equals(founder.disk.getRows()));
    assertThat(founder.disk.getRows()).noneMatch(row -> row.startsWith("row"));
    // The packed index has proved that the old commits are covered, so nobody has stored them
    // again.
    assertThat(countCommits(founder)).isOne();
    group.assertWithin(60_000, () -> countCommits(absent) <= 1);
  }

  @Test
  void provesInTheBackgroundThatALargeCheckpointHoldsTheOldCommits() {
    startGroup(3);
    founder.writeRows("large", 100, 100);
    group.waitUntilQuiet();
    member.powerOff();
    founder.writeRow("later");
    founder.replica.purge();
    founder.replica.flush();
    group.assertWithin(
        60_000, () -> group.hosts.stream().allMatch(host -> countCommits(host) == 0));

    List<Boolean> wasExecutorFree = new ArrayList<>();
    member.disk.onDerivationCheck =
        () -> {
          wasExecutorFree.add(member.replica.getExecutor().tryAcquire());
          if (wasExecutorFree.get(wasExecutorFree.size() - 1)) {
            member.replica.getExecutor().release();
          }
        };
    member.start();

    group.assertWithin(60_000, () -> countCommits(member) == 0);
    assertThat(wasExecutorFree).containsExactly(true);
    assertThat(member.disk.getRows()).isEqualTo(founder.disk.getRows());
  }

  @Test
  void joinerComparesItsSnapshotOnlyAfterItsFirstWrite() {
    startGroup(1);
    founder.writeRow(TestDisk.DELETE_PREFIX + "row");
    group.assertWithin(
        RETENTION_MILLIS, () -> founder.replica.getCheckpoints().getPendingCount() > 0);
    group.scheduler.advanceTime(10_000);

    TestMachine joiner = group.startJoin(founder.createInvitation());
    group.assertWithin(10_000, joiner::isWritable);
    group.scheduler.advanceTime(1_000);

    assertThat(joiner.replica.getCheckpoints().getPending(0).getReview())
        .isEqualTo(PendingCheckpoint.Review.OPEN);
    group.assertWithin(
        3_000,
        () ->
            joiner.replica.getCheckpoints().getPending(0).getReview()
                == PendingCheckpoint.Review.MATCHED);
  }

  @Test
  void erasesNothingUntilAMajorityOfTheHostsStoresTheCheckpoint() {
    startGroup(3);
    group.hosts.subList(1, 3).forEach(TestMachine::powerOff);
    founder.replica.purge();
    founder.replica.flush();
    group.scheduler.advanceTime(3 * RETENTION_MILLIS);
    assertThat(List.of(founder, member, group.hosts.get(0)))
        .noneMatch(CompactionFixture::hasErased);
    group.hosts.get(1).start();
    group.assertWithin(
        4 * RETENTION_MILLIS, () -> hasErased(founder) && hasErased(group.hosts.get(1)));
  }

  @Test
  void erasesNothingBelowACheckpointToWhichAReturningWriterObjects() {
    startGroup(3);
    group.partition(List.of(member), listMachines());
    founder.disk.buildsInvalidSnapshots = true;
    founder.disk.approvesCheckpoints = true;
    group.assertWithin(3 * RETENTION_MILLIS, () -> isCertified(group.hosts.get(0)));
    founder.powerOff();
    ByteString invalidId =
        group.hosts.get(0).replica.getCheckpoints().getPending(0).getProposal().getSnapshotId();
    group.network.healAllLinks();
    group.scheduler.advanceTime(5 * RETENTION_MILLIS);
    for (TestMachine host : group.hosts) {
      StoredSnapshot checkpoint =
          CheckpointSlot.findSnapshot(new SnapshotStore(group.groupId, new RecordStore(host.disk)));
      assertThat(checkpoint.getManifest().getId()).isNotEqualTo(invalidId);
      assertThat(checkpoint.getManifest().getAuthor()).isEqualTo(member.identity.getId());
    }
  }

  @Test
  void ignoresTheCertificateOfARemovedDevice() {
    startGroup(3);
    group.assertWithin(RETENTION_MILLIS, () -> isCertified(founder));
    // The member has either built or certified it.
    founder.removeDevice(member);
    group.waitUntilQuiet();
    founder.powerOff();
    group.scheduler.advanceTime(3 * RETENTION_MILLIS);
    assertThat(group.hosts).noneMatch(CompactionFixture::hasErased);
  }

  @Test
  void erasesNothingByOneWrongClock() {
    startGroup(1);
    group.assertWithin(
        RETENTION_MILLIS,
        () ->
            group.hosts.get(0).replica.getCheckpoints().getPendingList().stream()
                .anyMatch(PendingCheckpoint::hasCertifiedAtMillis));
    group.hosts.get(0).clockErrorMillis = 100 * RETENTION_MILLIS;
    founder.writeRow("later");
    group.waitUntilQuiet();
    assertThat(listMachines()).noneMatch(CompactionFixture::hasErased);
  }

  @Test
  void keepsTheWholeLogOnAHostThatCanReturnToThePreviousRelease() {
    startGroup(3);
    TestMachine capped = group.hosts.remove(2);
    capped.features = FeatureSet.ALL.withMaxLevel(FeatureSet.BASE_LEVEL);
    capped.restartWith(capped.disk.copy());
    purge();
    group.waitUntilQuiet();
    assertThat(hasErased(capped)).isFalse();
  }

  @Test
  void compactsAGroupOfOneDeviceWithoutPeers() {
    group = new TestGroup(0, 50);
    group.founder.writeRows("row", 10, 100);
    group.founder.replica.purge();
    group.founder.replica.flush();
    group.assertWithin(1_000, () -> countCommits(group.founder) == 0);
    assertThat(group.addMember().disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void demotedWriterDiscardsItsRefusedNotices() {
    startGroup(1);
    TestMachine reader = group.addMember(founder, Role.READER);
    group.waitUntilQuiet();
    group.partition(List.of(member, reader), List.of(founder, group.hosts.get(0)));
    founder.changeRole(member, Role.READER);
    group.assertWithin(
        2 * RETENTION_MILLIS, () -> member.replica.getCheckpoints().getPendingCount() > 0);

    group.network.healAllLinks();

    group.scheduler.advanceTime(60_000);
    assertThat(member.getStatus().state()).isEqualTo(JoinState.READ_ONLY);
    assertThat(member.getStatus().lastError()).isNull();
    assertThat(member.getStatus().replicated()).isTrue();
    assertThat(member.getStatus().unreplicatedCommitCount()).isZero();
    assertThat(member.disk.getRows()).isEqualTo(founder.disk.getRows());
  }

  @Test
  void infersNoAncestryBetweenTwoBranchesThatACheckpointContains() {
    startGroup(0);
    TestMachine carrier = group.addMember();
    TestMachine lagging = group.addMember();
    group.waitUntilQuiet();
    TestMachine clone = group.startClone(founder);
    group.partition(List.of(founder, member, carrier), List.of(clone, lagging));
    founder.writeRow("first branch");
    clone.writeRows("second branch", 5, 100);
    group.scheduler.advanceTime(30_000);
    connectOnly(clone, carrier);
    // Like a notice, this commit changes no row.
    founder.writeRow("first branch");
    group.assertWithin(30_000, () -> clone.disk.getRows().contains("first branch"));
    clone.replica.purge();
    clone.replica.flush();
    group.assertWithin(60_000, () -> countCommits(carrier) == 0);
    founder.powerOff();
    clone.powerOff();
    // A session that survives the cut would still deliver the commits.
    group.scheduler.advanceTime(30_000);
    connectOnly(member, carrier);
    group.assertWithin(60_000, () -> member.disk.getRows().equals(carrier.disk.getRows()));
    group.scheduler.advanceTime(10_000);

    Coverage secondBranch = new Coverage(readLog(member).getAncestry());
    readLog(lagging).getAncestry().getTipsAfter(0).forEach(secondBranch::addEntry);
    assertThat(readLog(founder).getAncestry().getTips(new ChainId(founder.identity.getId(), false)))
        .isNotEmpty()
        .noneMatch(secondBranch::containsEntry);
    connectOnly(member, lagging);
    group.assertWithin(30_000, () -> lagging.disk.getRows().contains("first branch"));
  }

  @Test
  void deviceThatErasesBelowALaterCheckpointThanTheHostsReportsThePurge() {
    startGroup(3);
    TestMachine absent = group.addMember();
    absent.powerOff();
    long purgeMillis = group.scheduler.getWallMillis();
    purge();
    founder.writeRow("later");
    group.assertWithin(RETENTION_MILLIS, () -> isCertified(founder));
    group.scheduler.advanceTime(10_000);

    absent.start();
    group.assertWithin(60_000, () -> countCommits(absent) == 0);

    assertThat(countCommits(group.hosts.get(0))).isOne();
    assertThat(readErasedBeforeMillis(absent)).isGreaterThan(purgeMillis);
  }

  @Test
  void reportsNoErasureWhileOnlyAConcurrentPurgeHasEnded() {
    startGroup(3);
    TestMachine junior = group.addMember(founder, Role.ADMIN);
    group.network.isolateMachine(junior.transport);
    junior.writeRow(TestDisk.DELETE_PREFIX + "row");
    junior.replica.purge();
    junior.replica.flush();
    group.scheduler.advanceTime(1_000);
    purge();
    group.network.healAllLinks();

    Long erasedBeforeMillis = null;
    for (int attempt = 0; erasedBeforeMillis == null; attempt++) {
      assertThat(attempt).isLessThan(1_000);
      erasedBeforeMillis = readErasedBeforeMillis(junior);
      group.scheduler.advanceTime(50);
    }

    assertThat(countCommits(junior)).isZero();
    assertThat(group.hosts).allMatch(host -> countCommits(host) == 0);
  }

  @Test
  void refusesAWriterAndAPeriodOutOfRange() {
    startGroup(0);
    assertThatThrownBy(() -> member.replica.purge()).isInstanceOf(PermissionDeniedException.class);
    assertThatThrownBy(() -> member.replica.setRetention(60))
        .isInstanceOf(PermissionDeniedException.class);
    for (long seconds : List.of(0L, -1L, Retention.MAX_SECONDS + 1)) {
      assertThatThrownBy(() -> founder.replica.setRetention(seconds))
          .isInstanceOf(InvalidRequestException.class)
          .hasMessageContaining(seconds + " seconds");
    }
  }

  private void connectOnly(TestMachine first, TestMachine second) {
    group.network.isolateMachine(first.transport);
    group.network.isolateMachine(second.transport);
    group.network.healLinks(first.transport, second.transport);
  }

  private @Nullable Long readErasedBeforeMillis(TestMachine device) {
    CompletableFuture<StorageStatus> status = device.replica.requestStorageStatus();
    group.assertWithin(10_000, status::isDone);
    return status.join().erasedBeforeMillis();
  }

  private static boolean isCertified(TestMachine machine) {
    return machine.replica.getCheckpoints().getPendingList().stream()
        .anyMatch(pending -> pending.getCertifiersCount() > 0);
  }
}
