package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.SnapshotBuildRequest;
import app.dunhollow.db.replication.session.SnapshotDemand;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * On a host: passes the current snapshot to the other hosts, and asks a writer for the next one.
 */
final class HostSnapshots {
  private static final int MAX_SENT_HEADER_BYTES = 1024 * 1024;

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

  boolean isRequestDue() {
    return sessions.stream().anyMatch(HostSnapshots::canBuild) && timer.isAttemptPendingOrNear();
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
    // The author of the present snapshot stores its chunks, and so builds the next one at least
    // cost.
    StoredSnapshot current = state.getSnapshots().getCurrent();
    if (current != null && current.getManifest().isReusable() && !current.isSuspected()) {
      writers.sort(
          Comparator.comparing(
              session -> !session.getPeer().equals(current.getManifest().getAuthor())));
    }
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
      writer.getOptionalSnapshots().requestBuild(createRequest(writer.getPeer(), urgent));
    }
  }

  private SnapshotBuildRequest createRequest(MachineId writer, boolean urgent) {
    SnapshotBuildRequest.Builder request =
        SnapshotBuildRequest.newBuilder().setSnapshotWeight(weight).setUrgent(urgent);
    StoredSnapshot current = state.getSnapshots().getCurrent();
    if (current == null || !current.getManifest().isReusable()) {
      return request.build();
    }
    if (current.isSuspected()) {
      return request.setWithoutBase(true).build();
    }
    Manifest base = current.getManifest();
    if (!base.getAuthor().equals(writer) && base.getChunkBytes(0) <= MAX_SENT_HEADER_BYTES) {
      try {
        request.setBaseHeader(current.readChunk(0)).setBaseManifest(base.toMessage());
      } catch (CorruptRecordException e) {
        // The writer builds on its own snapshot, and the result replaces this one.
        return request.build();
      }
    }
    return request.setBaseId(base.getId()).build();
  }

  private static boolean canBuild(SyncSession session) {
    return !session.getChannel().isClosed()
        && session.isActive()
        && session.getConfirmations().canPeerBuildSnapshot();
  }
}
