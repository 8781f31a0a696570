package app.dunhollow.db.replication;

import static org.assertj.core.api.Assertions.assertThat;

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

    assertThat(author.replica.hasUnvouchedCommit()).isTrue();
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
