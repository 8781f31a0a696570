package app.dunhollow.db.server.compatibility;

import app.dunhollow.db.SqlStatement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** What every archive contains. The archives of earlier releases depend on these exact values. */
final class StoredRows {
  static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE lists (id INTEGER PRIMARY KEY, title TEXT NOT NULL)",
          "CREATE TABLE chores (id TEXT PRIMARY KEY, title TEXT, list INTEGER REFERENCES lists)",
          "CREATE TABLE samples (number INTEGER, tag TEXT, value, PRIMARY KEY (number, tag))",
          "CREATE TABLE drafts (id TEXT PRIMARY KEY)",
          "CREATE INDEX chores_by_title ON chores (title)",
          "CREATE VIEW titles AS SELECT title FROM chores ORDER BY title");

  static final List<SqlStatement> DEFAULT_LISTS =
      List.of(SqlStatement.of("INSERT INTO lists VALUES (1, 'Kept'), (2, 'Deleted')"));

  static final String IDEMPOTENCY_KEY = "unsent-write";
  static final List<SqlStatement> UNSENT_WRITE =
      List.of(
          SqlStatement.of("INSERT INTO chores (id, title) VALUES ('d', 'Unsent') RETURNING id"));

  /** Rows of 10,000 bytes, which give a snapshot of version 5 several chunks. */
  static final int PADDING_ROW_COUNT = 12;

  private static final int SAMPLE_ROUND_COUNT = 20;
  private static final int BLOB_BYTES = 1_000;

  private StoredRows() {}

  /** Returns values of each kind that a snapshot encodes, large enough to cause a snapshot. */
  static List<Object> generateSamples() {
    Random random = new Random(1);
    List<Object> samples = new ArrayList<>();
    for (int round = 0; round < SAMPLE_ROUND_COUNT; round++) {
      byte[] blob = new byte[BLOB_BYTES];
      random.nextBytes(blob);
      String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
      samples.addAll(
          Arrays.asList(
              null,
              random.nextLong(),
              round + 0.25,
              random.nextDouble(),
              "Küche " + round,
              uuid,
              blob));
    }
    return samples;
  }
}
