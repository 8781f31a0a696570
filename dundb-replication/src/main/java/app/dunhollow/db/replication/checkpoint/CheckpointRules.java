package app.dunhollow.db.replication.checkpoint;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ConfirmedClock;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Retention;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.proto.PendingCheckpoint;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.snapshot.CheckpointSlot;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.CheckpointStore;
import app.dunhollow.db.replication.state.LogApplier;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the parts of {@link Compaction} derive from the state of a group. */
final class CheckpointRules {
  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final RecordRepair repair;
  private final BooleanSupplier isHostCaughtUp;
  private long membershipVersion = -1;
  private long retentionMillis;

  /** The purges in effect that follow a commit or snapshot of this log, in log order. */
  private List<EntryItem> purges = List.of();

  private @Nullable List<MachineId> seniorDevices;
  private @Nullable StoredSnapshot reviewedCheckpoint;
  private @Nullable EntryItem openPurge;

  CheckpointRules(
      ReplicaState state,
      SyncSessionTable sessions,
      RecordRepair repair,
      BooleanSupplier isHostCaughtUp) {
    this.state = state;
    this.sessions = sessions;
    this.repair = repair;
    this.isHostCaughtUp = isHostCaughtUp;
  }

  /** Returns whether this machine takes part in the group's checkpoints. */
  boolean isEnabled() {
    if (!state.getMachine().features().contains(Feature.CHECKPOINTS) || !state.canSync()) {
      return false;
    }
    Membership membership = state.getMembership();
    return membership.getFeatureLevel() >= Retention.LEVEL
        && !membership.isDeleted()
        && !membership.hasUnknownRecord()
        && state.getDeletion().getStage() == DeletionState.Stage.NONE
        && state.isTrusted(state.getSelf());
  }

  /**
   * Returns whether the log is whole and committed, and a device's tables hold exactly its items.
   */
  boolean isLogStable() {
    LogApplier applier = state.getApplier();
    return !repair.isPending()
        && !state.getStore().hasChanges()
        && state.getGate().getLastDetachedNumber() == 0
        && !state.getDetachedItems().isTruncationDue()
        && (applier == null || applier.hasAppliedLog());
  }

  /** Returns whether this machine would know of an objection or a removal by now. */
  boolean isUpToDate() {
    if (state.isHost()) {
      return isHostCaughtUp.getAsBoolean();
    }
    boolean hostless = state.getMembership().getHosts().isEmpty();
    return isAlone()
        || (hostless && findOpenPurge() != null)
        || sessions.stream()
            .anyMatch(session -> session.isSource() && session.isUsable() && session.isCaughtUp());
  }

  /** Returns whether this device may append a notice. */
  boolean canWriteNotice() {
    Membership membership = state.getMembership();
    return !state.isHost()
        && membership.isWriter(state.getSelf())
        && !membership.isUnconfirmed(state.getSelf())
        && !state.hasSwitchedKey()
        && isUpToDate();
  }

  /** Returns whether this device's tables derive only from commits and checkpoints. */
  boolean isIndependent() {
    return CheckpointSlot.isLogIndependent(state.getSnapshots());
  }

  /** Returns false once a removal or demotion has made the proposal void. */
  boolean isUsable(PendingCheckpoint pending) {
    return pending.getReview() != PendingCheckpoint.Review.UNUSABLE
        && isWriter(pending.getBuilder());
  }

  boolean isCertified(PendingCheckpoint pending) {
    return isUsable(pending)
        && pending.getCertifiersList().stream().anyMatch(this::isWriter)
        && (pending.getStoredByHosts() || state.getMembership().getHosts().isEmpty());
  }

  /**
   * Returns the snapshot of {@code pending} if it is stored and, on a device, equals the tables.
   */
  @Nullable StoredSnapshot findAccepted(PendingCheckpoint pending) {
    StoredSnapshot snapshot = state.getSnapshots().findById(CheckpointStore.getId(pending));
    return snapshot != null
            && snapshot.getState().getComplete()
            && isUsable(pending)
            && (state.isHost() || pending.getReview() == PendingCheckpoint.Review.MATCHED)
        ? snapshot
        : null;
  }

  /** Returns the latest accepted snapshot, or else the one that stands for the erased items. */
  @Nullable StoredSnapshot findLatestAccepted() {
    StoredSnapshot latest = CheckpointSlot.findSnapshot(state.getSnapshots());
    for (PendingCheckpoint pending : state.getCheckpoints().listPending()) {
      StoredSnapshot accepted = findAccepted(pending);
      latest = accepted == null ? latest : accepted;
    }
    return latest;
  }

  /** Returns what {@code snapshot} holds of the log; nothing for null. */
  Coverage computeCoverage(@Nullable StoredSnapshot snapshot) {
    return snapshot == null
        ? new Coverage(state.getAncestry())
        : SnapshotStore.computeCoverage(snapshot, state.getLog());
  }

