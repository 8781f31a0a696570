package app.dunhollow.db.replication.attachment;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.replication.ConnectedPeer;
import app.dunhollow.db.replication.fleet.GroupHosting;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.FleetChange;
import app.dunhollow.db.replication.membership.KeyLinks;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.AttachmentClaim;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.proto.DeletionState;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the attachments of a device need from its replica, whose executor they must not wait for.
 * Immutable.
 *
 * @param fleet the fingerprint of the operator of {@code hosts}
 * @param formerFleets the last hosts in each fleet that the group has left
 * @param devices the other present devices
 * @param writers those of them that can write
 * @param uploaders those of them that could ever write, since a demotion leaves their rows
 * @param restoredWriters the writers whose backup runs under another key, so they are probably lost
 * @param forkClaim if another disk has written with this device's key, a claim above all its
 *     commits
 * @param connected the peers that have a session, those that carry entries first
 * @param sessionStartTimes when the latest session of each of those began
 */
public record GroupView(
    PeerNetwork network,
    boolean isMember,
    boolean isWriter,
    boolean hasBeenWriter,
    boolean isRemovedByOther,
    boolean isDeleted,
    boolean isErased,
    List<Endpoint> hosts,
    long fleet,
    List<List<Endpoint>> formerFleets,
    Map<MachineId, Endpoint> devices,
    Set<MachineId> writers,
    Set<MachineId> uploaders,
    Set<MachineId> restoredWriters,
    List<MachineId> connected,
    Map<MachineId, Long> sessionStartTimes,
    SweepRule sweepRule,
    long sweptAtMillis,
    @Nullable AttachmentClaim forkClaim) {
  /** {@code state} has a founding record. */
  public static GroupView create(ReplicaState state, List<ConnectedPeer> peers) {
    Membership membership = state.getMembership();
    Map<MachineId, Endpoint> devices = new LinkedHashMap<>();
    Set<MachineId> writers = new LinkedHashSet<>();
    Set<MachineId> uploaders = new HashSet<>();
    for (Endpoint device : membership.getDevices()) {
      if (!state.getMachine().hasKey(device.id())) {
        devices.put(device.id(), device);
        if (membership.isWriter(device.id())) {
          writers.add(device.id());
        }
        if (membership.couldCommit(device.id(), false)) {
          uploaders.add(device.id());
        }
      }
    }
    List<MachineId> connected = new ArrayList<>();
    peers.stream()
        .sorted(
            Comparator.comparing((ConnectedPeer peer) -> !peer.active())
                .thenComparing(ConnectedPeer::id))
        .forEach(peer -> connected.add(peer.id()));
    GroupHosting hosting = membership.getHosting();
    CheckpointState checkpoints = state.getCheckpoints().getRecord();
    boolean member =
        state.getGate().getPhase() != GateRecord.Phase.REMOVED
            && membership.getRole(state.getSelf()) != null;
    return new GroupView(
        state.getMachine().network(),
        member,
        member && membership.isWriter(state.getSelf()),
        membership.couldCommit(state.getSelf(), false),
        state.getGate().getPhase() == GateRecord.Phase.REMOVED
            && state.getGate().isRemovedByOther(),
        membership.isDeleted(),
        state.getDeletion().getStage() == DeletionState.Stage.ERASED,
        List.copyOf(membership.getHosts()),
        hosting == null ? 0 : AttachmentEntry.getFingerprint(hosting.getHostList().getOperator()),
        membership.listReplacedFleets().stream()
            .map(FleetChange::replacedHosts)
            .filter(replaced -> !replaced.isEmpty())
            .distinct()
            .collect(Collectors.toList()),
        devices,
        writers,
        uploaders,
        writers.stream().filter(new KeyLinks(membership)::hasSuccessor).collect(Collectors.toSet()),
        connected,
        peers.stream()
            .collect(Collectors.toMap(ConnectedPeer::id, ConnectedPeer::sessionStartMillis)),
        new SweepRule(checkpoints.getAttachmentSweep()),
        checkpoints.getErasedAtMillis(),
        state.getRollbacks().mayHaveClone()
            ? AttachmentEntry.createClaim(
                AttachmentEntry.getFingerprint(state.getSelf()), findOwnSequence(state) + 1)
            : null);
  }

  /** Returns the greatest sequence among this device's commits. */
  public static long findOwnSequence(ReplicaState state) {
    return state.getAncestry().getTips(new ChainId(state.getSelf(), false)).stream()
        .mapToLong(EntryId::sequence)
        .max()
        .orElse(0);
  }

  /** A demoted writer can be the last holder of what it stored before. */
  boolean canUpload() {
    return isMember && hasBeenWriter;
  }

  /** The session of a restarted peer can begin before its previous one has ended. */
  boolean hasNewSession(MachineId peer, @Nullable GroupView previous) {
    Long previousMillis = previous == null ? null : previous.sessionStartTimes.get(peer);
    return previousMillis == null || sessionStartTimes.getOrDefault(peer, 0L) > previousMillis;
  }

  boolean hasHosts() {
    return !hosts.isEmpty();
  }

  /** Returns whether a present device is known to store {@code entry}, whatever its role. */
  boolean hasCopyOnDevice(AttachmentEntry entry) {
    List<Long> holders = entry.listNumbers(AttachmentEntry.HOLDER);
    return devices.keySet().stream()
        .anyMatch(device -> holders.contains(AttachmentEntry.getFingerprint(device)));
  }

  boolean isHost(MachineId peer) {
    return hosts.stream().anyMatch(host -> host.id().equals(peer));
  }

  /** Returns the peers whose copy makes an attachment replicated, best first. */
  List<Endpoint> listTargets() {
    return hasHosts() ? sortByConnection(hosts) : listDevices(writers);
  }

  /** Returns those of {@code ids} that are connected or have an address, best first. */
  List<Endpoint> listDevices(Set<MachineId> ids) {
    List<Endpoint> endpoints = new ArrayList<>();
    for (MachineId id : ids) {
      Endpoint device = devices.get(id);
      if (device != null && (connected.contains(id) || !device.addresses().isEmpty())) {
        endpoints.add(device);
      }
    }
    return sortByConnection(endpoints);
  }

  /** Returns the marker that records the confirmation of {@code target}. */
  String createHolderMarker(MachineId target) {
    return isHost(target)
        ? AttachmentEntry.createMarker(AttachmentEntry.FLEET, fleet)
        : AttachmentEntry.createMarker(
            AttachmentEntry.HOLDER, AttachmentEntry.getFingerprint(target));
  }

  /** Returns whether the present hosts, or without hosts a present writer, have {@code entry}. */
  boolean hasHolder(AttachmentEntry entry) {
    return hasHosts()
        ? entry.hasMarker(AttachmentEntry.createMarker(AttachmentEntry.FLEET, fleet))
        : !listHoldingWriters(entry).isEmpty();
  }

  List<MachineId> listHoldingWriters(AttachmentEntry entry) {
    List<Long> holders = entry.listNumbers(AttachmentEntry.HOLDER);
    return writers.stream()
        .filter(writer -> holders.contains(AttachmentEntry.getFingerprint(writer)))
        .collect(Collectors.toList());
  }

  private List<Endpoint> sortByConnection(List<Endpoint> endpoints) {
    List<Endpoint> sorted = new ArrayList<>(endpoints);
    // The unsigned order puts -1 last.
    sorted.sort(
        Comparator.comparingLong(
            endpoint -> Integer.toUnsignedLong(connected.indexOf(endpoint.id()))));
    return sorted;
  }
}
