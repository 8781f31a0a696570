package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.snapshot.TestDraft.NO_BASE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.tables.TestDevice;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SnapshotComparisonTest {
  private static final String INSERT_NOTES =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) INSERT INTO notes (id, a) SELECT 'k' || i, 'note ' || i FROM n";

  @TempDir Path directory;
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Random random = new Random(1);
  private final RandomHistory history = new RandomHistory(random, scheduler);
  private final List<TestDevice> devices = new ArrayList<>();

  static IntStream listSeeds() {
    return SnapshotTest.listSeeds();
  }

  @AfterEach
  void closeDevices() {
    devices.forEach(TestDevice::close);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void mergeOfTheDifferingRowsEqualsAFullMerge(int seed) {
    random.setSeed(seed);
    List<TestDevice> authors = List.of(createDevice(), createDevice(), createDevice());
    authors.get(0).execute(RandomHistory.NOTES, INSERT_NOTES.formatted(40));
    authors.forEach(author -> author.receiveFrom(authors.get(0)));
    TestDevice comparing = createDevice();
    TestDevice reference = createDevice();
    for (int round = 0; round < 4; round++) {
      history.writeCommits(authors, 15);
      List.of(comparing, reference).forEach(device -> device.receiveFrom(authors.get(0)));
      history.writeCommits(authors, 5);
      TestDevice builder = history.selectElement(authors);
      int chunkValueBytes = 1 + random.nextInt(3_000);
      TestSnapshot snapshot =
          random.nextBoolean()
              ? TestSnapshot.build(builder, chunkValueBytes)
              : new TestDraft(NO_BASE).buildSnapshot(builder, chunkValueBytes);

      SnapshotCheck check = snapshot.compareWith(comparing);
      history.writeCommits(authors, 5);
      List.of(comparing, reference).forEach(device -> device.receiveFrom(authors.get(1)));
      assertThat(snapshot.installInto(comparing, check, installer -> {})).isTrue();

      SnapshotCheck emptyCheck =
          reference.database.beginSnapshotCheck(snapshot.chunks().get(0), BigInteger.ZERO);
      assertThat(snapshot.installInto(reference, emptyCheck, installer -> {})).isTrue();
      SnapshotTest.assertEqualState(comparing, reference);
    }
  }

  @Test
  void keepsOnlyTheRowsThatDiffer() {
    TestDevice builder = createDevice();
    builder.execute(RandomHistory.NOTES, INSERT_NOTES.formatted(5_000));
    TestDevice member = createDevice();
    member.receiveFrom(builder);
    builder.execute(
        "UPDATE notes SET a = 'edited' WHERE id = 'k10'",
        "UPDATE notes SET c = 1 WHERE id = 'k4000'");
    TestSnapshot snapshot = new TestDraft(NO_BASE).buildSnapshot(builder, 20_000);

    SnapshotComparison comparison = (SnapshotComparison) snapshot.compareWith(member);

    assertThat(
            IntStream.range(1, snapshot.chunks().size())
                .boxed()
                .flatMap(
                    index -> requireNonNull(comparison.findChunk(index)).differences().stream())
                .flatMap(segment -> segment.rows().stream())
                .map(row -> row.keyValues().get(0)))
        .containsExactlyInAnyOrder("k10", "k4000");
  }

  @Test
  void mergeIgnoresAComparisonWithTablesThatWereClearedSince() {
    TestDevice builder = createDevice();
    builder.execute(RandomHistory.NOTES, INSERT_NOTES.formatted(100));
    TestDevice member = createDevice();
    member.receiveFrom(builder);
    TestSnapshot snapshot = new TestDraft(NO_BASE).buildSnapshot(builder, 1_000);
    SnapshotCheck check = snapshot.compareWith(member);

    member.database.clearForReplay();

    assertThat(snapshot.installInto(member, check, installer -> {})).isTrue();
    SnapshotTest.assertEqualState(member, builder);
  }

  private TestDevice createDevice() {
    TestDevice device = new TestDevice(directory, new Environment(scheduler, random, scheduler));
    devices.add(device);
    return device;
  }
}
