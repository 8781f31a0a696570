package app.dunhollow.db.core.net;

/** How much effort goes into reaching a stream's peer, from the most to the least. */
public enum DialPriority {
  /**
   * Like {@link #HIGH}, for a large transfer: the first attempt allows an answer of 48 KB, and the
   * TCP fallback starts at once unless UDP is known to work.
   */
  BULK,
  /**
   * Like {@link #NORMAL}, with two datagrams a second. After a network change, the first allows an
   * answer of 48 KB.
   */
  HIGH,
  /** Like {@link #NORMAL}, for a joiner's further donor. An overloaded host counts it as a join. */
  STANDBY,
  /** About one attempt a second. The first allows an answer of 14 KB. */
  NORMAL,
  /** Like {@link #NORMAL} for a few peers. Many such peers share one rate of attempts. */
  LOW,
  /**
   * Like {@link #LOW}, with an attempt every 3 s, for a peer that is probably offline. Its relays
   * take turns, and get only a tiny probe while they say that it is not registered.
   */
  IDLE;

  /** Returns whether this is {@link #LOW} or less. */
  public boolean isLow() {
    return compareTo(LOW) >= 0;
  }
}
