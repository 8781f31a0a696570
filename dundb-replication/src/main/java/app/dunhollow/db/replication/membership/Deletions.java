package app.dunhollow.db.replication.membership;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.DeletionReceipt;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  /** Returns the devices of the members that deleted the group. */
  public Set<MachineId> listDeletingDevices() {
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
