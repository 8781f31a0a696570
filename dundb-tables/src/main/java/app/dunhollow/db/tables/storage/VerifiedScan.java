package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.KeyedRow;
import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Reads every table of a committed state once, and compares it with its {@link ChecksumTotals}. */
public final class VerifiedScan {
  private final TableStore store;
  private final ChecksumTotals expected = new ChecksumTotals();
  private int rowSum;

  public VerifiedScan(TableStore store) {
    this.store = store;
    expected.loadAndVerify(new KeyValueTable(store.getConnection()), store);
  }

  /** Returns the tables of the catalog, and the histories whose definition has not arrived. */
  public static Set<ByteString> listTableIds(TableStore store) {
    Set<ByteString> tableIds = new TreeSet<>(Bytes.ORDER);
    tableIds.addAll(store.listTableIds());
    store.getCatalog().getReplicated().getAllTables().forEach(table -> tableIds.add(table.getId()));
    return tableIds;
  }

  /** Visits the states of {@code tableId} in key order. */
  public void scanTable(ByteString tableId, Consumer<KeyedRow> visitor) {
    TableRows rows = store.getRows(tableId);
    rows.scanStates(
        (key, state) -> {
          rowSum += rows.computeChecksum(key, state);
          visitor.accept(KeyedRow.fromEncodedKey(key, state));
        });
  }

  /** Like {@link #scanTable}, for {@link TimeOrderedRows#scanSummaries}. It verifies no value. */
  public void scanSummaries(
      ByteString tableId, boolean needsKeys, TimeOrderedRows.SummaryVisitor visitor) {
    new TimeOrderedRows(store, tableId)
        .scanSummaries(
            needsKeys,
            (summary, key, rowNumber) -> {
              rowSum += summary.checksum();
              visitor.visitSummary(summary, key, rowNumber);
            });
  }

  /** Throws unless the visited rows are exactly those that were written. */
  public void finish() {
    if (rowSum != expected.getRowSum()) {
      throw store.getConnection().reportDamage("A row is missing or outdated", null);
    }
  }
}
