package app.dunhollow.db.replication.channel;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A path that passes pings, and silently drops full-sized datagrams. */
class SmallMtuTest {
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 50", "true, 50"})
  void largeRowCrossesThePath(boolean fromFounder, long delayMillis) {
    TestGroup group = new TestGroup(0, delayMillis);
    TestMachine member = group.addMember();
    group.getLink(group.founder, member).setMaxDatagramBytes(1_000);
    group.getLink(member, group.founder).setMaxDatagramBytes(1_000);

    (fromFounder ? group.founder : member).writeRows("row", 1, 3_000);

    group.assertConvergence(10_000, List.of(group.founder, member));
  }
}
