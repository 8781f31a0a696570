package app.dunhollow.db.cli;

import app.dunhollow.db.server.node.QrCodes;
import java.io.Console;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Text for a terminal. */
public final class TerminalText {
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");
  private static final String BLACK_ON_WHITE = "\033[30;107m";
  private static final String RESET_COLORS = "\033[0m";

  /** Indexed by 1 if the upper module is dark, plus 2 if the lower one is. */
  private static final String HALF_BLOCKS = " ▀▄█";

  private TerminalText() {}

  /** Returns whether standard input and output are a terminal. */
  public static boolean isInteractive() {
    return Optional.ofNullable(System.console()).filter(TerminalText::isTerminal).isPresent();
  }

  /** From Java 22 on, a pipe can have a console too. */
  private static boolean isTerminal(Console console) {
    try {
      return (boolean) Console.class.getMethod("isTerminal").invoke(console);
    } catch (ReflectiveOperationException e) {
      return true;
    }
  }

  /** Makes control characters visible, so that a row value cannot send commands to the terminal. */
  public static String escapeControls(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(escapeCharacter(match.group().charAt(0))));
  }

  /** Returns the lines of a QR code, in explicit colors so that it scans on a dark theme too. */
  public static List<String> drawQrCode(String text) {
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

  private static String escapeCharacter(char character) {
    return switch (character) {
      case '\n' -> "\\n";
      case '\r' -> "\\r";
      case '\t' -> "\\t";
      default -> "\\u%04x".formatted((int) character);
    };
  }
}
