package app.dunhollow.db.tables.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.BusyException;
import java.time.Duration;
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
}
