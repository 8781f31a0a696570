package app.dunhollow.db.tables.sql;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that an expression can return.
 *
 * @param placeholders the token indexes of the decimal placeholders that it can return unchanged
 * @param magnitudes the absolute values of its constant numbers, with NaN for an unknown one
 * @param hasVariableText whether it can return the value of a TEXT column or of a text function
 */
record DecimalFlow(
    Set<Integer> placeholders,
    OtherValues otherValues,
    Set<Double> magnitudes,
    boolean hasVariableText) {
  /** The values other than decimal parameters and NULL. Each constant includes the earlier ones. */
  enum OtherValues {
    NONE,
    TEXT,
    CONSTANT_NUMBERS,
    ANY
  }

  static final DecimalFlow NULL = new DecimalFlow(Set.of(), OtherValues.NONE, Set.of(), false);
  static final DecimalFlow TEXT = new DecimalFlow(Set.of(), OtherValues.TEXT, Set.of(), true);
  static final DecimalFlow ANY = new DecimalFlow(Set.of(), OtherValues.ANY, Set.of(), false);

  /** Takes the value of a literal, or of a parameter that is no decimal. */
  static DecimalFlow fromConstant(@Nullable Object value) {
    if (value == null) {
      return NULL;
    }
    if (value instanceof String) {
      return new DecimalFlow(Set.of(), OtherValues.TEXT, Set.of(), false);
    }
    double magnitude = value instanceof Number number ? Math.abs(number.doubleValue()) : Double.NaN;
    return new DecimalFlow(Set.of(), OtherValues.CONSTANT_NUMBERS, Set.of(magnitude), false);
  }

  static DecimalFlow fromLiteral(Token token) {
    if (token.type() == Token.Type.STRING) {
      return fromConstant(token.value());
    }
    try {
      return fromConstant(Double.valueOf(token.value()));
    } catch (NumberFormatException e) {
      return fromConstant(Double.NaN);
    }
  }

  static DecimalFlow mergeFlows(Stream<DecimalFlow> flows) {
    Set<Integer> placeholders = new HashSet<>();
    OtherValues otherValues = OtherValues.NONE;
    Set<Double> magnitudes = new HashSet<>();
    boolean hasVariableText = false;
    for (DecimalFlow flow : flows.toArray(DecimalFlow[]::new)) {
      placeholders.addAll(flow.placeholders);
      magnitudes.addAll(flow.magnitudes);
      hasVariableText |= flow.hasVariableText;
      otherValues = flow.otherValues.compareTo(otherValues) > 0 ? flow.otherValues : otherValues;
    }
    return new DecimalFlow(placeholders, otherValues, magnitudes, hasVariableText);
  }

  boolean hasDecimals() {
    return !placeholders.isEmpty();
  }

  boolean hasOnlyDecimals() {
    return hasDecimals() && otherValues == OtherValues.NONE;
  }

  boolean hasOnlyValuesOf(OtherValues kind) {
    return !hasDecimals() && otherValues == kind;
  }

  boolean hasNumbers() {
    return otherValues.compareTo(OtherValues.TEXT) > 0;
  }
}
