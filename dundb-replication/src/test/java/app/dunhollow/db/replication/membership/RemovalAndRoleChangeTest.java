package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.invitation.Invitation;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No promotion, demotion or recovery reverses an earlier or a concurrent revocation. */
class RemovalAndRoleChangeTest {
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
  @ValueSource(strings = {"phone", "tablet", "junior"})
  void promotionKeepsAnEarlierRemoval(String removerName) {
    ControlReplica remover = getDevice(removerName);
    remover.removeDevice(phone);
    founder.syncFrom(remover);

    founder.changeRole(tablet, Role.ADMIN);

    assertOnlyTabletHas(Role.ADMIN);
  }

  @ParameterizedTest
  @CsvSource({"phone, ADMIN", "tablet, ADMIN", "phone, READER", "tablet, READER"})
  void roleChangeKeepsTheMembersOfflineRemoval(String removerName, Role role) {
    getDevice(removerName).removeDevice(phone);
    founder.changeRole(tablet, role);

    syncEverything();

    assertOnlyTabletHas(role);
  }

  @Test
  void demotionKeepsTheAdminsOfflineRemovalOfItsOwnDevice() {
    founder.changeRole(tablet, Role.ADMIN);
    syncEverything();
    tablet.removeDevice(phone);
    founder.changeRole(tablet, Role.WRITER);

    syncEverything();

    assertOnlyTabletHas(Role.WRITER);
  }

  @Test
  void promotionKeepsAConcurrentRemovalThatTheHostsStored() {
    junior.removeDevice(phone);
    founder.changeRole(tablet, Role.ADMIN);

    group.syncThroughHosts(junior, founder);

    assertOnlyTabletHas(Role.ADMIN);
  }

