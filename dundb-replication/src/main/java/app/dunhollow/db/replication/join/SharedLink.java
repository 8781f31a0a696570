package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.proto.LocalPeers;
import app.dunhollow.db.replication.proto.LocalReport;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A donor's view of the joiners behind one IP address. Each is admitted at once, and gets the
 * snapshot from the devices that have it already, or else from the donor when its turn has come.
 */
final class SharedLink {
  /** The first joiners open no port, so a household rarely does. */
  private static final int MIN_SHARING_COUNT = 3;

  /** So many joins are served at once in any case. More of them make the link congested. */
  private static final int MIN_SENDING_COUNT = 8;

  /** Whatever the measurements say, a burst needs at most this many rounds of transfers. */
  private static final int MAX_ROUND_COUNT = 8;

  private static final int MAX_ADDED_COUNT = 128;

  /** On a link with spare capacity, a transfer leaves at this rate after these round trips. */
  private static final long UNHINDERED_BYTES_PER_MILLI = 600;

  private static final int SLOW_START_ROUND_TRIP_COUNT = 3;

  /** A distant joiner's transfer is longer by this many round trips, so it starts earlier. */
  private static final int TRANSFER_ROUND_TRIP_COUNT = 8;

  private static final long EXPIRY_MILLIS = LocalSharing.DURATION_MILLIS / 2;

  /** A stream does not report that its last byte has left. */
  private static final long POLL_MILLIS = 50;

  private static final class Join {
    final SyncSession session;
    final Manifest snapshot;
    boolean knowsCongestion;

    /** Over TCP, the smoothed value grows with the congestion that it should reveal. */
    long minRoundTripMillis;

    /** When the objects began to leave; null before that, and after the last has left. */
    @Nullable Long sendMillis;

    Join(SyncSession session, Manifest snapshot) {
      this.session = session;
      this.snapshot = snapshot;
      minRoundTripMillis = session.getChannel().getStream().getRoundTripMillis();
    }

    boolean isWaiting() {
      return session.getObjectServer().isPaused()
          && session.getObjectServer().hasRequestedObjects();
    }

    boolean hasUnsentData() {
      return session.getObjectServer().hasRequestedObjects()
          || session.getChannel().getStream().hasUnsentData();
    }

    /** With {@code untilArrival}, a transfer counts until this joiner can serve others. */
    boolean isSending(boolean untilArrival) {
      return !session.getObjectServer().isPaused()
          && !session.getChannel().isSuspected()
          && (untilArrival || hasUnsentData());
    }

    long getUnhinderedMillis() {
      return snapshot.getByteCount() / UNHINDERED_BYTES_PER_MILLI
          + SLOW_START_ROUND_TRIP_COUNT * minRoundTripMillis;
    }

    long getPriorityMillis() {
      return session.getStartMillis() - TRANSFER_ROUND_TRIP_COUNT * minRoundTripMillis;
    }
  }

  private final EventLoop loop;
  private final LocalTracker tracker;

  /** The joins whose snapshot has not arrived, in arrival order. */
  private final List<Join> joins = new ArrayList<>(1);

  private @Nullable StoredSnapshot sharedSnapshot;
  private Cancellable retention = () -> {};
  private int joinCount;

  /** The most joins that have overlapped since there was none. */
  private int peakCount;

  /** The further transfers for which the link has shown capacity. */
  private int addedCount;

  private long expiryMillis;
  private long nextPollMillis = Long.MIN_VALUE;

  SharedLink(EventLoop loop) {
    this.loop = loop;
    tracker = new LocalTracker(loop, EXPIRY_MILLIS);
  }

  @Nullable StoredSnapshot getSharedSnapshot() {
    return sharedSnapshot;
  }

  void handleReport(Channel channel, LocalReport report) {
    tracker.handleReport(channel, report);
    nextPollMillis = Long.MIN_VALUE;
  }

  /** Returns what {@code session} is told about the others, if anything. */
  @Nullable LocalPeers addJoin(SyncSession session, StoredSnapshot snapshot) {
    expiryMillis = loop.getNowMillis() + EXPIRY_MILLIS;
    Join join = new Join(session, snapshot.getManifest());
    joins.add(join);
    peakCount = joins.size() == 1 ? 1 : Math.max(peakCount, joins.size());
    join.sendMillis = isCongested() ? null : loop.getNowMillis();
    if (++joinCount < MIN_SHARING_COUNT) {
      return null;
    }
    retention.cancel();
    retention = snapshot.getObjects().retain();
    sharedSnapshot = snapshot;
    LocalPeers.Builder peers = createUpdate(join);
    if (join.knowsCongestion) {
      session.getObjectServer().setPaused(true);
      session.postponeLaterEntries();
      nextPollMillis = Long.MIN_VALUE;
    }
    return peers.setReachable(tracker.isNetworkOpen() && peers.getPeersCount() > 0).build();
  }

