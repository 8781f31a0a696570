package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * Chooses the peers from which a machine receives a backlog.
 *
 * <p>After a partition, many peers hold the same missing entries. The first that names them becomes
 * their source, and the others are told to wait. In a group without hosts, a passive session can be
 * a source too, so that the root of the tree need not send the backlog once per member. Sequences
 * only guide this choice; nothing is skipped because of them. See journal/backlog-sources.md.
 */
public final class BacklogSources {
  /** Duplicates of a smaller backlog cost less than the round trip that ends a wait. */
  private static final int MIN_LARGE_BYTES = 32 * 1024;

  /** What a root may duplicate for all members together: 0.8 s at 20 Mbit/s. */
  private static final int GROUP_DUPLICATE_BYTES = 2 * 1024 * 1024;

  /** An active session waits for a better upstream only with a backlog of this size. */
  private static final int MIN_LARGE_UPSTREAM_BYTES = 256 * 1024;

  /** In a classroom, those messages would cost more than the duplicates. */
  private static final int MAX_SUSPENDED_SESSION_COUNT = 128;

  /** A source that delivers no batch for a round trip and a margin no longer excludes others. */
  private static final long STALL_TIMEOUT_MILLIS = 3_000;

  /** After a full queue has dropped a flight, its retransmission can take this long. */
  private static final long ARRIVAL_TIMEOUT_MILLIS = 10_000;

  private static final int MIN_ARRIVAL_BYTES = 4 * 1024;

  /** If this many sources are slow, the cause is probably this machine's downlink. */
  private static final int MAX_SLOW_SOURCE_COUNT = 2;

  /** A peer without a known backlog waits at most this long, because its entries may be new. */
  private static final long MAX_SUSPENSION_MILLIS = 6_000;

  private static final long UPSTREAM_WAIT_MILLIS = 1_000;

  private static final long ROOT_WAIT_MILLIS = 2_500;
  private static final int MIN_SOLE_AUTHOR_COUNT = 3;

  /** One sweep of low-priority dials, and the delay of an answer. */
  private static final long AUTHORS_WAIT_MILLIS = 3_500;

  /** A source may exceed its backlog by that size, up to this, because its log keeps growing. */
  private static final int MAX_MARGIN_BYTES = 64 * 1024;

  private static final int AUTHOR_MARGIN_BYTES = 2 * 1024;

  /** The entries that one peer has named, up to {@code endPosition} of its log. */
  private static final class Backlog {
    final List<EntryId> tips;
    final long endPosition;
    final long entryBytes;
    final boolean soleAuthor;
    boolean selected;
    long receivedPosition;
    long progressMillis;
    long initialArrivedBytes;
    long arrivedBytes;
    long arrivalMillis;
    long initialMissingBytes;

    Backlog(List<EntryId> tips, LogSummary summary) {
      this.tips = tips;
      soleAuthor = tips.size() == 1;
      endPosition = summary.getLogEnd().getPosition();
      entryBytes = Math.max(1, summary.getMeanEntryBytes());
    }
  }

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private final Map<SyncSession, Backlog> backlogs = new LinkedHashMap<>();

  /** The sources since the latest reconnect that had the entries of only one author. */
  private int soleAuthorCount;

  /** What the selected sources have yet to deliver. */
  private long expectedBytes;

  /** Whether so much is on its way that peers without a known backlog wait too. */
  private boolean suspending;

  private long suspensionEndMillis = Long.MAX_VALUE;

