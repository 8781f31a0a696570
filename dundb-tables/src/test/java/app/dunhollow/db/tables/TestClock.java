package app.dunhollow.db.tables;

import app.dunhollow.db.core.runtime.Clock;

/** A wall clock that a test sets, and a monotonic clock that advances at each reading. */
final class TestClock implements Clock {
  long wallMillis = 1_700_000_000_000L;
  long millisPerReading;
  private long monotonicMillis;

  @Override
  public long getWallMillis() {
    return wallMillis;
  }

  @Override
  public long getMonotonicMillis() {
    monotonicMillis += millisPerReading;
    return monotonicMillis;
  }
}
