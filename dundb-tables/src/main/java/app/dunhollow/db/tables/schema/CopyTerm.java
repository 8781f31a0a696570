package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ResultColumn;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An expression that fills a column of a {@link TableCopy}, without its alias. */
final class CopyTerm {

  private final String sql;
  private final List<Token> tokens;
  private final CatalogTable source;
  private final CopyQuery.@Nullable Nested nested;
  private final Set<String> qualifiers;
  private @Nullable Set<String> inputIds;

  /**
   * Creates a term that reads {@code source} directly, or else through the results of {@code
   * nested}.
   *
   * @param qualifiers the lower-case name and alias of that table or query
   */
  CopyTerm(
      ResultColumn result,
      CatalogTable source,
      CopyQuery.@Nullable Nested nested,
      Set<String> qualifiers) {
    this.source = source;
    this.nested = nested;
    this.qualifiers = qualifiers;
    tokens = result.tokens();
    sql = result.sql();
  }

  /** Returns the text of a string or a number, or else null. */
  @Nullable String findLiteral() {
    CopyTerm inner = findInnerTermAt(findSoleNameIndex());
    if (inner != null) {
      return inner.findLiteral();
    }
    int index = tokens.size() == 2 && tokens.get(0).matches("-") ? 1 : 0;
    return tokens.size() == index + 1
            && (tokens.get(index).type() == Token.Type.STRING
                || tokens.get(index).type() == Token.Type.LITERAL)
        ? sql
        : null;
  }

  /** Returns the source's column if the term is only its name, in any parentheses. */
  @Nullable Column findColumn() {
    return findColumnAt(findSoleNameIndex(), CopyTerm::findColumn);
  }

  /** Returns the index of the only token besides parentheses and qualifiers, or else -1. */
  private int findSoleNameIndex() {
    int depth = 0;
    while (depth < tokens.size() && tokens.get(depth).matches("(")) {
      depth++;
    }
    int index = depth;
    while (matchesAt(index + 1, ".")) {
      index += 2;
    }
    return index + depth == tokens.size() - 1 ? index : -1;
  }

  /** Returns the source's column if the term changes at most its type, collation or NULLs. */
  @Nullable Column findConvertedColumn() {
    return findConvertedColumn(new ArrayList<>());
  }

  /** Also adds the type of each CAST of that column to {@code castTypes}, the innermost first. */
  @Nullable Column findConvertedColumn(List<String> castTypes) {
    int index = 0;
    while (matchesAt(index, "(", "+")
        || (matchesAt(index, "CAST", "COALESCE", "IFNULL") && matchesAt(index + 1, "("))) {
      index++;
    }
    while (matchesAt(index + 1, ".")) {
      index += 2;
    }
    Column column = findColumnAt(index, term -> term.findConvertedColumn(castTypes));
    if (column == null) {
      return null;
    }
    for (TokenStream rest =
            new TokenStream(sql.substring(tokens.get(index).end() - tokens.get(0).start()));
        !rest.isAtEnd(); ) {
      if (rest.accept("COLLATE")) {
        rest.next();
      } else if (rest.accept("AS")) {
        int typeIndex = rest.getIndex();
        rest.skipUntil(")");
        castTypes.add(rest.getIndex() == typeIndex ? "" : rest.getTextFrom(typeIndex));
      } else if (rest.accept(",")) {
        rest.skipUntil(")");
      } else if (!rest.accept(")")) {
        return null;
      }
    }
    return column;
  }

  /** Returns the stored ids of the columns that the term reads, also through generated ones. */
  Set<String> listInputIds(Catalog catalog) {
    return GeneratedColumn.addInputs(source.getDefinition(), new HashSet<>(getInputIds(catalog)))
        .stream()
        .map(source.getColumnHistory()::getStoredId)
        .collect(Collectors.toSet());
  }

  private Set<String> getInputIds(Catalog catalog) {
    if (inputIds != null) {
      return inputIds;
    }
    Set<String> ids = new HashSet<>();
    for (int index = 0; index < tokens.size(); index++) {
      CopyTerm inner = findInnerTermAt(index);
      Column column = findColumnAt(index, term -> null);
      if (inner != null) {
        ids.addAll(inner.getInputIds(catalog));
      } else if (column != null
          && !ids.contains(column.id())
          && (matchesAt(index - 1, ".") || !hasOtherTableWith(column, catalog))) {
        ids.add(column.id());
      }
    }
    inputIds = ids;
    return ids;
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

  /** {@code traceTerm} continues the search in a result of {@link #nested}. */
  private @Nullable Column findColumnAt(int index, Function<CopyTerm, @Nullable Column> traceTerm) {
    if (nested != null) {
      CopyTerm inner = findInnerTermAt(index);
      return inner == null ? null : traceTerm.apply(inner);
    }
    String name = findNameAt(index);
    return name != null
            && (source.getDefinition().findColumn(name) != null
                || (source.hasAssignedKey() && Names.ROWID_NAMES.contains(name)))
        ? source.resolveColumn(name)
        : null;
  }

  private @Nullable CopyTerm findInnerTermAt(int index) {
    if (nested == null) {
      return null;
    }
    String name = findNameAt(index);
    int termIndex = name == null || name.isEmpty() ? -1 : nested.names().indexOf(name);
    return termIndex < 0 ? null : nested.query().terms().get(termIndex);
  }

  /** Returns the token at {@code index} in lower case, if it can name a column of the FROM item. */
  private @Nullable String findNameAt(int index) {
    if (index < 0 || index >= tokens.size()) {
      return null;
    }
    boolean hasOtherQualifier =
        index >= 2
            && matchesAt(index - 1, ".")
            && !qualifiers.contains(Names.normalize(tokens.get(index - 2).value()));
    return tokens.get(index).isIdentifier()
            && !hasOtherQualifier
            && !matchesAt(index - 1, "AS", "COLLATE")
            && !matchesAt(index + 1, "(", ".")
        ? Names.normalize(tokens.get(index).value())
        : null;
  }

  private boolean matchesAt(int index, String... texts) {
    return index >= 0 && index < tokens.size() && tokens.get(index).matchesAny(texts);
  }
}
