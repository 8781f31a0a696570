package app.dunhollow.db.replication.maintenance;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.SnapshotBuildRequest;
import app.dunhollow.db.replication.session.HiddenAncestors;
import app.dunhollow.db.replication.session.SnapshotDemand;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.snapshot.BuildOrder;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.SnapshotBuilder;
import app.dunhollow.db.replication.snapshot.SnapshotCipher;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the snapshot that serves joins close to the end of the log. A host asks one connected
 * writer for a new one, and passes it to the other hosts. Without hosts, each admin builds its own.
 * An invitation that the present snapshot cannot serve gets a new one at once.
 */
public final class SnapshotScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotScheduler.class);

  /** Remains free for writes during a build. */
  private static final long SPACE_RESERVE_BYTES = 1024 * 1024;

  private static final int REUSABLE_LEVEL = 2;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final SnapshotDemand snapshotDemand;
  private final HiddenAncestors hiddenAncestors;
  private final DigestComparison digests;
  private final SnapshotBuilder builder;
  private final SnapshotBuildTimer timer;

  /**
   * The host that gets the result of {@link #startEarlyBuild}, and the latest such build's base.
   */
  private @Nullable SyncSession earlyRecipient;

  private ByteString earlyBaseId = ByteString.EMPTY;
  private boolean closed;
  private final @Nullable HostSnapshots hostSnapshots;

  /** The sessions whose unanswered request precedes the start of the latest build. */
  private final List<SyncSession> requestersOfLastBuild = new ArrayList<>(0);

  public SnapshotScheduler(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      SnapshotDemand snapshotDemand,
      HiddenAncestors hiddenAncestors,
      DigestComparison digests) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.snapshotDemand = snapshotDemand;
    this.hiddenAncestors = hiddenAncestors;
    this.digests = digests;
    builder =
        new SnapshotBuilder(
            state.getMachine(),
            state.getGroupId(),
            state.getLog(),
            state.getSnapshots(),
            loop,
            this::verifyOwnSnapshot,
            digests::announceDigests);
    timer = new SnapshotBuildTimer(state, loop, snapshotDemand);
    hostSnapshots =
        state.isHost() ? new HostSnapshots(state, sessions, snapshotDemand, timer) : null;
  }

  /** Runs directly after a commit, when the tables hold exactly the log. */
  public void updateSnapshots() {
    timer.detectCommits();
    if (hostSnapshots != null) {
      hostSnapshots.exchangeSnapshots();
      hiddenAncestors.sendQueries();
    } else if (!builder.isBuilding()) {
      updateDevice();
    }
    startReproductions();
    snapshotDemand.endPass();
    state
        .getSnapshots()
        .deleteUnused(
            snapshotDemand::needsSnapshot,
            state.getMachine().environment().clock().getWallMillis());
    digests.compareDigests();
  }

  /** On a host: returns whether it awaits a connected writer's snapshot, or is about to ask. */
  public boolean isRequestDue() {
    return requireNonNull(hostSnapshots).isRequestDue();
  }

  /** Returns null unless an open invitation needs a snapshot that exceeds a limit. */
  public @Nullable ReplicaError findBuildError() {
    String message = builder.getLimitMessage();
    return message != null && snapshotDemand.hasUnservedInvitation()
        ? new ReplicaError(
            ErrorCode.LIMIT_EXCEEDED.name(),
            "Joins wait for a snapshot that cannot be built: " + message)
        : null;
  }

  public boolean isBuilding() {
    return builder.isBuilding();
  }

  public void close() {
    closed = true;
    builder.close();
  }

  private void updateDevice() {
    pushEarlyBuild();
    boolean requested = false;
    for (SyncSession session : sessions) {
      SnapshotBuildRequest request = session.getOptionalSnapshots().getBuildRequest();
      // Each request gets at most one build, so that continuous writes cannot postpone the offer.
      if (request != null && (requestersOfLastBuild.contains(session) || isMetByCurrent(request))) {
        session.getOptionalSnapshots().offerSnapshot(state.getSnapshots().getCurrent());
      } else {
        requested |= request != null;
      }
    }
    requestersOfLastBuild.removeIf(
        session -> session.getOptionalSnapshots().getBuildRequest() == null);
    if (state.canBuildSnapshot() && (requested || isOwnBuildDue())) {
      startBuild(List.of());
    } else if (state.canBuildSnapshot()) {
      startEarlyBuild();
    }
  }

  /**
   * Starts the snapshot for this device's own invitation before the host asks, which saves a round
   * trip. That needs the host's snapshot as the base.
   */
  private void startEarlyBuild() {
    StoredSnapshot base = state.getSnapshots().getCurrent();
    if (base == null
        || !base.getManifest().isReusable()
        || base.getManifest().getId().equals(earlyBaseId)
        || !snapshotDemand.hasUnservedInvitation()
        || !snapshotDemand.isInviter(state.getSelf())) {
      return;
    }
    for (SyncSession session : sessions) {
      if (session.isPeerHost()
          && session.isActive()
          && session.getOptionalSnapshots().hasPeerSnapshot(base)) {
        earlyRecipient = session;
        earlyBaseId = base.getManifest().getId();
        startBuild(List.of());
        return;
      }
    }
  }

  private void pushEarlyBuild() {
    StoredSnapshot current = state.getSnapshots().getCurrent();
    if (earlyRecipient != null
        && (!sessions.contains(earlyRecipient)
            || current == null
            || current.getManifest().getId().equals(earlyBaseId)
            || earlyRecipient.getOptionalSnapshots().getBuildRequest() != null
            || earlyRecipient.getOptionalSnapshots().tryPushSnapshot(current, earlyBaseId))) {
      earlyRecipient = null;
    }
  }

  private boolean isMetByCurrent(SnapshotBuildRequest request) {
    return state.getSnapshots().getCurrentWeight() > request.getSnapshotWeight()
        && timer.getTailRatio() < 0.5
        && !snapshotDemand.hasUnservedInvitation();
  }

  /** A build pins the WAL, which therefore holds the whole snapshot before the database does. */
  private boolean hasSpaceForBuild() {
    StoredSnapshot current = state.getSnapshots().getCurrent();
    long estimatedBytes = state.getLog().getCommitBytes();
    if (current != null) {
      estimatedBytes +=
          current.getManifest().getByteCount() - current.getState().getCoveredCommitBytes();
    }
    long requiredBytes = 2 * estimatedBytes + SPACE_RESERVE_BYTES;
    boolean hasSpace = state.getStore().getFreeBytes() >= requiredBytes;
    if (!hasSpace) {
      LOG.warn(
          "A snapshot waits for free space: groupId={}, requiredBytes={}",
          state.getGroupId(),
          requiredBytes);
    }
    return hasSpace;
  }

  private boolean isOwnBuildDue() {
    if (snapshotDemand.hasWaitingPeer()) {
      return timer.isAttemptDue(/* urgent= */ true);
    }
    Membership membership = state.getMembership();
    Endpoint self = membership.getDevice(state.getSelf());
    return membership.getHosts().isEmpty()
        && membership.getRole(state.getSelf()) == Role.ADMIN
        && self != null
        && !self.addresses().isEmpty()
        && timer.isAttemptDue(snapshotDemand.hasUnservedInvitation());
  }

  /**
   * Has no effect unless the tables hold every item of the log. An unsafe key is replaced first.
   */
  public void startBuild(List<EntryId> replayedTips) {
    ByteString keyId = state.getKeyRing().getEncryptionKeyId();
    if (keyId == null && state.getMembership().isWriter(state.getSelf())) {
      loop.execute(state::rotateUnsafeKey);
      return;
    }
    timer.recordAttempt();
    requestersOfLastBuild.clear();
    sessions.stream()
        .filter(session -> session.getOptionalSnapshots().getBuildRequest() != null)
        .forEach(requestersOfLastBuild::add);
    SnapshotSource source =
        keyId == null || !hasSpaceForBuild()
            ? null
            : requireNonNull(state.getApplier()).openSnapshot();
    if (keyId != null && source != null) {
      List<SnapshotBuildRequest> requests = new ArrayList<>();
      requestersOfLastBuild.forEach(
          session ->
              requests.add(requireNonNull(session.getOptionalSnapshots().getBuildRequest())));
      boolean reusable = state.getMembership().getFeatureLevel() >= REUSABLE_LEVEL;
      builder.startBuild(
          source,
          new BuildOrder(
              requireNonNull(state.getApplier()).getLaterFormats().listAppliedTips(),
              replayedTips,
              keyId,
              requireNonNull(state.getKeyRing().findKey(keyId)),
              reusable,
              reusable && replayedTips.isEmpty() ? selectBase(requests) : null,
              snapshotDemand.hasWaitingPeer()
                  || snapshotDemand.hasUnservedInvitation()
                  || requests.stream().anyMatch(SnapshotBuildRequest::getUrgent)));
    }
  }

  /** Prefers the snapshot of a requesting host, because its chunks need no upload. */
  private BuildOrder.@Nullable Base selectBase(List<SnapshotBuildRequest> requests) {
    if (requests.stream().anyMatch(SnapshotBuildRequest::getWithoutBase)) {
      return null;
    }
    for (SnapshotBuildRequest request : requests) {
      BuildOrder.Base base =
          request.hasBaseManifest()
              ? parseBase(request)
              : readBase(state.getSnapshots().findById(request.getBaseId()));
      if (base != null) {
        return base;
      }
    }
    return readBase(state.getSnapshots().getCurrent());
  }

  private BuildOrder.@Nullable Base parseBase(SnapshotBuildRequest request) {
    try {
      Manifest manifest = new Manifest(state.getGroupId(), request.getBaseManifest());
      // Whoever the author is, a chunk is reused only if this device has verified or reproduced it.
      return manifest.hasValidSignature() && manifest.hasHeader(request.getBaseHeader())
          ? createBase(manifest, request.getBaseHeader())
          : null;
    } catch (RefusedInputException e) {
      return null;
    }
  }

  private BuildOrder.@Nullable Base readBase(@Nullable StoredSnapshot snapshot) {
    try {
      return snapshot == null || snapshot.isSuspected() || !snapshot.getState().getComplete()
          ? null
          : createBase(snapshot.getManifest(), snapshot.readChunk(0));
    } catch (CorruptRecordException e) {
      return null;
    }
  }

  private BuildOrder.@Nullable Base createBase(Manifest manifest, ByteString header) {
    SymmetricKey key = state.getKeyRing().findKey(manifest.getKeyId());
    return key == null || !manifest.isReusable()
        ? null
        : new BuildOrder.Base(manifest, key, header);
  }

  private void verifyOwnSnapshot(
      StoredSnapshot snapshot, SymmetricKey key, Consumer<Boolean> listener) {
    requireNonNull(state.getApplier())
        .getSnapshotApplier()
        .verifyInSlices(
            snapshot,
            key,
            loop,
            () -> {
              boolean valid = false;
              try {
                valid =
                    !closed
                        && !snapshot.getObjects().isDeleted()
                        && state.verifySubstitute(snapshot);
              } catch (CorruptRecordException e) {
                // A reused chunk is corrupt, so the next build takes nothing from that base.
                LOG.warn("A new snapshot has a corrupt chunk: groupId={}", state.getGroupId());
              } finally {
                listener.accept(valid);
              }
            });
  }

  /** Starts the reproductions that downloads wait for. */
  private void startReproductions() {
    for (StoredSnapshot snapshot : state.getSnapshots().getAll()) {
      SymmetricKey key = snapshot.takeReproductionKey();
      if (key != null) {
        // The task also causes the pass that requests the remaining objects.
        loop.execute(() -> startReproduction(snapshot, key));
      }
    }
  }

  private void startReproduction(StoredSnapshot snapshot, SymmetricKey key) {
    try {
      SnapshotCipher cipher = snapshot.openCipher(key);
      SnapshotSource source = requireNonNull(state.getApplier()).openAnySnapshot();
      if (source != null) {
        builder.startReproduction(source, snapshot, cipher);
        return;
      }
    } catch (CorruptRecordException e) {
      LOG.warn("The header of an offered snapshot is corrupt: groupId={}", state.getGroupId());
    }
    snapshot.endReproduction();
  }
}
