package app.dunhollow.db.rig.bench;

import app.dunhollow.db.rig.cluster.ChildProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Measures the CPU time that some processes have used since this object was created. */
final class CpuMeter {
  private final Map<ChildProcess, Duration> startTimes = new HashMap<>();

  CpuMeter(List<ChildProcess> processes) {
    processes.forEach(process -> startTimes.put(process, process.getCpuTime()));
  }

  /** Returns the sum over the processes. */
  double getMillisPer(int operationCount) {
    return (double) listUsedMillis().sum() / operationCount;
  }

  /** Returns the time of the busiest process. */
  double getGreatestMillisPer(int operationCount) {
    return (double) listUsedMillis().max().orElse(0) / operationCount;
  }

  private LongStream listUsedMillis() {
    return startTimes.entrySet().stream()
        .mapToLong(start -> start.getKey().getCpuTime().minus(start.getValue()).toMillis());
  }
}
