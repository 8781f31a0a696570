package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A sync between healthy hosts ends by their confirmations, not by its timeout. */
class SyncConfirmationTest {
  private final VirtualFleet fleet = new VirtualFleet(3);

  /** The concurrent appends fail, so the member's host is syncing when later entries arrive. */
  @Test
  void entriesOfAnotherHostDuringASyncLeaveNoRepairPending() {
    VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
    founder.awaitReplicated();
    VirtualDevice member = founder.startJoiner();
    fleet.network.cutLinks(member.transport, fleet.listOwners(founder.groupId).get(0).transport);
    member.awaitWritable();
    fleet.scheduler.advanceTime(30_000);
    fleet.awaitSettled(List.of(founder));

    founder.writeText("founder");
    member.writeText("member");
    member.awaitReplicated();
    member.stop();

    for (int index = 0; index < 10; index++) {
      founder.writeText("write " + index);
      fleet.scheduler.advanceTime(900);
    }
    assertThat(fleet.scheduler.runUntil(this::hasPendingRepair, 60_000)).isFalse();
  }

  private boolean hasPendingRepair() {
    return fleet.hosts.stream().anyMatch(host -> host.service.getPendingRepairCount() > 0);
  }
}
