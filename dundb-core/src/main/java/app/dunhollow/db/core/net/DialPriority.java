package app.dunhollow.db.core.net;

/** How much effort goes into reaching a stream's peer, from the most to the least. */
public enum DialPriority {
  /** Like {@link #HIGH}, for a large transfer: the TCP fallback starts without any delay. */
  BULK,
  /**
   * Like {@link #NORMAL}, with two datagrams a second, and a padded first flight that allows an
   * answer of 48 KB.
   */
  HIGH,
  /** About one attempt a second. The first allows an answer of 14 KB. */
  NORMAL,
  /** Like {@link #NORMAL} for a few peers. Many such peers share one rate of attempts. */
  LOW,
  /** Like {@link #LOW}, with an attempt every 3 s, for a peer that is probably offline. */
  IDLE;

  /** Returns whether this is {@link #LOW} or less. */
  public boolean isLow() {
    return compareTo(LOW) >= 0;
  }
}
