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
import java.util.function.Supplier;

/** The {@link EntryForwarder} of one group, on the host's {@link ReplicationSender}. */
final class GroupForwarder implements EntryForwarder {
  /** More belongs in a session, whose flow control does not delay the other groups. */
  private static final int MAX_APPEND_BYTES = 64 * 1024;

  /** So many appends leave without a delay after one from another owner. */
  private static final int PROMPT_APPEND_COUNT = 16;

  /** A prefix of the log, and the number of the append that ended with it. */
  private record SentPrefix(long appendNumber, LogPosition prefix) {}

  /** The number of hosts that have not failed one append. */
  private static final class AppendState {
    int hostCount;

    AppendState(int hostCount) {
      this.hostCount = hostCount;
    }
  }

  private final GroupId groupId;
  private final ReplicationSender sender;
  private final Executor executor;
  private final Runnable onReport;
  private final Supplier<HostedGroups.Listener> listener;
  private final Map<MachineId, SentPrefix> storedPrefixes = new HashMap<>(0);
  private LogPosition sentPrefix = LogPosition.getDefaultInstance();
  private long appendCount;
  private long promptUntilAppendCount;
  private int pendingCount;
  private boolean failed;

  /** {@code onReport} runs on {@code executor}, which is the group's. */
  GroupForwarder(
      GroupId groupId,
      ReplicationSender sender,
      Executor executor,
      Runnable onReport,
      Supplier<HostedGroups.Listener> listener) {
    this.groupId = groupId;
    this.sender = sender;
    this.executor = executor;
    this.onReport = onReport;
    this.listener = listener;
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
    SentPrefix sent = new SentPrefix(++appendCount, prefix);
    AppendState state = new AppendState(otherHosts.size());
    Endpoint spareHost = mayDelayAppends() ? sender.selectSpareHost(otherHosts) : null;
    for (Endpoint host : otherHosts) {
      pendingCount++;
      sender.sendAppend(
          host,
          append,
          host.equals(spareHost),
          stored -> executor.execute(() -> recordReport(host.id(), sent, state, stored)));
    }
    return true;
  }

  @Override
  public long getStoredPosition(MachineId host, EntryLog log) {
    SentPrefix stored = storedPrefixes.get(host);
    return stored != null && log.hasPrefix(stored.prefix()) ? stored.prefix().getPosition() : 0;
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

  /** Records that devices write to another owner too. */
  void recordReceivedAppend() {
    promptUntilAppendCount = appendCount + PROMPT_APPEND_COUNT;
  }

  /** Returns false if a delayed append would probably cross another owner's, which fails both. */
  boolean mayDelayAppends() {
    return appendCount >= promptUntilAppendCount;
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

  @Override
  public void requestComparison(List<MachineId> hosts) {
    listener.get().onUnconfirmed(hosts);
  }

  /** The reports of one host can arrive in another order than their appends were sent. */
  private void recordReport(MachineId host, SentPrefix sent, AppendState state, boolean stored) {
    pendingCount--;
    if (stored) {
      storedPrefixes.merge(
          host,
          sent,
          (known, added) -> known.appendNumber() > added.appendNumber() ? known : added);
    } else {
      // Only the copy that a majority does not need can wait for the repair.
      failed = failed || --state.hostCount == 0 || !listener.get().tryDeferAppend(host, groupId);
      storedPrefixes.remove(host);
    }
    onReport.run();
  }
}
