package app.dunhollow.db.replication.session;

import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the peer of one session has offered, and which of those ranges it is to send. */
final class BacklogSource {
  /** Positions and confirmations alone are no progress. */
  private static final int MIN_PROGRESS_BYTES = 2 * 1024;

  /**
   * The peer's log up to {@code endPosition}.
   *
   * @param number orders the requests of all sessions; 0 if the range never waits
   * @param sequences the greatest offered sequence of each chain
   */
  record Range(long number, long endPosition, Map<ChainId, Long> sequences) {}

  final SyncSession session;
  final Deque<Range> ranges = new ArrayDeque<>(1);

  /** The offer that has not been answered. */
  final Map<ChainId, Long> offeredSequences = new LinkedHashMap<>();

  long offeredPosition;
  long offerMillis;
  long entryBytes;
  boolean offersSnapshot;

  /** The source's ranges keep nobody else from being asked, until it makes progress. */
  boolean stalled;

  /** The assumptions for which the session's next batch waits. */
  List<EntryId> awaitedTips = List.of();

  long waitingPosition;
  long waitStartMillis;
  private final EventLoop loop;
  private long progressMillis;
  private long progressBytes;

  BacklogSource(SyncSession session, EventLoop loop) {
    this.session = session;
    this.loop = loop;
  }

  boolean hasOffer() {
    return offeredPosition > 0;
  }

  void addOffer(long endPosition, Map<ChainId, Long> sequences) {
    offerMillis = hasOffer() ? offerMillis : loop.getNowMillis();
    offeredPosition = Math.max(offeredPosition, endPosition);
    sequences.forEach((chain, end) -> offeredSequences.merge(chain, end, Math::max));
  }

  /** Turns the offer into the request {@code number}, and returns its range. */
  Range acceptOffer(long number) {
    if (ranges.isEmpty()) {
      recordProgress();
    }
    ranges.add(new Range(number, offeredPosition, new LinkedHashMap<>(offeredSequences)));
    clearOffer();
    return ranges.getLast();
  }

  /** Merges all ranges and the offer into one range that never waits, and returns it. */
  Range mergeRanges() {
    revokeRanges();
    return acceptOffer(0);
  }

  /** Turns the requested ranges back into an offer. */
  void revokeRanges() {
    for (Range range : ranges) {
      addOffer(range.endPosition(), range.sequences());
    }
    ranges.clear();
  }

  /** Forgets what has arrived, which the peer may also have pushed. */
  void removeReceivedRanges() {
    long position = session.getReceivedPosition();
    if (hasOffer() && offeredPosition <= position) {
      clearOffer();
    }
    boolean finished = ranges.removeIf(range -> range.endPosition() <= position);
    if (finished || getArrivedBytes() >= progressBytes + MIN_PROGRESS_BYTES) {
      recordProgress();
      stalled = false;
    } else if (!awaitedTips.isEmpty()) {
      recordProgress();
    }
  }

  /** Returns whether a new request may rely on the ranges of this source. */
  boolean isDelivering() {
    return mayDeliver() && !session.getChannel().isStalled();
  }

  /** Returns whether a stream should keep waiting for them, because its restart costs more. */
  boolean mayDeliver() {
    return !stalled
        && session.isActive()
        && (session.getChannel().isBidirectional() || session.isAwaitingConfirmation());
  }

  /** Returns whether nothing has arrived for a round trip and {@code marginMillis}. */
  boolean isSilent(long marginMillis) {
    return loop.pollDeadline(progressMillis + getRoundTripMillis() + marginMillis);
  }

  long getRoundTripMillis() {
    return session.getChannel().getStream().getRoundTripMillis();
  }

  private void clearOffer() {
    offeredSequences.clear();
    offeredPosition = 0;
    offersSnapshot = false;
  }

  private void recordProgress() {
    progressMillis = loop.getNowMillis();
    progressBytes = getArrivedBytes();
  }

  private long getArrivedBytes() {
    return session.getChannel().getStream().getArrivedBytes();
  }
}
