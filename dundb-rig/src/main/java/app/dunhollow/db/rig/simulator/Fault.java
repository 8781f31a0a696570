package app.dunhollow.db.rig.simulator;

import java.util.EnumSet;
import java.util.List;

/** The kinds of fault. Each seed enables a random subset, so that no kind always masks another. */
enum Fault {
  PARTITION,
  ISOLATION,
  ONE_WAY_CUT,
  STALL,
  RESET,
  RELAY_OUTAGE,
  CRASH,
  CRASH_AT_COMMIT,
  PAUSE,
  WRONG_CLOCK,
  FULL_DISK,
  ERASED_DISK,
  RESTORED_DISK,
  CLONED_DISK;

  /** The faults that leave every disk as it is. */
  static final List<Fault> TRANSIENT = List.copyOf(EnumSet.range(PARTITION, FULL_DISK));
}
