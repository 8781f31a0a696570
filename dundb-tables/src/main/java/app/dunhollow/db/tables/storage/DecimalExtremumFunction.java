package app.dunhollow.db.tables.storage;

import java.sql.SQLException;
import org.sqlite.core.Codes;

/** The scalar {@code min} or {@code max} of arguments that can be the texts of decimals. */
final class DecimalExtremumFunction extends ValueFunction {
  private final int direction;

  /** Takes -1 for the minimum and 1 for the maximum. */
  DecimalExtremumFunction(int direction) {
    this.direction = direction;
  }

  @Override
  protected void xFunc() throws SQLException {
    int bestIndex = 0;
    for (int index = 0; index < args(); index++) {
      if (value_type(index) == Codes.SQLITE_NULL) {
        result();
        return;
      }
      if (index > 0 && Integer.signum(compareArguments(index, bestIndex)) == direction) {
        bestIndex = index;
      }
    }
    setResult(readArgument(bestIndex));
  }

  private int compareArguments(int firstIndex, int secondIndex) throws SQLException {
    boolean isFirstBlob = value_type(firstIndex) == Codes.SQLITE_BLOB;
    boolean isSecondBlob = value_type(secondIndex) == Codes.SQLITE_BLOB;
    return isFirstBlob || isSecondBlob
        ? Boolean.compare(isFirstBlob, isSecondBlob)
        : DecimalCollation.compareTexts(formatArgument(firstIndex), formatArgument(secondIndex));
  }

  private String formatArgument(int index) throws SQLException {
    return switch (value_type(index)) {
      case Codes.SQLITE_INTEGER -> Long.toString(value_long(index));
      // SQLite's own text of a REAL has only 15 digits.
      case Codes.SQLITE_FLOAT ->
          Double.toString(value_double(index)).replace("Infinity", "9E999999999");
      default -> value_text(index);
    };
  }
}
