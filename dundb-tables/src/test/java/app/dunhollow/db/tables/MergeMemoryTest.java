package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge holds only a few of a large commit's decoded values at once. */
class MergeMemoryTest extends TwoDeviceFixture {
  @Test
  void largePayloadRetainsNoDecodedRow() {
    Iterable<RowUpdate> rows = writeLargeRows();

    assertThat(rows.iterator().next().key()).isNotSameAs(rows.iterator().next().key());
  }

  @Test
  void largeRowIsStoredBeforeTheNextIsDecoded() {
    SqlConnection connection = second.database.getTableStore().getConnection();
    List<Object> storedCounts = new ArrayList<>();
    Iterable<RowUpdate> rows = writeLargeRows();
    Iterable<RowUpdate> observedRows =
        () ->
            StreamSupport.stream(rows.spliterator(), false)
                .peek(row -> storedCounts.add(connection.queryValue("SELECT count(*) FROM notes")))
                .iterator();

    second.database.getMerger().mergeUpdates(observedRows);

    assertThat(storedCounts).containsExactly(0L, 1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a"})
  void longTextKeepsSurrogatePairsAtEitherParity(String prefix) {
    String text = prefix + Character.toString(0x1F600).repeat(100_000);
    BinaryWriter writer = new BinaryWriter();

    writer.writeText(text);

    assertThat(new BinaryReader(writer.toByteString()).readText().equals(text)).isTrue();
  }

  private Iterable<RowUpdate> writeLargeRows() {
    first.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)");
    second.receiveFrom(first);
    first.execute(
        withNumbers(3) + "INSERT INTO notes SELECT n, hex(zeroblob(750000)) FROM numbers");
    return first.decodeLastCommit().rows();
  }
}
