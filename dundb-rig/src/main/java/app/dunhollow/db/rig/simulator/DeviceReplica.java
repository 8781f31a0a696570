package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One group on a device, with real SQLite tables, and what the simulator has observed of them. */
final class DeviceReplica extends SimulatedReplica {
  /** What stays true of a copy of the group's file. */
  record Observations(
      SimulatedGroup group,
      DeviceView view,
      boolean synced,
      boolean reader,
      List<TrackedInvitation> invitations) {
    static Observations createEmpty(SimulatedGroup group) {
      return new Observations(group, DeviceView.createEmpty(), false, false, List.of());
    }
  }

  final SimulatedDevice device;
  private final World world;
  private final List<TrackedInvitation> invitations;
  private final BitSet acknowledgedWrites = new BitSet();
  private final ReplicationCheck replicationCheck = new ReplicationCheck(this);
  private @Nullable DeviceDatabase database;
  private DeviceView view;
  private boolean synced;
  private boolean reader;
  private long observedCommitCount = -1;

  /** Set during the one call in which {@link RowCorruptor} makes the device meet its damage. */
  boolean expectsStorageFailure;

  /** The error of that call, until its rebuild has run. Each failure creates another instance. */
  @Nullable ReplicaError damageError;

  DeviceReplica(SimulatedDevice device, Observations observations) {
    super(device, observations.group());
    this.device = device;
    world = device.world;
    view = observations.view();
    synced = observations.synced();
    reader = observations.reader();
    invitations = new ArrayList<>(observations.invitations());
  }

  /** Opens or creates the group's file in {@code process}, and resumes its sync. */
  void openDatabase(Machine process) {
    database =
        new DeviceDatabase(
            process,
            group.getId(),
            device.directory.resolve("group" + world.groups.indexOf(group) + ".db"),
            store -> new FaultyStore(store, this),
            device.release::wrapTables,
            this::observeStatus);
    observedCommitCount = -1;
    world.attachments.attachEngine(device, database.getEngine());
    database.getEngine().resumeGroup();
    observe();
  }

  void closeDatabase() {
    if (database != null) {
      database.close();
      database = null;
    }
  }

  DeviceDatabase getDatabase() {
    return requireNonNull(database);
  }

  Replica getReplica() {
    return getDatabase().getEngine().getReplica();
  }

  ReplicaStatus getStatus() {
    return getReplica().getStatus();
  }

  void printStatus() {
    if (database != null) {
      world.trace.printLine(this + " ends with " + getStatus());
    }
  }

  JoinState getState() {
    return getStatus().state();
  }

  /** Returns whether the gate has been seen open since the last redemption on this disk. */
  boolean isSynced() {
    return synced;
  }

  /** Returns whether the device runs, has synced, and knows of no removal of its own. */
  boolean isMember() {
    return device.isRunning()
        && (getState() == JoinState.WRITABLE || getState() == JoinState.READ_ONLY);
  }

  boolean isAdmin() {
    return isMember() && getMembership().getRole(getId()) == Role.ADMIN;
  }

  /** Returns whether the device can write an admin's control record now. */
  boolean canAdminister() {
    return device.isHealthy() && isAdmin() && !getMembership().isUnconfirmed(getId());
  }

  /**
   * Returns whether a deletion has erased the rows, and no complete replay of the log has followed.
   */
  boolean hasErasedRows() {
    return group.deleted
        && (group.readMembership(List.of(this)).isDeleted()
            || (hasDetachedItems() && !findLostWrites(getDatabase().readView()).isEmpty())
            || (!corruptKeys.isEmpty() && getDatabase().hasUnappliedItems()));
  }

  boolean reportsDeletion() {
    return ReplicaError.GROUP_DELETED.equals(getStatus().lastError());
  }

  List<TrackedInvitation> getInvitations() {
    return invitations;
  }

  TrackedInvitation getLastInvitation() {
    return invitations.get(invitations.size() - 1);
  }

  void redeemInvitation(TrackedInvitation invitation) {
    world.trace.logEvent(this + " redeems " + invitation.issued());
    invitations.add(invitation);
    group.revocations.recordRedemption(getId(), invitation);
    synced = false;
    getDatabase().getEngine().joinGroup(invitation.issued().invitation());
  }

