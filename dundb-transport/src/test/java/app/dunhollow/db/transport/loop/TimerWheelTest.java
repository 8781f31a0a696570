package app.dunhollow.db.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TimerWheelTest {
  @Property(seed = "1", tries = 100)
  void expiresExactlyTheDueTimers(@ForAll long seed) {
    Random random = new Random(seed);
    long nowMillis = random.nextInt();
    TimerWheel<Integer> wheel = new TimerWheel<>(nowMillis);
    Map<Integer, Long> deadlines = new HashMap<>();
    Map<Integer, Integer> indexes = new HashMap<>();
    for (int step = 0; step < 1_000; step++) {
      int timer = random.nextInt(50);
      long deadline = nowMillis + drawMillis(random);
      if (!indexes.containsKey(timer)) {
        indexes.put(timer, wheel.addTimer(timer, deadline));
        deadlines.put(timer, deadline);
      } else if (random.nextBoolean()) {
        wheel.moveTimer(indexes.get(timer), deadline);
        deadlines.put(timer, deadline);
      } else {
        assertThat(wheel.removeTimer(indexes.remove(timer))).isEqualTo(timer);
        deadlines.remove(timer);
      }
      if (random.nextInt(8) == 0) {
        nowMillis += drawMillis(random);
        for (Integer due = wheel.pollExpired(nowMillis);
            due != null;
            due = wheel.pollExpired(nowMillis)) {
          wheel.removeTimer(indexes.remove(due));
          assertThat(deadlines.remove(due)).isLessThanOrEqualTo(nowMillis);
        }
        long firstMillis = deadlines.values().stream().reduce(Long.MAX_VALUE, Math::min);
        assertThat(wheel.findNextMillis()).isBetween(nowMillis + 1, firstMillis);
      }
    }
  }

  /** Up to four revolutions. */
  private static long drawMillis(Random random) {
    return random.nextInt(1 << random.nextInt(18));
  }
}
