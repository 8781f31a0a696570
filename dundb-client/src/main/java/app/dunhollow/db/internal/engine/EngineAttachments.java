package app.dunhollow.db.internal.engine;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.replication.ConnectedPeer;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.attachment.AttachmentCache;
import app.dunhollow.db.replication.attachment.GroupAttachments;
import app.dunhollow.db.replication.attachment.GroupView;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.tables.AttachmentValues;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Connects a group's attachments to its replica and its tables. Until the group has one, it holds
 * nothing and does no work. Thread-safe.
 */
public final class EngineAttachments implements GroupAttachments.Owner {
  private static final int LEVEL = 2;

  private final GroupEngine engine;
  private final Machine machine;
  private final Runnable onStatusChanged;
  private volatile @Nullable AttachmentCache cache;
  private volatile @Nullable GroupAttachments attachments;
  private boolean closed;

  /** What the latest view was made from. Confined to the group's executor, like the position. */
  private List<Object> viewInputs = List.of();

  private long replicatedPosition;
  private boolean deletedByOperator;

  /** Whether this device has changed the fleet, and has not yet caught up with the new hosts. */
  private volatile boolean moving;

  /** The result of {@link #listReferencedIds}, until a row changes. */
  private final AtomicReference<@Nullable Object> referencedIds = new AtomicReference<>();

  EngineAttachments(GroupEngine engine, Machine machine, Runnable onStatusChanged) {
    this.engine = engine;
    this.machine = machine;
    this.onStatusChanged = onStatusChanged;
  }

  /** Call before the group resumes. */
  public void setCache(AttachmentCache newCache) {
    cache = newCache;
    if (newCache.hasFiles(engine.getGroupId())) {
      moving = activate().getIndex().hasMoveMarker();
    }
  }

  /** Returns the group's attachments, which follow the replica from now on. */
  public GroupAttachments getActive() {
    GroupAttachments present = attachments;
    if (present == null) {
      present = activate();
      engine.getLock().executeIfOpen(engine.getReplica()::requestPass);
    }
    return present;
  }

  /** Returns null while the group has had no attachment on this device. */
  public @Nullable GroupAttachments findActive() {
    return attachments;
  }

  /**
   * Like {@link #findActive}, with the present membership, which a new engine has yet to pass on.
   */
  public @Nullable GroupAttachments findUpdated() {
    if (attachments != null) {
      engine.getLock().runExclusively(this::updateView);
    }
    return attachments;
  }

  /** See {@link app.dunhollow.db.Attachments#addAttachment}. */
  public AttachmentReference addAttachment(InputStream content) throws IOException {
    Replica replica = engine.getReplica();
    ReplicaStatus status = replica.getStatus();
    if (status.state() != JoinState.WRITABLE || status.featureLevel().level() < LEVEL) {
      engine
          .getLock()
          .readExclusively(
              () -> {
                replica.checkWritable();
                replica.ensureFeatureLevel(LEVEL, "An attachment");
                engine.getLock().executeIfOpen(replica::requestPass);
                return replica;
              });
    }
    return getActive().addAttachment(content, machine.environment().random());
  }

  /**
   * Makes {@link #isReplicated} cover the attachments of all rows, which only the previous hosts
   * may have. Call it on the group's executor, before the record of a change to {@code fleet}.
   */
  public void prepareFleetChange(FleetCredential fleet) {
    GroupHosting hosting = engine.getReplica().getMembership().getHosting();
    if (hosting != null
        && !hosting.getHostList().getOperator().equals(fleet.getHostList().getOperator())) {
      trackReferences();
      setMoving(true);
    }
  }

  /** Returns the listener of an attachment stream. It lists the group's directory. */
  public StreamListener acceptStream(PeerStream stream, AttachmentMessage opening) {
    return getActive().acceptStream(stream, opening);
  }

  public boolean isReplicated() {
    GroupAttachments present = attachments;
    return !moving && (present == null || present.isReplicated());
  }

  public boolean areReplicated(Collection<AttachmentId> ids) {
    GroupAttachments present = attachments;
    return present == null || ids.stream().noneMatch(present::isPending);
  }

  @Override
  public @Nullable Set<AttachmentId> listReferencedIds() {
    if (referencedIds.get() instanceof ReferencedIds known) {
      return known.ids();
    }
    Object token = new Object();
    referencedIds.set(token);
    try {
      Set<AttachmentId> ids = readReferencedIds();
      referencedIds.compareAndSet(token, new ReferencedIds(ids));
      return ids;
    } catch (DunDbException e) {
      // The file is closed, or awaits its repair. The next refusal asks again.
      return null;
    }
  }

