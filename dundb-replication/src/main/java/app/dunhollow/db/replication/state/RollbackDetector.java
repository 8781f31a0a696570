package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.membership.LimitedUse;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.GateRecord;
import java.util.HashSet;
import java.util.Set;

/**
 * Notices that this machine's disk may lack what the machine once stored, so that it does not count
 * the uses of an invitation twice. {@link Machine#diskCreatedAtMillis} covers a restore of its
 * files. An entry of its own that arrives from a peer proves a restored or cloned disk image, and a
 * join may follow an erasure.
 */
public final class RollbackDetector {
  private final Machine machine;
  private final Gate gate;

  /** The arrival indexes of the limited invitations that this process has created. */
  private final Set<Integer> createdIndexes = new HashSet<>();

  RollbackDetector(Machine machine, Gate gate) {
    this.machine = machine;
    this.gate = gate;
  }

  /** Returns the wall time before which this machine is known to have lost what it stored. */
  public long getLossMillis() {
    return Math.max(machine.diskCreatedAtMillis(), gate.getRollbackMillis());
  }

  /** Returns whether the sole admitter of {@code use} may have admitted devices unknown to it. */
  public boolean hasLostCount(LimitedUse use) {
    return !createdIndexes.contains(use.arrivalIndex())
        && (use.arrivalIndex() < gate.getRollbackInvitationCount()
            || use.createdAtMillis() < machine.diskCreatedAtMillis());
  }

  /** Returns whether another disk has written with this machine's key, and may still do so. */
  public boolean mayHaveClone() {
    return gate.isKeyShared();
  }

  /** Call after an entry or a snapshot tip of {@code author} has arrived from a peer. */
  void inspectReceivedEntry(MachineId author, Membership membership) {
    // A rebuilding device has detached its own commits itself.
    boolean own = author.equals(machine.identity().getId()) && !gate.isRebuilding();
    if (own) {
      gate.markKeyShared();
    }
    if (own || gate.getPhase() == GateRecord.Phase.JOINING) {
      gate.recordRollback(membership.countLimitedInvitations(), machine.startedAtMillis());
    }
  }

  void recordCreatedInvitation(int arrivalIndex) {
    createdIndexes.add(arrivalIndex);
  }
}
