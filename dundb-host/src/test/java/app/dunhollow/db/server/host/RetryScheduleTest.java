package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryScheduleTest {
  private final RetrySchedule schedule = new RetrySchedule();

  @Test
  void retriesArriveAtTheRateUntilTheLimitAndThenInItsSecondHalf() {
    int[] withinRate = reserveDelays(0, 1_000, 4_000);

    assertThat(Arrays.stream(withinRate).min().orElseThrow())
        .isGreaterThanOrEqualTo(RetrySchedule.MIN_DELAY_MILLIS);
    for (int second = 1; second < 4; second++) {
      assertThat(countWithin(withinRate, second * 1_000, second * 1_000 + 1_000)).isEqualTo(1_000);
    }
    int[] excess = reserveDelays(0, 1_000, 25_600);
    assertThat(countWithin(excess, 2_500, 5_000)).isEqualTo(excess.length);
    assertThat(countWithin(excess, 2_500, 3_000)).isEqualTo(5_000);
  }

  @Test
  void higherRateFillsTheEarlySlotsAndPastSlotsAreFree() {
    reserveDelays(0, 1_000, 4_000);

    assertThat(countWithin(reserveDelays(100, 11_000, 5_000), 300, 1_000)).isEqualTo(5_000);
    assertThat(countWithin(reserveDelays(30_100, 1_000, 100), 300, 500)).isEqualTo(100);
  }

  private int[] reserveDelays(long nowMillis, int retriesPerSecond, int count) {
    return IntStream.range(0, count)
        .map(index -> schedule.reserveDelayMillis(nowMillis, retriesPerSecond, 5_000))
        .toArray();
  }

  private static long countWithin(int[] delays, int startMillis, int endMillis) {
    return Arrays.stream(delays)
        .filter(millis -> millis >= startMillis && millis < endMillis)
        .count();
  }
}
