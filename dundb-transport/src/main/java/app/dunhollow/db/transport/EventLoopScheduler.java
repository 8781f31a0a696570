package app.dunhollow.db.transport;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.transport.socket.EventLoops;
import app.dunhollow.db.transport.socket.RateThreshold;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayList;
import java.util.List;

/** Runs each task and timer on the caller's event loop if it has one, which wakes no thread. */
final class EventLoopScheduler implements Scheduler {
  /** Other threads share one loop up to this backlog, so that a fan-out wakes one thread once. */
  private static final int MAX_PENDING_TASKS = 64;

  /** Above this rate, they leave the first loop to the listening socket that it reads. */
  private static final int MAX_TASKS_PER_SECOND = 2_000;

  private final List<SingleThreadEventLoop> loops = new ArrayList<>();
  private final RateThreshold threshold = new RateThreshold(Clock.SYSTEM, MAX_TASKS_PER_SECOND);
  private volatile int sharedIndex;

  EventLoopScheduler(EventLoopGroup group) {
    group.forEach(loop -> loops.add((SingleThreadEventLoop) loop));
  }

  @Override
  public void execute(Runnable task) {
    EventLoops.submitTask(selectLoop(), task);
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    return EventLoops.scheduleTask(selectLoop(), delayMillis, task);
  }

  @Override
  public void executeInBackground(Runnable task) {
    throw new UnsupportedOperationException("Network threads run no long computation");
  }

  private EventLoop selectLoop() {
    for (EventLoop loop : loops) {
      if (loop.inEventLoop()) {
        return loop;
      }
    }
    int index = sharedIndex;
    if ((index == 0 && threshold.recordEvent())
        || loops.get(index).pendingTasks() > MAX_PENDING_TASKS) {
      index = (index + 1) % loops.size();
      sharedIndex = index;
    }
    return loops.get(index);
  }
}
