package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.sql.DecimalPlaceholders;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.sqlite.Collation;
import org.sqlite.Function;

/** Orders the texts of numbers by their exact values, and before all other text. */
final class DecimalCollation extends Collation {
  /** Parsing takes quadratic time, so a longer text counts as no number. */
  private static final int MAX_NUMBER_CHARACTERS = 1_000;

  /** Registers the collation, and the functions that compare by it. */
  static void registerCallbacks(Connection connection) throws SQLException {
    Collation.create(connection, DecimalPlaceholders.COLLATION, new DecimalCollation());
    String prefix = DecimalPlaceholders.FUNCTION_PREFIX;
    int flags = Function.FLAG_DETERMINISTIC;
    Function.create(connection, prefix + "min", new DecimalExtremumFunction(-1), flags);
    Function.create(connection, prefix + "max", new DecimalExtremumFunction(1), flags);
  }

  @Override
  protected int xCompare(String first, String second) {
    return compareTexts(first, second);
  }

  static int compareTexts(String first, String second) {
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
