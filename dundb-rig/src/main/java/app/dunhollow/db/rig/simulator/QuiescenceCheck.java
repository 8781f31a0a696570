package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Waits, when every machine runs and the workload has stopped, until nothing is left to do. */
final class QuiescenceCheck {
  /** Longer than every retry interval of an idle group. */
  private static final long QUIET_MILLIS = 6_000;

  private static final long JOIN_TIMEOUT_MILLIS = 72_000;

  /**
   * A relayed pair may probe for a direct connection, and move to it, five minutes after a heal.
   */
  private static final long QUIESCENCE_TIMEOUT_MILLIS = 360_000;

  private final World world;

  QuiescenceCheck(World world) {
    this.world = world;
  }

  /** Runs until no disk has been written for {@link #QUIET_MILLIS} and no join can proceed. */
  void waitUntilQuiet() {
    for (long elapsedMillis = QUIET_MILLIS; ; elapsedMillis += QUIET_MILLIS) {
      long commitCount = countCommits();
      long payloadBytes = countPayloadBytes();
      long interruptionCount = world.trace.getCount(RareState.SESSION_INTERRUPTED);
      world.scheduler.advanceTime(QUIET_MILLIS);
      long addedCommits = countCommits() - commitCount;
      long addedBytes = countPayloadBytes() - payloadBytes;
      List<DeviceReplica> joiners =
          world.groups.stream()
              .flatMap(group -> group.getDevices().stream())
              .filter(QuiescenceCheck::mustFinishJoin)
              .toList();
      // A dial that is still within the promised time causes neither commits nor messages.
      if (elapsedMillis >= HealBudget.PROMISED_MILLIS
          && addedCommits == 0
          && addedBytes == 0
          && joiners.isEmpty()
          && interruptionCount == world.trace.getCount(RareState.SESSION_INTERRUPTED)) {
        return;
      }
      Invariant.JOIN_COMPLETES.check(
          elapsedMillis < JOIN_TIMEOUT_MILLIS || joiners.isEmpty(),
          () -> joiners + " did not finish: " + joiners.get(0).getStatus());
      Invariant.QUIESCENCE.check(
          elapsedMillis < QUIESCENCE_TIMEOUT_MILLIS,
          () ->
              "%d commits and %d payload bytes in %d ms"
                  .formatted(addedCommits, addedBytes, QUIET_MILLIS));
    }
  }

  /** Returns whether a donor that the joiner can find is reachable and may admit the joiner. */
  private static boolean mustFinishJoin(DeviceReplica joiner) {
    JoinState state = joiner.getState();
    if (joiner.isMember() || state == JoinState.REMOVED || state == JoinState.REJECTED) {
      return false;
    }
    if (joiner.getLastInvitation().inviterWrites().intersects(joiner.group.undeliverableWrites)) {
      return false;
    }
    IssuedInvitation issued = joiner.getLastInvitation().issued();
    Connectivity connectivity = new Connectivity(joiner.group);
    return connectivity.getReplicas().stream()
        .anyMatch(
            donor ->
                donor.hasFounding()
                    && mayAdmit(donor, issued)
                    && !awaitsConfirmation(joiner, donor)
                    && !isRefusedAHigherRole(joiner, donor)
                    && !lacksSnapshotAndWriter(joiner, donor)
                    && listKnownEndpoints(issued, donor).stream()
                        .anyMatch(endpoint -> connectivity.isReachableAt(donor.machine, endpoint)));
  }

  /** Returns the named donors, and {@code donor} at their relays if it must be listed there. */
  private static List<Endpoint> listKnownEndpoints(
      IssuedInvitation issued, SimulatedReplica donor) {
    List<Endpoint> endpoints = new ArrayList<>(issued.invitation().getDonors());
    if (donor.getMembership().getInvitations().stream()
        .anyMatch(
            view ->
                view.invitationId().equals(issued.invitationId()) && view.isOpenToAnyWriter())) {
      endpoints.add(
          new Endpoint(
              donor.getId(),
              endpoints.stream()
                  .flatMap(named -> named.addresses().stream())
                  .filter(Address::isRelayed)
                  .toList()));
    }
    return endpoints;
  }

