package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.BranchRecord;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordType;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The checks of one group after the last heal, when every machine runs and all are quiet. */
final class FinalCheck {
  private final World world;
  private final SimulatedGroup group;
  private final Connectivity connectivity;
  private final Set<MachineId> removed = new HashSet<>();
  private final List<List<SimulatedReplica>> components;

  FinalCheck(SimulatedGroup group) {
    this.group = group;
    world = group.world;
    connectivity = new Connectivity(group);
    Membership merged = group.readMembership(group.getReplicas());
    group.recordRestrictions(merged);
    group.getDevices().stream()
        .filter(
            device -> device.getState() == JoinState.REMOVED || merged.isRemoved(device.getId()))
        .forEach(device -> removed.add(device.getId()));
    components = connectivity.findComponents(removed);
  }

  /** Returns the connected components of the hosts and the present members. */
  List<List<SimulatedReplica>> getComponents() {
    return components;
  }

  /** Lets the admins confirm the devices that wait for it, and checks the result. */
  static void confirmDevicesAndCheck(SimulatedGroup group) {
    if (new MembershipWorkload(group).confirmDevices()) {
      new QuiescenceCheck(group.world).waitUntilQuiet();
    }
    new FinalCheck(group).checkFinalState();
  }

  private void checkFinalState() {
    world.trace.countStateIf(components.size() > 1, RareState.ENDED_WITHOUT_KNOWN_ADDRESS);
    for (DeviceReplica device : group.getDevices()) {
      if (device.isMember() && removed.contains(device.getId())) {
        components.stream()
            .flatMap(List::stream)
            .filter(peer -> connectivity.wouldDial(device, peer))
            .forEach(peer -> checkRemovalIsUnknown(device, peer));
      }
    }
    for (List<SimulatedReplica> component : components) {
      MembershipChecker.checkEqualMembership(component);
      checkEqualWrites(component);
      checkOwners(component.get(0));
      MembershipChecker.checkUseLimits(component.get(0));
    }
    BitSet surviving = new BitSet();
    group.getReplicas().forEach(replica -> surviving.or(replica.getHeldWrites()));
    group.getDevices().forEach(device -> surviving.or(device.observe().writes()));
    BitSet lost = WriteLedger.findMissing(group.ledger.getRequiredWrites(), surviving);
    Invariant.NO_LOST_WRITE.check(
        lost.isEmpty(), () -> "No machine holds the writes " + lost + group.nameSuffix);
    group.erasures.checkErasures();
    group.getDevices().forEach(this::checkRejection);
    group.getDevices().forEach(MixedReleases::checkLevel);
    group.getDevices().forEach(MembershipChecker::checkFirstItem);
    group.getReplicas().forEach(this::countStoredStates);
  }

  private void checkRemovalIsUnknown(DeviceReplica device, SimulatedReplica peer) {
    Invariant.EQUAL_MEMBERSHIP.check(
        !group.readMembership(List.of(peer, device)).isRemoved(device.getId()),
        () -> peer + " has not told " + device + " of its removal");
  }

  private void checkEqualWrites(List<SimulatedReplica> component) {
    Map<SimulatedReplica, BitSet> deliverable = connectivity.readDeliverableWrites();
    Set<MachineId> restricted = connectivity.findRestrictedAuthors();
    for (SimulatedReplica replica : component) {
      BitSet expected = new BitSet();
      connectivity
          .findExpectedWrites(replica, component, deliverable, restricted)
          .keySet()
          .forEach(expected::set);
      if (!(replica instanceof DeviceReplica device)) {
        // A host's index identifies only the writes whose acknowledgement named their entry.
        expected.and(group.ledger.getRequiredWrites());
        BitSet missing = WriteLedger.findMissing(expected, replica.getHeldWrites());
        Invariant.OWNERS_STORE_GROUP.check(
            missing.isEmpty(), () -> replica + " never received " + missing);
      } else if (device.getMembership().isUnconfirmed(device.getId())) {
        checkUnconfirmedDevice(device, component);
      } else {
        ReplicaStatus status = device.getStatus();
        BitSet missing = WriteLedger.findMissing(expected, device.getHeldWrites());
        Invariant.NO_LOST_WRITE.check(
            missing.isEmpty(), () -> device + " never received " + missing + ": " + status);
        Invariant.QUIESCENCE.check(
            component.size() == 1
                || (status.caughtUp()
                    && (status.replicated()
                        || !hasConfirmingPeer(device)
                        || !device.getHeldWrites().equals(expected))),
            () -> device + " reports " + status);
      }
    }
  }

