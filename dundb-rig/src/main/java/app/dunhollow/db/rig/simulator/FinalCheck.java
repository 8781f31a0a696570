package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.VirtualLink;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.BranchRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The checks after the last heal, when every machine runs and the workload has stopped. */
final class FinalCheck {
  /** Longer than every retry interval of an idle group. */
  private static final long QUIET_MILLIS = 6_000;

  private static final long JOIN_TIMEOUT_MILLIS = 72_000;

  /**
   * A relayed pair may probe for a direct connection, and move to it, five minutes after a heal.
   */
  private static final long QUIESCENCE_TIMEOUT_MILLIS = 360_000;

  private final World world;
  private final MembershipChecker membershipChecker;

  FinalCheck(World world, MembershipChecker membershipChecker) {
    this.world = world;
    this.membershipChecker = membershipChecker;
  }

  /** Runs until no disk has been written for {@link #QUIET_MILLIS} and no join can proceed. */
  void waitUntilQuiet() {
    for (long elapsedMillis = QUIET_MILLIS; ; elapsedMillis += QUIET_MILLIS) {
      long commitCount = countCommits();
      long payloadBytes = countPayloadBytesBetweenMembers();
      world.scheduler.advanceTime(QUIET_MILLIS);
      long addedCommits = countCommits() - commitCount;
      long addedBytes = countPayloadBytesBetweenMembers() - payloadBytes;
      List<SimulatedDevice> joiners = world.devices.stream().filter(this::mustFinishJoin).toList();
      if (addedCommits == 0 && addedBytes == 0 && joiners.isEmpty()) {
        return;
      }

      Invariant.JOIN_COMPLETES.check(
          elapsedMillis < JOIN_TIMEOUT_MILLIS || joiners.isEmpty(),
          () -> joiners + " did not finish: " + joiners.get(0).getReplica().getStatus());
      Invariant.QUIESCENCE.check(
          elapsedMillis < QUIESCENCE_TIMEOUT_MILLIS,
          () ->
              "%d commits and %d payload bytes in %d ms"
                  .formatted(addedCommits, addedBytes, QUIET_MILLIS));
    }
  }

  void checkFinalState() {
    Connectivity connectivity = new Connectivity(world);
    Set<MachineId> removed = findRemovedDevices();
    List<List<SimulatedMachine>> components = connectivity.findComponents(removed);
    world.trace.countStateIf(components.size() > 1, RareState.ENDED_WITHOUT_KNOWN_ADDRESS);
    for (SimulatedDevice device : world.devices) {
      if (device.isMember() && removed.contains(device.getId())) {
        components.stream()
            .flatMap(List::stream)
            .filter(peer -> connectivity.wouldDial(device, peer))
            .forEach(peer -> checkRemovalIsUnknown(device, peer));
      }
    }
    for (List<SimulatedMachine> component : components) {
      membershipChecker.checkEqualMembership(component);
      checkEqualWrites(connectivity, component);
    }
    BitSet surviving = new BitSet();
    world.getMachines().forEach(machine -> surviving.or(machine.getHeldWrites()));
    world.devices.forEach(device -> surviving.or(device.observe().writes()));
    BitSet lost = WriteLedger.findMissing(world.ledger.getRequiredWrites(), surviving);
    Invariant.NO_LOST_WRITE.check(lost.isEmpty(), () -> "No machine holds the writes " + lost);
    world.devices.forEach(this::checkRejection);
    world.getMachines().forEach(this::countStoredStates);
  }

  private void checkRemovalIsUnknown(SimulatedDevice device, SimulatedMachine peer) {
    Invariant.EQUAL_MEMBERSHIP.check(
        !world.readMembership(List.of(peer, device)).isRemoved(device.getId()),
        () -> peer + " has not told " + device + " of its removal");
  }

  private void checkEqualWrites(Connectivity connectivity, List<SimulatedMachine> component) {
    Map<SimulatedMachine, BitSet> deliverable = connectivity.readDeliverableWrites();
    Set<MachineId> restricted = world.findRestrictedDevices();
    for (SimulatedMachine machine : component) {
      if (machine instanceof SimulatedDevice device) {
        ReplicaStatus status = device.getReplica().getStatus();
        BitSet expected =
            connectivity.findExpectedWrites(machine, component, deliverable, restricted);
        BitSet missing = WriteLedger.findMissing(expected, machine.getHeldWrites());
        if (!missing.isEmpty()
            && MembershipChecker.listUnconfirmed(device.getMembership()).contains(device.getId())) {
          // No admin is left who could confirm the device, so it gets no new key.
          Invariant.QUIESCENCE.check(
              !status.caughtUp(), () -> machine + " lacks a key, but reports " + status);
          continue;
        }
        Invariant.NO_LOST_WRITE.check(
            missing.isEmpty(), () -> machine + " never received " + missing + ": " + status);
        Invariant.QUIESCENCE.check(
            component.size() == 1
                || (status.caughtUp()
                    && (status.replicated() || !machine.getHeldWrites().equals(expected))),
            () -> machine + " reports " + status);
      }
    }
  }

