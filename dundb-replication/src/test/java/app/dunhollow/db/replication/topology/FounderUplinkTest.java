package app.dunhollow.db.replication.topology;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bursts of joins of 160 KB from a founder without hosts. */
class FounderUplinkTest {
  private final TestGroup group = new TestGroup(0, 50);
  private TestMachine member;

  @Test
  void transfersThatWaitForARoundTripDoNotOccupyAFastUplink() {
    Invitation invitation = loadGroup(12_500_000);
    group.network.setDefaultDelayMillis(900);
    List<TestMachine> joiners = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      joiners.add(group.startJoin(invitation));
    }

    group.assertWithin(4_000, () -> joiners.stream().allMatch(TestMachine::isWritable));
  }

  /** Over TCP a redirected join takes four round trips, which are 7.2 s. */
  @Test
  void fullUplinkIsKeptForTheJoinerOnALongPath() {
    group.network.blockDatagrams();
    Invitation invitation = loadGroup(625_000);
    TestMachine remote = group.startJoin(invitation);
    group.network.setDelayMillis(remote.transport, group.founder.transport, 900);
    group.network.setDelayMillis(remote.transport, member.transport, 900);
    group.scheduler.advanceTime(2_000);
    List<TestMachine> joiners = new ArrayList<>(List.of(remote));
    for (int index = 0; index < 10; index++) {
      joiners.add(group.startJoin(invitation));
      group.scheduler.advanceTime(100);
    }

    group.assertWithin(6_000 - 3_000, () -> joiners.stream().allMatch(TestMachine::isWritable));
  }

  private Invitation loadGroup(long uplinkBytesPerSecond) {
    group.founder.transport.getUplink().setBytesPerSecond(uplinkBytesPerSecond);
    group.founder.writeRows("row", 16, 10_000);
    Invitation invitation = group.founder.createInvitation();
    member = group.addMember();
    return invitation;
  }
}
