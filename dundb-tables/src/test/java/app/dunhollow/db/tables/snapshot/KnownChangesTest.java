package app.dunhollow.db.tables.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.tables.TestDevice;
import app.dunhollow.db.tables.capture.LocalTransaction;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A stale device that has merged a snapshot can tell whether its own commits add anything to it.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class KnownChangesTest {
  @Parameter boolean reusable;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private TestDevice stale;
  private TestDevice builder;

  @BeforeEach
  void openDevices(@TempDir Path directory) {
    Environment environment = new Environment(scheduler, new Random(1), scheduler);
    stale = new TestDevice(directory, environment);
    builder = new TestDevice(directory, environment);
    stale.execute(
        "CREATE TABLE notes (id TEXT PRIMARY KEY, a, b)",
        "INSERT INTO notes VALUES ('deleted', 1, 1), ('updated', 1, 1), ('kept', 1, 1)");
    builder.receiveFrom(stale);
    stale.commits.clear();
    builder.execute(
        "DELETE FROM notes WHERE id = 'deleted'", "UPDATE notes SET a = 2 WHERE id = 'updated'");
  }

  @AfterEach
  void closeDevices() {
    List.of(stale, builder).forEach(TestDevice::close);
  }

  @Test
  void deletedAndOverwrittenValuesAddNothing() {
    TestSnapshot snapshot = mergeSnapshot();

    assertThat(isDerivable(snapshot, List.of())).isTrue();
  }

  /** The clock stands still, so the inserted row has the version of the snapshot's rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes VALUES ('new', 1, 1)",
        "UPDATE notes SET b = 3 WHERE id = 'updated'",
        "DELETE FROM notes WHERE id = 'kept'",
        "ALTER TABLE notes ADD COLUMN c",
        "CREATE INDEX by_a ON notes (a)",
        "DROP TABLE notes"
      })
  void changeThatTheSnapshotLacksNeedsItsCommit(String statement) {
    stale.execute(statement);
    TestSnapshot snapshot = mergeSnapshot();

    assertThat(isDerivable(snapshot, List.of())).isFalse();
    assertThat(isDerivable(snapshot, stale.commits)).isTrue();
  }

  @Test
  void incrementBelowALaterOneOfTheSnapshotNeedsItsCommit() {
    stale.execute("ALTER TABLE notes ADD COLUMN views INTEGER COUNTER DEFAULT 0");
    builder.receiveFrom(stale);
    stale.commits.clear();
    stale.execute("UPDATE notes SET views = views + 10 WHERE id = 'kept'");
    scheduler.advanceTime(1_000);
    builder.execute("UPDATE notes SET views = views + 1 WHERE id = 'kept'");

    TestSnapshot snapshot = mergeSnapshot();

    assertThat(isDerivable(snapshot, List.of())).isFalse();
    assertThat(isDerivable(snapshot, stale.commits)).isTrue();
  }

  @Test
  void needsOnlyTheReusableChunksThatDifferFromTheRows() {
    TestSnapshot snapshot = mergeSnapshot();
    for (int index = 1; index < snapshot.chunks().size(); index++) {
      snapshot = snapshot.withChunk(index, ByteString.copyFromUtf8("unread"));
    }

    assertThat(isDerivable(snapshot, List.of())).isEqualTo(reusable);
  }

  private TestSnapshot mergeSnapshot() {
    int chunkValueBytes = 100;
    TestSnapshot snapshot =
        reusable
            ? new TestDraft(TestDraft.NO_BASE).buildSnapshot(builder, chunkValueBytes)
            : TestSnapshot.build(builder, SnapshotEncoder.DEFAULT_CHUNK_VALUE_BYTES);
    assertThat(snapshot.installInto(stale)).isTrue();
    return snapshot;
  }

  private boolean isDerivable(TestSnapshot snapshot, List<LocalTransaction.Output> commits) {
    try (SnapshotSource tables = stale.database.openSnapshot()) {
      return tables.isDerivableFrom(
          snapshot.chunks(),
          BigInteger.ZERO,
          visitor -> commits.forEach(commit -> visitor.accept(stale.id, commit.payload())));
    }
  }
}
