package app.dunhollow.db.rig.bench;

import app.dunhollow.db.rig.cluster.ChildProcess;
import java.util.List;

/** Measures the CPU time that some processes have used since this object was created. */
final class CpuMeter {
  private final List<ChildProcess> processes;
  private final long startMillis;

  CpuMeter(List<ChildProcess> processes) {
    this.processes = processes;
    startMillis = sumCpuMillis(processes);
  }

  double getMillisPer(int operationCount) {
    return (double) (sumCpuMillis(processes) - startMillis) / operationCount;
  }

  private static long sumCpuMillis(List<ChildProcess> processes) {
    return processes.stream().mapToLong(process -> process.getCpuTime().toMillis()).sum();
  }
}
