package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How soon members converge on other links after a silent cut of their upstream. */
class FailoverTest {
  private static final long ROUND_TRIP_MILLIS = 1_800;
  private static final long STALL_MILLIS = 1_500;

  @Test
  void nextHostSendsTheMissedEntriesInItsFirstAnswer() {
    TestGroup group = new TestGroup(3, 900);
    TestMachine member = group.addMember();
    exchangeData(group);
    group.partition(List.of(member), List.of(group.hosts.get(0), group.founder));
    group.founder.writeRow("row");

    group.assertConvergence(STALL_MILLIS + ROUND_TRIP_MILLIS, List.of(group.founder, member));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWayCutStartsOtherDialsBeforeTheSuspicion(boolean towardMember) {
    TestGroup group = new TestGroup(1, 900);
    TestMachine member = group.addMember();
    TestMachine host = group.hosts.get(0);
    exchangeData(group);

    (towardMember ? group.getLink(host, member) : group.getLink(member, host)).cut();
    member.writeRow("row");

    // One delay for the packets in flight, a dial, and one delay for the entry.
    group.assertConvergence(STALL_MILLIS + 2 * ROUND_TRIP_MILLIS, List.of(group.founder, member));
  }

  @Test
  void peersBehindOneWayLinksDoNotDelayABacklogInTurn() {
    TestGroup group = new TestGroup(1, 50);
    List<TestMachine> members = group.addMembers(4);
    TestMachine host = group.hosts.get(0);
    TestMachine receiver = members.get(0);
    List<TestMachine> holders = members.subList(1, 4);
    group.founder.powerOff();
    group.partition(List.of(host, receiver), holders);
    group.waitUntilQuiet();
    holders.get(0).writeRows("row", 30, 10_000);
    group.waitUntilQuiet();

    holders.subList(1, 3).forEach(holder -> group.getLink(holder, host).heal());
    group.scheduler.advanceTime(2_100);
    group.getLink(holders.get(0), host).heal();
    group.getLink(host, holders.get(0)).heal();

    group.assertConvergence(3_000, List.of(receiver, holders.get(0)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersThatDialedEachOtherSendALargeCommitOnce(boolean fromFounder) {
    TestGroup group = new TestGroup(0, 900);
    TestMachine member = group.addMember();
    TestMachine sender = fromFounder ? group.founder : member;
    TestMachine receiver = fromFounder ? member : group.founder;
    group.partition(List.of(sender), List.of(receiver));
    group.waitUntilQuiet();
    group.network.healAllLinks();
    group.scheduler.advanceTime(5_000);
    long initialBytes = receiver.getReceivedBytes(sender);

    sender.writeRows("row", 1, 20_000);

    group.waitUntilQuiet();
    assertThat(receiver.getReceivedBytes(sender) - initialBytes).isBetween(20_000L, 25_000L);
  }

  @Test
  void hostsThatDialedEachOtherSendABacklogOnce() {
    TestGroup group = new TestGroup(3, 900);
    TestMachine member = group.addMember();
    TestMachine sender = group.hosts.get(0);
    TestMachine receiver = group.hosts.get(1);
    group.partition(List.of(group.founder, sender), List.of(member, receiver, group.hosts.get(2)));
    group.founder.writeRows("row", 20, 10_000);
    group.waitUntilQuiet();
    long initialBytes = receiver.getReceivedBytes(sender);

    group.network.healLinks(sender.transport, receiver.transport);

    group.assertConvergence(10_000, List.of(group.founder, member));
    assertThat(receiver.getReceivedBytes(sender) - initialBytes).isBetween(200_000L, 250_000L);
  }

  @Test
  void peerThatClosesStreamsAfterAProofRequestIsDialedWithoutBackoff() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine responder = group.addMember();
    responder.powerOff();
    TestMachine caller = group.addMember();
    group.founder.powerOff();
    caller.writeRow("row");

    for (int index = 0; index < 7; index++) {
      long receivedBytes = caller.getReceivedBytes(responder);
      responder.start();
      group.assertWithin(60_000, () -> caller.getReceivedBytes(responder) > receivedBytes);
      responder.replica.close();
      group.scheduler.advanceTime(100);
      responder.powerOff();
    }
    responder.start();

    group.assertConvergence(10_000, List.of(caller, responder));
  }

  @Test
  void idleDeviceThatFindsNoUpstreamSearchesAllMembers() {
    TestGroup group = new TestGroup(1, 50);
    group.useRelay();
    List<TestMachine> members = group.addMembers(10);
    members.sort(Comparator.comparing(member -> member.identity.getId()));
    group.scheduler.advanceTime(120_000);
    List<TestMachine> unreachable = new ArrayList<>(members.subList(0, 8));
    unreachable.addAll(List.of(group.founder, group.hosts.get(0)));

    group.partition(List.of(members.get(9)), unreachable);
    group.founder.writeRow("row");

    group.assertConvergence(10_000, List.of(group.founder, members.get(9)));
  }

  @Test
  void activeTreeFindsAMemberThatKnowsNoneOfItsNeighbors() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> known = group.addMembers(4);
    known.sort(Comparator.comparing(member -> member.identity.getId()));
    TestMachine stale = known.remove(3);
    stale.powerOff();
    group.partition(List.of(stale), group.addMembers(8).subList(0, 7));
    group.partition(List.of(stale), known);
    group.partition(List.of(stale), List.of(group.founder));
    group.scheduler.advanceTime(20_000); // Between two periodic samples
    group.founder.writeRow("row");

    stale.start();

    group.assertConvergence(3_000, List.of(group.founder, stale));
  }

  @Test
  void stalledConnectionIsReplacedBeforeItsSessionEnds() {
    TestGroup group = new TestGroup(1, 900);
    group.network.blockDatagrams();
    TestMachine member = group.addMember();
    TestMachine host = group.hosts.get(0);
    group.partition(List.of(member), List.of(group.founder));
    exchangeData(group);

    group.getLink(host, member).cut();
    group.founder.writeRow("row");
    group.scheduler.advanceTime(1_000);
    group.getLink(host, member).heal();

    group.assertConvergence(
        STALL_MILLIS - 1_000 + 2 * ROUND_TRIP_MILLIS, List.of(group.founder, member));
  }

  @Test
  void backlogDoesNotWaitForAnUpstreamThatOnlyOthersReach() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> members = group.addMembers(2);
    TestMachine returning = members.get(0);
    returning.powerOff();
    group.founder.writeRows("row", 40, 10_000);
    group.waitUntilQuiet();
    group.partition(List.of(returning), List.of(group.founder));

    returning.start();

    group.assertConvergence(3_500, members);
  }

  @Test
  void deviceBridgesHostsAsSoonAsItHasDialedTheOther() {
    TestGroup group = new TestGroup(3, 900);
    TestMachine member = group.addMember();
    group.partition(List.of(member), List.of(group.hosts.get(0), group.founder));
    group.waitUntilQuiet();
    exchangeData(group);

    group.partition(group.hosts.subList(0, 1), group.hosts.subList(1, 3));
    group.founder.writeRows("row", 30, 10_000);

    group.assertConvergence(8_500, List.of(group.founder, member));
  }

  @Test
  void deviceBridgesToTheTreeOfAHostThatItDoesNotKnow() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    group.founder.powerOff();
    List<TestMachine> newHosts = group.replaceHosts(1, 1);
    group.waitUntilQuiet();
    member.writeRows("row", 30, 10_000);
    group.partition(List.of(group.founder), group.hosts);
    group.partition(List.of(group.founder), newHosts);

    group.founder.start();

    group.assertConvergence(5_000, List.of(group.founder, member));
  }

  private static void exchangeData(TestGroup group) {
    group.founder.writeRow("earlier row");
    group.scheduler.advanceTime(10_000);
  }
}
