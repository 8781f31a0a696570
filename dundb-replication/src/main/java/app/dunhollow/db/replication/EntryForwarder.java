package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.log.EntryLog;
import java.util.List;

/**
 * Passes one group's new entries to its other hosts without a session. Confined to the group's
 * executor. After each report or failure, it causes a pass of the group's replica.
 */
public interface EntryForwarder {
  /** Returns whether all of {@code otherHosts} accept entries without a session at present. */
  boolean canReachHosts(List<Endpoint> otherHosts);

  /**
   * Sends the items after {@code startPosition} of the durable {@code log}, which may be none, and
   * asks each host for a report. Returns false if these items need a session.
   */
  boolean tryForward(EntryLog log, long startPosition, List<Endpoint> otherHosts);

  /** Sends each host that has reported another frontier what it lacks of the durable log. */
  void sendRetries(EntryLog log);

  /** Returns the prefix of {@code log} that {@code host} has reported as stored, or 0. */
  long getStoredPosition(MachineId host, EntryLog log);

  /** Returns whether a report or a retry is awaited, or a failure has yet to be taken. */
  boolean isPending();

  /** Returns whether a host has refused entries or has not answered since the previous call. */
  boolean takeFailure();

  /**
   * Forgets the reports unless another is awaited. Call it after each pass: a host can lose its
   * disk after a report, which must then not count for a later request.
   */
  void discardReports();

  /** Makes {@code hosts}, which have not confirmed the log in time, compare their digests soon. */
  void requestComparison(List<MachineId> hosts);
}
