package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.SerialExecutor;
import java.util.function.BooleanSupplier;

/**
 * What the background tasks of one host share.
 *
 * @param executor the maintenance executor
 * @param underLoad whether devices are waiting, so that background work has to yield
 */
record MaintenanceContext(
    MachineId self,
    Clock clock,
    FleetPolicy policy,
    HostStorage storage,
    HostedGroups groups,
    FleetPeers peers,
    SerialExecutor executor,
    BooleanSupplier underLoad) {}
