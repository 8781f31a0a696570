package app.dunhollow.db.replication.channel;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LostTimerTest {
  @Test
  void laterDeadlineRunsAfterATimerWasLost() {
    VirtualScheduler scheduler = new VirtualScheduler();
    List<Runnable> tasks = new ArrayList<>();
    EventLoop loop =
        new EventLoop(new Environment(scheduler, new Random(1), scheduler), tasks::add);
    loop.runAgainBy(loop.getNowMillis() + 100);
    scheduler.advanceTime(5_000);
    tasks.clear();

    loop.runAgainBy(loop.getNowMillis() + 100);
    scheduler.advanceTime(100);

    assertThat(tasks).hasSize(1);
  }
}
