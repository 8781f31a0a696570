package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The SELECT of a possible {@link TableCopy}, with its results traced to one table. All offsets
 * refer to the text that the {@link CopyQueryParser} has read.
 *
 * @param source the table that {@code item} names, or that its query reads
 * @param terms the results, in which the columns of {@code item} replace an asterisk
 * @param names the lower-case name of each term, or an empty text if that is unknown
 * @param isPlain whether no level has a quantifier, join, grouping, order or compound
 */
record CopyQuery(
    CatalogTable source,
    FromItem item,
    Layout layout,
    List<CopyTerm> terms,
    List<String> names,
    boolean isPlain) {
  private static final String KEY_RESULT = Names.quote("source key");

  /**
   * A table, subquery, common table or view after FROM.
   *
   * @param start the offset of its name or subquery, which extends to {@code end}
   * @param qualifier its lower-case alias, or else its name, or else an empty text
   * @param nested null for a table
   */
  record FromItem(int start, int end, String qualifier, boolean hasAlias, @Nullable Nested nested) {
    void replaceWithQuery(TextEdits edits, String sql) {
      edits.replaceRange(
          start, end, "(" + sql + ")" + (hasAlias ? "" : " AS " + Names.quote(qualifier)));
    }
  }

  /**
   * The query of a {@link FromItem}.
   *
   * @param names the names of the item's columns
   * @param namesEnd the offset of the parenthesis after a common table's column list, or -1
   * @param viewSql the text of {@code query} if it is a view's, and so not in the enclosing text
   */
  record Nested(CopyQuery query, List<String> names, int namesEnd, @Nullable String viewSql) {}

  /**
   * The positions of a SELECT's parts.
   *
   * @param resultsStart the end of the keyword SELECT
   * @param resultsEnd the offset of FROM
   * @param asterisks the tokens of each result that is an asterisk
   * @param tail the tokens after the FROM clause; read only a copy
   * @param havingOffset where a HAVING clause can be added, or -1 if there is one
   */
  record Layout(
      int resultsStart,
      int resultsEnd,
      List<List<Token>> asterisks,
      boolean hasJoin,
      TokenStream tail,
      int havingOffset) {}

  /** Returns for each level an edit that compiles only if it aggregates all rows into one. */
  List<Consumer<TextEdits>> listAggregateProbes() {
    List<Consumer<TextEdits>> probes = new ArrayList<>();
    probes.add(
        edits -> {
          if (layout.havingOffset() >= 0) {
            edits.insertText(layout.havingOffset(), "HAVING 1");
          }
        });
    Nested nested = item.nested();
    if (nested != null) {
      for (Consumer<TextEdits> probe : nested.query().listAggregateProbes()) {
        probes.add(edits -> editNestedQuery(edits, nested, probe));
      }
    }
    return probes;
  }

  /** Adds the source's key as the first result, or NULL if {@code target} already has that key. */
  void addKeyResult(TextEdits edits, CatalogTable target) {
    edits.insertText(
        layout.resultsStart(),
        String.format(
            "CASE WHEN %1$s NOT IN (SELECT %2$s.%3$s FROM %2$s) THEN %1$s END,",
            exposeKey(edits), Names.quote(target.getName()), target.getRowNumberColumn()));
  }

  /** Reads the source by its key, and not in the order in which this device received the rows. */
  void addKeyOrder(TextEdits edits) {
    Nested nested = item.nested();
    if (nested != null) {
      editNestedQuery(edits, nested, nested.query()::addKeyOrder);
      return;
    }
    // OFFSET stops SQLite from removing the order of the subquery.
    item.replaceWithQuery(
        edits,
        String.format(
            "SELECT * FROM main.%s ORDER BY %s LIMIT -1 OFFSET 0",
            Names.quote(source.getName()), Names.quoteAll(source.getDefinition().keyIds())));
  }

  /** Returns whether the only condition compares the keys of the source and {@code target}. */
  boolean matchesKeyOf(CatalogTable target) {
    Set<String> keyIds = new HashSet<>(Names.ROWID_NAMES);
    keyIds.addAll(source.getDefinition().keyIds());
    keyIds.addAll(target.getDefinition().keyIds());
    TokenStream tail = layout.tail().copyStream();
    boolean matches = !layout.hasJoin() && item.nested() == null && tail.accept("WHERE");
    while (matches && !tail.isAtEnd()) {
      Token token = tail.next();
      matches =
          tail.accept(".")
              || token.matchesAny("=", "==", "IS", "AND", "(", ")", ",")
              || keyIds.contains(Names.normalize(token.value()));
    }
    return matches;
  }

  /**
   * Makes the nested queries return the source's key, and returns this query's expression for it.
   */
  private String exposeKey(TextEdits edits) {
    Nested nested = item.nested();
    if (nested == null) {
      return Names.quote(item.qualifier()) + "." + source.getRowNumberColumn();
    }
    for (List<Token> asterisk : layout.asterisks()) {
      edits.replaceRange(
          asterisk.get(0).start(),
          asterisk.get(asterisk.size() - 1).end(),
          Names.quoteAll(nested.names()));
    }
    if (nested.namesEnd() >= 0) {
      edits.insertText(nested.namesEnd(), ", " + KEY_RESULT);
    }
    editNestedQuery(edits, nested, nested.query()::appendKeyResult);
    return KEY_RESULT;
  }

  private void appendKeyResult(TextEdits edits) {
    edits.insertText(layout.resultsEnd(), ", " + exposeKey(edits) + " AS " + KEY_RESULT);
  }

  private void editNestedQuery(TextEdits edits, Nested nested, Consumer<TextEdits> edit) {
    if (nested.viewSql() == null) {
      edit.accept(edits);
    } else {
      TextEdits viewEdits = new TextEdits();
      edit.accept(viewEdits);
      item.replaceWithQuery(edits, viewEdits.applyTo(nested.viewSql()));
    }
  }
}
