package app.dunhollow.db.rig.sqlbench;

import java.nio.file.Path;
import java.util.List;

/** A group whose writes use {@code runTransaction}, which always runs on the caller's thread. */
final class TransactionTarget extends JavaTarget {
  TransactionTarget(Path directory) {
    super(directory);
  }

  @Override
  public void writeRows(String sql, List<Object[]> parameterRows) {
    getGroup()
        .runTransaction(transaction -> parameterRows.forEach(row -> transaction.execute(sql, row)));
  }
}
