package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An Error can interrupt a transaction, and its cleanup, at any statement. */
class ErrorRecoveryTest extends VirtualGroupFixture {
  private int callsUntilError = Integer.MAX_VALUE;

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "4, false", "4, true"})
  void peerGetsEveryRowOfTheAuthor(int errorCount, boolean catchesError) throws Exception {
    StatementFaults.installHook(
        writer.database,
        () -> {
          callsUntilError--;
          if (callsUntilError < 0 && callsUntilError >= -errorCount) {
            throw new InjectedError();
          }
        });
    for (int index = 0; index < 40; index++) {
      String id = "row-" + index;
      int callCount = index;
      List<CompletableFuture<CommitReceipt>> receipts = new ArrayList<>();
      Throwable escaped =
          catchThrowable(
              () ->
                  receipts.addAll(
                      writer.runQueuedBatches(
                          List.of(
                              transaction -> insertItem(transaction, "before-" + id, false),
                              transaction -> {
                                callsUntilError = Math.min(callsUntilError, callCount);
                                insertItem(transaction, id, catchesError);
                              }))));
      assertThat(escaped == null || escaped instanceof InjectedError).as("%s", escaped).isTrue();
      callsUntilError = Integer.MAX_VALUE;
      writer.execute("INSERT INTO items (id) VALUES ('after-" + id + "')");

      assertAllDevicesHave(writer.queryColumn(SELECT_ITEMS).toArray());
      if (escaped == null) {
        assertThat(receipts.get(0)).isCompleted();
        assertThat(founder.queryColumn("SELECT id FROM items")).contains("before-" + id);
      }
    }

    assertThat(founder.queryColumn("SELECT id FROM items"))
        .contains("row-39")
        .doesNotContain("row-0");
  }

  private static void insertItem(EngineTransaction transaction, String id, boolean catchesError) {
    try {
      transaction.execute("INSERT INTO items (id) VALUES (?)", id);
    } catch (InjectedError e) {
      if (!catchesError) {
        throw e;
      }
    }
  }

  /** JUnit treats an OutOfMemoryError as fatal. */
  private static final class InjectedError extends VirtualMachineError {
    private static final long serialVersionUID = 1;
  }
}
