package app.dunhollow.db.tables.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Resolves the names of a statement to the values that their columns can have. */
final class DecimalScopes {
  record Column(String name, DecimalFlow flow) {}

  /** A table or a subquery in a FROM clause, or the target of a write. */
  record Source(String name, List<Column> columns) {}

  /** The names of one SELECT, or of the statement or the parentheses around it. */
  static final class Scope {
    final @Nullable Scope parent;

    final List<Source> sources = new ArrayList<>();
    final List<Column> aliases = new ArrayList<>();

    /** The indexes, among the columns of all sources, that USING or NATURAL omits from a star. */
    final List<Integer> omittedColumns = new ArrayList<>();

    private final int startIndex;
    private boolean hidesSources;

    Scope(@Nullable Scope parent, int startIndex) {
      this.parent = parent;
      this.startIndex = startIndex;
    }

    /** Returns this scope as the subqueries that define its tables see it. */
    Scope hideSources() {
      Scope scope = new Scope(parent, startIndex);
      scope.hidesSources = true;
      return scope;
    }
  }

  private final Function<String, List<Column>> schemaColumns;

  // A use can precede its definition, so these keep the previous pass's, by token index.
  private final Map<Integer, List<Source>> sources = new HashMap<>();
  private final Map<Integer, Map<String, List<Column>>> commonTables = new HashMap<>();
  private boolean changed;

  DecimalScopes(Function<String, List<Column>> schemaColumns) {
    this.schemaColumns = schemaColumns;
  }

  /** Returns whether this pass changed a definition. */
  boolean finishPass() {
    boolean wasChanged = changed;
    changed = false;
    return wasChanged;
  }

  void saveSources(Scope scope) {
    if (!scope.sources.isEmpty()) {
      changed |= !scope.sources.equals(sources.put(scope.startIndex, scope.sources));
    }
  }

  void saveCommonTable(Scope scope, String name, List<Column> columns) {
    Map<String, List<Column>> tables =
        commonTables.computeIfAbsent(scope.startIndex, unused -> new HashMap<>());
    changed |= !columns.equals(tables.put(name, columns));
  }

  /** Returns no columns for an unknown table, such as a table-valued function. */
  List<Column> listColumns(@Nullable Scope innermost, String tableName) {
    for (Scope scope = innermost; scope != null; scope = scope.parent) {
      List<Column> columns = commonTables.getOrDefault(scope.startIndex, Map.of()).get(tableName);
      if (columns != null) {
        return columns;
      }
    }
    return schemaColumns.apply(tableName);
  }

  /** Takes an empty {@code qualifier} for a bare column name. */
  DecimalFlow resolveColumn(Scope innermost, String qualifier, String name) {
    for (Scope scope = innermost; scope != null; scope = scope.parent) {
      if (scope.hidesSources) {
        continue;
      }
      for (Source source : sources.getOrDefault(scope.startIndex, List.of())) {
        int index = findColumn(source.columns(), name);
        if (index >= 0 && (qualifier.isEmpty() || qualifier.equals(source.name()))) {
          return source.columns().get(index).flow();
        }
      }
      int index = findColumn(scope.aliases, name);
      if (index >= 0 && qualifier.isEmpty()) {
        return scope.aliases.get(index).flow();
      }
    }
    return DecimalFlow.ANY;
  }

  /** Returns the index of the first of {@code columns} with {@code name}, or -1. */
  static int findColumn(List<Column> columns, String name) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).name().equals(name)) {
        return index;
      }
    }
    return -1;
  }
}
