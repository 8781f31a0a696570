package app.dunhollow.db.replication.sync;

import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import java.util.HashMap;
import app.dunhollow.db.replication.proto.Holdings;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the peers from which a machine receives a backlog.
 *
 * <p>After a partition, many peers hold the same missing entries. The first that names them becomes
 * their source, and the others are told to wait. In a group without hosts, a passive session can be
 * a source too, so that the root of the tree need not send the backlog once per member. Sequences
 * only guide this choice; nothing is skipped because of them. See journal/topology.md.
 */
final class BacklogSources {
  /** Fewer entries than this are not worth a message on each other session. */
  private static final int MIN_LARGE_ENTRY_COUNT = 64;

  /** In a classroom, those messages would cost more than the duplicates. */
  private static final int MAX_SUSPENDED_SESSION_COUNT = 128;

  /** A source that delivers no batch for a round trip and a margin no longer excludes others. */
  private static final long STALL_TIMEOUT_MILLIS = 3_000;

  /** The entries that one peer has named, up to {@code endPosition} of its log. */
  private static final class Backlog {
    final List<EntryId> tips;
    final long endPosition;
    boolean selected;
    long receivedPosition;
    long progressMillis;

    Backlog(List<EntryId> tips, long endPosition) {
      this.tips = tips;
      this.endPosition = endPosition;
    }
  }

  private final SyncContext context;
  private final Map<Session, Backlog> backlogs = new LinkedHashMap<>();

  /** Whether the present transfers are so large that peers without a known backlog wait too. */
  private boolean large;

  BacklogSources(SyncContext context) {
    this.context = context;
  }

  void recordHoldings(Session session, Holdings holdings) {
    Backlog previous = backlogs.get(session);
    if ((previous == null || !previous.selected) && context.canSync() && context.isTrusted(session.getPeer())) {
      List<EntryId> tips = EntryId.fromMessages(holdings.getTipsList());
      tips.removeIf(tip -> countMissingEntries(tip, Map.of()) == 0);
      if (!tips.isEmpty()) {
        backlogs.put(session, new Backlog(tips, holdings.getLogEnd().getPosition()));
      }
    }
  }

  void recordBatch(Session session, Batch batch) {
    Backlog backlog = backlogs.get(session);
    if (backlog != null && batch.getPosition().getPosition() > backlog.receivedPosition) {
      backlog.receivedPosition = batch.getPosition().getPosition();
      backlog.progressMillis = context.getNowMillis();
      large |= backlog.selected && batch.getMore() && batch.getEntriesCount() > 0;
    }
  }

  /** Returns whether {@code session} is a source, or may become one. */
  boolean needsSession(Session session) {
    return backlogs.containsKey(session) && canBeSource(session);
  }

  /** Selects sources, and sets the limit of every session. */
  void update() {
    if (backlogs.isEmpty()) {
      return;
    }
    removeFinishedBacklogs();
    selectSources();
    boolean suspending = large && !context.isHost() && context.sessions.size() <= MAX_SUSPENDED_SESSION_COUNT;
    for (Session session : context.sessions) {
      session.setReceiveLimit(computeLimit(session, suspending));
    }
  }

  private void removeFinishedBacklogs() {
    for (Iterator<Map.Entry<Session, Backlog>> entries = backlogs.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Session, Backlog> entry = entries.next();
      Backlog backlog = entry.getValue();
      backlog.tips.removeIf(tip -> countMissingEntries(tip, Map.of()) == 0);
      if (backlog.tips.isEmpty() || backlog.receivedPosition >= backlog.endPosition || entry.getKey().getChannel().isClosed()) {
        context.topologyChanged |= !entry.getKey().isActive();
        entries.remove();
      }
    }
  }

  /** Selects each backlog of which at least half is not on its way from another source. */
  private void selectSources() {
    Map<ChainId, Long> expectedSequences = new HashMap<>();
    long expectedCount = 0;
    for (Backlog backlog : backlogs.values()) {
      if (backlog.selected && !context.isDue(backlog.progressMillis + STALL_TIMEOUT_MILLIS)) {
        expectedCount += expectEntries(backlog, expectedSequences);
      }
    }
    for (Map.Entry<Session, Backlog> entry : backlogs.entrySet()) {
      Backlog backlog = entry.getValue();
      if (!backlog.selected
          && canBeSource(entry.getKey())
          && 2 * countMissingEntries(backlog, expectedSequences) >= countMissingEntries(backlog, Map.of())) {
        backlog.selected = true;
        backlog.progressMillis = context.getNowMillis();
        context.isDue(backlog.progressMillis + STALL_TIMEOUT_MILLIS);
        expectedCount += expectEntries(backlog, expectedSequences);
      }
    }
    large = expectedCount >= (large ? 1 : MIN_LARGE_ENTRY_COUNT);
  }

  /** A host's uplink is fast, so it never waits for a member. */
  private long computeLimit(Session session, boolean suspending) {
    Backlog backlog = backlogs.get(session);
    if ((backlog == null && !suspending) || context.state.getMembership().isHost(session.getPeer())) {
      return Session.NO_LIMIT;
    }
    if (backlog != null && backlog.selected) {
      return suspending || !session.isActive() ? backlog.endPosition : Session.NO_LIMIT;
    }
    return session.isActive() ? 0 : Session.NO_LIMIT;
  }

  private boolean canBeSource(Session session) {
    return session.isActive() || context.state.getMembership().getHosts().isEmpty();
  }

  /** Adds {@code backlog} to {@code expectedSequences}, and returns how many entries that added. */
  private long expectEntries(Backlog backlog, Map<ChainId, Long> expectedSequences) {
    long entryCount = countMissingEntries(backlog, expectedSequences);
    backlog.tips.forEach(tip -> expectedSequences.merge(tip.chain(), tip.sequence(), Math::max));
    return entryCount;
  }

  private long countMissingEntries(Backlog backlog, Map<ChainId, Long> expectedSequences) {
    return backlog.tips.stream().mapToLong(tip -> countMissingEntries(tip, expectedSequences)).sum();
  }

  /** Estimates the entries up to {@code tip} that are neither held nor expected. */
  private long countMissingEntries(EntryId tip, Map<ChainId, Long> expectedSequences) {
    long sequence = expectedSequences.getOrDefault(tip.chain(), 0L);
    for (EntryId held : context.state.getAncestry().getTips(tip.chain())) {
      sequence = Math.max(sequence, held.sequence());
    }
    return Math.max(0, tip.sequence() - sequence);
  }
}
