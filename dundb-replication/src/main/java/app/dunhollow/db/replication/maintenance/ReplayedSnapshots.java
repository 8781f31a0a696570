package app.dunhollow.db.replication.maintenance;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.proto.ReplayRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SnapshotDemand;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.snapshot.CheckpointSlot;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a device that suspects its snapshot, but whose invitation excludes the commits of a
 * {@link HistoryTransfer}. Its request travels to a writer that may read them. That writer replays
 * them and builds a snapshot, which returns along the same sessions. After a compaction, it repairs
 * every device, and the replay starts from the checkpoint. See journal/table-repair.md.
 */
public final class ReplayedSnapshots implements SyncComponent {
  /** Bounds the work that other members' requests cause. */
  private static final long MIN_REPLAY_INTERVAL_MILLIS = 60_000;

  private static final int MAX_REQUESTS_PER_SESSION = 16;
  private static final int MAX_REQUEST_BYTES = 256 * 1024;

  private record Request(SyncSession session, Set<EntryId> tips) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final SnapshotDemand demand;
  private final SnapshotScheduler scheduler;
  private final DigestComparison digests;
  private final HistoryTransfer history;
  private final Set<Request> receivedRequests = new LinkedHashSet<>(0);
  private final Set<Request> sentRequests = new HashSet<>(0);
  private long nextReplayMillis = Long.MIN_VALUE;

  /** Whether the tables were replayed after the start of the latest requested build. */
  private boolean replayed;

  public ReplayedSnapshots(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      SnapshotDemand demand,
      SnapshotScheduler scheduler,
      DigestComparison digests,
      HistoryTransfer history) {
    this.history = history;
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.demand = demand;
    this.scheduler = scheduler;
    this.digests = digests;
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    if (message.hasReplayRequest()) {
      handleRequest(session, message.getReplayRequest());
    }
  }

  private void handleRequest(SyncSession session, ReplayRequest request) {
    checkInput(request.getTipsCount() > 0, "Replay request has no tips");
    if (session.isTrusted()
        && request.getSerializedSize() <= MAX_REQUEST_BYTES
        && receivedRequests.stream().filter(other -> other.session() == session).count()
            < MAX_REQUESTS_PER_SESSION) {
      receivedRequests.add(
          new Request(session, new LinkedHashSet<>(EntryId.fromMessages(request.getTipsList()))));
    }
  }

  /** Runs after each commit. */
  @Override
  public void finishPass() {
    Set<EntryId> ownTips = listSuspectedTips();
    if (ownTips.isEmpty() && receivedRequests.isEmpty()) {
      demand.setReplayRequests(Set.of());
      sentRequests.clear();
      return;
    }
    receivedRequests.removeIf(
        request -> !sessions.contains(request.session()) || tryAnswerRequest(request));
    Set<Set<EntryId>> openRequests = new LinkedHashSet<>();
    receivedRequests.forEach(request -> openRequests.add(request.tips()));
    if (!ownTips.isEmpty() && !tryReplaceSnapshots(ownTips)) {
      openRequests.add(ownTips);
    }
    demand.setReplayRequests(openRequests);
    sentRequests.removeIf(
        request -> !sessions.contains(request.session()) || !openRequests.contains(request.tips()));

    Set<EntryId> buildableTips = new LinkedHashSet<>();
    for (Set<EntryId> tips : openRequests) {
      if (findSnapshot(tips) != null) {
        continue;
      }
      if (!isEntitledWriter(state.getSelf())
          || (history.isErased() && !CheckpointSlot.isLogIndependent(state.getSnapshots()))) {
        sendRequests(tips, tips.equals(ownTips));
      } else if (state.getAncestry().containsAll(List.copyOf(tips))) {
        buildableTips.addAll(tips);
      }
    }
    if (!buildableTips.isEmpty()) {
      continueBuild(List.copyOf(buildableTips));
    }
  }

  private Set<EntryId> listSuspectedTips() {
    return state.getGate().isSnapshotSuspected()
            && (SnapshotRequirement.appliesToSelf(state) || history.isErased())
        ? state.getSnapshots().listLogItemTips()
        : Set.of();
  }

  private boolean tryAnswerRequest(Request request) {
    StoredSnapshot snapshot = findSnapshot(request.tips());
    InvitationRecord invitation =
        state.getMembership().findInvitationOf(request.session().getPeer());
    return snapshot != null
        && (invitation == null || SnapshotRequirement.isMetBySnapshot(invitation, snapshot))
        && request.session().getOptionalSnapshots().tryOfferSnapshot(snapshot);
  }

  /** A build that is still running has read the suspected rows, and would restore them. */
  private boolean tryReplaceSnapshots(Set<EntryId> ownTips) {
    StoredSnapshot snapshot = findSnapshot(ownTips);
    if (snapshot == null
        || scheduler.isBuilding()
        || !state.getRewrite().tryReplaceSnapshots(snapshot)) {
      return false;
    }
    digests.clearFault();
    return true;
  }

  /** Without hosts, the path to an entitled writer can lead through other writers. */
  private void sendRequests(Set<EntryId> tips, boolean ownRequest) {
    for (SyncSession session : sessions) {
      Request request = new Request(session, tips);
      boolean canServe =
          state.isHost()
              ? session.isPeerHost() || isEntitledWriter(session.getPeer())
              : state.getMembership().isTrustedForwarder(session.getPeer());
      if (canServe
          && (ownRequest || !receivedRequests.contains(request))
          && sentRequests.add(request)) {
        ReplayRequest.Builder message =
            ReplayRequest.newBuilder().addAllTips(EntryId.toMessages(List.copyOf(tips)));
        session.getChannel().sendMessage(SyncMessage.newBuilder().setReplayRequest(message));
      }
    }
  }

  private void continueBuild(List<EntryId> tips) {
    boolean independent = CheckpointSlot.isLogIndependent(state.getSnapshots());
    if (!independent && state.getAncestry().hasSnapshotAfter(0)) {
      state.getGate().setSnapshotSuspected(true);
    }
    if (!independent || !state.canBuildSnapshot() || scheduler.isBuilding()) {
      return;
    }
    if (replayed) {
      scheduler.startBuild(tips);
      replayed = !scheduler.isBuilding();
    } else if (loop.pollDeadline(nextReplayMillis)) {
      nextReplayMillis = loop.getNowMillis() + MIN_REPLAY_INTERVAL_MILLIS;
      loop.execute(() -> replayed = state.getRewrite().tryReplayLog());
    }
  }

  private boolean isEntitledWriter(MachineId device) {
    return state.getMembership().isWriter(device) && !SnapshotRequirement.appliesTo(device, state);
  }

  private @Nullable StoredSnapshot findSnapshot(Set<EntryId> tips) {
    return state.getSnapshots().findMaxWeight(snapshot -> snapshot.getManifest().hasReplayed(tips));
  }
}
