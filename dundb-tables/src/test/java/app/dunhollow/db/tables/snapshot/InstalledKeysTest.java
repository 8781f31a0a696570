package app.dunhollow.db.tables.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.tables.TestDevice;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InstalledKeysTest {
  private static final ByteString TABLE_ID = ByteString.copyFromUtf8("table");

  @Test
  void recognizesEachRepeatedKeyOfATable() {
    InstalledKeys keys = new InstalledKeys(10);

    assertThat(keys.addKeys(TABLE_ID, createRows(0, 300))).isTrue();
    assertThat(keys.addKeys(TABLE_ID, createRows(300, 600))).isTrue();
    assertThat(keys.addKeys(ByteString.copyFromUtf8("other"), createRows(0, 300))).isTrue();
    assertThat(IntStream.range(0, 600))
        .noneMatch(index -> keys.addKeys(TABLE_ID, createRows(index, index + 1)));
  }

  @Test
  void installationMergesWithRowsThatArriveBetweenItsChunks(@TempDir Path directory) {
    VirtualScheduler scheduler = new VirtualScheduler();
    Environment environment = new Environment(scheduler, new Random(1), scheduler);
    try (TestDevice builder = new TestDevice(directory, environment);
        TestDevice joiner = new TestDevice(directory, environment)) {
      builder.execute(
          RandomHistory.NOTES,
          "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100) INSERT INTO notes (id) SELECT 'k' || i FROM n");
      List<ByteString> chunks =
          new TestDraft(TestDraft.NO_BASE).buildSnapshot(builder, 1_000).chunks();
      builder.execute("DELETE FROM notes");
      SnapshotInstaller installer = joiner.database.beginSnapshot(chunks.get(0), BigInteger.ZERO);
      installer.installChunk(1, chunks.get(1));

      joiner.receiveFrom(builder);
      IntStream.range(2, chunks.size())
          .forEach(index -> installer.installChunk(index, chunks.get(index)));

      assertThat(installer.finish()).isTrue();
      joiner.database.commit(new TreeMap<>(Bytes.ORDER));
      SnapshotTest.assertEqualState(joiner, builder);
    }
  }

  private static List<KeyedRow> createRows(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> RowKeys.encodeKey(List.of("key " + index)))
        .map(key -> KeyedRow.fromEncodedKey(key, RowState.EMPTY))
        .toList();
  }
}
