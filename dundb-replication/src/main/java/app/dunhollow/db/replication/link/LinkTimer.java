package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.Scheduler;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one periodic timer of a machine's connections. It runs only while there are peers.
 *
 * <p>Timeouts are measured in <em>tick time</em>, which advances by one period per tick. It stops
 * while the process is paused or starved of CPU, so a local stall never counts as a peer's silence.
 */
final class LinkTimer {
  static final long TICK_MILLIS = 250;
  private static final long BACKGROUND_TICK_MILLIS = 2_500;

  /** How long a network change suspends background mode, so that dead connections are found. */
  private static final long PROBE_MILLIS = 10_000;

  private final Scheduler scheduler;
  private final Runnable tickHandler;
  private final IntSupplier peerCount;
  private final TickPhase phase;
  private volatile long tickTimeMillis;
  private volatile long probeEndMillis;
  private volatile long fastTicksEndMillis;
  private volatile boolean foreground = true;
  private volatile boolean followingPeers;
  private @Nullable Cancellable scheduledTick;
  private long generation;

  LinkTimer(Environment environment, Runnable tickHandler, IntSupplier peerCount) {
    scheduler = environment.scheduler();
    this.tickHandler = tickHandler;
    this.peerCount = peerCount;
    phase = new TickPhase(environment.clock(), peerCount);
  }

  TickPhase getPhase() {
    return phase;
  }

  long getTickTimeMillis() {
    return tickTimeMillis;
  }

  boolean isBackground() {
    return !foreground && tickTimeMillis >= probeEndMillis;
  }

  boolean isFollowingPeers() {
    return followingPeers;
  }

  void followPeers() {
    followingPeers = true;
  }

  /**
   * Keeps the foreground tick period for {@code durationMillis}, without leaving background mode.
   */
  void requestFastTicks(long durationMillis) {
    if (foreground) {
      return;
    }
    synchronized (this) {
      boolean wasSlow = isTickingSlowly();
      fastTicksEndMillis = tickTimeMillis + durationMillis;
      if (wasSlow) {
        restart();
      }
    }
  }

  synchronized void setForeground(boolean foreground) {
    this.foreground = foreground;
    restart();
  }

  synchronized void suspendBackgroundMode() {
    probeEndMillis = tickTimeMillis + PROBE_MILLIS;
    restart();
  }

  synchronized void startIfNeeded() {
    if (scheduledTick == null && peerCount.getAsInt() > 0) {
      long periodMillis = isTickingSlowly() ? BACKGROUND_TICK_MILLIS : TICK_MILLIS;
      long tickGeneration = generation;
      scheduledTick =
          scheduler.schedule(
              phase.startPeriod(periodMillis), () -> runTick(tickGeneration, periodMillis));
    }
  }

  synchronized void stop() {
    generation++;
    if (scheduledTick != null) {
      scheduledTick.cancel();
      scheduledTick = null;
    }
  }

  private boolean isTickingSlowly() {
    return isBackground() && tickTimeMillis >= fastTicksEndMillis;
  }

  private void restart() {
    stop();
    startIfNeeded();
  }

  private void runTick(long tickGeneration, long periodMillis) {
    synchronized (this) {
      if (tickGeneration != generation) {
        return;
      }
      tickTimeMillis += periodMillis;
      scheduledTick = null;
    }
    try {
      tickHandler.run();
    } finally {
      startIfNeeded();
    }
  }
}
