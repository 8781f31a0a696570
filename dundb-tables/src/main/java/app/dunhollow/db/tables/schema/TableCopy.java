package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.sql.InsertClauses;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT ... SELECT that gives each row the primary key that it has in its source table.
 *
 * @param statement the statement to run, which also copies an assigned key that the app has omitted
 * @param sourceColumns the stored ids of the columns that are copied unchanged, by those of the
 *     target
 * @param literals the terms that are a string or a number, by the stored ids of the target
 */
public record TableCopy(
    ParsedStatement statement,
    ByteString sourceId,
    ByteString targetId,
    Map<String, String> sourceColumns,
    Map<String, String> literals) {
  /** Returns null unless {@code statement} is a copy. The result does not depend on any row. */
  public static @Nullable TableCopy parse(ParsedStatement statement, Catalog catalog) {
    InsertClauses clauses = requireNonNull(statement.clauses());
    TokenStream tokens =
        new TokenStream(statement.sql().substring(clauses.sourceStart(), clauses.sourceEnd()));
    if (!tokens.accept("SELECT")) {
      return null;
    }
    boolean hasQuantifier = tokens.accept("DISTINCT") || tokens.accept("ALL");
    List<String> terms = new ArrayList<>();
    do {
      int startIndex = tokens.getIndex();
      tokens.skipUntil(",", "FROM");
      terms.add(tokens.getTextFrom(startIndex));
    } while (tokens.accept(","));
    CatalogTable target = catalog.getTable(statement.table());
    CatalogTable source =
        tokens.accept("FROM") && !tokens.startsWith("(")
            ? catalog.findTable(tokens.readObjectName())
            : null;
    if (source == null
        || source == target
        || source.isDropped()
        || source.isLocal()
        || !source.getDefinition().listKeyTypes().equals(target.getDefinition().listKeyTypes())) {
      return null;
    }
    tokens.accept("AS");
    Set<String> qualifiers = new HashSet<>(Set.of(Names.normalize(source.getName())));
    if (tokens.peek().isIdentifier() && !tokens.startsWith("WHERE")) {
      qualifiers.add(Names.normalize(tokens.next().value()));
    }
    if (tokens.accept("WHERE")) {
      tokens.skipUntil("GROUP", "ORDER", "UNION", "INTERSECT", "EXCEPT");
    }
    List<String> columnIds = InsertRewriter.listTargetColumns(statement, target);
    if (!hasQuantifier
        && tokens.isAtEnd()
        && source.hasAssignedKey()
        && target.hasAssignedKey()
        && !columnIds.containsAll(target.getDefinition().keyIds())) {
      String rest = statement.sql().substring(clauses.sourceStart() + "SELECT".length());
      return parse(
          ParsedStatement.parse(
              statement.sql().substring(0, clauses.targetEnd())
                  + " (_rowid_, "
                  + Names.quoteAll(columnIds)
                  + ") SELECT _rowid_, "
                  + rest),
          catalog);
    }
    TableCopy copy =
        new TableCopy(statement, source.getId(), target.getId(), new HashMap<>(), new HashMap<>());
    List<String> values = expandTerms(terms, source, qualifiers);
    for (int index = 0; values.size() == columnIds.size() && index < values.size(); index++) {
      copy.addTerm(
          source,
          target,
          target.resolveColumn(columnIds.get(index)),
          new TokenStream(values.get(index)));
    }
    return target.getKeyColumns().stream()
            .map(target::getStoredId)
            .allMatch(copy.sourceColumns::containsKey)
        ? copy
        : null;
  }

  /** Removes the {@code qualifiers} of {@code source}, and replaces an asterisk by its columns. */
  private static List<String> expandTerms(
      List<String> terms, CatalogTable source, Set<String> qualifiers) {
    List<String> values = new ArrayList<>();
    for (String term : terms) {
      TokenStream tokens = new TokenStream(term);
      String value =
          !tokens.isAtEnd()
                  && qualifiers.contains(Names.normalize(tokens.next().value()))
                  && tokens.accept(".")
              ? tokens.readRemainingText()
              : term;
      if (value.equals("*")) {
        source.getDefinition().columns().forEach(column -> values.add(Names.quote(column.id())));
      } else {
        values.add(value);
      }
    }
    return values;
  }

  private void addTerm(CatalogTable source, CatalogTable target, Column column, TokenStream term) {
    boolean negated = term.accept("-");
    Token value = term.next();
    String text = term.getTextFrom(0);
    if (term.accept("AS")) {
      term.next();
    }
    if (!term.isAtEnd()) {
      return;
    }
    String name = Names.normalize(value.value());
    if (value.type() == Token.Type.STRING || value.type() == Token.Type.LITERAL) {
      literals.put(target.getStoredId(column), text);
    } else if (!negated
        && value.isIdentifier()
        && (source.getDefinition().findColumn(name) != null
            || (source.hasAssignedKey() && Names.ROWID_NAMES.contains(name)))) {
      Column sourceColumn = source.resolveColumn(name);
      if (source.getKeyColumns().indexOf(sourceColumn) == target.getKeyColumns().indexOf(column)
          && (sourceColumn.id().equals(column.id())
              || !sourceColumns.containsValue(source.getStoredId(sourceColumn)))) {
        // Of several copies of one column, the one with its name continues it, or else the first.
        sourceColumns.values().remove(source.getStoredId(sourceColumn));
        sourceColumns.put(target.getStoredId(column), source.getStoredId(sourceColumn));
      }
    }
  }
}
