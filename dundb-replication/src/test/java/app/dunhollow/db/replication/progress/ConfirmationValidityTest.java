package app.dunhollow.db.replication.progress;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A confirmation counts only while the remaining members can get and decrypt that copy. */
class ConfirmationValidityTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void replicatedWriteIsReadableByMembersThatJoinedBeforeAnOfflineRotation(int backlogRowCount) {
    TestGroup group = new TestGroup(1, 5);
    TestMachine author = group.founder;
    Invitation invitation =
        author.createInvitation(new InvitationOptions(Role.WRITER, 100_000, 0, false));
    group.waitUntilQuiet();
    group.network.isolateMachine(author.transport);
    TestMachine first = group.startJoin(invitation);
    group.assertWithin(TIMEOUT_MILLIS, first::isWritable);
    first.writeRows("backlog", backlogRowCount, 100_000);
    group.waitUntilQuiet();
    first.powerOff();
    List<TestMachine> joiners =
        Stream.generate(() -> group.startJoin(invitation))
            .limit(backlogRowCount == 0 ? 10 : 1)
            .toList();
    group.partition(List.of(author), joiners);
    group.scheduler.advanceTime(120_000);
    author.replica.rotateKey();
    author.writeRow("row");

    group.network.healAllLinks();
    group.partition(List.of(author), joiners);
    group.assertWithin(TIMEOUT_MILLIS, () -> author.getStatus().replicated());
    author.powerOff();

