package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.membership.InvitationClosures;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.progress.ProgressRecords;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * On a host: limits the replicated prefix of a group with one device. After the closure of an
 * invitation, only that device holds the new key, although an unreachable host may have admitted a
 * member that needs it. So a closure counts once every host has stored it and sent its own log.
 */
public final class ClosureConfirmations {
  private final ReplicaState state;
  private final PeerCursors cursors;
  private final NavigableSet<Long> closurePositions = new TreeSet<>();
  private long membershipVersion;

  ClosureConfirmations(ReplicaState state, PeerCursors cursors) {
    this.state = state;
    this.cursors = cursors;
  }

  /** Returns whether a closure limits the replicated prefix, by the stored cursors. */
  public static boolean hasUnconfirmedClosure(ReplicaState state) {
    PeerCursors cursors = new PeerCursors(state, new ProgressRecords(state));
    return new ClosureConfirmations(state, cursors).computeLimit() < Long.MAX_VALUE;
  }

  /** Returns the last position that may count as replicated. */
  long computeLimit() {
    findClosures();
    if (closurePositions.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long confirmedPosition = Long.MAX_VALUE;
    for (Endpoint host : state.getMembership().listOtherHosts(state.getSelf())) {
      confirmedPosition =
          Math.min(confirmedPosition, cursors.getCursor(host.id()).getConfirmedPosition());
    }
    Long closurePosition = closurePositions.higher(confirmedPosition);
    return closurePosition == null ? Long.MAX_VALUE : closurePosition - 1;
  }

  private void findClosures() {
    if (membershipVersion == state.getMembershipVersion()) {
      return;
    }
    membershipVersion = state.getMembershipVersion();
    closurePositions.clear();
    if (new InvitationClosures(state.getMembership()).hasSingleKeyHolder()) {
      for (EntryItem item : state.getLog().readControlItems()) {
        if (InvitationClosures.isClosure(item.parseEntry(state.getGroupId()).getPayload())) {
          closurePositions.add(item.getPosition());
        }
      }
    }
  }
}
