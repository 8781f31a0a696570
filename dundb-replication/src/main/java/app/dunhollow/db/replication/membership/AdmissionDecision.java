package app.dunhollow.db.replication.membership;

import com.google.protobuf.ByteString;
import java.time.Instant;

/** What a donor does with a join request. */
public sealed interface AdmissionDecision {
  /** Store {@code controlRecord}, then serve the joiner. */
  record Admit(ByteString controlRecord) implements AdmissionDecision {}

  /** Serve the joiner, which is a present member. */
  record AlreadyAdmitted() implements AdmissionDecision {}

  /** Decide again when a record arrives: the invitation is unknown, or needs another admitter. */
  record Defer() implements AdmissionDecision {}

  /**
   * Tell the joiner {@code code} and {@code message}.
   *
   * @param dependsOnClock whether a donor with another clock may decide otherwise
   */
  record Reject(String code, String message, boolean dependsOnClock) implements AdmissionDecision {
    public static final Reject GROUP_DELETED =
        new Reject("GROUP_DELETED", "An admin has deleted the group");
    public static final Reject ADMITTERS_REPLACED =
        new Reject(
            "INVITATION_EXPIRED",
            "The machines that count the uses of this invitation have been replaced; ask for a new invitation");
    public static final Reject USE_COUNT_LOST =
        new Reject(
            "INVITATION_EXPIRED",
            "The uses of this invitation can no longer be counted, because a machine that counted them was replaced, erased, restored or cloned; ask for a new invitation");

    public Reject(String code, String message) {
      this(code, message, false);
    }

    static Reject forExpiry(long expiresAtMillis, long wallMillis) {
      long elapsedSeconds = wallMillis / 1_000 - expiresAtMillis / 1_000;
      return new Reject(
          "INVITATION_EXPIRED",
          "The invitation expired at "
              + Instant.ofEpochMilli(expiresAtMillis)
              + ", "
              + elapsedSeconds
              + " s ago; if it is new, the inviter's clock is behind by more than that",
          true);
    }

    /** The clock was fast when the disk was created or restored, or it is slow now. */
    public static Reject forFutureLoss(long offsetMillis) {
      return new Reject(
          "INVITATION_EXPIRED",
          "The machine that counts the uses of this invitation has a data directory that is dated "
              + offsetMillis / 1_000
              + " s ahead of its clock; ask for an invitation without a use limit");
    }

    public static Reject forExhaustion(int maxUses) {
      return new Reject(
          "INVITATION_EXHAUSTED", "The invitation has no use left: maxUses=" + maxUses);
    }
  }
}
