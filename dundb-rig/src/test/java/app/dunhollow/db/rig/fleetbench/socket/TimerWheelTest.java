package app.dunhollow.db.rig.fleetbench.socket;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
  private final TimerWheel wheel = new TimerWheel(0);
  private final List<String> events = new ArrayList<>();

  @Test
  void timersRunInOrderAndNotBeforeTheirDeadline() {
    wheel.addTimer(5 + (1 << 15), () -> events.add("next round"));
    wheel.addTimer(5, () -> events.add("first"));
    wheel.addTimer(5, () -> events.add("second"));
    wheel.addTimer(-1, () -> events.add("overdue"));

    wheel.expireTimers(4, Runnable::run);
    assertThat(events).containsExactly("overdue");
    wheel.expireTimers(1 << 15, Runnable::run);
    assertThat(events).containsExactly("overdue", "first", "second");
    wheel.expireTimers(5 + (1 << 15), Runnable::run);
    assertThat(events).endsWith("next round");
  }

  @Test
  void taskMayCancelTheNextTimerOfItsSlot() {
    List<Cancellable> timers = new ArrayList<>();
    timers.add(wheel.addTimer(1, () -> timers.get(1).cancel()));
    timers.add(wheel.addTimer(1, () -> events.add("cancelled")));
    timers.add(wheel.addTimer(1, () -> events.add("last")));

    wheel.expireTimers(1, Runnable::run);

    assertThat(events).containsExactly("last");
  }
}
