package app.dunhollow.db.tables.snapshot.column;

import static app.dunhollow.db.tables.row.MalformedDataException.checkRange;

import app.dunhollow.db.tables.row.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The frequent tokens of one snapshot, shared by all of its chunks. A token's index determines its
 * code: one byte for the first {@link #getShortCodeCount} tokens, and two bytes for the others.
 */
public final class Vocabulary {
  static final int MAX_TOKEN_COUNT = 16_384;
  static final int MAX_TOKEN_CHARACTERS = 32;

  /** The code that ends a text. */
  static final int END_CODE = 0;

  /** The code of a token that is spelled out in the literal stream. */
  static final int LITERAL_CODE = 1;

  static final int FIRST_TOKEN_CODE = 2;

  /** Ends a spelled-out token. UTF-8 never contains this byte. */
  static final byte TERMINATOR = (byte) 0xff;

  /** The number of two-byte codes with the same first byte. */
  static final int PAGE_SIZE = 256;

  /** The size limit of {@link #toByteArray}; a UTF-16 code unit takes up to 3 bytes of UTF-8. */
  public static final int MAX_BYTES = MAX_TOKEN_COUNT * (3 * MAX_TOKEN_CHARACTERS + 1);

  /** With it, each text is one literal token. */
  public static final Vocabulary EMPTY = new Vocabulary(new byte[0][]);

  private final byte[][] tokens;

  private Vocabulary(byte[][] tokens) {
    this.tokens = tokens;
  }

  /** Reverses {@link #toByteArray}; throws {@link MalformedDataException} on other input. */
  public static Vocabulary parse(byte[] bytes) {
    List<byte[]> tokens = new ArrayList<>();
    int start = 0;
    while (start < bytes.length) {
      int end = findTerminator(bytes, start);
      tokens.add(Arrays.copyOfRange(bytes, start, end));
      checkRange("Token count", tokens.size(), MAX_TOKEN_COUNT);
      start = end + 1;
    }
    return new Vocabulary(tokens.toArray(new byte[0][]));
  }

  /** Creates the vocabulary of {@code rankedTokens}, which lists the most frequent token first. */
  static Vocabulary fromRankedTokens(List<String> rankedTokens) {
    String[] tokens = rankedTokens.toArray(new String[0]);
    // Codes within a page have equal length, and a sorted page compresses better.
    for (int start = countShortCodes(tokens.length); start < tokens.length; start += PAGE_SIZE) {
      Arrays.sort(tokens, start, Math.min(tokens.length, start + PAGE_SIZE));
    }
    return new Vocabulary(
        Arrays.stream(tokens)
            .map(token -> token.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new));
  }

  public byte[] toByteArray() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (byte[] token : tokens) {
      writeTerminatedToken(output, token);
    }
    return output.toByteArray();
  }

  static void writeTerminatedToken(ByteArrayOutputStream output, byte[] token) {
    output.write(token, 0, token.length);
    output.write(TERMINATOR);
  }

  /** Returns the end offset of the nonempty, terminated token at {@code start}. */
  static int findTerminator(byte[] bytes, int start) {
    for (int offset = start + 1; offset < bytes.length; offset++) {
      if (bytes[offset] == TERMINATOR) {
        return offset;
      }
    }
    throw new MalformedDataException("Token at offset " + start + " has no terminator");
  }

  /** Returns the UTF-8 tokens by index. The caller must not modify them. */
  byte[][] getTokens() {
    return tokens;
  }

  int getShortCodeCount() {
    return countShortCodes(tokens.length);
  }

  private static int countShortCodes(int tokenCount) {
    int pageCount = (tokenCount + PAGE_SIZE - 1) / PAGE_SIZE;
    return PAGE_SIZE - FIRST_TOKEN_CODE - pageCount;
  }
}