  @Test
  void juniorAdminCannotBackdateTheRemovalOfAPromotedMember() {
    founder.changeRole(tablet, Role.ADMIN);
    group.syncThroughHosts(founder);

    junior.removeDevice(phone);
    syncEverything();

    assertThat(founder.getRoleOf(phone)).isEqualTo(Role.ADMIN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tablet", "junior"})
  void removedDeviceCannotUseAConcurrentPromotion(String removerName) {
    getDevice(removerName).removeDevice(phone);
    group.syncThroughHosts(getDevice(removerName));
    founder.changeRole(tablet, Role.ADMIN);
    phone.syncFrom(founder);
    ControlReplica invited = group.addMember(phone, Role.ADMIN);
    ControlReplica linked = group.linkDevice(phone);
    phone.removeDevice(getDevice(removerName));
    phone.applyEdit(MembershipEditor::createDeletion);

    syncEverything();

    assertOnlyTabletHas(Role.ADMIN);
    assertThat(founder.getRoleOf(junior)).isEqualTo(Role.ADMIN);
    assertThat(founder.getRoleOf(invited)).isNull();
    assertThat(founder.getRoleOf(linked)).isNull();
    assertThat(founder.membership.isDeleted()).isFalse();
  }

  @Test
  void recoveryKeepsAnEarlierRemoval() {
    founder.changeRole(founder, Role.WRITER);
    senior.syncFrom(founder);
    senior.removeDevice(founder);
    ControlReplica replacement = group.admitDevice(group.recoveryInvitation, senior);

    replacement.recoverAdmin(group.recoveryInvitation);

    assertThat(replacement.getRoleOf(replacement)).isEqualTo(Role.ADMIN);
    assertThat(replacement.getRoleOf(founder)).isNull();
  }

  @Test
  void founderLeavesAfterADemotionAndARecovery() {
    founder.changeRole(founder, Role.WRITER);
    founder.recoverAdmin(group.recoveryInvitation);

    founder.applyEdit(MembershipEditor::createLeave);

    assertThat(founder.getRoleOf(founder)).isNull();
  }

  @Test
  void promotionKeepsConcurrentLinksAndAdmissions() {
    Invitation invitation = founder.createInvitation(Role.WRITER);
    syncEverything();
    ControlReplica linked = group.linkDevice(tablet);
    ControlReplica admitted = group.admitDevice(invitation, tablet);
    founder.changeRole(tablet, Role.ADMIN);

    syncEverything();

    assertThat(founder.getRoleOf(linked)).isEqualTo(Role.ADMIN);
    assertThat(founder.getRoleOf(admitted)).isEqualTo(Role.WRITER);
    founder.changeRole(tablet, Role.READER);
    assertThat(founder.getRoleOf(admitted)).isEqualTo(Role.WRITER);
  }

  @Test
  void readerCannotAdmitUnderARoleThatAPromotionReplaced() {
    Invitation invitation = founder.createInvitation(Role.WRITER);
    syncEverything();
    founder.changeRole(tablet, Role.ADMIN);
    founder.changeRole(tablet, Role.READER);

    ControlReplica admitted = group.admitDevice(invitation, tablet);
    syncEverything();

    assertThat(founder.getRoleOf(admitted)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotionDoesNotValidateAVoidDeletion(boolean removesAuthor) {
    junior.changeRole(phone, Role.ADMIN);
    syncEverything();
    phone.applyEdit(MembershipEditor::createDeletion);
    if (removesAuthor) {
      junior.removeDevice(phone);
    } else {
      junior.changeRole(phone, Role.WRITER);
    }
    founder.syncFrom(junior, phone);
    assertThat(founder.membership.isDeleted()).isFalse();

    founder.changeRole(tablet, Role.ADMIN);

    assertThat(founder.membership.isDeleted()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"READER, ADMIN", "ADMIN, READER"})
  void seniorAdminsRoleChangeOverridesAConcurrentOne(Role expectedRole, Role otherRole) {
    junior.changeRole(phone, otherRole);
    founder.changeRole(phone, expectedRole);

    group.syncThroughHosts(junior, founder);

    assertThat(founder.getRoleOf(phone)).isEqualTo(expectedRole);
  }

  @Test
  void juniorAdminPromotesAfterASeniorAdminsDemotion() {
    founder.changeRole(phone, Role.READER);
    syncEverything();

    junior.changeRole(phone, Role.ADMIN);

    assertThat(junior.getRoleOf(phone)).isEqualTo(Role.ADMIN);
  }

  @Test
  void demotionAppliesToADeviceThatWasAdmittedTwice() {
    ControlReplica device = group.addMember(founder, Role.WRITER);
    device.redeemInvitation(senior.createInvitation(Role.WRITER), senior);
    syncEverything();

    founder.changeRole(device, Role.READER);

    assertThat(founder.getRoleOf(device)).isEqualTo(Role.READER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"WRITER", "ADMIN"})
  void laterRoleChangeDoesNotValidateTheDeletionOfASupersededAdmin(Role laterRole) {
    senior.changeRole(phone, Role.READER);
    junior.changeRole(phone, Role.ADMIN);
    phone.syncFrom(junior);
    phone.applyEdit(MembershipEditor::createDeletion);
    founder.syncFrom(senior, phone);
    assertThat(founder.membership.isDeleted()).isFalse();

    founder.changeRole(phone, laterRole);

    assertThat(founder.membership.isDeleted()).isFalse();
    assertThat(founder.getRoleOf(phone)).isEqualTo(laterRole);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalOutlastsTheRoleOfItsReceiptsAuthor(boolean demotesSigner) {
    junior.removeDevice(phone);
    senior.syncFrom(junior);
    senior.reviewRevocations();
    founder.changeRole(tablet, Role.ADMIN);
    ControlGroup.syncAll(founder, senior);
    assertOnlyTabletHas(Role.ADMIN);

    if (demotesSigner) {
      founder.changeRole(senior, Role.WRITER);
    } else {
      senior.applyEdit(MembershipEditor::createLeave);
      founder.syncFrom(senior);
    }

    assertOnlyTabletHas(Role.ADMIN);
  }

  private ControlReplica getDevice(String name) {
    return Map.of("phone", phone, "tablet", tablet, "junior", junior).get(name);
  }

  private void assertOnlyTabletHas(Role expectedRole) {
    assertThat(founder.getRoleOf(tablet)).isEqualTo(expectedRole);
    assertThat(founder.getRoleOf(phone)).isNull();
  }
}
