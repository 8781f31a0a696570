package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.ChainPrefix;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The entries of the requested ranges that a peer receives from its other neighbors. The sender
 * skips them, and names them as assumptions, for which the peer waits.
 */
final class ExpectedEntries {
  /** A peer requests each offer once, and few offers fit into a round trip. */
  private static final int MAX_RANGE_COUNT = 256;

  private record Range(long endPosition, Map<ChainId, Long> sequences) {}

  private final Deque<Range> ranges = new ArrayDeque<>(0);

  /** The latest skipped entry of each branch since {@link #drainAssumptions}. */
  private final Map<Integer, EntryId> skippedTips = new LinkedHashMap<>(0);

  /**
   * Replaces the ranges from {@code endPosition} on. {@code prefixes} do not apply to an earlier
   * range, because another neighbor's stream may be waiting for that one.
   */
  void addRange(long endPosition, List<ChainPrefix> prefixes) {
    ranges.removeIf(range -> range.endPosition() >= endPosition);
    if (ranges.size() < MAX_RANGE_COUNT) {
      Map<ChainId, Long> sequences = new HashMap<>();
      for (ChainPrefix prefix : prefixes) {
        MachineId author =
            RefusedInputException.decodeInput(() -> new MachineId(prefix.getAuthor()));
        sequences.put(new ChainId(author, prefix.getControl()), prefix.getSequence());
      }
      ranges.add(new Range(endPosition, sequences));
    }
  }

  /**
   * Returns where the batch after {@code position} has to end. Its assumptions would otherwise
   * delay the end of an earlier range, for which the streams that supply them may be waiting.
   */
  long findRangeEnd(long position) {
    ranges.removeIf(range -> range.endPosition() <= position);
    return ranges.isEmpty() ? Long.MAX_VALUE : ranges.getFirst().endPosition();
  }

  /**
   * Returns whether {@code item}, which precedes {@link #findRangeEnd}, is skipped. A staged one
   * has to precede its snapshot.
   */
  boolean trySkip(EntryItem item, Ancestry ancestry) {

    if (ranges.isEmpty() || item.isStaged()) {
      return false;
    }
    ChainId chain = ancestry.getLastId(item.getBranch()).chain();
    if (ranges.getFirst().sequences().getOrDefault(chain, 0L) < item.getSequence()) {
      return false;
    }
    skippedTips.put(item.getBranch(), new EntryId(chain, item.getSequence(), item.getHash()));
    return true;
  }

  List<EntryId> drainAssumptions() {
    List<EntryId> tips = List.copyOf(skippedTips.values());
    skippedTips.clear();
    return tips;
  }

  void clear() {
    ranges.clear();
    skippedTips.clear();
  }
}
