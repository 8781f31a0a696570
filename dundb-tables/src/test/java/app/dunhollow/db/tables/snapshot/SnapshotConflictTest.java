package app.dunhollow.db.tables.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.tables.TestDevice;
import app.dunhollow.db.tables.merge.TableConflict;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A member that catches up from a snapshot gets the conflicts that commits would have given it. */
class SnapshotConflictTest {
  private static final int CHUNK_BYTES = 100_000;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private TestDevice member;
  private TestDevice winner;
  private TestDevice donor;

  @BeforeEach
  void openDevices(@TempDir Path directory) {
    Environment environment = new Environment(scheduler, new Random(1), scheduler);
    member = new TestDevice(directory, environment);
    winner = new TestDevice(directory, environment);
    donor = new TestDevice(directory, environment);
    member.execute(
        "CREATE TABLE notes (id TEXT PRIMARY KEY, a, b)",
        "INSERT INTO notes VALUES ('k1', 'seen', 'seen'), ('k2', 'seen', 'seen')");
    winner.receiveFrom(member);
    donor.receiveFrom(member);
    member.commits.clear();
  }

  @AfterEach
  void closeDevices() {
    List.of(member, winner, donor).forEach(TestDevice::close);
  }

  @Test
  void valueThatTheSnapshotLacksIsReported() {
    writeConcurrently();

    TestSnapshot.build(winner, CHUNK_BYTES).installInto(member, addCommitsOf(member));

    assertOnlyTheConcurrentValueIsReported();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void valueThatLostOnTheDonorIsReported(boolean loserArrivesFirst) {
    writeConcurrently();
    donor.receiveFrom(loserArrivesFirst ? member : winner);
    donor.receiveFrom(loserArrivesFirst ? winner : member);

    TestSnapshot.build(donor, CHUNK_BYTES).installInto(member);

    assertOnlyTheConcurrentValueIsReported();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void valueThatLostInAnEarlierSnapshotMergeIsReported(boolean loserArrivesFirst) {
    writeConcurrently();
    TestDevice firstAuthor = loserArrivesFirst ? member : winner;
    donor.receiveFrom(firstAuthor);
    TestSnapshot.build(loserArrivesFirst ? winner : member, CHUNK_BYTES)
        .installInto(donor, addCommitsOf(firstAuthor));

    TestSnapshot.build(donor, CHUNK_BYTES).installInto(member);

    assertOnlyTheConcurrentValueIsReported();
  }

  @Test
  void manyLossesAreListedWithoutEnlargingTheHeader() {
    String insert =
        "WITH numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 12000) "
            + "INSERT INTO notes SELECT n, '%s', 0 FROM numbers";
    member.execute(insert.formatted("concurrent"));
    scheduler.advanceTime(10);
    winner.execute(insert.formatted("later"));
    winner.receiveFrom(member);
    TestSnapshot snapshot = TestSnapshot.build(winner, CHUNK_BYTES);

    snapshot.installInto(member);

    assertThat(snapshot.decodeHeader().getLossIdsCount()).isZero();
    Object conflictCount =
        member.database.readCommitted(
            store -> store.getConnection().queryValue("SELECT count(*) FROM _dundb_conflicts"));
    assertThat(conflictCount).isEqualTo(12_000L);
  }

  @Test
  void deletedValuesDoNotEnlargeASnapshot() {
    assertDeletedValuesLeaveTheSnapshot(/* isConcurrent= */ false);
  }

  @Test
  @ExpectedToFail("Nothing deletes a loss record, even after its author has listed the conflict")
  void listedLostValuesOfDeletedRowsDoNotEnlargeASnapshot() {
    assertDeletedValuesLeaveTheSnapshot(/* isConcurrent= */ true);
  }

  private void assertDeletedValuesLeaveTheSnapshot(boolean isConcurrent) {
    int valueBytes = 10_000;
    member.execute("UPDATE notes SET a = randomblob(" + valueBytes + ")");
    if (!isConcurrent) {
      winner.receiveFrom(member);
      member.commits.clear();
    }
    scheduler.advanceTime(10);
    winner.execute("DELETE FROM notes");
    member.receiveFrom(winner);
    assertThat(member.database.listConflicts()).hasSize(isConcurrent ? 2 : 0);
    scheduler.advanceTime(365 * 86_400_000L);
    member.execute("INSERT INTO notes VALUES ('k3', 'later', 'later')");
    winner.receiveFrom(member);

    TestSnapshot snapshot = TestSnapshot.build(winner, CHUNK_BYTES);

    assertThat(ByteString.copyFrom(snapshot.chunks()).size()).isLessThan(valueBytes);
  }

  private void writeConcurrently() {
    scheduler.advanceTime(10);
    member.execute("UPDATE notes SET a = 'concurrent' WHERE id = 'k1'");
    scheduler.advanceTime(10);
    winner.execute("UPDATE notes SET a = 'later', b = 'later'");
  }

  private void assertOnlyTheConcurrentValueIsReported() {
    assertThat(member.query("SELECT a FROM notes")).isEqualTo("[[later], [later]]");
    assertThat(member.database.listConflicts())
        .extracting(TableConflict::lostValues)
        .containsExactly(Map.of("a", "concurrent"));
  }

  private static Consumer<SnapshotInstaller> addCommitsOf(TestDevice author) {
    return installer ->
        author.commits.forEach(
            commit -> installer.addConcurrentCommit(author.id, commit.payload()));
  }
}
