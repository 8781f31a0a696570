package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One group's joiners overload a host, which admits only its minimum. */
class GroupFloodTest {
  private final VirtualFleet fleet = new VirtualFleet(1);

  @Test
  @ExpectedToFail("The joins of all groups share one class of the admission controller")
  void floodOfOneGroupLeavesRoomForAnother() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(2);
    fleet.hosts.get(0).queueDelayMillis = 1_000;
    for (int index = 0; index < 1_024; index++) {
      founders.get(0).startJoiner();
    }

    VirtualDevice joiner = founders.get(1).startJoiner();
    fleet.scheduler.advanceTime(5_000);

    assertThat(joiner.replica.getStatus().state()).isEqualTo(JoinState.WRITABLE);
  }
}
