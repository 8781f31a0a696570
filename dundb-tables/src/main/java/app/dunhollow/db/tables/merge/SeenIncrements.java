package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MalformedDataException;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Finds how much of a session's total a delete or an insert had seen, in a snapshot merge. A
 * snapshot has only the number of those increments, because their sum is a deleted value; the
 * session's own commits have the sum. Totals are identified by {@link LostWrites#computeId}.
 */
final class SeenIncrements {
  private final Map<Long, Long> lossTimestamps;

  /** For each total: the number of its increments that precede the concurrent commits. */
  private final Map<Long, Long> coveredCounts = new HashMap<>();

  /** For each total: the part that a concurrent commit has discarded. */
  private final Map<Long, Increments.SessionTotal> discardedParts = new HashMap<>();

  private record TotalPart(long lossId, long count) {}

  /** The sums in the own commits that were read. */
  private final Map<TotalPart, Long> ownSums = new HashMap<>();

  private Iterator<Map.Entry<MachineId, ByteString>> ownCommits = Collections.emptyIterator();

  /** {@code lossTimestamps} gets the losses of each row before it is merged. */
  SeenIncrements(Map<Long, Long> lossTimestamps) {
    this.lossTimestamps = lossTimestamps;
  }

  void setOwnCommits(Iterator<Map.Entry<MachineId, ByteString>> commits) {
    ownCommits = commits;
  }

  void addConcurrentUpdate(RowUpdate row) {
    visitTotals(
        row,
        Increments.COLUMN_ID,
        (lossId, total) -> coveredCounts.merge(lossId, total.count() - 1, Math::min));
    visitTotals(
        row,
        Increments.SEEN_COLUMN_ID,
        (lossId, total) ->
            discardedParts.merge(
                lossId, total, (held, added) -> added.count() > held.count() ? added : held));
  }

  /** See {@link Causality#findDiscardedPart}. */
  Increments.SessionTotal findDiscardedPart(Increments.SessionTotal total, long lossId) {
    return discardedParts.getOrDefault(lossId, total.withCount(0, 0));
  }

  /** See {@link Causality#findSeenPart}. */
  Increments.SessionTotal findPart(Increments.SessionTotal total, boolean isOwn, long lossId) {
    long count = countSeen(lossId);
    TotalPart part = new TotalPart(lossId, count);
    while (isOwn && count > 0 && !ownSums.containsKey(part) && ownCommits.hasNext()) {
      Map.Entry<MachineId, ByteString> commit = ownCommits.next();
      readSums(commit.getKey(), commit.getValue());
    }
    return total.withCount(count, ownSums.getOrDefault(part, 0L));
  }

  private long countSeen(long lossId) {
    return LostWrites.containsLoss(lossTimestamps, lossId, 1)
        ? Math.min(
            LostWrites.getSeenCount(lossTimestamps, lossId),
            coveredCounts.getOrDefault(lossId, Long.MAX_VALUE))
        : coveredCounts.getOrDefault(lossId, 0L);
  }

  private void readSums(MachineId author, ByteString payload) {
    try {
      for (RowUpdate row : PayloadDecoder.decodePayload(payload, author).rows()) {
        visitTotals(
            row,
            Increments.COLUMN_ID,
            (lossId, total) -> ownSums.put(new TotalPart(lossId, total.count()), total.sum()));
      }
    } catch (MalformedDataException e) {
      // An unreadable commit leaves the sum unknown, so the conflict has the whole total.
    }
  }

  private static void visitTotals(
      RowUpdate row, String columnId, BiConsumer<Long, Increments.SessionTotal> visitor) {
    for (Increments.SessionTotal total :
        Increments.listTotals(row.change().cells().get(columnId))) {
      visitor.accept(
          LostWrites.computeId(
              row.tableId(), row.key(), total.columnId(), total.toVersion().author()),
          total);
    }
  }
}
