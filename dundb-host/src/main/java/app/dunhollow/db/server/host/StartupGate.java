package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.channel.BufferedListener;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * After the start or a pause of a host with many groups, holds the reconnects of devices until the
 * comparison of digests has shown which groups are current. Otherwise each of them would load its
 * engine on all owners to find that out. Joins are not held. See docs/hosts.md. Thread-safe.
 */
final class StartupGate implements PeerNetwork.StreamAcceptor {
  /** For an owner that answers its polls, and so is only still reading its digests. */
  static final long RESPONDING_TIMEOUT_MILLIS = 30_000;

  /** Covers the differences between the start times of a region's hosts. */
  static final long UNREACHABLE_TIMEOUT_MILLIS = 5_000;

  private static final long CHECK_INTERVAL_MILLIS = 50;

  private record HeldStream(PeerStream stream, ByteString opening, BufferedListener listener) {}

  private record EpochStart(HostEpoch epoch, long startMillis) {}

  /** The streams of the groups with the same owners, and one of those groups. */
  private record HeldStreams(GroupId groupId, List<HeldStream> streams) {}

  private final Machine machine;
  private final FleetPolicy policy;
  private final HostStorage storage;
  private final PeerNetwork.StreamAcceptor acceptor;
  private final Map<List<MachineId>, HeldStreams> heldByOwners = new LinkedHashMap<>();
  private volatile EpochStart epochStart;

  StartupGate(
      Machine machine,
      FleetPolicy policy,
      HostStorage storage,
      PeerNetwork.StreamAcceptor acceptor) {
    this.machine = machine;
    this.policy = policy;
    this.storage = storage;
    this.acceptor = acceptor;
    epochStart = new EpochStart(policy.getEpoch(), getNowMillis());
  }

  @Override
  public StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    if (getEpochAgeMillis() < RESPONDING_TIMEOUT_MILLIS && storage.hasManyGroups()) {
      OpeningMessage opening = OpeningMessage.parse(openingMessage);
      if (awaitsComparison(opening.groupId()) && isReconnect(opening)) {
        return holdStream(opening.groupId(), stream, openingMessage);
      }
    }
    return acceptor.acceptStream(stream, openingMessage);
  }

  private synchronized StreamListener holdStream(
      GroupId groupId, PeerStream stream, ByteString openingMessage) {
    if (heldByOwners.isEmpty()) {
      machine.environment().scheduler().schedule(CHECK_INTERVAL_MILLIS, this::releaseStreams);
    }
    HeldStream held = new HeldStream(stream, openingMessage, new BufferedListener());
    heldByOwners
        .computeIfAbsent(
            policy.getHostList().selectHostIds(groupId),
            owners -> new HeldStreams(groupId, new ArrayList<>()))
        .streams()
        .add(held);
    return held.listener();
  }

  private void releaseStreams() {
    List<HeldStream> released = new ArrayList<>();
    synchronized (this) {
      heldByOwners
          .values()
          .removeIf(held -> !awaitsComparison(held.groupId()) && released.addAll(held.streams()));
      if (!heldByOwners.isEmpty()) {
        machine.environment().scheduler().schedule(CHECK_INTERVAL_MILLIS, this::releaseStreams);
      }
    }
    for (HeldStream held : released) {
      held.listener().setTarget(acceptor.acceptStream(held.stream(), held.opening()));
    }
  }

  /** Returns whether this host still expects another owner's first summaries of this epoch. */
  boolean awaitsComparison(GroupId groupId) {
    List<MachineId> owners = new ArrayList<>(policy.getHostList().selectHostIds(groupId));
    if (!owners.remove(machine.identity().getId())) {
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
    return machine.environment().clock().getMonotonicMillis();
  }
}
