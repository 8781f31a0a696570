package app.dunhollow.db.error;

/**
 * The bytes of an attachment cannot be read. After {@link ErrorCode#ATTACHMENT_UNAVAILABLE}, no
 * reachable machine has them yet, and a later call can succeed. After {@link
 * ErrorCode#ATTACHMENT_ERASED}, they were erased because no row referred to them.
 */
public final class AttachmentException extends DunDbException {
  private static final long serialVersionUID = 1L;

  private AttachmentException(ErrorCode code, String message) {
    super(code, message, null);
  }

  public static AttachmentException forUnavailable(String message) {
    return new AttachmentException(ErrorCode.ATTACHMENT_UNAVAILABLE, message);
  }

  public static AttachmentException forErased(String message) {
    return new AttachmentException(ErrorCode.ATTACHMENT_ERASED, message);
  }

  @Override
  public boolean isRetryable() {
    return getCode() == ErrorCode.ATTACHMENT_UNAVAILABLE;
  }
}