  public BacklogSources(
      ReplicaState state, EventLoop loop, SyncSessionTable sessions, DialTable dials) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.dials = dials;
  }

  public void recordReconnect() {
    soleAuthorCount = 0;
  }

  void recordSummary(SyncSession session, LogSummary summary) {
    Backlog previous = backlogs.get(session);
    if ((previous == null || !previous.selected)
        && state.canSync()
        && state.isTrusted(session.getPeer())) {
      List<EntryId> tips = EntryId.fromMessages(summary.getTipsList());
      tips.removeIf(tip -> countMissingEntries(tip, Map.of()) == 0);
      if (!tips.isEmpty()) {
        Backlog backlog = new Backlog(tips, summary);
        backlog.initialMissingBytes = estimateMissingBytes(backlog, Map.of());
        backlog.initialArrivedBytes = session.getChannel().getStream().getArrivedBytes();
        backlog.arrivedBytes = backlog.initialArrivedBytes;
        backlog.arrivalMillis = loop.getNowMillis();
        backlog.progressMillis = loop.getNowMillis();
        backlog.selected =
            session.getExchange().isReceivingUnasked()
                && backlogs.values().stream().noneMatch(other -> other.selected);
        backlogs.put(session, backlog);
      }
    }
  }

  void recordBatch(SyncSession session, Batch batch) {
    Backlog backlog = backlogs.get(session);
    if (backlog != null && batch.getPosition().getPosition() > backlog.receivedPosition) {
      backlog.receivedPosition = batch.getPosition().getPosition();
      backlog.progressMillis = loop.getNowMillis();
    }
  }

  /** Returns whether {@code session} is a source, or may become one. */
  public boolean needsSession(SyncSession session) {
    return backlogs.containsKey(session) && canBeSource(session);
  }

  /**
   * Returns whether the upstream has answered, and lacks most of the backlog that {@code session}
   * has named.
   */
  boolean hasSoleEntries(SyncSession session) {
    Backlog backlog = backlogs.get(session);
    if (backlog == null || sessions.stream().noneMatch(other -> other.getRoute().getActive())) {
      return false;
    }
    Map<ChainId, Long> expectedSequences = new HashMap<>();
    backlogs.forEach(
        (other, named) -> {
          if (other.getRoute().getActive()) {
            expectEntries(named, expectedSequences);
          }
        });
    return estimateMissingBytes(backlog, expectedSequences) * 2
        > estimateMissingBytes(backlog, Map.of());
  }

  /** Selects sources, and sets the limit of every session. */
  public void updateLimits() {
    if (backlogs.isEmpty() && !suspending) {
      return;
    }
    removeFinishedBacklogs();
    backlogs.forEach(this::recordArrivedBytes);
    selectSources();
    suspending =
        (expectedBytes >= getDuplicateAllowanceBytes() || (suspending && isAwaitingAuthors()))
            && !state.isHost()
            && sessions.size() <= MAX_SUSPENDED_SESSION_COUNT;
    suspensionEndMillis =
        suspending
            ? Math.min(suspensionEndMillis, loop.getNowMillis() + MAX_SUSPENSION_MILLIS)
            : Long.MAX_VALUE;
    for (SyncSession session : sessions) {
      session.getExchange().setReceiveLimit(computeLimit(session));
    }
  }

  private void removeFinishedBacklogs() {
    for (Iterator<Map.Entry<SyncSession, Backlog>> entries = backlogs.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<SyncSession, Backlog> entry = entries.next();
      Backlog backlog = entry.getValue();
      backlog.tips.removeIf(tip -> countMissingEntries(tip, Map.of()) == 0);
      if (backlog.tips.isEmpty()
          || backlog.receivedPosition >= backlog.endPosition
          || entry.getKey().getChannel().isClosed()) {
        loop.markTopologyChangedIf(!entry.getKey().isActive());
        entries.remove();
      }
    }
  }

  /** Selects each backlog that has few duplicates. */
  private void selectSources() {
    Map<ChainId, Long> expectedSequences = new HashMap<>();
    expectedBytes = 0;
    backlogs.forEach(
        (session, backlog) -> {
          if (backlog.selected && !hasStalled(backlog)) {
            expectedBytes += expectEntries(backlog, expectedSequences);
          } else if (!backlog.selected
              && soleAuthorCount >= MIN_SOLE_AUTHOR_COUNT
              && session.getStartMillis()
                  < sessions.getReconnectMillis() + RedundancyWindow.DURATION_MILLIS
              && !hasStalled(backlog)) {
            expectOwnEntries(session.getPeer(), backlog, expectedSequences);
          }
        });
    for (Map.Entry<SyncSession, Backlog> entry : backlogs.entrySet()) {
      SyncSession session = entry.getKey();
      Backlog backlog = entry.getValue();
      if (!backlog.selected
          && canBeSource(session)
          && (session.getChannel().isBidirectional() || session.isAwaitingConfirmation())
          && (isWorthReceiving(session, backlog, expectedSequences)
              || canRelieveRoot(session, backlog))
          && !wouldShareLinkWithSource(session, backlog)) {
        backlog.selected = true;
        soleAuthorCount += backlog.soleAuthor && state.getMembership().getHosts().isEmpty() ? 1 : 0;
        backlog.progressMillis = loop.getNowMillis();
        backlog.arrivalMillis = loop.getNowMillis();
        expectedBytes += hasStalled(backlog) ? 0 : expectEntries(backlog, expectedSequences);
      }
    }
  }

  /**
   * The root of a large tree answers first, so many members select it and share its uplink. Another
   * member may therefore repeat a moderate backlog.
   */
  private boolean canRelieveRoot(SyncSession session, Backlog backlog) {
    return !session.isActive()
        && !isPeerRoot(session)
        && isLargeGroup()
        && backlog.initialMissingBytes < MIN_LARGE_UPSTREAM_BYTES
        && isWorthReceiving(
            session,
            backlog,
            collectSequences(
                listSources((source, named) -> !isPeerRoot(source) && !hasStalled(named))));
  }

  /** A root dials all absent members, and so precedes the answers to their own dials. */
  private boolean isAwaitingRootsMembers(SyncSession session) {
    return isPeerRoot(session)
        && !session.getChannel().isConnected()
        && state.getMembership().getHosts().isEmpty()
        && isLargeGroup()
        && !dials.getPeers().isEmpty()
        && !sessions.getDefaultRoute().getUpstream().isEmpty()
        && !loop.pollDeadline(session.getStartMillis() + ROOT_WAIT_MILLIS);
  }

  private boolean isLargeGroup() {
    return state.getMembership().getDevices().size() > DialTable.MAX_MESH_DEVICE_COUNT;
  }

  private static boolean isPeerRoot(SyncSession session) {
    return session.getPeerRoute().getUpstream().isEmpty();
  }

  /**
   * Returns whether most of {@code backlog} is already crossing the link that {@code session} would
   * use: from the same peer, or on a full downlink. A further source would then only slow the
   * others.
   */
  private boolean wouldShareLinkWithSource(SyncSession session, Backlog backlog) {
    long missingBytes = estimateMissingBytes(backlog, Map.of());
    if (missingBytes <= SendPolicy.MAX_UNLIMITED_BYTES) {
      return false;
    }
    OutgoingHandshake dial = dials.find(session.getPeer());
    if (dial != null && dial.isFirstActiveAttempt()) {
      return true;
    }
    boolean downlinkFull =
        session.getChannel().getStream().isCongested()
            || hasCongestedPeers()
            || listSources((source, named) -> hasStalled(named) && isArriving(source, named)).size()
                >= MAX_SLOW_SOURCE_COUNT;
    List<Backlog> sharing =
        listSources(
            (source, named) ->
                (downlinkFull || source.getPeerInstance().equals(session.getPeerInstance()))
                    && isArriving(source, named));
    return 2 * estimateMissingBytes(backlog, collectSequences(sharing)) < missingBytes;
  }

  /**
   * Returns whether {@code source} is probably still sending. A full downlink also causes stalls.
   */
  private boolean isArriving(SyncSession source, Backlog backlog) {
    Channel channel = source.getChannel();
    boolean congested = hasCongestedPeers();
    long timeoutMillis =
        congested || backlog.arrivedBytes > backlog.initialArrivedBytes
            ? ARRIVAL_TIMEOUT_MILLIS
            : STALL_TIMEOUT_MILLIS;
    return (congested || !channel.isStalled())
        && !channel.isPeerBlocked()
        && !loop.pollDeadline(backlog.arrivalMillis + timeoutMillis);
  }

  /** Several congested peers indicate a queue on this machine's own link. */
  private boolean hasCongestedPeers() {
    return sessions.stream()
            .filter(session -> session.getChannel().getStream().isCongested())
            .map(SyncSession::getPeer)
            .distinct()
            .limit(2)
            .count()
        == 2;
  }

  private void recordArrivedBytes(SyncSession session, Backlog backlog) {
    long arrivedBytes = session.getChannel().getStream().getArrivedBytes();
    if (arrivedBytes >= backlog.arrivedBytes + MIN_ARRIVAL_BYTES) {
      backlog.arrivedBytes = arrivedBytes;
      backlog.arrivalMillis = loop.getNowMillis();
    }
  }

  private List<Backlog> listSources(BiPredicate<SyncSession, Backlog> filter) {
    return backlogs.entrySet().stream()
        .filter(entry -> entry.getValue().selected && filter.test(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getValue)
        .collect(Collectors.toList());
  }

  private static Map<ChainId, Long> collectSequences(List<Backlog> sources) {
    Map<ChainId, Long> sequences = new HashMap<>();
    sources.forEach(
        source ->
            source.tips.forEach(tip -> sequences.merge(tip.chain(), tip.sequence(), Math::max)));
    return sequences;
  }

  /**
   * Counts the entries that {@code author} wrote offline, which it sends without being a source.
   */
  private void expectOwnEntries(
      MachineId author, Backlog backlog, Map<ChainId, Long> expectedSequences) {
    for (EntryId tip : backlog.tips) {
      if (tip.chain().author().equals(author) && backlog.tips.size() > MIN_SOLE_AUTHOR_COUNT) {
        expectedBytes += backlog.entryBytes * countMissingEntries(tip, expectedSequences);
        expectedSequences.merge(tip.chain(), tip.sequence(), Math::max);
      }
    }
  }

  private boolean isWorthReceiving(
      SyncSession session, Backlog backlog, Map<ChainId, Long> expectedSequences) {
    long newBytes = estimateMissingBytes(backlog, expectedSequences);
    long duplicateBytes = estimateMissingBytes(backlog, Map.of()) - newBytes;
    if (newBytes >= MIN_LARGE_BYTES
        && (((!session.isActive() || newBytes >= MIN_LARGE_UPSTREAM_BYTES)
                && isAwaitingUpstream(session))
            || (!backlog.soleAuthor && (isAwaitingAuthors() || isAwaitingRootsMembers(session))))) {
      return false;
    }
    return session.isActive()
        ? duplicateBytes <= Math.max(newBytes, getDuplicateAllowanceBytes())
        : newBytes > 0 && duplicateBytes <= Math.max(newBytes / 4, MIN_LARGE_BYTES);
  }

  /**
   * The peer of an active dial sends its backlog unasked, at about the same time as others answer.
   */
  private boolean isAwaitingUpstream(SyncSession session) {
    return dials.getHandshakes().stream()
        .filter(OutgoingHandshake::isFirstActiveAttempt)
        .anyMatch(
            dial ->
                isKnownOnline(dial.getPeer().id())
                    || !loop.pollDeadline(session.getStartMillis() + UPSTREAM_WAIT_MILLIS));
  }

  /** Returns how much an active session may repeat rather than wait. Each writer has a tip. */
  private long getDuplicateAllowanceBytes() {
    return Math.max(
        MIN_LARGE_BYTES, GROUP_DUPLICATE_BYTES / Math.max(1, state.getAncestry().getTipCount()));
  }

  private boolean isKnownOnline(MachineId peer) {
    return sessions.stream().anyMatch(session -> session.getPeerHub().id().equals(peer));
  }

  /** When many members were offline, each is about to send its own entries unasked. */
  private boolean isAwaitingAuthors() {
    return soleAuthorCount >= MIN_SOLE_AUTHOR_COUNT
        && !loop.pollDeadline(sessions.getReconnectMillis() + AUTHORS_WAIT_MILLIS);
  }

  private boolean hasStalled(Backlog backlog) {
    return loop.pollDeadline(backlog.progressMillis + STALL_TIMEOUT_MILLIS);
  }

  /** A host's uplink is fast, so it never waits for a member. */
  private long computeLimit(SyncSession session) {
    Backlog backlog = backlogs.get(session);
    if ((backlog == null && (!suspending || loop.pollDeadline(suspensionEndMillis)))
        || state.getMembership().isHost(session.getPeer())) {
      return SendPolicy.NO_LIMIT;
    }
    if (backlog == null || !backlog.selected) {
      // A passive peer with a backlog could activate the session and send at once.
      return session.isActive() || (backlog != null && expectedBytes > 0) ? 0 : SendPolicy.NO_LIMIT;
    }
    // One author's entries are followed by those of all other members that were offline.
    if (backlog.soleAuthor && (suspending || !session.isActive())) {
      return backlog.endPosition + AUTHOR_MARGIN_BYTES / backlog.entryBytes;
    }
    return session.isActive()
        ? SendPolicy.NO_LIMIT
        : backlog.endPosition
            + Math.min(MAX_MARGIN_BYTES, backlog.initialMissingBytes) / backlog.entryBytes;
  }

  private boolean canBeSource(SyncSession session) {
    return session.isActive() || state.getMembership().getHosts().isEmpty();
  }

  /** Adds {@code backlog} to {@code expectedSequences}, and returns how many bytes that added. */
  private long expectEntries(Backlog backlog, Map<ChainId, Long> expectedSequences) {
    long byteCount = estimateMissingBytes(backlog, expectedSequences);
    backlog.tips.forEach(tip -> expectedSequences.merge(tip.chain(), tip.sequence(), Math::max));
    return byteCount;
  }

  private long estimateMissingBytes(Backlog backlog, Map<ChainId, Long> expectedSequences) {
    return backlog.entryBytes
        * backlog.tips.stream().mapToLong(tip -> countMissingEntries(tip, expectedSequences)).sum();
  }

  /** Estimates the entries up to {@code tip} that are neither held nor expected. */
  private long countMissingEntries(EntryId tip, Map<ChainId, Long> expectedSequences) {
    long sequence = expectedSequences.getOrDefault(tip.chain(), 0L);
    for (EntryId held : state.getAncestry().getTips(tip.chain())) {
      sequence = Math.max(sequence, held.sequence());
    }
    return Math.max(0, tip.sequence() - sequence);
  }
}
