package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.INSERT_CHORE;
import static app.dunhollow.db.TestDevices.SCHEMA;
import static app.dunhollow.db.TestDevices.SELECT_TITLES;
import static app.dunhollow.db.TestDevices.TIMEOUT;
import static app.dunhollow.db.TestDevices.getFirstColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.tables.storage.MemoryBudget;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ListenerTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

  @Test
  void liveQuerySeesTheFirstRowOfATableThatDidNotExist() throws Exception {
    Group founder = devices.openDevice("founder").createGroup("Home", List.of());
    Group joiner = devices.openDevice("joiner").joinGroup(founder.createInvitation().text());
    joiner.watchQuery(SELECT_TITLES, result -> events.add(getFirstColumn(result)));

    founder.executeBatch(
        null, List.of(SqlStatement.of(SCHEMA.get(0)), SqlStatement.of(INSERT_CHORE, "Cook")));

    assertThat(takeEvent()).isEqualTo(List.of("Cook"));
  }

  @Test
  void liveQueryOfAViewReportsOnlyDifferentResults() throws Exception {
    Group group = devices.foundGroup();
    group.execute("CREATE VIEW open_chores AS SELECT title FROM chores WHERE NOT done");
    group.watchQuery("SELECT * FROM open_chores", result -> events.add(getFirstColumn(result)));
    assertThat(takeEvent()).isEqualTo(List.of());

    group.execute("INSERT INTO chores (title, done) VALUES ('Cook', 1)");
    group.execute(INSERT_CHORE, "Sweep");

    assertThat(takeEvent()).isEqualTo(List.of("Sweep"));
    assertThatThrownBy(() -> group.watchQuery("SELECT FROM", events::add))
        .isInstanceOf(InvalidSqlException.class);
  }

  @Test
  void liveQueryReportsFailuresAndRecovers() throws Exception {
    Group group = devices.foundGroup();
    group.watchQuery(
        SqlStatement.of("SELECT json(title) FROM chores"),
        result -> events.add(getFirstColumn(result)),
        failure -> events.add(failure.getMessage()));
    assertThat(takeEvent()).isEqualTo(List.of());

    group.execute(INSERT_CHORE, "{");
    assertThat(takeEvent()).isEqualTo("malformed JSON");
    group.execute("DELETE FROM chores");
    assertThat(takeEvent()).isEqualTo(List.of());
    group.execute("DROP TABLE chores");
    assertThat(takeEvent()).isEqualTo("no such table: chores");
  }

  @Test
  void blockedAndThrowingListenersDelayNothingEvenOnADirectExecutor() throws Exception {
    Group founder =
        devices
            .openDevice("founder", builder -> builder.listenerExecutor(Runnable::run))
            .createGroup("Home", SCHEMA);
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    founder.watchStatus(status -> unblocked.join());
    founder.watchQuery(SELECT_TITLES, result -> unblocked.join());
    try {
      Group joiner = devices.joinGroup("joiner", founder.createInvitation());
      founder.watchChanges(
          event -> {
            if (events.addAll(event.tables())) {
              throw new IllegalStateException("Expected by the test");
            }
          });
      for (String title : List.of("Cook", "Sweep")) {
        assertThat(joiner.execute(INSERT_CHORE, title).whenReplicated()).succeedsWithin(TIMEOUT);
        assertThat(takeEvent()).isEqualTo("chores");
      }
    } finally {
      unblocked.complete(null);
    }
  }

  @Test
  void changeEventsNameTheRowsOfLocalAndRemoteCommits() throws Exception {
    Group founder = devices.foundGroup();
    Group joiner = devices.joinGroup("joiner", founder.createInvitation());
    founder.watchChanges(
        event -> {
          if (!event.tables().isEmpty()) {
            events.add(event);
          }
        });
    Row first = new Row(List.of("id"), "a");
    Row second = new Row(List.of("id"), "b");

    joiner.execute("INSERT INTO chores (id, title) VALUES ('a', 'Cook'), ('b', 'Sweep')");
    assertThat(((ChangeEvent) takeEvent()).primaryKeys())
        .isEqualTo(Map.of("chores", Set.of(first, second)));
    joiner.execute("UPDATE chores SET done = 1 WHERE id = 'a'");
    ChangeEvent update = (ChangeEvent) takeEvent();
    founder.execute("DELETE FROM chores WHERE id = 'b'");
    ChangeEvent deletion = (ChangeEvent) takeEvent();
    assertThat(deletion.primaryKeys()).isEqualTo(Map.of("chores", Set.of(second)));
    assertThat(update.mergeWith(deletion).primaryKeys())
        .isEqualTo(Map.of("chores", Set.of(first, second)));

    for (String sql :
        List.of(
            "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1001) INSERT INTO chores (title) SELECT i FROM n",
            "ALTER TABLE chores ADD note")) {
      joiner.execute(sql);
      ChangeEvent event = (ChangeEvent) takeEvent();
      assertThat(event.tables()).containsExactly("chores");
      assertThat(update.mergeWith(event).primaryKeys()).isEmpty();
    }
  }

  @Test
  void listenerRunsOnTheAppsExecutorAndCanWrite() throws Exception {
    ExecutorService executor = Executors.newSingleThreadExecutor(task -> new Thread(task, "ui"));
    Device device = devices.openDevice("founder", builder -> builder.listenerExecutor(executor));
    Group group = device.createGroup("Home", SCHEMA);
    group.watchQuery(
        SELECT_TITLES,
        result -> {
          if (result.rows().isEmpty()) {
            group.execute(INSERT_CHORE, Thread.currentThread().getName());
          } else {
            events.add(getFirstColumn(result));
          }
        });
    assertThat(takeEvent()).isEqualTo(List.of("ui"));
    executor.shutdown();
  }

  @Test
  void closeFailsPendingWaits() {
    Group group = devices.foundGroup();
    CompletableFuture<Void> replicated = group.execute(INSERT_CHORE, "Cook").whenReplicated();
    devices.getDevice("founder").close();
    assertThat(replicated).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("closed");
    assertThatThrownBy(() -> group.awaitCaughtUp(TIMEOUT)).hasMessageContaining("closed");
  }

  @Test
  void listenerOutlastsARejectionByTheAppsExecutor() throws Exception {
    AtomicInteger submissionCount = new AtomicInteger();
    Executor executor =
        task -> {
          if (submissionCount.incrementAndGet() <= 2) {
            throw new RejectedExecutionException("Expected by the test");
          }
          task.run();
        };
    Group group =
        devices
            .openDevice("founder", builder -> builder.listenerExecutor(executor))
            .createGroup("Home", SCHEMA);
    group.watchQuery(SELECT_TITLES, result -> events.add(getFirstColumn(result)));
    assertThat(takeEvent()).isEqualTo(List.of());
    group.execute(INSERT_CHORE, "Cook");
    assertThat(takeEvent()).isEqualTo(List.of("Cook"));
  }

  @Test
  void liveQueryRunsAgainAfterItHasWaitedTooLongForMemory() throws Exception {
    Group group = devices.foundGroup();
    group.watchQuery(
        SqlStatement.of("SELECT zeroblob(1e6) FROM chores"),
        result -> events.add(result.rows().size()),
        failure -> events.add(failure.getCode()));
    assertThat(takeEvent()).isEqualTo(0);
    long capacityBytes = Runtime.getRuntime().maxMemory() / 8;
    try (MemoryBudget.Reservation shared = MemoryBudget.RESULTS.createReservation();
        MemoryBudget.Reservation excess = MemoryBudget.RESULTS.createReservation()) {
      shared.addBytes(capacityBytes);
      excess.addBytes(capacityBytes);
      group.execute(INSERT_CHORE, "Cook");
      assertThat(takeEvent()).isEqualTo(ErrorCode.BUSY);
    }
    assertThat(takeEvent()).isEqualTo(1);
  }

  @Test
  void liveQueryComputesNoResultWhileItsListenerRuns() throws Exception {
    Group group = devices.foundGroup();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    group.watchQuery(
        "SELECT count(*), strftime('%Y-%m-%dT%H:%M:%fZ') AS time FROM chores",
        result -> {
          events.add(result.rows().get(0));
          unblocked.join();
        });
    assertThat(takeEvent()).isNotNull();
    for (int index = 0; index < 50; index++) {
      group.execute(INSERT_CHORE, "Cook");
    }
    assertThat(events.poll(200, TimeUnit.MILLISECONDS)).isNull();
    Instant unblockedAt = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    unblocked.complete(null);

    Row latest = (Row) takeEvent();
    assertThat(latest.getValue(0)).isEqualTo(50L);
    assertThat(latest.getValue("time", Instant.class)).isAfterOrEqualTo(unblockedAt);
  }

  @Test
  void liveQueryKeepsItsOwnCopyOfAnArray() throws Exception {
    Group group = devices.foundGroup();
    byte[] title = {'a'};
    group.watchQuery(
        SqlStatement.of("SELECT CAST(? AS TEXT) || count(*) FROM chores", (Object) title),
        result -> events.add(getFirstColumn(result)),
        events::add);
    assertThat(takeEvent()).isEqualTo(List.of("a0"));
    title[0] = 'b';
    group.execute(INSERT_CHORE, "Cook");
    assertThat(takeEvent()).isEqualTo(List.of("a1"));
  }

  @Test
  void searchOfAJoinerIsRetryableAndCanBeWatched() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute("CREATE VIRTUAL TABLE search USING fts5(title, content=chores)");
    founder.execute(INSERT_CHORE, "Buy apples");
    String invitation = founder.createInvitation().text();
    devices.getDevice("founder").close();
    Group joiner = devices.openDevice("joiner").joinGroup(invitation);
    String sql = "SELECT title FROM search('apples')";

    assertThatThrownBy(() -> joiner.query(sql)).isInstanceOf(NotYetSyncedException.class);
    joiner.watchQuery(sql, result -> events.addAll(getFirstColumn(result)));
    devices.restartDevice("founder");
    assertThat(takeEvent()).isEqualTo("Buy apples");
  }

  @Test
  void duplicateRaisesAConflictEventWhenItAppearsAndWhenItIsResolved() throws Exception {
    Group founder = devices.foundGroup();
    founder.execute("CREATE TABLE tags (id INTEGER PRIMARY KEY, name TEXT UNIQUE)");
    devices.joinGroup("joiner", founder.createInvitation());
    devices.getDevice("joiner").close();
    founder.execute("INSERT INTO tags VALUES (1, 'kitchen')");
    devices.getDevice("founder").close();
    Group joiner = devices.restartDevice("joiner");
    joiner.execute("INSERT INTO tags VALUES (2, 'kitchen')");
    joiner.watchChanges(
        event -> {
          if (event.conflictsChanged()) {
            events.add(joiner.getConflicts().size());
          }
        });

    devices.restartDevice("founder");
    assertThat(takeEvent()).isEqualTo(2);
    joiner.execute("DELETE FROM tags WHERE id = 2");
    assertThat(takeEvent()).isEqualTo(0);
  }

  private Object takeEvent() throws InterruptedException {
    return events.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }
}
