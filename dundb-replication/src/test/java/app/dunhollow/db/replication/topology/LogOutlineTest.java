package app.dunhollow.db.replication.topology;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.SyncMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogOutlineTest {
  /** The summary of 30 authors exceeds the one packet that a probe allows. */
  @Test
  void largeSummaryFollowsAnOutlineThatFitsTheFirstPacket() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> members = group.addMembers(30);
    TestMachine dialer = members.remove(0);
    TestMachine source = members.remove(0);
    dialer.transport.setDirectlyReachable(false);
    group.network.isolateMachine(dialer.transport);
    members.forEach(member -> member.writeRows("row of " + member.identity.getId(), 1, 1_500));
    group.waitUntilQuiet();
    members.forEach(TestMachine::powerOff);
    group.founder.powerOff();
    dialer.writeRow("row of the dialer");
    group.network.setDelayMillis(dialer.transport, source.transport, 900);
    group.scheduler.advanceTime(20_000);

    List<SyncMessage> messages = new ArrayList<>();
    dialer.onMessage =
        message -> messages.add(RefusedInputException.parseInput(SyncMessage.parser(), message));

    group.network.healAllLinks();
    group.assertWithin(10_000, () -> dialer.disk.getRows().containsAll(source.disk.getRows()));

    assertThat(messages.get(0).getState().getOutline().getSequencesCount())
        .isGreaterThanOrEqualTo(members.size());
    assertThat(messages.get(0).getSerializedSize()).isLessThan(500);
    assertThat(messages.get(1).getState().getSummary().getSerializedSize()).isGreaterThan(2_000);
  }
}
