package app.dunhollow.db.replication;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Without hosts, a device may forget a group exactly if the other members lose nothing. */
class ForgetRefusalTest {
  private final TestGroup group = new TestGroup(0, 50);
  private final TestMachine founder = group.founder;

  @Test
  void departureThatAListeningPeerStoredIsDelivered() {
    leaveAfterAddingAdmin(true);

    assertThat(founder.getStatus().delivered()).isTrue();
  }

  @Test
  void departureThatAPeerWithoutAnAddressStoredIsDelivered() {
    leaveAfterAddingAdmin(false);

    assertThat(founder.getStatus().delivered()).isTrue();
  }

  @Test
  void onlyMemberMayForgetADeletedGroup() {
    founder.writeRow("row");
    founder.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();

    assertThat(founder.requestForgetRefusal()).isNull();
  }

  @Test
  void lastMemberMayForgetADeletedGroup() {
    founder.writeRow("row");
    group.addMember().applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    founder.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();

    assertThat(founder.requestForgetRefusal()).isNull();
  }

  @Test
  void writeSurvivesConcurrentForgetCallsOfItsOnlyHolders() {
    List<TestMachine> writers = group.addMembers(2);
    founder.powerOff();
    writers.get(0).writeRow("row");
    group.waitUntilQuiet();

    List<CompletableFuture<Void>> replies =
        writers.stream().map(writer -> writer.replica.prepareForget()).toList();
    group.assertWithin(1_000, () -> replies.stream().allMatch(CompletableFuture::isDone));
    List<TestMachine> erased =
        writers.stream().filter(writer -> writer.replica.findForgetRefusal() == null).toList();
    assertThat(erased).hasSize(1);
    erased.forEach(TestMachine::powerOff);
    founder.start();
    group.waitUntilQuiet();

    assertThat(founder.disk.getRows()).contains("row");
  }