  private static boolean awaitsConfirmation(DeviceReplica joiner, SimulatedReplica donor) {
    return joiner.group.findRevocableDevices().contains(joiner.getId())
        && donor.getMembership().isUnconfirmed(joiner.getId())
        && ReplicaError.AWAITING_CONFIRMATION.equals(joiner.getStatus().lastError());
  }

  /** An erased device that has kept its key is still a member, whose role no invitation raises. */
  private static boolean isRefusedAHigherRole(DeviceReplica joiner, SimulatedReplica donor) {
    Role role = donor.getMembership().getRole(joiner.getId());
    ReplicaError error = joiner.getStatus().lastError();
    return joiner.group.repeatedJoiners.contains(joiner.getId())
        && role != null
        && joiner.getLastInvitation().options().role().compareTo(role) < 0
        && error != null
        && error.message().contains("an invitation changes no role");
  }

  /**
   * Returns whether the donor holds the inviter's writes only as commits, which can contain deleted
   * values, and the workload has left no writer that could build a snapshot.
   */
  private static boolean lacksSnapshotAndWriter(DeviceReplica joiner, SimulatedReplica donor) {
    SimulatedGroup group = joiner.group;
    BitSet inviterWrites = joiner.getLastInvitation().inviterWrites();
    boolean hasSnapshot =
        donor.listSnapshotWrites().stream()
            .anyMatch(writes -> WriteLedger.findMissing(inviterWrites, writes).isEmpty());
    Set<MachineId> restricted = new HashSet<>(group.findRestrictedDevices());
    restricted.removeAll(group.findReinstatedDevices(List.of(donor)));
    return !inviterWrites.isEmpty()
        && !hasSnapshot
        && donor.readControlRecords().stream()
            .map(ControlRecord::getInvitation)
            .anyMatch(
                record ->
                    record.getRequiresSnapshot()
                        && (joiner.getLastInvitation().options().linkDevice()
                            || record
                                .getPublicKey()
                                .equals(joiner.getLastInvitation().getPublicKey())))
        && group.getDevices().stream()
            .filter(DeviceReplica::isSynced)
            .map(DeviceReplica::getId)
            .allMatch(
                device ->
                    restricted.contains(device) || group.revocations.hasAlwaysBeenReader(device));
  }

  /** A fallback writer admits only with an unlimited invitation for a writer or a reader. */
  private static boolean mayAdmit(SimulatedReplica donor, IssuedInvitation issued) {
    Membership membership = donor.getMembership();
    return (donor instanceof DeviceReplica device
            ? device.getState() == JoinState.WRITABLE
            : membership.isHost(donor.getId()))
        && membership.getInvitations().stream()
            .filter(view -> view.invitationId().equals(issued.invitationId()))
            .anyMatch(
                view ->
                    donor instanceof HostReplica
                        || view.inviter().equals(donor.getId())
                        || (view.maxUses() == 0
                            && view.role() != Role.ADMIN
                            && !view.linkDevice()));
  }

  private long countCommits() {
    return world.getMachines().stream().mapToLong(SimulatedMachine::getCommitCount).sum();
  }

  /** Counts sync messages only: pings, and the polls between hosts, never end. */
  private long countPayloadBytes() {
    long byteCount = 0;
    List<SimulatedMachine> machines = world.getMachines();
    for (SimulatedMachine receiver : machines) {
      // A receiver counts messages by key, which clones share.
      Set<MachineId> senders = new HashSet<>();
      machines.forEach(sender -> senders.add(sender.getId()));
      for (SimulatedMachine sender : machines) {
        if (mayKeepDialing(sender, receiver) || mayKeepDialing(receiver, sender)) {
          senders.remove(sender.getId());
        }
      }
      byteCount += senders.stream().mapToLong(receiver::getSyncBytes).sum();
    }
    return byteCount;
  }

  /** Joiners without a donor keep dialing, and so do members whose peer no longer has the group. */
  private static boolean mayKeepDialing(SimulatedMachine machine, SimulatedMachine peer) {
    return machine instanceof SimulatedDevice device
        && !device.getReplicas().stream()
            .allMatch(
                replica ->
                    (replica.isMember() || replica.reportsDeletion())
                        && (!(peer instanceof SimulatedDevice other)
                            || other.findReplica(replica.group).isPresent()));
  }
}
