package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** One group, and the record of its workload against which its replicas are checked. */
final class SimulatedGroup {
  final World world;

  /** The stream from which the workload of this group is drawn. */
  final Choices choices;

  /** Follows a machine's name in the trace; empty for the first group. */
  final String nameSuffix;

  final WriteLedger ledger = new WriteLedger();
  final RowChecker rowChecker = new RowChecker(ledger);
  final List<TrackedInvitation> invitations = new ArrayList<>();

  final RevocationLedger revocations;
  final StorageHistory history = new StorageHistory(this);
  final ErasureCheck erasures = new ErasureCheck(this);

  /** Whether an admin has set a retention period. */
  boolean hasRetention;

  /** The ids of the content keys that any device has chosen for encryption. */
  final Set<ByteString> contentKeyIds = new HashSet<>();

  /** The writes that no machine could deliver after the latest loss of a disk or a log record. */
  final BitSet undeliverableWrites = new BitSet();

  /** The keys of the machines on which the workload has corrupted a record or a row. */
  final Set<MachineId> damagedMachines = new HashSet<>();

  /** The keys that have synced on some disk. */
  final Set<MachineId> admittedDevices = new HashSet<>();

  /** The keys that have redeemed a second invitation, which they may not have needed. */
  final Set<MachineId> repeatedJoiners = new HashSet<>();

  /** Whether a removal, role change or revocation has been written; any of them can rotate keys. */
  boolean revocationWritten;

  /** Whether an admin has written a deletion. */
  boolean deleted;

  private final Founding founding;
  private final Set<MachineId> restrictedDevices = new HashSet<>();
  private final BitSet refusableWrites = new BitSet();

  /** How many invitations existed when a machine's disk was last erased, restored or cloned. */
  private final Map<MachineId, Integer> invitationCountsAtDiskLoss = new HashMap<>();

  private int invitationCountAtHostRestore;

  SimulatedGroup(World world, Choices choices, Founding founding) {
    this.world = world;
    this.choices = choices;
    this.founding = founding;
    revocations = new RevocationLedger(founding.getFounder(), invitations);
    nameSuffix = world.groups.isEmpty() ? "" : "/group" + world.groups.size();
  }

  GroupId getId() {
    return founding.getGroupId();
  }

  Founding getFounding() {
    return founding;
  }

  List<DeviceReplica> getDevices() {
    return world.devices.stream().flatMap(device -> device.findReplica(this).stream()).toList();
  }

  /** Returns the replica of every host, which may be empty, followed by those of the devices. */
  List<SimulatedReplica> getReplicas() {
    List<SimulatedReplica> replicas = new ArrayList<>();
    world.hosts.forEach(host -> replicas.add(host.getReplica(this)));
    replicas.addAll(getDevices());
    return replicas;
  }

  /** Returns the hosts to which the latest host list assigns this group. */
  List<MachineId> listOwners() {
    return world.hostList == null ? List.of() : world.hostList.selectHostIds(getId());
  }

  /**
   * Also counts a surplus admission after a disk loss, which is void without any removal record.
   */
  boolean hasRevocations() {
    return revocationWritten || !invitations.stream().allMatch(this::canCountUses);
  }

  /** Records that {@code machine} may have forgotten uses of the invitations that exist now. */
  void recordReplacedDisk(MachineId machine, RareState kind) {
    invitationCountsAtDiskLoss.put(machine, invitations.size());
    if (kind == RareState.HOST_RESTORED) {
      invitationCountAtHostRestore = invitations.size();
    }
  }

  /** Returns false once a majority of the admitters may have lost a use without knowing it. */
  boolean canCountUses(TrackedInvitation invitation) {
    if (invitation.options().maxUses() == 0) {
      return true;
    }
    int index = invitations.indexOf(invitation);
    Predicate<MachineId> lostCount =
        machine -> invitationCountsAtDiskLoss.getOrDefault(machine, 0) > index;
    return invitation.hostCount() == 0
        ? !lostCount.test(invitation.inviter())
        : invitationCountAtHostRestore <= index
            || world.replacedHosts.stream().filter(lostCount).count()
                <= (invitation.hostCount() - 1) / 2;
  }

  /**
   * Returns the devices that the workload's revocations and disk losses can leave without a role.
   */
  Set<MachineId> findRemovableDevices() {
    return revocations.findDependents(invitation -> !canCountUses(invitation));
  }

  /** Returns the devices that a revoked invitation can leave unconfirmed. */
  Set<MachineId> findRevocableDevices() {
    Set<MachineId> removable = findRemovableDevices();
    return revocations.findDependents(
        invitation -> revocations.mayBeRevoked(invitation, removable));
  }

  boolean mayBeRemoved(MachineId device) {
    return findRemovableDevices().contains(device);
  }

