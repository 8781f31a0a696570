package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.invitation.Invitation;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One group of load devices.
 *
 * @param writeCounts the latest write of each author that was confirmed as replicated
 */
record LoadGroup(
    Invitation invitation,
    boolean servedByFirstHost,
    AtomicInteger memberCount,
    Queue<LoadDevice> offlineDevices,
    Map<MachineId, Long> writeCounts) {
  LoadGroup(Invitation invitation, boolean servedByFirstHost) {
    this(
        invitation,
        servedByFirstHost,
        new AtomicInteger(1),
        new LinkedBlockingQueue<>(),
        new ConcurrentHashMap<>());
  }
}
