package app.dunhollow.db.tables.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The terms of a unique index, or of an upsert's conflict target.
 *
 * @param expressions each with its collation, but without a sort order
 * @param signature equal for an index and the conflict targets that name it
 * @param condition the WHERE expression, or 1
 */
public record IndexTerms(List<String> expressions, String signature, String condition) {
  private static final String QUOTE_PATTERN = "[`\"]";

  /** Parses the text that follows the table's name in CREATE INDEX. */
  public static IndexTerms parse(String body) {
    TokenStream tokens = new TokenStream(body);
    IndexTerms terms = readFrom(tokens);
    tokens.expectEnd();
    return terms;
  }

  static IndexTerms readFrom(TokenStream tokens) {
    List<String> expressions = new ArrayList<>();
    Set<String> signatures = new TreeSet<>();
    tokens.expect("(");
    do {
      int startIndex = tokens.getIndex();
      tokens.skipTerm();
      tokens.skipUntil(",", ")");
      List<Token> term = tokens.getTokensFrom(startIndex);
      if (term.size() > 1 && term.get(term.size() - 1).matchesAny("ASC", "DESC")) {
        term = term.subList(0, term.size() - 1);
      }
      expressions.add(toExpression(term, tokens.getTextFrom(startIndex)));
      if (term.size() > 2 && term.get(term.size() - 2).matches("COLLATE")) {
        term = term.subList(0, term.size() - 2);
      }
      signatures.add(
          Names.joinSql(term, " ", token -> Names.quote(Names.normalize(token.value()))));
    } while (tokens.accept(","));
    tokens.expect(")");
    String condition = "1";
    if (tokens.accept("WHERE")) {
      int startIndex = tokens.getIndex();
      tokens.skipTerm();
      tokens.skipUntil("DO");
      condition = tokens.getUnqualifiedTextFrom(startIndex);
    }
    return new IndexTerms(expressions, String.join(",", signatures), condition);
  }

  /**
   * Returns a signature that also tells apart indexes with equal terms and different conditions.
   */
  public String getConditionSignature() {
    StringBuilder text = new StringBuilder(signature + " WHERE");
    for (TokenStream tokens = new TokenStream(condition); !tokens.isAtEnd(); ) {
      Token token = tokens.next();
      if (!token.matchesAny("(", ")")) {
        text.append(' ')
            .append(
                token.type() == Token.Type.STRING
                    ? Names.quoteText(token.value())
                    : Names.quote(Names.normalize(token.value())));
      }
    }
    return text.toString();
  }

  /** Returns false only if neither a term nor the condition names {@code columnId}. */
  public boolean mayReadColumn(String columnId) {
    return Names.normalize(expressions + condition)
        .replaceAll(QUOTE_PATTERN, "")
        .contains(columnId.replaceAll(QUOTE_PATTERN, ""));
  }

  /**
   * Returns the FROM and WHERE clauses for the rows of {@code tableName} whose terms equal those of
   * the one row in {@code rowSource}.
   */
  public String toMatchSql(String tableName, String rowSource) {
    return String.format(
        " FROM main.%s AS _dundb_match WHERE (%s) AND %s",
        Names.quote(tableName),
        condition,
        Names.joinSql(
            expressions,
            " AND ",
            term ->
                String.format(
                    "(%1$s) = (SELECT %1$s FROM %2$s WHERE %3$s)", term, rowSource, condition)));
  }

  /**
   * Returns the part of {@code text} that {@code term} covers, with a single column's name in its
   * normal form.
   */
  private static String toExpression(List<Token> term, String text) {
    Token first = term.get(0);
    String expression = text.substring(0, term.get(term.size() - 1).end() - first.start());
    boolean isColumn =
        (term.size() == 1 || term.get(1).matches("COLLATE"))
            && first.type() != Token.Type.LITERAL
            && !first.matchesAny("NULL", "TRUE", "FALSE");
    return isColumn
        ? Names.quote(Names.normalize(first.value()))
            + expression.substring(first.end() - first.start())
        : expression;
  }
}
