package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.Session;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The joins that a donor has accepted, until each joiner has stored its target. */
final class JoinTransfers {
  /** More than one, so that a joiner on a slow downlink does not leave the uplink idle. */
  private static final int MAX_SENDING_COUNT = 3;

  /** A transfer that takes this much more than two round trips is presumed to wait in a buffer. */
  private static final long SLOW_TRANSFER_MILLIS = 1_500;

  private static final long MAX_BACKLOG_MILLIS = 600;

  /** Packet headers and repair symbols. */
  private static final double OVERHEAD_FACTOR = 1.25;

  private record Transfer(Session session, @Nullable Cancellable snapshotRetention) {}

  private final EventLoop loop;
  private final LongSupplier uplinkBytesPerSecond;
  private final List<Transfer> transfers = new ArrayList<>();

  /** Keeps the snapshot of the latest interrupted transfer, so that its joiner can resume. */
  private Cancellable interruptedRetention = () -> {};

  /** When the uplink, at its estimated rate, will have carried all transfers. */
  private long backlogEndMillis = Long.MIN_VALUE;

  private long latestDurationMillis;

  JoinTransfers(EventLoop loop, LongSupplier uplinkBytesPerSecond) {
    this.uplinkBytesPerSecond = uplinkBytesPerSecond;
    this.loop = loop;
  }

  void addTransfer(Session session, @Nullable StoredSnapshot snapshot, long byteCount) {
    long startMillis =
        transfers.isEmpty() ? loop.getNowMillis() : Math.max(backlogEndMillis, loop.getNowMillis());
    latestDurationMillis =
        (long) (byteCount * OVERHEAD_FACTOR * 1_000) / uplinkBytesPerSecond.getAsLong();
    backlogEndMillis = startMillis + latestDurationMillis;

    transfers.add(new Transfer(session, snapshot == null ? null : snapshot.getObjects().retain()));
  }

  /**
   * Returns whether so many transfers wait for the uplink that another would only delay them.
   * Unsent data alone does not show that, because over UDP it waits for the joiner's first
   * acknowledgement.
   */
  boolean isUplinkBusy() {
    boolean backlogged = backlogEndMillis > loop.getNowMillis() + MAX_BACKLOG_MILLIS;
    return countTransfers(session -> isSlow(session) || (backlogged && hasUnsentData(session)))
        >= MAX_SENDING_COUNT;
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

  void removeEndedTransfers() {
    for (Iterator<Transfer> iterator = transfers.iterator(); iterator.hasNext(); ) {
      Transfer transfer = iterator.next();
      Cancellable retention = transfer.snapshotRetention();
      if (!transfer.session().isServingJoin()) {
        iterator.remove();
        if (retention != null) {
          retention.cancel();
        }
      } else if (transfer.session().getChannel().isClosed()) {
        iterator.remove();
        if (retention != null) {
          interruptedRetention.cancel();
          interruptedRetention = retention;
        }
      }
    }
  }

  private long countTransfers(Predicate<Session> filter) {
    return transfers.stream()
        .map(Transfer::session)
        .filter(session -> !session.getChannel().isSuspected())
        .filter(filter)
        .count();
  }

  private boolean isSlow(Session session) {
    return loop.getNowMillis() - session.getStartMillis()
        > 2 * session.getChannel().getStream().getRoundTripMillis() + SLOW_TRANSFER_MILLIS;
  }

  private static boolean hasUnsentData(Session session) {
    return !session.getSender().hasSentAll() || session.getChannel().getStream().hasUnsentData();
  }
}
