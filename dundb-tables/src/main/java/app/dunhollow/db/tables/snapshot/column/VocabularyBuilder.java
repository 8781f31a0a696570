package app.dunhollow.db.tables.snapshot.column;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts the tokens of sample texts, in bounded memory, to select a {@link Vocabulary}. */
public final class VocabularyBuilder {
  private static final int MAX_CANDIDATE_COUNT = 100_000;
  private static final int MIN_OCCURRENCE_COUNT = 2;

  private final Map<String, Integer> occurrenceCounts = new HashMap<>();

  /** Counts the tokens of {@code value} if a column would encode it as text. */
  public void addValue(@Nullable Object value) {
    if (value instanceof String text && ValueKind.classifyValue(text) == ValueKind.TEXT) {
      TextTokenizer.forEachToken(text, this::addToken);
    }
  }

  public Vocabulary build() {
    return Vocabulary.fromRankedTokens(
        occurrenceCounts.entrySet().stream()
            .filter(entry -> entry.getValue() >= MIN_OCCURRENCE_COUNT)
            .sorted(
                Map.Entry.<String, Integer>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .limit(Vocabulary.MAX_TOKEN_COUNT)
            .map(Map.Entry::getKey)
            .collect(Collectors.toList()));
  }

  private void addToken(String token) {
    if (token.length() <= Vocabulary.MAX_TOKEN_CHARACTERS) {
      occurrenceCounts.merge(token, 1, Integer::sum);
    }
    if (occurrenceCounts.size() > MAX_CANDIDATE_COUNT) {
      evictRareTokens();
    }
  }

  /** Makes room, so that a table of unique tokens cannot exclude the words of later tables. */
  private void evictRareTokens() {
    for (int threshold = 1; occurrenceCounts.size() > MAX_CANDIDATE_COUNT / 2; threshold *= 2) {
      int maxEvictedCount = threshold;
      occurrenceCounts.values().removeIf(count -> count <= maxEvictedCount);
    }
  }
}
