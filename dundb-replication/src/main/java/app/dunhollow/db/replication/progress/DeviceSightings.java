package app.dunhollow.db.replication.progress;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ConfirmedClock;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The day on which each outdated device was last known to be in use. A sighting is dated by the
 * later of two clocks and ages by the earlier, so one wrong clock cannot make a device look absent.
 */
public final class DeviceSightings {
  private final ReplicaState state;
  private final PeerCursors cursors;

  public DeviceSightings(ReplicaState state, PeerCursors cursors) {
    this.state = state;
    this.cursors = cursors;
  }

  /** Records that {@code device} was in use {@code ageDays} ago, unless a later day is known. */
  public void recordSighting(MachineId device, long ageDays) {
    CursorRecord cursor = cursors.getCursor(device);
    CursorRecord seen = addSighting(cursor, state.getMachine().confirmedClock(), ageDays);
    if (!seen.equals(cursor)) {
      cursors.updateCursor(device, seen);
    }
  }

  /** Returns the day that {@link #recordSighting} counts from, or 0 if it records nothing. */
  public long getPresentDay() {
    ConfirmedClock.Interval now = state.getMachine().confirmedClock().readInterval();
    return now == null ? 0 : toDay(now.latestMillis());
  }

  /** Returns a device's {@code cursor} after {@link #recordSighting}. */
  public static CursorRecord addSighting(CursorRecord cursor, ConfirmedClock clock, long ageDays) {
    ConfirmedClock.Interval now = clock.readInterval();
    return now != null && toDay(now.latestMillis()) - ageDays > cursor.getSeenDay()
        ? cursor.toBuilder().setSeenDay(toDay(now.latestMillis()) - ageDays).build()
        : cursor;
  }

  /** Starts to count the absence of {@code device}; a new entry of that device is a sighting. */
  public void reviewDevice(MachineId device) {
    ConfirmedClock.Interval now = state.getMachine().confirmedClock().readInterval();
    if (now == null) {
      return;
    }
    long today = toDay(now.latestMillis());
    long position =
        Math.max(
            state.getAncestry().getLastPosition(new ChainId(device, false)),
            state.getAncestry().getLastPosition(new ChainId(device, true)));
    CursorRecord cursor = cursors.getCursor(device);
    CursorRecord.Builder reviewed = cursor.toBuilder().setSeenPosition(position);
    if (cursor.getNoticedDay() == 0) {
      reviewed.setNoticedDay(today);
    } else if (position != cursor.getSeenPosition()) {
      reviewed.setSeenDay(today);
    }
    // A clock that was ahead must not keep the device present for as long.
    reviewed
        .setNoticedDay(Math.min(reviewed.getNoticedDay(), today))
        .setSeenDay(Math.min(reviewed.getSeenDay(), today));
    if (!reviewed.build().equals(cursor)) {
      cursors.updateCursor(device, reviewed.build());
    }
  }

  /** Returns the days since the latest sighting or, without one, since the first review. */
  public long countUnseenDays(MachineId device) {
    CursorRecord cursor = cursors.getCursor(device);
    return cursor.getNoticedDay() == 0
        ? 0
        : countDaysSince(Math.max(cursor.getNoticedDay(), cursor.getSeenDay()));
  }

  /** Returns the days since the latest sighting, or null if there is none. */
  public @Nullable Long findSightingAgeDays(MachineId device) {
    long seenDay = cursors.getCursor(device).getSeenDay();
    return seenDay == 0 ? null : countDaysSince(seenDay);
  }

  private long countDaysSince(long day) {
    ConfirmedClock.Interval now = state.getMachine().confirmedClock().readInterval();
    long nowMillis =
        now == null
            ? state.getMachine().environment().clock().getWallMillis()
            : now.earliestMillis();
    return Math.max(0, toDay(nowMillis) - day);
  }

  private static long toDay(long wallMillis) {
    return TimeUnit.MILLISECONDS.toDays(wallMillis);
  }
}
