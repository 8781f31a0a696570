package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.replication.channel.BufferedListener;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.server.proto.CopyRequest;
import app.dunhollow.db.server.proto.FleetRequest;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * On a host with many groups, holds a device's reconnect while its group may lag behind the other
 * owners, and has that group compared and repaired before all others. Otherwise it would load its
 * engine on all owners. Joins are not held. See journal/host-reconciliation.md. Confined to the
 * maintenance executor, except where noted.
 */
final class CatchUpGate implements PeerNetwork.StreamAcceptor {
  /** For a group that has not caught up in this epoch, with an owner that answers its polls. */
  static final long RESPONDING_TIMEOUT_MILLIS = 30_000;

  /** From the start of the epoch. Covers the differences between the start times of a region. */
  static final long UNREACHABLE_TIMEOUT_MILLIS = 5_000;

  /**
   * For any other group, which the head may serve as it is. Shorter than a device's hedge delay.
   */
  private static final long REPAIR_TIMEOUT_MILLIS = 400;

  private static final long CHECK_INTERVAL_MILLIS = 10;

  /** A check visits all held groups, so this many lengthen its interval by a millisecond. */
  private static final int GROUPS_PER_INTERVAL_MILLI = 200;

  private static final int MAX_REQUESTED_GROUP_COUNT = 1_024;

  private record HeldStream(PeerStream stream, ByteString opening, BufferedListener listener) {}

  private record EpochStart(HostEpoch epoch, long startMillis) {}

  private static final class HeldGroup {
    final long startMillis;
    final List<HeldStream> streams = new ArrayList<>(1);

    /** The owners whose digest has been requested, and has not arrived. */
    final List<MachineId> awaitedOwners = new ArrayList<>(2);

    HeldGroup(long startMillis) {
      this.startMillis = startMillis;
    }
  }

  private final MaintenanceContext context;
  private final FleetPolicy policy;
  private final Maintenance maintenance;
  private final PeerNetwork.StreamAcceptor acceptor;
  private final Map<GroupId, HeldGroup> heldGroups = new LinkedHashMap<>();
  private volatile EpochStart epochStart;

  CatchUpGate(Maintenance maintenance, PeerNetwork.StreamAcceptor acceptor) {
    this.maintenance = maintenance;
    this.acceptor = acceptor;
    context = maintenance.context;
    policy = context.policy();
    epochStart = new EpochStart(policy.getEpoch(), getNowMillis());
  }

