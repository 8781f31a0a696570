package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Resignations of a modified device, which omit what their author did before. */
@ParameterizedClass
@ValueSource(ints = {0, 1, 3})
class ResignationTest {
  private final TestGroup group;
  private final TestMachine admin;
  private final TestMachine invitee;

  ResignationTest(int hostCount) {
    group = new TestGroup(hostCount, 50);
    admin = group.addMember();
    group.founder.changeRole(admin, Role.ADMIN);
    group.waitUntilQuiet();
    invitee = group.startJoin(admin.createInvitation());
    group.waitUntilQuiet();
  }

  @Test
  void departureDoesNotVoidTheInvitedMembers() {
    admin.applyEdit(editor -> omitSeenIds(editor.createLeave()));
    group.waitUntilQuiet();

    assertThat(group.founder.replica.getMembership().isRemoved(admin.identity.getId())).isTrue();
    assertInviteeIsAMember();
  }

  @Test
  void ownDemotionDoesNotVoidTheInvitedMembers() {
    admin.applyEdit(
        editor -> omitSeenIds(editor.createRoleChange(admin.getStatus().memberId(), Role.READER)));
    group.waitUntilQuiet();

    assertThat(admin.getStatus().state()).isEqualTo(JoinState.READ_ONLY);
    assertInviteeIsAMember();
  }

  @Test
  void departureDoesNotUndoItsAuthorsRemovals() {
    admin.removeDevice(invitee);
    group.waitUntilQuiet();
    TestMachine removed = group.addMember();
    admin.removeDevice(removed);
    group.waitUntilQuiet();
    group.founder.writeRow("secret");

    admin.applyEdit(editor -> omitSeenIds(editor.createLeave()));
    group.waitUntilQuiet();

    Membership membership = group.founder.replica.getMembership();
    assertThat(membership.isRemoved(removed.identity.getId())).isTrue();
    assertThat(new KeyRing(membership, removed.identity, List.of()).getHeadKeys()).isEmpty();
  }

  @Test
  void invitationAfterTheDepartureStaysVoidAlthoughAStaleDeviceAcceptedIt() {
    TestDisk backup = admin.disk.copy();
    group.network.isolateMachine(invitee.transport);
    admin.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    group.network.isolateMachine(admin.transport);
    group.network.healLinks(admin.transport, invitee.transport);
    admin.restartWith(backup);
    TestMachine late = group.startJoin(admin.createInvitation());
    group.partition(List.of(late), group.hosts);
    group.partition(List.of(late), List.of(group.founder));
    group.assertWithin(
        30_000, () -> invitee.replica.getMembership().getRole(late.identity.getId()) != null);

    group.network.healAllLinks();
    group.waitUntilQuiet();

    assertThat(late.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertInviteeIsAMember();
  }

  private void assertInviteeIsAMember() {
    invitee.writeRow("by the invitee");
    group.founder.writeRow("under the new key");
    group.assertConvergence(10_000, List.of(group.founder, invitee));
    assertThat(invitee.replica.getMembership().getMembers())
        .isEqualTo(group.founder.replica.getMembership().getMembers());
  }

  static ByteString omitSeenIds(ByteString resignation) {
    ControlRecord record = RefusedInputException.parseInput(ControlRecord.parser(), resignation);
    return record.toBuilder()
        .setRevocation(record.getRevocation().toBuilder().clearSeen())
        .build()
        .toByteString();
  }
}
