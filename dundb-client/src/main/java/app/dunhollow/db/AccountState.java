package app.dunhollow.db;

/** The relation between a device and an {@link Account}. */
public enum AccountState {
  /** The device has no account. */
  NONE,
  /** A restore or a link is waiting for the account's directory. */
  JOINING,
  /** The device belongs to the account. */
  ACTIVE,
  /** The account key or link code was refused; {@link AccountStatus#lastError} has the reason. */
  REJECTED,
  /** The device was removed from the account. */
  REMOVED
}
