package app.dunhollow.db.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.StorageException;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Callers of Java, JDBC and HTTP write at once to a local and a replicated table. The seed selects
 * their operations and the faults, but not the order of the threads.
 */
class ConcurrentCallersTest extends ApiFixture {
  private static final int CALLER_COUNT = 6;
  private static final int WRITES_PER_CALLER = 60;
  private static final int STATEMENTS_PER_FAULT = 300;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Set<Object> acknowledgedIds = ConcurrentHashMap.newKeySet();

  /** Writes that were meant to commit but failed; after a storage failure they may be stored. */
  private final Set<Object> failedIds = ConcurrentHashMap.newKeySet();

  private final AtomicInteger faultCount = new AtomicInteger();
  private volatile boolean injectsFaults;

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void deviceAndPeerHoldExactlyTheAcknowledgedWrites(long seed, boolean hasFaults)
      throws Exception {
    group.execute("CREATE LOCAL TABLE drafts (id TEXT PRIMARY KEY NOT NULL)");
    Group peer = second.joinGroup(group.createInvitation().text());
    peer.awaitWritable(TIMEOUT);
    installFaults(new Random(seed));

    injectsFaults = hasFaults;
    runCallers(seed);
    injectsFaults = false;
    String address = founder.getAddresses().get(0);
    founder.close();
    founder = Device.builder(directory.resolve("0")).listen(address).open();
    group = founder.getGroups().get(0);

    Set<Object> storedIds = queryIds(group, "SELECT id FROM notes UNION SELECT id FROM drafts");
    assertThat(storedIds).containsAll(acknowledgedIds);
    storedIds.removeAll(acknowledgedIds);
    assertThat(storedIds).as("unacknowledged rows").isSubsetOf(failedIds);
    assertThat(acknowledgedIds).hasSizeGreaterThan(WRITES_PER_CALLER);
    assertThat(hasFaults ? faultCount.get() > 0 : failedIds.isEmpty())
        .as("failed: %s", failedIds)
        .isTrue();
    assertThat(group.awaitReplicated(TIMEOUT).replicated()).isTrue();
    assertThat(queryIds(peer, "SELECT id FROM notes"))
        .isEqualTo(queryIds(group, "SELECT id FROM notes"));
  }

  private void runCallers(long seed) throws Exception {
    List<Callable<Boolean>> callers = new ArrayList<>();
    for (int index = 0; index < CALLER_COUNT; index++) {
      Random random = new Random(seed * CALLER_COUNT + index);
      String prefix = index + "-";
      callers.add(
          () -> {
            for (int number = 0; number < WRITES_PER_CALLER; number++) {
              runWrite(prefix + number, random);
            }
            return true;
          });
    }
    try {
      for (Future<Boolean> result : threads.invokeAll(callers)) {
        result.get();
      }
    } finally {
      threads.shutdown();
    }
  }

  private void runWrite(String id, Random random) {
    String table = random.nextBoolean() ? "notes" : "drafts";
    String sql = "INSERT INTO " + table + " (id) VALUES ('" + id + "')";
    boolean commits = random.nextInt(3) > 0;
    // The repeated key fails the batch after its first row.
    List<String> batch = commits ? List.of(sql) : List.of(sql, sql);
    boolean isAcknowledged;
    try {
      isAcknowledged =
          switch (random.nextInt(4)) {
            case 0 ->
                group.executeBatch(null, batch.stream().map(SqlStatement::of).toList()) != null;
            case 1 -> runTransaction(sql, commits);
            case 2 -> runJdbcTransaction(sql, commits);
            default ->
                sendRequest(
                            "POST",
                            groupPath + "/execute",
                            toTransaction(batch.toArray(String[]::new)))
                        .statusCode()
                    == 200;
          };
    } catch (Exception | InjectedError e) {
      isAcknowledged = false;
    }
    if (isAcknowledged) {
      assertThat(commits).as("write %s was meant to commit", id).isTrue();
      acknowledgedIds.add(id);
    } else if (commits) {
      failedIds.add(id);
    }
  }

  private boolean runTransaction(String sql, boolean commits) {
    group.runTransaction(
        transaction -> {
          transaction.execute(sql);
          if (!commits) {
            throw new InjectedError();
          }
        });
    return true;
  }

  /** Another thread ends the transaction, as with coroutines. */
  private boolean runJdbcTransaction(String sql, boolean commits) throws Exception {
    try (Connection connection = group.getDataSource().getConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.executeUpdate(sql);
      return threads
          .submit(
              () -> {
                if (commits) {
                  connection.commit();
                } else {
                  connection.rollback();
                }
                return commits;
              })
          .get();
    }
  }

  /** Fails statements of the writing connection, when they leave its statement cache. */
  private void installFaults(Random random) throws ReflectiveOperationException {
    Object owner = group;
    for (String name : List.of("holder", "state", "database", "connection")) {
      owner = getField(owner, name).get(owner);
      owner = owner instanceof AtomicReference<?> reference ? reference.get() : owner;
    }
    getField(owner, "idleStatements")
        .set(
            owner,
            new LinkedHashMap<String, Object>() {
              @Override
              public Object remove(Object sql) {
                if (injectsFaults && random.nextInt(STATEMENTS_PER_FAULT) == 0) {
                  if (faultCount.incrementAndGet() % 2 == 0) {
                    throw new InjectedError();
                  }
                  throw StorageException.forFailure("Injected I/O failure", null);
                }
                return super.remove(sql);
              }
            });
  }

  private static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static Set<Object> queryIds(Group source, String sql) {
    Set<Object> ids = new HashSet<>();
    source.query(sql).rows().forEach(row -> ids.add(row.getString("id")));
    return ids;
  }

  /** JUnit treats an OutOfMemoryError as fatal. */
  private static final class InjectedError extends VirtualMachineError {
    private static final long serialVersionUID = 1;
  }
}
