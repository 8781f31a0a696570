package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.AdmissionDecision;

/** Why a join was rejected, or why the latest sync attempt failed. */
public record ReplicaError(String code, String message) {
  /** The code with which a host refuses a group that its operator has deleted. */
  public static final String DELETED_BY_OPERATOR_CODE = "DELETED_BY_OPERATOR";

  /** The error of a replica whose group an admin has deleted. */
  public static final ReplicaError GROUP_DELETED =
      new ReplicaError(
          AdmissionDecision.Reject.GROUP_DELETED.code(),
          AdmissionDecision.Reject.GROUP_DELETED.message());

  /** The error of a device that was admitted concurrently with the revocation of its invitation. */
  public static final ReplicaError AWAITING_CONFIRMATION =
      new ReplicaError(
          "AWAITING_CONFIRMATION",
          "This device joined while its invitation was being revoked; it gets no new rows until an admin confirms it");

  /** The error of a restored device whose old key was removed before a peer had its new one. */
  public static final ReplicaError AWAITING_LINK_CONFIRMATION =
      new ReplicaError(
          AWAITING_CONFIRMATION.code(),
          "This device was restored from the backup of a removed device; it resumes when an admin confirms its device id");

  /** The error of a device that holds commits which it cannot decrypt yet. */
  public static final ReplicaError AWAITING_KEY =
      new ReplicaError(
          "AWAITING_KEY",
          "Some rows are missing until a member that holds their content key is online");

  /** The error of a device that holds commits whose key only former members have. */
  public static final ReplicaError KEY_UNAVAILABLE =
      new ReplicaError(
          "KEY_UNAVAILABLE",
          "Some rows are missing, because only a former member has their content key; they appear once that device is online or, if it was removed, joins again");

  /** A join has made no progress; the message says what it waits for. */
  public static final String JOIN_STALLED = "JOIN_STALLED";

  /** Like {@link #JOIN_STALLED}, for sync with a connected peer. */
  public static final String SYNC_STALLED = "SYNC_STALLED";

  /** Another device holds the same commits as this one, but different rows. */
  public static final String TABLES_DIVERGED = "TABLES_DIVERGED";

  /** A correctly signed snapshot could not be decrypted or decoded. */
  public static final String INVALID_SNAPSHOT = "INVALID_SNAPSHOT";

  public static ReplicaError forInvalidSnapshot(MachineId author) {
    return new ReplicaError(
        INVALID_SNAPSHOT,
        "A snapshot failed its verification; waiting for a peer that holds its commits: author="
            + author);
  }

  public static ReplicaError forLaterFormat(MachineId author) {
    return new ReplicaError(
        "UPGRADE_REQUIRED",
        "The group has changes in the format of a later DunDB release; they are stored, and are applied after an upgrade: device="
            + author);
  }
}
