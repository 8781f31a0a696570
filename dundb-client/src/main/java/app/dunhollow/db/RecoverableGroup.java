package app.dunhollow.db;

/**
 * A new group and its recovery key.
 *
 * @param group the group
 * @param recoveryKey the secret for {@link Device#joinGroup} or {@link Group#recoverAdmin}; no
 *     device stores it, so the founder should keep it offline
 */
public record RecoverableGroup(Group group, String recoveryKey) {
  /** Omits the secret. */
  @Override
  public String toString() {
    return "RecoverableGroup[" + group + "]";
  }
}
