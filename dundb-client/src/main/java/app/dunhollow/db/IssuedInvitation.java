package app.dunhollow.db;

/**
 * A new invitation. Its text cannot be retrieved later.
 *
 * @param id names the invitation in {@link Group#revokeInvitation}; not secret
 * @param text the bearer secret for {@link Device#joinGroup}, short enough for a QR code
 */
public record IssuedInvitation(String id, String text) {
  /** Omits the secret. */
  @Override
  public String toString() {
    return "IssuedInvitation[id=" + id + "]";
  }
}
