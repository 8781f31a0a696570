package app.dunhollow.db.replication.sync;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.SnapshotBuildRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.SnapshotBuilder;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the snapshot that serves joins close to the end of the log. A host asks one connected
 * writer for a new one, and passes it to the other hosts. Without hosts, each admin builds its own.
 */
final class SnapshotScheduler {
  /** In a quiet group, a join's log tail stays below this fraction of the snapshot. */
  private static final int QUIET_TAIL_DIVISOR = 16;

  private static final long MIN_QUIET_TAIL_BYTES = 16 * 1024;
  private static final long QUIET_MILLIS = 1_000;

  /** Under continuous writes and without joins, the tail may grow this many times larger. */
  private static final int BUSY_TAIL_FACTOR = 8;

  private static final long MIN_BUSY_INTERVAL_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 60_000;

  private final SyncContext context;
  private final ReplicaState state;
  private final SnapshotBuilder builder;
  private long commitBytes;
  private long lastCommitMillis;
  private long lastStartMillis;

  /** The current snapshot's weight at the last start; while unchanged, that attempt is pending. */
  private long startWeight = -1;

  private @Nullable Session askedWriter;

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
            context.digests::announceDigests);
    lastStartMillis = context.getNowMillis();
  }

  /** Runs directly after a commit, when the tables hold exactly the log. */
  void update() {
    if (commitBytes != state.getLog().getLastItem().getTotalCommitBytes()) {
      commitBytes = state.getLog().getLastItem().getTotalCommitBytes();
      lastCommitMillis = context.getNowMillis();
    }
    if (context.isHost()) {
      updateHost();
    } else if (!builder.isBuilding()) {
      updateDevice();
    }
    state.getSnapshots().deleteUnused();
    context.digests.update();
  }

  boolean isBuilding() {
    return builder.isBuilding();
  }

  void close() {
    builder.close();
  }

  private void updateHost() {
    offerCurrent(Session::isPeerHost);
    if (askedWriter != null && askedWriter.getChannel().isClosed()) {
      askedWriter = null;
      startWeight = -1;
    }
    if (getTailRatio() < 1
        || context.sessions.stream().allMatch(Session::isPeerHost)
        || !isRebuildDue()) {
      return;
    }
    List<Session> writers = new ArrayList<>(context.sessions);
    writers.removeIf(
        session ->
            !session.isActive()
                || !session.isCaughtUp()
                || !session.getSender().hasSentAll()
                || !context.state.getMembership().isWriter(session.getPeer()));
    if (!writers.isEmpty()) {
      recordStart();
      askedWriter = writers.get(context.machine.environment().random().nextInt(writers.size()));
      askedWriter
          .getChannel()
          .sendMessage(
              SyncMessage.newBuilder().setBuildRequest(SnapshotBuildRequest.getDefaultInstance()));
    }
  }

  private void updateDevice() {
    Membership membership = state.getMembership();
    if (membership.getHosts().isEmpty()) {
      Endpoint self = membership.getDevice(context.self);
      if (membership.getRole(context.self) == Role.ADMIN
          && self != null
          && !self.addresses().isEmpty()
          && getTailRatio() >= 1
          && isRebuildDue()) {
        startBuild();
      }
    } else if (context.sessions.stream().anyMatch(Session::isSnapshotRequested)) {
      // Each request gets at most one build, so that continuous writes cannot postpone the offer.
      if (startWeight < 0 && getTailRatio() >= 0.5) {
        startBuild();
      } else {
        offerCurrent(Session::isSnapshotRequested);
      }
    } else {
      startWeight = -1;
    }
  }

  private void offerCurrent(Predicate<Session> recipients) {
    StoredSnapshot current = state.getSnapshots().getCurrent();
    for (Session session : context.sessions) {
      if (recipients.test(session)) {
        session.offerSnapshot(current);
      }
    }
  }

  /** Returns the size of the commits after the current snapshot, relative to the quiet limit. */
  private double getTailRatio() {
    StoredSnapshot current = state.getSnapshots().getCurrent();
    if (current == null) {
      return (double) commitBytes / MIN_QUIET_TAIL_BYTES;
    }
    long limitBytes =
        Math.max(MIN_QUIET_TAIL_BYTES, current.getManifest().getByteCount() / QUIET_TAIL_DIVISOR);
    return (double) (commitBytes - current.getState().getCoveredCommitBytes()) / limitBytes;
  }

  private boolean isRebuildDue() {
    if (startWeight == state.getSnapshots().getCurrentWeight()
        && !context.isDue(lastStartMillis + RETRY_MILLIS)) {
      return false;
    }
    return context.isDue(lastCommitMillis + QUIET_MILLIS)
        || ((getTailRatio() >= BUSY_TAIL_FACTOR || context.lastJoinMillis > lastStartMillis)
            && context.isDue(lastStartMillis + MIN_BUSY_INTERVAL_MILLIS));
  }

  private void recordStart() {
    lastStartMillis = context.getNowMillis();
    startWeight = state.getSnapshots().getCurrentWeight();
  }

  /** Has no effect unless the tables hold every item of the log. */
  void startBuild() {
    recordStart();
    ByteString keyId = state.getKeyRing().getEncryptionKeyId();
    SnapshotSource source =
        keyId == null ? null : requireNonNull(state.getApplier()).openSnapshot();
    if (keyId != null && source != null) {
      builder.startBuild(source, keyId, requireNonNull(state.getKeyRing().findKey(keyId)));
    }
  }
}
