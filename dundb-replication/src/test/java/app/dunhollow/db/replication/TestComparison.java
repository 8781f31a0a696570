package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.TableComparison;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Compares the rows of a {@link TestDisk} with a checkpoint. */
final class TestComparison implements TableComparison {
  private final Set<String> rows;
  private final boolean approvesAll;
  private final Set<String> earlierRows = new TreeSet<>();
  private final Set<String> knownRows = new TreeSet<>();

  TestComparison(List<String> rows, boolean approvesAll) {
    this.rows = new TreeSet<>(rows);
    this.approvesAll = approvesAll;
  }

  @Override
  public void addEarlierCommit(MachineId author, ByteString payload) {
    earlierRows.add(payload.toStringUtf8());
  }

  @Override
  public Consumer<ByteString> addEarlierSnapshot(ByteString headerChunk, BigInteger commitCount) {
    return chunk -> earlierRows.add(chunk.toStringUtf8());
  }

  @Override
  public void addLaterCommit(MachineId author, ByteString payload) {
    knownRows.add(payload.toStringUtf8());
  }

  @Override
  public Consumer<ByteString> addCheckpoint(ByteString headerChunk, BigInteger commitCount) {
    return chunk -> knownRows.add(chunk.toStringUtf8());
  }

  @Override
  public Result finish() {
    for (String row : rows) {
      if (row.startsWith(TestDisk.DELETE_PREFIX)) {
        String prefix = row.substring(TestDisk.DELETE_PREFIX.length());
        List.of(earlierRows, knownRows)
            .forEach(
                each ->
                    each.removeIf(
                        deleted -> deleted.startsWith(prefix) && !rows.contains(deleted)));
      }
    }
    if (approvesAll) {
      return Result.EQUAL;
    }
    if (!rows.containsAll(earlierRows)) {
      return Result.INCOMPLETE_TABLES;
    }
    return rows.equals(knownRows) ? Result.EQUAL : Result.DIFFERENT;
  }
}
