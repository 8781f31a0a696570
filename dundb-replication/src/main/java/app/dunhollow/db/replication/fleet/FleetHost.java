package app.dunhollow.db.replication.fleet;

import app.dunhollow.db.core.net.Endpoint;

/**
 * One host of a {@link HostList}. Groups are assigned by {@code stableId} and {@code zone}, so a
 * machine that replaces a host under the same two takes over exactly its groups.
 *
 * @param zone names the hosts that can fail together; empty in a fleet without zones
 */
public record FleetHost(String stableId, Endpoint endpoint, String zone) {
  public FleetHost(String stableId, Endpoint endpoint) {
    this(stableId, endpoint, "");
  }
}
