package app.dunhollow.db.tables.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.state.TableComparison;
import app.dunhollow.db.tables.TestDevice;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointComparisonTest {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final List<TestDevice> devices = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeDevices() {
    devices.forEach(TestDevice::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void tablesEqualTheirEarlierSnapshotAndTheLaterCommits(int seed) {
    Random random = new Random(seed);
    List<TestDevice> authors = List.of(openDevice(random), openDevice(random), openDevice(random));
    RandomHistory history = new RandomHistory(random, scheduler);
    history.writeCommits(authors);
    authors.forEach(authors.get(0)::receiveFrom);
    TestSnapshot checkpoint = TestSnapshot.build(authors.get(0), 200);
    List<Integer> commitCounts = authors.stream().map(author -> author.commits.size()).toList();
    history.writeCommits(authors, random.nextInt(30));
    authors.forEach(authors.get(1)::receiveFrom);

    assertThat(
            compare(
                authors.get(1),
                checkpoint,
                comparison -> {
                  authors.forEach(
                      author ->
                          author.commits.forEach(
                              commit -> comparison.addEarlierCommit(author.id, commit.payload())));
                  for (int index = 0; index < authors.size(); index++) {
                    addLaterCommits(comparison, authors.get(index), commitCounts.get(index));
                  }
                }))
        .isEqualTo(TableComparison.Result.EQUAL);
  }

  /** The row 'changed' takes the path of a row that a later commit names. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes VALUES ('new', 1, 1, 0)",
        "UPDATE notes SET b = 3 WHERE id = 'kept'",
        "UPDATE notes SET b = 3 WHERE id = 'changed'",
        "UPDATE notes SET views = views + 1 WHERE id = 'kept'",
        "UPDATE notes SET views = views + 1 WHERE id = 'changed'",
        "DELETE FROM notes WHERE id = 'kept'",
        "DELETE FROM notes WHERE id = 'changed'",
        "CREATE INDEX by_a ON notes (a)",
        "DROP TABLE notes"
      })
  void findsAChangeThatOnlyOneSideHas(String statement) {
    Random random = new Random(1);
    TestDevice ahead = openDevice(random);
    TestDevice behind = openDevice(random);
    TestDevice later = openDevice(random);
    ahead.execute(
        "CREATE TABLE notes (id TEXT PRIMARY KEY, a, b, views INTEGER COUNTER DEFAULT 0)",
        "INSERT INTO notes VALUES ('changed', 1, 1, 0), ('kept', 1, 1, 0)");
    List.of(behind, later).forEach(device -> device.receiveFrom(ahead));
    ahead.execute(statement);
    TestSnapshot withChange = TestSnapshot.build(ahead, 200);
    TestSnapshot withoutChange = TestSnapshot.build(behind, 200);
    scheduler.advanceTime(10);
    later.execute("UPDATE notes SET a = 9 WHERE id = 'changed'");
    List.of(ahead, behind).forEach(device -> device.receiveFrom(later));
    Consumer<TableComparison> addLater = comparison -> addLaterCommits(comparison, later, 0);

    assertThat(compare(ahead, withChange, addLater)).isEqualTo(TableComparison.Result.EQUAL);
    assertThat(compare(ahead, withoutChange, addLater)).isEqualTo(TableComparison.Result.DIFFERENT);
    assertThat(compare(behind, withChange, addLater)).isEqualTo(TableComparison.Result.DIFFERENT);
    Consumer<TableComparison> addCommit =
        comparison -> comparison.addEarlierCommit(ahead.id, ahead.commits.get(1).payload());
    assertThat(compare(behind, withoutChange, addCommit.andThen(addLater)))
        .isEqualTo(TableComparison.Result.INCOMPLETE_TABLES);
    Consumer<TableComparison> addSnapshot =
        comparison ->
            withChange.chunks().stream()
                .skip(1)
                .forEach(
                    comparison.addEarlierSnapshot(withChange.chunks().get(0), BigInteger.ZERO));
    assertThat(compare(behind, withoutChange, addSnapshot.andThen(addLater)))
        .isEqualTo(TableComparison.Result.INCOMPLETE_TABLES);
  }

  /** Equal seeds and clocks give both devices one key and equal versions. */
  @Test
  void findsAnotherValueUnderTheSameVersion(@TempDir Path otherDirectory) {
    TestDevice right = openDevice(new Random(1));
    try (TestDevice wrong =
        new TestDevice(otherDirectory, new Environment(scheduler, new Random(1), scheduler))) {
      right.execute(
          "CREATE TABLE notes (id TEXT PRIMARY KEY, a)", "INSERT INTO notes VALUES ('row', 2)");
      wrong.execute(
          "CREATE TABLE notes (id TEXT PRIMARY KEY, a)", "INSERT INTO notes VALUES ('row', 1)");
      assertThat(wrong.getLastRowVersion()).isEqualTo(right.getLastRowVersion());
      assertThat(compare(right, TestSnapshot.build(wrong, 200), comparison -> {}))
          .isEqualTo(TableComparison.Result.DIFFERENT);
    }
  }

  @Test
  void findsAMissingOrMalformedChunk() {
    TestDevice device = openDevice(new Random(1));
    device.execute("CREATE TABLE notes (id TEXT PRIMARY KEY)", "INSERT INTO notes VALUES ('row')");
    TestSnapshot checkpoint = TestSnapshot.build(device, 200);
    for (TestSnapshot invalid :
        List.of(
            new TestSnapshot(checkpoint.chunks().subList(0, 1)),
            checkpoint.withChunk(1, ByteString.copyFromUtf8("x")),
            checkpoint.withChunk(0, ByteString.EMPTY))) {
      assertThat(compare(device, invalid, comparison -> {}))
          .isEqualTo(TableComparison.Result.DIFFERENT);
    }
  }

  private TestDevice openDevice(Random random) {
    TestDevice device = new TestDevice(directory, new Environment(scheduler, random, scheduler));
    devices.add(device);
    return device;
  }

  private static void addLaterCommits(
      TableComparison comparison, TestDevice author, int startIndex) {
    author
        .commits
        .subList(startIndex, author.commits.size())
        .forEach(commit -> comparison.addLaterCommit(author.id, commit.payload()));
  }

  private static TableComparison.Result compare(
      TestDevice device, TestSnapshot checkpoint, Consumer<TableComparison> addCommits) {
    try (SnapshotSource tables = device.database.openSnapshot()) {
      TableComparison comparison = tables.beginComparison();
      addCommits.accept(comparison);
      checkpoint.chunks().stream()
          .skip(1)
          .forEach(comparison.addCheckpoint(checkpoint.chunks().get(0), BigInteger.ZERO));
      return comparison.finish();
    }
  }
}
