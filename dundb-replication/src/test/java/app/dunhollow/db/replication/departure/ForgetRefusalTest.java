package app.dunhollow.db.replication.departure;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void writeSurvivesIfItsAuthorMeetsOnlyADeviceThatHasAlsoLeft(int variant) {
    List<TestMachine> writers = group.addMembers(2);
    TestMachine author = writers.get(variant % 2);

    TestMachine dialer = writers.get(variant / 2);
    founder.powerOff();
    group.network.isolateMachine(author.transport);
    group.waitUntilQuiet();
    author.writeRow("row");

    writers.forEach(writer -> writer.applyEdit(MembershipEditor::createLeave));
    dialer.powerOff();
    group.network.healAllLinks();
    dialer.start();
    group.waitUntilQuiet();

    assertThat(author.requestForgetRefusal()).isNotNull();
    assertThat(author.getStatus().delivered()).isFalse();
    founder.start();
    group.assertWithin(30_000, () -> founder.disk.getRows().contains("row"));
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
    // The holder receives the cancellation, and so is not told of the erasure below.
    group.waitUntilQuiet();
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

  /** In both cases, the writer has only a later tip of the founder's chain, inside a snapshot. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void removedDeviceNeedsAWriterThatCanProveItHoldsTheCommits(boolean forked) {
    TestMachine member = group.addMember();
    TestMachine writer = group.addMember();
    writer.restartWith(new TestDisk());
    TestDisk backup = founder.disk.copy();
    founder.writeRow("first");
    group.waitUntilQuiet();
    member.powerOff();
    if (forked) {
      founder.restartWith(backup);
    }
    founder.removeDevice(member);
    founder.writeRows("later", 100, 4_000);
    writer.replica.join(founder.createInvitation());
    group.waitUntilQuiet();
    founder.powerOff();

    member.start();
    group.waitUntilQuiet();

    assertThat(writer.disk.installedSnapshotCount).isOne();
    assertThat(writer.disk.getRows().contains("first")).isEqualTo(!forked);
    assertThat(member.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(member.requestForgetRefusal()).contains("last copy");

    founder.start();
    group.waitUntilQuiet();

    assertThat(member.requestForgetRefusal() == null).isEqualTo(!forked);
  }

  @Test
  void offlineRemovalOfTheOnlyOtherMemberCountsAsUnsent() {
    TestMachine member = group.addMember();
    group.network.isolateMachine(founder.transport);
    founder.removeDevice(member);
    founder.applyEdit(MembershipEditor::createDeletion);

    CompletableFuture<Void> revocationsSent = founder.replica.whenRevocationsSent();
    group.waitUntilQuiet();

    assertThat(member.isWritable()).isTrue();
    assertThat(revocationsSent).isNotDone();

    group.network.healAllLinks();
    group.assertWithin(30_000, revocationsSent::isDone);

    assertThat(member.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(founder.requestForgetRefusal()).isNull();
  }

  @Test
  void removalOfAConnectedMemberStaysSentAfterARestart() {
    TestMachine member = group.addMember();
    founder.removeDevice(member);
    founder.applyEdit(MembershipEditor::createDeletion);
    group.assertWithin(2_000, founder.replica.whenRevocationsSent()::isDone);
    member.powerOff();
    group.waitUntilQuiet();

    founder.restartWith(founder.disk.copy());

    assertThat(founder.replica.whenRevocationsSent()).isDone();
  }

  @Test
  void removalOfADeviceThatHasForgottenTheGroupNeedsNoNotice() {
    TestMachine member = group.addMember();
    group.assertWithin(1_000, member.replica.prepareForget()::isDone);
    founder.writeRow("row");
    group.waitUntilQuiet();
    member.powerOff();

    founder.removeDevice(member);
    founder.applyEdit(MembershipEditor::createDeletion);

    assertThat(founder.replica.whenRevocationsSent()).isDone();
  }

  @Test
  void removalOfALostDeviceStaysSentAfterItsWitnessHasLeft() {
    TestMachine lost = group.addMember();
    TestMachine witness = group.addMember();
    lost.powerOff();
    founder.removeDevice(lost);
    group.waitUntilQuiet();
    witness.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();

    founder.applyEdit(MembershipEditor::createDeletion);

    assertThat(founder.replica.whenRevocationsSent()).isDone();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void lastCopyIsKeptDuringARejoin(boolean departureSent, boolean restored) {
    TestMachine author = group.addMember();
    TestMachine holder = group.addMember();
    TestMachine reader = group.addMember(founder, Role.READER);
    group.separateFromFounderAndHosts(List.of(author, holder, reader));
    author.writeRow("row");
    group.waitUntilQuiet();
    author.powerOff();
    if (!departureSent) {
      reader.powerOff();
    }
    holder.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    if (restored) {
      holder.powerOff();
      holder = group.startRestored(holder, holder.disk);
      group.separateFromFounderAndHosts(List.of(holder, holder.restoredKey));
    }

    holder.replica.join(founder.createInvitation());
    group.waitUntilQuiet();

    assertThat(holder.getStatus().state()).isEqualTo(JoinState.FETCHING_HISTORIES);
    assertThat(holder.requestForgetRefusal()).contains("last copy");
    assertThat(holder.replica.whenRevocationsSent().isDone()).isEqualTo(departureSent);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lastCopyIsKeptAfterTheOnlyOtherMemberForgets(boolean founderForgets) {
    // Otherwise the member could write the level record, and so have an entry to replicate.
    founder.replica.ensureFeatureLevel(2, "The test");
    TestMachine member = group.addMember();
    founder.writeRow("row");
    group.waitUntilQuiet();
    TestMachine erased = founderForgets ? founder : member;
    TestMachine holder = founderForgets ? member : founder;

    // A cancelled attempt withdraws nothing.
    assertThat(erased.requestForgetRefusal()).isNull();
    group.waitUntilQuiet();
    erased.powerOff();
    assertThat(holder.getStatus().replicated()).isTrue();
    assertThat(holder.requestForgetRefusal()).isNull();

    erased.start();
    group.waitUntilQuiet();
    group.assertWithin(1_000, erased.replica.prepareForget()::isDone);
    assertThat(erased.replica.findForgetRefusal()).isNull();
    erased.powerOff();
    holder.restartWith(holder.disk.copy());
    group.waitUntilQuiet();

    assertThat(holder.getStatus().replicated()).isEqualTo(founderForgets);
    assertThat(holder.requestForgetRefusal()).isNotNull();
  }

  @Test
  void oneOfTwoConcurrentForgetCallsOfAllMembersIsRefused() {
    List<TestMachine> devices = List.of(founder, group.addMember());
    founder.writeRow("row");
    group.waitUntilQuiet();

    List<CompletableFuture<Void>> replies =
        devices.stream().map(device -> device.replica.prepareForget()).toList();
    group.assertWithin(1_000, () -> replies.stream().allMatch(CompletableFuture::isDone));

    assertThat(devices).filteredOn(device -> device.replica.findForgetRefusal() == null).hasSize(1);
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
