package app.dunhollow.db.tables.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Cuts rows into reusable chunks. A <b>run</b> is a series of rows without a reused row in between,
 * which are all recent or all old. A long run gets chunks of its own, of half to one and a half
 * times the target weight. Short runs share a chunk, but a recent and an old one never do. See
 * journal/snapshot-partitions.md.
 */
final class ChunkPacker {
  /** {@code start} is where a range would start that has {@code row} as its first. */
  record PackedRow(ChunkRow row, RowPosition start, long runNumber) {}

  /** Rows that wait for their chunk. */
  private static final class Buffer {
    final List<PackedRow> rows = new ArrayList<>();
    long weight;

    void addRow(PackedRow row) {
      rows.add(row);
      weight += row.row().weight();
    }

    List<PackedRow> takeRows(int rowCount) {
      List<PackedRow> taken = List.copyOf(rows.subList(0, rowCount));
      rows.subList(0, rowCount).clear();
      taken.forEach(row -> weight -= row.row().weight());
      return taken;
    }

    /**
     * Returns the length of a prefix of about {@code targetWeight}. It ends between two timestamps
     * if it can, because a survey of ranges that start at keys must read every key.
     */
    int selectCut(long targetWeight) {
      int shortestCount = rows.size();
      long prefixWeight = 0;
      for (int count = 1; count < rows.size(); count++) {
        prefixWeight += rows.get(count - 1).row().weight();
        if (prefixWeight >= targetWeight) {
          shortestCount = Math.min(shortestCount, count);
          if (rows.get(count).start().key().isEmpty() && prefixWeight < targetWeight * 5 / 4) {
            return count;
          }
        }
      }
      return shortestCount;
    }
  }

  private final long targetWeight;
  private final long recentTimestamp;
  private final Consumer<List<PackedRow>> sink;
  private final Buffer run = new Buffer();
  private final Buffer sharedOld = new Buffer();
  private final Buffer sharedRecent = new Buffer();
  private long runNumber;
  private boolean runIsRecent;
  private RowPosition previous = RowPosition.FIRST;

  /** Rows from {@code recentTimestamp} on are recent. */
  ChunkPacker(int targetWeight, long recentTimestamp, Consumer<List<PackedRow>> sink) {
    this.targetWeight = targetWeight;
    this.recentTimestamp = recentTimestamp;
    this.sink = sink;
  }

  /** Starts a run whose ranges must not start before {@code lowerBound}. */
  void startRun(RowPosition lowerBound) {
    endRun();
    previous = lowerBound;
  }

  /** Adds the next row of the run. A row above the target weight gets a chunk of its own. */
  void addRow(ChunkRow row) {
    RowPosition position = RowPosition.of(row.row());
    // The later parts of a split row have no base, and stay at the position of the first.
    if (row.row().key().equals(previous.key()) && position.compareTo(previous) < 0) {
      position = previous;
    }
    boolean recent = position.timestamp() >= recentTimestamp;
    if (recent != runIsRecent || row.weight() > targetWeight) {
      endRun();
      runIsRecent = recent;
    }
    run.addRow(new PackedRow(row, position.shortenAfter(previous), runNumber));
    previous = position;
    if (row.weight() > targetWeight) {
      endRun();
    }
    if (run.weight >= targetWeight * 3 / 2) {
      sink.accept(run.takeRows(run.selectCut(targetWeight)));
    }
  }

  void finish() {
    endRun();
    emitAll(sharedOld);
    emitAll(sharedRecent);
  }

  private void endRun() {
    if (run.weight >= targetWeight / 2) {
      emitAll(run);
    } else if (!run.rows.isEmpty()) {
      Buffer shared = runIsRecent ? sharedRecent : sharedOld;
      if (shared.weight >= targetWeight) {
        emitAll(shared);
      }
      run.takeRows(run.rows.size()).forEach(shared::addRow);
    }
    runNumber++;
  }

  private void emitAll(Buffer buffer) {
    if (!buffer.rows.isEmpty()) {
      sink.accept(buffer.takeRows(buffer.rows.size()));
    }
  }
}
