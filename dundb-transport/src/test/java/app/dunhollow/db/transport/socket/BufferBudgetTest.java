package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BufferBudgetTest {
  @Test
  void evictsTheAccountWithoutProgressEvenIfItIsSmallerAndNewer() {
    BufferBudget budget = new BufferBudget(100);
    List<String> evicted = new ArrayList<>();
    BufferBudget.Account active = budget.openAccount(() -> evicted.add("active"));
    BufferBudget.Account stalled = budget.openAccount(() -> evicted.add("stalled"));
    active.addBytes(70);
    stalled.addBytes(30);
    active.releaseBytes(10);

    active.addBytes(20);
    stalled.releaseBytes(30);

    assertThat(evicted).containsExactly("stalled");
    assertThat(budget.getTotalBytes()).isEqualTo(80);
  }
}
