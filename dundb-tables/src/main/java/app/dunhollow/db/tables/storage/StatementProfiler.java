package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.sql.Names;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Derives a {@link StatementProfile} from the instructions of a compiled statement. */
final class StatementProfiler {
  /** The result columns of EXPLAIN. */
  private static final int ADDRESS = 0;

  private static final int OPCODE = 1;
  private static final int P1 = 2;
  private static final int P2 = 3;
  private static final int P3 = 4;
  private static final int P4 = 5;

  private static final Set<String> VOLATILE_FUNCTIONS =
      Set.of(
          "random",
          "randomblob",
          "uuid",
          "position_between",
          "date",
          "time",
          "datetime",
          "julianday",
          "unixepoch",
          "strftime",
          "timediff",
          "current_date",
          "current_time",
          "current_timestamp");

  private final Set<Long> computedRegisters = new HashSet<>();

  /** Cursor, then column, to the registers that receive the column. */
  private final Map<Long, Map<Long, Set<Long>>> columnTargets = new HashMap<>();

  private final Map<Long, Set<Long>> copyTargets = new HashMap<>();
  private final Set<String> functions = new HashSet<>();
  private int coroutineCount;
  private int resultCount;
  private int valueCount;
  private boolean hasLoop;

  private StatementProfiler() {}

  /** Runs {@code explanation}, an EXPLAIN statement. */
  static StatementProfile createProfile(NativeStatement explanation, boolean hasAppTriggers)
      throws SQLException {
    StatementProfiler profiler = new StatementProfiler();
    boolean isAppProgram = true;
    for (boolean isFirst = true; explanation.stepToNextRow(); isFirst = false) {
      // The program of a trigger starts at address 0 again, with a comment that names it.
      if (!isFirst && explanation.readInteger(ADDRESS) == 0) {
        if (!hasAppTriggers) {
          break;
        }
        profiler.finishProgram();
        isAppProgram =
            explanation.readValue(P4, null) instanceof String comment
                && comment.startsWith("-- TRIGGER " + Names.APP_TRIGGER_PREFIX);
      }
      if (isAppProgram) {
        profiler.addInstruction(explanation);
      }
    }
    profiler.finishProgram();
    return new StatementProfile(
        Math.max(1, profiler.valueCount),
        profiler.hasLoop || profiler.resultCount > 1,
        Collections.disjoint(profiler.functions, VOLATILE_FUNCTIONS),
        profiler.functions.contains("printf") || profiler.functions.contains("format"));
  }

  private void addInstruction(NativeStatement row) throws SQLException {
    switch (new String(row.readBytes(OPCODE), StandardCharsets.UTF_8)) {
      case "Function", "PureFunc" -> {
        computedRegisters.add(row.readInteger(P3));
        String signature = new String(row.readBytes(P4), StandardCharsets.UTF_8);
        functions.add(signature.substring(0, signature.indexOf('(')));
      }
      case "ResultRow" -> resultCount++;
      case "Next", "Prev", "SorterNext", "VNext", "Rewind", "Gosub" -> hasLoop = true;
      case "Concat", "AggStep", "AggValue", "MakeRecord" ->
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
  private void finishProgram() {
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
    valueCount += count;
    hasLoop |= coroutineCount > 0;
    coroutineCount = 0;
    computedRegisters.clear();
    columnTargets.clear();
    copyTargets.clear();
  }
}
