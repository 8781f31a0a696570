package app.dunhollow.db.replication.session;

import static app.dunhollow.db.replication.session.SendPolicy.SMALL_BACKLOG_BYTES;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.ChainPrefix;
import app.dunhollow.db.replication.proto.LogOutline;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.RangeOffer;
import app.dunhollow.db.replication.proto.RangeRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.BacklogSource.Range;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes each range of a backlog from the first peer that offers it.
 *
 * <p>A later request names what the earlier ones will bring. Its peer skips those entries as
 * assumptions, and its stream waits here until they have arrived, so the log stays causally closed.
 * A stream waits only for earlier requests, so the waits form no cycle. Sequences only guide the
 * choice: nothing is stored or skipped because of them. See journal/neighbor-rings.md.
 */
public final class BacklogScheduler {
  /** A smaller overlap is sent twice, so that no stream has to wait. */
  private static final long MIN_SKIPPED_BYTES = 8 * 1024;

  /** A waiting stream is held in memory. */
  private static final long MAX_WAITING_BYTES = 2 * 1024 * 1024;

  /** The duplicates of this many devices cost a host less than a round trip costs them. */
  private static final int MAX_PUSHING_DEVICE_COUNT = 6;

  private static final long MIN_SILENCE_MILLIS = 1_500;
  private static final long MAX_SILENCE_MILLIS = 12_000;

  /** New entries wait this long, and two round trips, behind the range of a slower peer. */
  private static final long WAIT_TIMEOUT_MILLIS = 4_000;

  /** The entries that a joiner's snapshot covers usually arrive from elsewhere within this time. */
  private static final long SNAPSHOT_DELAY_MILLIS = 2_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final DialTable dials;

  /** In the order in which their offers are answered. */
  private final Map<SyncSession, BacklogSource> sources = new LinkedHashMap<>(0);

  /** Doubles with each cancellation, because another source cannot help a full downlink. */
  private long silenceMillis = MIN_SILENCE_MILLIS;

  private long requestCount;
  private long expectedBytes;

