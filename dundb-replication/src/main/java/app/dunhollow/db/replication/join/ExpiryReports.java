package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.Refusal;
import java.util.HashMap;
import java.util.Map;

/** Counts the donors that told a joiner of an expiry, because one clock may be wrong. */
final class ExpiryReports {
  /** A smaller difference can be the delay of the report. */
  private static final long MIN_REPORTED_OFFSET_SECONDS = 10;

  private final Map<MachineId, Integer> quorums = new HashMap<>();

  /** Returns {@code ExpiryReport.quorum}: a majority of the hosts decides, else the inviter. */
  static int computeQuorum(Membership membership, MachineId donor, boolean donorIsInviter) {
    if (membership.getHosts().isEmpty()) {
      return donorIsInviter ? 1 : 0;
    }
    return membership.isHost(donor) ? membership.getHosts().size() / 2 + 1 : 0;
  }

  /** Returns the error of {@code refusal}, with the offset of its clock from {@code wallMillis}. */
  static ReplicaError describeReport(MachineId donor, Refusal refusal, long wallMillis) {
    long offsetSeconds = Math.round(refusal.getExpiry().getWallMillis() / 1e3 - wallMillis / 1e3);
    String message = refusal.getMessage();
    if (Math.abs(offsetSeconds) >= MIN_REPORTED_OFFSET_SECONDS) {
      message +=
          ". The clock of donor "
              + donor
              + " is "
              + Math.abs(offsetSeconds)
              + (offsetSeconds > 0 ? " s ahead of" : " s behind")
              + " this device's";
    }
    return new ReplicaError(refusal.getCode(), message);
  }

  /** Returns whether the expiry is final: it has its quorum, or no candidate is left to ask. */
  boolean addReport(MachineId donor, int quorum, int candidateCount) {
    quorums.put(donor, quorum);
    return quorums.size() >= candidateCount
        || (quorum > 0 && quorums.values().stream().filter(each -> each > 0).count() >= quorum);
  }
}