  /** Starts the transfers whose turn has come. Returns false once this link has expired. */
  boolean updateJoins() {
    long nowMillis = loop.getNowMillis();
    if (nowMillis >= nextPollMillis) {
      nextPollMillis = nowMillis + POLL_MILLIS;
      joins.forEach(this::measureTransfer);
      removeEndedJoins();
      startTransfers();
      joins.forEach(this::sendUpdate);
      joins.forEach(this::limitQueue);
    }
    if (joins.stream().anyMatch(join -> join.session.getObjectServer().needsPolls())) {
      loop.runAgainBy(nextPollMillis);
    }
    if (nowMillis < expiryMillis || !joins.isEmpty()) {
      if (sharedSnapshot != null && nowMillis < expiryMillis) {
        loop.runAgainBy(expiryMillis);
      }
      return true;
    }
    retention.cancel();
    return false;
  }

  private void removeEndedJoins() {
    for (Iterator<Join> iterator = joins.iterator(); iterator.hasNext(); ) {
      SyncSession session = iterator.next().session;
      if (!session.getObjectServer().hasTransfer(ObjectPurpose.LOG_ITEM)) {
        iterator.remove();
        session.getObjectServer().setPaused(false);
        session.getObjectServer().setShortQueue(false);
        tracker.releasePeers(session.getChannel());
      }
    }
  }

  /** Like a congestion window, the number of transfers grows while they do not delay each other. */
  private void measureTransfer(Join join) {
    Channel channel = join.session.getChannel();
    join.minRoundTripMillis =
        Math.min(join.minRoundTripMillis, channel.getStream().getRoundTripMillis());
    Long sendMillis = join.sendMillis;
    if (sendMillis != null
        && !channel.isClosed()
        && !join.hasUnsentData()
        && join.session.getSentObjectCount() > 0) {
      join.sendMillis = null;
      boolean unhindered = loop.getNowMillis() <= sendMillis + join.getUnhinderedMillis();
      addedCount = Math.max(0, Math.min(addedCount + (unhindered ? 1 : -1), MAX_ADDED_COUNT));
    }
  }

  /** Local peers are faster than the link, which then only supplies further ones. */
  private void startTransfers() {
    boolean local = tracker.isNetworkOpen();
    int limit =
        local
            ? MIN_SENDING_COUNT
            : Math.max(MIN_SENDING_COUNT, peakCount / MAX_ROUND_COUNT) + addedCount;
    long freeCount = limit - joins.stream().filter(join -> join.isSending(local)).count();
    for (; freeCount > 0; freeCount--) {
      Join next =
          joins.stream()
              .filter(Join::isWaiting)
              .min(Comparator.comparingLong(Join::getPriorityMillis))
              .orElse(null);
      if (next == null) {
        return;
      }
      next.session.getObjectServer().setPaused(false);
      next.sendMillis = loop.getNowMillis();
    }
  }

  /** Peers that may be unreachable would not help a transfer that has started. */
  private void sendUpdate(Join join) {
    boolean knewCongestion = join.knowsCongestion;
    if (knewCongestion
        ? join.session.getObjectServer().isPaused() || tracker.isNetworkOpen()
        : isCongested()) {
      LocalPeers.Builder update = createUpdate(join);
      if (!knewCongestion || update.getPeersCount() > 0) {
        join.session.getChannel().sendMessage(SyncMessage.newBuilder().setLocalPeers(update));
      }
    }
  }

  /**
   * A later introduction would otherwise wait behind the whole snapshot. Isolated joiners need
   * none, and a transfer whose queue runs empty loses its turn in the transport.
   */
  private void limitQueue(Join join) {
    join.session
        .getObjectServer()
        .setShortQueue(join.knowsCongestion && !tracker.areJoinersIsolated());
  }

  private LocalPeers.Builder createUpdate(Join join) {
    join.knowsCongestion |= isCongested();
    List<Endpoint> peers = tracker.assignPeers(join.session.getChannel(), join.snapshot.getId());
    return LocalPeers.newBuilder()
        .addAllPeers(EndpointMessages.toMessages(peers))
        .setCongested(join.knowsCongestion);
  }

  private boolean isCongested() {
    return joins.size() > MIN_SENDING_COUNT;
  }
}
