package app.dunhollow.db.replication.join;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.channel.EarlyStream;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlyJoinRequestTest {
  private static final long DELAY_MILLIS = 200;

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void replyThatPrecedesTheReplicaOpensTheGateWithoutARoundTrip(int hostCount) {
    TestGroup group = new TestGroup(hostCount, DELAY_MILLIS);
    group.founder.writeRow("first");
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    TestMachine joiner = group.startDevice();

    EarlyStream request = EarlyJoinRequest.sendRequest(joiner.replica.getMachine(), invitation);
    group.scheduler.advanceTime(6 * DELAY_MILLIS);
    assertThat(joiner.isWritable()).isFalse();
    joiner.replica.join(invitation, request);
    request.closeIfUnused();

    group.assertWithin(DELAY_MILLIS / 4, joiner::isWritable);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void singleUseInvitationWorksAgainAfterACrashBeforeTheJoinIsStored(int hostCount) {
    TestGroup group = new TestGroup(hostCount, DELAY_MILLIS);
    Invitation invitation =
        group.founder.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 1, false));
    group.waitUntilQuiet();
    TestMachine joiner = group.startDevice();
    EarlyJoinRequest.sendRequest(joiner.replica.getMachine(), invitation);
    group.assertWithin(
        10_000,
        () -> group.founder.replica.getMembership().getRole(joiner.identity.getId()) != null);

    joiner.restartWith(joiner.disk);
    joiner.replica.join(invitation);

    group.assertWithin(10_000, joiner::isWritable);
  }
}
