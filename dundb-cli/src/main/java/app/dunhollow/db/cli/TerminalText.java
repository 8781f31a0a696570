package app.dunhollow.db.cli;

import java.io.Console;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Text for a terminal. */
public final class TerminalText {
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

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

  /** Prints {@code text} with its line breaks, and with every other control character escaped. */
  public static void printLines(String text, PrintWriter output) {
    text.lines().map(TerminalText::escapeControls).forEach(output::println);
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
