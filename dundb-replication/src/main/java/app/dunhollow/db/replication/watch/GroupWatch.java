package app.dunhollow.db.replication.watch;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.proto.DormantRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One dormant group of a {@link GroupWatcher}. Confined to that watcher's executor. */
final class GroupWatch {
  /** A restart of a host, or a change of the network, need not open every group. */
  static final long FAILURE_DELAY_MILLIS = 1_000;

  /**
   * A host that is cut off from the others can hold entries that no majority has. A short sync ends
   * before this, and so saves the bytes of the remaining hosts.
   */
  private static final long ALL_HOSTS_DELAY_MILLIS = 3_000;

  private final GroupId groupId;
  private final DormantRecord record;
  private final List<HostWatch> hosts;
  private final List<Cancellable> registrations;
  private final GroupWatcher.Listener listener;
  private GroupWatcher.Status status = GroupWatcher.Status.UNCONFIRMED;
  private long startMillis = Long.MAX_VALUE;
  private long failedSinceMillis = Long.MAX_VALUE;

  GroupWatch(
      GroupId groupId,
      DormantRecord record,
      List<HostWatch> hosts,
      List<Cancellable> registrations,
      GroupWatcher.Listener listener) {
    this.groupId = groupId;
    this.record = record;
    this.hosts = hosts;
    this.registrations = registrations;
    this.listener = listener;
  }

  GroupId getGroupId() {
    return groupId;
  }

  DormantRecord getRecord() {
    return record;
  }

  GroupWatcher.Listener getListener() {
    return listener;
  }

  /** Returns the group's part of {@code WatchRequest.added_groups}. */
  ByteString encodeForRequest() {
    return groupId.bytes().concat(record.getDigest().substring(0, WatchServer.DIGEST_LENGTH));
  }

  /**
   * Watches at the best-ranked hosts until a majority of them works, and later at all. Returns
   * false if the group must open instead. Without other members to dial, it has nothing to gain
   * from that.
   */
  boolean selectHosts(EventLoop loop) {
    startMillis = Math.min(startMillis, loop.getNowMillis());
    boolean needsAllHosts = loop.pollDeadline(startMillis + ALL_HOSTS_DELAY_MILLIS);
    int workingCount = 0;
    for (HostWatch host : hosts) {
      if (needsAllHosts || workingCount < getMajority()) {
        host.addGroup(this);
      }
      workingCount += host.hasGroup(this) && !host.hasFailed() ? 1 : 0;
    }
    if (workingCount >= getMajority()
        || !(record.getHasDialableMembers() || hosts.stream().anyMatch(HostWatch::hasRefused))) {
      failedSinceMillis = Long.MAX_VALUE;
      return true;
    }
    failedSinceMillis = Math.min(failedSinceMillis, loop.getNowMillis());
    return !loop.pollDeadline(failedSinceMillis + FAILURE_DELAY_MILLIS);
  }

  /** Every majority of the hosts has one that stores any given replicated entry. */
  void publishStatus() {
    List<HostWatch.Request> confirmations = new ArrayList<>(hosts.size());
    for (HostWatch host : hosts) {
      HostWatch.Request confirmation = host.findConfirmation(this);
      if (confirmation != null) {
        confirmations.add(confirmation);
      }
    }
    confirmations.sort(
        Comparator.comparingLong(HostWatch.Request::exchangeNumber)
            .thenComparingLong(HostWatch.Request::wallMillis));
    int count = confirmations.size();
    HostWatch.Request oldest =
        count < getMajority() ? null : confirmations.get(count - getMajority());
    GroupWatcher.Status newStatus =
        oldest == null
            ? new GroupWatcher.Status(
                count, false, status.exchangeNumber(), status.syncedAtMillis())
            : new GroupWatcher.Status(count, true, oldest.exchangeNumber(), oldest.wallMillis());
    // The request for one more group is no reason to notify the listeners of all others.
    if (newStatus.connectedHostCount() != status.connectedHostCount()
        || newStatus.exchangeNumber() != status.exchangeNumber()) {
      status = newStatus;
      listener.onStatusChanged(newStatus);
    }
  }

  void cancel() {
    hosts.forEach(host -> host.removeGroup(this));
    registrations.forEach(Cancellable::cancel);
  }

  private int getMajority() {
    return hosts.size() / 2 + 1;
  }
}
