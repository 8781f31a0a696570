package app.dunhollow.db.replication.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * While two members write, random calls of one member's transport and replica to their clock and
 * scheduler throw {@link OutOfMemoryError}. After the recovery, each acknowledged write must reach
 * the other member.
 */
class OutOfMemoryPropertyTest {
  private final Random random = new Random();
  private final List<String> acknowledgedRows = new ArrayList<>();
  private double failureProbability;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("dundb.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void syncResumesAfterAnErrorAtAnyPoint(int seed) {
    random.setSeed(seed * 7919L);
    TestGroup group = new TestGroup(random.nextBoolean() ? 3 : 0, 5 + random.nextInt(100));
    TestMachine phone = group.addMember();
    phone.environmentDecorator = this::injectFailures;
    phone.transport.setEventExecutor(OutOfMemoryPropertyTest::runIgnoringFailure);
    phone.restartWith(phone.disk.copy());
    group.waitUntilQuiet();

    for (int spike = 0; spike < 3; spike++) {
      failureProbability = Math.pow(10, -3 * random.nextDouble());
      for (int step = random.nextInt(40); step >= 0; step--) {
        writeRow(group.founder);
        runIgnoringFailure(() -> writeRow(phone));
        group.scheduler.advanceTime(random.nextInt(200));
      }
      failureProbability = 0;
      phone.restartSync();
      group.scheduler.advanceTime(random.nextInt(100));

      writeRow(phone);
      group.assertConvergence(10_000, List.of(phone, group.founder));
      group.assertWithin(10_000, () -> phone.getStatus().replicated());
      assertThat(group.founder.disk.getRows()).containsAll(acknowledgedRows);
    }
  }

  private void writeRow(TestMachine machine) {
    String row = "row-" + random.nextLong();
    try {
      machine.writeRow(row);
    } catch (OutOfMemoryError e) {
      // A transaction that fails rolls back.
      throw machine.replica.discardUnflushed(new IllegalStateException(e));
    }
    acknowledgedRows.add(row);
  }

  private void failAtRandom() {
    if (failureProbability > 0 && random.nextDouble() < failureProbability) {
      throw new OutOfMemoryError("injected");
    }
  }

  /** Like a production thread, which logs the failure of a task and runs the next one. */
  private static void runIgnoringFailure(Runnable task) {
    try {
      task.run();
    } catch (OutOfMemoryError | RuntimeException e) {
      // The assertions on the rows show any effect.
    }
  }

  private Environment injectFailures(Environment environment) {
    Clock clock =
        new Clock() {
          @Override
          public long getWallMillis() {
            failAtRandom();
            return environment.clock().getWallMillis();
          }

          @Override
          public long getMonotonicMillis() {
            failAtRandom();
            return environment.clock().getMonotonicMillis();
          }
        };
    Scheduler scheduler =
        new Scheduler() {
          @Override
          public void execute(Runnable task) {
            failAtRandom();
            environment.scheduler().execute(() -> runIgnoringFailure(task));
          }

          @Override
          public void executeInBackground(Runnable task) {
            failAtRandom();
            environment.scheduler().executeInBackground(() -> runIgnoringFailure(task));
          }

          @Override
          public Cancellable schedule(long delayMillis, Runnable task) {
            failAtRandom();
            return environment.scheduler().schedule(delayMillis, () -> runIgnoringFailure(task));
          }
        };
    return new Environment(clock, environment.random(), scheduler);
  }
}
