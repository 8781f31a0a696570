package app.dunhollow.db.transport;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.transport.packet.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Runs each task on the caller's event loop if it has one, which wakes no thread. */
final class EventLoopScheduler implements Scheduler {
  private final List<EventLoop> loops = new ArrayList<>();
  private final Scheduler scheduler;

  /** {@code scheduler} runs the timers and the background tasks. */
  EventLoopScheduler(EventLoopGroup group, Scheduler scheduler) {
    group.forEach(loop -> loops.add((EventLoop) loop));
    this.scheduler = scheduler;
  }

  @Override
  public void execute(Runnable task) {
    EventLoops.submitTask(selectLoop(), task);
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    return scheduler.schedule(delayMillis, task);
  }

  @Override
  public void executeInBackground(Runnable task) {
    scheduler.executeInBackground(task);
  }

  private EventLoop selectLoop() {
    for (EventLoop loop : loops) {
      if (loop.inEventLoop()) {
        return loop;
      }
    }
    // EventLoopGroup.next would count the task as a socket; see EventLoopChooser.
    return loops.get(ThreadLocalRandom.current().nextInt(loops.size()));
  }
}
