package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A change keeps search indexes valid, and rewrites only the stored data that it affects. */
class DerivedStorageTest extends VirtualGroupFixture {
  private static final String COUNT_MATCHES =
      "SELECT count(*) FROM search WHERE search MATCH 'word*'";

  @Test
  void statementWithManyFunctionCallsKeepsTheSearchIndexValid() {
    buildSearchIndex();

    writer
        .engine
        .runTransaction(
            null,
            transaction -> {
              for (int start : List.of(0, 1_500)) {
                transaction.execute(
                    "INSERT INTO items (id, note, amount) VALUES "
                        + IntStream.range(start, start + 1_500)
                            .mapToObj(
                                number ->
                                    "('" + number + "', 'word" + number + "', datetime('now'))")
                            .collect(Collectors.joining(", ")));
              }
            })
        .join();

    assertThat(writer.queryColumn(COUNT_MATCHES)).containsExactly(3_000L);
  }

  @Test
  void mergedUpdateOfAnUnindexedColumnLeavesTheSearchIndexUnchanged() {
    buildSearchIndex();
    founder.execute("UPDATE items SET note = 'word'");
    List<List<Object>> pages = queryStorage("SELECT * FROM search_data");

    founder.execute("UPDATE items SET amount = '2'");

    assertAllDevicesHave("rent=2");
    assertThat(queryStorage("SELECT * FROM search_data")).isEqualTo(pages);
  }

  @Test
  void mergedColumnRenameDoesNotCopyTheTable() {
    String rootPageSql = "SELECT rootpage FROM sqlite_master WHERE name = 'files'";
    List<List<Object>> rootPage = queryStorage(rootPageSql);

    founder.execute("ALTER TABLE files RENAME COLUMN content TO body");

    assertThat(writer.queryColumn("SELECT body FROM files")).isEmpty();
    assertThat(queryStorage(rootPageSql)).isEqualTo(rootPage);
  }

  private void buildSearchIndex() {
    founder.execute("CREATE VIRTUAL TABLE search USING fts5(note, content='items')");
    assertThat(writer.queryColumn(COUNT_MATCHES)).containsExactly(0L);
  }

  private List<List<Object>> queryStorage(String sql) {
    return writer.engine.getReader().readCommitted(store -> store.getConnection().queryRows(sql));
  }
}