  /** Any thread. */
  @Override
  public StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    if (policy.hasManyGroups()) {
      OpeningMessage opening = OpeningMessage.parse(openingMessage);
      GroupId groupId = opening.groupId();
      if ((policy.isAwaitingRepair(groupId)
              || !policy.hasCaughtUp(groupId, context.self())
              || awaitsPoll(groupId))
          && policy.isOwner(context.self(), groupId)
          && isReconnect(opening)) {
        HeldStream held = new HeldStream(stream, openingMessage, new BufferedListener());
        context.executor().execute(() -> holdStream(groupId, held));
        return held.listener();
      }
    }
    return acceptor.acceptStream(stream, openingMessage);
  }

  /**
   * Returns whether this host still expects another owner's first summaries of this epoch. Any
   * thread.
   */
  boolean awaitsComparison(GroupId groupId) {
    List<MachineId> owners = new ArrayList<>(policy.getHostList().selectHostIds(groupId));
    if (!owners.remove(context.self())) {
      return false;
    }
    boolean anyOwnerAnswered = owners.isEmpty();
    boolean anyOwnerPending = false;
    boolean anyPendingOwnerResponds = false;
    for (MachineId owner : owners) {
      if (policy.getEpoch().hasEverSummarized(owner)) {
        anyOwnerAnswered = true;
      } else {
        anyOwnerPending |= !policy.isUnreachable(owner);
        anyPendingOwnerResponds |= policy.isResponding(owner);
      }
    }
    return (anyOwnerPending || !anyOwnerAnswered)
        && getEpochAgeMillis()
            < (anyPendingOwnerResponds ? RESPONDING_TIMEOUT_MILLIS : UNREACHABLE_TIMEOUT_MILLIS);
  }

  private void holdStream(GroupId groupId, HeldStream held) {
    if (heldGroups.isEmpty()) {
      context.executor().execute(this::checkGroups);
    }
    heldGroups.computeIfAbsent(groupId, id -> new HeldGroup(getNowMillis())).streams.add(held);
  }

  private void checkGroups() {
    Map<MachineId, Map<GroupId, HeldGroup>> requests = new LinkedHashMap<>();
    List<HeldStream> released = new ArrayList<>();
    heldGroups
        .entrySet()
        .removeIf(
            entry -> {
              HeldGroup group = entry.getValue();
              // A device that has found another host needs no engine here.
              group.streams.removeIf(held -> held.listener().isClosed());
              if (!group.streams.isEmpty() && advanceGroup(entry.getKey(), group, requests)) {
                return false;
              }
              released.addAll(group.streams);
              return true;
            });
    if (!heldGroups.isEmpty()) {
      context
          .executor()
          .schedule(
              CHECK_INTERVAL_MILLIS + heldGroups.size() / GROUPS_PER_INTERVAL_MILLI,
              this::checkGroups);
    }
    requests.forEach(this::requestDigests);
    maintenance.repairQueue.startTasks();
    for (HeldStream held : released) {
      held.listener().setTarget(acceptor.acceptStream(held.stream(), held.opening()));
    }
  }

  /**
   * Returns whether the group stays held, and adds the digests that it needs to {@code requests}.
   */
  private boolean advanceGroup(
      GroupId groupId, HeldGroup group, Map<MachineId, Map<GroupId, HeldGroup>> requests) {
    boolean caughtUp = policy.hasCaughtUp(groupId, context.self());
    if (caughtUp) {
      // A later summary can differ by a write that is under way.
      policy.getEpoch().markCaughtUp(groupId);
    }
    boolean polling = awaitsPoll(groupId);
    boolean pending = (!caughtUp && awaitsDigests(groupId, group, requests)) || polling;
    if (policy.isAwaitingRepair(groupId)) {
      maintenance.repairQueue.prioritizeGroup(groupId);
      pending |= !maintenance.repairQueue.needsSession(groupId);
    }
    return pending
        && getNowMillis()
            < group.startMillis
                + (caughtUp && !polling ? REPAIR_TIMEOUT_MILLIS : RESPONDING_TIMEOUT_MILLIS);
  }

  /**
   * Returns whether the first poll of another owner has neither been answered nor failed. Its
   * summaries can arrive sooner, but the head needs its features and its clock too. Any thread.
   */
  private boolean awaitsPoll(GroupId groupId) {
    for (MachineId owner : policy.getHostList().selectHostIds(groupId)) {
      if (!owner.equals(context.self())
          && !policy.hasReached(owner)
          && !policy.isUnreachable(owner)) {
        return true;
      }
    }
    return false;
  }

  private boolean awaitsDigests(
      GroupId groupId, HeldGroup group, Map<MachineId, Map<GroupId, HeldGroup>> requests) {

    boolean anyOwnerResponds = false;
    boolean pending = false;
    for (MachineId owner : policy.getHostList().selectHostIds(groupId)) {
      if (owner.equals(context.self()) || !policy.isResponding(owner)) {
        continue;
      }
      anyOwnerResponds = true;
      if (!policy.getSharedFeatures(owner).contains(Feature.REPLICATION_STREAM)) {
        return false;
      } else if (!policy.getEpoch().hasCompared(groupId, owner)) {
        Map<GroupId, HeldGroup> request =
            requests.computeIfAbsent(owner, id -> new LinkedHashMap<>());
        if (request.size() < MAX_REQUESTED_GROUP_COUNT && !group.awaitedOwners.contains(owner)) {
          group.awaitedOwners.add(owner);
          request.put(groupId, group);
        }
        pending = true;
      }
    }
    return pending || (!anyOwnerResponds && getEpochAgeMillis() < UNREACHABLE_TIMEOUT_MILLIS);
  }

  private void requestDigests(MachineId owner, Map<GroupId, HeldGroup> groups) {
    if (groups.isEmpty()) {
      return;
    }
    CopyRequest.Builder request = CopyRequest.newBuilder();
    groups.keySet().forEach(groupId -> request.addGroupIds(groupId.bytes()));
    HostEpoch epoch = policy.getEpoch();
    HostList list = policy.getHostList();
    context
        .peers()
        .callPeer(
            owner,
            FleetRequest.newBuilder().setDigests(request),
            response -> {
              if (response != null
                  && response.getDone()
                  && epoch.equals(policy.getEpoch())
                  && list.equals(policy.getHostList())
                  && policy.isResponding(owner)) {
                maintenance.receiver.compareRequested(
                    owner, groups.keySet(), response.getSummariesList());
              }
              groups.values().forEach(group -> group.awaitedOwners.remove(owner));
            });
  }

  /** After a pause, the age counts from the next stream. */
  private long getEpochAgeMillis() {
    EpochStart start = epochStart;
    HostEpoch present = policy.getEpoch();
    if (!present.equals(start.epoch())) {
      start = new EpochStart(present, getNowMillis());
      epochStart = start;
    }
    return getNowMillis() - start.startMillis();
  }

  private static boolean isReconnect(OpeningMessage opening) {
    SyncMessage message = HeadMessages.parseMessage(opening.message());
    return message != null && message.hasState();
  }

  private long getNowMillis() {
    return context.clock().getMonotonicMillis();
  }
}
