package app.dunhollow.db.replication.log;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.BranchPoint;
import app.dunhollow.db.replication.proto.BranchRecord;
import app.dunhollow.db.replication.proto.LogRecord;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** The part of this machine's log that a peer or a snapshot holds. It includes all ancestors. */
public final class Coverage {
  private final Ancestry ancestry;

  /** The greatest covered sequence of each branch, or 0. */
  private long[] sequences = new long[0];

  public Coverage(Ancestry ancestry) {
    this.ancestry = ancestry;
  }

  /** Adds {@code id} and its ancestors; returns false if the id is unknown on this machine. */
  public boolean addEntry(EntryId id) {
    BranchPoint point = ancestry.findEntry(id);
    if (point == null) {
      return false;
    }
    addPoint(point);
    return true;
  }

  /** Adds the ancestors that {@link Ancestry#linkHiddenAncestor} has recorded meanwhile. */
  public void addNewAncestors() {
    for (int branch = 0; branch < ancestry.getBranchCount(); branch++) {
      if (getSequence(branch) > 0) {
        ancestry.getBranch(branch).getParentsList().forEach(this::addPoint);
      }
    }
  }

  /** Passes the chain of each branch, and its greatest covered sequence. */
  public void visitSequences(ObjLongConsumer<ChainId> visitor) {
    for (int branch = 0; branch < ancestry.getBranchCount(); branch++) {
      visitor.accept(ancestry.getLastId(branch).chain(), getSequence(branch));
    }
  }

  /**
   * Returns, for each author of covered commits, the sequence up to which it has no other commit.
   */
  public Map<MachineId, Long> listCoveredPrefixes() {
    Map<MachineId, Long> greatest = new TreeMap<>();
    Map<MachineId, Long> limits = new HashMap<>();
    for (int branch = 0; branch < ancestry.getBranchCount(); branch++) {
      EntryId last = ancestry.getLastId(branch);
      long sequence = getSequence(branch);
      if (!last.chain().control()) {
        greatest.merge(last.chain().author(), sequence, Math::max);
        if (sequence < last.sequence()) {
          limits.merge(
              last.chain().author(),
              Math.max(sequence, ancestry.getBranch(branch).getFirstSequence() - 1),
              Math::min);
        }
      }
    }
    limits.forEach((author, limit) -> greatest.merge(author, limit, Math::min));
    return greatest;
  }

  private void addPoint(BranchPoint start) {
    if (sequences.length < ancestry.getBranchCount()) {
      sequences = Arrays.copyOf(sequences, ancestry.getBranchCount() * 3 / 2);
    }
    Deque<BranchPoint> pending = new ArrayDeque<>(1);
    for (BranchPoint point = start; point != null; point = pending.poll()) {
      int branch = point.getBranch();
      if (sequences[branch] == 0) {
        pending.addAll(ancestry.getBranch(branch).getParentsList());
      }
      sequences[branch] = Math.max(sequences[branch], point.getSequence());
    }
  }

  public boolean containsEntry(EntryId id) {
    BranchPoint point = ancestry.findEntry(id);
    return point != null && getSequence(point.getBranch()) >= point.getSequence();
  }

  /** Returns whether {@code item} adds nothing to this coverage and the items before it. */
  public boolean containsItem(LogItem item) {
    if (item instanceof ErasedItem) {
      return extendPrefix(item.getPosition() - 1, item.getEndPosition()) == item.getEndPosition();
    }
    LogRecord record = item.record;
    if (record.getSnapshotBranchCount() == 0) {
      return getSequence(record.getBranch()) >= record.getSequence();
    }
    for (int offset = 0; offset < record.getSnapshotBranchCount(); offset++) {
      if (getSequence(record.getBranch() + offset) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the position of the last covered commit or snapshot, or 0. */
  public long findLastCommitPosition() {
    long position = 0;
    for (int branch = 0; branch < ancestry.getBranchCount(); branch++) {
      if (getSequence(branch) > 0 && !ancestry.getLastId(branch).chain().control()) {
        position =
            Math.max(position, ancestry.readIndex(branch, getSequence(branch)).getPosition());
      }
    }
    return position;
  }

  /** Returns whether every entry that both {@code first} and {@code second} cover is covered. */
  public boolean containsIntersection(Coverage first, Coverage second) {
    return IntStream.range(0, ancestry.getBranchCount())
        .allMatch(
            branch ->
                getSequence(branch)
                    >= Math.min(first.getSequence(branch), second.getSequence(branch)));
  }

  /** Returns whether every erased entry is covered. */
  public boolean containsErasedEntries() {
    return IntStream.range(0, ancestry.getBranchCount())
        .allMatch(branch -> getSequence(branch) >= ancestry.getBranch(branch).getErasedSequence());
  }

  /** Extends the covered log prefix that ends at {@code position}, at most to {@code logEnd}. */
  public long extendPrefix(long position, long logEnd) {
    long prefixEnd = logEnd;
    for (int branch = 0; branch < ancestry.getBranchCount() && prefixEnd > position; branch++) {
      BranchRecord record = ancestry.getBranch(branch);
      long sequence = getSequence(branch);
      if (record.getLastPosition() > position && sequence < record.getLast().getSequence()) {
        long uncoveredPosition =
            sequence == 0
                ? record.getFirstPosition()
                : ancestry.readIndex(branch, sequence + 1).getPosition();
        prefixEnd = Math.min(prefixEnd, uncoveredPosition - 1);
      }
    }
    return Math.max(position, prefixEnd);
  }

  /** Returns how many entries of the branches that end after {@code position} are not covered. */
  public long countUncoveredEntries(long position) {
    long entryCount = 0;
    for (int branch = 0; branch < ancestry.getBranchCount(); branch++) {
      BranchRecord record = ancestry.getBranch(branch);
      if (record.getLastPosition() > position) {
        entryCount +=
            record.getLast().getSequence()
                - Math.max(getSequence(branch), record.getFirstSequence() - 1);
      }
    }
    return entryCount;
  }

  /** Returns the uncovered tips after {@code position} that precede a covered tip of a snapshot. */
  public List<EntryId> listTipsBeforeCoveredSnapshots(long position) {
    Map<ChainId, Long> snapshotSequences = new HashMap<>();
    for (int branch = 0; branch < ancestry.getBranchCount(); branch++) {
      BranchRecord record = ancestry.getBranch(branch);
      if (record.getFromSnapshot() && getSequence(branch) > 0) {
        snapshotSequences.merge(
            EntryId.fromMessage(record.getLast()).chain(), record.getFirstSequence(), Math::max);
      }
    }
    List<EntryId> tips = ancestry.getTipsAfter(position);
    tips.removeIf(
        tip ->
            tip.sequence() >= snapshotSequences.getOrDefault(tip.chain(), 0L)
                || containsEntry(tip));
    return tips;
  }

  private long getSequence(int branch) {
    return branch < sequences.length ? sequences[branch] : 0;
  }
}
