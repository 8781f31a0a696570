package app.dunhollow.db.replication.checkpoint;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.CheckpointQuery;
import app.dunhollow.db.replication.proto.CheckpointReply;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.PendingCheckpoint;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.CheckpointStore;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Fetches the snapshots of pending checkpoints, serves them, and tells a writer when a majority of
 * the hosts stores one.
 */
final class CheckpointTransfer {
  /** How long a query stands, and keeps a host's engine and its sessions with other hosts. */
  static final long QUERY_MILLIS = 60_000;

  /** Fewer missing bytes arrive sooner than a device can reproduce them from its rows. */
  private static final long MIN_REPRODUCED_BYTES = 128 * 1024;

  private static final int MAX_QUERIES_PER_SESSION = 16;

  private record Key(SyncSession session, ByteString snapshotId) {}

  private record Query(CheckpointQuery message, long deadlineMillis) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final FetchScheduler fetchScheduler;
  private final CheckpointRules rules;

  /** Each has the time at which it may be repeated. */
  private final Map<Key, Query> sentQueries = new LinkedHashMap<>(0);

  /** The queries that are not fully answered. */
  private final Map<Key, Query> receivedQueries = new LinkedHashMap<>(0);

  /** The sessions whose peers have reported a snapshot as stored, and as stored by a majority. */
  private final Set<Key> holders = new LinkedHashSet<>(0);

  private final Set<Key> majorityReports = new LinkedHashSet<>(0);

  /**
   * On a host: until when it syncs with the other hosts for each certified snapshot that it lacks.
   */
  private final Map<ByteString, Long> fetchDeadlines = new HashMap<>(0);

  private boolean needsHosts;

