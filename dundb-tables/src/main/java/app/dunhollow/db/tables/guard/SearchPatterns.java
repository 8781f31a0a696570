package app.dunhollow.db.tables.guard;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Finds the patterns of LIKE, GLOB and the other functions of {@link SqlFunctions#isSearch}. */
public final class SearchPatterns {
  /** Reserved words, after which an expression starts. */
  private static final String[] OPERAND_PREFIXES = {
    "AND",
    "AS",
    "BETWEEN",
    "CASE",
    "DISTINCT",
    "ELSE",
    "FROM",
    "HAVING",
    "IN",
    "INTO",
    "IS",
    "JOIN",
    "LIMIT",
    "ON",
    "OR",
    "SELECT",
    "SET",
    "THEN",
    "UPDATE",
    "WHEN",
    "WHERE"
  };

  private final SqlText text;

  SearchPatterns(SqlText text) {
    this.text = text;
  }

  /** Passes each computed pattern of {@code sql} through {@link Names#PATTERN_FUNCTION}. */
  public static String addSizeChecks(String sql) {
    // A TokenStream would refuse the internal names in a rewritten trigger.
    List<Token> tokens = new ArrayList<>();
    Tokenizer tokenizer = new Tokenizer(sql);
    for (Token token = tokenizer.readToken();
        token.type() != Token.Type.END;
        token = tokenizer.readToken()) {
      tokens.add(token);
    }
    SqlText text = new SqlText(tokens, true, true);
    SearchPatterns patterns = new SearchPatterns(text);
    NavigableMap<Integer, String> insertions = new TreeMap<>();
    for (int index = 0; index < text.getTokenCount(); index++) {
      if (patterns.isSearch(index) && patterns.countLiteralCharacters(index) < 0) {
        patterns.addSizeCheck(index, insertions);
      }
    }
    StringBuilder checked = new StringBuilder(sql);
    insertions
        .descendingMap()
        .forEach((offset, insertion) -> checked.insert(offset.intValue(), insertion));
    return checked.toString();
  }

  boolean isSearch(int index) {
    Token token = text.getToken(index);
    return matches(index + 1, "(")
        ? token.isIdentifier() && SqlFunctions.isSearch(token)
        : token.matchesAny("LIKE", "GLOB");
  }

  /** Returns the length of the pattern of the search at {@code index}, or -1 if it is computed. */
  int countLiteralCharacters(int index) {
    int patternIndex = index + 1;
    if (!matches(index, "LIKE", "GLOB")) {
      patternIndex = findArgumentEnd(index + 2) + 1;
      if (!matches(patternIndex - 1, ",")) {
        return 0;
      }
    }
    Token pattern = text.getToken(patternIndex);
    // Before these tokens, a string is only the start of the pattern.
    return pattern.type() == Token.Type.STRING
            && !matches(patternIndex + 1, "|", "-", ".", "COLLATE")
        ? pattern.value().length()
        : -1;
  }

  private void addSizeCheck(int index, Map<Integer, String> insertions) {
    int start;
    int end;
    if (matches(index, "LIKE", "GLOB") && followsOperand(index)) {
      start = index + 1;
      end = findOperandEnd(start);
    } else if (matches(index + 1, "(") && !matches(index - 1, "INTO")) {
      start = matches(index, "LIKE", "GLOB") ? index + 2 : findArgumentEnd(index + 2) + 1;
      end = findArgumentEnd(start);
    } else {
      return;
    }
    if (start < end && end <= text.getTokenCount()) {
      insertions.merge(
          text.getToken(start).start(), " " + Names.PATTERN_FUNCTION + "(", String::concat);
      insertions.merge(text.getToken(end - 1).end(), ")", String::concat);
    }
  }

  /** Tells the operator from a function or a column of that name. */
  private boolean followsOperand(int index) {
    int previous = index - 1;
    while (matches(previous, "NOT")) {
      previous--;
    }
    return previous >= 0
        && (text.getToken(previous).type() != Token.Type.SYMBOL || matches(previous, ")"))
        && !matches(previous, OPERAND_PREFIXES)
        && !matches(previous - 1, "GROUP", "ORDER");
  }

  private int findArgumentEnd(int start) {
    int index = start;
    while (index < text.getTokenCount() && !matches(index, ",", ")")) {
      index = text.getLastIndex(index) + 1;
    }
    return index;
  }

  /**
   * Only the operators with the highest precedence give text, so the operand may end at any other.
   */
  private int findOperandEnd(int start) {
    int index = findTermEnd(start);
    while (true) {
      if (matches(index, ".", "COLLATE")) {
        index += 2;
      } else if ((matches(index, "|") && matches(index + 1, "|"))
          || (matches(index, "-") && matches(index + 1, ">"))) {
        index = findTermEnd(index + (matches(index + 2, ">") ? 3 : 2));
      } else {
        return index;
      }
    }
  }

  private int findTermEnd(int start) {
    int index = start;
    while (matches(index, "-", "+", "~", "NOT")) {
      index++;
    }
    int caseDepth = 0;
    do {
      caseDepth +=
          matches(index, "CASE") ? 1 : matches(index, "END") && followsOperand(index) ? -1 : 0;
      index = text.getLastIndex(index) + 1;
    } while (index < text.getTokenCount()
        && (caseDepth > 0 || matches(index, "(", "FILTER", "OVER") || matches(index - 1, "OVER")));
    return index;
  }

  private boolean matches(int index, String... texts) {
    return text.getToken(index).matchesAny(texts);
  }
}
