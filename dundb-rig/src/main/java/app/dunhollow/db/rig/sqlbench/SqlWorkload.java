package app.dunhollow.db.rig.sqlbench;

import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.dataset.ValueGenerator;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Seeded rows with random UUID keys, in one of 40 tables, and Zipf-skewed access to them. */
final class SqlWorkload {
  static final String INSERT = "INSERT INTO items0 VALUES (?, ?, ?, ?, ?)";
  static final String UPDATE = "UPDATE items0 SET due_at = ? WHERE id = ?";
  static final String SELECT_ROW = "SELECT * FROM items0 WHERE id = ?";
  static final String SELECT_LIST = "SELECT * FROM items0 WHERE list_id = ? ORDER BY id";
  static final String SELECT_SUMS =
      "SELECT count(*), sum(due_at), sum(list_id), sum(unicode(id) * length(title) * length(notes)) FROM items0";
  static final List<String> SCHEMA =
      Stream.concat(
              IntStream.range(0, 40)
                  .mapToObj(
                      index ->
                          "CREATE TABLE items"
                              + index
                              + " (id TEXT NOT NULL PRIMARY KEY, list_id INTEGER, title TEXT NOT NULL, notes TEXT, due_at INTEGER)"),
              Stream.of("CREATE INDEX items_by_list ON items0 (list_id)"))
          .toList();

  private static final int ROWS_PER_LIST = 100;

  private final long seed;
  private final SplittableRandom random;
  private int rowCount;

  SqlWorkload(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  /** Inserts the same {@code count} new rows into each of {@code targets}. */
  void insertRows(Collection<SqlTarget> targets, int count) {
    for (int remaining = count; remaining > 0; remaining -= SqlBenchmark.BULK_ROW_COUNT) {
      List<Object[]> rows = generateInserts(Math.min(remaining, SqlBenchmark.BULK_ROW_COUNT));
      Tasks.runInParallel(targets, target -> target.writeRows(INSERT, rows));
    }
  }

  /** Returns the parameters of {@link #INSERT} for {@code count} new rows. */
  List<Object[]> generateInserts(int count) {
    return Stream.generate(this::generateInsert).limit(count).toList();
  }

  /** Returns the parameters of one {@link #UPDATE}. */
  List<Object[]> generateUpdate() {
    return List.<Object[]>of(new Object[] {random.nextLong(1L << 40), drawKey()});
  }

  /** Returns the parameters of {@link #UPDATE} for {@code count} distinct rows, drawn uniformly. */
  List<Object[]> generateUpdates(int count) {
    return random
        .ints(0, rowCount)
        .distinct()
        .limit(Math.min(count, rowCount))
        .mapToObj(index -> new Object[] {random.nextLong(1L << 40), getKey(index)})
        .toList();
  }

  /**
   * Returns the parameters of {@link #UPDATE} for the distinct rows of {@code drawCount} Zipf
   * draws.
   */
  List<Object[]> generateSkewedUpdates(int drawCount) {
    return Stream.generate(this::drawKey)
        .limit(drawCount)
        .distinct()
        .map(key -> new Object[] {random.nextLong(1L << 40), key})
        .toList();
  }

  String drawKey() {
    return getKey(ValueGenerator.drawZipfIndex(random, rowCount));
  }

  long drawListId() {
    return ValueGenerator.drawZipfIndex(random, Math.max(1, rowCount / ROWS_PER_LIST));
  }

  private Object[] generateInsert() {
    int index = rowCount++;
    return new Object[] {
      getKey(index),
      (long) index / ROWS_PER_LIST,
      generateText(50),
      generateText(200),
      random.nextLong(1L << 40)
    };
  }

  private String getKey(int index) {
    SplittableRandom keyRandom = new SplittableRandom(seed + index);
    return new UUID(keyRandom.nextLong(), keyRandom.nextLong()).toString();
  }

  private String generateText(int maxLength) {
    int[] letters = random.ints(random.nextInt(1, maxLength), 'a', 'z').toArray();
    return new String(letters, 0, letters.length);
  }
}