  /** Queries the device if its disk has changed, checks the result, and returns the latest one. */
  DeviceView observe() {
    if (!device.isResponsive()
        || database == null
        || observedCommitCount == device.getCommitCount()) {
      return view;
    }
    observedCommitCount = device.getCommitCount();
    if (hasErasedRows()) {
      // The rows must return if the deletion proves void, once the log is readable.
      return view;
    }
    DeviceView current = getDatabase().readView();
    BitSet missing = findLostWrites(current);
    Invariant.READ_OWN_WRITES.check(
        !missing.intersects(acknowledgedWrites), () -> this + " no longer shows " + missing);
    if (synced
        && getState() == JoinState.REMOVED
        && !group.findRestrictedDevices().contains(getId())) {
      group.recordRestrictionsOfEachReplica();
    }
    if (synced) {
      Invariant.DURABLE_WRITES.check(
          missing.isEmpty() || mayDiscardWrites(missing), () -> this + " has lost " + missing);
      Invariant.WRITABLE_ONCE_SYNCED.check(
          getState() == JoinState.WRITABLE
              || (getState() == JoinState.READ_ONLY
                  && group.revocations.mayBeReader(getId())
                  && getMembership().getRole(getId()) == Role.READER)
              || (getState() == JoinState.REMOVED
                  && group.findRestrictedDevices().contains(getId())),
          () -> this + " had synced, and is now " + getState());
    } else if (isMember()) {
      checkOpenedGate(current);
    }
    view = current;
    reader = getState() == JoinState.READ_ONLY || (reader && getState() == JoinState.REMOVED);
    if (synced) {
      recordEncryptionKey();
      group.rowChecker.checkView(
          toString(),
          view,
          this::mayArriveLate,
          group.hasRevocations() ? readControlHashes() : Set.of());
    }
    return view;
  }

  /** Like {@link #observe}, after a change of the file that was no commit. */
  void observeAgain() {
    observedCommitCount = -1;
    observe();
  }

  Observations getObservations() {
    return new Observations(group, observe(), synced, reader, List.copyOf(invitations));
  }

  void recordAcknowledgement(Write write, long position) {
    replicationCheck.recordAcknowledgement(write, position);
    acknowledgedWrites.set(write.number());
  }

  /** Records that this disk must hold {@code write} from now on. */
  void expectWrite(Write write) {
    BitSet writes = (BitSet) view.writes().clone();
    writes.set(write.number());
    view = new DeviceView(writes, view.tables());
  }

  @Override
  Membership getMembership() {
    return getReplica().getMembership();
  }

  @Override
  GroupStore getStore() {
    return database == null ? new MemoryGroupStore() : database.getStore();
  }

  @Override
  BitSet getHeldWrites() {
    BitSet writes = observe().writes();
    return synced ? (BitSet) writes.clone() : new BitSet();
  }

  /** A device that has lost its role, and any reader, cannot attest a former writer's commits. */
  @Override
  BitSet getDeliverableWrites(Set<MachineId> restricted) {
    BitSet writes = getHeldWrites();
    if (reader || restricted.contains(getId())) {
      writes.andNot(group.ledger.findWritesBy(restricted));
    }
    if (hasDetachedItems()) {
      writes.and(readLogWrites(item -> true));
    }
    return writes;
  }

  /** After a void deletion, rows return only from logs, which a corrupt record may have cut. */
  private BitSet findLostWrites(DeviceView current) {
    BitSet lost = WriteLedger.findMissing(view.writes(), current.writes());
    if (group.deleted) {
      lost.andNot(group.undeliverableWrites);
    }
    return lost;
  }

  /** A reader discards the refused commits of a former writer. */
  private boolean mayDiscardWrites(BitSet writes) {
    return (reader || getState() == JoinState.READ_ONLY)
        && WriteLedger.findMissing(writes, group.findRefusableWrites()).isEmpty();
  }

  private void recordEncryptionKey() {
    ByteString keyId = getReplica().getKeyRing().getEncryptionKeyId();
    if (keyId != null) {
      group.contentKeyIds.add(keyId);
    }
  }

