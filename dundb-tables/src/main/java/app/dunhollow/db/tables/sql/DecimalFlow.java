package app.dunhollow.db.tables.sql;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The values that an expression can return.
 *
 * @param placeholders the token indexes of the decimal placeholders that it can return unchanged
 */
record DecimalFlow(Set<Integer> placeholders, OtherValues otherValues) {
  /** The values other than decimal parameters and NULL. Each constant includes the earlier ones. */
  enum OtherValues {
    NONE,
    TEXT,
    CONSTANT_NUMBERS,
    ANY
  }

  static final DecimalFlow NULL = new DecimalFlow(Set.of(), OtherValues.NONE);
  static final DecimalFlow TEXT = new DecimalFlow(Set.of(), OtherValues.TEXT);
  static final DecimalFlow CONSTANT = new DecimalFlow(Set.of(), OtherValues.CONSTANT_NUMBERS);
  static final DecimalFlow ANY = new DecimalFlow(Set.of(), OtherValues.ANY);

  static DecimalFlow mergeFlows(Stream<DecimalFlow> flows) {
    Set<Integer> placeholders = new HashSet<>();
    OtherValues otherValues = OtherValues.NONE;
    for (DecimalFlow flow : flows.toArray(DecimalFlow[]::new)) {
      placeholders.addAll(flow.placeholders);
      otherValues = flow.otherValues.compareTo(otherValues) > 0 ? flow.otherValues : otherValues;
    }
    return new DecimalFlow(placeholders, otherValues);
  }

  boolean hasDecimals() {
    return !placeholders.isEmpty();
  }

  boolean hasOnlyDecimals() {
    return hasDecimals() && otherValues == OtherValues.NONE;
  }

  boolean hasNumbers() {
    return otherValues.compareTo(OtherValues.TEXT) > 0;
  }
}
