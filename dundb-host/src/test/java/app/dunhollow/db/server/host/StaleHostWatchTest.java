package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.join.EndpointMessages;
import app.dunhollow.db.replication.proto.DormantRecord;
import app.dunhollow.db.replication.watch.GroupWatcher;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host that has restarted confirms a dormant group only after it has caught up on it. */
class StaleHostWatchTest {
  /** Devices reach the returning host long before the other hosts do. */
  private static final long HOST_DELAY_MILLIS = 400;

  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualDevice founder = fleet.foundOfflineGroups(1).get(0);
  private final VirtualHost staleHost = fleet.hosts.get(0);
  private final Identity key = Identity.generate(fleet.random);
  private final Machine machine =
      fleet.createMachine(key, fleet.network.attach(key.getId(), List.of()));
  private boolean confirmed;
  private boolean openDue;

  @Test
  void groupWithAMissedWriteOpensWithoutAConfirmation() {
    staleHost.kill();
    founder.start();
    founder.writeText("replicated");
    fleet.scheduler.advanceTime(10_000);
    founder.awaitReplicated();
    founder.stop();

    restartAndWatch(founder.groupId);

    assertThat(confirmed).isFalse();
    assertThat(openDue).isTrue();
  }

  @Test
  void unchangedGroupIsConfirmedAndStaysDormant() {
    staleHost.kill();

    restartAndWatch(founder.groupId);

    assertThat(confirmed).isTrue();
    assertThat(openDue).isFalse();
  }

  @Test
  void unchangedGroupIsConfirmedWhileAnotherOwnerIsDown() {
    staleHost.kill();
    fleet.hosts.get(1).kill();

    restartAndWatch(founder.groupId);

    assertThat(confirmed).isTrue();
    assertThat(openDue).isFalse();
  }

  /** The record names only {@link #staleHost}, so that its answer alone is a majority. */
  private void restartAndWatch(GroupId groupId) {
    DormantRecord record =
        DormantRecord.newBuilder()
            .setDigest(staleHost.storage.findDigest(groupId))
            .addAllHosts(EndpointMessages.toMessages(List.of(staleHost.entry.endpoint())))
            .setOpenAtMillis(fleet.scheduler.getWallMillis() + VirtualFleet.TIMEOUT_MILLIS)
            .setMachineHash(GroupWatcher.computeMachineHash(machine))
            .build();
    staleHost.start();
    for (VirtualHost other : fleet.hosts.subList(1, 3)) {
      fleet.network.setDelayMillis(staleHost.transport, other.transport, HOST_DELAY_MILLIS);
    }
    new GroupWatcher(machine)
        .watchGroup(
            groupId,
            record,
            new GroupWatcher.Listener() {
              @Override
              public void onStatusChanged(GroupWatcher.Status status) {
                confirmed |= status.caughtUp();
              }

              @Override
              public void onOpenDue() {
                openDue = true;
              }
            });
    fleet.scheduler.advanceTime(20_000);
  }
}
