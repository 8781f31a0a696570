package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.membership.wire.DeletionReceipt;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A live view of a group's deletion records and their receipts. A deletion is void, like any other
 * record, if its author was removed or demoted by someone who had not seen it.
 */
public final class Deletions {
  private final Membership membership;
  private final AuthorityGraph graph;

  public Deletions(Membership membership) {
    this.membership = membership;
    graph = membership.getGraph();
  }

  /**
   * Returns a record which states that {@code self} knows of nothing that voids the deletion.
   * Returns null if it has already said so, or if no peer would accept its record.
   */
  public @Nullable ByteString createReceipt(MachineId self) {
    if (!listUnacknowledgedMachines().contains(self)) {
      return null;
    }
    DeletionReceipt.Builder receipt = DeletionReceipt.newBuilder();
    listValidDeletions().forEach(deletion -> receipt.addDeletionRecords(deletion.id));
    return membership.createRecordBuilder(null).setDeletionReceipt(receipt).build().toByteString();
  }

  /**
   * Returns whether every machine has acknowledged a valid deletion. Former devices and hosts count
   * too, because the deletion's author could otherwise remove those that know of its own removal.
   */
  public boolean isAcknowledgedByAll() {
    return listUnacknowledgedMachines().isEmpty();
  }

  /** Returns whether a present admin device could remove the author of every valid deletion. */
  public boolean hasSeniorAdmin() {
    return !listSeniorAdminDevices().isEmpty();
  }

  /**
   * Returns whether the machines that would know of a reason to void the deletion have acknowledged
   * it: every admin device that could have removed its author, and the peers that would have
   * received the author's departure or a use of the recovery key.
   *
   * @param holdsCommits whether a peer has all commits of {@code device}, and so needs no receipt
   */
  public boolean isConfirmedFor(MachineId device, Predicate<MachineId> holdsCommits) {
    Set<MachineId> unacknowledged = listUnacknowledgedMachines();
    return Collections.disjoint(listSeniorAdminDevices(), unacknowledged)
        && hasPeerQuorum(device, peer -> !unacknowledged.contains(peer) || holdsCommits.test(peer));
  }

  /** A quorum is a majority of the hosts or, without hosts, any device of a third party. */
  private boolean hasPeerQuorum(MachineId device, Predicate<MachineId> condition) {
    Set<MachineId> deletingDevices = listDeletingDevices();
    List<Endpoint> hosts = membership.getHosts();
    List<Endpoint> peers = new ArrayList<>(hosts.isEmpty() ? membership.getDevices() : hosts);
    peers.removeIf(peer -> peer.id().equals(device) || deletingDevices.contains(peer.id()));
    return deletingDevices.contains(device)
        || peers.isEmpty()
        || peers.stream().map(Endpoint::id).filter(condition).count() > hosts.size() / 2;
  }

  private Set<MachineId> listSeniorAdminDevices() {
    List<RecordNode> deletions = listValidDeletions();
    Resolution resolution = membership.getResolution();
    Set<MachineId> devices = new HashSet<>();
    for (DeviceGrant grant : graph.deviceGrants.values()) {
      if (deletions.stream()
          .allMatch(
              deletion -> resolution.isProtected(grant, requireNonNull(deletion.authority)))) {
        devices.add(grant.device);
      }
    }
    return devices;
  }

  /** Returns the devices of the members that deleted the group. */
  private Set<MachineId> listDeletingDevices() {
    Set<MachineId> devices = new HashSet<>();
    for (RecordNode deletion : listValidDeletions()) {
      requireNonNull(deletion.authority)
          .device()
          .member
          .devices
          .forEach(grant -> devices.add(grant.device));
    }
    return devices;
  }

  private Set<MachineId> listUnacknowledgedMachines() {
    Set<MachineId> machines = new HashSet<>(graph.grantsByDevice.keySet());
    graph.hostGrants.keySet().forEach(host -> machines.add(new MachineId(host)));
    for (RecordNode deletion : listValidDeletions()) {
      machines.remove(deletion.author);
      machines.removeAll(graph.deletionReceipts.getOrDefault(deletion.id, Set.of()));
    }
    return machines;
  }

  private List<RecordNode> listValidDeletions() {
    List<RecordNode> deletions = new ArrayList<>(graph.deletions);
    deletions.removeIf(deletion -> !membership.getResolution().isValid(deletion));
    return deletions;
  }
}
