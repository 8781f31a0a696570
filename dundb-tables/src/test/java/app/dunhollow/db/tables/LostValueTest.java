package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each value that loses a merge is listed on its author's device, and no other. */
class LostValueTest extends TwoDeviceFixture {
  private static final String POINTS = "SELECT points FROM scores";

  /** The commits that {@link #clearCommits} has marked as delivered. */
  private final List<Map.Entry<MachineId, ByteString>> deliveredCommits = new ArrayList<>();

  @BeforeEach
  void createTables() {
    executeScript(
        second,
        """
        CREATE TABLE scores (id INTEGER PRIMARY KEY, points INTEGER COUNTER DEFAULT 0);
        CREATE TABLE flags (id INTEGER PRIMARY KEY, done);
        CREATE TABLE tags (name TEXT PRIMARY KEY);
        INSERT INTO scores VALUES (1, 0);
        INSERT INTO flags VALUES (1, 0);
        """);
    first.receiveFrom(second);
    second.commits.clear();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM scores", "DROP TABLE scores"})
  void incrementIsListedAlthoughTheDeleterIncrementedLater(String deletion) {
    write(first, "UPDATE scores SET points = points + 5");
    write(second, "UPDATE scores SET points = points + 1");
    write(second, deletion);
    exchangeCommits();
    assertThat(listLosses(first)).containsExactly("DELETED [1] {points=5}");
    assertThat(listLosses(second)).isEmpty();
  }

  @Test
  void conflictOmitsTheIncrementsThatTheDeleterSaw() {
    writeIncrementsAroundADelete();
    exchangeCommits();
    assertThat(listLosses(first)).containsExactly("DELETED [1] {points=5}");
  }

  @Test
  void conflictFromASnapshotOmitsTheIncrementsThatTheDeleterSaw() {
    writeIncrementsAroundADelete();
    installSnapshot(second, first);
    assertThat(listLosses(first)).containsExactly("DELETED [1] {points=5}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotListsOnlyTheIncrementsThatReachedItsAuthorLate(boolean arrivesInSnapshot) {
    writeIncrementsAroundADelete();
    write(first, "UPDATE scores SET points = points + 20");
    if (arrivesInSnapshot) {
      installSnapshot(first, second);
    } else {
      second.receiveFrom(first);
    }
    clearCommits(first);
    write(first, "UPDATE scores SET points = points + 300");
    installSnapshot(second, first);
    assertThat(listLosses(first)).containsExactly("DELETED [1] {points=325}");
  }

  @Test
  void conflictOmitsTheIncrementsThatADropSaw() {
    write(first, "UPDATE scores SET points = points + 3");
    exchangeCommits();
    write(first, "UPDATE scores SET points = points + 5");
    write(second, "DROP TABLE scores");
    exchangeCommits();
    assertThat(listLosses(first)).containsExactly("DELETED [1] {points=5}");
  }

  @Test
  void resetDoesNotApplyToAConcurrentlyInsertedRow() {
    write(first, "INSERT INTO scores VALUES (2, 5)");
    exchangeCommits();
    write(first, "DELETE FROM scores");
    write(first, "INSERT INTO scores VALUES (2, 12)");
    write(second, "UPDATE scores SET points = 0 WHERE id = 2");
    assertSyncedRows(POINTS, "[[12]]");
    assertThat(listLosses(first)).isEmpty();
    assertThat(listLosses(second)).containsExactly("DELETED [2] {points=0}");
  }

  @Test
  void resetsOfAnInsertAndAConcurrentInsertIfAbsentGiveZero() {
    write(first, "INSERT INTO scores VALUES (2, 12)");
    write(first, "UPDATE scores SET points = 0");
    write(second, "INSERT OR IGNORE INTO scores VALUES (2, 5)");
    write(second, "UPDATE scores SET points = 0");
    exchangeCommits();
    assertSyncedRows(POINTS, "[[0], [0]]");
    write(first, "UPDATE scores SET points = points + 3");
    assertSyncedRows(POINTS, "[[3], [3]]");
    write(first, "UPDATE scores SET points = 0");
    assertSyncedRows(POINTS, "[[0], [0]]");
  }

  @Test
  void lostCounterRowListsItsInsertedValueWithItsIncrements() {
    write(first, "INSERT INTO scores VALUES (2, 100)");
    write(first, "UPDATE scores SET points = points + 5 WHERE id = 2");
    write(second, "INSERT INTO scores VALUES (2, 7)");
    exchangeCommits();
    assertThat(listLosses(first)).containsExactly("OVERWRITTEN [2] {points=105}");
  }

  @Test
  void concurrentResetsOfACounterApplyOnce() {
    write(first, "INSERT INTO scores VALUES (2, 5)");
    write(first, "UPDATE scores SET points = points + 3");
    exchangeCommits();
    write(first, "UPDATE scores SET points = 0");
    write(second, "UPDATE scores SET points = points + 10");
    second.execute("UPDATE scores SET points = 0", "UPDATE scores SET points = points + 1");
    write(first, "UPDATE scores SET points = points + 20");
    exchangeCommits();
    assertSyncedRows(POINTS, "[[21], [21]]");
    assertThat(listLosses(first)).isEmpty();
    assertThat(listLosses(second)).isEmpty();
  }

  @Test
  void resetKeepsAConcurrentIncrementOfASessionThatItSaw() {
    write(first, "UPDATE scores SET points = points + 3");
    exchangeCommits();
    write(first, "UPDATE scores SET points = points + 4");
    write(second, "UPDATE scores SET points = 0");
    assertSyncedRows(POINTS, "[[4]]");
  }

  @Test
  void decrementsToZeroBothCount() {
    write(first, "UPDATE scores SET points = points + 1");
    exchangeCommits();
    write(first, "UPDATE scores SET points = points - 1");
    write(second, "UPDATE scores SET points = 0 + points - 1");
    assertSyncedRows(POINTS, "[[-1]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowOfAKeyOnlyTableIsListed(boolean usesSnapshot) {
    write(second, "INSERT OR IGNORE INTO tags VALUES ('home')");
    write(second, "DELETE FROM tags");
    write(first, "INSERT OR IGNORE INTO tags VALUES ('home')");
    deliverToFirst(usesSnapshot);
    assertThat(listLosses(first)).containsExactly("DELETED [home] {}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void valueThatAnEqualOneReplacedIsListedWhenThatIsUndone(boolean usesSnapshot) {
    write(first, "UPDATE flags SET done = 1");
    write(second, "UPDATE flags SET done = 1");
    deliverToFirst(usesSnapshot);
    assertThat(listLosses(first)).isEmpty();
    write(second, "UPDATE flags SET done = 0");
    deliverToFirst(usesSnapshot);
    assertThat(listLosses(first)).containsExactly("OVERWRITTEN [1] {done=1}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeAfterEqualValuesHaveMergedIsNoConflict(boolean usesSnapshot) {
    for (TestDevice device : List.of(second, first)) {
      write(device, "INSERT OR IGNORE INTO tags VALUES ('home')");
    }
    for (TestDevice device : List.of(first, second)) {
      write(device, "UPDATE flags SET done = 1");
    }
    exchangeCommits();
    second.execute("UPDATE flags SET done = 0", "DELETE FROM tags");
    deliverToFirst(usesSnapshot);
    assertThat(listLosses(first)).isEmpty();
  }

  @Test
  void commitThatASnapshotContainedRecordsNoLoss() {
    write(first, "UPDATE flags SET done = 1");
    ByteString payload = first.commits.get(0).payload();
    exchangeCommits();
    write(second, "UPDATE flags SET done = 2");
    second.database.applyCoveredCommit(first.id, payload, false);
    write(second, "INSERT INTO tags VALUES ('home')");
    installSnapshot(second, first);
    assertThat(listLosses(first)).isEmpty();
  }

  @Test
  void fileOfFormatVersion3GetsTheTableOfEqualWrites() {
    SqlConnection connection = first.database.getTableStore().getConnection();
    connection.execute("DROP TABLE _dundb_equal_writes");
    connection.execute("PRAGMA user_version = 3");
    connection.commit();
    first = first.reopen();
    write(first, "UPDATE flags SET done = 1");
    assertSyncedRows("SELECT done FROM flags", "[[1]]");
  }

  @Test
  void fileOfFormatVersion4GetsAMissingTableOfRowLosses() {
    SqlConnection connection = first.database.getTableStore().getConnection();
    connection.execute("DROP TABLE _dundb_row_losses");
    connection.execute("PRAGMA user_version = 4");
    connection.commit();
    first = first.reopen();
    write(first, "UPDATE flags SET done = 1");
    write(second, "UPDATE flags SET done = 2");
    assertSyncedRows("SELECT done FROM flags", "[[2]]");
    assertThat(listLosses(first)).hasSize(1);
  }

  private void writeIncrementsAroundADelete() {
    write(first, "UPDATE scores SET points = points + 100");
    exchangeCommits();
    write(first, "UPDATE scores SET points = points + 5");
    write(second, "DELETE FROM scores");
  }

  private void write(TestDevice device, String sql) {
    clock.wallMillis += 1000;
    device.execute(sql);
  }

  /** Delivers each commit once. */
  private void exchangeCommits() {
    second.receiveFrom(first);
    deliverToFirst(false);
    clearCommits(first);
  }

  private void deliverToFirst(boolean usesSnapshot) {
    if (usesSnapshot) {
      installSnapshot(second, first);
    } else {
      first.receiveFrom(second);
    }
    second.commits.clear();
  }

  private void clearCommits(TestDevice device) {
    device.commits.forEach(
        commit -> deliveredCommits.add(0, Map.entry(device.id, commit.payload())));
    device.commits.clear();
  }

  private void installSnapshot(TestDevice donor, TestDevice receiver) {
    TestSnapshot.build(donor, 100)
        .installInto(
            receiver,
            installer -> {
              installer.setOwnCommits(deliveredCommits.iterator());
              receiver.commits.forEach(
                  commit -> installer.addConcurrentCommit(receiver.id, commit.payload()));
            });
  }

  private static List<String> listLosses(TestDevice device) {
    return device.database.listConflicts().stream()
        .map(
            conflict -> conflict.kind() + " " + conflict.primaryKey() + " " + conflict.lostValues())
        .toList();
  }
}
