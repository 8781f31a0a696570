package app.dunhollow.db.core.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The FIFO queue of a thread pool, which wakes the thread that became idle last. The JDK's queues
 * wake the one that has been idle longest, so under a light load every task starts with cold caches
 * and no thread reaches its idle timeout. See journal/classroom-cpu.md.
 */
final class TaskQueue extends LinkedBlockingQueue<Runnable> {
  private static final long serialVersionUID = 1;

  private final transient Deque<Thread> idleThreads = new ArrayDeque<>();

  @Override
  public boolean offer(Runnable task) {
    boolean added = super.offer(task);
    Thread idleThread;
    synchronized (idleThreads) {
      idleThread = idleThreads.poll();
    }
    LockSupport.unpark(idleThread);
    return added;
  }

  @Override
  public @Nullable Runnable poll(long timeout, TimeUnit unit) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + unit.toNanos(timeout);
    Runnable task = poll();
    while (task == null && deadlineNanos - System.nanoTime() > 0) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      awaitOffer(deadlineNanos);
      task = poll();
    }
    return task;
  }

  private void awaitOffer(long deadlineNanos) {
    synchronized (idleThreads) {
      idleThreads.push(Thread.currentThread());
    }
    // A task that is added after this check finds the thread in idleThreads.
    if (isEmpty()) {
      LockSupport.parkNanos(this, deadlineNanos - System.nanoTime());
    }
    synchronized (idleThreads) {
      idleThreads.remove(Thread.currentThread());
    }
  }
}