  CheckpointTransfer(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      FetchScheduler fetchScheduler,
      CheckpointRules rules) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.fetchScheduler = fetchScheduler;
    this.rules = rules;
  }

  /** On a host: returns whether a transfer or a query needs sessions with the other hosts. */
  boolean needsHosts() {
    return needsHosts;
  }

  boolean isActive() {
    return needsHosts || !receivedQueries.isEmpty();
  }

  /** On a writer: returns whether the group has no hosts, or a present host reports a majority. */
  boolean isStoredByMajority(ByteString snapshotId) {
    Membership membership = state.getMembership();
    return membership.getHosts().isEmpty()
        || majorityReports.stream()
            .anyMatch(
                key ->
                    key.snapshotId().equals(snapshotId)
                        && membership.isHost(key.session().getPeer()));
  }

  void handleQuery(SyncSession session, CheckpointQuery query) {
    if (receivedQueries.keySet().stream().filter(key -> key.session() == session).count()
        < MAX_QUERIES_PER_SESSION) {
      receivedQueries.put(
          new Key(session, query.getSnapshotId()),
          new Query(query, loop.getNowMillis() + QUERY_MILLIS));
    }
  }

  void handleReply(SyncSession session, CheckpointReply reply) {
    Key key = new Key(session, reply.getSnapshotId());
    PendingCheckpoint pending = state.getCheckpoints().findPending(key.snapshotId());
    if (pending == null || !rules.isUsable(pending) || !sentQueries.containsKey(key)) {
      return;
    }
    holders.add(key);
    if (reply.getStoredByMajority()) {
      majorityReports.add(key);
    }
    if (reply.hasManifest() && !hasAllObjects(key.snapshotId())) {
      Manifest manifest = new Manifest(state.getGroupId(), reply.getManifest());
      checkInput(
          manifest.getId().equals(key.snapshotId()) && manifest.hasValidSignature(),
          "Checkpoint has another id or an invalid signature");
      if (manifest.getAuthor().bytes().equals(pending.getBuilder())
          && manifest.isReusable()
          && state.getAncestry().containsAll(manifest.getFrontier())) {
        startDownload(session, manifest);
      } else {
        state.getCheckpoints().setReview(key.snapshotId(), PendingCheckpoint.Review.UNUSABLE);
      }
    }
  }

  /** Sends the queries and replies that are due, none unless {@code enabled}. */
  void sendMessages(boolean enabled) {
    boolean neededHosts = needsHosts;
    needsHosts = false;
    Predicate<Key> isObsolete = key -> !enabled || key.session().getChannel().isClosed();
    for (Set<Key> keys : List.of(sentQueries.keySet(), holders, majorityReports)) {
      keys.removeIf(
          isObsolete.or(key -> state.getCheckpoints().findPending(key.snapshotId()) == null));
    }
    receivedQueries
        .entrySet()
        .removeIf(
            query ->
                isObsolete.test(query.getKey())
                    || loop.pollDeadline(query.getValue().deadlineMillis()));
    if (enabled) {
      List.copyOf(receivedQueries.keySet()).forEach(this::answerQuery);
      state.getCheckpoints().listPending().stream()
          .filter(rules::isUsable)
          .forEach(this::sendQueries);
    }
    loop.markTopologyChangedIf(needsHosts != neededHosts);
  }

  private void sendQueries(PendingCheckpoint pending) {
    ByteString id = CheckpointStore.getId(pending);
    boolean missing = !hasAllObjects(id);
    boolean needsMajority =
        !missing
            && !rules.isCertified(pending)
            && (state.isHost()
                ? receivedQueries.entrySet().stream()
                    .anyMatch(
                        query ->
                            query.getKey().snapshotId().equals(id)
                                && query.getValue().message().getNeedsMajority())
                : rules.findAccepted(pending) != null
                    && rules.canWriteNotice()
                    && !isStoredByMajority(id));
    if (state.isHost()) {
      completeDownload(id);
      needsHosts |= needsMajority || (missing && needsOtherHosts(pending));
    }
    if (!missing && !needsMajority) {
      return;
    }
    CheckpointQuery query =
        CheckpointQuery.newBuilder()
            .setSnapshotId(id)
            .setNeedsManifest(missing)
            .setNeedsMajority(needsMajority && !state.isHost())
            .build();
    for (SyncSession session : sessions) {
      Key key = new Key(session, id);
      // A peer answers once it has the proposal, which precedes this query in an active session.
      if (session.isTrusted()
          && session.isActive()
          && !session.isServingJoin()
          && session.getChannel().hasFeature(Feature.CHECKPOINTS)
          && (missing || session.isPeerHost())) {
        Query sent = sentQueries.get(key);
        if (sent == null
            || !sent.message().equals(query)
            || loop.pollDeadline(sent.deadlineMillis())) {
          // The age doubles the interval, also across restarts.
          long retryMillis =
              loop.getNowMillis() + Math.max(QUERY_MILLIS, rules.getAgeMillis(pending));
          sentQueries.put(key, new Query(query, retryMillis));
          loop.runAgainBy(retryMillis);
          session.getChannel().sendMessage(SyncMessage.newBuilder().setCheckpointQuery(query));
        }
      }
    }
  }

  /** Only a certificate shows that another host has the snapshot. */
  private boolean needsOtherHosts(PendingCheckpoint pending) {
    ByteString id = CheckpointStore.getId(pending);
    return fetchScheduler.isDownloading(ObjectSetId.newBuilder().setSnapshotId(id).build())
        || (rules.isCertified(pending)
            && !loop.pollDeadline(
                fetchDeadlines.computeIfAbsent(id, unused -> loop.getNowMillis() + QUERY_MILLIS)));
  }

  private void answerQuery(Key key) {
    Query query = requireNonNull(receivedQueries.get(key));
    CheckpointQuery message = query.message();
    StoredSnapshot snapshot = state.getSnapshots().findById(key.snapshotId());
    if (snapshot == null
        || !snapshot.getState().getComplete()
        || !key.session().isTrusted()
        || !(state.getCheckpoints().needsSnapshot(key.snapshotId()) || snapshot.isCheckpoint())) {
      return;
    }
    if (!key.session().getSender().getDeletedValues().allowsSnapshot(snapshot)) {
      receivedQueries.remove(key);
      return;
    }
    PendingCheckpoint pending = state.getCheckpoints().findPending(key.snapshotId());
    boolean majority =
        message.getNeedsMajority() && state.isHost() && hasMajority(key.snapshotId());
    // The certificate, which is on its way to the peer, makes its question obsolete.
    boolean awaitsMajority =
        message.getNeedsMajority()
            && !majority
            && state.isHost()
            && pending != null
            && !rules.isCertified(pending);
    if (awaitsMajority) {
      return;
    }
    receivedQueries.remove(key);
    CheckpointReply.Builder reply =
        CheckpointReply.newBuilder().setSnapshotId(key.snapshotId()).setStoredByMajority(majority);
    if (message.getNeedsManifest()) {
      reply.setManifest(snapshot.getManifest().toMessage());
    }
    key.session().getChannel().sendMessage(SyncMessage.newBuilder().setCheckpointReply(reply));
  }

  /** On a host that stores {@code snapshotId}. */
  private boolean hasMajority(ByteString snapshotId) {
    Set<MachineId> hosts = new HashSet<>(Set.of(state.getSelf()));
    holders.stream()
        .filter(key -> key.snapshotId().equals(snapshotId))
        .forEach(key -> hosts.add(key.session().getPeer()));
    hosts.removeIf(host -> !state.getMembership().isHost(host));
    return hosts.size() > state.getMembership().getHosts().size() / 2;
  }

  private void startDownload(SyncSession session, Manifest manifest) {
    if (fetchScheduler.isSource(session.getChannel(), manifest.getSetId())) {
      return;
    }
    StoredSnapshot snapshot = state.getSnapshots().openSnapshot(manifest, /* forLog= */ false);
    StoredObjects objects = snapshot.getObjects();
    SymmetricKey key = state.isHost() ? null : state.getKeyRing().findKey(manifest.getKeyId());
    if (key != null && objects.countBytes(objects.listMissing()) > MIN_REPRODUCED_BYTES) {
      snapshot.requestReproduction(key);
    }
    fetchScheduler.addSource(
        objects,
        session.getChannel(),
        ObjectPurpose.OPTIONAL_SNAPSHOT,
        0,
        /* urgent= */ false,
        new FetchScheduler.Listener() {});
  }

  /** A device instead marks a snapshot as complete after its comparison. */
  private void completeDownload(ByteString snapshotId) {
    StoredSnapshot snapshot = state.getSnapshots().findById(snapshotId);
    if (snapshot != null
        && !snapshot.getState().getComplete()
        && hasAllObjects(snapshotId)
        && state.getAncestry().containsAll(snapshot.getManifest().getFrontier())) {
      state.getSnapshots().markComplete(snapshot, state.getLog());
    }
  }

  private boolean hasAllObjects(ByteString snapshotId) {
    StoredSnapshot snapshot = state.getSnapshots().findById(snapshotId);
    return snapshot != null && snapshot.getObjects().listMissing().isEmpty();
  }
}
