package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The member search of a large group in which nobody has written for a while. */
class IdleGroupTest {
  private static final int MEMBER_COUNT = 12;

  private final TestGroup group = new TestGroup(0, 900);
  private final List<TestMachine> online = new ArrayList<>();

  /** Only the search can connect the two worst-ranked members. */
  @BeforeEach
  void powerOffAllButTwoMembers() {
    group.useRelay();
    List<TestMachine> members = group.addMembers(MEMBER_COUNT);
    members.sort(Comparator.comparing(member -> member.identity.getId()));
    group.scheduler.advanceTime(90_000);
    group.founder.powerOff();
    members.subList(0, MEMBER_COUNT - 2).forEach(TestMachine::powerOff);
    online.addAll(members.subList(MEMBER_COUNT - 2, MEMBER_COUNT));
    group.scheduler.advanceTime(15_000);
  }

  @Test
  void idleMembersFindEachOther() {
    assertThat(online).allMatch(member -> member.getStatus().connectedPeerCount() == 1);
  }

  @Test
  void writeStartsTheSearchAtOnce() {
    online.get(0).writeRow("row");

    group.assertConvergence(6_000, online);
  }

  @Test
  void restartedMemberSearchesAtOnce() {
    online.get(0).powerOff();
    online.get(0).start();

    group.assertWithin(7_000, () -> online.get(0).getStatus().connectedPeerCount() == 1);
  }
}
