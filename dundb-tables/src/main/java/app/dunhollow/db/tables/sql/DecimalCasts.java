package app.dunhollow.db.tables.sql;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;

/** Decides which decimal placeholders become numbers, because SQLite could compare their text. */
final class DecimalCasts {
  /** Why a range of placeholders needs numbers. */
  enum Reason {
    /** A function or a clause takes a number. */
    NUMERIC_USE,
    /** Whole rows are compared, in which rounding would make different values equal. */
    ROW_COMPARISON,
    /** Another query reads the result, and may store it. */
    DERIVED_TABLE
  }

  /** The decimal digits that a REAL always preserves. */
  private static final int REAL_PRECISION = 15;

  private final Map<Reason, BitSet> ranges = new EnumMap<>(Reason.class);
  private final BitSet comparedTokens = new BitSet();
  private final boolean storesValues;

  DecimalCasts(StatementEditor editor) {
    boolean isWrite = false;
    for (int index = 0; editor.getToken(index).type() != Token.Type.END; index++) {
      isWrite |= editor.getToken(index).matchesAny("SET", "INTO");
    }
    storesValues = isWrite;
  }

  /** Returns a number that grows with each new finding. */
  int countFindings() {
    return ranges.values().stream().mapToInt(BitSet::cardinality).sum()
        + comparedTokens.cardinality();
  }

  void addTerm(DecimalTerms.Term term, Reason reason) {
    if (term.decimal()) {
      getRange(reason).set(term.start(), term.end());
    }
  }

  /** Keeps the text of {@code term} if it is a placeholder, because its comparison is exact. */
  void addComparedTerm(DecimalTerms.Term term) {
    if (term.form() == DecimalComparisons.Form.PLACEHOLDER) {
      comparedTokens.set(term.start(), term.end());
    }
  }

  boolean needsCast(int index, Object parameter) {
    BigDecimal value =
        parameter instanceof BigInteger integer ? new BigDecimal(integer) : (BigDecimal) parameter;
    boolean keepsScale =
        storesValues && value.scale() > Math.max(0, value.stripTrailingZeros().scale());
    boolean isCompared =
        getRange(Reason.ROW_COMPARISON).get(index)
            || (getRange(Reason.DERIVED_TABLE).get(index) && !keepsScale);
    return !comparedTokens.get(index)
        && (getRange(Reason.NUMERIC_USE).get(index) || (isCompared && isExactAsNumber(value)));
  }

  private BitSet getRange(Reason reason) {
    return ranges.computeIfAbsent(reason, unused -> new BitSet());
  }

  private static boolean isExactAsNumber(BigDecimal value) {
    return value.scale() == 0
        ? value.unscaledValue().bitLength() < Long.SIZE
        : value.stripTrailingZeros().precision() <= REAL_PRECISION;
  }
}
