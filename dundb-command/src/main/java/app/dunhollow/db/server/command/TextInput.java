package app.dunhollow.db.server.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.LimitExceededException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the text files that users pass to commands: UTF-8, with or without a byte-order mark. */
public final class TextInput {
  private static final int MAX_BYTES = 16 << 20;

  private TextInput() {}

  public static String readFile(Path file) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new InvalidRequestException("File " + file + " does not exist or is a directory");
    }
    try (InputStream input = Files.newInputStream(file)) {
      return readStream(input, "File " + file);
    }
  }

  /** Reads {@code input} to its end; {@code sourceName} starts the message of an error. */
  public static String readStream(InputStream input, String sourceName) throws IOException {
    byte[] bytes = input.readNBytes(MAX_BYTES + 1);
    if (bytes.length > MAX_BYTES) {
      throw new LimitExceededException(
          sourceName + " has more than the limit of " + MAX_BYTES + " bytes");
    }
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes))
          .toString()
          .replaceFirst("^\\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new InvalidRequestException(
          sourceName + " has an unsupported encoding, expected UTF-8", e);
    }
  }
}
