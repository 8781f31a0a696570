package app.dunhollow.db.rig.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DistributionTest {
  @Test
  void usesNearestRanks() {
    List<Integer> values = IntStream.rangeClosed(1, 300).map(value -> 301 - value).boxed().toList();
    assertThat(Distribution.of(values, value -> value))
        .isEqualTo(new Distribution(300, 1, 150, 297, 300));
  }

  @Test
  void infiniteSampleReachesTheTail() {
    Distribution distribution =
        Distribution.of(List.of(1.0, Double.POSITIVE_INFINITY, 2.0), value -> value);
    assertThat(distribution.p50()).isEqualTo(2);
    assertThat(distribution.p99()).isInfinite();
  }
}