  /** Returns whether a donor that the invitation names is reachable and may admit the joiner. */
  private boolean mustFinishJoin(SimulatedDevice joiner) {
    JoinState state = joiner.getState();
    if (joiner.isMember() || state == JoinState.REMOVED || state == JoinState.REJECTED) {
      return false;
    }
    IssuedInvitation issued =
        joiner.getInvitations().get(joiner.getInvitations().size() - 1).issued();
    Invitation invitation = issued.invitation();
    Connectivity connectivity = new Connectivity(world);
    return connectivity.getMachines().stream()
        .anyMatch(
            donor ->
                donor.hasFounding()
                    && donor.getMembership().canVouch(donor.getId())
                    && invitation.isRecordedIn(donor.getMembership())
                    && MembershipChecker.listUnconfirmed(donor.getMembership()).isEmpty()
                    && mayAdmit(donor, issued.invitationId())
                    && invitation.getDonors().stream()
                        .anyMatch(endpoint -> connectivity.isReachableAt(donor, endpoint)));
  }

  /** A fallback writer admits only with an unlimited invitation for a writer or a reader. */
  private static boolean mayAdmit(SimulatedMachine donor, String invitationId) {
    return !(donor instanceof SimulatedDevice)
        || donor.getMembership().getInvitations().stream()
            .filter(view -> view.invitationId().equals(invitationId))
            .anyMatch(
                view ->
                    view.inviter().equals(donor.getId())
                        || (view.maxUses() == 0 && view.role() != Role.ADMIN));
  }

  private Set<MachineId> findRemovedDevices() {
    Membership merged = world.readMembership(world.getMachines());
    Set<MachineId> removed = new HashSet<>();
    world.devices.stream()
        .filter(
            device -> device.getState() == JoinState.REMOVED || merged.isRemoved(device.getId()))
        .forEach(device -> removed.add(device.getId()));
    return removed;
  }

  private long countCommits() {
    return world.getMachines().stream().mapToLong(SimulatedMachine::getCommitCount).sum();
  }

  /** A heartbeat has one byte, so it adds nothing. Joiners without a donor keep asking. */
  private long countPayloadBytesBetweenMembers() {
    long byteCount = 0;
    for (List<SimulatedMachine> component : new Connectivity(world).findComponents(Set.of())) {
      for (SimulatedMachine sender : component) {
        for (SimulatedMachine receiver : component) {
          VirtualLink link = world.getLink(sender, receiver);
          byteCount += link.getByteCount() - link.getFrameCount();
        }
      }
    }
    return byteCount;
  }

  private void countStoredStates(SimulatedMachine machine) {
    RecordStore store = new RecordStore(machine.getStore());
    List<BranchRecord> branches =
        store.readMessages(RecordType.BRANCH, 0, Long.MAX_VALUE, BranchRecord.parser());
    world.trace.countStateIf(
        branches.stream().anyMatch(branch -> branch.getParentsCount() > 0),
        RareState.AUTHOR_CHAIN_FORKED);
    world.trace.countStateIf(
        branches.stream().anyMatch(BranchRecord::getFromSnapshot),
        machine instanceof SimulatedHost
            ? RareState.SNAPSHOT_IN_HOST_LOG
            : RareState.SNAPSHOT_IN_DEVICE_LOG);
  }

  private void checkRejection(SimulatedDevice device) {
    ReplicaStatus status = device.getReplica().getStatus();
    if (status.state() == JoinState.REJECTED) {
      String code = requireNonNull(status.lastError()).code();
      boolean exhausted = code.equals("INVITATION_EXHAUSTED");
      Invariant.JOIN_COMPLETES.check(
          exhausted ? world.scenario.changesMembership() : world.hasRevocations,
          () -> device + " was rejected with " + code);
      world.trace.countState(exhausted ? RareState.INVITATION_EXHAUSTED : RareState.JOIN_REJECTED);
    }
  }
}