    group.waitUntilQuiet();
    assertThat(joiners).allMatch(joiner -> joiner.disk.getRows().contains("row"));
  }

  @Test
  void departureOfTheOnlyHolderWithdrawsItsConfirmation() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember();
    TestMachine holder = group.addMember();
    group.founder.powerOff();
    author.writeRow("row");
    group.assertWithin(TIMEOUT_MILLIS, () -> author.getStatus().replicated());

    holder.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    author.powerOff();
    author.start();

    assertThat(author.requestForgetRefusal()).isNotNull();
    assertThat(author.getStatus().replicated()).isFalse();
    assertThat(author.getStatus().unreplicatedCommitCount()).isOne();
    group.founder.start();
    group.assertWithin(TIMEOUT_MILLIS, () -> author.getStatus().replicated());
  }

  @Test
  void demotionOfAuthorAndHolderReportsRefusedWrites() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine phone = group.addMember();
    TestMachine tablet =
        group.startJoin(
            phone.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 0, true)));
    group.waitUntilQuiet();
    group.separateFromFounderAndHosts(List.of(phone, tablet));
    phone.writeRow("row");
    group.assertWithin(TIMEOUT_MILLIS, () -> phone.getStatus().replicated());

    group.founder.changeRole(phone, Role.READER);
    group.healAfterQuietPeriod();

    assertThat(phone.getStatus().replicated()).isFalse();
    assertThat(phone.getStatus().lastError())
        .extracting(ReplicaError::code)
        .isEqualTo("WRITES_REFUSED");
  }

  @Test
  void restoredHostWithdrawsTheConfirmationsOfAllHosts() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine author = group.addMember();
    group.founder.powerOff();
    List<TestDisk> backups = group.hosts.stream().map(host -> host.disk.copy()).toList();
    author.writeRows("row", 20, 50_000);
    group.waitUntilQuiet();
    group.hosts.get(0).powerOff();
    author.writeRow("last");
    group.waitUntilQuiet();
    group.hosts.get(0).start();
    group.waitUntilQuiet();
    author.powerOff();

    group.hosts.forEach(host -> host.restartWith(backups.get(group.hosts.indexOf(host))));
    group.hosts.forEach(host -> host.replica.open());
    group.waitUntilQuiet();
    author.transport.getUplink().setBytesPerSecond(125_000);
    author.start();
    group.assertWithin(10_000, () -> author.getStatus().caughtUp());

    assertThat(author.getStatus().replicated()).isFalse();
    assertThat(author.requestForgetRefusal()).isNotNull();
    group.assertWithin(60_000, () -> author.getStatus().replicated());
    author.powerOff();
    group.founder.start();
    group.waitUntilQuiet();
    assertThat(group.founder.disk.getRows()).contains("last");
  }

  @Test
  void majorityIsRecountedAfterAChangeOfTheHosts() {
    TestGroup group = new TestGroup(3, 50);
    group.waitUntilQuiet();
    group.network.isolateMachine(group.hosts.get(1).transport);
    group.partition(List.of(group.founder), group.hosts.subList(0, 1));
    group.founder.writeRow("row");
    group.waitUntilQuiet();
    assertThat(group.founder.getStatus().replicated()).isTrue();

    TestMachine added = group.replaceHosts(1, 1).get(0);
    added.powerOff();
    group.waitUntilQuiet();

    assertThat(group.founder.getStatus().replicated()).isFalse();
    assertThat(group.founder.getStatus().replicatedPosition()).isZero();
    added.start();
    group.assertWithin(TIMEOUT_MILLIS, () -> group.founder.getStatus().replicated());
  }

  @Test
  void closedInvitationThatEveryHostHasStoredNeedsOnlyAMajority() {
    TestGroup group = new TestGroup(3, 50);
    group.founder.createInvitation(new InvitationOptions(Role.WRITER, 10_000, 0, false));
    group.waitUntilQuiet();
    group.hosts.get(0).powerOff();
    group.hosts.get(1).restartWith(group.hosts.get(1).disk.copy());

    group.founder.writeRow("row");

    group.assertWithin(TIMEOUT_MILLIS, () -> group.founder.getStatus().replicated());
  }

  @Test
  void writeUnderAKeyThatNoMemberHoldsStaysUnreplicated() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine author = group.addMember();
    group.addMember().applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    group.partition(
        List.of(author, group.hosts.get(0)),
        List.of(group.founder, group.hosts.get(1), group.hosts.get(2)));
    TestMachine survivor =
        group.startJoin(
            group.founder.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 0, false)));
    group.partition(List.of(survivor), List.of(author, group.hosts.get(0)));
    group.waitUntilQuiet();
    group.founder.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    // The founder has a share of the author's key, and would still grant it.
    group.founder.powerOff();
    survivor.removeDevice(author);
    author.writeRow("row");
    group.waitUntilQuiet();
    author.powerOff();
    group.healAfterQuietPeriod();
    author.start();
    group.waitUntilQuiet();
    author.restartWith(author.disk.copy());

    assertThat(author.requestForgetRefusal()).contains("A member lacks the key");
    assertThat(author.getStatus().unreplicatedCommitCount()).isOne();
    assertThat(author.getStatus().delivered()).isFalse();
    assertThat(survivor.getStatus().lastError()).isEqualTo(ReplicaError.KEY_UNAVAILABLE);

    author.replica.join(survivor.createInvitation());
    group.assertWithin(TIMEOUT_MILLIS, () -> survivor.disk.getRows().contains("row"));
    group.waitUntilQuiet();
    assertThat(author.requestForgetRefusal()).isNull();
    assertThat(survivor.getStatus().lastError()).isNull();
  }

  @Test
  void departureIsDeliveredOnlyOnceAPeerHasStoredIt() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    group.network.isolateMachine(member.transport);

    member.applyEdit(MembershipEditor::createLeave);

    assertThat(member.getStatus().delivered()).isFalse();
    group.healAfterQuietPeriod();
    assertThat(member.getStatus().delivered()).isTrue();
  }

  @Test
  void restoredHostCountsOnlyAfterItsRefill() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine host = group.hosts.get(0);
    group.waitUntilQuiet();
    TestDisk backup = host.disk.copy();
    group.founder.writeRows("row", 3, 100);
    group.waitUntilQuiet();
    assertThat(group.founder.getStatus().replicated()).isTrue();

    host.restartWith(backup);

    group.assertWithin(TIMEOUT_MILLIS, () -> !group.founder.getStatus().replicated());
    assertThat(group.founder.getStatus().unreplicatedCommitCount()).isEqualTo(3);
    group.assertWithin(TIMEOUT_MILLIS, () -> group.founder.getStatus().replicated());
    assertThat(host.replica.computeFrontierDigest())
        .isEqualTo(group.founder.replica.computeFrontierDigest());
  }
}
