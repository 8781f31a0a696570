package app.dunhollow.db.cli.user;

import app.dunhollow.db.cli.TerminalText;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jline.utils.AttributedString;

/** Prints aligned columns in bounded memory: it aligns each batch of rows by itself. */
final class TablePrinter {
  private static final int BATCH_CHARACTER_COUNT = 1 << 20;

  /** A wider value is printed whole, but does not widen the other rows. */
  private static final int MAX_COLUMN_WIDTH = 60;

  private final PrintWriter output;
  private final int[] widths;
  private final List<List<String>> bufferedRows = new ArrayList<>();
  private long bufferedCharacterCount;
  private boolean headerPrinted;

  TablePrinter(PrintWriter output, List<String> columns) {
    this.output = output;
    widths = new int[columns.size()];
    addRow(columns);
  }

  void addRow(List<String> values) {
    List<String> cells = values.stream().map(TerminalText::escapeControls).toList();
    for (int index = 0; index < widths.length; index++) {
      widths[index] = Math.max(widths[index], measureWidth(cells.get(index)));
      bufferedCharacterCount += cells.get(index).length() + MAX_COLUMN_WIDTH;
    }
    bufferedRows.add(cells);
    if (bufferedCharacterCount > BATCH_CHARACTER_COUNT) {
      flushRows();
    }
  }

  void flushRows() {
    for (List<String> cells : bufferedRows) {
      printRow(cells);
      if (!headerPrinted) {
        printRow(Arrays.stream(widths).mapToObj("-"::repeat).toList());
        headerPrinted = true;
      }
    }
    output.flush();
    bufferedRows.clear();
    bufferedCharacterCount = 0;
  }

  private void printRow(List<String> cells) {
    for (int index = 0; index < widths.length; index++) {
      String cell = cells.get(index);
      output
          .append(cell)
          .append(
              index == widths.length - 1
                  ? System.lineSeparator()
                  : " ".repeat(widths[index] - measureWidth(cell) + 2));
    }
  }

  private static int measureWidth(String cell) {
    return Math.max(0, Math.min(MAX_COLUMN_WIDTH, new AttributedString(cell).columnLength()));
  }
}
