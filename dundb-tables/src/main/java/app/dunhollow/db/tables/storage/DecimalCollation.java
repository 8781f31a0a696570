package app.dunhollow.db.tables.storage;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import org.sqlite.Collation;

/** Orders the texts of numbers by their exact values, and before all other text. */
final class DecimalCollation extends Collation {
  /** Parsing takes quadratic time, so a longer text counts as no number. */
  private static final int MAX_NUMBER_CHARACTERS = 1_000;

  @Override
  protected int xCompare(String first, String second) {
    BigDecimal firstNumber = parseNumber(first);
    BigDecimal secondNumber = parseNumber(second);
    if (firstNumber == null) {
      return secondNumber == null ? first.compareTo(second) : 1;
    }
    return secondNumber == null ? -1 : firstNumber.compareTo(secondNumber);
  }

  private static @Nullable BigDecimal parseNumber(String text) {
    try {
      return text.length() > MAX_NUMBER_CHARACTERS ? null : new BigDecimal(text.trim());
    } catch (NumberFormatException e) {
      return null;
    }
  }
}
