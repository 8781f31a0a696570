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

  public static void checkData(boolean condition, String reason) {
    if (!condition) {
      throw new MalformedDataException(reason);
    }
  }
}
