package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One group's joiners overload a host, which admits only its minimum. */
class GroupFloodTest {
  private final VirtualFleet fleet = new VirtualFleet(1);

  @Test
  void floodOfOneGroupLeavesRoomForAnother() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(11);
    fleet.hosts.get(0).queueDelayMillis = 1_000;
    for (int index = 0; index < 1_024; index++) {
      founders.get(0).startJoiner();
    }

    List<VirtualDevice> joiners =
        founders.stream().skip(1).map(VirtualDevice::startJoiner).toList();
    fleet.scheduler.advanceTime(1_500);

    assertThat(joiners)
        .allMatch(joiner -> joiner.replica.getStatus().state() == JoinState.WRITABLE);
  }
}
