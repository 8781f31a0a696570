package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.proto.SyncMessage;

/** Decides which messages of one stream carry this side's wall time. Thread-safe. */
public final class ClockReport {
  private static final long MIN_CLOCK_JUMP_MILLIS = 60_000;

  /** The wall time minus the monotonic time at the latest report. */
  private volatile long reportedOffsetMillis = Long.MIN_VALUE / 2;

  /** Returns whether there was no report, or {@code clock} has jumped since the latest one. */
  public boolean isDue(Clock clock) {
    return Math.abs(clock.getWallMillis() - clock.getMonotonicMillis() - reportedOffsetMillis)
        >= MIN_CLOCK_JUMP_MILLIS;
  }

  public SyncMessage.Builder addWallTime(SyncMessage.Builder message, Clock clock) {
    long wallMillis = clock.getWallMillis();
    reportedOffsetMillis = wallMillis - clock.getMonotonicMillis();
    return message.setWallMillis(wallMillis);
  }
}
