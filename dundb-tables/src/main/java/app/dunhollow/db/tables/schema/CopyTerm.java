package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An expression that fills a column of a {@link TableCopy}, without its alias. */
final class CopyTerm {

  /** The keywords after which a name is an operand, and so no alias. */
  private static final String[] OPERATORS =
      "AND OR NOT IS IN FROM LIKE GLOB MATCH REGEXP ESCAPE COLLATE OVER".split(" ");

  private final String sql;
  private final List<Token> tokens;
  private final CatalogTable source;
  private final Set<String> qualifiers;

  /** {@code qualifiers} are the lower-case name and aliases of {@code source}. */
  CopyTerm(String text, CatalogTable source, Set<String> qualifiers) {
    this.source = source;
    this.qualifiers = qualifiers;
    TokenStream stream = new TokenStream(text);
    stream.skipUntil();
    tokens = removeAlias(stream.getTokensFrom(0));
    sql = tokens.isEmpty() ? "" : text.substring(0, tokens.get(tokens.size() - 1).end());
  }

  /** Returns the text of a string or a number, or else null. */
  @Nullable String findLiteral() {
    int index = tokens.size() == 2 && tokens.get(0).matches("-") ? 1 : 0;
    return tokens.size() == index + 1
            && (tokens.get(index).type() == Token.Type.STRING
                || tokens.get(index).type() == Token.Type.LITERAL)
        ? sql
        : null;
  }

  /** Returns the source's column if the term is only its name, in any parentheses. */
  @Nullable Column findColumn() {
    int depth = 0;
    while (depth < tokens.size() && tokens.get(depth).matches("(")) {
      depth++;
    }
    int index = depth;
    while (matchesAt(index + 1, ".")) {
      index += 2;
    }
    return index + depth == tokens.size() - 1 ? findColumnAt(index) : null;
  }

  /** Returns the source's column if the term changes at most its type, collation or NULLs. */
  @Nullable Column findConvertedColumn() {
    int index = 0;
    while (matchesAt(index, "(", "+")
        || (matchesAt(index, "CAST", "COALESCE", "IFNULL") && matchesAt(index + 1, "("))) {
      index++;
    }
    while (matchesAt(index + 1, ".")) {
      index += 2;
    }
    Column column = index < tokens.size() ? findColumnAt(index) : null;
    if (column == null) {
      return null;
    }
    for (TokenStream rest = new TokenStream(sql.substring(tokens.get(index).end()));
        !rest.isAtEnd(); ) {
      if (rest.accept("COLLATE")) {
        rest.next();
      } else if (rest.accept("AS") || rest.accept(",")) {
        rest.skipUntil(")");
      } else if (!rest.accept(")")) {
        return null;
      }
    }
    return column;
  }

  /** Returns the source's columns that the term reads, also through generated ones. */
  List<Column> listInputs(Catalog catalog) {
    List<Column> inputs = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      Column column = findColumnAt(index);
      if (column != null
          && !inputs.contains(column)
          && (matchesAt(index - 1, ".") || !hasOtherTableWith(column, catalog))) {
        inputs.add(column);
      }
    }
    Set<String> inputIds = new HashSet<>();
    inputs.forEach(input -> inputIds.add(input.id()));
    return GeneratedColumn.addInputs(source.getDefinition(), inputIds).stream()
        .map(source::resolveColumn)
        .collect(Collectors.toList());
  }

  private boolean hasOtherTableWith(Column column, Catalog catalog) {
    for (int index = 1; index < tokens.size(); index++) {
      CatalogTable table =
          matchesAt(index - 1, "FROM", "JOIN")
              ? catalog.findTable(tokens.get(index).value())
              : null;
      if (table != null
          && table != source
          && table.getDefinition().findColumn(column.id()) != null) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Column findColumnAt(int index) {
    String name = Names.normalize(tokens.get(index).value());
    boolean hasOtherQualifier =
        index >= 2
            && matchesAt(index - 1, ".")
            && !qualifiers.contains(Names.normalize(tokens.get(index - 2).value()));
    return tokens.get(index).isIdentifier()
            && !hasOtherQualifier
            && !matchesAt(index - 1, "AS", "COLLATE")
            && !matchesAt(index + 1, "(", ".")
            && (source.getDefinition().findColumn(name) != null
                || (source.hasAssignedKey() && Names.ROWID_NAMES.contains(name)))
        ? source.resolveColumn(name)
        : null;
  }

  private boolean matchesAt(int index, String... texts) {
    return index >= 0 && index < tokens.size() && tokens.get(index).matchesAny(texts);
  }

  private static List<Token> removeAlias(List<Token> term) {
    if (term.size() < 2) {
      return term;
    }
    Token last = term.get(term.size() - 1);
    Token previous = term.get(term.size() - 2);
    if (previous.matches("AS")) {
      return term.subList(0, term.size() - 2);
    }
    boolean isAlias =
        (last.isIdentifier() || last.type() == Token.Type.STRING)
            && !last.matchesAny("END", "NULL", "ISNULL", "NOTNULL")
            && !previous.matchesAny(OPERATORS)
            && (previous.type() != Token.Type.SYMBOL || previous.matches(")"));
    return isAlias ? term.subList(0, term.size() - 1) : term;
  }
}
