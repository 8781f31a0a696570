package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;

/** Identifies the devices that joined a group before it had hosts. */
public final class HostlessDevices {
  private HostlessDevices() {}

  /**
   * Returns whether {@code device} joined before {@code other} and before the first fleet. After a
   * restore or a long absence, it then knows neither.
   */
  public static boolean precedesHostsAndDevice(
      Membership membership, MachineId device, MachineId other) {
    if (membership.getFounding().getHosting() != null || membership.getHosting() == null) {
      return false;
    }
    long sequence = findFirstSequence(membership, device);
    return sequence <= findFirstSequence(membership, other)
        && membership.getGraph().fleets.values().stream()
            .allMatch(fleet -> sequence <= fleet.source.getOrder().sequence());
  }

  private static long findFirstSequence(Membership membership, MachineId device) {
    return membership.getGraph().getGrants(device).stream()
        .mapToLong(grant -> grant.sequence)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
