package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored device gets the conflicts of its later writes from a snapshot. */
class RestoredConflictTest extends TwoDeviceFixture {
  private TestDevice backup;
  private TestDevice joiner;

  @BeforeEach
  void createBackup(@TempDir Path directory) throws IOException {
    second.execute(
        "CREATE TABLE scores (id INTEGER PRIMARY KEY, note, points INTEGER COUNTER DEFAULT 0)",
        "INSERT INTO scores VALUES (1, 'initial', 0)");
    first.receiveFrom(second);
    first.execute("UPDATE scores SET points = points + 100");
    second.receiveFrom(first);
    first.commits.clear();
    Environment environment = new Environment(clock, new Random(2), new VirtualScheduler());
    backup = first.createClone(directory, environment);
    joiner = new TestDevice(directory, environment);
  }

  @AfterEach
  void closeCopies() {
    backup.close();
    joiner.close();
  }

  @Test
  void valueIsListedOnceAndOnlyByItsAuthor() {
    overwriteNote("'lost'");
    installSnapshot(second, joiner);
    installSnapshot(joiner, backup);
    installSnapshot(second, backup);
    installSnapshot(second, first);

    assertThat(listLostValues(backup)).containsExactly("{note=lost}");
    assertThat(listLostValues(first)).containsExactly("{note=lost}");
    assertThat(listLostValues(joiner)).isEmpty();
  }

  @Test
  void otherMembersStoreTheValueOnlyEncrypted() throws IOException {
    overwriteNote("'secret value'");
    installSnapshot(second, joiner);
    joiner.close();

    assertThat(Files.readString(joiner.file, StandardCharsets.ISO_8859_1))
        .contains("winner")
        .doesNotContain("secret value");
  }

  @Test
  void valuesOfOneCommitFormOneConflict() {
    first.execute("INSERT INTO scores VALUES (2, 'lost', 4)");
    clock.wallMillis += 1000;
    second.execute("INSERT INTO scores VALUES (2, 'winner', 9)");
    second.receiveFrom(first);
    installSnapshot(second, backup);

    assertThat(listLostValues(backup)).containsExactly("{note=lost, points=4}");
  }

  @Test
  void largeValueIsListedByItsKey() {
    overwriteNote("zeroblob(100000)");
    installSnapshot(second, backup);

    assertThat(listConflicts(backup)).containsExactly("OVERWRITTEN [1]");
  }

  @Test
  void incrementsThatTheDeleteSawAreNotListed() {
    first.execute("UPDATE scores SET points = points + 20");
    second.receiveFrom(first);
    first.execute("UPDATE scores SET points = points + 3");
    second.execute("DELETE FROM scores");
    first.receiveFrom(second);
    installSnapshot(first, backup);

    assertThat(listLostValues(backup)).containsExactly("{points=3}");
  }

  @Test
  void deviceWithoutARestoreDoesNotListAValueThatItOverwroteItself() {
    overwriteNote("'draft'");
    clock.wallMillis += 1000;
    first.execute("UPDATE scores SET note = 'final'");
    installSnapshot(second, first);

    assertThat(listLostValues(first)).isEmpty();
  }

  @Test
  void valueThatTheDeviceOverwroteAfterItsBackupIsNotListed() {
    first.execute("UPDATE scores SET note = 'in the backup'");
    backup.receiveFrom(first);
    backup.switchKey();
    overwriteNote("'lost'");
    installSnapshot(second, backup);

    assertThat(listLostValues(backup)).containsExactly("{note=lost}");
  }

  @Test
  void copyWithTheSameKeyListsItsValueAlthoughALaterOneLostToo() {
    backup.execute("UPDATE scores SET note = 'of the copy'");
    second.receiveFrom(backup);
    clock.wallMillis += 1000;
    overwriteNote("'lost'");
    installSnapshot(second, backup);

    assertThat(listLostValues(backup)).contains("{note=of the copy}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void incrementsThatTheDeleteSawAreNotListedIfItsAuthorRecordsTheLoss(boolean usesSnapshot) {
    first.execute("UPDATE scores SET points = points + 20");
    second.receiveFrom(first);
    first.commits.clear();
    first.execute("UPDATE scores SET points = points + 3");
    first.execute("UPDATE scores SET points = points + 4");
    second.execute("DELETE FROM scores");
    if (usesSnapshot) {
      TestSnapshot.build(first, 100_000)
          .installInto(
              second,
              installer ->
                  installer.addConcurrentCommit(
                      second.id, second.commits.get(second.commits.size() - 1).payload()));
    } else {
      second.receiveFrom(first);
    }
    backup.switchKey();
    installSnapshot(second, backup);

    assertThat(listLostValues(backup)).containsExactly("{points=7}");
  }

  private void overwriteNote(String valueSql) {
    first.execute("UPDATE scores SET note = " + valueSql);
    clock.wallMillis += 1000;
    second.execute("UPDATE scores SET note = 'winner'");
    second.receiveFrom(first);
  }

  private static void installSnapshot(TestDevice source, TestDevice target) {
    assertThat(TestSnapshot.build(source, 100_000).installInto(target)).isTrue();
  }

  private static List<String> listLostValues(TestDevice device) {
    return device.database.listConflicts().stream()
        .map(conflict -> conflict.lostValues().toString())
        .toList();
  }
}
