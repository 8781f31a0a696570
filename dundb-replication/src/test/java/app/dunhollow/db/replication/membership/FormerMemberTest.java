package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.keys.KeyRing;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a device may read after its removal, and how it returns. */
class FormerMemberTest {
  private final TestGroup group = new TestGroup(0, 50);
  private final TestMachine founder = group.founder;

  @Test
  void invitationRedeemedBeforeTheRemovalNoticeStartsAJoin() {
    TestMachine member = group.addMember();
    group.network.isolateMachine(member.transport);
    founder.removeDevice(member);
    member.replica.join(founder.createInvitation());
    member.restartWith(member.disk.copy());
    group.healAfterQuietPeriod();

    assertThat(member.getStatus().state()).isEqualTo(JoinState.WRITABLE);
  }

  @Test
  void rejectedRejoinStillDeliversEarlierWrites() {
    Invitation invitation = founder.createInvitation();
    TestMachine member = group.startJoin(invitation);
    group.waitUntilQuiet();
    group.network.isolateMachine(member.transport);
    group.waitUntilQuiet();
    member.writeRow("unsent");
    member.applyEdit(MembershipEditor::createLeave);
    member.replica.join(invitation);
    member.restartWith(member.disk.copy());
    group.healAfterQuietPeriod();

    assertThat(founder.disk.getRows()).contains("unsent");
    assertThat(founder.replica.getMembership().isRemoved(member.identity.getId())).isTrue();
    assertThat(member.getStatus().state()).isEqualTo(JoinState.REJECTED);
  }

  @Test
  void notifiedDeviceReadsNothingAfterItsRemoversDemotion() {
    TestMachine admin = group.addMember(founder, Role.ADMIN);
    TestMachine member = group.addMember();
    group.partition(List.of(founder), List.of(admin, member));
    group.waitUntilQuiet();
    admin.writeRow("before");
    group.waitUntilQuiet();
    admin.removeDevice(member);
    group.assertWithin(60_000, () -> member.getStatus().state() == JoinState.REMOVED);
    admin.writeRow("secret");
    founder.changeRole(admin, Role.WRITER);
    member.powerOff();
    group.healAfterQuietPeriod();
    member.start();
    group.waitUntilQuiet();

    assertThat(member.disk.getRows()).doesNotContain("secret");
    assertThat(founder.replica.getMembership().isRemoved(member.identity.getId())).isTrue();
  }

  @Test
  @ExpectedToFail("The copy keeps the original's key, to which new content keys are sealed")
  void removedCopyDerivesNoNewKey() {
    group.addMember();
    TestMachine copy = group.startRestored(founder, founder.disk);
    group.waitUntilQuiet();
    founder.replica.removeDevice(copy.restoredKey.identity.getId());
    founder.writeRow("secret");
    KeyRing keys = new KeyRing(founder.replica.getMembership(), copy.identity, List.of());

    assertThat(keys.findKey(founder.replica.getKeyRing().getEncryptionKeyId())).isNull();
  }

  @Test
  void confirmedDeviceResumesAfterARejectedJoin() {
    Invitation invitation = founder.createInvitation();
    TestMachine lost = group.startJoin(invitation);
    group.waitUntilQuiet();
    lost.powerOff();
    founder.removeDevice(lost);
    TestMachine restored = group.startRestored(lost, lost.disk);
    group.waitUntilQuiet();
    restored.replica.join(invitation);
    group.waitUntilQuiet();
    founder.applyEdit(editor -> editor.createConfirmation(restored.replica.getId()));
    group.scheduler.advanceTime(330_000);

    assertThat(restored.getStatus().state()).isEqualTo(JoinState.WRITABLE);
  }

  @Test
  void earlierDepartureDoesNotEndALaterJoin() {
    List<TestMachine> members = group.addMembers(2);
    TestMachine member = members.get(0);
    founder.powerOff();
    member.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    members.get(1).powerOff();
    member.restartWith(new TestDisk());
    founder.start();
    member.replica.join(founder.createInvitation());
    group.assertWithin(30_000, member::isWritable);
    members.get(1).start();
    group.waitUntilQuiet();

    assertThat(member.getStatus().state()).isEqualTo(JoinState.WRITABLE);
  }

  @Test
  void confirmedAdminsRemovalStays() {
    ControlGroup records = new ControlGroup(1);
    ControlReplica member = records.addMember(records.founder, Role.WRITER);
    IssuedInvitation issued =
        records.founder.issueInvitation(new InvitationOptions(Role.ADMIN, 1_000, 0, false));
    records.syncThroughHosts(records.founder);
    ControlReplica admin = records.admitDevice(issued.invitation(), records.hosts.get(0));
    admin.removeDevice(member);
    records.founder.applyEdit(editor -> editor.createInvitationRevocation(issued.invitationId()));
    records.syncThroughHosts(admin, records.founder);
    records.founder.applyEdit(editor -> editor.createConfirmation(admin.getId()));

    assertThat(records.founder.getRoleOf(member)).isNull();
  }

