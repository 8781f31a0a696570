package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Orders a group's devices so that an admission follows every other that its author knew. */
public final class AdmissionOrder {
  private AdmissionOrder() {}

  /** Returns the present and the former devices of {@code membership}, the earliest first. */
  public static Set<MachineId> listDevices(Membership membership) {
    List<DeviceGrant> grants = new ArrayList<>();
    membership.getGraph().grantsByDevice.values().forEach(grants::addAll);
    grants.sort(Comparator.comparing(DeviceGrant::getOrder));
    Set<MachineId> devices = new LinkedHashSet<>();
    grants.forEach(grant -> devices.add(grant.device));
    return devices;
  }
}
