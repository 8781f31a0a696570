package app.dunhollow.db.tables.sql;

import org.jspecify.annotations.Nullable;

/**
 * The positions of an INSERT's clauses, as offsets in its text.
 *
 * @param targetEnd the end of the table's name or alias, which the column list follows
 * @param upsert the first ON CONFLICT clause that the application wrote
 */
public record InsertClauses(
    int targetEnd, int sourceStart, int sourceEnd, @Nullable Upsert upsert) {
  /**
   * An ON CONFLICT clause.
   *
   * @param targetSignature the {@link IndexTerms#signature} of its target; empty without one
   * @param conditionSignature its {@link IndexTerms#getConditionSignature}; empty without a target
   * @param actionStart the offset of DO
   */
  public record Upsert(
      String targetSignature, String conditionSignature, int actionStart, boolean updatesRow) {
    static @Nullable Upsert readFrom(TokenStream tokens) {
      if (!tokens.accept("ON", "CONFLICT")) {
        return null;
      }
      IndexTerms target = tokens.peek().matches("(") ? IndexTerms.readFrom(tokens) : null;
      return new Upsert(
          target == null ? "" : target.signature(),
          target == null ? "" : target.getConditionSignature(),
          tokens.peek().start(),
          tokens.startsWith("DO", "UPDATE"));
    }

    /** Returns whether this clause handles conflicts of the unique key with {@code signature}. */
    public boolean handlesKey(String signature) {
      return targetSignature.isEmpty() || namesKey(signature);
    }

    public boolean namesKey(String signature) {
      return targetSignature.equals(signature) || conditionSignature.equals(signature);
    }
  }
}
