package app.dunhollow.db.tables.snapshot.column;

import static app.dunhollow.db.tables.row.MalformedDataException.checkRange;

import app.dunhollow.db.tables.row.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reverses {@link TextWriter}. Throws {@link MalformedDataException} on malformed input. */
final class TextReader {
  private static final int INITIAL_BUFFER_BYTES = 1024;

  private final byte[][] tokens;
  private final int shortCodeCount;
  private final byte[] codes;
  private final byte[] literals;
  private int codeOffset;
  private int literalOffset;
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  private int length;
  private boolean endsWithWord;

  TextReader(Vocabulary vocabulary, byte[] codes, byte[] literals) {
    tokens = vocabulary.getTokens();
    shortCodeCount = vocabulary.getShortCodeCount();
    this.codes = codes;
    this.literals = literals;
  }

  /** Reads the next text, which may have at most {@code maxBytes} bytes of UTF-8. */
  String readText(int maxBytes) {
    length = 0;
    endsWithWord = false;
    for (int code = readCode(); code != Vocabulary.END_CODE; code = readCode()) {
      if (code == Vocabulary.LITERAL_CODE) {
        int end = Vocabulary.findTerminator(literals, literalOffset);
        appendToken(literals, literalOffset, end - literalOffset, maxBytes);
        literalOffset = end + 1;
        continue;
      }
      int index = code - Vocabulary.FIRST_TOKEN_CODE;
      if (index >= shortCodeCount) {
        index = shortCodeCount + (index - shortCodeCount) * Vocabulary.PAGE_SIZE + readCode();
      }
      byte[] token = tokens[checkRange("Token index", index, tokens.length - 1)];
      appendToken(token, 0, token.length, maxBytes);
    }
    return new String(buffer, 0, length, StandardCharsets.UTF_8);
  }

  int getLastTextBytes() {
    return length;
  }

  private int readCode() {
    if (codeOffset == codes.length) {
      throw new MalformedDataException("Code stream ends after " + codeOffset + " bytes");
    }
    return codes[codeOffset++] & 0xff;
  }

  private void appendToken(byte[] source, int offset, int byteCount, int maxBytes) {
    boolean word = TextTokenizer.isWordCharacter(source[offset] & 0xff);
    int start = word && endsWithWord ? length + 1 : length;
    int end = checkRange("Text size", (long) start + byteCount, maxBytes);
    if (end > buffer.length) {
      buffer = Arrays.copyOf(buffer, (int) Math.min(maxBytes, 2L * end));
    }
    buffer[length] = ' '; // The token overwrites it unless the space is implied.
    System.arraycopy(source, offset, buffer, start, byteCount);
    length = end;
    endsWithWord = word;
  }
}
