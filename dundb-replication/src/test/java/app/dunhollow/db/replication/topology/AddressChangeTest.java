package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Members find each other after their addresses have changed. */
class AddressChangeTest {
  private static final List<Address> LOOPBACK = List.of(Address.parse("127.0.0.1:1"));

  private final TestGroup group = new TestGroup(0, 50);
  private final TestMachine founder = group.founder;
  private final TestMachine member = group.addMember();

  @Test
  void startWithoutAnInterfaceKeepsThePublishedAddress() {
    member.transport.setDirectlyReachable(false);
    List<Address> addresses = founder.transport.getLocalAddresses();
    founder.transport.setAddresses(LOOPBACK);
    restartMachine(founder);
    assertThat(founder.replica.getMembership().listDialableDevices(member.identity.getId()))
        .flatMap(Endpoint::addresses)
        .containsAll(addresses);

    founder.transport.setAddresses(addresses);
    group.waitUntilQuiet();

    assertConvergenceAfterRestart();
  }

  @Test
  void membersThatMoveInTurnStayConnected() {
    moveMachine(founder, "moved-founder:1");
    moveMachine(member, "moved-member:1");

    assertConvergenceAfterRestart();
  }

  @Test
  void clonesDoNotOverwriteEachOthersAddressesWithoutEnd() {
    TestMachine clone = group.startClone(member);
    moveMachine(member, "moved-member:1");
    moveMachine(clone, "moved-clone:1");
    int commitCount = founder.disk.commitCount;

    member.replica.notifyNetworkChanged();
    group.waitUntilQuiet();

    assertThat(founder.disk.commitCount).isEqualTo(commitCount);
  }

  @Test
  void membersMeetAtTheRelayThatReplacedTheirs() {
    List<Address> newRelay = List.of(Address.parse("relay+tcp://new-relay:1"));
    member.powerOff();
    founder.transport.setAddresses(newRelay);
    restartMachine(founder);
    member.transport.setAddresses(newRelay);
    member.start();

    assertConvergenceAfterRestart();
  }

  @Test
  void newInvitationReconnectsMembersThatMovedAtOnce() {
    member.powerOff();
    moveMachine(founder, "moved-founder:1");
    member.transport.setAddresses(List.of(Address.parse("moved-member:1")));
    member.start();

    member.replica.join(founder.createInvitation());

    assertConvergenceAfterRestart();
  }

  @Test
  void repeatedOriginalJoinKeepsTheAddressesOfANewInvitation() {
    Invitation originalInvitation = founder.createInvitation();
    TestMachine joiner = group.startJoin(originalInvitation);
    group.waitUntilQuiet();
    member.powerOff();
    joiner.powerOff();
    moveMachine(founder, "moved-founder:1");
    joiner.transport.setAddresses(List.of(Address.parse("moved-joiner:1")));
    joiner.start();

    joiner.replica.join(founder.createInvitation());
    joiner.replica.join(originalInvitation);
    restartMachine(joiner);
    joiner.writeRow("row");

    group.assertConvergence(10_000, List.of(founder, joiner));
  }

  @Test
  void membersRegisterAtTheRelayOfANewInvitation() {
    List<TestMachine> members = List.of(member, group.addMember());
    members.forEach(each -> each.transport.setDirectlyReachable(false));
    moveMachine(founder, "relay+tcp://new-relay:1");
    members.forEach(each -> each.replica.join(founder.createInvitation()));
    group.waitUntilQuiet();

    founder.powerOff();
    member.writeRow("row");

    group.assertConvergence(10_000, members);
  }

  private void moveMachine(TestMachine machine, String address) {
    machine.transport.setAddresses(List.of(Address.parse(address)));
    machine.replica.notifyNetworkChanged();
    group.waitUntilQuiet();
  }

  private void assertConvergenceAfterRestart() {
    restartMachine(member);
    founder.writeRow("from founder");
    member.writeRow("from member");
    group.assertConvergence(10_000, List.of(founder, member));
  }

  private static void restartMachine(TestMachine machine) {
    machine.powerOff();
    machine.start();
  }
}
