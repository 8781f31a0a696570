package app.dunhollow.db.replication.state;

import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a frontier says about the history behind it. */
public final class Frontiers {
  private Frontiers() {}

  /**
   * Returns the sum of each author's highest commit sequence. It never falls as a log grows, and
   * each commit raises it on its author's device.
   */
  public static BigInteger countCommits(List<EntryId> frontier) {
    Map<ChainId, Long> sequences = new HashMap<>();
    for (EntryId tip : frontier) {
      if (!tip.chain().control()) {
        sequences.merge(tip.chain(), tip.sequence(), Math::max);
      }
    }
    return sequences.values().stream()
        .map(BigInteger::valueOf)
        .reduce(BigInteger.ZERO, BigInteger::add);
  }
}
