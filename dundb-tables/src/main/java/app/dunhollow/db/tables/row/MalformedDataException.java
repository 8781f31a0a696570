package app.dunhollow.db.tables.row;

/** Bytes from a peer do not follow the format. Nothing has been changed. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedDataException(String reason) {
    super(reason);
  }

  public MalformedDataException(String reason, Throwable cause) {
    super(reason, cause);
  }

  /** Returns {@code value} if it is from 0 to {@code limit}, else throws. */
  public static int checkRange(String name, long value, int limit) {
    if (value < 0 || value > limit) {
      throw new MalformedDataException(name + " is " + value + ", expected 0 to " + limit);
    }
    return (int) value;
  }

  public static void checkData(boolean condition, String reason) {
    if (!condition) {
      throw new MalformedDataException(reason);
    }
  }
}
