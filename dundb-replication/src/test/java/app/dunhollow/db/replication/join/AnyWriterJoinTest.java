package app.dunhollow.db.replication.join;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins while the hosts and the inviter are down. */
class AnyWriterJoinTest {
  private static final Address RELAY = Address.parse("relay+tcp://relay:1");

  private TestGroup group;
  private TestMachine inviter;

  @ParameterizedTest
  @CsvSource({"3, 50, WRITER", "3, 900, READER", "0, 50, READER", "0, 900, WRITER"})
  void writerThatJoinedAfterTheInvitationAdmits(int hostCount, long delayMillis, Role role) {
    startRelayedInviter(hostCount, delayMillis);
    Invitation invitation =
        inviter.createInvitation(new InvitationOptions(role, 600_000, 0, false));
    TestMachine writer = group.addMember(inviter, Role.WRITER);
    stopNamedDonors();

    TestMachine joiner = group.startJoin(invitation);

    JoinState expected = role.canWrite() ? JoinState.WRITABLE : JoinState.READ_ONLY;
    group.assertWithin(5_100 + 6 * delayMillis, () -> joiner.getStatus().state() == expected);
    writer.writeRow("after the join");
    group.assertConvergence(10_000, List.of(writer, joiner));
  }

  @Test
  void writerWithoutARelayAdmits() {
    group = new TestGroup(3, 50);
    inviter = group.founder;
    List<TestMachine> writers = group.addMembers(2);
    Invitation invitation = Invitation.parse(inviter.createInvitation().encode());
    group.waitUntilQuiet();
    stopNamedDonors();
    writers.get(0).powerOff();

    group.assertWithin(6_000, group.startJoin(invitation)::isWritable);
  }

  @Test
  void onlyReachableWriterAmongManyListedOnesAdmits() {
    startRelayedInviter(1, 50);
    Invitation invitation = inviter.createInvitation();
    List<TestMachine> unreachable = group.addMembers(17);
    group.addMember(inviter, Role.WRITER);
    stopNamedDonors();

    TestMachine joiner = group.startJoin(invitation);
    group.partition(List.of(joiner), unreachable);

    group.assertWithin(72_000, joiner::isWritable);
  }

  @Test
  void joinCompletesWhenAWriterComesOnline() {
    startRelayedInviter(1, 50);
    Invitation invitation = inviter.createInvitation();
    TestMachine writer = group.addMember(inviter, Role.WRITER);
    stopNamedDonors();
    writer.powerOff();
    TestMachine joiner = group.startJoin(invitation);
    group.scheduler.advanceTime(60_000);

    writer.start();

    group.assertWithin(17_000, joiner::isWritable);
  }

  @Test
  void refusalOfAListedWriterIsNotFinal() {
    startRelayedInviter(0, 50);
    Invitation invitation = inviter.createInvitation();
    List<TestMachine> writers = group.addMembers(2);
    stopNamedDonors();
    writers.forEach(writer -> writer.clockErrorMillis = TimeUnit.DAYS.toMillis(8));
    group.partition(writers.subList(0, 1), writers.subList(1, 2));
    TestMachine joiner = group.startJoin(invitation);
    group.scheduler.advanceTime(8_000);
    assertThat(joiner.getStatus().lastError().code()).isEqualTo("INVITATION_EXPIRED");
    writers.forEach(TestMachine::powerOff);

    inviter.start();

    group.assertWithin(5_000, joiner::isWritable);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinThatAHostServesAsksNoRelayAndNoWriter(boolean blocksDatagrams) {
    startRelayedInviter(3, 900);
    Invitation invitation = inviter.createInvitation();
    group.waitUntilQuiet();
    if (blocksDatagrams) {
      group.network.blockDatagrams();
      group.waitUntilQuiet();
    }

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.transport.getRelayDirectory().getLookupCount()).isZero();
    assertThat(invitation.getStandbyWriters())
        .containsExactly(group.founder.transport.getEndpoint());
    assertThat(group.getLink(joiner, group.founder).getPacketCount()).isZero();
  }

  @Test
  void onlyWritersAreListedAndOnlyWhileAnInvitationIsOpenToThem() {
    startRelayedInviter(1, 50);
    inviter.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 1, false));
    assertThat(findListedMachines()).isEmpty();

    TestMachine member = group.addMember(inviter, Role.WRITER);
    assertThat(findListedMachines())
        .containsExactlyInAnyOrder(inviter.identity.getId(), member.identity.getId());

    inviter.changeRole(member, Role.READER);
    inviter.createInvitation();
    assertThat(findListedMachines()).containsExactly(inviter.identity.getId());

    inviter.removeDevice(member);
    assertThat(findListedMachines()).isEmpty();
  }

  private void startRelayedInviter(int hostCount, long delayMillis) {
    group = new TestGroup(hostCount, delayMillis);
    group.useRelay();
    inviter = group.addMember(group.founder, Role.ADMIN);
  }

  private void stopNamedDonors() {
    group.hosts.forEach(TestMachine::powerOff);
    group.founder.powerOff();
    if (!inviter.equals(group.founder)) {
      inviter.powerOff();
    }
  }

  private List<MachineId> findListedMachines() {
    List<MachineId> machines = new ArrayList<>();
    group.waitUntilQuiet();
    group
        .founder
        .transport
        .getRelayDirectory()
        .findMachines(
            RELAY,
            Invitation.deriveListingSecret(group.groupId, inviter.identity.getId()),
            machines::addAll);
    group.scheduler.advanceTime(1_000);
    return machines;
  }
}
