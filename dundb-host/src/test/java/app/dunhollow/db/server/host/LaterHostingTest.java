package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host takes the owners of a group from its list if the founding record names no host. */
class LaterHostingTest {
  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualDevice founder = VirtualDevice.foundAndHostLater(fleet, 3);
  private final List<VirtualHost> owners = fleet.listOwners(founder.groupId);

  @Test
  void refillingHostRefusesTheWriteOfARemovedMember() {
    VirtualDevice member = founder.startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(15_000);
    member.stop();
    founder.removeDevice(member);
    founder.awaitReplicated();
    founder.stop();
    fleet.awaitSettled(List.of(founder));

    owners.get(0).restartEmpty();
    member.start();
    member.writeText("after the removal");
    for (VirtualHost other : owners.subList(1, 3)) {
      fleet.network.setDelayMillis(owners.get(0).transport, other.transport, 400);
      fleet.network.cutLinks(member.transport, other.transport);
    }
    fleet.scheduler.advanceTime(30_000);
    founder.start();
    fleet.scheduler.advanceTime(30_000);

    assertThat(founder.texts.contains("after the removal")).isFalse();
    assertThat(member.replica.getStatus().state()).isEqualTo(JoinState.REMOVED);
  }

  @Test
  void drainedHostWithOnlyTheFoundingRecordRedirectsAndErasesIt() {
    founder.awaitReplicated();
    founder.stop();
    for (VirtualHost owner : owners) {
      fleet.replaceHost(owner).start();
      assertThat(fleet.pollStatus()).isTrue();
    }
    founder.start();
    fleet.waitUntil(() -> owners.get(0).storage.getGroupCount() == 1);
    founder.stop();
    owners.subList(1, 3).forEach(VirtualHost::kill);

    founder.startJoiner().awaitWritable().stop();
    assertThat(fleet.pollStatus()).isTrue();
    assertThat(owners.get(0).storage.getGroupCount()).isZero();
  }
}
