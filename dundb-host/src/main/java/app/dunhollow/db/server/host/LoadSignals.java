package app.dunhollow.db.server.host;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * What an {@link AdmissionController} and a {@link GroupCommitter} measure. The suppliers are
 * thread-safe, and do not block.
 *
 * @param queueDelayMillis how long the oldest task or packet has waited for a thread
 * @param unsentBytes the messages that wait for the network
 * @param coreCount scales the rates that hold whatever the load
 * @param cpuUtilization the recent share of the cores that this process has used
 */
public record LoadSignals(
    LongSupplier queueDelayMillis,
    LongSupplier unsentBytes,
    int coreCount,
    DoubleSupplier cpuUtilization) {
  /** For virtual time, in which a host counts as busy. */
  public LoadSignals(LongSupplier queueDelayMillis, LongSupplier unsentBytes, int coreCount) {
    this(queueDelayMillis, unsentBytes, coreCount, () -> 1);
  }
}
