package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects from the clock that the process has not run for a while. Every check counts as running,
 * so a timer that is late under load is no pause. Thread-safe.
 */
final class PauseDetector {
  private static final Logger LOG = LoggerFactory.getLogger(PauseDetector.class);

  /** A shorter pause has the effect of a slow link, whose delay can be 900 ms. */
  private static final long MIN_PAUSE_MILLIS = 1_000;

  private static final long CHECK_INTERVAL_MILLIS = 200;

  /** Checks that follow each other faster than this take no lock. */
  private static final long RESOLUTION_MILLIS = 20;

  private record Reading(long monotonicMillis, long wallMillis) {
    Reading(Clock clock) {
      this(clock.getMonotonicMillis(), clock.getWallMillis());
    }

    /** The monotonic clock stops while the machine is suspended, but the wall clock does not. */
    long measureAgeMillis(Clock clock) {
      return Math.max(
          clock.getMonotonicMillis() - monotonicMillis, clock.getWallMillis() - wallMillis);
    }
  }

  private final Environment environment;
  private final Runnable onPause;
  private volatile Reading lastReading;

  PauseDetector(Environment environment, Runnable onPause) {
    this.environment = environment;
    this.onPause = onPause;
    lastReading = new Reading(environment.clock());
  }

  void checkPeriodically() {
    environment.scheduler().schedule(CHECK_INTERVAL_MILLIS, this::checkPeriodically);
    checkClock();
  }

  /** After a pause, returns on no thread before {@code onPause} has run. */
  void checkClock() {
    Clock clock = environment.clock();
    if (lastReading.measureAgeMillis(clock) < RESOLUTION_MILLIS) {
      return;
    }
    synchronized (this) {
      Reading reading = new Reading(clock);
      long gapMillis = lastReading.measureAgeMillis(clock);
      if (gapMillis >= MIN_PAUSE_MILLIS) {
        LOG.warn("Catching up after a pause or a clock jump: gapMillis={}", gapMillis);
        onPause.run();
      }
      lastReading = reading;
    }
  }
}
