package app.dunhollow.db.replication.fetch;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.objects.ObjectSet;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.SyncMessage;
import java.util.BitSet;

/** One peer as a source of one set of objects. */
final class Source {
  /** A peer that is sending leaves no longer pause, unless it waits for an acknowledgement. */
  private static final long MAX_PAUSE_MILLIS = 250;

  /** Cancelling objects that arrive within this many round trips would only duplicate them. */
  private static final int MIN_BACKLOG_ROUND_TRIPS = 8;

  /** Half of a smaller backlog may already wait in the peer's stream. */
  private static final long MIN_BACKLOG_BYTES = 512 * 1024;

  /** A local source fails once it is this far behind the next rate, which most donors exceed. */
  private static final long MAX_LOCAL_LAG_MILLIS = 1_000;

  private static final long MIN_LOCAL_BYTES_PER_MILLI = 64;

  final Channel peer;
  final ObjectPurpose purpose;
  final FetchScheduler.Listener listener;

  /** The objects that the peer has reported as lacking. */
  final BitSet unavailable = new BitSet();

  /**
   * Whether the peer is a joiner on the local network. Only whole objects count as its progress.
   */
  boolean local;

  private final ObjectSet objects;

  private BitSet requested = new BitSet();
  private boolean stalled;
  private long arrivedBytes;
  private long progressMillis;
  private long roundTripMillis;

  /** Since when objects have been requested without a break, and how much has arrived since. */
  private long busyMillis;

  private long deliveredBytes;

  Source(
      ObjectSet objects,
      Channel peer,
      ObjectPurpose purpose,
      int pushedCount,
      FetchScheduler.Listener listener,
      long nowMillis) {
    this.objects = objects;
    this.peer = peer;
    this.purpose = purpose;
    this.listener = listener;
    requested.set(objects.getObjectCount() - pushedCount, objects.getObjectCount());
    // A peer that has made no offer may lack the objects.
    stalled = purpose == ObjectPurpose.REPAIR;
    progressMillis = nowMillis;
    busyMillis = nowMillis;
  }

  BitSet getRequested() {
    return requested;
  }

  boolean isStalled() {
    return stalled;
  }

  boolean isPaused(long nowMillis) {
    return nowMillis - progressMillis > MAX_PAUSE_MILLIS;
  }

  /**
   * Returns the value at the latest {@link #updateProgress}, so that sorting by it is consistent.
   */
  long getRoundTripMillis() {
    return roundTripMillis;
  }

  void recordDelivery(int byteCount, long nowMillis) {
    if (local) {
      progressMillis = Math.min(nowMillis, progressMillis + byteCount / MIN_LOCAL_BYTES_PER_MILLI);
    }
    stalled = false;
    deliveredBytes += byteCount;
  }

  /** Forgets the requests outside of {@code missing}, and detects a stall. */
  void updateProgress(BitSet missing, EventLoop loop) {
    requested.and(missing);
    roundTripMillis = peer.getStream().getRoundTripMillis();
    long previousBytes = arrivedBytes;
    arrivedBytes = peer.getStream().getArrivedBytes();
    if (arrivedBytes > previousBytes && !local) {
      progressMillis = loop.getNowMillis();
    }
    stalled |=
        !stalled
            && !Bitmaps.subtract(requested, unavailable).isEmpty()
            && loop.pollDeadline(getStallMillis());
  }

  /** Returns whether the requested objects take so long that {@code helper} should deliver some. */
  boolean needsHelp(Source helper, long nowMillis) {
    long minBacklogMillis =
        MIN_BACKLOG_ROUND_TRIPS * Math.max(getRoundTripMillis(), helper.getRoundTripMillis())
            + MAX_PAUSE_MILLIS;
    long backlogBytes = objects.countBytes(requested);
    return deliveredBytes > 0
        && backlogBytes > MIN_BACKLOG_BYTES
        && backlogBytes * (nowMillis - busyMillis) / deliveredBytes > minBacklogMillis;
  }

  /** Tells the peer the difference between {@code indexes} and the present request. */
  void setRequested(BitSet indexes, EventLoop loop) {
    if (indexes.equals(requested)) {
      return;
    }
    if (Bitmaps.subtract(requested, unavailable).isEmpty()) {
      progressMillis = loop.getNowMillis();
      busyMillis = progressMillis;
      deliveredBytes = 0;
      loop.runAgainBy(getStallMillis());
    }
    peer.sendMessage(
        SyncMessage.newBuilder()
            .setObjectRequest(
                ObjectRequest.newBuilder()
                    .setSet(objects.getId())
                    .setPurpose(purpose)
                    .setAdded(Bitmaps.encode(Bitmaps.subtract(indexes, requested)))
                    .setCancelled(Bitmaps.encode(Bitmaps.subtract(requested, indexes)))));
    requested = indexes;
  }

  void sendFinished() {
    FetchScheduler.declineOffer(peer, objects.getId(), purpose);
  }

  /** A lost packet or a full window stops the data for one round trip. */
  private long getStallMillis() {
    return progressMillis
        + (local ? MAX_LOCAL_LAG_MILLIS : getRoundTripMillis() * 5 / 4 + MAX_PAUSE_MILLIS);
  }
}
