package app.dunhollow.db.replication.feature;

/**
 * An optional part of the protocol. Two machines use it only if both announce it. A bit index is
 * part of the wire format, and is never reused. See docs/releases.md.
 */
public enum Feature {
  /** The machine reads the control records, commits and snapshots of feature level 2. */
  READS_LEVEL_2(0),

  /** The machine lets its groups rise to feature level 2. An app or operator can withhold it. */
  ALLOWS_LEVEL_2(1),

  /** The machine reads {@code Batch.packed} and {@code Batch.uses_slots}. */
  PACKED_ENTRIES(2),

  /** The host reports the usage of its groups, and obeys the operator's orders for them. */
  GROUP_ORDERS(8),

  /**
   * The machine offers and requests ranges of the log, exchanges lists of neighbors, and as a
   * joiner waits for its turn on a congested link.
   */
  PULLS_BACKLOG(10),

  /** The host accepts another host's replication stream. */
  REPLICATION_STREAM(16),

  /** A host compares the digests of whole ranges of groups, before it lists any group. */
  BUCKET_DIGESTS(22),

  /** The host places groups by the zones of its list. */
  ZONES(34),

  /** A host serves watch streams, which report the changes of a device's dormant groups. */
  GROUP_WATCH(29),
  /** The machine exchanges checkpoints, and erases the commits that they cover. */
  CHECKPOINTS(33);

  private final int bitIndex;

  Feature(int bitIndex) {
    this.bitIndex = bitIndex;
  }

  long getMask() {
    return 1L << bitIndex;
  }
}
