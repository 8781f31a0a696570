package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.internal.events.CallbackExecutors;
import app.dunhollow.db.internal.events.StatusPublisher;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.transport.virtual.VirtualLink;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JoinTrafficTest {
  @TempDir Path directory;

  @Test
  void packetsOfAJoinerDoNotDependOnTheTableCount() {
    assertThat(countJoinerPackets(60)).isPositive().isEqualTo(countJoinerPackets(1));
  }

  @Test
  void waitsShorterThanARoundTripStillReachCaughtUp() {
    runAfterJoin(
        1,
        (scheduler, uplink, joiner) -> {
          uplink.setDelayMillis(900);
          List<Boolean> results = new ArrayList<>();
          for (int index = 0; index < 10; index++) {
            Supplier<GroupStatus> ownExchange = joiner.requestExchange(/* needsMajority= */ true);
            scheduler.advanceTime(200);
            assertThat(ownExchange.get().caughtUp()).isFalse();
            results.add(joiner.getStatus().caughtUp());
          }
          return assertThat(results).startsWith(false, false, false, false).contains(true);
        });
  }

  @Test
  void timedOutWaitIgnoresAnExchangeThatBeganBeforeIt() {
    runAfterJoin(
        1,
        (scheduler, uplink, joiner) -> {
          uplink.setDelayMillis(900);
          joiner.requestExchange(/* needsMajority= */ true);
          scheduler.advanceTime(500);
          Supplier<GroupStatus> ownExchange = joiner.requestExchange(/* needsMajority= */ true);
          assertThat(scheduler.runUntil(() -> joiner.getStatus().caughtUp(), 5_000)).isTrue();
          StatusPublisher publisher =
              new StatusPublisher(
                  joiner::getStatus,
                  new CallbackExecutors(Runnable::run, scheduler, Runnable::run));

          GroupStatus status =
              publisher.awaitStatus(ownExchange, GroupStatus::caughtUp, Duration.ZERO);

          return assertThat(status.caughtUp()).isFalse();
        });
  }

  private long countJoinerPackets(int tableCount) {
    return runAfterJoin(tableCount, (scheduler, uplink, joiner) -> uplink.getPacketCount());
  }

  private interface JoinedAction<T> {
    T run(VirtualScheduler scheduler, VirtualLink uplink, GroupEngine joiner);
  }

  private <T> T runAfterJoin(int tableCount, JoinedAction<T> action) {
    VirtualScheduler scheduler = new VirtualScheduler();
    Environment environment = new Environment(scheduler, new Random(1), scheduler);
    VirtualNetwork network = new VirtualNetwork(scheduler, environment.random());
    Identity founderKey = Identity.generate(environment.random());
    Identity joinerKey = Identity.generate(environment.random());
    VirtualTransport founderTransport =
        network.attach(founderKey.getId(), List.of(Address.parse("founder:1")));
    VirtualTransport joinerTransport = network.attach(joinerKey.getId(), List.of());
    Founding founding =
        Founding.create(
            founderKey, founderTransport.getLocalAddresses(), null, environment.random());
    GroupEngine founder =
        createEngine(
            new Machine(
                founderKey, environment, founderTransport.startProcess(founderKey, environment)),
            founding,
            tableCount);
    GroupEngine joiner =
        createEngine(
            new Machine(
                joinerKey, environment, joinerTransport.startProcess(joinerKey, environment)),
            founding,
            tableCount);
    try {
      List<String> schema = new ArrayList<>();
      for (int index = 0; index < tableCount; index++) {
        schema.add("CREATE TABLE table_" + index + " (id TEXT PRIMARY KEY)");
      }
      founder.foundGroup(founding, "Home", schema);
      joiner.joinGroup(
          Invitation.parse(
              founder.getMembership().createInvitation(InvitationOptions.DEFAULT).text()));

      assertThat(scheduler.runUntil(() -> joiner.getStatus().state() == GroupState.WRITABLE, 1_000))
          .isTrue();
      assertThat(joiner.getStatus().tablesSynced()).isEqualTo(tableCount);
      return action.run(scheduler, network.getLink(joinerTransport, founderTransport), joiner);
    } finally {
      founder.close();
      joiner.close();
    }
  }

  private GroupEngine createEngine(Machine machine, Founding founding, int tableCount) {
    Path file = directory.resolve(machine.identity().getId() + "-" + tableCount + ".db");
    GroupEngine engine =
        new GroupEngine(machine, founding.getGroupId(), file, store -> store, EngineListener.NONE);
    machine.network().acceptStreams(new ReplicaRouter(groupId -> engine.getReplica()));
    return engine;
  }
}