  /** Returns the devices whose removal is in effect on a holder of {@code entryHashes}. */
  Set<MachineId> findRemovedDevices(List<ByteString> entryHashes) {
    Set<MachineId> disputedAuthors = findUnconfirmableDevices();
    disputedAuthors.addAll(findRemovableDevices());
    Set<MachineId> removed = revocations.findRemovedDevices(entryHashes, disputedAuthors);
    removed.removeAll(repeatedJoiners);
    return removed;
  }

  Set<MachineId> findUnconfirmableDevices() {
    Set<MachineId> removable = findRemovableDevices();
    return revocations.findUnconfirmableDevices(
        invitation -> revocations.mayBeRevoked(invitation, removable));
  }

  /**
   * Returns the writes that only a host or a writer can forward, because their author was removed,
   * a reader or unconfirmed at some time after it wrote them.
   */
  BitSet findRefusableWrites() {
    findRestrictedDevices();
    return (BitSet) refusableWrites.clone();
  }

  /** Call after each attempted write, which is refusable if any replica restricts its author. */
  void recordAttempt(Write write, int byteCount) {
    ledger.recordAttempt(write, byteCount);
    if (restrictedDevices.contains(write.author())) {
      recordRestrictionsOfEachReplica();
    }
  }

  /** A replica can restrict a device that the records of all replicas together do not. */
  void recordRestrictionsOfEachReplica() {
    getReplicas().forEach(replica -> recordRestrictions(readMembership(List.of(replica))));
  }

  /** Returns the membership that the stored control records of {@code replicas} give together. */
  Membership readMembership(Collection<SimulatedReplica> replicas) {
    Membership membership = new Membership(founding);
    Set<ByteString> addedHashes = new HashSet<>();
    for (SimulatedReplica replica : replicas) {
      for (LogRecord item : replica.readRecords(RecordType.CONTROL, LogRecord.parser())) {
        if (addedHashes.add(item.getHash())) {
          ReplicaState.addControlItem(membership, (EntryItem) LogItem.fromRecord(item));
        }
      }
    }
    return membership;
  }

  /**
   * Returns the devices that are, or at an earlier call were, removed, readers or unconfirmed.
   * Their commits can be refused.
   */
  Set<MachineId> findRestrictedDevices() {
    if (hasRevocations()) {
      recordRestrictions(readMembership(getReplicas()));
    }
    return restrictedDevices;
  }

  /**
   * Returns the restricted devices that are confirmed writers again, by the records of each of
   * {@code replicas} and by all records together. Nobody may refuse their commits.
   */
  Set<MachineId> findReinstatedDevices(Collection<SimulatedReplica> replicas) {
    Set<MachineId> reinstated = new HashSet<>(findRestrictedDevices());
    if (!reinstated.isEmpty()) {
      List<Membership> memberships = new ArrayList<>(List.of(readMembership(getReplicas())));
      replicas.stream()
          .filter(SimulatedReplica::hasFounding)
          .forEach(replica -> memberships.add(replica.getMembership()));
      for (Membership membership : memberships) {
        reinstated.removeIf(
            device -> !membership.isWriter(device) || membership.isUnconfirmed(device));
      }
    }
    return reinstated;
  }

  /** Adds the devices that {@code membership} restricts to {@link #findRestrictedDevices}. */
  void recordRestrictions(Membership membership) {

    Set<MachineId> devices = new HashSet<>(admittedDevices);
    getDevices().forEach(device -> devices.add(device.getId()));
    Set<MachineId> removable = findRemovableDevices();
    Set<MachineId> revocable = findRevocableDevices();

    for (MachineId device : devices) {
      boolean removed = membership.isRemoved(device);
      boolean unconfirmed = membership.isUnconfirmed(device);
      Invariant.JUSTIFIED_RESTRICTION.check(
          (!removed || removable.contains(device)) && (!unconfirmed || revocable.contains(device)),
          () -> device + nameSuffix + " has removed=" + removed + ", unconfirmed=" + unconfirmed);
      boolean reader = membership.getRole(device) == Role.READER;
      Invariant.JUSTIFIED_RESTRICTION.check(
          !reader || revocations.mayBeReader(device), () -> device + nameSuffix + " is a reader");
      if (removed || unconfirmed || (reader && !revocations.hasAlwaysBeenReader(device))) {
        restrictedDevices.add(device);
        refusableWrites.or(ledger.findWritesBy(Set.of(device)));
      }
    }
  }

  /** After the loss of a disk, stops requiring the writes of which no copy is left. */
  void discardDestroyedWrites() {
    BitSet survivors = new BitSet();
    Set<MachineId> restricted = findRestrictedDevices();
    getReplicas().forEach(replica -> survivors.or(replica.getDeliverableWrites(restricted)));
    BitSet destroyed = ledger.retainSurvivors(survivors);
    undeliverableWrites.set(0, ledger.getNextNumber());
    undeliverableWrites.andNot(survivors);
    if (!destroyed.isEmpty()) {
      world.trace.logEvent("the last copy of " + destroyed + nameSuffix + " is destroyed");
      world.trace.countState(RareState.LAST_COPY_DESTROYED);
    }
  }
}
