package app.dunhollow.db.error;

/**
 * The call needs a higher feature level than its group has. Nothing was changed. The group's status
 * names the machines that need an upgrade.
 */
public final class FeatureLevelException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public FeatureLevelException(String message) {
    super(ErrorCode.FEATURE_LEVEL_TOO_LOW, message, null);
  }
}
