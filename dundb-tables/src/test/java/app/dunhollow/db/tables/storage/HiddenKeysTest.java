package app.dunhollow.db.tables.storage;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.TestDevice;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowKeys;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HiddenKeysTest {
  private static final String UUID = "0f8fad5b-d9cb-469f-a165-70867728950e";

  /** Texts that are packed in either case or in none, and that interleave in key order. */
  private static final List<String> IDS =
      List.of(
          UUID,
          UUID.toUpperCase(Locale.ROOT),
          UUID.replace("fad", "FAD"),
          UUID.replace('-', '_'),
          UUID.replace('e', 'g'),
          UUID + "0",
          UUID.replace('e', 'é').substring(1),
          "00000000-0000-0000-0000-000000000000",
          "ffffffff-ffff-ffff-ffff-ffffffffffff",
          "FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF",
          "1",
          "z");

  @TempDir Path directory;
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Environment environment = new Environment(scheduler, new Random(1), scheduler);

  @Test
  void tombstonesAreFoundAndScannedInKeyOrderWhateverTheirStoredForm() {
    try (TestDevice device = createDeviceWithTombstones()) {
      device.database.readCommitted(
          store -> {
            TableRows rows = store.getRows(store.getCatalog().findTable("notes").getId());
            List<KeyedRow> scanned = new ArrayList<>();
            rows.scanStates((key, state) -> scanned.add(KeyedRow.fromEncodedKey(key, state)));

            assertThat(scanned)
                .extracting(row -> row.keyValues().get(0))
                .isEqualTo(IDS.stream().sorted().toList());
            for (KeyedRow row : scanned) {
              assertThat(rows.readState(row.key()).base().kind()).isEqualTo(Base.Kind.DELETE);
              assertThat(rows.mayHaveStatesBetween(row, row)).isTrue();
            }
            return null;
          });
    }
  }

  @Test
  void upgradePacksTheSameKeysAsAWrite() {
    try (SqlConnection connection = SqlConnection.openTemporary(environment)) {
      DatabaseFormat.initialize(connection);
      List<ByteString> keys =
          new ArrayList<>(IDS.stream().map(id -> RowKeys.encodeKey(List.of(id))).toList());
      keys.add(RowKeys.encodeKey(List.of(ByteString.copyFromUtf8(UUID))));
      keys.add(RowKeys.encodeKey(List.of(UUID, 1L)));
      keys.forEach(key -> connection.execute("INSERT INTO _dundb_hidden VALUES (0, ?1, ?1)", key));
      connection.execute("PRAGMA user_version = 4");

      DatabaseFormat.initialize(connection);

      List<List<Object>> rows =
          connection.queryRows(
              "SELECT key, " + HiddenKeys.UNPACKED_SQL + ", state FROM _dundb_hidden");
      assertThat(rows)
          .hasSameSizeAs(keys)
          .filteredOn(row -> ((ByteString) row.get(0)).size() == 17)
          .hasSize(5);
      for (List<Object> row : rows) {
        assertThat(row.get(0)).isEqualTo(HiddenKeys.packKey((ByteString) row.get(2)));
        assertThat(row.get(1))
            .isEqualTo(row.get(2))
            .isEqualTo(HiddenKeys.unpackKey((ByteString) row.get(0)));
      }
    }
  }

  @Test
  void tombstoneOfAUuidTakesAtMost50Bytes() {
    try (TestDevice device = new TestDevice(directory, environment)) {
      device.execute("CREATE TABLE notes (id TEXT PRIMARY KEY)");
      for (int index = 0; index < 20; index++) {
        device.execute(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) INSERT INTO notes SELECT uuid() FROM n");
        device.execute("DELETE FROM notes");
      }

      Long byteCount =
          device.database.readCommitted(
              store ->
                  (Long)
                      store
                          .getConnection()
                          .queryValue(
                              "SELECT sum(pgsize) FROM dbstat WHERE name = '_dundb_hidden'"));

      assertThat(byteCount / 20_000).isBetween(30L, 50L);
    }
  }

  private TestDevice createDeviceWithTombstones() {
    TestDevice device = new TestDevice(directory, environment);
    device.execute("CREATE TABLE notes (id TEXT PRIMARY KEY)");
    IDS.forEach(id -> device.execute("INSERT INTO notes VALUES ('" + id + "')"));
    device.execute("DELETE FROM notes");
    return device;
  }
}
