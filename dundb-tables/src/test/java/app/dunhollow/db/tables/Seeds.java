package app.dunhollow.db.tables;

import java.util.stream.LongStream;

/** The seeds of the randomized tests. {@code -Ddundb.seeds=N} searches more of them. */
final class Seeds {
  static final String SOURCE = "app.dunhollow.db.tables.Seeds#listSeeds";

  private Seeds() {}

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("dundb.seeds", 10));
  }
}
