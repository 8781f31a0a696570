package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.LogItem;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a device can erase its copy of a group without a loss to the other members. */
public final class ForgetCheck {
  private final ReplicaState state;
  private final Progress progress;
  private final Set<MachineId> connectedPeers;

  public ForgetCheck(ReplicaState state, Progress progress, Set<MachineId> connectedPeers) {
    this.state = state;
    this.progress = progress;
    this.connectedPeers = connectedPeers;
  }

  /** Returns what the erasure could lose, and how to avoid that, or null. */
  public @Nullable String findRefusal() {
    if (progress.hasUnreadableCommit()) {
      return "No member has the key of this device's latest commits; join the group again to deliver it";
    }
    long commitCount = progress.countUnreplicatedCommits();
    if (commitCount > 0) {
      return "Only this device has " + commitCount + " of its commits; wait for their replication";
    }
    if (progress.hasUnvouchedCommit()) {
      return "Only readers have this device's latest commits; wait for their replication";
    }
    if (!progress.isMember() || state.getMembership().isDeleted()) {
      return null;
    }

    Membership membership = state.getMembership();
    if (!membership.getHosts().isEmpty()) {
      return progress.isReplicated()
          ? null
          : "The hosts lack changes that this device holds; wait for their replication";
    }
    List<Endpoint> peers = new ArrayList<>(membership.getDevices());
    peers.removeIf(peer -> state.getMachine().hasKey(peer.id()));
    return !peers.isEmpty() && (!progress.isReplicated() || mayHoldLastCopy(peers))
        ? "This device may hold the last copy of changes or keys that other members lack; sync with another writer"
        : null;
  }

  /**
   * Returns whether one of {@code peers} may lack a commit that this device stored as a writer. A
   * writer that is not connected does not count as a holder, because it may have forgotten the
   * group.
   */
  private boolean mayHoldLastCopy(List<Endpoint> peers) {
    Membership membership = state.getMembership();
    long writerPosition = findLastWriterPosition(state);
    for (MachineId author : membership.listAdmittedDevices()) {
      long position =
          Math.min(writerPosition, state.getAncestry().getLastPosition(new ChainId(author, false)));
      boolean needed = false;
      boolean held = false;
      for (Endpoint peer : peers) {
        boolean holds = peer.id().equals(author) || progress.getHeldPosition(peer.id()) >= position;
        needed |= !holds;
        held |= holds && membership.isWriter(peer.id()) && connectedPeers.contains(peer.id());
      }
      if (needed && !held) {
        return true;
      }
    }
    return false;
  }

  /** Returns the prefix of the log that this device may have confirmed as a writer. */
  static long findLastWriterPosition(ReplicaState state) {
    Membership membership = state.getMembership();
    if (membership.isWriter(state.getSelf())) {
      return state.getLog().getEnd();
    }
    long position = 0;
    if (membership.couldCommit(state.getSelf(), false)) {
      Membership replayed = new Membership(membership.getFounding());
      for (LogItem item : state.getLog().readControlItems()) {
        if (state.getMachine().listIdentities().stream()
            .anyMatch(key -> replayed.isWriter(key.getId()))) {
          position = item.getPosition().getPosition() - 1;
        }
        ReplicaState.addControlItem(replayed, item);
      }
    }
    return position;
  }
}
