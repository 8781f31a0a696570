package app.dunhollow.db.tables.storage;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Counts the values of full size that a compiled statement can hold in native memory at once.
 *
 * <p>The driver's SQLite is built without memory statistics, so {@code hard_heap_limit} does
 * nothing. What remains is the limit on one value, which this count divides.
 */
final class ValueCounter {
  /** The result columns of EXPLAIN. */
  private static final int ADDRESS = 0;

  private static final int OPCODE = 1;
  private static final int P1 = 2;
  private static final int P2 = 3;
  private static final int P3 = 4;

  private final Set<Long> computedRegisters = new HashSet<>();

  /** Cursor, then column, to the registers that receive the column. */
  private final Map<Long, Map<Long, Set<Long>>> columnTargets = new HashMap<>();

  private final Map<Long, Set<Long>> copyTargets = new HashMap<>();
  private int coroutineCount;

  private ValueCounter() {}

  /** Runs {@code explanation}, an EXPLAIN statement. */
  static int countValues(NativeStatement explanation) throws SQLException {
    ValueCounter counter = new ValueCounter();
    // The program of a trigger starts at address 0 again. All triggers are DunDB's own.
    for (long address = 0;
        explanation.stepToNextRow() && explanation.readInteger(ADDRESS) == address;
        address++) {
      counter.addInstruction(explanation);
    }
    return counter.sumCounts();
  }

  private void addInstruction(NativeStatement row) throws SQLException {
    switch (new String(row.readBytes(OPCODE), StandardCharsets.UTF_8)) {
      case "Function", "PureFunc", "Concat", "AggStep", "AggValue", "MakeRecord" ->
          computedRegisters.add(row.readInteger(P3));
      case "Cast" -> computedRegisters.add(row.readInteger(P1));
      case "Column", "VColumn" ->
          columnTargets
              .computeIfAbsent(row.readInteger(P1), cursor -> new HashMap<>())
              .computeIfAbsent(row.readInteger(P2), column -> new HashSet<>())
              .add(row.readInteger(P3));
      case "Copy" ->
          copyTargets
              .computeIfAbsent(row.readInteger(P1), source -> new HashSet<>())
              .add(row.readInteger(P2));
      case "InitCoroutine" -> coroutineCount++;
      default -> {}
    }
  }

  /** The columns of one cursor are parts of one row, so together they count as one value. */
  private int sumCounts() {
    int count = computedRegisters.size() + coroutineCount;
    for (Map<Long, Set<Long>> columns : columnTargets.values()) {
      int rowCount = 0;
      for (Set<Long> targets : columns.values()) {
        rowCount = Math.max(rowCount, targets.size());
      }
      count += rowCount;
    }
    for (Set<Long> targets : copyTargets.values()) {
      count += targets.size() - 1;
    }
    return Math.max(1, count);
  }
}