  /** A reader's copy does not count as replication. */
  private boolean hasConfirmingPeer(DeviceReplica device) {
    return !device.getMembership().getHosts().isEmpty()
        || connectivity.getNeighbors(device).stream()
            .map(SimulatedReplica::getId)
            .anyMatch(peer -> !peer.equals(device.getId()) && device.facts.checkWriter(peer));
  }

  /** Such a device gets no new key, so it must say so, whether or not it lacks a row yet. */
  private void checkUnconfirmedDevice(DeviceReplica device, List<SimulatedReplica> component) {
    world.trace.countState(RareState.ENDED_UNCONFIRMED_WITHOUT_ADMIN);
    group.recordRestrictions(device.getMembership());
    Invariant.EQUAL_MEMBERSHIP.check(
        component.stream()
            .noneMatch(peer -> peer instanceof DeviceReplica admin && admin.canAdminister()),
        () -> device + " stays unconfirmed although an admin has confirmed it");
    ReplicaStatus status = device.getStatus();
    Invariant.QUIESCENCE.check(
        !status.caughtUp() && ReplicaError.AWAITING_CONFIRMATION.equals(status.lastError()),
        () -> device + " is unconfirmed, but reports " + status);
  }

  /** Checks that a {@code member} of a hosted group has learned of the latest host list. */
  private void checkOwners(SimulatedReplica member) {
    List<MachineId> knownHosts =
        member.getMembership().getHosts().stream().map(Endpoint::id).toList();
    Invariant.OWNERS_STORE_GROUP.check(
        knownHosts.isEmpty() || knownHosts.equals(group.listOwners()),
        () -> member + " knows the hosts " + knownHosts + ", expected " + group.listOwners());
  }

  private void countStoredStates(SimulatedReplica replica) {
    world.trace.countStateIf(
        replica instanceof DeviceReplica device && device.getDatabase().hasErasedItemKey(),
        RareState.KEY_ERASED);
    world.trace.countStateIf(
        world.features.containsKey(Feature.CORRUPTION)
            && replica.readRecords(RecordType.LOG, LogRecord.parser()).stream()
                .anyMatch(LogRecord::getSubstituted),
        RareState.ITEM_REPLACED_BY_SNAPSHOT);
    List<BranchRecord> branches = replica.readRecords(RecordType.BRANCH, BranchRecord.parser());
    world.trace.countStateIf(
        branches.stream().anyMatch(branch -> branch.getParentsCount() > 0),
        RareState.AUTHOR_CHAIN_FORKED);
    world.trace.countStateIf(
        branches.stream().anyMatch(BranchRecord::getFromSnapshot),
        replica instanceof HostReplica
            ? RareState.SNAPSHOT_IN_HOST_LOG
            : RareState.SNAPSHOT_IN_DEVICE_LOG);
  }

  /** An admitter compares the invitation's time with its disk's, so a wrong clock counts too. */
  private boolean mayHaveLostCount(TrackedInvitation invitation) {
    if (invitation.hostCount() == 0) {
      return world.replacedDevices.contains(invitation.inviter())
          || group.getReplicas().stream()
              .anyMatch(replica -> replica instanceof HostReplica && replica.hasFounding());
    }
    return !world.replacedHosts.isEmpty()
        || requireNonNull(world.hostList).getVersion() > 1
        || world.changedClocks.contains(invitation.inviter())
        || world.hosts.stream().anyMatch(host -> world.changedClocks.contains(host.getId()));
  }

  private void checkRejection(DeviceReplica device) {
    ReplicaStatus status = device.getStatus();
    Invariant.JUSTIFIED_RESTRICTION.check(
        status.state() != JoinState.REMOVED || group.deleted || group.mayBeRemoved(device.getId()),
        () -> device + " reports its removal");
    if (status.state() == JoinState.REJECTED) {
      String code = requireNonNull(status.lastError()).code();
      TrackedInvitation invitation = device.getLastInvitation();
      boolean limited = invitation.options().maxUses() > 0;
      boolean justified =
          switch (code) {
            case "INVITATION_EXHAUSTED" -> limited;
            // No lifetime ends in a simulation, but the admitters can lose their count of the uses.
            case "INVITATION_EXPIRED" -> limited && mayHaveLostCount(invitation);
            case "GROUP_DELETED" -> group.deleted;
            case "INVALID_REQUEST" ->
                group.revocations.mayExceedMembership(device.getId(), invitation);
            default ->
                group.revocations.mayBeRevoked(invitation, group.findRemovableDevices())
                    || group.findUnconfirmableDevices().contains(invitation.inviter());
          };
      Invariant.JOIN_COMPLETES.check(justified, () -> device + " was rejected with " + code);
      world.trace.countState(
          code.equals("INVITATION_EXHAUSTED")
              ? RareState.INVITATION_EXHAUSTED
              : RareState.JOIN_REJECTED);
    }
  }
}
