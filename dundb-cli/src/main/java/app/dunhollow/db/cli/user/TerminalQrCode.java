package app.dunhollow.db.cli.user;

import app.dunhollow.db.server.node.QrCodes;
import java.util.ArrayList;
import java.util.List;

/** Draws a QR code with two rows of modules per line of text. */
final class TerminalQrCode {
  private static final String BLACK_ON_WHITE = "\033[30;107m";
  private static final String RESET_COLORS = "\033[0m";

  /** Indexed by 1 if the upper module is dark, plus 2 if the lower one is. */
  private static final String HALF_BLOCKS = " ▀▄█";

  private TerminalQrCode() {}

  /** Returns the lines of a QR code, in explicit colors so that it scans on a dark theme too. */
  static List<String> drawLines(String text) {
    List<String> rows = QrCodes.encodeRows(text);
    List<String> lines = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex += 2) {
      String upper = rows.get(rowIndex);
      String lower = rows.get(Math.min(rowIndex + 1, rows.size() - 1));
      StringBuilder line = new StringBuilder(BLACK_ON_WHITE);
      for (int index = 0; index < upper.length(); index++) {
        line.append(
            HALF_BLOCKS.charAt((upper.charAt(index) - '0') + 2 * (lower.charAt(index) - '0')));
      }
      lines.add(line + RESET_COLORS);
    }
    return lines;
  }
}
