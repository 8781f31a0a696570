package app.dunhollow.db.replication;

/** Why a join was rejected, or why the latest sync attempt failed. */
public record ReplicaError(String code, String message) {
  /** A correctly signed snapshot could not be decrypted or decoded. */
  public static final String INVALID_SNAPSHOT = "INVALID_SNAPSHOT";
}
