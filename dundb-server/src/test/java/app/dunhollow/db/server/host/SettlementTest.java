package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
}
