package app.dunhollow.db.replication.fleet;

import app.dunhollow.db.core.net.Endpoint;

/**
 * One host of a {@link HostList}. Groups are assigned by {@code stableId}, so a machine that
 * replaces a host under the same stable id takes over exactly its groups.
 */
public record FleetHost(String stableId, Endpoint endpoint) {}