  @Test
  void returningMemberIsListedAsUnconfirmed() {
    ControlGroup records = new ControlGroup(1);
    ControlReplica member = records.addMember(records.founder, Role.WRITER);
    ControlReplica guest = records.addMember(records.founder, Role.WRITER);
    member.applyEdit(MembershipEditor::createLeave);
    records.founder.syncFrom(member);
    Invitation invitation = records.founder.createInvitation(Role.WRITER);
    records.syncThroughHosts(records.founder);
    records.founder.removeDevice(guest);
    member.redeemInvitation(invitation, records.hosts.get(0));
    records.syncThroughHosts(records.founder);

    assertThat(records.founder.membership.getMembers())
        .flatMap(MemberView::unconfirmedDevices)
        .contains(member.getId());
    records.founder.applyEdit(editor -> editor.createConfirmation(member.getId()));
    assertThat(records.founder.getRoleOf(member)).isEqualTo(Role.WRITER);
  }

  @Test
  void departureCancelsAnInvitationThatTheMemberRedeemedBefore() {
    TestMachine member = group.addMember();
    group.network.isolateMachine(member.transport);
    member.replica.join(founder.createInvitation());
    member.applyEdit(MembershipEditor::createLeave);
    group.healAfterQuietPeriod();

    assertThat(member.getStatus().state()).isEqualTo(JoinState.REMOVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedCopyStoresNoRowFromAPeerThatDialsTheOriginalsKey(boolean copiedAgain) {
    TestMachine partner = group.addMember();
    TestMachine copy = group.startRestored(founder, founder.disk);
    group.waitUntilQuiet();
    copy.powerOff();
    founder.replica.removeDevice(copy.restoredKey.identity.getId());
    founder.writeRow("secret");
    group.waitUntilQuiet();
    founder.powerOff();
    // The copy has published its address for the original's key. Its own key gets no notice.
    group.network.isolateMachine(copy.restoredKey.transport);
    if (copiedAgain) {
      group.network.isolateMachine(copy.addRestoredKey().transport);
    }
    copy.start();
    partner.restartWith(partner.disk.copy());
    group.waitUntilQuiet();

    assertThat(copy.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(copy.disk.getRows()).doesNotContain("secret");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyDeliversUnderTheOriginalsKeyOnlyAsAMember(boolean removed) {
    TestMachine partner = group.addMember();
    TestMachine copy = group.startRestored(founder, founder.disk);
    group.waitUntilQuiet();
    copy.powerOff();
    if (removed) {
      founder.replica.removeDevice(copy.restoredKey.identity.getId());
    }
    group.waitUntilQuiet();
    founder.powerOff();
    group.network.isolateMachine(copy.restoredKey.transport);

    copy.start();
    copy.writeRow("late");
    partner.restartWith(partner.disk.copy());
    group.waitUntilQuiet();

    assertThat(copy.isWritable()).isEqualTo(!removed);
    assertThat(partner.disk.getRows().contains("late")).isEqualTo(!removed);
  }

  @Test
  void removedCopyThatWasRestoredTwiceMoreStoresNoRow() {
    TestMachine original = group.addMember();
    TestMachine writer = group.addMember();
    TestMachine copy = group.startRestored(original, original.disk);
    original.powerOff();
    group.waitUntilQuiet();
    group.network.isolateMachine(founder.transport);
    founder.replica.removeDevice(copy.restoredKey.identity.getId());
    founder.writeRow("secret");
    for (int index = 0; index < 2; index++) {
      copy.powerOff();
      TestMachine key = copy.addRestoredKey();
      group.network.isolateMachine(founder.transport);
      copy.start();
      group.waitUntilQuiet();
      assertThat(writer.replica.getMembership().isWriter(key.identity.getId())).isTrue();
    }
    writer.powerOff();

    group.network.healLinks(founder.transport, copy.transport);
    group.waitUntilQuiet();

    assertThat(copy.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(copy.disk.getRows()).doesNotContain("secret");
  }

  @Test
  void joinerErasesItsRowsWhenADonorReportsTheDeletion() {
    TestMachine joiner = group.startJoin(founder.createInvitation());
    founder.writeRows("row", 100, 50_000);
    group.assertWithin(60_000, () -> !joiner.disk.getRows().isEmpty());
    joiner.powerOff();
    founder.applyEdit(MembershipEditor::createDeletion);
    joiner.start();
    group.waitUntilQuiet();

    assertThat(joiner.getStatus().state()).isEqualTo(JoinState.REJECTED);
    assertThat(joiner.disk.getRows()).isEmpty();
  }

  @Test
  void memberReadsPastThePeersRemovalToItsNewAdmission() {
    TestMachine laptop = group.addMember();
    TestMachine phone = group.addMember();
    phone.powerOff();
    founder.disk.buildsNoSnapshots = true;
    laptop.disk.buildsNoSnapshots = true;
    founder.removeDevice(laptop);
    group.assertWithin(60_000, () -> laptop.getStatus().state() == JoinState.REMOVED);
    founder.writeRows("row", 40, 50_000);
    laptop.replica.join(founder.createInvitation());
    group.assertWithin(60_000, laptop::isWritable);
    laptop.writeRow("laptop");
    group.waitUntilQuiet();
    founder.powerOff();
    phone.transport.setAddresses(List.of());

    phone.start();

    group.assertWithin(45_000, () -> phone.disk.getRows().contains("laptop"));
  }

  @Test
  void readerLinksADeviceAfterTheFoundersRestore() {
    TestMachine reader = group.addMember(founder, Role.READER);
    founder.powerOff();
    group.startRestored(founder, founder.disk);
    group.waitUntilQuiet();

    TestMachine linked = group.startJoin(reader.createInvitation(OwnDeviceRemovalTest.LINK));

    group.assertWithin(30_000, () -> linked.getStatus().state() == JoinState.READ_ONLY);
  }
}
