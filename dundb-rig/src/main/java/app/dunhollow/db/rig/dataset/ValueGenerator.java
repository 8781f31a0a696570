package app.dunhollow.db.rig.dataset;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Uuids;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws the keys and values of an organizer app. */
public final class ValueGenerator {
  static final DatasetTable.Column TITLE = new DatasetTable.Column("title", ColumnType.TEXT);

  /** With this many words, the text compresses like English. See journal/packet-links.md. */
  private static final int VOCABULARY_SIZE = 25_000;

  /** The vocabulary, most frequent word first. */
  private static final List<String> WORDS = addRareWords(loadWords());

  private static final List<String> OWNERS =
      List.of(
          "Aiko", "Bruno", "Chloe", "Dmitri", "Esther", "Femi", "Gustav", "Hana", "Isaac", "Jamila",
          "Kofi", "Lucia", "Mateo", "Nadia", "Omar", "Petra", "Ravi", "Sofia", "Tariq", "Vera");

  /** Flattens the head of the word distribution, as in the Zipf-Mandelbrot law. */
  private static final int WORD_RANK_OFFSET = 20;

  private static final long FIRST_TIMESTAMP_MILLIS = 1_767_225_600_000L;
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  private ValueGenerator() {}

  /** Returns an insert of a new row into {@code table}. */
  public static RowOperation generateInsert(DatasetTable table, RandomGenerator random) {
    Map<DatasetTable.Column, @Nullable Object> values = new LinkedHashMap<>();
    table.columns().forEach(column -> values.put(column, generateValue(column, random)));
    return new RowOperation(RowOperation.Kind.INSERT, table, generateUuid(random), values, 0);
  }

  /** Draws an index below {@code count} with probability about proportional to 1 / (index + 1). */
  public static int drawZipfIndex(RandomGenerator random, int count) {
    return drawZipfIndex(random, count, 1);
  }

  private static int drawZipfIndex(RandomGenerator random, int count, int rankOffset) {
    double rank = rankOffset * StrictMath.pow(1 + (double) count / rankOffset, random.nextDouble());
    return Math.min(count - 1, (int) rank - rankOffset);
  }

  /** Returns a version 4 UUID. */
  static String generateUuid(RandomGenerator random) {
    return Uuids.formatVersion4(random.nextLong(), random.nextLong());
  }

  static Object generateValue(DatasetTable.Column column, RandomGenerator random) {
    return switch (column.type()) {
      case TEXT -> generateText(column, random);
      case TIMESTAMP -> FIRST_TIMESTAMP_MILLIS + random.nextLong(YEAR_MILLIS);
      case BOOLEAN -> random.nextLong(2);
      case INTEGER -> random.nextLong(12);
      case REAL -> random.nextInt(1, 60_000) / 100.0;
    };
  }

  private static String generateText(DatasetTable.Column column, RandomGenerator random) {

    int wordCount = column.equals(TITLE) ? random.nextInt(2, 5) : random.nextInt(4, 16);
    StringBuilder text = new StringBuilder(generateWord(random));
    text.setCharAt(0, Character.toUpperCase(text.charAt(0)));
    for (int index = 1; index < wordCount; index++) {
      text.append(' ').append(generateWord(random));
    }
    return text.toString();
  }

  private static String generateWord(RandomGenerator random) {
    return switch (random.nextInt(30)) {
      case 0 -> OWNERS.get(drawZipfIndex(random, OWNERS.size()));
      case 1 -> Integer.toString(random.nextInt(1, 1000));
      default -> WORDS.get(drawZipfIndex(random, WORDS.size(), WORD_RANK_OFFSET));
    };
  }

  /** Appends invented words, each the start of one common word and the end of another. */
  private static List<String> addRareWords(List<String> commonWords) {
    Random random = new Random(0);
    Set<String> words = new LinkedHashSet<>(commonWords);
    while (words.size() < VOCABULARY_SIZE) {
      String first = commonWords.get(random.nextInt(commonWords.size()));
      String second = commonWords.get(random.nextInt(commonWords.size()));
      words.add(
          first.substring(0, 1 + random.nextInt(first.length()))
              + second.substring(random.nextInt(second.length())));
    }
    return List.copyOf(words);
  }

  private static List<String> loadWords() {
    try (InputStream input =
        requireNonNull(ValueGenerator.class.getResourceAsStream("words.txt"))) {
      return List.of(
          new String(input.readAllBytes(), StandardCharsets.UTF_8).trim().split("\\s+", -1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
