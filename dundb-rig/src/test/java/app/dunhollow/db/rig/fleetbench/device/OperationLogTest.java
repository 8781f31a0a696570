package app.dunhollow.db.rig.fleetbench.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import org.junit.jupiter.api.Test;

class OperationLogTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final OperationLog log = new OperationLog(0);

  @Test
  void refusedLateAndOpenOperationsAreUnfinished() {
    startJoin().finish(40 * NANOS_PER_MILLI, 100);
    OperationLog.Operation refused = startJoin();
    refused.markRefused();
    refused.markRefused();
    refused.finish(50 * NANOS_PER_MILLI, 100);
    startJoin().finish(1_500 * NANOS_PER_MILLI, 100);
    startJoin();

    NavigableMap<Integer, Histogram> bySecond = log.getHistograms().get(OperationKind.JOIN);
    Histogram first = bySecond.get(0);
    assertThat(first.countUnfinished()).isEqualTo(3);
    assertThat(first.refusedCount).isEqualTo(1);
    assertThat(first.withinBudgetCount).isEqualTo(1);
    assertThat(first.servedCount).isEqualTo(2);
    assertThat(bySecond.get(1).servedCount).isEqualTo(1);
    assertThat(first.computePercentileMillis(25)).isBetween(40.0, 41.2);
    assertThat(first.computePercentileMillis(26)).isInfinite();
  }

  private OperationLog.Operation startJoin() {
    return log.startOperation(OperationKind.JOIN, 0, 1_000);
  }
}
