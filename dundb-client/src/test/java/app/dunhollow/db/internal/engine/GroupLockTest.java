package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.core.runtime.ThreadPoolScheduler;
import app.dunhollow.db.error.BusyException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GroupLockTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void timedOutWriteNeverRunsAndLeavesTheLockUsable() {
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(1)) {
      SerialExecutor executor = new SerialExecutor(scheduler);
      GroupLock lock = new GroupLock(null, executor, 20, () -> {});
      AtomicInteger writeCount = new AtomicInteger();
      Function<Boolean, CompletableFuture<Integer>> write =
          isTask -> CompletableFuture.completedFuture(writeCount.incrementAndGet());
      executor.acquire();
      assertThatThrownBy(lock::acquireForWrite).isInstanceOf(BusyException.class);
      assertThatThrownBy(lock.callWithoutHandover(write)::join)
          .hasCauseInstanceOf(BusyException.class);
      executor.release();
      assertThat(CompletableFuture.supplyAsync(writeCount::get, executor).join()).isZero();
    }
  }
}
