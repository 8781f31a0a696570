package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.EntryForwarder;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.LogPosition;
import app.dunhollow.db.server.proto.Append;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** The {@link EntryForwarder} of one group, on the host's {@link ReplicationSender}. */
final class GroupForwarder implements EntryForwarder {
  /** More belongs in a session, whose flow control does not delay the other groups. */
  private static final int MAX_APPEND_BYTES = 64 * 1024;

  private final GroupId groupId;
  private final ReplicationSender sender;
  private final Executor executor;
  private final Runnable onReport;
  private final Map<MachineId, LogPosition> storedPrefixes = new HashMap<>(0);
  private LogPosition sentPrefix = LogPosition.getDefaultInstance();
  private int pendingCount;
  private boolean failed;

  /** {@code onReport} runs on {@code executor}, which is the group's. */
  GroupForwarder(GroupId groupId, ReplicationSender sender, Executor executor, Runnable onReport) {
    this.groupId = groupId;
    this.sender = sender;
    this.executor = executor;
    this.onReport = onReport;
  }

  @Override
  public boolean canReachHosts(List<Endpoint> otherHosts) {
    for (Endpoint host : otherHosts) {
      if (!sender.canReachHost(host.id())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean tryForward(EntryLog log, long startPosition, List<Endpoint> otherHosts) {
    LogPosition prefix = log.getPrefix();
    if (otherHosts.isEmpty() || prefix.equals(sentPrefix)) {
      return true;
    }
    List<ByteString> entries = log.readPlainEntries(startPosition, MAX_APPEND_BYTES);
    if (entries == null) {
      return false;
    }
    Append append =
        Append.newBuilder()
            .setGroupId(groupId.bytes())
            .addAllEntries(entries)
            .setFrontierHash(log.getAncestry().computeFrontierHash(List.of()))
            .setPosition(prefix.getPosition())
            .setRunningHash(prefix.getRunningHash())
            .build();
    sentPrefix = prefix;
    for (Endpoint host : otherHosts) {
      pendingCount++;
      sender.sendAppend(
          host, append, stored -> executor.execute(() -> recordReport(host.id(), prefix, stored)));
    }
    return true;
  }

  @Override
  public long getStoredPosition(MachineId host, EntryLog log) {
    LogPosition prefix = storedPrefixes.get(host);
    return prefix != null && log.hasPrefix(prefix) ? prefix.getPosition() : 0;
  }

  @Override
  public boolean isPending() {
    return pendingCount > 0 || failed;
  }

  @Override
  public boolean takeFailure() {
    boolean hasFailed = failed;
    failed = false;
    return hasFailed;
  }

  boolean hasFailed() {
    return failed;
  }

  /** Makes the engine sync the group in sessions. */
  void markFailed() {
    failed = true;
  }

  @Override
  public void discardReports() {
    if (pendingCount == 0) {
      storedPrefixes.clear();
      sentPrefix = LogPosition.getDefaultInstance();
    }
  }

  private void recordReport(MachineId host, LogPosition prefix, boolean stored) {
    pendingCount--;
    if (stored) {
      storedPrefixes.put(host, prefix);
    } else {
      failed = true;
      storedPrefixes.remove(host);
    }
    onReport.run();
  }
}
