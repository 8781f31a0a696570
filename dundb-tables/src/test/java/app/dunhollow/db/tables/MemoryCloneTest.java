package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Copies of one process's memory continue a session that has already incremented a counter. */
class MemoryCloneTest extends TwoDeviceFixture {
  private static final String SELECT_POINTS = "SELECT points FROM scores";

  private final List<TestDevice> clones = new ArrayList<>();

  /** Equal files, random generators, clocks and statements leave equal memory. */
  @BeforeEach
  void createClones(@TempDir Path directory) throws IOException {
    first.execute(
        "CREATE TABLE scores (points INTEGER COUNTER DEFAULT 0)", "INSERT INTO scores VALUES (0)");
    second.receiveFrom(first);
    for (int index = 0; index < 3; index++) {
      clones.add(
          first.createClone(
              Files.createDirectory(directory.resolve("clone-" + index)),
              new Environment(clock, new Random(2), new VirtualScheduler())));
      clones.get(index).execute("UPDATE scores SET points = points + 1000");
    }
  }

  @AfterEach
  void closeClones() {
    clones.forEach(TestDevice::close);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 3", "3, 1"})
  void resumedCopyAddsTheIncrementsOfOneThatHasEnded(int endedCount, int resumedCount) {
    IntStream.range(0, endedCount).forEach(index -> addPoints(clones.get(0), 1));
    IntStream.range(0, resumedCount).forEach(index -> addPoints(clones.get(1), 1));

    clones.get(1).receiveFrom(clones.get(0));
    clones.get(1).runTransaction(LocalTransaction::correctCounters);
    clones.forEach(second::receiveFrom);

    assertThat(second.query(SELECT_POINTS)).isEqualTo("[[%d]]", 1000 + endedCount + resumedCount);
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void everyIncrementCountsOnce(long seed) {
    Random random = new Random(seed);
    long expected = 1000;
    for (int step = 0; step < 30; step++) {
      int amount = random.nextInt(9) - 3;
      expected += amount;
      addPoints(clones.get(random.nextInt(3)), amount);
      if (random.nextInt(5) == 0) {
        TestDevice receiver = clones.get(random.nextInt(3));
        receiver.receiveFrom(clones.get(random.nextInt(3)));
        receiver.runTransaction(LocalTransaction::correctCounters);
      }
    }

    clones.forEach(clones.get(0)::receiveFrom);
    clones.get(0).runTransaction(LocalTransaction::correctCounters);
    clones.forEach(second::receiveFrom);

    assertThat(second.query(SELECT_POINTS)).isEqualTo("[[%d]]", expected);
  }

  @Test
  @ExpectedToFail("A snapshot has only the other copy's total, and not the amounts of its commits")
  void incrementsThatArriveInASnapshotCount() {
    addPoints(clones.get(0), 1);
    addPoints(clones.get(1), 1);

    TestSnapshot.build(clones.get(0), 100_000).installInto(clones.get(1));
    clones.get(1).runTransaction(LocalTransaction::correctCounters);

    assertThat(clones.get(1).query(SELECT_POINTS)).isEqualTo("[[1002]]");
  }

  @Test
  void incrementsOfACopyWhoseClockHasSteppedCountWithoutACorrection() {
    addPoints(clones.get(0), 1);
    clock.wallMillis += 60_000;
    addPoints(clones.get(1), 1);
    clock.wallMillis += 60_000;
    addPoints(clones.get(2), 1);

    clones.forEach(clone -> TestSnapshot.build(clone, 100_000).installInto(second));

    assertThat(second.query(SELECT_POINTS)).isEqualTo("[[1003]]");
  }

  private void addPoints(TestDevice clone, int amount) {
    clock.wallMillis += 1000;
    clone.execute("UPDATE scores SET points = points + " + amount);
  }
}
