package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.MemberView;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which machines must erase a deleted group's log, by the rules of {@code docs/membership.md}. It
 * is derived from the member list before the deletion and the stored host lists, and uses none of
 * the product's deletion code.
 */
final class ErasureRules {
  private final MachineId deleter;
  private final Set<MachineId> allMachines = new HashSet<>();
  private final Set<MachineId> seniorAdmins = new HashSet<>();
  private final Set<MachineId> thirdParties = new HashSet<>();
  private final List<MachineId> hosts;

  /** Call before {@code admin} deletes its converged group. */
  ErasureRules(DeviceReplica admin) {
    SimulatedGroup group = admin.group;
    deleter = admin.getId();
    List<MemberView> members = admin.getMembership().getMembers();
    members.stream()
        .filter(member -> member.role() == Role.ADMIN)
        .flatMap(member -> member.devices().stream())
        .takeWhile(device -> !device.equals(deleter))
        .forEach(seniorAdmins::add);
    members.stream()
        .filter(member -> !member.devices().contains(deleter))
        .forEach(member -> thirdParties.addAll(member.devices()));
    hosts = admin.getMembership().getHosts().stream().map(Endpoint::id).toList();
    allMachines.addAll(hosts);
    allMachines.add(group.getFounding().getFounder());
    allMachines.addAll(group.revocations.listAdmittedDevices());
  }

  /** Returns whether {@code replica} must erase before the retention period ends. */
  boolean mustEraseEarly(SimulatedReplica replica, Set<MachineId> confirmers) {
    return confirmers.containsAll(allMachines)
        && confirmers.containsAll(listNamedHosts(replica))
        && (replica instanceof HostReplica || seniorAdmins.isEmpty());
  }

  /** A device keeps its commits while a machine that could void the deletion has not confirmed. */
  boolean mustEraseAfterRetention(SimulatedReplica replica, Set<MachineId> confirmers) {
    if (replica instanceof HostReplica) {
      return true;
    }
    Set<MachineId> witnesses = new HashSet<>(hosts.isEmpty() ? thirdParties : hosts);
    witnesses.remove(replica.getId());
    return confirmers.containsAll(seniorAdmins)
        && (!thirdParties.contains(replica.getId())
            || witnesses.isEmpty()
            || witnesses.stream().filter(confirmers::contains).count() > hosts.size() / 2);
  }

  /** Includes former hosts, and those of a change that was concurrent with the deletion. */
  private static List<MachineId> listNamedHosts(SimulatedReplica replica) {
    List<HostList> lists = new ArrayList<>();
    GroupHosting hosting = replica.group.getFounding().getHosting();
    if (hosting != null) {
      lists.add(hosting.getHostList());
    }
    for (ControlRecord record : replica.readControlRecords()) {
      if (record.hasHostList()) {
        lists.add(HostList.fromTrustedDocument(record.getHostList().getHostList()));
      } else if (record.hasFleetChange()) {
        lists.add(HostList.fromTrustedDocument(record.getFleetChange().getHostList()));
      }
    }
    return lists.stream()
        .flatMap(list -> list.selectHostIds(replica.group.getId()).stream())
        .toList();
  }
}
