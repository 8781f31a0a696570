package app.dunhollow.db.replication.uselimit;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.membership.UseLimit;
import app.dunhollow.db.replication.store.RecordStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class UseLimitTest {
  @ParameterizedTest
  @CsvSource({"3,-1,50", "3,0,50", "3,2,900", "1,-1,50", "0,-1,50"})
  void fiftyJoinersGetExactlyTenUses(int hostCount, int stoppedHostIndex, int delayMillis) {
    TestGroup group = new TestGroup(hostCount, delayMillis);
    if (stoppedHostIndex >= 0) {
      group.hosts.get(stoppedHostIndex).powerOff();
    }
    Invitation invitation = createInvitation(group, 10);
    List<TestMachine> joiners = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      joiners.add(group.startJoin(invitation));
    }

    group.assertWithin(60_000, () -> joiners.stream().allMatch(UseLimitTest::hasFinished));

    assertThat(joiners).filteredOn(TestMachine::isWritable).hasSize(10);
    assertThat(joiners)
        .filteredOn(joiner -> !joiner.isWritable())
        .allMatch(joiner -> joiner.getStatus().lastError().code().equals("INVITATION_EXHAUSTED"));
  }

  @ParameterizedTest
  @CsvSource({"200", "450", "900"})
  void hostsDoNotPreemptEachOtherForAHedgingJoiner(int delayMillis) {
    TestGroup group = new TestGroup(3, delayMillis);
    List<Long> durations = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      TestMachine joiner = group.startJoin(createInvitation(group, 1));
      long startMillis = group.scheduler.getMonotonicMillis();
      group.assertWithin(120_000, joiner::isWritable);
      durations.add(group.scheduler.getMonotonicMillis() - startMillis);
      joiner.powerOff();
    }

    // Two round trips each for the join and for the vote.
    assertThat(durations).allMatch(millis -> millis <= 4 * 2 * delayMillis + 100);
  }

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("membership.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void limitHoldsWhileHostsAreKilledErasedAndRestored(long seed) {
    Random random = new Random(seed);
    TestGroup group = new TestGroup(3, 20 + random.nextInt(200));
    Invitation invitation = createInvitation(group, 10);
    TestMachine unreliableHost = group.hosts.get(random.nextInt(3));
    TestDisk backup = unreliableHost.disk.copy();
    List<TestMachine> joiners = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      TestMachine joiner = group.startJoin(invitation);
      joiners.add(joiner);
      // Each joiner reaches one host, so that all three propose.
      List<TestMachine> otherHosts = new ArrayList<>(group.hosts);
      TestMachine host = otherHosts.remove(random.nextInt(3));
      group.partition(List.of(joiner), otherHosts);
      group.scheduler.advanceTime(random.nextInt(600));
      switch (random.nextInt(16)) {
        case 0 -> host.restartWith(host.disk.copy());
        case 1 -> unreliableHost.restartWith(new TestDisk());
        case 2 -> unreliableHost.restartWith(backup.copy());
        default -> {}
      }
    }

    group.assertWithin(120_000, () -> joiners.stream().allMatch(UseLimitTest::hasFinished));

    assertThat(joiners).filteredOn(TestMachine::isWritable).hasSize(10);
  }

  @Test
  void restoredHostDoesNotFormAMajorityWithAHostThatMissedTheVote() {
    TestGroup group = new TestGroup(3, 50);
    Invitation invitation = createInvitation(group, 1);
    group.founder.powerOff();
    TestDisk backup = group.hosts.get(0).disk.copy();
    group.partition(group.hosts.subList(0, 2), group.hosts.subList(2, 3));
    TestMachine first = group.startJoin(invitation);
    group.assertWithin(20_000, first::isWritable);
    first.powerOff();
    group.hosts.get(1).powerOff();
    group.hosts.get(0).restartWith(backup);
    group.network.healAllLinks();

    TestMachine second = group.startJoin(invitation);
    group.waitUntilQuiet();
    assertThat(hasFinished(second)).isFalse();

    group.hosts.get(1).start();
    group.assertWithin(20_000, () -> hasFinished(second));
    assertThat(second.getStatus().lastError().code()).isEqualTo("INVITATION_EXHAUSTED");
  }

  @ParameterizedTest
  @CsvSource({"0,50", "0,900", "1,50", "1,900", "3,50", "3,900"})
  void restoredAdmittersLearnOfAUseFromTheDeviceThatHoldsIt(int hostCount, int delayMillis) {
    TestGroup group = new TestGroup(hostCount, delayMillis);
    Invitation invitation = createInvitation(group, 1);
    List<TestMachine> machines = new ArrayList<>(group.hosts);
    machines.add(group.founder);
    List<TestDisk> backups = machines.stream().map(machine -> machine.disk.copy()).toList();
    group.assertWithin(20_000, group.startJoin(invitation)::isWritable);
    group.waitUntilQuiet();

    machines.forEach(machine -> machine.restartWith(backups.get(machines.indexOf(machine))));
    TestMachine second = group.startJoin(invitation);

    group.assertWithin(30_000, () -> hasFinished(second));
    assertThat(second.getStatus().state()).isEqualTo(JoinState.REJECTED);
    assertThat(second.getStatus().lastError().code()).isEqualTo("INVITATION_EXHAUSTED");
  }

  @ParameterizedTest
  @CsvSource({"0", "2"})
  void twoErasedHostsRefuseAlthoughNoMachineKnowsOfTheUse(int donorIndex) {
    TestGroup group = new TestGroup(3, 50);
    Invitation invitation = createInvitation(group, 1);
    group.founder.powerOff();
    group.network.isolateMachine(group.hosts.get(2).transport);
    TestMachine first = group.startJoin(invitation);
    group.partition(List.of(first), group.hosts.subList(2, 3));
    group.assertWithin(20_000, first::isWritable);
    first.powerOff();

    group.hosts.subList(0, 2).forEach(host -> host.restartWith(new TestDisk()));
    group.network.healAllLinks();
    group.founder.start();
    TestMachine second = group.startJoin(invitation);
    group.partition(List.of(second), List.of(group.hosts.get(1), group.hosts.get(2 - donorIndex)));

    assertRejectedAsUncounted(group, second);
    group.assertWithin(20_000, group.startJoin(createInvitation(group, 1))::isWritable);
  }

  @Test
  void invitationExpiresWhenTheGroupMovesToAnotherFleet() {
    TestGroup group = new TestGroup(3, 50);
    Invitation invitation = createInvitation(group, 1);
    Replica inviter = group.founder.replica;
    inviter.appendControl(
        new MembershipEditor(inviter.getMembership(), group.founder.identity.getId())
            .createFleetChange(group.startSecondFleet()));
    inviter.flush();
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(20_000, () -> hasFinished(joiner));
    assertThat(joiner.getStatus().lastError().code()).isEqualTo("INVITATION_EXPIRED");
  }

  @Test
  void erasedSoleHostRefuses() {
    TestGroup group = new TestGroup(1, 50);
    Invitation invitation = createInvitation(group, 1);
    group.founder.powerOff();
    joinAndPowerOff(group, invitation);

    group.hosts.get(0).restartWith(new TestDisk());
    group.founder.start();

    assertRejectedAsUncounted(group, group.startJoin(invitation));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void inviterThatFindsItsDiskErasedOrRestoredRefuses(boolean erased) {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    Invitation unlimited = group.founder.createInvitation();
    Invitation invitation = createInvitation(group, 1);
    TestDisk backup = group.founder.disk.copy();
    group.founder.writeRow("after the backup");
    group.waitUntilQuiet();
    member.powerOff();
    joinAndPowerOff(group, invitation);

    group.founder.restartWith(erased ? new TestDisk() : backup);
    group.founder.replica.join(unlimited);
    member.start();
    group.waitUntilQuiet();
    group.founder.restartWith(group.founder.disk.copy());

    assertRejectedAsUncounted(group, group.startJoin(invitation));
    group.assertWithin(20_000, group.startJoin(createInvitation(group, 1))::isWritable);
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "3"})
  void admissionAfterAnUndetectableRestoreIsVoidOnceTheRecordsMeet(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    Invitation invitation = createInvitation(group, 1);
    List<TestMachine> machines = new ArrayList<>(group.hosts);
    machines.add(group.founder);
    List<TestDisk> backups = machines.stream().map(machine -> machine.disk.copy()).toList();
    TestMachine first = joinAndPowerOff(group, invitation);
    machines.forEach(machine -> machine.restartWith(backups.get(machines.indexOf(machine))));
    TestMachine second = group.startJoin(invitation);
    group.assertWithin(30_000, second::isWritable);

    first.start();
    group.waitUntilQuiet();
    group.founder.writeRow("after the records met");

    group.assertConvergence(10_000, List.of(group.founder, first));
    assertThat(second.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(machines)
        .allMatch(machine -> machine.replica.getMembership().getMembers().size() == 2);
    KeyRing surplusKeys =
        new KeyRing(group.founder.replica.getMembership(), second.identity, List.of(invitation));
    assertThat(surplusKeys.findKey(group.founder.replica.getKeyRing().getEncryptionKeyId()))
        .isNull();
    second.replica.join(invitation);
    group.assertWithin(20_000, () -> hasFinished(second));
    assertThat(second.getStatus().lastError().code()).isEqualTo("INVITATION_EXHAUSTED");
  }

  @Test
  void restartedInviterDelaysOnlyAnOlderLimitedInvitation() {
    TestGroup group = new TestGroup(0, 50);
    Invitation older = createInvitation(group, 1);
    group.founder.restartWith(group.founder.disk.copy());
    Invitation newer = createInvitation(group, 1);

    TestMachine delayed = group.startJoin(older);
    group.assertWithin(1_000, group.startJoin(newer)::isWritable);

    assertThat(delayed.isWritable()).isFalse();
    group.assertWithin(11_000, delayed::isWritable);
  }

  @Test
  void claimSurvivesADroppedLinkForItsDeviceOnly() {
    TestGroup group = new TestGroup(3, 50);
    Invitation invitation = createInvitation(group, 1);
    TestMachine first = group.startJoin(invitation);
    group.assertWithin(
        5_000,
        () -> group.hosts.get(0).replica.getMembership().getRole(first.identity.getId()) != null);
    first.powerOff();
    group.hosts.get(0).restartWith(new TestDisk());

    TestMachine second = group.startJoin(invitation);
    group.assertWithin(30_000, () -> hasFinished(second));
    assertThat(second.getStatus().lastError().code()).isEqualTo("INVITATION_EXHAUSTED");

    first.start();
    group.assertWithin(30_000, first::isWritable);
  }

  @Test
  void majorityDoesNotSufficeBeforeTheStatedCreationTime() {
    TestGroup group = new TestGroup(3, 50);
    group.hosts.get(2).powerOff();

    TestMachine joiner = group.startJoin(createInvitationOneMinuteAhead(group));

    assertThat(group.scheduler.runUntil(joiner::isWritable, 59_000)).isFalse();
    group.assertWithin(3_000, joiner::isWritable);
  }

  @Test
  void invitationFromTheFutureExpiresWhenAHostIsReplaced() {
    TestGroup group = new TestGroup(3, 50);
    List<MachineId> hosts = group.hosts.stream().map(host -> host.identity.getId()).toList();
    UseAgreement agreement =
        new UseAgreement(
            new UseLimit(
                ByteString.EMPTY, hosts, 1, group.scheduler.getWallMillis() + 60_000, List.of()),
            new RecordStore(new TestDisk()),
            new Machine(group.hosts.get(0).identity, group.environment, null),
            () -> 0);

    assertThat(agreement.canDecide(hosts::contains)).isTrue();
    assertThat(agreement.canDecide(hosts.subList(0, 2)::contains)).isFalse();
  }

  private static Invitation createInvitationOneMinuteAhead(TestGroup group) {
    VirtualScheduler inviterClock = new VirtualScheduler();
    inviterClock.advanceTime(60_000);
    Replica inviter = group.founder.replica;
    IssuedInvitation issued =
        IssuedInvitation.create(
            inviter.getMembership(),
            group.founder.identity.getId(),
            List.of(),
            inviter.getKeyRing().getHeadKeys(),
            new InvitationOptions(Role.WRITER, 3_600_000, 1, false),
            new Environment(inviterClock, group.random, group.scheduler));
    inviter.appendControl(issued.controlRecord());
    inviter.flush();

    return issued.invitation();
  }

  private static Invitation createInvitation(TestGroup group, int maxUses) {
    Invitation invitation =
        group.founder.createInvitation(
            new InvitationOptions(Role.WRITER, 3_600_000, maxUses, false));
    group.waitUntilQuiet();
    return invitation;
  }

  private static TestMachine joinAndPowerOff(TestGroup group, Invitation invitation) {
    TestMachine joiner = group.startJoin(invitation);
    group.assertWithin(20_000, joiner::isWritable);
    joiner.powerOff();
    return joiner;
  }

  private static void assertRejectedAsUncounted(TestGroup group, TestMachine joiner) {
    group.assertWithin(30_000, () -> hasFinished(joiner));
    assertThat(joiner.getStatus().state()).isEqualTo(JoinState.REJECTED);
    assertThat(joiner.getStatus().lastError().message()).contains("can no longer be counted");
  }

  private static boolean hasFinished(TestMachine joiner) {
    return joiner.isWritable() || joiner.getStatus().state() == JoinState.REJECTED;
  }
}
