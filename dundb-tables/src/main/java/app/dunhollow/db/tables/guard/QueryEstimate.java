package app.dunhollow.db.tables.guard;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the {@link Cost} of one statement, subquery or expression from its tokens, and checks
 * the functions that it calls. Where the tokens are ambiguous, it takes the higher estimate.
 */
final class QueryEstimate {
  /** A common table expression; {@code scope} has the others that it can name. */
  private record CommonTable(QueryEstimate scope, int nameIndex, int bodyIndex) {}

  private static final String[] CLAUSE_KEYWORDS = {
    "SELECT",
    "VALUES",
    "SET",
    "WHERE",
    "GROUP",
    "HAVING",
    "ORDER",
    "LIMIT",
    "RETURNING",
    "UNION",
    "INTERSECT",
    "EXCEPT"
  };

  /** A step of a search takes about as long as copying this many bytes. */
  private static final double SEARCH_STEP_WEIGHT = 8;

  private final SqlGuard guard;
  private final SqlText text;
  private final @Nullable QueryEstimate outer;
  private final Map<String, CommonTable> commonTables = new HashMap<>();

  /** Maps the first index of each WITH clause and row source to its last index. */
  private final Map<Integer, Integer> sourceRanges = new HashMap<>();

  private final ColumnCosts inputs = new ColumnCosts();
  private final ColumnCosts outputs = new ColumnCosts();
  private Cost cost = Cost.ZERO;
  private int depth = 1;

  /** SQLite copies a condition into each SELECT of a compound source. */
  private double sourceSelectCount = 1;

  private double selectCount;
  private boolean inResultList;

  QueryEstimate(SqlGuard guard, SqlText text, @Nullable QueryEstimate outer) {
    this.guard = guard;
    this.text = text;
    this.outer = outer;
  }

  Cost getCost() {
    return cost;
  }

  /** Estimates the tokens from {@code start} to before {@code end}, and returns this. */
  QueryEstimate addTokens(int start, int end) {
    guard.enterQuery();
    addSources(start, end, false);
    addClauses(start, end);
    outputs.addColumns(inputs);
    guard.leaveQuery();
    return this;
  }

  /** Names the results by the column list at {@code index}, if there is one, and returns this. */
  QueryEstimate renameColumns(int index) {
    for (int nameIndex = index + 1; nameIndex < text.getLastIndex(index); nameIndex++) {
      outputs.addColumn(text.getToken(nameIndex).value(), outputs.getMaxCost());
    }
    return this;
  }

  private void addSources(int start, int end, boolean startsInFromClause) {
    boolean inFromClause = startsInFromClause;
    boolean atSource = startsInFromClause;
    for (int index = start; index < end; index++) {
      Token token = text.getToken(index);
      if (atSource || (token.matches("WITH") && findCommonTable(index + 1) != null)) {
        int lastIndex = atSource ? addSource(index) : addCommonTables(index + 1);
        sourceRanges.put(index, lastIndex);
        index = lastIndex;
        atSource = false;
      } else {
        if (token.matchesAny("UPDATE", "INTO")) {
          addWriteTarget(text.getToken(index + 1).matches("OR") ? index + 3 : index + 1);
        }
        atSource = startsFromClause(index) || (inFromClause && token.matchesAny("JOIN", ","));
        inFromClause = atSource || (inFromClause && !token.matchesAny(CLAUSE_KEYWORDS));
        index = text.getLastIndex(index);
      }
    }
  }

  private void addWriteTarget(int index) {
    QueryEstimate generated =
        guard.findGeneratedColumns(text.getToken(skipSchemaName(index)).value());
    if (generated != null) {
      inputs.addColumns(generated.outputs);
    }
  }

  private int addCommonTables(int start) {
    int lastIndex = start;
    for (CommonTable table = findCommonTable(start); table != null; ) {
      commonTables.put(Names.normalize(text.getToken(table.nameIndex).value()), table);
      lastIndex = text.getLastIndex(table.bodyIndex);
      table = text.getToken(lastIndex + 1).matches(",") ? findCommonTable(lastIndex + 2) : null;
    }
    return lastIndex;
  }

