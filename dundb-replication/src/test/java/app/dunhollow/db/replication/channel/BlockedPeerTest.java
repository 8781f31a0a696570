package app.dunhollow.db.replication.channel;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine whose network threads answer while its group's executor is blocked. */
class BlockedPeerTest {
  @ParameterizedTest
  @ValueSource(longs = {50, 900})
  void devicesLeaveAHostWhoseDiskHangs(long delayMillis) {
    TestGroup group = new TestGroup(3, delayMillis);
    TestMachine member = group.addMember();
    group.hosts.get(0).replica.getExecutor().acquire();

    group.founder.writeRow("row");

    group.assertConvergence(10_000, List.of(group.founder, member));
    group.assertWithin(10_000, () -> group.founder.getStatus().replicated());
    long exchange = member.replica.requestExchange(/* needsMajority= */ true);
    group.assertWithin(10_000, () -> member.getStatus().isCaughtUpSince(exchange));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  void membersLeaveAFounderWithAnOpenTransactionAndReturn(int memberCount) {
    TestGroup group = new TestGroup(0, 900);
    List<TestMachine> members = group.addMembers(memberCount);
    group.founder.replica.getExecutor().acquire();

    members.get(0).writeRow("first");
    group.assertConvergence(10_000, members);
    group.waitUntilQuiet();
    members.get(1).writeRow("second");
    group.assertConvergence(10_000, members);

    group.founder.replica.getExecutor().release();
    group.founder.writeRow("third");
    members.add(group.founder);
    group.assertConvergence(10_000, members);
  }

  @Test
  void blockedPeerDoesNotCountAsConnected() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    group.founder.replica.getExecutor().acquire();

    member.writeRow("row");
    group.assertWithin(10_000, () -> member.getStatus().connectedPeerCount() == 0);

    group.founder.replica.getExecutor().release();
    group.assertWithin(1_000, () -> member.getStatus().connectedPeerCount() == 1);
  }
}
