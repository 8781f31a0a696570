package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.SealedKey;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the workload's actions and one replica's stored records justify. A state of the product
 * relaxes a check only together with one of these facts, so the product can narrow an exemption,
 * but cannot create one.
 */
final class ExemptionFacts {
  private final SimulatedReplica replica;
  private final SimulatedGroup group;

  ExemptionFacts(SimulatedReplica replica, SimulatedGroup group) {
    this.replica = replica;
    this.group = group;
  }

  /**
   * Returns whether the replica takes {@code device} for a writer. Fails if it denies that without
   * a cause.
   */
  boolean checkWriter(MachineId device) {
    boolean writer = replica.getMembership().isWriter(device);
    Invariant.JUSTIFIED_RESTRICTION.check(
        writer
            || group.revocations.mayBeReader(device)
            || group.mayBeRemoved(device)
            || !(device.equals(group.getFounding().getFounder())
                || replica.findAdmittedDevices().contains(device)),
        () -> replica + " has the admission of the writer " + device + ", but denies its role");
    return writer;
  }

  /** Returns whether a fault, or a commit that a reader must discard, can have cut the log. */
  boolean mayHaveLogGap() {
    return group.damagedMachines.contains(replica.getId())
        || !group.world.invalidSnapshotAuthors.isEmpty()
        || (group.revocations.mayBeReader(replica.getId()) && group.hasRevocations());
  }

  /** Returns whether a stored key record has a key to which no share of {@code device} leads. */
  static boolean lacksKeyShare(DeviceReplica device) {
    Set<ByteString> recipients = new HashSet<>(Set.of(device.getId().bytes()));
    for (TrackedInvitation invitation : device.getInvitations()) {
      recipients.add(invitation.getPublicKey());
    }
    List<KeyShares> keys = new ArrayList<>();
    for (ControlRecord record : device.readControlRecords()) {
      keys.addAll(record.getKeys().getKeysList());
      keys.addAll(record.getInvitation().getKeysList());
    }
    Set<ByteString> derivableIds = new HashSet<>();
    for (int previousCount = -1; previousCount < derivableIds.size(); ) {
      previousCount = derivableIds.size();
      for (KeyShares key : keys) {
        if (derivableIds.contains(key.getKeyId())
            || key.getSharesList().stream()
                .map(SealedKey::getRecipient)
                .anyMatch(recipients::contains)) {
          derivableIds.add(key.getKeyId());
          key.getPredecessorsList().forEach(wrapped -> derivableIds.add(wrapped.getKeyId()));
        }
      }
    }
    return !keys.stream().map(KeyShares::getKeyId).allMatch(derivableIds::contains);
  }
}
