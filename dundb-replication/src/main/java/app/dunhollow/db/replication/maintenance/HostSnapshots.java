package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.session.SnapshotDemand;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * On a host: passes the current snapshot to the other hosts, and asks a writer for the next one.
 */
final class HostSnapshots {
  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final SnapshotDemand snapshotDemand;
  private final SnapshotBuildTimer timer;

  /** The writers that were asked since the current snapshot's weight changed, the latest last. */
  private final List<SyncSession> askedWriters = new ArrayList<>(0);

  private @Nullable SyncSession pendingWriter;
  private long weight;

  HostSnapshots(
      ReplicaState state,
      SyncSessionTable sessions,
      SnapshotDemand snapshotDemand,
      SnapshotBuildTimer timer) {
    this.state = state;
    this.sessions = sessions;
    this.snapshotDemand = snapshotDemand;
    this.timer = timer;
  }

  void exchangeSnapshots() {
    if (weight != state.getSnapshots().getCurrentWeight()) {
      weight = state.getSnapshots().getCurrentWeight();
      askedWriters.clear();
    }
    for (SyncSession session : sessions) {
      if (session.isPeerHost()) {
        session.getOptionalSnapshots().offerSnapshot(state.getSnapshots().getCurrent());
        snapshotDemand
            .listRequiredSnapshots()
            .forEach(session.getOptionalSnapshots()::offerRequiredSnapshot);
      }
    }
    if (pendingWriter != null && !canBuild(pendingWriter)) {
      pendingWriter = null;
      timer.cancelAttempt();
    } else if (pendingWriter != null) {
      timer.setRequestFailed(
          !pendingWriter.getOptionalSnapshots().isAwaitingBuild()
              && snapshotDemand.hasUnservedInvitation());
    }
    SnapshotDemand demand = snapshotDemand;
    boolean urgent = demand.hasWaitingPeer() || demand.hasUnservedInvitation();
    if (sessions.stream().anyMatch(HostSnapshots::canBuild)
        && timer.isAttemptDue(urgent)
        && sessions.stream().noneMatch(SyncSession::isDownloadingOptionalSnapshot)) {
      askNextWriter(urgent);
    }
  }

  /**
   * Asks the writers in rotation. If {@code urgent}, the first is the admin with the latest control
   * record, which probably waits for the snapshot of its invitation.
   */
  private void askNextWriter(boolean urgent) {
    askedWriters.retainAll(sessions);
    List<SyncSession> writers = new ArrayList<>(sessions);
    writers.removeIf(
        session ->
            !canBuild(session) || !session.isCaughtUp() || !session.getSender().hasSentAll());
    Collections.shuffle(writers, state.getMachine().environment().random());
    if (urgent) {
      writers.sort(
          Comparator.comparing(
                  (SyncSession session) ->
                      state.getMembership().getRole(session.getPeer()) != Role.ADMIN)
              .thenComparingLong(
                  session ->
                      -state.getAncestry().getLastPosition(new ChainId(session.getPeer(), true))));
    }
    SyncSession writer =
        writers.stream().min(Comparator.comparingInt(askedWriters::indexOf)).orElse(null);
    if (writer != null) {
      pendingWriter = writer;
      askedWriters.remove(writer);
      askedWriters.add(writer);
      timer.recordAttempt();
      writer.getOptionalSnapshots().requestBuild(weight);
    }
  }

  private static boolean canBuild(SyncSession session) {
    return !session.getChannel().isClosed()
        && session.isActive()
        && session.getConfirmations().canPeerBuildSnapshot();
  }
}
