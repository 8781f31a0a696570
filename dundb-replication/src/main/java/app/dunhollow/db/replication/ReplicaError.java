package app.dunhollow.db.replication;

import app.dunhollow.db.replication.membership.AdmissionDecision;

/** Why a join was rejected, or why the latest sync attempt failed. */
public record ReplicaError(String code, String message) {
  /** The error of a replica whose group an admin has deleted. */
  public static final ReplicaError GROUP_DELETED =
      new ReplicaError(
          AdmissionDecision.Reject.GROUP_DELETED.code(),
          AdmissionDecision.Reject.GROUP_DELETED.message());

  /** A correctly signed snapshot could not be decrypted or decoded. */
  public static final String INVALID_SNAPSHOT = "INVALID_SNAPSHOT";
}
