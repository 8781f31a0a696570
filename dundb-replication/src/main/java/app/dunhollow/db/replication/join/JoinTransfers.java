package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The joins that a donor has accepted, until each joiner has stored its target. */
final class JoinTransfers {
  /** More than one, so that a joiner on a slow downlink does not leave the uplink idle. */
  private static final int MAX_SENDING_COUNT = 3;

  /**
   * The limit while the transfers leave the estimated uplink unused. The estimate can be too high.
   */
  private static final int MAX_SLOW_COUNT = 16;

  private static final long MEASUREMENT_MILLIS = 5_000;

  /** A transfer that takes this much more than two round trips is presumed to wait in a buffer. */
  private static final long SLOW_TRANSFER_MILLIS = 1_500;

  private static final long MAX_BACKLOG_MILLIS = 600;

  /** Packet headers and repair symbols. */
  private static final double OVERHEAD_FACTOR = 1.25;

  private record Transfer(
      SyncSession session,
      long byteCount,
      @Nullable StoredSnapshot snapshot,
      Cancellable retention) {}

  private final EventLoop loop;
  private final Clock clock;
  private final LongSupplier uplinkBytesPerSecond;
  private final List<Transfer> transfers = new ArrayList<>();

  /** When the uplink, at its estimated rate, will have carried all transfers. */
  private long backlogEndMillis = Long.MIN_VALUE;

  private long latestDurationMillis;

  JoinTransfers(EventLoop loop, Clock clock, LongSupplier uplinkBytesPerSecond) {
    this.clock = clock;
    this.uplinkBytesPerSecond = uplinkBytesPerSecond;
    this.loop = loop;
  }

  void addTransfer(SyncSession session, @Nullable StoredSnapshot snapshot, long byteCount) {
    long startMillis =
        transfers.isEmpty() ? loop.getNowMillis() : Math.max(backlogEndMillis, loop.getNowMillis());
    latestDurationMillis =
        (long) (byteCount * OVERHEAD_FACTOR * 1_000) / uplinkBytesPerSecond.getAsLong();
    backlogEndMillis = startMillis + latestDurationMillis;

    transfers.add(
        new Transfer(
            session,
            byteCount,
            snapshot,
            snapshot == null ? () -> {} : snapshot.getObjects().retain()));
  }

  /**
   * Returns whether so many transfers wait for the uplink that another would only delay them.
   * Unsent data alone does not show that, because over UDP it waits for the joiner's first
   * acknowledgement.
   */
  boolean isUplinkBusy() {
    boolean backlogged = backlogEndMillis > loop.getNowMillis() + MAX_BACKLOG_MILLIS;
    long sendingCount =
        countTransfers(session -> isSlow(session) || (backlogged && hasUnsentData(session)));
    return sendingCount >= MAX_SENDING_COUNT
        && (sendingCount >= MAX_SLOW_COUNT || !hasUnusedCapacity());
  }

  /**
   * Returns whether the transfers use less than half the uplink, and none is new or about to end.
   */
  private boolean hasUnusedCapacity() {
    long totalBytesPerSecond = 0;
    for (Transfer transfer : transfers) {
      long elapsedMillis = loop.getNowMillis() - transfer.session().getStartMillis();
      if (elapsedMillis < MEASUREMENT_MILLIS) {
        return false;
      }
      long sentBytes = transfer.session().getChannel().getSentBytes();
      if (sentBytes + sentBytes * MEASUREMENT_MILLIS / elapsedMillis >= transfer.byteCount()) {
        return false;
      }
      totalBytesPerSecond += sentBytes * 1_000 / elapsedMillis;
    }
    return 2 * totalBytesPerSecond < uplinkBytesPerSecond.getAsLong();
  }

  /**
   * Returns whether no transfer is sending, and another now would leave a third of the uplink to
   * the fan-out.
   */
  boolean isUplinkIdle() {
    return loop.getNowMillis() >= backlogEndMillis + latestDurationMillis / 2
        && countTransfers(
                session -> isSlow(session) || session.getChannel().getStream().hasUnsentData())
            == 0;
  }

  /** Returns how long the latest transfer occupies the uplink, at its estimated rate. */
  long getLatestDurationMillis() {
    return latestDurationMillis;
  }

  /** Also ends the transfers of incomplete snapshots that no longer match {@code isArriving}. */
  void removeEndedTransfers(Predicate<StoredSnapshot> isArriving, Consumer<MachineId> onEnd) {
    for (Iterator<Transfer> iterator = transfers.iterator(); iterator.hasNext(); ) {
      Transfer transfer = iterator.next();
      SyncSession session = transfer.session();
      StoredSnapshot snapshot = transfer.snapshot();
      if (snapshot != null && !snapshot.getState().getComplete() && !isArriving.test(snapshot)) {
        // The joiner keeps its objects, and its next request makes this host ask another writer.
        session.getChannel().close();
      }
      boolean ended = !session.isServingJoin() || session.getChannel().isClosed();
      // A short transfer saves the write. A long one must also survive this machine's restart.
      if (snapshot != null && (ended || isSlow(session))) {
        snapshot.setJoinPending(session.getPeer(), session.isServingJoin(), clock.getWallMillis());
      }
      if (ended) {
        iterator.remove();
        transfer.retention().cancel();
        onEnd.accept(session.getPeer());
      }
    }
  }

  private long countTransfers(Predicate<SyncSession> filter) {
    return transfers.stream()
        .map(Transfer::session)
        .filter(session -> !session.getChannel().isSuspected())
        .filter(filter)
        .count();
  }

  private boolean isSlow(SyncSession session) {
    return loop.getNowMillis() - session.getStartMillis()
        > 2 * session.getChannel().getStream().getRoundTripMillis() + SLOW_TRANSFER_MILLIS;
  }

  private static boolean hasUnsentData(SyncSession session) {
    return !session.getSender().hasSentAll() || session.getChannel().getStream().hasUnsentData();
  }
}
