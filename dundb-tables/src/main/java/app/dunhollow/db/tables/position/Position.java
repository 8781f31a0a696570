package app.dunhollow.db.tables.position;

import java.util.ArrayList;
import java.util.List;

/**
 * A node of the tree whose in-order traversal is a list. Its text sorts in that order, also with
 * NOCASE. See journal/list-positions.md.
 *
 * <pre>
 * text    = root "!" segment... "m" suffix
 * segment = ("j" writer | "k" | "q" | "r" writer) number
 * </pre>
 *
 * @param root empty, or an app's own key, which all positions below it follow
 */
record Position(String root, List<Segment> segments) {

  static final int RADIX = 36;
  static final int WRITER_LENGTH = 7;
  static final int SUFFIX_LENGTH = 5;

  private static final char ROOT_END = '!';
  private static final char LEFT = 'j';
  private static final char LEFT_OF_SAME_WRITER = 'k';
  private static final char END = 'm';
  private static final char RIGHT_OF_SAME_WRITER = 'q';
  private static final char RIGHT = 'r';

  /** A number starts with this digit plus its digit count, or minus that if it is negative. */
  private static final int ZERO_DIGIT = 18;

  private static final int MAX_DIGIT_COUNT = 11;

  /**
   * One of a writer's children of a node. A run of inserts after it counts {@code number} up from
   * 0, and a run before it counts down.
   */
  record Segment(boolean isLeft, String writer, long number) {
    boolean hasRunOf(Segment other) {
      return isLeft == other.isLeft && writer.equals(other.writer);
    }
  }

  /** Any text that is no result of {@link #toText} is a root without segments. */
  static Position parse(String text) {
    int rootEnd = text.lastIndexOf(ROOT_END);
    int end = text.length() - SUFFIX_LENGTH - 1;
    List<Segment> segments = new ArrayList<>();
    int index = rootEnd + 1;
    String writer = "";
    while (rootEnd >= 0 && index < end) {
      char kind = text.charAt(index++);
      if ((kind == LEFT || kind == RIGHT) && index + WRITER_LENGTH < end) {
        writer = text.substring(index, index + WRITER_LENGTH);
        index += WRITER_LENGTH;
      }
      int signedCount = Character.digit(text.charAt(index++), RADIX) - ZERO_DIGIT;
      int digitCount = Math.min(Math.abs(signedCount), MAX_DIGIT_COUNT);
      long magnitude = 0;
      for (; digitCount > 0 && index < end; digitCount--) {
        int digit = Character.digit(text.charAt(index++), RADIX);
        magnitude = magnitude * RADIX + (signedCount < 0 ? RADIX - 1 - digit : digit);
      }
      segments.add(new Segment(kind < END, writer, signedCount < 0 ? -magnitude : magnitude));
    }
    Position position = new Position(text.substring(0, Math.max(0, rootEnd)), segments);
    return !segments.isEmpty()
            && !segments.get(0).writer().isEmpty()
            && position.toText(text.substring(end + 1)).equals(text)
        ? position
        : new Position(text, List.of());
  }

  /** Returns the first {@code depth} segments, followed by {@code last}. */
  Position withSegment(int depth, Segment last) {
    List<Segment> path = new ArrayList<>(segments.subList(0, depth));
    path.add(last);
    return new Position(root, path);
  }

  String toText(String suffix) {
    StringBuilder text = new StringBuilder(root).append(ROOT_END);
    String parentWriter = "";
    for (Segment segment : segments) {
      if (segment.writer().equals(parentWriter)) {
        text.append(segment.isLeft() ? LEFT_OF_SAME_WRITER : RIGHT_OF_SAME_WRITER);
      } else {
        text.append(segment.isLeft() ? LEFT : RIGHT).append(segment.writer());
      }
      parentWriter = segment.writer();
      appendNumber(text, segment.number());
    }
    return text.append(END).append(suffix).toString();
  }

  private static void appendNumber(StringBuilder text, long number) {
    String digits = number == 0 ? "" : Long.toString(Math.abs(number), RADIX);
    text.append(Character.forDigit(ZERO_DIGIT + Long.signum(number) * digits.length(), RADIX));
    for (int index = 0; index < digits.length(); index++) {
      int digit = Character.digit(digits.charAt(index), RADIX);
      text.append(Character.forDigit(number < 0 ? RADIX - 1 - digit : digit, RADIX));
    }
  }
}
