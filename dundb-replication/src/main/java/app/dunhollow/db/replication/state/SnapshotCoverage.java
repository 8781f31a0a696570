package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.LogItem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The items of a log for which a snapshot is certain to list the conflicts of this device. The
 * merge treats all other commits as concurrent with the snapshot. See
 * journal/snapshot-conflicts.md.
 *
 * <p>A snapshot omits the ancestors of its tips, so another author's chain is presumed not to have
 * forked. If it has, the merge records no loss for the other branch. The author compensates: it
 * never counts as covered a commit of its own that such a presumption can have included.
 */
final class SnapshotCoverage {
  private final Ancestry ancestry;
  private final Coverage coverage;

  /**
   * The last entry of each forked chain's branches, among this device's keys, with its ancestors.
   */
  private final Map<EntryId, Coverage> ownBranches = new LinkedHashMap<>();

  SnapshotCoverage(Ancestry ancestry, List<EntryId> frontier, List<MachineId> ownKeys) {
    this.ancestry = ancestry;
    coverage = new Coverage(ancestry);
    for (EntryId tip : frontier) {
      coverage.addEntry(tip);
      if (!ownKeys.contains(tip.chain().author())) {
        ancestry.getTips(tip.chain()).stream()
            .filter(held -> held.sequence() < tip.sequence())
            .forEach(coverage::addEntry);
      }
    }
    for (MachineId key : ownKeys) {
      List<EntryId> ends = ancestry.getBranchEnds(new ChainId(key, false));
      if (ends.size() > 1) {
        ends.forEach(this::addOwnBranch);
      }
    }
  }

  /** Returns whether a snapshot before log {@code position} may contain the entry {@code id}. */
  static boolean mayCoverEntry(Ancestry ancestry, EntryId id, long position) {
    return ancestry.listPossibleDescendants(id).stream()
        .anyMatch(tip -> ancestry.findPosition(tip) < position);
  }

  /** Returns a position, at most {@code logEnd}, up to which every item is covered. */
  long findPrefixEnd(long logEnd) {
    return ownBranches.isEmpty() ? coverage.extendPrefix(0, logEnd) : 0;
  }

  boolean containsItem(LogItem item) {
    return coverage.containsItem(item) && !isOnShorterOwnBranch(item);
  }

  private void addOwnBranch(EntryId end) {
    Coverage ancestors = new Coverage(ancestry);
    ancestors.addEntry(end);
    ownBranches.put(end, ancestors);
  }

  private boolean isOnShorterOwnBranch(LogItem item) {
    return item instanceof EntryItem entry
        && ownBranches.values().stream().anyMatch(ancestors -> ancestors.containsItem(item))
        && ownBranches.entrySet().stream()
            .anyMatch(
                branch ->
                    branch.getKey().chain().equals(ancestry.getLastId(entry.getBranch()).chain())
                        && branch.getKey().sequence() > entry.getSequence()
                        && !branch.getValue().containsItem(item));
  }
}
