package app.dunhollow.db.tables.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The positions of an INSERT's clauses, as offsets in its text.
 *
 * @param start the end of the WITH clause
 * @param targetEnd the end of the table's name or alias, which the column list follows
 * @param upserts the ON CONFLICT clauses that the application wrote
 */
public record InsertClauses(
    int start, int targetEnd, int sourceStart, int sourceEnd, List<Upsert> upserts) {
  /**
   * An ON CONFLICT clause.
   *
   * @param targetSignature the {@link IndexTerms#signature} of its target; empty without one
   * @param conditionSignature its {@link IndexTerms#getConditionSignature}; empty without a target
   * @param actionStart the offset of DO
   * @param assignedColumns the lower-case columns after SET
   */
  public record Upsert(
      String targetSignature,
      String conditionSignature,
      int start,
      int actionStart,
      int end,
      Set<String> assignedColumns) {
    static List<Upsert> readClauses(TokenStream tokens) {
      List<Upsert> upserts = new ArrayList<>();
      while (tokens.startsWith("ON", "CONFLICT")) {
        if (!upserts.isEmpty() && upserts.get(upserts.size() - 1).targetSignature.isEmpty()) {
          throw tokens.createSyntaxError("no ON CONFLICT clause after one without a target");
        }
        int start = tokens.peek().start();
        tokens.expect("ON", "CONFLICT");
        IndexTerms target = tokens.peek().matches("(") ? IndexTerms.readFrom(tokens) : null;
        int actionIndex = tokens.getIndex();
        int actionStart = tokens.peek().start();
        Set<String> columns =
            tokens.accept("DO", "UPDATE") && tokens.startsWith("SET")
                ? ParsedStatement.readAssignedColumns(tokens)
                : Set.of();
        tokens.skipUntil("ON", "RETURNING");
        upserts.add(
            new Upsert(
                target == null ? "" : target.signature(),
                target == null ? "" : target.getConditionSignature(),
                start,
                actionStart,
                actionStart + tokens.getTextFrom(actionIndex).length(),
                columns));
      }
      return upserts;
    }

    public boolean updatesRow() {
      return !assignedColumns.isEmpty();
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
