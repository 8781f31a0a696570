package app.dunhollow.db.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How soon members converge on other links after a silent cut of their upstream. */
class FailoverTest {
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
}