  @Override
  public void onStatusChanged() {
    onStatusChanged.run();
  }

  long countLocalBytes() {
    GroupAttachments present = attachments;
    return present == null
        ? 0
        : present.getIndex().listEntries().stream()
            .mapToLong(entry -> AttachmentCache.countLocalBytes(present.getIndex(), entry))
            .sum();
  }

  /** Returns whether the files follow the latest erasure. */
  boolean hasSwept() {
    GroupAttachments present = attachments;
    return present == null || present.hasSwept();
  }

  @Nullable ReplicaError findError() {
    GroupAttachments present = attachments;
    return present == null ? null : present.findError();
  }

  boolean isIdle() {
    GroupAttachments present = attachments;
    return !moving && (present == null || present.isIdle());
  }

  /**
   * Call before the flush of an own transaction that writes references to {@code ids}.
   *
   * @param commitCount how many of its commits the log still lacks
   */
  void recordCommit(Collection<AttachmentId> ids, int commitCount) {
    ReplicaState state = engine.getReplica().getState();
    state.getUnsignedCommits().appendEntries();
    getActive().recordCommit(ids, state.getSelf(), GroupView.findOwnSequence(state) + commitCount);
  }

  /** Call on the group's executor after each pass of the replica. */
  void updateView() {
    Replica replica = engine.getReplica();
    if (moving && canFinishMove(replica.getStatus())) {
      finishMove();
    }
    GroupAttachments present = attachments;
    if (present == null || !replica.getState().hasFounding()) {
      return;
    }
    ReplicaState state = replica.getState();
    List<ConnectedPeer> peers = replica.listPeers();
    ReplicaStatus status = replica.getStatus();
    List<Object> inputs =
        List.of(
            state,
            state.getMembershipVersion(),
            status.state(),
            peers,
            state.getDeletion().getStage(),
            state.getRollbacks().mayHaveClone() ? GroupView.findOwnSequence(state) : -1L,
            state.getCheckpoints().getRecord().getErasedAtMillis());
    if (!inputs.equals(viewInputs)) {
      viewInputs = inputs;
      present.setView(GroupView.create(state, peers));
    }
    // The hosts were replaced or restored, and so may lack attachments too.
    if (status.replicatedPosition() < replicatedPosition
        && !state.getMembership().getHosts().isEmpty()) {
      present.doubtHolders();
    }
    replicatedPosition = status.replicatedPosition();
    boolean deleted =
        status.lastError() != null
            && status.lastError().code().equals(ReplicaError.DELETED_BY_OPERATOR_CODE);
    if (deleted && !deletedByOperator) {
      present.handleHostErasure();
    }
    deletedByOperator = deleted;
  }

  void handleRowChange() {
    GroupAttachments present = attachments;
    if (present != null) {
      referencedIds.set(null);
      present.handleRowChange();
    }
  }

  synchronized void close() {
    closed = true;
    GroupAttachments present = attachments;
    if (present != null) {
      present.close();
    }
  }

  /** A removed device never catches up. */
  private static boolean canFinishMove(ReplicaStatus status) {
    return status.state() == JoinState.REMOVED || (status.replicated() && status.caughtUp());
  }

  /** The new hosts have brought the rows that this device lacked at its change of the fleet. */
  private void finishMove() {
    try {
      trackReferences();
      setMoving(false);
    } catch (DunDbException e) {
      // The file awaits its repair, or the disk is full. The next pass tries again.
      return;
    }
    onStatusChanged.run();
  }

  private void setMoving(boolean value) {
    getActive().getIndex().setMoveMarker(value);
    moving = value;
  }

  private void trackReferences() {
    Set<AttachmentId> ids = readReferencedIds();
    if (!ids.isEmpty()) {
      getActive().trackAttachments(ids);
    }
  }

  private Set<AttachmentId> readReferencedIds() {
    Set<AttachmentId> ids = new HashSet<>();
    engine
        .getDatabase()
        .readCommitted(AttachmentValues::listReferences)
        .forEach(reference -> ids.add(reference.id()));
    return ids;
  }

  private synchronized GroupAttachments activate() {
    if (closed) {
      throw engine.getLock().createClosedException();
    }
    GroupAttachments present = attachments;
    if (present == null) {
      present =
          new GroupAttachments(
              engine.getGroupId(),
              requireNonNull(cache, "This engine has no attachment cache"),
              machine.environment(),
              this);
      attachments = present;
    }
    return present;
  }

  private record ReferencedIds(Set<AttachmentId> ids) {}
}