  /** Returns whether this device may show the successors of {@code write} without it. */
  private boolean mayArriveLate(Write write) {
    if (mayBeRefusedOrUnreadable(write)) {
      device.release.overtakenWrites.add(write);
      return true;
    }
    return device.release.isOutdated() && device.release.overtakenWrites.contains(write);
  }

  private boolean mayBeRefusedOrUnreadable(Write write) {
    return group.findRefusableWrites().get(write.number())
        || (getDatabase().hasUnappliedItems() && (!corruptKeys.isEmpty() || lacksContentKey()))
        || (hasTruncatedUnappliedItem && hasDetachedItems());
  }

  private boolean lacksContentKey() {
    return ExemptionFacts.lacksKeyShare(this)
        && group.contentKeyIds.stream()
            .anyMatch(keyId -> getReplica().getKeyRing().findKey(keyId) == null);
  }

  private Set<ByteString> readControlHashes() {
    return new HashSet<>(
        readRecords(RecordType.CONTROL, LogRecord.parser()).stream()
            .map(LogRecord::getHash)
            .toList());
  }

  /** Checks the gate in the millisecond in which it opens, before later data can hide a fault. */
  @SuppressWarnings("ReferenceEquality") // An equal error of a second failure must be reported.
  private void observeStatus() {
    if (!device.isRunning()) {
      return;
    }
    ReplicaError error = getStatus().lastError();
    if (error != null && error.code().equals("TABLES_DIVERGED")) {
      world.scheduler.execute(
          () -> Invariant.EQUAL_WRITES_EQUAL_ROWS.check(false, () -> this + " reports " + error));
    }
    if (error != null
        && !expectsStorageFailure
        && error != damageError
        && error.code().equals(ErrorCode.STORAGE_FAILURE.name())) {
      world.scheduler.execute(
          () ->
              Invariant.NO_UNEXPECTED_EXCEPTION.check(
                  false, () -> this + " reloads without a full disk: " + error));
    }
    world.scheduler.execute(
        () -> {
          if (device.isRunning() && database != null) {
            replicationCheck.checkStatus(getStatus());
            CompactionWorkload.setRetentionOnce(this);
          }
        });
    if (!synced && isMember()) {
      world.scheduler.execute(this::observe);
    }
  }

  /**
   * An inviter that is no writer cannot attest refusable writes. And an invitation lists only
   * sequences, so another branch of a forked chain can stand in for a destroyed one.
   */
  private BitSet findOptionalWrites(TrackedInvitation invitation) {
    BitSet writes = group.ledger.findWritesBy(world.replacedDevices);
    writes.and(group.undeliverableWrites);
    if (!facts.checkWriter(invitation.inviter())) {
      writes.or(group.findRefusableWrites());
    }
    return writes;
  }

  private void checkOpenedGate(DeviceView current) {
    synced = true;
    if (invitations.isEmpty()) {
      return;
    }
    TrackedInvitation invitation = getLastInvitation();
    BitSet missing = WriteLedger.findMissing(invitation.inviterWrites(), current.writes());
    missing.andNot(findOptionalWrites(invitation));
    Invariant.NO_EARLY_ACKNOWLEDGEMENT.check(
        missing.isEmpty() && current.tables().containsKey(Schema.ITEMS),
        () ->
            "%s is %s with the tables %s, and without the writes %s"
                .formatted(this, getState(), current.tables().keySet(), missing));
    if (group.admittedDevices.add(getId()) && !group.repeatedJoiners.contains(getId())) {
      invitation.admittedDevices().add(getId());
    }
    int maxUses = invitation.options().maxUses();
    boolean exceeded = maxUses > 0 && invitation.admittedDevices().size() > maxUses;
    world.trace.countStateIf(exceeded, RareState.USE_FORGOTTEN_BY_REPLACED_DISK);
    Invariant.USE_LIMIT.check(
        !exceeded || !group.canCountUses(invitation),
        () -> invitation.issued() + " with maxUses=" + maxUses + " also admitted " + this);
    world.trace.logEvent(this + " has synced");
    world.trace.countState(RareState.JOIN_COMPLETED);
    world.trace.countStateIf(invitation.options().linkDevice(), RareState.DEVICE_LINKED);
    world.trace.countStateIf(world.groups.indexOf(group) > 0, RareState.SECOND_GROUP_JOINED);
  }
}