  private @Nullable CommonTable findCommonTable(int start) {
    boolean hasKeyword =
        text.getToken(start).matches("RECURSIVE")
            && !text.getToken(start + 1).matchesAny("AS", "(");
    int nameIndex = hasKeyword ? start + 1 : start;
    int index = nameIndex + 1;
    index = text.getToken(index).matches("(") ? text.getLastIndex(index) + 1 : index;
    if (!text.getToken(index).matches("AS")) {
      return null;
    }
    do {
      index++;
    } while (text.getToken(index).matchesAny("NOT", "MATERIALIZED"));
    return text.getToken(index).matches("(") ? new CommonTable(this, nameIndex, index) : null;
  }

  /** Adds the row source at {@code index}, and returns its last index, without any arguments. */
  private int addSource(int index) {
    QueryEstimate source;
    int lastIndex = text.getLastIndex(index);
    if (text.getToken(index).matches("(")) {
      source = new QueryEstimate(guard, text, this);
      if (!text.startsSubquery(index)) {
        guard.enterQuery();
        source.addSources(index + 1, lastIndex, true);
        guard.leaveQuery();
      }
      source.addTokens(index + 1, lastIndex);
    } else {
      source = findNamedSource(index);
      lastIndex = skipSchemaName(index);
    }
    if (source != null) {
      inputs.addColumns(source.outputs);
      sourceSelectCount = Math.max(sourceSelectCount, source.selectCount);
      selectCount += Math.max(0, source.selectCount - 1);
      addCost(addNestedQuery(source));
    }
    return lastIndex;
  }

  /** Returns the view or common table that is named at {@code index}, or null. */
  private @Nullable QueryEstimate findNamedSource(int index) {
    int nameIndex = skipSchemaName(index);
    String name = Names.normalize(text.getToken(nameIndex).value());
    for (QueryEstimate scope = this; scope != null && nameIndex == index; scope = scope.outer) {
      CommonTable table = scope.commonTables.get(name);
      if (table != null) {
        return guard.estimateOnce(
            table,
            () -> table.scope.estimateSubquery(table.bodyIndex).renameColumns(table.nameIndex + 1));
      }
    }
    return guard.findView(name, text.getToken(nameIndex + 1).matches("("));
  }

  private void addClauses(int start, int end) {
    int termStart = start;
    boolean inSortClause = false;
    int compoundCount = 0;
    for (int index = start; index <= end; index = skipTerm(index) + 1) {
      Token token = text.getToken(index);
      boolean startsClause = token.matchesAny(CLAUSE_KEYWORDS) || startsFromClause(index);
      if (index < end && !startsClause && !token.matches(",")) {
        continue;
      }
      Cost term = sumExpression(termStart, index);
      if (inResultList) {
        outputs.addColumn(text.getToken(index - 1).value(), term);
      } else {
        // An integer in ORDER BY or GROUP BY stands for a result.
        term = inSortClause ? term.max(outputs.getMaxCost()) : term;
        term = term.addTokens(term.tokenCount() * (sourceSelectCount - 1));
      }
      addCost(term.addTokens(1));
      termStart = index + 1;
      if (startsClause) {
        inResultList = token.matchesAny("SELECT", "VALUES");
        inSortClause = token.matchesAny("GROUP", "ORDER");
        selectCount += inResultList ? 1 : 0;
        compoundCount += token.matchesAny("UNION", "INTERSECT", "EXCEPT") ? 1 : 0;
      }
    }
    addCost(
        Cost.ZERO.addHeight(
            cost.height() + text.scaleHeight(compoundCount * ExpressionHeight.CALL_HEIGHT + 1)));
  }

