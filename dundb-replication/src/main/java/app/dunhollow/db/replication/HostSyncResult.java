package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.MachineId;
import java.util.List;

/**
 * The outcome of {@code Replica.syncWithHosts}.
 *
 * @param hosts the group's latest hosts in this host's fleet; empty if the stored records name none
 * @param confirmedHosts the other hosts that have stored all that this host held at the request
 * @param usedByOthers whether any machine but a present host had a stream since the request, so
 *     that this host may hold later entries which {@code confirmedHosts} lack
 */
public record HostSyncResult(
    List<MachineId> hosts, List<MachineId> confirmedHosts, boolean usedByOthers) {

  /** The group is not stored here, or failed to load. */
  public static final HostSyncResult FAILED = new HostSyncResult(List.of(), List.of(), true);
}
