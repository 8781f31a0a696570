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
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.AncestorQuery;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.Frontiers;
import app.dunhollow.db.replication.state.LogApplier;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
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
  private @Nullable RowSurvey survey;

  /** The next caller gets it, and starts the repair. */
  private @Nullable CorruptRecordException surveyFailure;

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
    CorruptRecordException failure = surveyFailure;
    surveyFailure = null;
    if (failure != null) {
      throw failure;
    }
    Comparison comparison = findComparison();
    if (comparison == null || comparison.equals(lastComparison)) {
      return true;
    }
    if (survey != null) {
      return false;
    }
    StoredSnapshot snapshot = comparison.snapshot();
    SymmetricKey key = state.getKeyRing().findKey(snapshot.getManifest().getKeyId());
    LogPosition prefix = state.getLog().getPrefix();
    ByteString header = key == null ? null : snapshot.listPlaintext(key).get(0);
    SnapshotSource tables =
        header == null ? null : requireNonNull(state.getApplier()).openSnapshot();
    if (header == null
        || tables == null
        || snapshot.getManifest().getChunkCount() <= MAX_FOREGROUND_CHUNK_COUNT) {
      try (SnapshotSource source = tables) {
        finishComparison(comparison, source, prefix.getPosition());
      }
      return true;
    }
    int epoch = state.getCheckpoints().getComparisonEpoch();
    survey = new RowSurvey(tables);
    survey.start(
        header,
        state.getMachine().environment().scheduler(),
        loop,
        source -> {
          survey = null;
          // A replay or a truncation meanwhile would void the pinned tables.
          if (epoch == state.getCheckpoints().getComparisonEpoch()
              && state.getLog().hasPrefix(prefix)
              && comparison.equals(findComparison())) {
            try {
              finishComparison(comparison, source, prefix.getPosition());
            } catch (CorruptRecordException e) {
              surveyFailure = e;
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
    return survey != null;
  }

  @Override
  public void close() {
    if (survey != null) {
      survey.close();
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

  /** {@code tables} hold the log up to {@code logEnd}, or are null if they cannot be read. */
  private void finishComparison(
      Comparison comparison, @Nullable SnapshotSource tables, long logEnd) {
    StoredSnapshot snapshot = comparison.snapshot();
    Set<EntryId> tips = comparison.descendants().keySet();
    Coverage coverage = SnapshotStore.computeCoverage(snapshot, state.getLog());
    tips.forEach(coverage::addEntry);
    if (tables != null && areTablesDerivable(tables, logEnd, snapshot, coverage)) {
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

  /** Returns whether {@code snapshot} and the commits outside {@code coverage} yield the tables. */
  private boolean areTablesDerivable(
      SnapshotSource tables, long logEnd, StoredSnapshot snapshot, Coverage coverage) {
    EntryLog log = state.getLog();
    Manifest manifest = snapshot.getManifest();
    SymmetricKey snapshotKey = state.getKeyRing().findKey(manifest.getKeyId());
    return snapshotKey != null
        && tables.isDerivableFrom(
            snapshot.listPlaintext(snapshotKey),
            Frontiers.countCommits(manifest.getFrontier()),
            visitor ->
                LongStream.rangeClosed(coverage.extendPrefix(0, logEnd) + 1, logEnd)
                    .mapToObj(log::getItem)
                    .filter(item -> item instanceof EntryItem && !coverage.containsItem(item))
                    .map(item -> ((EntryItem) item).parseEntry(state.getGroupId()))
                    .filter(entry -> !entry.isControl())
                    .forEach(
                        entry ->
                            visitor.accept(
                                entry.getAuthor(),
                                decrypt(
                                    entry.getKeyId(),
                                    key -> state.getParts().decryptPayload(entry, key)))));
  }

  private ByteString decrypt(
      ByteString keyId, Function<SymmetricKey, @Nullable ByteString> decryption) {
    SymmetricKey key = state.getKeyRing().findKey(keyId);
    ByteString plaintext = key == null ? null : decryption.apply(key);
    return plaintext == null ? ByteString.EMPTY : plaintext;
  }
}
