package app.dunhollow.db.rig.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.MachineId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RowCheckerTest {
  private static final MachineId AUTHOR = new MachineId(Hashes.computeHash("author"));

  private final WriteLedger ledger = new WriteLedger();
  private final RowChecker checker = new RowChecker(ledger);

  @BeforeEach
  void recordInsertAndTwoConcurrentUpdates() {
    recordWrite(Write.Kind.INSERT_ITEM);
    recordWrite(Write.Kind.UPDATE_ITEM, 0);
    recordWrite(Write.Kind.UPDATE_ITEM, 0);
  }

  @Test
  void eitherConcurrentUpdateMayWinButNotBoth() {
    checker.checkView("first", createView(1L, 0, 1, 2), write -> false, Set.of());

    assertViolates(Invariant.EQUAL_WRITES_EQUAL_ROWS, createView(2L, 0, 1, 2));
  }

  @Test
  void overwrittenValueIsRefused() {
    assertViolates(Invariant.LATER_EDIT_WINS, createView(0L, 0, 1));
  }

  @Test
  void missingValueOfAddedColumnIsRefused() {
    ledger.recordAttempt(new Write(3, AUTHOR, Write.Kind.UPDATE_ITEM, 0, "c", toBitSet(0)), 0);

    assertViolates(Invariant.LATER_EDIT_WINS, createView(0L, 0, 3));
  }

  @Test
  void rowThatVanishesWithoutDeleteIsRefused() {
    assertViolates(Invariant.LATER_EDIT_WINS, new DeviceView(toBitSet(0), Map.of()));
  }

  @Test
  void revivedRowIsRefused() {
    recordWrite(Write.Kind.DELETE_ITEM, 0);

    assertViolates(Invariant.LATER_EDIT_WINS, createView(0L, 0, 3));
  }

  @Test
  void skippedWriteIsRefused() {
    assertViolates(Invariant.CAUSAL_CLOSURE, createView(1L, 1));
  }

  @Test
  void partOfTransactionIsRefused() {
    recordWrite(Write.Kind.INSERT_NOTE);

    assertViolates(Invariant.ATOMIC_UNFORKED_TABLES, createView(0L, 0, 3));
  }

  private void recordWrite(Write.Kind kind, int... seen) {
    ledger.recordAttempt(
        new Write(ledger.getNextNumber(), AUTHOR, kind, 0, "a", toBitSet(seen)), 0);
  }

  private void assertViolates(Invariant expected, DeviceView view) {
    assertThatThrownBy(() -> checker.checkView("device", view, write -> false, Set.of()))
        .isInstanceOfSatisfying(
            Invariant.Violation.class,
            violation -> assertThat(violation.invariant).isEqualTo(expected));
  }

  private static DeviceView createView(long valueOfA, int... writes) {
    return new DeviceView(
        toBitSet(writes), Map.of(Schema.ITEMS, Map.of(0L, Map.of("a", valueOfA, "b", 0L))));
  }

  private static BitSet toBitSet(int... numbers) {
    BitSet set = new BitSet();
    Arrays.stream(numbers).forEach(set::set);
    return set;
  }
}
