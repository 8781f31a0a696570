package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Group;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.TestDevices;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.tables.storage.MemoryBudget;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

/** JDBC connections that several threads use, in turn or at once. */
class JdbcConcurrencyTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);
  private Group group;

  @BeforeEach
  void foundGroup() {
    group = devices.foundGroup();
  }

  @Test
  void commitReturnsWhileTheNextTransactionIsOpen() throws Exception {
    try (Connection first = beginTransaction();
        Connection second = beginTransaction()) {
      insertChore(first, "First");
      Future<?> secondInsert = startAndAwaitBlocking(() -> insertChore(second, "Second"));

      assertThat(startAndAwaitBlocking(first::commit)).succeedsWithin(TestDevices.TIMEOUT);

      assertThat(secondInsert).succeedsWithin(TestDevices.TIMEOUT);
      assertThat(queryTitles()).containsExactly("First");
    }
  }

  @Test
  void threadThatBeganATransactionCanWaitForItsEnd() throws Exception {
    try (Connection connection = beginTransaction()) {
      CountDownLatch inserted = new CountDownLatch(1);
      Future<?> writes =
          startAndAwaitBlocking(
              inserted,
              () -> {
                insertChore(connection, "First");
                inserted.countDown();
                group.execute(TestDevices.INSERT_CHORE, "Second");
              });

      connection.commit();

      assertThat(writes).succeedsWithin(TestDevices.TIMEOUT);
      assertThat(queryTitles()).containsExactly("First", "Second");
    }
  }

  @Test
  void threadThatContinuesATransactionCanReadTheMembership() throws Exception {
    try (Connection connection = beginTransaction()) {
      insertChore(connection, "First");

      Future<?> continuation =
          startAndAwaitBlocking(
              () -> {
                insertChore(connection, "Second");
                assertThat(group.getInvitations()).isEmpty();
              });

      assertThat(continuation).succeedsWithin(TestDevices.TIMEOUT);
    }
  }

  @Test
  void readOfTheReplicaExcludesACommitOnAnotherThread() throws Exception {
    GroupLock lock = getEngine().getLock();
    try (Connection connection = beginTransaction()) {
      insertChore(connection, "First");

      Future<?> commit =
          lock.readExclusively(
              () -> {
                Future<?> started = startAndAwaitBlocking(connection::commit);
                assertThat(started).isNotDone();
                assertThat(queryTitles()).isEmpty();
                return started;
              });

      assertThat(commit).succeedsWithin(TestDevices.TIMEOUT);
    }
  }

  @Test
  void closeOfABusyConnectionDoesNotShareItsSnapshot() throws Exception {
    ReadTransaction reads = getEngine().getReader().beginReadTransaction();
    Future<?> query;
    Future<?> close;
    try (MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation();
        MemoryBudget.Reservation excess = MemoryBudget.RESULTS.createReservation()) {
      // The query then waits for memory while its statement is running.
      memory.addBytes(Runtime.getRuntime().maxMemory() / 8);
      excess.addBytes(1_000_000);
      query =
          startAndAwaitBlocking(
              () ->
                  reads.runQuery(
                      SqlStatement.of(
                          "WITH numbers(n) AS (SELECT count(*) FROM chores UNION ALL SELECT n + 1 FROM numbers LIMIT 20000) SELECT n FROM numbers")));
      assertThat(query).isNotDone();
      close = startAndAwaitBlocking(reads::close);

      group.execute(TestDevices.INSERT_CHORE, "First");

      assertThat(queryTitles()).containsExactly("First");
    }
    assertThat(query).succeedsWithin(TestDevices.TIMEOUT);
    assertThat(close).succeedsWithin(TestDevices.TIMEOUT);
    assertThatThrownBy(() -> reads.runQuery(SqlStatement.of("SELECT 1")))
        .hasMessageContaining("has ended");
  }

  @Test
  void closeOfAConnectionThatWaitsForTheWriteLockReleasesIt() throws Exception {
    try (Connection first = beginTransaction()) {
      Connection second = beginTransaction();
      insertChore(first, "First");
      Future<?> insert = startAndAwaitBlocking(() -> insertChore(second, "Second"));

      second.close();
      first.commit();

      assertThat(insert)
          .failsWithin(TestDevices.TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("closed");
      group.execute(TestDevices.INSERT_CHORE, "Third");
      assertThat(queryTitles()).containsExactly("First", "Third");
    }
  }

  private GroupEngine getEngine() throws NoSuchMethodException {
    Object holder =
        ReflectionSupport.invokeMethod(group.getClass().getDeclaredMethod("getHolder"), group);
    return (GroupEngine)
        ReflectionSupport.invokeMethod(holder.getClass().getDeclaredMethod("findEngine"), holder);
  }

  private Connection beginTransaction() throws SQLException {
    Connection connection = group.getDataSource().getConnection();
    connection.setAutoCommit(false);
    return connection;
  }

  private List<Object> queryTitles() {
    return TestDevices.queryColumn(group, TestDevices.SELECT_TITLES);
  }

  private static void insertChore(Connection connection, String title) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(TestDevices.INSERT_CHORE)) {
      statement.setString(1, title);
      statement.executeUpdate();
    }
  }

  private static Future<?> startAndAwaitBlocking(Executable action) {
    return startAndAwaitBlocking(new CountDownLatch(0), action);
  }

  /** Runs {@code action} on a new thread, until that ends, or blocks after {@code ready}. */
  private static Future<?> startAndAwaitBlocking(CountDownLatch ready, Executable action) {
    FutureTask<?> task = new FutureTask<>(() -> Assertions.assertDoesNotThrow(action), true);
    Thread thread = DaemonThreads.startThread("caller", task);
    while (!task.isDone() && (ready.getCount() > 0 || thread.getState() == Thread.State.RUNNABLE)) {
      LockSupport.parkNanos(1_000_000);
    }
    return task;
  }
}