  long getRetentionMillis() {
    readMembership();
    return retentionMillis;
  }

  /** Returns the latest purge that no erasure on this machine has covered, or null. */
  @Nullable EntryItem findOpenPurge() {
    readMembership();
    StoredSnapshot checkpoint =
        purges.isEmpty() ? null : CheckpointSlot.findSnapshot(state.getSnapshots());
    if (checkpoint != reviewedCheckpoint) {
      reviewedCheckpoint = checkpoint;
      Coverage coverage = computeCoverage(checkpoint);
      openPurge =
          purges.stream()
              .filter(purge -> !coverage.containsItem(purge))
              .reduce((first, second) -> second)
              .orElse(null);
    }
    return openPurge;
  }

  /**
   * Returns whether {@code snapshot} covers a purge that no erasure on this machine has covered.
   */
  boolean coversOpenPurge(StoredSnapshot snapshot) {
    if (findOpenPurge() == null) {
      return false;
    }
    Coverage erased = computeCoverage(reviewedCheckpoint);
    Coverage coverage = computeCoverage(snapshot);
    return purges.stream()
        .anyMatch(purge -> coverage.containsItem(purge) && !erased.containsItem(purge));
  }

  /**
   * Returns whether a device of the most senior admin may lack the commits of {@code pending}.
   * Without hosts, it can have demoted or removed every holder unseen, and a reader can forward
   * commits, but no checkpoint.
   */
  boolean awaitsSeniorAdmin(PendingCheckpoint pending) {
    Membership membership = state.getMembership();
    return membership.getHosts().isEmpty()
        && (!isSignedBySeniorAdmin(pending)
            || (pending.getAwaitedDevicesCount() > 0
                && !Collections.disjoint(
                    pending.getAwaitedDevicesList(),
                    CheckpointStore.listSeniorOriginalKeys(membership))));
  }

  /** Returns whether {@link #awaitsSeniorAdmin} needs a certificate of this device. */
  boolean awaitsOwnCertificate(PendingCheckpoint pending) {
    Membership membership = state.getMembership();
    ByteString self = state.getSelf().bytes();
    return membership.getHosts().isEmpty()
        && isSeniorAdmin(self)
        && (!isSignedBySeniorAdmin(pending)
            || pending
                .getAwaitedDevicesList()
                .contains(CheckpointStore.findOriginalKey(membership, self)));
  }

  /**
   * Returns the time that a peer has confirmed, or the own time of a device without peers, or null.
   */
  ConfirmedClock.@Nullable Interval readConfirmedTime() {
    return isAlone()
        ? new ConfirmedClock.Interval(getWallMillis(), getWallMillis())
        : state.getMachine().confirmedClock().readInterval();
  }

  long getWallMillis() {
    return state.getMachine().environment().clock().getWallMillis();
  }

  /**
   * Returns the time since the proposal arrived. A step of the clock in either direction counts.
   */
  long getAgeMillis(PendingCheckpoint pending) {
    return Math.abs(getWallMillis() - pending.getReceivedAtMillis());
  }

  private boolean isSignedBySeniorAdmin(PendingCheckpoint pending) {
    return isSeniorAdmin(pending.getBuilder())
        || pending.getCertifiersList().stream().anyMatch(this::isSeniorAdmin);
  }

  private boolean isSeniorAdmin(ByteString device) {
    readMembership();
    if (seniorDevices == null) {
      seniorDevices = CheckpointStore.listSeniorDevices(state.getMembership());
    }
    return seniorDevices.contains(new MachineId(device));
  }

  private boolean isAlone() {
    return !state.isHost()
        && state.getMembership().getHosts().isEmpty()
        && state.getMembership().getDevices().size() == 1;
  }

  private boolean isWriter(ByteString device) {
    return state.getMembership().isWriter(new MachineId(device));
  }

  private void readMembership() {
    if (membershipVersion == state.getMembershipVersion()) {
      return;
    }
    membershipVersion = state.getMembershipVersion();
    Retention retention = new Retention(state.getMembership());
    retentionMillis = TimeUnit.SECONDS.toMillis(retention.getSeconds());
    purges = new ArrayList<>(0);
    if (retention.hasPurge()) {
      Predicate<ByteString> isPurge = retention.createPurgeTest();
      // A joiner's log starts after the earlier purges.
      long startPosition = state.getAncestry().getFirstCommitPosition();
      state.getLog().readControlItems().stream()
          .filter(item -> item.getPosition() > startPosition && isPurge.test(item.getHash()))
          .forEach(purges::add);
    }
    seniorDevices = null;
    reviewedCheckpoint = null;
    openPurge = purges.isEmpty() ? null : purges.get(purges.size() - 1);
  }
}
