package app.dunhollow.db.server.host;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;

/** The share of the available cores that this process has recently used. Thread-safe. */
final class CpuUtilization implements DoubleSupplier {
  /** Linux counts CPU time in steps of 10 ms. */
  private static final long WINDOW_NANOS = 500_000_000;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private long windowStartNanos = System.nanoTime();
  private long windowStartCpuNanos = system.getProcessCpuTime();
  private double utilization;

  @Override
  public synchronized double getAsDouble() {
    long elapsedNanos = System.nanoTime() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long cpuNanos = system.getProcessCpuTime();
      utilization = (double) (cpuNanos - windowStartCpuNanos) / elapsedNanos / coreCount;
      windowStartNanos += elapsedNanos;
      windowStartCpuNanos = cpuNanos;
    }
    return utilization;
  }
}
