package app.dunhollow.db.rig.checker;

/** One way in which a history contradicts a promise. */
record Violation(Promise promise, long timeMicros, String description) {
  /** What the checker requires of a history. */
  enum Promise {
    /** An acknowledged write reaches every member, and a refused one reaches nobody. */
    DURABILITY,
    /** A joiner refuses writes, with a retryable error and its status, until it has synced. */
    GATE,
    /** A device that has synced accepts writes at once, also offline and after a restart. */
    AVAILABILITY,
    /** A device reads its own acknowledged writes. */
    OWN_WRITES,
    /** All members hold the same rows 10 seconds after a heal. */
    CONVERGENCE,
    /** The history contains the requests that the other checks need. */
    COVERAGE
  }

  @Override
  public String toString() {
    return promise + ": " + description;
  }
}