  public BacklogScheduler(
      ReplicaState state, EventLoop loop, SyncSessionTable sessions, DialTable dials) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.dials = dials;
  }

  /** Estimates the bytes that this machine has requested and still lacks. */
  long getExpectedBytes() {
    return expectedBytes;
  }

  /** Returns whether the peer of {@code session} has offered a range that has not arrived. */
  public boolean hasBacklog(SyncSession session) {
    return sources.containsKey(session);
  }

  /**
   * Returns whether the peer may have requested this machine's latest offer. Its other streams
   * would then wait for that range, and restart if {@code session} ended.
   */
  public boolean isAwaitingRequest(SyncSession session) {
    return session.getSendPolicy().isAwaitingRequest(session);
  }

  /** Returns whether {@code session} has a range to send or to receive. */
  public boolean hasRequest(SyncSession session) {
    BacklogSource source = sources.get(session);
    return (source != null && !source.ranges.isEmpty())
        || session.getWaitingBytes() > 0
        || session.getSendPolicy().hasRequest();
  }

  /**
   * Returns the value of {@code SessionState.pulls_backlog}, which stays while an offer is open.
   */
  boolean shouldPull(SyncSession session) {
    if (!session.getChannel().hasFeature(Feature.PULLS_BACKLOG)
        || !state.canSync()
        || !state.isTrusted(session.getPeer())) {
      return false;
    }
    if (session.getExchange().isPulling() && hasBacklog(session)) {
      return true;
    }
    return state.isHost() ? shouldHostPull(session) : shouldDevicePull(session);
  }

  /** The upstream, and the only other device of a group, push everything. */
  private boolean shouldDevicePull(SyncSession session) {
    return !session.getPeer().bytes().equals(sessions.getDefaultRoute().getUpstream())
        && (sessions.size() > 1
            || state.getMembership().getDevices().size() > 2
            || !dials.getPeers().isEmpty());
  }

  /** A host pulls only where a second peer may send the same backlog. */
  private boolean shouldHostPull(SyncSession session) {
    if (sessions.isHost(session.getPeer())) {
      return dials.find(session.getPeer()) != null || sessions.isSecondary(session);
    }
    BacklogSource source = sources.get(session);
    return (session.getSendPolicy().isPeerPulling()
            && state.getMembership().getDevices().size() > MAX_PUSHING_DEVICE_COUNT)
        || (source != null
            && source.hasOffer()
            && sources.values().stream().findFirst().orElse(source) != source
            && estimateMissingBytes(source, source.offeredSequences, Map.of())
                > SMALL_BACKLOG_BYTES);
  }

  /**
   * A summary is an offer too, which saves a round trip. The peer pushes a backlog that is small by
   * its own estimate.
   */
  void recordSummary(SyncSession session, LogSummary summary) {
    recordSequences(
        session,
        summary.getLogEnd().getPosition(),
        collectSequences(EntryId.fromMessages(summary.getTipsList())),
        summary.getMeanEntryBytes());
  }

  void recordOutline(SyncSession session, LogOutline outline) {
    recordSequences(
        session,
        outline.getPosition(),
        LogOutlines.parseOutline(outline, state.getMembership().getDevices()),
        outline.getMeanEntryBytes());
  }

  private void recordSequences(
      SyncSession session, long position, Map<ChainId, Long> sequences, int entryBytes) {
    if (sequences.isEmpty() || !state.canSync() || !state.isTrusted(session.getPeer())) {
      return;
    }
    sequences
        .entrySet()
        .removeIf(tip -> countMissingEntries(tip.getKey(), tip.getValue(), Map.of()) == 0);
    long byteCount = countMissingEntries(sequences, Map.of()) * entryBytes;
    if (byteCount > (session.getExchange().isPulling() ? SMALL_BACKLOG_BYTES / 2 : 0)) {
      addOffer(session, position, sequences, entryBytes);
    }
  }

  private static Map<ChainId, Long> collectSequences(List<EntryId> tips) {
    Map<ChainId, Long> sequences = new LinkedHashMap<>();
    tips.forEach(tip -> sequences.merge(tip.chain(), tip.sequence(), Math::max));
    return sequences;
  }

  void handleOffer(SyncSession session, RangeOffer offer) {
    List<EntryId> tips = EntryId.fromMessages(offer.getTipsList());
    session.getSender().recordPeerTips(tips);
    addOffer(session, offer.getPosition(), collectSequences(tips), offer.getMeanEntryBytes())
            .offersSnapshot =
        offer.getHasSnapshot();
  }

  /**
   * The peer discards its requests when it restarts its log. The new one skips nothing, so it also
   * supplies what other streams wait for.
   */
  void recordRestart(SyncSession session) {
    BacklogSource source = sources.get(session);
    if (source != null && !source.ranges.isEmpty()) {
      source.mergeRanges();
      sendRequest(source, source.ranges.getLast(), Map.of());
    }
  }

  /**
   * Returns whether {@code batch} has to wait, because an earlier request will bring each of its
   * assumed tips that is missing. {@link SyncSession#resumeBatches} follows.
   */
  boolean tryAwaitAssumptions(SyncSession session, Batch batch) {
    BacklogSource source = sources.get(session);
    if (source == null || batch.getAssumedCount() == 0) {
      return false;
    }
    source.awaitedTips = EntryId.fromMessages(batch.getAssumedList());
    source.waitingPosition = batch.getPosition().getPosition();
    source.waitStartMillis = loop.getNowMillis();
    return keepsWaiting(source);
  }

  /** Answers the offers that are due, and replaces the sources that others wait for in vain. */
  public void sendRequests() {
    expectedBytes = 0;
    if (sources.isEmpty()) {
      silenceMillis = MIN_SILENCE_MILLIS;
      return;
    }
    sources.keySet().removeIf(session -> session.getChannel().isClosed());
    sources.values().forEach(BacklogSource::removeReceivedRanges);
    List.copyOf(sources.values()).forEach(this::cancelIfLate);
    Map<ChainId, Long> expected = new HashMap<>();
    for (BacklogSource source : sources.values()) {
      if (!source.awaitedTips.isEmpty() && !keepsWaiting(source)) {
        source.session.resumeBatches();
      }
    }
    for (BacklogSource source : sources.values()) {
      source.ranges.forEach(range -> expectRange(source, range, expected));
    }
    for (BacklogSource source : sources.values()) {
      if (source.hasOffer() && source.session.isActive()) {
        answerOffer(source, expected);
      }
    }
    loop.markTopologyChangedIf(
        sources
            .values()
            .removeIf(
                source ->
                    !source.hasOffer() && source.ranges.isEmpty() && source.awaitedTips.isEmpty()));
  }

  private BacklogSource addOffer(
      SyncSession session, long endPosition, Map<ChainId, Long> sequences, int entryBytes) {
    BacklogSource source = sources.computeIfAbsent(session, key -> new BacklogSource(key, loop));
    source.addOffer(endPosition, sequences);
    source.entryBytes = Math.max(1, entryBytes);
    return source;
  }

  private void answerOffer(BacklogSource source, Map<ChainId, Long> expected) {
    if (!source.session.getExchange().isPulling()) {
      expectRange(
          source, source.acceptOffer(source.ranges.isEmpty() ? 0 : ++requestCount), expected);
      return;
    }
    long missingBytes = estimateMissingBytes(source, source.offeredSequences, Map.of());
    long newBytes = estimateMissingBytes(source, source.offeredSequences, expected);
    boolean skips = missingBytes - newBytes > MIN_SKIPPED_BYTES;
    if ((skips && (newBytes == 0 || newBytes > MAX_WAITING_BYTES || hasUnconfirmedSource()))
        || (missingBytes > 0 && (isAwaitingPush(source) || isPushedOnPrimary(source)))
        || (source.stalled
            && !loop.pollDeadline(source.offerMillis + DialTable.ANSWER_SPREAD_MILLIS))
        || (source.offersSnapshot
            && !source.session.isPeerHost()
            && missingBytes > 0
            && sessions.size() > 1
            && !loop.pollDeadline(source.offerMillis + SNAPSHOT_DELAY_MILLIS))) {
      return;
    }
    boolean mayWait = skips || (!source.ranges.isEmpty() && source.ranges.getLast().number() > 0);
    Range range = source.acceptOffer(mayWait ? ++requestCount : 0);
    sendRequest(source, range, skips ? expected : Map.of());
    expectRange(source, range, expected);
  }

  private void sendRequest(BacklogSource source, Range range, Map<ChainId, Long> expected) {
    RangeRequest.Builder request = RangeRequest.newBuilder().setPosition(range.endPosition());
    for (ChainId chain : range.sequences().keySet()) {
      request.addAllHeldTips(EntryId.toMessages(state.getAncestry().getTips(chain)));
      long sequence = expected.getOrDefault(chain, 0L);
      if (countMissingEntries(chain, sequence, Map.of()) > 0 && !mayBeForkedBy(source, chain)) {
        request.addExpectedPrefixes(
            ChainPrefix.newBuilder()
                .setAuthor(chain.author().bytes())
                .setControl(chain.control())
                .setSequence(sequence));
      }
    }
    source.session.getChannel().sendMessage(SyncMessage.newBuilder().setRangeRequest(request));
  }

  /**
   * The peer of one dial pushes its whole backlog. It answers within a round trip of the first
   * attempt or of its own dial, or at about the same time as others do.
   */
  private boolean isAwaitingPush(BacklogSource source) {
    for (OutgoingHandshake dial : dials.getHandshakes()) {
      if (dial.expectsPush() && !dial.getChannel().hasDialFailed()) {
        boolean samePeer = dial.getPeer().id().equals(source.session.getPeer());
        long answerMillis =
            (samePeer ? source.offerMillis : dial.getStartMillis()) + source.getRoundTripMillis();
        if (!loop.pollDeadline(
            Math.max(answerMillis, source.offerMillis) + DialTable.ANSWER_SPREAD_MILLIS)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether both ends will keep another session instead of {@code session}. After a heal,
   * that is often this machine's own dial, whose answer is still under way.
   */
  boolean isSecondary(SyncSession session) {
    OutgoingHandshake dial = dials.find(session.getPeer());
    return sessions.isSecondary(session)
        || (dial != null
            && !dial.getChannel().hasDialFailed()
            && !sessions.isOpenedByGreaterId(session)
            && !loop.pollDeadline(
                session.getStartMillis() + session.getChannel().getStream().getRoundTripMillis()));
  }

  /** An author sends a backlog that is all its own unasked, on the session that both ends keep. */
  private boolean isPushedOnPrimary(BacklogSource source) {
    return isSecondary(source.session)
        && source.offeredSequences.keySet().stream()
            .allMatch(chain -> chain.author().equals(source.session.getPeer()));
  }

  /** The peer of a new session may not hear the request, and no stream should wait for that. */
  private boolean hasUnconfirmedSource() {
    return sources.values().stream()
        .anyMatch(
            source ->
                !source.ranges.isEmpty()
                    && source.isDelivering()
                    && !source.session.getChannel().isBidirectional());
  }

  /** Clones of one disk extend their chain with different entries of equal sequences. */
  private boolean mayBeForkedBy(BacklogSource source, ChainId chain) {
    return chain.author().equals(source.session.getPeer())
        && sessions.hasConnectedClones(chain.author());
  }

  private boolean keepsWaiting(BacklogSource source) {
    source.awaitedTips.removeIf(state.getAncestry()::containsEntry);
    long number =
        source.ranges.stream()
            .filter(range -> range.endPosition() >= source.waitingPosition)
            .mapToLong(Range::number)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    boolean expected =
        source.awaitedTips.stream()
            .allMatch(
                tip ->
                    sources.values().stream()
                        .filter(other -> other != source && other.mayDeliver())
                        .flatMap(other -> other.ranges.stream())
                        .anyMatch(
                            range ->
                                range.number() < number
                                    && range.sequences().getOrDefault(tip.chain(), 0L)
                                        >= tip.sequence()));
    if (!expected || source.session.getWaitingBytes() > 2 * MAX_WAITING_BYTES) {
      source.awaitedTips = List.of();
      if (!source.ranges.isEmpty()) {
        source.mergeRanges(); // The restart follows, and the other streams can wait for it.
      }
    }
    return !source.awaitedTips.isEmpty();
  }

  /** A congested alternative indicates a full downlink, on which every source is slow. */
  private void cancelIfLate(BacklogSource source) {
    if (source.stalled || source.ranges.isEmpty()) {
      return;
    }
    for (BacklogSource other : sources.values()) {
      if (other != source
          && !other.stalled
          && isWaitingFor(other, source)
          && (source.isSilent(silenceMillis) || hasWaitedTooLong(other))
          && !other.session.getChannel().getStream().isCongested()) {
        source.stalled = true;
        silenceMillis = Math.min(2 * silenceMillis, MAX_SILENCE_MILLIS);

        if (source.session.getExchange().isPulling()) {
          source.revokeRanges();
          source.offerMillis = loop.getNowMillis();
          source
              .session
              .getChannel()
              .sendMessage(SyncMessage.newBuilder().setRangeRequest(RangeRequest.newBuilder()));
        }
        return;
      }
    }
  }

  private boolean hasWaitedTooLong(BacklogSource source) {
    return !source.awaitedTips.isEmpty()
        && loop.pollDeadline(
            source.waitStartMillis + WAIT_TIMEOUT_MILLIS + 2 * source.getRoundTripMillis());
  }

  private boolean isWaitingFor(BacklogSource waiting, BacklogSource source) {
    if (!waiting.session.isActive() || (!waiting.hasOffer() && waiting.awaitedTips.isEmpty())) {
      return false;
    }
    Map<ChainId, Long> awaited = new HashMap<>(waiting.offeredSequences);
    waiting.awaitedTips.forEach(tip -> awaited.put(tip.chain(), tip.sequence()));
    for (Range range : source.ranges) {
      for (Map.Entry<ChainId, Long> tip : awaited.entrySet()) {
        long sequence = Math.min(tip.getValue(), range.sequences().getOrDefault(tip.getKey(), 0L));
        if (sequence > 0 && countMissingEntries(tip.getKey(), sequence, Map.of()) > 0) {
          return true;
        }
      }
    }
    return false;
  }

  private void expectRange(BacklogSource source, Range range, Map<ChainId, Long> expected) {
    if (source.isDelivering()) {
      expectedBytes += estimateMissingBytes(source, range.sequences(), expected);
      range.sequences().forEach((chain, sequence) -> expected.merge(chain, sequence, Math::max));
    }
  }

  private long estimateMissingBytes(
      BacklogSource source, Map<ChainId, Long> sequences, Map<ChainId, Long> expected) {
    return countMissingEntries(sequences, expected) * source.entryBytes;
  }

  private long countMissingEntries(Map<ChainId, Long> sequences, Map<ChainId, Long> expected) {
    long entryCount = 0;
    for (Map.Entry<ChainId, Long> tip : sequences.entrySet()) {
      entryCount += countMissingEntries(tip.getKey(), tip.getValue(), expected);
    }
    return entryCount;
  }

  /**
   * Estimates the entries of {@code chain} up to {@code sequence} that are neither held nor
   * expected.
   */
  private long countMissingEntries(ChainId chain, long sequence, Map<ChainId, Long> expected) {
    long coveredSequence = expected.getOrDefault(chain, 0L);
    for (EntryId held : state.getAncestry().getTips(chain)) {
      coveredSequence = Math.max(coveredSequence, held.sequence());
    }
    return Math.max(0, sequence - coveredSequence);
  }
}
