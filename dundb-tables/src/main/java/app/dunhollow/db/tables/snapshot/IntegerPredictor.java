package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.util.List;

/**
 * What the integers of one column of a segment are stored relative to: nothing, the timestamp of
 * their own version, or an earlier column of their row. An app's creation and modification times
 * are close to one of those.
 */
final class IntegerPredictor {
  static final int NONE = 0;
  static final int VERSION = 1;

  /** This code and the higher ones name the segment's columns. */
  static final int FIRST_COLUMN = 2;

  private IntegerPredictor() {}

  /** Returns the prediction for the value of {@code state} that has {@code version}. */
  static long predictValue(int code, List<String> columnIds, RowState state, Version version) {
    if (code == VERSION) {
      return version.timestamp();
    }
    Cell cell = state.findVisibleCell(columnIds.get(code - FIRST_COLUMN));
    return cell != null && cell.value() instanceof Long number ? number : 0;
  }

  static long toResidual(long value, long prediction) {
    return CodedOutputStream.encodeZigZag64(value - prediction);
  }

  static long fromResidual(long residual, long prediction) {
    return CodedInputStream.decodeZigZag64(residual) + prediction;
  }
}
