package app.dunhollow.db.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ChunkQueueTest {
  @Test
  @Timeout(60)
  void buildWaitsForABusyExecutorUntilTheClose() throws InterruptedException {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    ChunkQueue queue = new ChunkQueue(tasks::add, true);
    Thread build =
        new Thread(
            () -> {
              for (int index = 0; index < 10; index++) {
                queue.submitChunk((int) ChunkQueue.MAX_QUEUED_BYTES / 2, () -> {});
              }
            });

    build.start();
    while (build.isAlive() && (tasks.size() < 2 || build.getState() != Thread.State.WAITING)) {
      build.join(1);
    }

    assertThat(tasks).hasSize(2);
    tasks.take().run();
    tasks.take();
    assertThat(tasks.take()).as("third chunk").isNotNull();
    queue.close();
    build.join();
    assertThat(tasks).hasSize(7);
  }
}
