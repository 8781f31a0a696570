package app.dunhollow.db.replication.watch;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.join.EndpointMessages;
import app.dunhollow.db.replication.proto.DormantRecord;
import app.dunhollow.db.replication.proto.PeerEndpoint;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands in for the replicas of a device's dormant groups: it watches each group at its hosts,
 * keeps the device reachable at the group's relays, and tells when the group must open.
 * Thread-safe; no method blocks.
 */
public final class GroupWatcher {
  /** Receives the events of one dormant group on the watcher's executor, and must not block. */
  public interface Listener {
    void onStatusChanged(Status status);

    /** The group has changed, is due, or cannot be watched. The last event. */
    void onOpenDue();
  }

  /**
   * What the hosts have said about a dormant group.
   *
   * @param caughtUp whether a majority of the hosts has found it unchanged, and would report a
   *     change
   * @param exchangeNumber the latest {@link #requestExchange} that such a majority has answered
   * @param syncedAtMillis the wall time of that request, or 0
   */
  public record Status(
      int connectedHostCount, boolean caughtUp, long exchangeNumber, long syncedAtMillis) {
    public static final Status UNCONFIRMED = new Status(0, false, 0, 0);
  }

  /** Calls that follow each other within this time share their requests. */
  static final long BATCH_DELAY_MILLIS = 20;

  private static final long MAX_BATCH_DELAY_MILLIS = 200;

  private final Machine machine;
  private final SerialExecutor executor;
  private final EventLoop loop;
  private final Map<GroupId, GroupWatch> groups = new LinkedHashMap<>();
  private final Map<PeerEndpoint, HostWatch> hosts = new LinkedHashMap<>();
  private final AtomicLong exchangeNumber = new AtomicLong();
  private boolean passQueued;
  private long batchStartMillis = Long.MAX_VALUE;
  private long sendMillis = Long.MIN_VALUE;

  public GroupWatcher(Machine machine) {
    this.machine = machine;
    executor = new SerialExecutor(machine.environment().scheduler());
    loop = new EventLoop(machine.environment(), this::queueEvent);
  }

  /** Returns a hash of all that a replica publishes about {@code machine} when it opens. */
  public static ByteString computeMachineHash(Machine machine) {
    return Hashes.computeHash(
        "dundb/dormant-machine",
        machine.identity().getId().bytes(),
        ByteString.copyFromUtf8(
            machine.features().bits() + " " + machine.network().getLocalAddresses()));
  }

  /** Watches a group until the result is cancelled, or until {@link Listener#onOpenDue}. */
  public Cancellable watchGroup(GroupId groupId, DormantRecord record, Listener listener) {
    queueCall(() -> addGroup(groupId, record, listener));
    return () ->
        queueCall(
            () -> {
              GroupWatch group = groups.get(groupId);
              if (group != null && group.getListener().equals(listener)) {
                groups.remove(groupId);
                group.cancel();
              }
            });
  }

  /** Asks the hosts again, and returns the {@link Status#exchangeNumber} of their answer. */
  public long requestExchange() {
    long number = exchangeNumber.incrementAndGet();
    queueCall(() -> {});
    return number;
  }

  private void addGroup(GroupId groupId, DormantRecord record, Listener listener) {
    List<HostWatch> groupHosts = new ArrayList<>();
    for (PeerEndpoint host : record.getHostsList()) {
      groupHosts.add(hosts.computeIfAbsent(host, this::createHostWatch));
    }
    PeerNetwork network = machine.network();
    List<Cancellable> registrations = new ArrayList<>();
    for (String uri : record.getRelaysList()) {
      Address relay = new Address(uri);
      registrations.add(network.registerAtRelay(relay));
      registrations.add(
          network.getRelayDirectory().addAuthorization(relay, record.getRelayAuthorization()));
      for (ByteString secret : record.getListingSecretsList()) {
        registrations.add(network.getRelayDirectory().addListing(relay, secret));
      }
    }
    groups.put(groupId, new GroupWatch(groupId, record, groupHosts, registrations, listener));
  }

  private HostWatch createHostWatch(PeerEndpoint host) {
    return new HostWatch(
        machine, loop, EndpointMessages.fromMessages(List.of(host)).get(0), this::endWatch);
  }

  private void endWatch(GroupId groupId) {
    GroupWatch group = groups.remove(groupId);
    if (group != null) {
      group.cancel();
      group.getListener().onOpenDue();
    }
  }

  private void queueCall(Runnable call) {
    executor.execute(
        () -> {
          call.run();
          long nowMillis = loop.getNowMillis();
          batchStartMillis = Math.min(batchStartMillis, nowMillis);
          sendMillis =
              Math.min(nowMillis + BATCH_DELAY_MILLIS, batchStartMillis + MAX_BATCH_DELAY_MILLIS);
          loop.runAgainBy(Math.max(sendMillis, nowMillis + 1));
        });
  }

  /** The pass runs after the events that are already queued. */
  private void queueEvent(Runnable event) {
    executor.execute(
        () -> {
          event.run();
          if (!passQueued) {
            passQueued = true;
            executor.execute(this::runPass);
          }
        });
  }

  private void runPass() {
    passQueued = false;
    ByteString machineHash = computeMachineHash(machine);
    long wallMillis = machine.environment().clock().getWallMillis();
    for (GroupWatch group : List.copyOf(groups.values())) {
      DormantRecord record = group.getRecord();
      if (!record.getMachineHash().equals(machineHash)
          || loop.pollDeadline(loop.getNowMillis() + record.getOpenAtMillis() - wallMillis)
          || !group.selectHosts(loop)) {
        endWatch(group.getGroupId());
      }
    }
    if (loop.pollDeadline(sendMillis) || groups.isEmpty()) {
      batchStartMillis = Long.MAX_VALUE;
      hosts.values().forEach(host -> host.sendRequests(exchangeNumber.get()));
    }
    groups.values().forEach(GroupWatch::publishStatus);
    if (groups.isEmpty()) {
      loop.cancelTimer();
    }
  }
}
