package app.dunhollow.db.rig.simulator;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Judges a device's rows against the writes that it holds. It knows what each author had seen, but
 * no versions, so it shares no logic with the merge.
 */
final class RowChecker {
  private record History(BitSet writes, Set<ByteString> controlHashes) {}

  private final WriteLedger ledger;
  private final Map<History, DeviceView> viewsByHistory = new HashMap<>();

  private boolean hasMigratedTable;

  RowChecker(WriteLedger ledger) {
    this.ledger = ledger;
  }

  void expectMigratedTable() {
    hasMigratedTable = true;
  }

  /**
   * Checks the {@code view} of a synced {@code device}.
   *
   * @param mayArriveLate the writes that can be missing before their successors: their key has not
   *     arrived, or their author has lost its role and no writer has attested them yet
   * @param controlHashes the device's control records, which decide whether a drop is void
   */
  void checkView(
      String device,
      DeviceView view,
      Predicate<Write> mayArriveLate,
      Set<ByteString> controlHashes) {
    List<Write> held = view.writes().stream().mapToObj(ledger::getWrite).toList();
    List<Write> lateWrites = checkCausalClosure(device, view, held, mayArriveLate);
    checkNotes(device, view, held);
    if (hasMigratedTable) {
      MigratedTable.checkView(device, view, lateWrites.size());
    }
    for (long key = 0; key < Schema.ITEM_COUNT; key++) {
      long itemKey = key;
      if (lateWrites.stream().anyMatch(late -> late.changesItem(itemKey) || late.mayAddColumn())) {
        continue;
      }
      List<Write> changes = held.stream().filter(write -> write.changesItem(itemKey)).toList();
      Map<String, Long> row = view.getRows(Schema.ITEMS).get(key);
      Invariant.LATER_EDIT_WINS.check(
          row == null ? canBeAbsent(changes) : canBePresent(row, changes),
          () -> device + " shows " + row + " for item " + itemKey + " after " + changes);
    }
    boolean holdsDrop = held.stream().anyMatch(write -> write.kind() == Write.Kind.DROP_SCRATCH);
    if (holdsDrop && !lateWrites.isEmpty()) {
      // The record that authorizes the drop is encrypted, and its key may be late too.
      return;
    }
    DeviceView expected =
        viewsByHistory.computeIfAbsent(
            new History(view.writes(), holdsDrop ? controlHashes : Set.of()), unused -> view);
    Invariant.EQUAL_WRITES_EQUAL_ROWS.check(
        expected.equals(view), () -> device + " shows " + view + ", expected " + expected);
  }

  /** Returns the predecessors of the {@code held} writes that are missing, and may be. */
  private List<Write> checkCausalClosure(
      String device, DeviceView view, List<Write> held, Predicate<Write> mayArriveLate) {
    BitSet predecessors = new BitSet();
    held.forEach(write -> predecessors.or(write.seen()));
    List<Write> missing =
        WriteLedger.findMissing(predecessors, view.writes()).stream()
            .mapToObj(ledger::getWrite)
            .toList();
    Invariant.CAUSAL_CLOSURE.check(
        missing.stream().allMatch(mayArriveLate),
        () -> device + " holds " + view.writes() + " without " + missing);
    return missing;
  }

  private static void checkNotes(String device, DeviceView view, List<Write> held) {
    for (int index = 0; index < Schema.NOTES_TABLE_COUNT; index++) {
      Set<Long> expected = new TreeSet<>();
      for (Write write : held) {
        if (write.kind() == Write.Kind.INSERT_NOTE && write.key() == index) {
          expected.add((long) write.number());
        }
      }
      String table = Schema.getNotesTable(index);
      Set<Long> actual = view.getRows(table).keySet();
      Invariant.ATOMIC_UNFORKED_TABLES.check(
          actual.equals(expected),
          () -> device + " has " + actual + " in " + table + ", expected " + expected);
    }
  }

  /** A row is absent only if it was never written, or some delete preceded no insert. */
  private static boolean canBeAbsent(List<Write> changes) {
    return changes.isEmpty()
        || changes.stream()
            .filter(delete -> delete.kind() == Write.Kind.DELETE_ITEM)
            .anyMatch(
                delete ->
                    changes.stream()
                        .noneMatch(later -> later.insertsItem() && later.hasSeen(delete)));
  }

  private static boolean canBePresent(Map<String, Long> row, List<Write> changes) {
    return row.keySet().containsAll(Schema.INITIAL_COLUMNS)
        && (row.containsKey(Schema.ADDED_COLUMN) || canLackAddedColumn(changes))
        && row.entrySet().stream()
            .allMatch(cell -> canShowValue(cell.getKey(), cell.getValue().intValue(), changes));
  }

  /** An insert leaves the added column null, unless an update that had seen it follows. */
  private static boolean canLackAddedColumn(List<Write> changes) {
    return changes.stream()
        .filter(Write::insertsItem)
        .anyMatch(insert -> canShowValue(Schema.ADDED_COLUMN, insert.number(), changes));
  }

  private static boolean canShowValue(String column, int number, List<Write> changes) {
    return changes.stream().anyMatch(source -> source.number() == number)
        && changes.stream()
            .noneMatch(later -> later.seen().get(number) && replacesCell(later, column));
  }

  private static boolean replacesCell(Write write, String column) {
    return write.kind() == Write.Kind.UPDATE_ITEM
        ? write.column().equals(column)
        : write.kind() != Write.Kind.INSERT_ITEM_IF_ABSENT;
  }
}
