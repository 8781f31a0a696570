package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.TestDevices;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupCommitTest {
  @TempDir Path directory;

  private final AtomicInteger storeCommitCount = new AtomicInteger();
  private volatile boolean diskFull;
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private GroupEngine engine;

  @BeforeEach
  void foundGroup() {
    Environment environment = new Environment(scheduler, new Random(1), scheduler);
    Identity identity = Identity.generate(environment.random());
    VirtualTransport transport =
        new VirtualNetwork(scheduler, environment.random()).attach(identity.getId(), List.of());
    Machine machine =
        new Machine(identity, environment, transport.startProcess(identity, environment));
    Founding founding = Founding.create(identity, List.of(), null, environment.random());
    engine =
        new GroupEngine(
            machine,
            founding.getGroupId(),
            directory.resolve("group.db"),
            this::interceptCommits,
            EngineListener.NONE);
    engine.foundGroup(founding, "Home", TestDevices.SCHEMA);
    scheduler.advanceTime(1);
    storeCommitCount.set(0);
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Test
  void overlappingWritersShareOneStoreCommitAndAreAcknowledgedOnlyAfterIt() {
    for (Future<CommitReceipt> receipt : writeOverlapping()) {
      assertThat(receipt).succeedsWithin(TestDevices.TIMEOUT);
    }
    assertThat(storeCommitCount).hasValue(1);
    assertThat(queryTitles()).containsExactly("First", "Second");
  }

  @Test
  void failedStoreCommitFailsEveryWriterOfItsBatchAndWritingResumes() {
    diskFull = true;
    for (Future<CommitReceipt> receipt : writeOverlapping()) {
      assertThat(receipt)
          .failsWithin(TestDevices.TIMEOUT)
          .withThrowableThat()
          .withCauseInstanceOf(StorageException.class);
    }
    diskFull = false;
    assertThat(insertChore("Third", () -> {})).isCompleted();
    assertThat(queryTitles()).containsExactly("Third");
  }

  @Test
  void queuedBatchesShareOneStoreCommitAndFailSeparately() {
    List<CompletableFuture<CommitReceipt>> receipts = queueBatches("Second", null, "Third");
    assertThat(receipts).map(CompletableFuture::isDone).containsExactly(false, false, false, true);
    assertThat(storeCommitCount.getAndSet(0)).isOne();

    scheduler.advanceTime(1);

    assertThat(receipts)
        .allMatch(CompletableFuture::isDone)
        .map(CompletableFuture::isCompletedExceptionally)
        .containsExactly(false, true, false, false);
    assertThat(storeCommitCount).hasValue(1);
    assertThat(queryTitles()).containsExactly("First", "Second", "Third");
  }

  @Test
  void closeFailsAQueuedBatch() {
    List<CompletableFuture<CommitReceipt>> receipts = queueBatches("Second");

    engine.close();

    assertThat(receipts.get(0)).isCompletedExceptionally();
    assertThat(receipts.get(1)).isCompleted();
  }

  /** Submits a batch for each of {@code titles} during a transaction, whose receipt comes last. */
  private List<CompletableFuture<CommitReceipt>> queueBatches(String... titles) {
    List<CompletableFuture<CommitReceipt>> receipts = new ArrayList<>();
    Runnable submitBatches =
        () -> {
          for (String title : titles) {
            receipts.add(
                engine.runBatch(
                    null,
                    List.of(),
                    transaction -> transaction.execute(TestDevices.INSERT_CHORE, title)));
          }
        };
    receipts.add(
        insertChore(
            "First",
            () ->
                CompletableFuture.runAsync(submitBatches, task -> new Thread(task).start())
                    .join()));
    return receipts;
  }

  /** Runs two batches that have both waited for the executor. */
  private List<CompletableFuture<CommitReceipt>> writeOverlapping() {
    List<CompletableFuture<CommitReceipt>> receipts = new ArrayList<>();
    engine.getReplica().getExecutor().acquire();
    for (String title : List.of("First", "Second")) {
      receipts.add(
          engine.runBatch(
              null,
              List.of(),
              transaction -> {
                transaction.execute(TestDevices.INSERT_CHORE, title);
                assertThat(receipts).noneMatch(CompletableFuture::isDone);
                assertThat(queryTitles()).isEmpty();
              }));
    }
    engine.getReplica().getExecutor().release();
    scheduler.advanceTime(1);
    return receipts;
  }

  private CompletableFuture<CommitReceipt> insertChore(String title, Runnable beforeCommit) {
    return engine.runTransaction(
        null,
        transaction -> {
          transaction.execute(TestDevices.INSERT_CHORE, title);
          beforeCommit.run();
        });
  }

  private List<Object> queryTitles() {
    return TestDevices.getFirstColumn(
        engine.getReader().runQuery(SqlStatement.of(TestDevices.SELECT_TITLES)));
  }

  private GroupStore interceptCommits(GroupStore store) {
    return (GroupStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {GroupStore.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("commit")) {
                storeCommitCount.incrementAndGet();
                if (diskFull) {
                  throw StorageException.forFullDisk("Injected by the test", null);
                }
              }
              return method.invoke(store, arguments);
            });
  }
}
