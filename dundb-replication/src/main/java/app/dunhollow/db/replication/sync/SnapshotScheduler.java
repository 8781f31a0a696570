package app.dunhollow.db.replication.sync;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.SnapshotBuildRequest;
import app.dunhollow.db.replication.snapshot.SnapshotBuilder;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the snapshot that serves joins close to the end of the log. A host asks one connected
 * writer for a new one, and passes it to the other hosts. Without hosts, each admin builds its own.
 * An invitation that the present snapshot cannot serve gets a new one at once.
 */
final class SnapshotScheduler {
  private final SyncContext context;
  private final ReplicaState state;
  private final SnapshotBuilder builder;
  private final RebuildTimer timer;
  private final @Nullable HostSnapshots hostSnapshots;

  /** The sessions whose unanswered request precedes the start of the latest build. */
  private final List<Session> requestersOfLastBuild = new ArrayList<>(0);

  SnapshotScheduler(SyncContext context) {
    this.context = context;
    this.state = context.state;
    builder =
        new SnapshotBuilder(
            context.machine,
            state.getGroupId(),
            state.getLog(),
            state.getSnapshots(),
            context.executor,
            state::verifySubstitute,
            context.digests::announceDigests);
    timer = new RebuildTimer(context);
    hostSnapshots = context.isHost() ? new HostSnapshots(context, timer) : null;
  }

  /** Runs directly after a commit, when the tables hold exactly the log. */
  void update() {
    timer.detectCommits();
    if (hostSnapshots != null) {
      hostSnapshots.update();
      context.hiddenAncestors.sendQueries();
    } else if (!builder.isBuilding()) {
      updateDevice();
    }
    context.snapshotDemand.endPass();
    state.getSnapshots().deleteUnused();
    context.digests.update();
  }

  boolean isBuilding() {
    return builder.isBuilding();
  }

  void close() {
    builder.close();
  }

  private void updateDevice() {
    boolean requested = false;
    for (Session session : context.sessions) {
      SnapshotBuildRequest request = session.getBuildRequest();
      // Each request gets at most one build, so that continuous writes cannot postpone the offer.
      if (request != null && (requestersOfLastBuild.contains(session) || isMetByCurrent(request))) {
        session.offerSnapshot(state.getSnapshots().getCurrent());
      } else {
        requested |= request != null;
      }
    }
    requestersOfLastBuild.removeIf(session -> session.getBuildRequest() == null);
    if (context.canBuildSnapshot() && (requested || isOwnBuildDue())) {
      startBuild();
    }
  }

  private boolean isMetByCurrent(SnapshotBuildRequest request) {
    return state.getSnapshots().getCurrentWeight() > request.getSnapshotWeight()
        && timer.getTailRatio() < 0.5
        && !context.snapshotDemand.hasUnservedInvitation();
  }

  private boolean isOwnBuildDue() {
    if (context.snapshotDemand.hasWaitingPeer()) {
      return timer.isAttemptDue(/* urgent= */ true);
    }
    Membership membership = state.getMembership();
    Endpoint self = membership.getDevice(context.self);
    return membership.getHosts().isEmpty()
        && membership.getRole(context.self) == Role.ADMIN
        && self != null
        && !self.addresses().isEmpty()
        && timer.isAttemptDue(context.snapshotDemand.hasUnservedInvitation());
  }

  /**
   * Has no effect unless the tables hold every item of the log. An unsafe key is replaced first.
   */
  void startBuild() {
    ByteString keyId = state.getKeyRing().getEncryptionKeyId();
    if (keyId == null && state.getMembership().isWriter(context.self)) {
      context.executor.execute(state::rotateUnsafeKey);
      return;
    }
    timer.recordAttempt();
    requestersOfLastBuild.clear();
    context.sessions.stream()
        .filter(session -> session.getBuildRequest() != null)
        .forEach(requestersOfLastBuild::add);
    SnapshotSource source =
        keyId == null ? null : requireNonNull(state.getApplier()).openSnapshot();
    if (keyId != null && source != null) {
      builder.startBuild(
          source,
          requireNonNull(state.getApplier()).getLaterFormats().listAppliedTips(),
          keyId,
          requireNonNull(state.getKeyRing().findKey(keyId)));
    }
  }
}
