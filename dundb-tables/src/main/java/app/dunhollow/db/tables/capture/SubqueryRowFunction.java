package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.ValueFunction;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows of {@link CachedSubqueries} in the running write's frame. Its first arguments are
 * an operation and the subquery's number.
 */
final class SubqueryRowFunction extends ValueFunction {
  static final String NAME = Names.INTERNAL_PREFIX + "subquery_row";

  /** Returns 1 before the subquery's first evaluation, and 0 afterward. */
  static final int START = 0;

  /** Takes the values of the subquery's row, and returns true. */
  static final int SAVE = 1;

  /** Takes a column's index, and returns its value. Without one, returns whether there is a row. */
  static final int READ = 2;

  private final TriggerStack stack;

  SubqueryRowFunction(TriggerStack stack) {
    this.stack = stack;
  }

  /** Returns a call without its further arguments and its closing parenthesis. */
  static String startCall(int operation, int subqueryNumber) {
    return NAME + "(" + operation + ", " + subqueryNumber;
  }

  @Override
  protected void xFunc() throws SQLException {
    Map<Integer, List<@Nullable Object>> rows = stack.getFrame().getSubqueryRows();
    int number = value_int(1);
    switch (value_int(0)) {
      case START -> result(rows.putIfAbsent(number, List.of()) == null ? 1 : 0);
      case SAVE -> {
        List<@Nullable Object> row = new ArrayList<>();
        for (int index = 2; index < args(); index++) {
          row.add(readArgument(index));
        }
        rows.put(number, row);
        result(1);
      }
      default -> {
        List<@Nullable Object> row = rows.getOrDefault(number, List.of());
        setResult(args() == 2 ? (Object) (long) row.size() : row.get(value_int(2)));
      }
    }
  }
}
