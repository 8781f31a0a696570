package app.dunhollow.db.tables.snapshot.column;

import java.util.function.Consumer;

/**
 * Splits text into maximal runs of word characters and of other characters. A single space between
 * two words is no token, because two adjacent word tokens imply it.
 */
final class TextTokenizer {
  private TextTokenizer() {}

  /** Classifies a UTF-16 code unit or an unsigned UTF-8 byte; both give the same runs. */
  static boolean isWordCharacter(int character) {
    return character >= 0x80
        || (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || (character >= '0' && character <= '9');
  }

  static void forEachToken(String text, Consumer<String> visitor) {
    int start = 0;
    while (start < text.length()) {
      boolean word = isWordCharacter(text.charAt(start));
      int end = start + 1;
      while (end < text.length() && isWordCharacter(text.charAt(end)) == word) {
        end++;
      }
      boolean impliedSpace =
          text.charAt(start) == ' ' && end == start + 1 && start > 0 && end < text.length();
      if (!impliedSpace) {
        visitor.accept(text.substring(start, end));
      }
      start = end;
    }
  }
}