  @Test
  void authorIsNotReplicatedWhileItsOnlyHolderForgets() {
    TestMachine author = group.addMember();
    TestMachine holder = group.addMember();
    founder.powerOff();
    author.writeRow("row");
    group.waitUntilQuiet();

    group.assertWithin(1_000, holder.replica.prepareForget()::isDone);
    assertThat(author.getStatus().replicated()).isFalse();
    holder.replica.cancelForget();
    group.assertWithin(1_000, () -> author.getStatus().replicated());

    group.assertWithin(1_000, holder.replica.prepareForget()::isDone);
    holder.powerOff();
    author.restartWith(author.disk.copy());
    group.waitUntilQuiet();
    assertThat(author.getStatus().replicated()).isFalse();
    founder.start();
    group.assertWithin(30_000, () -> author.getStatus().replicated());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void authorThatLostItsCommitsIsNoHolderUntilItHasThemAgain(boolean rejoins) {
    TestMachine holder = group.addMember(founder, Role.ADMIN);
    Invitation invitation = holder.createInvitation();
    group.waitUntilQuiet();
    TestDisk backup = founder.disk.copy();
    founder.writeRows("row", 20, 50_000);
    group.assertWithin(30_000, () -> founder.getStatus().replicated());

    holder.transport.getUplink().setBytesPerSecond(50_000);
    founder.restartWith(rejoins ? new TestDisk() : backup);
    if (rejoins) {
      founder.replica.join(invitation);
    }
    group.scheduler.advanceTime(8_000);
    assertThat(holder.requestForgetRefusal()).contains("last copy");

    group.network.isolateMachine(founder.transport);
    group.waitUntilQuiet();
    holder.restartWith(holder.disk.copy());
    assertThat(holder.requestForgetRefusal()).contains("last copy");

    group.healAfterQuietPeriod();
    group.waitUntilQuiet();
    assertThat(founder.disk.getRows()).hasSize(21);
    assertThat(holder.requestForgetRefusal()).isNull();
  }

  @Test
  void writerWhoseSessionOutlivesItsErasureIsNoHolder() {
    List<TestMachine> writers = group.addMembers(2);
    founder.powerOff();
    writers.get(0).writeRow("row");
    group.waitUntilQuiet();

    assertThat(writers.get(0).requestForgetRefusal()).isNull();
    writers.get(0).powerOff();

    assertThat(writers.get(1).requestForgetRefusal()).contains("last copy");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holderThatLeftThroughAReaderMayForgetOnceAWriterHasTheCommit(boolean authorRemoved) {
    TestMachine author = group.addMember();
    TestMachine holder = group.addMember();
    TestMachine reader = group.addMember(founder, Role.READER);
    group.separateFromFounderAndHosts(List.of(author, holder, reader));
    author.writeRow("row");
    group.waitUntilQuiet();
    assertThat(author.getStatus().replicated()).isTrue();
    author.powerOff();

    holder.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    assertThat(holder.requestForgetRefusal()).contains("last copy");

    if (authorRemoved) {
      founder.removeDevice(author);
    }
    group.healAfterQuietPeriod();
    assertThat(founder.disk.getRows().contains("row")).isEqualTo(!authorRemoved);
    assertThat(holder.requestForgetRefusal() == null).isEqualTo(!authorRemoved);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void formerMemberMayForgetOfflineAfterAWriterHasSeenItsMembershipEnd(boolean removed) {
    TestMachine member = group.addMember();
    group.addMember().powerOff();
    founder.writeRow("founder");
    member.writeRow("member");
    group.waitUntilQuiet();

    if (removed) {
      founder.removeDevice(member);
    } else {
      member.applyEdit(MembershipEditor::createLeave);
    }
    group.waitUntilQuiet();
    founder.powerOff();
    member.restartWith(member.disk.copy());

    assertThat(member.requestForgetRefusal()).isNull();
  }

  @Test
  void removedHolderIgnoresAConfirmationFromBeforeItsPeerForgotTheGroup() {
    TestMachine author = group.addMember();
    TestMachine holder = group.addMember();
    founder.powerOff();
    author.writeRow("author");
    holder.writeRow("holder");
    group.waitUntilQuiet();
    assertThat(author.requestForgetRefusal()).isNull();
    holder.powerOff();
    author.restartWith(new TestDisk());

    founder.start();
    founder.removeDevice(holder);
    author.replica.join(founder.createInvitation());
    group.waitUntilQuiet();
    founder.powerOff();
    holder.start();
    group.waitUntilQuiet();

    assertThat(holder.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(author.disk.getRows()).doesNotContain("author", "holder");
    assertThat(holder.requestForgetRefusal()).contains("last copy");
  }

  @Test
  @ExpectedToFail("DeliveryCheck cannot prove that a snapshot contains a removed device's tips")
  void removedDeviceMayForgetOnceAWriterHoldsItsLogInASnapshot() {
    TestMachine member = group.addMember();
    TestMachine writer = group.addMember();
    writer.restartWith(new TestDisk());
    founder.writeRow("first");
    group.waitUntilQuiet();
    member.powerOff();
    founder.removeDevice(member);
    founder.writeRows("later", 100, 4_000);
    writer.replica.join(founder.createInvitation());
    group.waitUntilQuiet();
    founder.powerOff();
    member.start();
    group.waitUntilQuiet();

    assertThat(writer.disk.installedSnapshotCount).isOne();
    assertThat(writer.disk.getRows()).containsAll(member.disk.getRows());
    assertThat(member.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(member.requestForgetRefusal()).isNull();
  }

  @Test
  @ExpectedToFail("Progress.hasUnsentRevocation lists the peers after applying the unsent removal")
  void offlineRemovalOfTheOnlyOtherMemberCountsAsUnsent() {
    TestMachine member = group.addMember();
    group.network.isolateMachine(founder.transport);
    founder.removeDevice(member);
    founder.applyEdit(MembershipEditor::createDeletion);

    CompletableFuture<Void> revocationsSent = founder.replica.whenRevocationsSent();
    group.waitUntilQuiet();

    assertThat(member.isWritable()).isTrue();
    assertThat(revocationsSent).isNotDone();
  }

  private void leaveAfterAddingAdmin(boolean adminHasAddress) {
    TestMachine admin =
        group.startJoin(
            founder.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 0, false)));
    if (!adminHasAddress) {
      admin.transport.setAddresses(List.of());
    }
    group.waitUntilQuiet();
    founder.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    assertThat(admin.replica.getMembership().getRole(founder.identity.getId())).isNull();
  }
}
