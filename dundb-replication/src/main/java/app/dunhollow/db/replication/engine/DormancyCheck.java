package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.fleet.RelayAuthorizations;
import app.dunhollow.db.replication.join.EndpointMessages;
import app.dunhollow.db.replication.maintenance.WriterListings;
import app.dunhollow.db.replication.proto.DormantRecord;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.state.OwnAddresses;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.watch.GroupWatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides whether a {@link GroupWatcher} can replace a device's replica without any loss. */
final class DormancyCheck {
  /** A sooner deadline is part of the present activity. A later one opens the group again. */
  private static final long MIN_DORMANT_MILLIS = 30_000;

  /** A group opens after one to two times this, so that the other machines see the device. */
  private static final int REFRESH_MILLIS = (int) TimeUnit.DAYS.toMillis(7);

  private DormancyCheck() {}

  /** Returns null while the group has work, or needs a peer other than its hosts. */
  static @Nullable DormantRecord createRecord(SyncEngine engine, ReplicaStatus status) {
    ReplicaState state = engine.getState();
    Machine machine = state.getMachine();
    long idleMillis = engine.loop.getTimerDelayMillis();
    if (!isSynced(status)
        || idleMillis < MIN_DORMANT_MILLIS
        || engine.needsAnotherPass()
        || engine.snapshotScheduler.isBuilding()
        || !hasOnlyHostSessions(engine)) {
      return null;
    }
    List<Address> relays = new ArrayList<>(OwnAddresses.listAddresses(machine, state));
    relays.removeIf(address -> !address.isRelayed());
    List<Endpoint> members = state.getMembership().listDialableDevices(state.getSelf());
    // A member that is cut off from the hosts must be able to dial this device.
    if (!members.stream().allMatch(member -> relays.containsAll(member.addresses()))) {
      return null;
    }
    long refreshMillis =
        (long) REFRESH_MILLIS + machine.environment().random().nextInt(REFRESH_MILLIS);
    DormantRecord.Builder record =
        DormantRecord.newBuilder()
            .setDigest(state.getAncestry().computeFrontierDigest())
            .addAllHosts(EndpointMessages.toMessages(state.getMembership().getHosts()))
            .addAllListingSecrets(WriterListings.listSecrets(state))
            .setHasDialableMembers(!members.isEmpty())
            .setOpenAtMillis(
                machine.environment().clock().getWallMillis() + Math.min(idleMillis, refreshMillis))
            .setMachineHash(GroupWatcher.computeMachineHash(machine));
    relays.forEach(relay -> record.addRelays(relay.uri()));
    if (!relays.isEmpty()) {
      record.setRelayAuthorization(
          RelayAuthorizations.createAuthorization(
              state.getGroupId(), state.getMembership().getHosting()));
    }
    return record.build();
  }

  private static boolean isSynced(ReplicaStatus status) {
    return (status.state() == JoinState.WRITABLE || status.state() == JoinState.READ_ONLY)
        && status.caughtUp()
        && status.lastSyncedAtMillis() != null
        && status.replicated()
        && status.delivered()
        && status.lastError() == null;
  }

  private static boolean hasOnlyHostSessions(SyncEngine engine) {
    int sessionCount = 0;
    for (SyncSession session : engine.sessions) {
      if (!session.isPeerHost() || !session.getChannel().hasFeature(Feature.GROUP_WATCH)) {
        return false;
      }
      sessionCount++;
    }
    return sessionCount == engine.channels.getOpen().size();
  }
}
