package app.dunhollow.db.error;

/** Other calls held a shared resource for too long. Nothing was changed, and a retry is safe. */
public final class BusyException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public BusyException(String message) {
    super(ErrorCode.BUSY, message, null);
  }
}
