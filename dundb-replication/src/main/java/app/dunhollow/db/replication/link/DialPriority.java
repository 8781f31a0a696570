package app.dunhollow.db.replication.link;

/** How often a stream's peer is dialed while it does not answer. */
public enum DialPriority {
  /** About once a second. */
  NORMAL,
  /** Like {@link #NORMAL} for a few peers. Many such peers share one rate of attempts. */
  LOW
}
