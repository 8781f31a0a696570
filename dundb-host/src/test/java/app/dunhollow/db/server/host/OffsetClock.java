package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.Clock;

/** A clock whose wall time differs from that of another by {@link #offsetMillis}. */
final class OffsetClock implements Clock {
  long offsetMillis;
  private final Clock base;

  OffsetClock(Clock base) {
    this.base = base;
  }

  @Override
  public long getWallMillis() {
    return base.getWallMillis() + offsetMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return base.getMonotonicMillis();
  }
}
