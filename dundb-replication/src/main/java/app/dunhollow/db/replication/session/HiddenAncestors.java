package app.dunhollow.db.replication.session;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.proto.AncestorQuery;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.LogApplier;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves that old tips of this log are inside a later snapshot, which omits the ancestors of its
 * tips. Without that proof, a member that holds the snapshot must be sent their commits. A device
 * compares the contents; a host asks the machines that hold the entries in between.
 */
public final class HiddenAncestors implements SyncComponent {
  private record Comparison(StoredSnapshot snapshot, Map<EntryId, EntryId> descendants) {}

  /** Up to about 20,000 rows, the comparison delays a local write by some milliseconds. */
  private static final int MAX_FOREGROUND_CHUNK_COUNT = 64;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private @Nullable Comparison lastComparison;
  private @Nullable DerivationCheck runningCheck;

  /** The next caller gets it, and starts the repair. */
  private @Nullable CorruptRecordException checkFailure;

  private List<AncestorQuery> queries = List.of();
  private long queryLogEnd;
  private final List<SyncSession> askedSessions = new ArrayList<>(0);

  public HiddenAncestors(ReplicaState state, EventLoop loop, SyncSessionTable sessions) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
  }

  /**
   * On a device: links the old tips to those of the current snapshot, if the tables hold no change
   * that only their commits supply. The log must be durable.
   *
   * @return false while that is decided in the background; a pass follows its end
   */
  public boolean inferFromTables() {
    CorruptRecordException failure = checkFailure;
    checkFailure = null;
    if (failure != null) {
      throw failure;
    }
    Comparison comparison = findComparison();
    if (comparison == null || comparison.equals(lastComparison)) {
      return true;
    }
    if (runningCheck != null) {
      return false;
    }
    StoredSnapshot snapshot = comparison.snapshot();
    DerivationCheck check = createCheck(comparison);
    if (check == null) {
      lastComparison = comparison;
      return true;
    }
    if (snapshot.getManifest().getChunkCount() <= MAX_FOREGROUND_CHUNK_COUNT) {
      check.run();
      finishComparison(comparison, check);
      return true;
    }
    int epoch = state.getCheckpoints().getComparisonEpoch();
    LogPosition prefix = state.getLog().getPrefix();
    // A replay or a truncation meanwhile would void the pinned tables.
    BooleanSupplier isUnchanged =
        () ->
            epoch == state.getCheckpoints().getComparisonEpoch()
                && state.getLog().hasPrefix(prefix)
                && state.getSnapshots().getCurrent() == snapshot;
    runningCheck = check;
    check.runInBackground(
        loop,
        isUnchanged,
        () -> {
          runningCheck = null;
          if (isUnchanged.getAsBoolean() && comparison.equals(findComparison())) {
            try {
              finishComparison(comparison, check);
            } catch (CorruptRecordException e) {
              checkFailure = e;
            }
          }
        });
    return false;
  }

  /**
   * On a host: returns whether a snapshot of the log may hold an old tip, and no peer has proved
   * that yet.
   */
  public boolean hasUnprovedTip() {
    return !createQueries().isEmpty();
  }

  /** Returns whether {@link #inferFromTables} awaits its background thread. */
  public boolean isInferring() {
    return runningCheck != null;
  }

  @Override
  public void close() {
    if (runningCheck != null) {
      runningCheck.close();
    }
  }

  /** Returns the old tips that the current snapshot may hold, or null if there are none. */
  private @Nullable Comparison findComparison() {
    LogApplier applier = state.getApplier();
    StoredSnapshot snapshot = state.getSnapshots().getCurrent();
    if (applier == null
        || snapshot == null
        || !applier.hasAppliedLog()
        // The running erasure would take a proof about another snapshot for one about its own.
        || (state.getCheckpoints().getRecord().hasErasing() && !snapshot.isCheckpoint())) {
      return null;
    }
    Coverage coverage = SnapshotStore.computeCoverage(snapshot, state.getLog());
    Map<EntryId, EntryId> descendants = new LinkedHashMap<>();
    for (EntryId tip : state.getAncestry().getTipsAfter(0)) {
      List<EntryId> candidates = state.getAncestry().listPossibleDescendants(tip);
      candidates.removeIf(id -> !coverage.containsEntry(id));
      EntryId first = findFirstOfOneBranch(candidates);
      if (first != null
          && !coverage.containsEntry(tip)
          && !hasAncestorOutside(tip, first, coverage)
          && !(state.getMachine().hasKey(tip.chain().author()) && canDeliver(tip.chain()))) {
        descendants.put(tip, first);
      }
    }
    return descendants.isEmpty() ? null : new Comparison(snapshot, descendants);
  }

  /** Returns null if the snapshot or the tables cannot be read. */
  private @Nullable DerivationCheck createCheck(Comparison comparison) {
    StoredSnapshot snapshot = comparison.snapshot();
    SymmetricKey key = state.getKeyRing().findKey(snapshot.getManifest().getKeyId());
    if (key == null) {
      return null;
    }
    List<ByteString> chunks = snapshot.listPlaintext(key);
    Coverage coverage = SnapshotStore.computeCoverage(snapshot, state.getLog());
    comparison.descendants().keySet().forEach(coverage::addEntry);
    long firstPosition = coverage.extendPrefix(0, state.getLog().getEnd()) + 1;
    SnapshotSource tables = requireNonNull(state.getApplier()).openSnapshot();
    return tables == null
        ? null
        : new DerivationCheck(state, tables, snapshot, chunks, coverage, firstPosition);
  }

  private void finishComparison(Comparison comparison, DerivationCheck check) {
    StoredSnapshot snapshot = comparison.snapshot();
    Set<EntryId> tips = comparison.descendants().keySet();
    if (check.isDerivable()) {
      comparison.descendants().forEach(state.getLog()::linkHiddenAncestor);
      state.getCheckpoints().repeatComparisons(id -> coversUncomparedTip(id, snapshot, tips));
    }
    lastComparison = comparison;
  }

  /**
   * Returns whether {@code item} is a commit that a peer would refuse from this device, and that an
   * earlier snapshot of this log contains. The log must be durable.
   */
  boolean isRedundantAndUndeliverable(EntryItem item) {
    Ancestry ancestry = state.getAncestry();

    ChainId chain = ancestry.getLastId(item.getBranch()).chain();
    if (canDeliver(chain)) {
      return false;
    }
    EntryId id = new EntryId(chain, item.getSequence(), item.getHash());
    List<EntryId> tips = ancestry.listPossibleDescendants(id);
    tips.removeIf(tip -> ancestry.findPosition(tip) > item.getPosition());
    if (tips.isEmpty()) {
      return false;
    }
    inferFromTables();
    return tips.stream().anyMatch(tip -> isProvedAncestor(id, tip));
  }

  /** On a host: asks each connected host and writer once about the unproved tips. */
  public void sendQueries() {
    if (queryLogEnd != state.getLog().getEnd()) {
      queryLogEnd = state.getLog().getEnd();
      List<AncestorQuery> previous = queries;
      queries = createQueries();
      if (!previous.containsAll(queries)) {
        askedSessions.clear();
      }
    }
    askedSessions.retainAll(sessions);
    if (queries.isEmpty()) {
      return;
    }
    for (SyncSession session : sessions) {
      if (state.getMembership().isTrustedForwarder(session.getPeer())
          && !askedSessions.contains(session)) {
        askedSessions.add(session);
        queries.forEach(
            query ->
                session.getChannel().sendMessage(SyncMessage.newBuilder().setAncestorQuery(query)));
      }
    }
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    if (message.hasAncestorQuery()) {
      handleQuery(session, message.getAncestorQuery());
    }
  }

  private void handleQuery(SyncSession session, AncestorQuery query) {
    EntryId ancestor = EntryId.fromMessage(query.getAncestor());
    EntryId descendant = EntryId.fromMessage(query.getDescendant());
    Ancestry ancestry = state.getAncestry();
    if (!query.getProved()) {
      if (isProvedAncestor(ancestor, descendant)) {
        session
            .getChannel()
            .sendMessage(
                SyncMessage.newBuilder().setAncestorQuery(query.toBuilder().setProved(true)));
      }
    } else if (state.isHost()
        && state.getMembership().isTrustedForwarder(session.getPeer())
        && ancestry.getTips(ancestor.chain()).contains(ancestor)
        && ancestry.listPossibleDescendants(ancestor).contains(descendant)) {
      state.getLog().linkHiddenAncestor(ancestor, descendant);
      queries = createQueries();
    }
  }

  /**
   * Returns whether the snapshot {@code id} covers one of {@code tips} only by the contents of
   * {@code compared}.
   */
  private boolean coversUncomparedTip(ByteString id, StoredSnapshot compared, Set<EntryId> tips) {
    StoredSnapshot snapshot = state.getSnapshots().findById(id);
    return snapshot != null
        && snapshot != compared
        && tips.stream()
            .anyMatch(SnapshotStore.computeCoverage(snapshot, state.getLog())::containsEntry);
  }

  /** A reader cannot attest a former writer's commits, which include its own. */
  private boolean canDeliver(ChainId chain) {
    return chain.control()
        || state.isHost()
        || state.getMembership().isTrustedForwarder(state.getSelf())
        || state.getMembership().isTrustedForwarder(chain.author());
  }

  private List<AncestorQuery> createQueries() {
    Ancestry ancestry = state.getAncestry();
    List<AncestorQuery> created = new ArrayList<>(0);
    for (EntryId tip :
        ancestry.hasSnapshotAfter(0) ? ancestry.getTipsAfter(0) : List.<EntryId>of()) {
      for (EntryId descendant : ancestry.listPossibleDescendants(tip)) {
        created.add(
            AncestorQuery.newBuilder()
                .setAncestor(tip.toMessage())
                .setDescendant(descendant.toMessage())
                .build());
      }
    }
    return created;
  }

  /** Returns the one of {@code ids} from which all others descend, or null. */
  private @Nullable EntryId findFirstOfOneBranch(List<EntryId> ids) {
    return ids.stream()
        .filter(first -> ids.stream().allMatch(id -> isProvedAncestor(first, id)))
        .findFirst()
        .orElse(null);
  }

  private boolean isProvedAncestor(EntryId ancestor, EntryId descendant) {
    return computeAncestors(descendant).containsEntry(ancestor);
  }

  /**
   * Returns whether a snapshot with {@code coverage} holds an ancestor of {@code tip} on another
   * branch than {@code descendant}. Its rows then prove nothing about the ancestors of that entry.
   */
  private boolean hasAncestorOutside(EntryId tip, EntryId descendant, Coverage coverage) {
    return !computeAncestors(descendant).containsIntersection(computeAncestors(tip), coverage);
  }

  private Coverage computeAncestors(EntryId id) {
    Coverage coverage = new Coverage(state.getAncestry());
    coverage.addEntry(id);
    return coverage;
  }
}
