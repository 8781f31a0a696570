package app.dunhollow.db.rig.simulator;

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
  CLONED_DISK
}
