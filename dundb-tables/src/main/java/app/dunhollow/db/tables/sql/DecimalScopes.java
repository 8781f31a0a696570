package app.dunhollow.db.tables.sql;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Decides which column references of a statement can be a decimal that a subquery returns. */
final class DecimalScopes {
  private final StatementEditor editor;
  private final Set<String> columnNames = new HashSet<>();

  /** The names and aliases of common table expressions and of subqueries in FROM. */
  private final Set<String> queryNames = new HashSet<>();

  /** The first token index of each query that selects from one of those. */
  private final Set<Integer> derivedScopes = new HashSet<>();

  private final Map<String, BitSet> commonTables = new HashMap<>();
  private final Deque<Integer> openScopes = new ArrayDeque<>();

  DecimalScopes(StatementEditor editor) {
    this.editor = editor;
  }

  /** Returns a number that grows with each new finding. */
  int countFindings() {
    return columnNames.size() + queryNames.size() + derivedScopes.size();
  }

  void openScope(int startIndex) {
    openScopes.push(startIndex);
  }

  void closeScope() {
    openScopes.pop();
  }

  void addColumn(String name) {
    columnNames.add(name);
  }

  void addCommonTable(int nameIndex, BitSet decimalColumns) {
    queryNames.add(getName(nameIndex));
    commonTables.put(getName(nameIndex), decimalColumns);
  }

  /** Returns the decimal columns of the common table expression at {@code nameIndex}, if any. */
  BitSet getDecimalColumns(int nameIndex) {
    return commonTables.getOrDefault(getName(nameIndex), new BitSet());
  }

  /** Takes a row source of the open scope, whose tokens end before {@code endIndex}. */
  void addSource(int startIndex, int endIndex) {
    if (editor.getToken(startIndex).matches("(") || queryNames.contains(getName(startIndex))) {
      derivedScopes.add(openScopes.element());
      queryNames.add(getName(editor.getToken(endIndex).matches("AS") ? endIndex + 1 : endIndex));
    }
  }

  boolean isDecimalColumn(int nameIndex) {
    return columnNames.contains(getName(nameIndex))
        && (editor.getToken(nameIndex - 1).matches(".")
            ? queryNames.contains(getName(nameIndex - 2))
            : !Collections.disjoint(derivedScopes, openScopes));
  }

  private String getName(int index) {
    return Names.normalize(editor.getToken(index).value());
  }
}
