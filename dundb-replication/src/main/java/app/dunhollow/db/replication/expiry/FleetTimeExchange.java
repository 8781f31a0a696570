package app.dunhollow.db.replication.expiry;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.proto.SessionState;
import app.dunhollow.db.replication.state.ReplicaState;

/**
 * Writes and reads {@code SessionState.fleet_millis} on one session between a host and a device.
 */
public final class FleetTimeExchange {
  private static final long UNKNOWN_TIME = 0;

  private final ReplicaState replicaState;
  private final ExpiryClock expiryClock;
  private final Channel channel;
  private boolean stateSent;
  private boolean stateReceived;
  private boolean timeSent;

  public FleetTimeExchange(ReplicaState replicaState, ExpiryClock expiryClock, Channel channel) {
    this.replicaState = replicaState;
    this.expiryClock = expiryClock;
    this.channel = channel;
  }

  /** Returns whether this host has learned the fleet's time since its first state. */
  public boolean isUpdateOwed() {
    return stateSent && !timeSent && !isPeerHost() && expiryClock.findFleetMillis() != null;
  }

  public void addToState(SessionState.Builder state) {
    if (!replicaState.isHost() || timeSent || isPeerHost()) {
      return;
    }
    Long offsetMillis = expiryClock.findHostOffsetMillis();
    if (offsetMillis == null) {
      state.setFleetMillis(UNKNOWN_TIME);
    } else if (offsetMillis != 0 || stateSent) {
      state.setFleetMillis(
          replicaState.getMachine().environment().clock().getWallMillis() + offsetMillis);
    }
    stateSent = true;
    timeSent = offsetMillis != null;
  }

  public void handleState(SessionState state) {
    Long fleetMillis = stateReceived ? null : channel.findPeerWallMillis();
    stateReceived = true;
    if (state.hasFleetMillis()) {
      fleetMillis = state.getFleetMillis();
    }
    if (fleetMillis != null && fleetMillis != UNKNOWN_TIME && isPeerHost()) {
      expiryClock.recordFleetTime(fleetMillis);
    }
  }

  private boolean isPeerHost() {
    return replicaState.getMembership().isHost(channel.getPeer());
  }
}
