package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code dundb fleet status} exits with 0 only if the owners store their groups, and it does so in
 * the end.
 */
class SettlementTest {
  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualHost host = fleet.hosts.get(0);

  @Test
  void importWhoseFlushFailsConfirmsNoHandover() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(3);
    VirtualHost successor = startSuccessorWithFailingFlush();
    host.start();

    assertThat(fleet.pollStatus()).isFalse();
    assertThat(host.storage.getGroupCount()).isEqualTo(3);
    assertThat(successor.service.getPendingRepairCount()).isEqualTo(3);

    successor.storage.flushFailing = false;
    assertThat(fleet.pollStatus()).isTrue();
    assertThat(successor.storage.unflushedGroupIds).isEmpty();
    fleet.awaitSettled(founders);
  }

  @Test
  void hostStopsWhileItsFlushFails() {
    fleet.foundOfflineGroups(3);
    CompletableFuture<Void> closed = startSuccessorWithFailingFlush().service.closeReplicas();
    fleet.waitUntil(closed::isDone);
  }

  @Test
  void emptyHostThatReachesNoOtherHostIsPending() {
    fleet.foundOfflineGroups(3);
    host.restartEmpty();
    fleet
        .hosts
        .subList(1, 3)
        .forEach(other -> fleet.network.cutLinks(host.transport, other.transport));

    assertThat(fleet.pollStatus()).isFalse();
    assertThat(host.service.getPendingRepairCount()).isPositive();

    fleet.network.healAllLinks();
    assertThat(fleet.pollStatus()).isTrue();
    assertThat(host.storage.getGroupCount()).isEqualTo(3);
  }

  private VirtualHost startSuccessorWithFailingFlush() {
    // A host that has yet to notice that a device is gone pushes its group in a session.
    fleet.waitUntil(
        () -> fleet.hosts.stream().allMatch(each -> each.readGauge("dundb.loaded.groups") == 0));
    host.kill();
    VirtualHost successor = fleet.replaceHost(host);
    successor.storage.flushFailing = true;
    successor.start();
    fleet.waitUntil(() -> successor.storage.unflushedGroupIds.size() == 3);
    return successor;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void settledOwnersHoldEveryReplicatedWriteAndSnapshot(long seed) {
    Random random = new Random(seed);
    VirtualDevice moved = VirtualDevice.found(fleet, fleet.startOtherFleet(), "first");
    moved.awaitReplicated();
    moved.changeFleet(fleet.credential);
    List<VirtualDevice> founders =
        List.of(
            VirtualDevice.found(fleet, fleet.credential, "first"),
            VirtualDevice.foundAndHostLater(fleet, 1),
            moved);
    founders.forEach(VirtualDevice::awaitReplicated);
    founders.forEach(VirtualDevice::stop);

    for (int round = 0; round < 4; round++) {
      VirtualHost stopped = listHosts().get(random.nextInt(3));
      stopped.kill();
      for (VirtualDevice founder : founders) {
        founder.start();
        // This size makes the hosts request a snapshot.
        founder.writeText(round + "y".repeat(20_000));
        founder.createInvitation(InvitationOptions.DEFAULT);
      }
      founders.forEach(VirtualDevice::awaitReplicated);
      fleet.scheduler.advanceTime(random.nextInt(4_000));
      founders.forEach(VirtualDevice::stop);
      switch ((int) (round + seed) % 4) {
        case 0 -> stopped.start();
        case 1 -> {
          stopped.storage = new MemoryHostStorage();
          stopped.start();
        }
        case 2 -> {
          fleet.replaceHost(stopped).start();
          stopped.start();
        }
        default -> fleet.replaceHost(stopped).start();
      }

      assertThat(fleet.pollStatus()).isTrue();
      // Each check below restarts the hosts, so the copies are compared first.
      listHosts().forEach(VirtualHost::kill);
      for (VirtualDevice founder : founders) {
        assertThat(
                listHosts().stream()
                    .map(owner -> owner.storage.findDigest(founder.groupId))
                    .distinct())
            .singleElement()
            .isNotNull();
      }
      int firstOwnerIndex = random.nextInt(3);
      for (int offset = 0; offset < 3; offset++) {
        assertOwnerAloneServes(founders, (firstOwnerIndex + offset) % 3);
      }
    }
  }

  private void assertOwnerAloneServes(List<VirtualDevice> founders, int ownerIndex) {
    listHosts().forEach(VirtualHost::kill);
    listHosts().forEach(VirtualHost::start);
    assertThat(fleet.pollStatus()).isTrue();
    List<VirtualHost> others = new ArrayList<>(listHosts());
    VirtualHost owner = others.remove(ownerIndex);
    others.forEach(VirtualHost::kill);
    for (VirtualDevice founder : founders) {
      // A joiner learns the address of a later owner only from a host that its invitation names.
      if (!founder.invitation.getDonors().contains(owner.entry.endpoint())) {
        assertThat(fleet.hosts.indexOf(owner)).isGreaterThanOrEqualTo(3);
        continue;
      }
      VirtualDevice joiner = founder.startJoiner().awaitWritable();
      assertThat(joiner.texts.containsAll(founder.texts)).isTrue();
      joiner.stop();
    }
    others.forEach(VirtualHost::start);
    assertThat(fleet.pollStatus()).isTrue();
  }

  private List<VirtualHost> listHosts() {
    return fleet.hosts.stream()
        .filter(each -> fleet.hostList.containsHost(each.key.getId()))
        .toList();
  }
}
