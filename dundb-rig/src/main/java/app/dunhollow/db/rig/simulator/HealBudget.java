package app.dunhollow.db.rig.simulator;

/**
 * The time that a write may take to reach a member after a heal.
 *
 * @param maxDelayMillis the largest one-way delay of a link
 * @param transferMillis the time in which one link carries the largest backlog
 */
record HealBudget(long maxDelayMillis, long transferMillis) {
  static final long PROMISED_MILLIS = 10_000;

  /** Missed heartbeats, or the wait for the next dial. */
  private static final long DETECTION_MILLIS = 3_000;

  /** One opens the connection, and one is the handshake with frontiers. */
  private static final int SETUP_ROUND_TRIPS = 2;

  /** To the upstream, and on to the other members. */
  private static final int MIN_HOP_COUNT = 2;

  /**
   * Returns 10 s, unless the path or the backlog does not fit into them even without processing.
   *
   * @param pathDelayMillis the delay of the fastest path from a machine that holds the write
   */
  long computeLimitMillis(long pathDelayMillis) {
    long latencyMillis =
        DETECTION_MILLIS
            + SETUP_ROUND_TRIPS * 2 * maxDelayMillis
            + Math.max(pathDelayMillis, MIN_HOP_COUNT * maxDelayMillis);
    return latencyMillis + transferMillis <= PROMISED_MILLIS
        ? PROMISED_MILLIS
        : Math.max(PROMISED_MILLIS, latencyMillis) + transferMillis;
  }
}
