package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A later operation does not change the outcome of earlier records. */
class SettledOutcomeTest {
  private final ControlGroup group = new ControlGroup(1);
  private final ControlReplica founder = group.founder;
  private final ControlReplica senior = group.addMember(founder, Role.ADMIN);
  private final ControlReplica junior = group.addMember(senior, Role.ADMIN);
  private final ControlReplica phone = group.addMember(junior, Role.WRITER);
  private final ControlReplica tablet = group.linkDevice(phone);

  @BeforeEach
  void syncEverything() {
    group.syncThroughHosts(founder, senior, junior, phone, tablet);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionStaysVoidAfterADemotionOrASecondRemoval(boolean demotes) {
    tablet.removeDevice(phone);
    senior.changeRole(phone, Role.ADMIN);
    phone.syncFrom(senior);
    ControlReplica linked = group.linkDevice(phone);
    phone.applyEdit(MembershipEditor::createDeletion);
    ControlGroup.syncAll(founder, tablet, phone);

    if (demotes) {
      founder.changeRole(tablet, Role.WRITER);
    } else {
      phone.redeemInvitation(founder.createInvitation(Role.WRITER), founder);
      founder.removeDevice(phone);
    }

    assertThat(founder.membership.isDeleted()).isFalse();
    assertThat(founder.getRoleOf(linked)).isNull();
  }

  @Test
  void removedDeviceCannotKeepItsInviteeByLeaving() {
    tablet.removeDevice(phone);
    senior.changeRole(phone, Role.ADMIN);
    phone.syncFrom(senior);
    ControlReplica invitee = group.addMember(phone, Role.ADMIN);
    phone.removeDevice(phone);

    founder.syncFrom(tablet, phone);

    assertThat(founder.getRoleOf(invitee)).isNull();
  }

  @Test
  void ineffectiveRemovalStaysIneffectiveAfterADemotion() {
    founder.changeRole(phone, Role.ADMIN);
    junior.removeDevice(phone);
    syncEverything();
    assertThat(founder.getRoleOf(phone)).isEqualTo(Role.ADMIN);

    founder.changeRole(phone, Role.WRITER);

    assertThat(founder.getRoleOf(phone)).isEqualTo(Role.WRITER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ineffectiveRevocationOfALinkStaysIneffective(boolean demotes) {
    IssuedInvitation link =
        senior.issueInvitation(new InvitationOptions(Role.ADMIN, 1_000, 0, true));
    junior.syncFrom(senior);
    junior.applyEdit(editor -> editor.createInvitationRevocation(link.invitationId()));
    ControlReplica linked = group.admitDevice(link.invitation(), senior);
    linked.syncFrom(junior);
    linked.changeRole(phone, Role.READER);
    founder.syncFrom(linked);

    if (demotes) {
      founder.changeRole(linked, Role.WRITER);
    } else {
      founder.removeDevice(linked);
    }

    assertThat(founder.getRoleOf(phone)).isEqualTo(Role.READER);
    assertThat(founder.membership.isUnconfirmed(linked.getId())).isFalse();
  }

  @Test
  void confirmedDeviceOutlastsTheDeviceThatLinkedIt() {
    IssuedInvitation link =
        phone.issueInvitation(new InvitationOptions(Role.WRITER, 1_000, 0, true));
    junior.syncFrom(phone);
    junior.applyEdit(editor -> editor.createInvitationRevocation(link.invitationId()));
    ControlReplica linked = group.admitDevice(link.invitation(), phone);
    syncEverything();
    founder.applyEdit(editor -> editor.createConfirmation(linked.getId()));

    founder.removeDevice(phone);

    assertThat(founder.getRoleOf(linked)).isEqualTo(Role.WRITER);
  }

  @Test
  void removedDeviceDoesNotReturnToItsMemberFromBeforeARecovery() {
    phone.recoverAdmin(group.recoveryInvitation);
    phone.changeRole(phone, Role.WRITER);
    founder.syncFrom(phone);

    founder.removeDevice(phone);

    assertThat(founder.getRoleOf(phone)).isNull();
  }

  @Test
  void promotionKeepsTheRemovalOfARecoveredDevice() {
    phone.recoverAdmin(group.recoveryInvitation);
    phone.changeRole(phone, Role.WRITER);
    senior.syncFrom(phone);
    senior.removeDevice(phone);

    senior.changeRole(founder, Role.ADMIN);

    assertThat(senior.getRoleOf(phone)).isNull();
  }

  @Test
  void deviceCannotEscapeAProposalByRemovingAMoreSeniorDevice() {
    ControlReplica stolen = group.linkDevice(senior);
    ControlReplica owner = group.linkDevice(senior);
    owner.removeDevice(stolen);
    stolen.syncFrom(senior);
    stolen.createInvitation(Role.READER);
    stolen.removeDevice(senior);

    group.syncThroughHosts(stolen, owner);

    assertThat(owner.getRoleOf(stolen)).isNull();
  }

  @Test
  void ignoredResignationStaysIgnoredAfterARecovery() {
    resignConcurrently(() -> junior.applyEdit(MembershipEditor::createLeave));
    ControlReplica invitee = group.addMember(junior, Role.WRITER);

    ControlReplica recovered = group.admitDevice(group.recoveryInvitation, junior);
    assertThat(recovered.getRoleOf(invitee)).isEqualTo(Role.WRITER);
    recovered.recoverAdmin(group.recoveryInvitation);

    assertThat(recovered.getRoleOf(junior)).isEqualTo(Role.ADMIN);
    assertThat(recovered.getRoleOf(invitee)).isEqualTo(Role.WRITER);
  }

  @Test
  void adminWhoseResignationWasIgnoredLeavesAfterInvitingAnother() {
    resignConcurrently(() -> junior.applyEdit(MembershipEditor::createLeave));
    ControlReplica successor = group.addMember(junior, Role.ADMIN);

    junior.applyEdit(MembershipEditor::createLeave);

    assertThat(junior.getRoleOf(junior)).isNull();
    assertThat(junior.getRoleOf(successor)).isEqualTo(Role.ADMIN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void adminWhoseResignationWasIgnoredReplacesItsDevices(boolean leaves) {
    resignConcurrently(
        leaves ? () -> junior.removeDevice(junior) : () -> junior.changeRole(junior, Role.WRITER));
    ControlReplica first = group.linkDevice(junior);
    ControlReplica second = group.linkDevice(junior);

    second.removeDevice(junior);
    group.syncThroughHosts(second);
    second.removeDevice(second);

    assertThat(second.getRoleOf(first)).isEqualTo(Role.ADMIN);
    assertThat(second.getRoleOf(second)).isNull();
  }

  @Test
  void earlierDepartureStaysWhenTheLastAdminsDemoteThemselvesAndLeave() {
    founder.applyEdit(MembershipEditor::createLeave);
    syncEverything();
    senior.changeRole(senior, Role.WRITER);
    senior.applyEdit(MembershipEditor::createLeave);
    junior.changeRole(junior, Role.WRITER);
    junior.applyEdit(MembershipEditor::createLeave);

    syncEverything();

    assertThat(phone.getRoleOf(founder)).isNull();
    assertThat(phone.membership.getMembers()).extracting(MemberView::role).contains(Role.ADMIN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void writersDepartureOutlastsAConcurrentHandoverOfTheAdminRole(int invitationCount) {
    founder.changeRole(senior, Role.WRITER);
    founder.changeRole(junior, Role.WRITER);
    syncEverything();
    for (int index = 0; index < invitationCount; index++) {
      phone.createLinkInvitation();
    }
    phone.applyEdit(MembershipEditor::createLeave);
    founder.changeRole(phone, Role.ADMIN);
    founder.changeRole(founder, Role.WRITER);

    syncEverything();

    assertThat(senior.getRoleOf(phone)).isNull();
    assertThat(senior.getRoleOf(founder)).isEqualTo(Role.ADMIN);
  }

  @Test
  void roleChangeByTheFoundersNewDeviceOutlastsAJuniorAdminsRemoval() {
    assertRoleChangeOutlastsRemoval(founder, senior);
  }

  @Test
  void roleChangeByAPromotedAdminsNewDeviceOutlastsAJuniorAdminsRemoval() {
    founder.changeRole(phone, Role.ADMIN);
    syncEverything();

    assertRoleChangeOutlastsRemoval(phone, group.addMember(phone, Role.ADMIN));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADMIN", "READER"})
  void roleChangeByTheJoinerOfARevokedLinkIsVoidDespiteAPromotion(Role newRole) {
    Invitation link = phone.createLinkInvitation();
    tablet.syncFrom(phone);
    tablet.applyEdit(editor -> editor.createInvitationRevocation(Bytes.encodeText(link.getId())));
    founder.changeRole(phone, Role.ADMIN);
    ControlReplica member = group.addMember(founder, Role.WRITER);
    phone.syncFrom(founder);
    ControlReplica laptop = group.admitDevice(link, phone);
    laptop.changeRole(member, newRole);

    founder.syncFrom(laptop, tablet);

    assertThat(founder.membership.isUnconfirmed(laptop.getId())).isTrue();
    assertThat(founder.getRoleOf(member)).isEqualTo(Role.WRITER);
    founder.changeRole(phone, Role.WRITER);
    assertThat(founder.getRoleOf(member)).isEqualTo(Role.WRITER);
  }

  @ParameterizedTest
  @CsvSource({"ADMIN, WRITER", "READER, READER"})
  void roleChangeByAnAdminWithAVoidAdmissionEjectsNobody(Role newRole, Role expectedRole) {
    ControlReplica inviter = group.addMember(junior, Role.ADMIN);
    ControlReplica promoted = group.addMember(inviter, Role.WRITER);
    junior.removeDevice(inviter);
    founder.syncFrom(promoted);
    founder.changeRole(promoted, Role.ADMIN);
    promoted.syncFrom(founder);
    promoted.changeRole(phone, newRole);
    promoted.changeRole(promoted, Role.WRITER);

    founder.syncFrom(promoted, junior);

    assertThat(founder.getRoleOf(phone)).isEqualTo(expectedRole);
    phone.syncFrom(founder);
    ControlReplica linked = group.linkDevice(phone);
    founder.syncFrom(linked);
    founder.changeRole(phone, Role.ADMIN);
    assertThat(founder.getRoleOf(linked)).isEqualTo(Role.ADMIN);
  }

  @Test
  void appointmentByAnUnconfirmedDeviceStaysVoidUnderAConcurrentDemotion() {
    Invitation link = phone.createLinkInvitation();
    junior.syncFrom(phone);
    junior.removeDevice(tablet);
    group.syncThroughHosts(junior);
    founder.changeRole(phone, Role.ADMIN);
    ControlReplica member = group.addMember(founder, Role.WRITER);
    phone.syncFrom(founder);
    ControlReplica laptop = group.admitDevice(link, phone);
    laptop.changeRole(member, Role.ADMIN);
    founder.syncFrom(laptop);
    founder.changeRole(phone, Role.WRITER);

    founder.syncFrom(junior);

    assertThat(founder.getRoleOf(member)).isEqualTo(Role.WRITER);
  }

  @Test
  void ignoredResignationStaysVoidAfterItsAuthorsReplacement() {
    resignConcurrently(() -> junior.applyEdit(MembershipEditor::createLeave));
    ControlReplica member = group.addMember(junior, Role.WRITER);
    ControlReplica laptop = group.linkDevice(junior);
    laptop.removeDevice(junior);
    group.syncThroughHosts(laptop);
    laptop.removeDevice(tablet);
    tablet.createLinkInvitation();

    laptop.syncFrom(tablet);

    assertThat(laptop.getRoleOf(member)).isEqualTo(Role.WRITER);
    assertThat(laptop.getRoleOf(laptop)).isEqualTo(Role.ADMIN);
    assertThat(laptop.getRoleOf(junior)).isNull();
  }

  /** The removal revokes a link of {@code inviter}, whose member concurrently becomes a writer. */
  private void assertRoleChangeOutlastsRemoval(ControlReplica inviter, ControlReplica remover) {
    ControlReplica member = group.addMember(inviter, Role.WRITER);
    ControlReplica guest = group.addMember(inviter, Role.READER);
    Invitation link = inviter.createLinkInvitation();
    remover.syncFrom(inviter);
    remover.removeDevice(guest);
    ControlReplica laptop = group.admitDevice(link, inviter);
    laptop.changeRole(member, Role.ADMIN);
    inviter.syncFrom(laptop);
    inviter.changeRole(inviter, Role.WRITER);

    remover.syncFrom(inviter);

    assertThat(remover.getRoleOf(guest)).isNull();
    assertThat(remover.getRoleOf(member)).isEqualTo(Role.ADMIN);
  }

  /** Leaves {@link #junior} as the only admin, because its {@code resignation} is the latest. */
  private void resignConcurrently(Runnable resignation) {
    founder.applyEdit(MembershipEditor::createLeave);
    senior.applyEdit(MembershipEditor::createLeave);
    junior.syncFrom(senior);
    resignation.run();
    syncEverything();
    assertThat(phone.getRoleOf(junior)).isEqualTo(Role.ADMIN);
  }
}
