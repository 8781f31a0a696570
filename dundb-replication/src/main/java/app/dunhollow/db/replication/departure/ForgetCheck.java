package app.dunhollow.db.replication.departure;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.maintenance.ForgetAttempt;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a device can erase its copy of a group without a loss to the other members. */
public final class ForgetCheck {
  private static final String LAST_COPY_REFUSAL =
      "This device may hold the last copy of changes that other members lack; retry when a writer is reachable, or join the group again";

  private final ReplicaState state;
  private final Durability durability;
  private final Set<MachineId> remainingWriters;

  /** See {@link ForgetAttempt#getRemainingWriters} for {@code remainingWriters}. */
  public ForgetCheck(ReplicaState state, Durability durability, Set<MachineId> remainingWriters) {
    this.state = state;
    this.durability = durability;
    this.remainingWriters = remainingWriters;
  }

  /** Returns what the erasure could lose, and how to avoid that, or null. */
  public @Nullable String findRefusal() {
    if (isDeletionFinal()) {
      return null;
    }
    if (durability.hasUnreadableCommit()) {
      return "A member lacks the key of this device's latest commits; wait until another member grants it, or join the group again";
    }
    long commitCount = durability.countUnreplicatedCommits();
    if (commitCount > 0) {
      return "Only this device has " + commitCount + " of its commits; wait for their replication";
    }
    if (durability.hasUnattestedCommit()) {
      return "Only readers have this device's latest commits; wait for their replication";
    }
    if (!(durability.isMember() || durability.isFormerMember())
        || state.getMembership().isDeleted()) {
      return null;
    }

    Membership membership = state.getMembership();
    if (new KeyHandover(state, durability).isAwaitingRelease()) {
      return "A member may lack a key that only this device can grant; retry when a majority of the hosts is reachable, or join the group again";
    }

    if (!membership.getHosts().isEmpty()) {
      if (durability.isFormerMember()) {
        return holdsUnhostedCommit()
                || (durability.isDeletedByOperator() && mayHoldLastCopy(listOtherDevices()))
            ? LAST_COPY_REFUSAL
            : null;
      }
      return durability.isReplicated()
          ? null
          : "The hosts lack changes that this device holds; wait for their replication";
    }
    List<Endpoint> peers = listOtherDevices();
    if (durability.isFormerMember()) {
      return mayHoldLastCopy(peers) ? LAST_COPY_REFUSAL : null;
    }
    return !peers.isEmpty() && (!durability.isReplicated() || mayHoldLastCopy(peers))
        ? "This device may hold the last copy of changes or keys that other members lack; sync with another writer"
        : null;
  }

  /** Returns whether the group is deleted, and no other machine is left that could void that. */
  private boolean isDeletionFinal() {
    return state.hasFounding()
        && state.getMembership().isDeleted()
        && state.getMembership().getHosts().isEmpty()
        && listOtherDevices().isEmpty();
  }

  /**
   * Returns whether this former member stored a commit as a writer, on which its author may have
   * relied, and no host or remaining writer is known to hold it.
   */
  private boolean holdsUnhostedCommit() {
    long safePosition = Math.max(durability.getHostedPosition(), durability.getHandoverPosition());
    return state.getAncestry().getTipsAfter(safePosition).stream()
            .anyMatch(
                tip -> !tip.chain().control() && !state.getMachine().hasKey(tip.chain().author()))
        && findLastWriterPosition(state) > safePosition;
  }

  private List<Endpoint> listOtherDevices() {
    List<Endpoint> devices = new ArrayList<>(state.getMembership().getDevices());
    devices.removeIf(device -> state.getMachine().hasKey(device.id()));
    return devices;
  }

  /**
   * Returns whether one of {@code peers} may lack a commit that this device stored as a writer. A
   * writer counts as a holder only if it cannot have relied on this device to forget the group
   * itself.
   */
  private boolean mayHoldLastCopy(List<Endpoint> peers) {
    Membership membership = state.getMembership();
    long writerPosition = findLastWriterPosition(state);
    for (MachineId author : membership.listAdmittedDevices()) {
      long position =
          Math.min(writerPosition, state.getAncestry().getLastPosition(new ChainId(author, false)));
      boolean needed = false;
      boolean held = durability.getHandoverPosition() >= position;
      for (Endpoint peer : peers) {
        boolean holds =
            (peer.id().equals(author) && durability.getCursors().holdsOwnCommits(author))
                || durability.getCursors().getHeldPosition(peer.id()) >= position;
        needed |= !holds;
        held |= holds && membership.isWriter(peer.id()) && remainingWriters.contains(peer.id());
      }
      if (needed && !held) {
        return true;
      }
    }
    return false;
  }

  /** Returns the prefix of the log that this device may have confirmed as a writer. */
  public static long findLastWriterPosition(ReplicaState state) {
    Membership membership = state.getMembership();
    if (membership.isWriter(state.getSelf())) {
      return state.getLog().getEnd();
    }
    long position = 0;
    if (state.getMachine().listIdentities().stream()
        .anyMatch(key -> membership.couldCommit(key.getId(), false))) {
      Membership replayed = new Membership(membership.getFounding());
      for (EntryItem item : state.getLog().readControlItems()) {
        if (state.getMachine().listIdentities().stream()
            .anyMatch(key -> replayed.isWriter(key.getId()))) {
          position = item.getPosition() - 1;
        }
        ReplicaState.addControlItem(replayed, item);
      }
    }
    return position;
  }
}
