package app.dunhollow.db.replication.topology;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.EntryForwarder;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.FrontierClaim;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.EntryValidator;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a host passes new entries to the group's other hosts by its {@link EntryForwarder},
 * and when the sessions that replace it may end. See journal/host-replication-stream.md.
 */
public final class HostForwarding {
  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final PeerCursors cursors;
  private final RecordRepair repair;
  private final HostPolicy policy;
  private final @Nullable EntryForwarder forwarder;
  private final BooleanSupplier isSnapshotAwaited;
  private final ClosureConfirmations closures;

  /** The end of the log and the snapshot's weight at the latest pass. */
  private long logEnd;

  private long snapshotWeight;

  /** The entries since then that came from another host's forwarder, and so reach all hosts. */
  private long receivedCount;

  /** Without a {@code forwarder}, every change needs sessions. */
  public HostForwarding(
      ReplicaState state,
      SyncSessionTable sessions,
      PeerCursors cursors,
      RecordRepair repair,
      HostPolicy policy,
      @Nullable EntryForwarder forwarder,
      BooleanSupplier isSnapshotAwaited) {
    this.state = state;
    this.sessions = sessions;
    this.cursors = cursors;
    this.repair = repair;
    this.policy = policy;
    this.forwarder = forwarder;
    this.isSnapshotAwaited = isSnapshotAwaited;
    closures = new ClosureConfirmations(state, cursors);
    recordPass();
  }

  /**
   * Appends the {@code serializedEntries} that {@code host} has forwarded, if they complete the log
   * of {@code claim}. The result is not yet durable.
   */
  public AppendResult appendFromHost(
      MachineId host, List<ByteString> serializedEntries, FrontierClaim claim) {
    if (!isLiveHost(state)
        || !state.getMembership().isHost(host)
        || state.getStore().getFreeBytes() <= 0) {
      return AppendResult.REFUSED;
    }
    // A receipt that this host appends meanwhile has to reach the others.
    sessions.recordDeviceUse();
    EntryValidator validator = new EntryValidator(state, host);
    try {
      List<Entry> entries = validator.authenticateEntries(serializedEntries);
      List<MachineId> owners = policy.getHostList().selectHostIds(state.getGroupId());
      if (!claim.isHeldAfter(state.getAncestry(), entries, owners)) {
        return claim.describeMismatch(state.getAncestry());
      }
      for (Entry entry : entries) {
        if (!state.getAncestry().containsEntry(entry.getId())) {
          validator.checkCopiedEntry(entry);
          state.appendReceivedEntry(entry);
          receivedCount++;
        }
      }
      return AppendResult.STORED;
    } catch (RefusedInputException e) {
      return AppendResult.REFUSED;
    } catch (CorruptRecordException e) {
      repair.scheduleRepair(e);
      return AppendResult.REFUSED;
    }
  }

  /** Returns whether the log or the snapshot has changed since {@link #recordPass}. */
  boolean hasChanged() {
    return state.getLog().getEnd() != logEnd || hasSnapshotChanged();
  }

  /** Returns whether the other hosts must receive or confirm something, or repair a record. */
  boolean isSyncDue() {
    return sessions.wasUsedByDevice()
        && (state.getLog().getEnd() != logEnd + receivedCount
            || hasSnapshotChanged()
            || cursors.getAwaitedPosition() > 0
            || repair.isPending());
  }

  void recordPass() {
    logEnd = state.getLog().getEnd();
    snapshotWeight = state.getSnapshots().getCurrentWeight();
    receivedCount = 0;
  }

  /**
   * Returns the hosts to which the forwarder would send once this one has synced with them, or null
   * if the forwarder is not available.
   */
  @Nullable List<Endpoint> findTargets() {
    if (forwarder == null || !isLiveHost(state)) {
      return null;
    }
    List<Endpoint> targets =
        policy.omitUnreachableHost(policy.listOtherHosts(state.getMembership(), state.getSelf()));
    return forwarder.canReachHosts(targets) ? targets : null;
  }

  /** Does what {@link #isSyncDue} reports, and returns true, unless that needs sessions. */
  boolean tryForward() {
    List<Endpoint> otherHosts = findTargets();
    // Only a session carries the founding record of a new group.
    boolean forwarded =
        logEnd > 0
            && otherHosts != null
            && policy.isSynchronized(state.getGroupId(), otherHosts)
            && !hasSnapshotChanged()
            && !needsSessions()
            && requireNonNull(forwarder).tryForward(state.getLog(), logEnd, otherHosts);
    if (forwarded) {
      cursors.setAwaitedPosition(0);
    }
    return forwarded;
  }

  /**
   * Returns whether forwarded entries have failed, whose confirmation the sessions must ask for.
   */
  boolean takeFailure() {
    if (forwarder != null) {
      forwarder.sendRetries(state.getLog());
    }
    boolean failed = forwarder != null && forwarder.takeFailure();
    if (failed) {
      cursors.setAwaitedPosition(state.getLog().getEnd());
    }
    return failed;
  }

  /** Returns whether the sessions with {@code otherHosts} have nothing left to do. */
  boolean areSessionsFinished(List<Endpoint> otherHosts) {
    return !needsSessions()
        && otherHosts.stream().allMatch(this::hasConfirmedLog)
        && sessions.stream()
            .noneMatch(
                session ->
                    session.getOptionalSnapshots().isOfferingSnapshot()
                        || session.isDownloadingOptionalSnapshot());
  }

  /** Returns whether {@code host} has sent its log in a session, and confirmed all of this one. */
  boolean hasConfirmedLog(Endpoint host) {
    return sessions.stream().anyMatch(session -> isFinished(session, host));
  }

  /** Returns the prefix of this log that {@code host} has reported to the forwarder as stored. */
  long getStoredPosition(MachineId host) {
    return forwarder == null ? 0 : forwarder.getStoredPosition(host, state.getLog());
  }

  /** See {@link ClosureConfirmations#computeLimit}. */
  public long computeReplicationLimit() {
    return closures.computeLimit();
  }

  /** Call at the end of each pass. */
  public void discardReports() {
    if (forwarder != null) {
      forwarder.discardReports();
    }
  }

  /** See {@link EntryForwarder#requestComparison}. */
  void requestComparison(List<MachineId> hosts) {
    if (forwarder != null && !hosts.isEmpty()) {
      forwarder.requestComparison(hosts);
    }
  }

  boolean isPending() {
    return forwarder != null && forwarder.isPending();
  }

  private boolean isFinished(SyncSession session, Endpoint host) {
    return session.getPeer().equals(host.id())
        && session.isCaughtUp()
        && session.getSender().hasSentAll()
        && session.getConfirmations().getPeerStoredPosition() >= state.getLog().getEnd();
  }

  private boolean needsSessions() {
    return repair.isPending()
        || isSnapshotAwaited.getAsBoolean()
        || closures.computeLimit() < state.getLog().getEnd();
  }

  private boolean hasSnapshotChanged() {
    return state.getSnapshots().getCurrentWeight() != snapshotWeight;
  }

  /** Returns whether this machine is a present host of a group that takes commits. */
  public static boolean isLiveHost(ReplicaState state) {
    return state.hasFounding()
        && state.getMembership().isHost(state.getSelf())
        && !state.getMembership().isDeleted()
        && state.getDeletion().getStage() == DeletionState.Stage.NONE
        && !state.getGate().isRebuilding();
  }
}
