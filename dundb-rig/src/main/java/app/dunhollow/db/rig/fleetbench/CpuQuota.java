package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.Tasks;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.time.Duration;

/**
 * Limits a child process's CPU time as a control group would, but without privileges: it stops the
 * process for the rest of each period whose quota is spent.
 */
final class CpuQuota {
  private static final long PERIOD_NANOS = 100_000_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  static {
    Native.register(CpuQuota.class, Platform.C_LIBRARY_NAME);
  }

  private CpuQuota() {}

  /** Returns at {@code endNanos}, with the process running. */
  static void limitProcess(ChildProcess process, double cores, long endNanos) {
    long quotaNanos = (long) (cores * PERIOD_NANOS);
    long allowedNanos = process.getCpuTime().toNanos();
    for (long periodEnd = System.nanoTime(); periodEnd < endNanos; ) {
      periodEnd += PERIOD_NANOS;
      // An excess is carried over, and an unused quota is not.
      allowedNanos = Math.min(allowedNanos, process.getCpuTime().toNanos()) + quotaNanos;
      while (System.nanoTime() < periodEnd) {
        boolean spent = process.getCpuTime().toNanos() >= allowedNanos;
        sendSignal(process, spent ? SIGSTOP : SIGCONT);
        Tasks.sleepUntil(spent ? periodEnd : System.nanoTime() + POLL_INTERVAL.toNanos());
      }
    }
    sendSignal(process, SIGCONT);
  }

  private static void sendSignal(ChildProcess process, int signal) {
    // Another event may have killed it.
    if (process.isAlive()) {
      kill((int) process.getPid(), signal);
    }
  }

  private static native int kill(int pid, int signal);
}
