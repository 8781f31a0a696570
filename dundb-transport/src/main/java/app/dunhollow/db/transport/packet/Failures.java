package app.dunhollow.db.transport.packet;

/** Converts exceptions to the reasons that listeners receive. */
public final class Failures {
  private Failures() {}

  /** Returns the message of the root cause of {@code failure}, or its type if it has none. */
  public static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null) {
      return describeFailure(cause);
    }
    String message = failure.getMessage();
    return message == null ? failure.getClass().getSimpleName() : message;
  }
}
