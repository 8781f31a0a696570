package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.TestDevices;
import app.dunhollow.db.tables.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The outcome of a write depends neither on other callers nor on the progress of a merge. */
class CallerIsolationTest extends VirtualGroupFixture {
  @Test
  void failedBatchKeepsAnEarlierWriteToALocalTable() {
    writer.execute("CREATE LOCAL TABLE drafts (id INTEGER PRIMARY KEY)");
    writer.execute("INSERT INTO drafts VALUES (1)");

    List<CompletableFuture<CommitReceipt>> receipts =
        writer.runQueuedBatches(
            List.of(
                transaction -> transaction.execute("INSERT INTO drafts VALUES (2)"),
                transaction -> transaction.execute("INSERT INTO drafts VALUES (1)")));

    assertThat(receipts.get(0)).isCompleted();
    assertThat(receipts.get(1)).isCompletedExceptionally();
    assertThat(writer.queryColumn("SELECT id FROM drafts")).containsExactly(1L, 2L);
  }

  @Test
  void timeoutOfABatchDoesNotFailAnEarlierOne() {
    List<CompletableFuture<CommitReceipt>> receipts =
        writer.runQueuedBatches(
            List.of(
                transaction -> transaction.execute("UPDATE items SET amount = amount || '0'"),
                this::exceedStatementTimeout));

    assertThat(receipts.get(0)).isCompleted();
    assertThatThrownBy(receipts.get(1)::join).hasMessageContaining("ran too long");
    assertAllDevicesHave("rent=amount-100");
  }

  @Test
  void transactionDirectlyAfterAMergeSeesItsDrop() {
    List<List<Object>> observedIds = new ArrayList<>();
    writer.afterMerge =
        () -> {
          writer.afterMerge = () -> {};
          var unused =
              writer.engine.runBatch(
                  null,
                  List.of(),
                  transaction -> {
                    observedIds.add(
                        TestDevices.getFirstColumn(transaction.execute("SELECT id FROM items")));
                    transaction.execute("INSERT INTO items (id, amount) VALUES ('food', '2')");
                  });
        };

    assertThat(
            founder.engine.runTransaction(
                null,
                transaction -> {
                  transaction.execute("DROP TABLE items");
                  transaction.execute("CREATE TABLE items (id TEXT PRIMARY KEY, amount TEXT)");
                  transaction.execute("INSERT INTO items VALUES ('lease', '1')");
                }))
        .isCompleted();
    scheduler.advanceTime(30_000);

    assertThat(observedIds).containsExactly(List.of("lease"));
    assertAllDevicesHave("food=2", "lease=1");
  }

  private void exceedStatementTimeout(EngineTransaction transaction) {
    clockStepMillis = Limits.MAX_STATEMENT_MILLIS;
    try {
      transaction.execute(
          "WITH numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 100000) INSERT INTO items (id) SELECT max(n) FROM numbers");
    } finally {
      clockStepMillis = 0;
    }
  }
}
