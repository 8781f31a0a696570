package app.dunhollow.db.replication;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device finds the machines that connect it to the rest of its group. */
class MemberSearchTest {
  private final TestGroup group = new TestGroup(3, 50);
  private final TestMachine founder = group.founder;

  @Test
  void newInvitationLeadsAMemberToTheHostsThatReplacedItsOwn() {
    TestMachine member = group.addMember();
    member.powerOff();
    group.partition(List.of(member), List.of(founder));
    group.replaceHosts(3, 3);
    group.waitUntilQuiet();
    group.hosts.forEach(TestMachine::powerOff);
    member.start();
    member.writeRow("from member");
    founder.writeRow("from founder");
    group.waitUntilQuiet();

    member.replica.join(founder.createInvitation());

    group.assertConvergence(10_000, List.of(founder, member));
  }

  @Test
  void deviceFindsTheSuccessorsOfItsDrainedHosts() {
    TestGroup fleet = new TestGroup(6, 50);
    TestMachine member = fleet.addMember();
    member.powerOff();
    fleet.partition(List.of(member), List.of(fleet.founder));
    Collections.reverse(fleet.hosts); // The group's own hosts come first.
    fleet.replaceHosts(3, 0);
    fleet.waitUntilQuiet();
    fleet.hosts.subList(0, 3).forEach(TestMachine::powerOff);

    member.start();
    member.writeRow("row");

    fleet.assertConvergence(10_000, List.of(fleet.founder, member));
  }

  @Test
  void soleLinkBetweenTwoPartitionsOfHostsIsFoundAmongManyOfflineMembers() {
    group.addMembers(30).forEach(TestMachine::powerOff);
    TestMachine member = group.addMember();
    group.partition(
        List.of(founder, group.hosts.get(0)),
        List.of(member, group.hosts.get(1), group.hosts.get(2)));
    founder.writeRow("from founder");
    member.writeRow("from member");
    group.scheduler.advanceTime(15_000);

    group.network.healLinks(founder.transport, member.transport);

    group.assertConvergence(10_000, List.of(founder, member));
  }

  @Test
  @ExpectedToFail("A device whose host reaches all other hosts dials no member")
  void deviceBelowAHostDialsAMemberThatCanDialNobody() {
    TestMachine member = group.addMember();
    member.transport.setDirectlyReachable(false);
    group.partition(List.of(founder), group.hosts);

    founder.writeRow("from founder");
    member.writeRow("from member");

    group.assertConvergence(10_000, List.of(founder, member));
  }
}
