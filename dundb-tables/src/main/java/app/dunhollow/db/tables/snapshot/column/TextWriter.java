package app.dunhollow.db.tables.snapshot.column;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** Writes texts as a stream of {@link Vocabulary} codes and a stream of literal tokens. */
final class TextWriter {
  private final Map<String, Integer> tokenIndexes = new HashMap<>();
  private final int shortCodeCount;
  private final ByteArrayOutputStream codes;
  private final ByteArrayOutputStream literals;

  TextWriter(Vocabulary vocabulary, ByteArrayOutputStream codes, ByteArrayOutputStream literals) {
    byte[][] tokens = vocabulary.getTokens();
    for (int index = 0; index < tokens.length; index++) {
      tokenIndexes.put(new String(tokens[index], StandardCharsets.UTF_8), index);
    }
    shortCodeCount = vocabulary.getShortCodeCount();
    this.codes = codes;
    this.literals = literals;
  }

  void writeText(String text) {
    if (tokenIndexes.isEmpty() && !text.isEmpty()) {
      writeToken(text);
    } else {
      TextTokenizer.forEachToken(text, this::writeToken);
    }
    codes.write(Vocabulary.END_CODE);
  }

  private void writeToken(String token) {
    Integer index = tokenIndexes.get(token);
    if (index == null) {
      codes.write(Vocabulary.LITERAL_CODE);
      Vocabulary.writeTerminatedToken(literals, token.getBytes(StandardCharsets.UTF_8));
    } else if (index < shortCodeCount) {
      codes.write(Vocabulary.FIRST_TOKEN_CODE + index);
    } else {
      int longCodeIndex = index - shortCodeCount;
      codes.write(
          Vocabulary.FIRST_TOKEN_CODE + shortCodeCount + longCodeIndex / Vocabulary.PAGE_SIZE);
      codes.write(longCodeIndex % Vocabulary.PAGE_SIZE);
    }
  }
}
