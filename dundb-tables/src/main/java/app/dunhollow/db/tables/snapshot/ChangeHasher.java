package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Splits a row's state into its changes, and hashes each with its table, key, version and value. A
 * merge yields only changes that one of its inputs has.
 */
final class ChangeHasher {
  private static final int ROW = 0;
  private static final int BASE = 1;
  private static final int INSERTED_VALUE = 2;
  private static final int CELL = 3;
  private static final int TOTAL = 4;

  private final MessageDigest sha256 = Hashes.createDigest();
  private final BinaryWriter buffer = new BinaryWriter();

  long hashRow(ByteString tableId, ByteString key) {
    buffer.writeBytes(tableId);
    buffer.writeBytes(key);
    return finishHash(ROW, 0);
  }

  /** {@code rowHash} is from {@link #hashRow}. */
  void visitChanges(long rowHash, RowState state, LongConsumer visitor) {
    Base base = state.base();
    if (base.kind() != Base.Kind.NONE) {
      buffer.writeNumber(base.kind().getCode());
      List.of(base.anchor(), base.version(), base.floor()).forEach(this::writeVersion);
      long baseHash = finishHash(BASE, rowHash);
      visitor.accept(baseHash);
      base.values()
          .forEach(
              (column, value) -> {
                buffer.writeText(column);
                buffer.writeValue(value);
                visitor.accept(finishHash(INSERTED_VALUE, baseHash));
              });
    }
    state
        .cells()
        .forEach(
            (column, cell) -> {
              if (!column.equals(Increments.COLUMN_ID)) {
                buffer.writeText(column);
                writeVersion(cell.version());
                buffer.writeValue(cell.value());
                visitor.accept(finishHash(CELL, rowHash));
              }
            });
    Increments.writeEachTotal(
        state,
        buffer,
        anchor -> {
          writeVersion(anchor);
          visitor.accept(finishHash(TOTAL, rowHash));
        });
  }

  /**
   * Returns the sum of the hashes of {@link #visitChanges}, which the parts of a split row add up
   * to.
   */
  long sumChanges(long rowHash, RowState state) {
    AtomicLong sum = new AtomicLong();
    visitChanges(rowHash, state, sum::addAndGet);
    return sum.get();
  }

  private void writeVersion(Version version) {
    buffer.writeBytes(version.author().bytes());
    buffer.writeVersion(version);
  }

  private long finishHash(int kind, long parentHash) {
    buffer.writeNumber(kind);
    buffer.writeFixed(parentHash, Long.BYTES);
    buffer.drainTo(sha256);
    return ByteBuffer.wrap(sha256.digest()).getLong();
  }
}
