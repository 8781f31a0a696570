package app.dunhollow.db.replication.watch;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.HashSet;
import java.util.Set;

/**
 * On a host: makes a group's dormant writers open it while the host needs a snapshot, and has no
 * session with a device that can build one. Confined to the group's executor.
 */
public final class WriterRequest {
  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final HostPolicy policy;
  private Cancellable request = () -> {};

  /** The version whose writers are requested, or 0. */
  private long membershipVersion;

  public WriterRequest(ReplicaState state, SyncSessionTable sessions, HostPolicy policy) {
    this.state = state;
    this.sessions = sessions;
    this.policy = policy;
  }

  /** Call in each pass. */
  public void updateRequest(boolean needsSnapshot) {
    if (!needsSnapshot
        || sessions.stream().anyMatch(peer -> peer.getConfirmations().canPeerBuildSnapshot())) {
      cancel();
    } else if (membershipVersion != state.getMembershipVersion()) {
      cancel();
      membershipVersion = state.getMembershipVersion();
      Set<MachineId> writers = new HashSet<>();
      state.getMembership().getDevices().forEach(device -> writers.add(device.id()));
      writers.removeIf(device -> !state.getMembership().isWriter(device));
      request = policy.requestSessions(state.getGroupId(), writers);
    }
  }

  public void cancel() {
    if (membershipVersion != 0) {
      membershipVersion = 0;
      request.cancel();
    }
  }
}