  private Cost sumExpression(int start, int end) {
    Cost sum = Cost.ZERO;
    int parenthesisEnd = start;
    int operatorCount = 0;
    ExpressionHeight height = new ExpressionHeight(text);
    for (int index = start; index < end; index++) {
      Token token = text.getToken(index);
      if (sourceRanges.containsKey(index)) {
        index = skipTerm(index);
        sum = sum.addTokens(1);
      } else if (text.startsSubquery(index)) {
        sum = sum.add(addNestedQuery(estimateSubquery(index)));
        index = text.getLastIndex(index);
      } else if (token.matches("AS") && index < parenthesisEnd) {
        // The type of a CAST can have a parenthesis.
        while (text.getToken(index + 1).isIdentifier()) {
          index++;
        }
      } else {
        parenthesisEnd = Math.max(parenthesisEnd, text.getLastIndex(index));
        sum = sum.add(estimateToken(index));
        height.addToken(index);
        operatorCount += ExpressionHeight.isOperator(token) ? 1 : 0;
      }
    }
    return sum.addHeight(height.finishHeight())
        .add(Cost.ofSteps(text.isSchema ? operatorCount : 0, 0));
  }

  private Cost estimateToken(int index) {
    Token token = text.getToken(index);
    if (text.getToken(index - 1).matches("IN") && !token.matches("(")) {
      QueryEstimate source = findNamedSource(index);
      return source == null ? Cost.TOKEN : addNestedQuery(source);
    }
    if (!token.isIdentifier()) {
      // SQLite accepts a string as the name of a qualified column.
      return text.getToken(index - 1).matches(".") ? estimateColumn(token.value()) : Cost.TOKEN;
    }
    boolean isCall = text.getToken(index + 1).matches("(");
    if (isCall && !isInsertTarget(index) && !(text.allowsRaise && token.matches("RAISE"))) {
      guard.checkCall(token);
    }
    boolean isAlias = text.getToken(index - 1).matchesAny("AS", ")");
    Cost tokenCost = isCall || isAlias ? Cost.TOKEN : estimateColumn(token.value());
    return text.isSchema && new SearchPatterns(text).isSearch(index)
        ? tokenCost.add(estimateSearch(index))
        : tokenCost;
  }

  private Cost estimateColumn(String name) {
    Cost column = Cost.TOKEN;
    for (QueryEstimate scope = this; scope != null; scope = scope.outer) {
      column = column.max(scope.inputs.getCost(name));
      column = scope.inResultList ? column : column.max(scope.outputs.getCost(name));
    }
    return column;
  }

  private Cost estimateSearch(int index) {
    int characterCount = new SearchPatterns(text).countLiteralCharacters(index);
    if (characterCount >= 0) {
      return Cost.ofSteps(SEARCH_STEP_WEIGHT * characterCount, 0);
    }
    return guard.limitsPatterns() ? Cost.ZERO : Cost.ofSteps(0, SEARCH_STEP_WEIGHT);
  }

  private QueryEstimate estimateSubquery(int index) {
    return new QueryEstimate(guard, text, this).addTokens(index + 1, text.getLastIndex(index));
  }

  private Cost addNestedQuery(QueryEstimate nested) {
    depth = Math.max(depth, nested.depth + 1);
    SqlGuard.checkDepth(depth);
    return nested.cost;
  }

  private void addCost(Cost addend) {
    cost = cost.add(addend);
    Limits.checkLimit(
        "Token count after the expansion of views and subqueries",
        (long) cost.tokenCount(),
        Limits.MAX_EXPANDED_TOKENS);
    Limits.checkLimit(
        "Depth of an expanded expression", cost.height(), Limits.MAX_EXPRESSION_DEPTH);
  }

  private boolean startsFromClause(int index) {
    return text.getToken(index).matches("FROM") && !text.getToken(index - 1).matches("DISTINCT");
  }

  private boolean isInsertTarget(int index) {
    int previousIndex = text.getToken(index - 1).matches(".") ? index - 3 : index - 1;
    return text.getToken(previousIndex).matchesAny("INTO", "AS");
  }

  private int skipSchemaName(int index) {
    return text.getToken(index + 1).matches(".") ? index + 2 : index;
  }

  /** Returns the last index of the row source, parenthesis or token at {@code index}. */
  private int skipTerm(int index) {
    return sourceRanges.getOrDefault(index, text.getLastIndex(index));
  }
}
