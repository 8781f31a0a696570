package app.dunhollow.db.replication.state;

import app.dunhollow.db.replication.proto.GateRecord.Phase;
import java.util.List;

/** Every legal change of a {@link Gate}'s phase: its target, and then its sources. */
enum GateTransition {
  /** The founder stored its founding record and first commit. */
  FOUND_GROUP(Phase.SYNCED, Phase.NONE),

  /** A device that is no member redeemed an invitation. One that has left is still synced. */
  BEGIN_JOIN(Phase.JOINING, Phase.NONE, Phase.JOINING, Phase.REJECTED, Phase.REMOVED, Phase.SYNCED),

  /** Everything up to a donor's target frontier is stored and applied. */
  COMPLETE_JOIN(Phase.SYNCED, Phase.JOINING),

  /** A donor refused the invitation. */
  REJECT_JOIN(Phase.REJECTED, Phase.JOINING),

  /** A donor refused a device that has left, and may still have to deliver its entries. */
  RESUME_SYNC(Phase.SYNCED, Phase.JOINING),

  /** A donor refused a removed device, which an admin may still confirm. */
  RESUME_REMOVAL(Phase.REMOVED, Phase.JOINING),

  /** A peer proved the removal of this device. Several peers may do so before one commit. */
  REMOVE_DEVICE(Phase.REMOVED, Phase.SYNCED, Phase.REMOVED),

  /** The removal has no effect, or concerned an earlier key of this device. */
  REINSTATE_DEVICE(Phase.SYNCED, Phase.REMOVED);

  private final Phase target;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Phase> sources;

  GateTransition(Phase target, Phase... sources) {
    this.target = target;
    this.sources = List.of(sources);
  }

  boolean isLegalFrom(Phase phase) {
    return sources.contains(phase);
  }

  /** Throws {@link IllegalStateException} unless this transition is legal from {@code phase}. */
  Phase getNextPhase(Phase phase) {
    if (!isLegalFrom(phase)) {
      throw new IllegalStateException(
          "Illegal gate transition "
              + this
              + ": phase="
              + phase.name()
              + ", expected one of "
              + sources);
    }
    return target;
  }
}
