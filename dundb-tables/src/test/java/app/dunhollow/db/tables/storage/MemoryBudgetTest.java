package app.dunhollow.db.tables.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.BusyException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final int MEGABYTE = 1_000_000;

  @Test
  void oneReservationMayExceedTheCapacityAndTheNextIsRefusedAsRetryable() {
    MemoryBudget budget = new MemoryBudget("results", 10 * MEGABYTE, Duration.ofMillis(1));
    budget.createReservation().addBytes(10 * MEGABYTE);
    MemoryBudget.Reservation oversized = budget.createReservation();
    oversized.addBytes(50 * MEGABYTE);
    MemoryBudget.Reservation waiting = budget.createReservation();
    waiting.addBytes(1_000);

    assertThatThrownBy(() -> waiting.addBytes(MEGABYTE))
        .isInstanceOfSatisfying(
            BusyException.class, failure -> assertThat(failure.isRetryable()).isTrue());

    oversized.close();
    waiting.addBytes(MEGABYTE);
    assertThat(waiting.getUsedBytes()).isEqualTo(MEGABYTE + 1_000);
  }

  @Test
  void queueThatAdvancesServesWaitersInOrderBeyondTheTimeout() throws Exception {
    MemoryBudget budget = new MemoryBudget("results", MEGABYTE, Duration.ofSeconds(3));
    MemoryBudget.Reservation first = budget.createReservation();
    first.addBytes(2 * MEGABYTE);
    List<Integer> servedIndexes = new CopyOnWriteArrayList<>();
    List<FutureTask<Boolean>> waiters = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      int waiterIndex = index;
      FutureTask<Boolean> waiter =
          new FutureTask<>(
              () -> {
                try (MemoryBudget.Reservation reservation = budget.createReservation()) {
                  reservation.addBytes(2 * MEGABYTE);
                  Thread.sleep(500);
                  return servedIndexes.add(waiterIndex);
                }
              });
      waiters.add(waiter);
      Thread thread = new Thread(waiter);
      thread.start();
      while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
    }

    first.close();
    first.addBytes(2 * MEGABYTE);

    for (FutureTask<Boolean> waiter : waiters) {
      waiter.get();
    }
    assertThat(servedIndexes).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
  }
}
