package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.expiry.ExpiryClock;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.state.ReplicaState;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The hosts' clocks are right, and the inviter's is wrong. */
class FastInviterTest {
  private final TestGroup group = new TestGroup(3, 50);

  @Test
  void invitationExpiresByTheHostsClocks() {
    setClockError(86_400_000);
    Invitation invitation = createInvitation(new InvitationOptions(Role.WRITER, 5_000, 0, false));
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();

    assertThat(joiner.getStatus().state()).isEqualTo(JoinState.REJECTED);
  }

  @Test
  void limitedInvitationAdmitsWithOneHostDown() {
    setClockError(300_000);
    Invitation invitation = createInvitation(OwnDeviceRemovalTest.LINK);
    group.waitUntilQuiet();
    group.hosts.get(2).powerOff();
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();

    assertThat(joiner.getStatus().state()).isEqualTo(JoinState.WRITABLE);
  }

  @Test
  void correctedInvitationAdmitsThroughItsInviter() {
    setClockError(86_400_000);
    Invitation invitation = createInvitation(new InvitationOptions(Role.WRITER, 600_000, 0, false));
    group.waitUntilQuiet();
    group.hosts.forEach(TestMachine::powerOff);
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();

    assertThat(joiner.getStatus().state()).isEqualTo(JoinState.WRITABLE);
  }

  @Test
  void suspensionSinceTheLatestReadingShortensNoInvitation() {
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    // The wall clock advances during a suspension, and the monotonic clock does not.
    group.founder.clockErrorMillis = 3_600_000;
    createInvitation(new InvitationOptions(Role.WRITER, 60_000, 0, false));
    long expectedMillis = group.scheduler.getWallMillis() + 3_660_000;
    group.waitUntilQuiet();

    assertThat(group.founder.replica.getMembership().getInvitations())
        .map(InvitationView::expiresAtMillis)
        .containsExactly(expectedMillis);
  }

  @Test
  void delayedReadingDoesNotTurnTheFleetTimeBack() {
    ReplicaState state =
        new ReplicaState(
            group.founder.replica.getMachine(), group.groupId, new MemoryGroupStore(), null);
    ExpiryClock clock =
        new ExpiryClock(state, new EventLoop(group.environment, Runnable::run), null, null);

    clock.recordFleetTime(1_000_000);
    clock.recordFleetTime(999_100);

    assertThat(clock.findFleetMillis()).isEqualTo(1_000_000);
  }

  @Test
  @ExpectedToFail(
      "Hosts without the fleet's time let no inviter correct its clock, but judge expiry")
  void hostsThatHaveJustStartedAcceptASlowInvitersInvitation() {
    group.hosts.forEach(host -> host.lacksFleetTime = true);
    setClockError(-86_400_000);
    Invitation invitation = createInvitation(new InvitationOptions(Role.WRITER, 600_000, 0, false));
    group.scheduler.advanceTime(1_000);
    group.founder.powerOff();
    group.hosts.forEach(host -> host.lacksFleetTime = false);

    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();

    assertThat(joiner.getStatus().state()).isEqualTo(JoinState.WRITABLE);
  }

  private void setClockError(long errorMillis) {
    group.founder.clockErrorMillis = errorMillis;
    group.founder.restartWith(group.founder.disk);
    group.waitUntilQuiet();
  }

  private Invitation createInvitation(InvitationOptions options) {
    Replica replica = group.founder.replica;
    IssuedInvitation issued =
        IssuedInvitation.create(
            replica.getMembership(),
            replica.getId(),
            group.founder.transport.getLocalAddresses(),
            replica.getKeyRing().getHeadKeys(),
            options,
            replica.getMachine().environment());
    group.founder.applyEdit(editor -> issued.controlRecord());
    return issued.invitation();
  }
}
