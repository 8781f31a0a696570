package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import java.util.HashSet;
import java.util.Set;

/**
 * The machines that have refused a group, since it was opened, because their operator has deleted
 * it. Their earlier confirmations are void.
 */
public final class OperatorDeletions {
  private final Set<MachineId> hosts = new HashSet<>(0);

  public void addHost(MachineId host) {
    hosts.add(host);
  }

  /** A deletion is final, so only a move to another fleet ends this. */
  public boolean includesPresentHost(ReplicaState state) {
    return !hosts.isEmpty() && hosts.stream().anyMatch(state.getMembership()::isHost);
  }
}
