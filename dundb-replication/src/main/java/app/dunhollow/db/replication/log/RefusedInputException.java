package app.dunhollow.db.replication.log;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.function.Supplier;

/** Input from a peer was refused before it changed anything. The stream ends with this code. */
public final class RefusedInputException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String code;

  public RefusedInputException(String code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns the exception for input that no correct peer sends. */
  public static RefusedInputException forViolation(String message) {
    return new RefusedInputException("PROTOCOL_VIOLATION", message);
  }

  /** Throws {@link #forViolation} with {@code message} unless {@code condition} holds. */
  public static void checkInput(boolean condition, String message) {
    if (!condition) {
      throw forViolation(message);
    }
  }

  /** Parses {@code bytes} from a peer. */
  public static <T> T parseInput(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw forViolation("Malformed message: " + e.getMessage());
    }
  }

  /** Runs a {@code decoder} that reports invalid input as {@link IllegalArgumentException}. */
  public static <T> T decodeInput(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (IllegalArgumentException e) {
      throw forViolation("Malformed message: " + e.getMessage());
    }
  }

  public String getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
