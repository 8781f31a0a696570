package app.dunhollow.db.tables.sql;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides the type of each decimal placeholder: a number, unless a use needs its text. */
final class DecimalCasts {
  /** What happens to a placeholder's value. Of several uses, the earliest decides. */
  enum Use {
    /** A number, because SQLite sorts it among numbers. */
    SORTED_WITH_NUMBERS,
    /**
     * A number whose affinity converts the text of the other column, unless it would be rounded.
     */
    JOIN_COLUMN,
    /** A number, unless it would be rounded, in which case no number equals it. */
    MIXED_WITH_NUMBERS,
    /** An argument of min or max with constant numbers: a number if it is also ASSIGNED. */
    CLAMPED,
    /** Written to a column without TEXT affinity. */
    ASSIGNED,
    /** Text without an exponent, at which SQLite's conversion to an integer would stop. */
    TEXT_ARGUMENT,
    /** Text, because a TEXT column or a CAST would keep only 15 digits of a REAL. */
    CONVERTED_TO_TEXT,
    /** Text, because it is stored, returned or compared exactly. */
    EXACT_VALUE
  }

  /** The decimal digits that a REAL always preserves. */
  private static final int REAL_PRECISION = 15;

  private static final int MAX_PLAIN_SCALE = 400;

  private final Map<Integer, BigDecimal> values = new HashMap<>();
  private final Map<Use, BitSet> previousUses = new EnumMap<>(Use.class);
  private final Map<Use, BitSet> uses = new EnumMap<>(Use.class);

  /** Applies the uses of this pass to all later ones, and returns whether any was new. */
  boolean finishPass() {
    boolean changed = false;
    for (Map.Entry<Use, BitSet> entry : uses.entrySet()) {
      BitSet indexes = previousUses.computeIfAbsent(entry.getKey(), unused -> new BitSet());
      int previousCount = indexes.cardinality();
      indexes.or(entry.getValue());
      changed |= indexes.cardinality() > previousCount;
    }
    return changed;
  }

  void clearUses() {
    uses.clear();
  }

  DecimalFlow addPlaceholder(int index, BigDecimal value) {
    values.put(index, value);
    DecimalFlow number =
        requiresNumber(index) ? DecimalFlow.fromConstant(value.doubleValue()) : DecimalFlow.NULL;
    return new DecimalFlow(Set.of(index), number.otherValues(), number.magnitudes(), false);
  }

  void addUse(DecimalFlow flow, Use use) {
    flow.placeholders().forEach(uses.computeIfAbsent(use, unused -> new BitSet())::set);
  }

  /** Takes values that are written to one of the columns {@code targets}. */
  void addAssignment(DecimalFlow flow, List<DecimalFlow> targets) {
    addUse(flow, targets.contains(DecimalFlow.TEXT) ? Use.CONVERTED_TO_TEXT : Use.ASSIGNED);
  }

  /** Takes values that DISTINCT or a set operation compares without affinity. */
  void addRowComparison(DecimalFlow flow) {
    Set<BigDecimal> decimals = new HashSet<>();
    flow.placeholders().forEach(index -> decimals.add(getValue(index)));
    boolean differsOnlyInScale = new TreeSet<>(decimals).size() < decimals.size();
    addUse(flow, Use.EXACT_VALUE);
    if (flow.hasNumbers() || (flow.hasOnlyDecimals() && differsOnlyInScale)) {
      addNumericUse(flow, Use.MIXED_WITH_NUMBERS);
    }
  }

  /** Like {@link #addUse}, but skips a decimal that only the text in {@code flow} can equal. */
  void addNumericUse(DecimalFlow flow, Use use) {
    boolean hasTextAndKnownNumbers =
        flow.hasVariableText()
            && flow.otherValues() == DecimalFlow.OtherValues.CONSTANT_NUMBERS
            && !flow.magnitudes().contains(Double.NaN);
    flow.placeholders().stream()
        .filter(
            index ->
                !hasTextAndKnownNumbers
                    || flow.magnitudes().contains(getValue(index).abs().doubleValue()))
        .forEach(uses.computeIfAbsent(use, unused -> new BitSet())::set);
  }

  /** Returns whether a decimal of {@code flow} would lose digits as a number. */
  boolean hasInexactDecimal(DecimalFlow flow) {
    return !flow.placeholders().stream().allMatch(this::isExactAsNumber);
  }

  /** Returns the placeholders of {@code flow} that stay text, although a REAL can equal them. */
  List<Integer> listTextReals(DecimalFlow flow) {
    List<Integer> indexes = new ArrayList<>(new TreeSet<>(flow.placeholders()));
    indexes.removeIf(
        index -> {
          double real = getValue(index).doubleValue();
          return !hasUse(index, Use.MIXED_WITH_NUMBERS)
              || !isText(index)
              || !Double.isFinite(real)
              || getValue(index).compareTo(BigDecimal.valueOf(real)) != 0;
        });
    return indexes;
  }

  boolean hasTextDecimal(DecimalFlow flow) {
    return flow.placeholders().stream().anyMatch(this::isText);
  }

  /** Returns the replacement of {@code placeholder} at {@code index}, or null if it needs none. */
  @Nullable String toSql(int index, String placeholder) {
    if (!isText(index)) {
      // Unlike the CAST, the sum has the type of a literal: 2.00 is a REAL.
      return hasUse(index, Use.JOIN_COLUMN)
          ? "CAST(" + placeholder + " AS NUMERIC)"
          : "(" + placeholder + " + 0)";
    }
    BigDecimal value = getValue(index);
    return hasUse(index, Use.TEXT_ARGUMENT)
            && value.toString().contains("E")
            && Math.abs((long) value.scale()) <= MAX_PLAIN_SCALE
        ? "iif(" + placeholder + " NOTNULL, '" + value.toPlainString() + "', NULL)"
        : null;
  }

  private boolean isText(int index) {
    return !requiresNumber(index)
        && (hasUse(index, Use.EXACT_VALUE) || hasUse(index, Use.TEXT_ARGUMENT));
  }

  private boolean requiresNumber(int index) {
    boolean isAssignedClamp =
        hasUse(index, Use.CLAMPED) && hasUse(index, Use.ASSIGNED) && !isConvertedToText(index);
    return hasUse(index, Use.SORTED_WITH_NUMBERS)
        || ((hasUse(index, Use.JOIN_COLUMN)
                || hasUse(index, Use.MIXED_WITH_NUMBERS)
                || isAssignedClamp)
            && isExactAsNumber(index));
  }

  private boolean isConvertedToText(int index) {
    return hasUse(index, Use.CONVERTED_TO_TEXT) || hasUse(index, Use.TEXT_ARGUMENT);
  }

  private boolean hasUse(int index, Use use) {
    BitSet indexes = previousUses.get(use);
    return indexes != null && indexes.get(index);
  }

  private BigDecimal getValue(int index) {
    return requireNonNull(values.get(index));
  }

  private boolean isExactAsNumber(int index) {
    BigDecimal value = getValue(index);
    if (value.scale() == 0) {
      return value.unscaledValue().bitLength() < Long.SIZE;
    }
    double real = value.doubleValue();
    // SQLite's text of a REAL outside this range has an exponent.
    if (isConvertedToText(index)
        && value.signum() != 0
        && (Math.abs(real) < 1e-4 || Math.abs(real) >= 1e15)) {
      return false;
    }
    return Double.isFinite(real)
        && (value.stripTrailingZeros().precision() <= REAL_PRECISION
            || (!isConvertedToText(index) && value.compareTo(BigDecimal.valueOf(real)) == 0));
  }
}
