package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryId;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a frontier says about the history behind it. */
final class Frontiers {
  private Frontiers() {}

  /**
   * Returns the sum of each author's highest commit sequence. It never falls as a log grows, and
   * each commit raises it on its author's device.
   */
  static BigInteger countCommits(List<EntryId> frontier) {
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

  /**
   * Returns the part of a log that a snapshot's {@code frontier} covers. A snapshot omits the
   * ancestors of its tips, so another author's chain is presumed not to have forked. A device holds
   * every entry of its own branch, so the result is exact for {@code self}.
   */
  static Coverage estimateCoverage(Ancestry ancestry, List<EntryId> frontier, MachineId self) {
    Coverage coverage = new Coverage(ancestry);
    for (EntryId tip : frontier) {
      coverage.addEntry(tip);
      if (!tip.chain().author().equals(self)) {
        ancestry.getTips(tip.chain()).stream()
            .filter(held -> held.sequence() < tip.sequence())
            .forEach(coverage::addEntry);
      }
    }
    return coverage;
  }
}
