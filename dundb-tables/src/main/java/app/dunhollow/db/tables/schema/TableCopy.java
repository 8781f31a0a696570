package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.sql.InsertClauses;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.sql.TokenStream;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT ... SELECT that gives each row the primary key that it has in its source table. The
 * maps have the stored ids of the target as their keys.
 *
 * @param statement the statement to run, which has the same result on each device with the same
 *     rows
 * @param assignsKeys whether {@code statement} omits the key, and so gives the rows new ones
 * @param sourceColumns the stored ids of the columns that are copied unchanged
 * @param convertedColumns those of the columns of which only the type or the NULLs change
 * @param castTypes the types to which each of those is cast, the innermost first
 * @param literals the terms that are a string or a number
 * @param inputs those of all columns that a term reads; an empty key stands for any column
 */
public record TableCopy(
    ParsedStatement statement,
    boolean assignsKeys,
    ByteString sourceId,
    ByteString targetId,
    Map<String, String> sourceColumns,
    Map<String, String> convertedColumns,
    Map<String, List<String>> castTypes,
    Map<String, String> literals,
    Map<String, Set<String>> inputs) {

  /**
   * Returns a copy for each table whose key {@code statement} copies. The result does not depend on
   * any row.
   *
   * @param keepsKeys takes the source, and returns whether an omitted key is copied from it
   */
  public static List<TableCopy> parse(
      ParsedStatement statement,
      Catalog catalog,
      Predicate<String> canCompile,
      Predicate<CatalogTable> keepsKeys) {
    InsertClauses clauses = requireNonNull(statement.clauses());
    List<CopyQuery> queries =
        CopyQueryParser.listQueries(
            statement.sql().substring(0, clauses.sourceEnd()), clauses.sourceStart(), catalog);
    Map<CatalogTable, TableCopy> copies = new LinkedHashMap<>();
    for (CopyQuery query : queries) {
      TableCopy copy =
          parseQuery(
              statement,
              query,
              catalog,
              edit -> canCompile.test(toSourceSql(statement, edit)),
              keepsKeys);
      if (copy != null) {
        for (CopyQuery other : queries) {
          if (other.source() == query.source()) {
            other.terms().forEach(term -> copy.addInputs("", term.listInputIds(catalog)));
          }
        }
        copies.putIfAbsent(query.source(), copy);
      }
    }
    return new ArrayList<>(copies.values());
  }

  /** Returns a query for the source of the INSERT {@code statement} after {@code edit}. */
  private static String toSourceSql(ParsedStatement statement, Consumer<TextEdits> edit) {
    InsertClauses clauses = requireNonNull(statement.clauses());
    TextEdits edits = new TextEdits();
    edit.accept(edits);
    edits.replaceRange(clauses.start(), clauses.sourceStart(), "SELECT * FROM (");
    return edits.applyTo(statement.sql().substring(0, clauses.sourceEnd())) + "\n)";
  }

  /** Returns null unless {@code statement} is a copy of the source of {@code query}. */
  private static @Nullable TableCopy parseQuery(
      ParsedStatement statement,
      CopyQuery query,
      Catalog catalog,
      Predicate<Consumer<TextEdits>> compilesAfter,
      Predicate<CatalogTable> keepsKeys) {
    InsertClauses clauses = requireNonNull(statement.clauses());
    CatalogTable target = catalog.getTable(statement.table());
    if (query.source() == target || query.source().isDropped() || query.source().isLocal()) {
      return null;
    }
    CatalogTable source = query.source();
    List<String> columnIds = InsertRewriter.listTargetColumns(statement, target);
    TableCopy copy = createEmpty(statement, false, source.getId(), target.getId());
    boolean movesKey = false;
    for (int index = 0;
        query.terms().size() == columnIds.size() && index < columnIds.size();
        index++) {
      CopyTerm term = query.terms().get(index);
      Column column = target.resolveColumn(columnIds.get(index));
      copy.addTerm(source, target, column, term);
      copy.addInputs(target.getStoredId(column), term.listInputIds(catalog));
      movesKey |= source.getKeyColumns().contains(term.findConvertedColumn());
    }
    boolean omitsKey =
        query.isPlain()
            && source.hasAssignedKey()
            && target.hasAssignedKey()
            && !columnIds.containsAll(target.getDefinition().keyIds())
            && (!movesKey || source.getDefinition().hasHiddenKey())
            && (query.item().nested() == null
                || compilesAfter.test(trial -> query.addKeyResult(trial, target)));
    if (omitsKey) {
      Column key = target.getKeyColumns().get(0);
      copy.sourceColumns.put(
          target.getStoredId(key), source.getStoredId(source.getKeyColumns().get(0)));
    }
    if (copy.listKeyIds(source, target).isEmpty()
        || query.listAggregateProbes().stream().anyMatch(compilesAfter)) {
      return null;
    }
    boolean assignsKeys = omitsKey && !keepsKeys.test(source);
    TextEdits edits = new TextEdits();
    if (omitsKey && !assignsKeys) {
      columnIds.add(0, target.getKeyColumns().get(0).id());
      edits.replaceRange(
          clauses.targetEnd(), clauses.sourceStart(), "(" + Names.quoteAll(columnIds) + ")");
      query.addKeyResult(edits, target);
    } else if (source.hasLocalRowid() && compilesAfter.test(query::addKeyOrder)) {
      query.addKeyOrder(edits);
    }
    Set<String> columnNames = new HashSet<>(columnIds);
    source
        .getColumnHistory()
        .formerColumns()
        .forEach(former -> columnNames.add(former.column().id()));
    ParsedStatement rewritten =
        StatementNames.replaceDoubleQuotes(
            statement.withSql(edits.applyTo(statement.sql())), columnNames);
    return createEmpty(rewritten, assignsKeys, source.getId(), target.getId()).mergeWith(copy);
  }

  /**
   * Returns the key of {@code target} in the order of the key of {@code source}, or an empty list
   * unless it consists of the same columns with the same affinities.
   */
  public List<String> listKeyIds(CatalogTable source, CatalogTable target) {
    List<String> sourceTypes = source.getDefinition().listKeyTypes();
    List<String> targetTypes = target.getDefinition().listKeyTypes();
    List<String> keyIds = new ArrayList<>();
    for (int sourceIndex = 0; sourceIndex < sourceTypes.size(); sourceIndex++) {
      String storedId = source.getStoredId(source.getKeyColumns().get(sourceIndex));
      for (int index = 0; index < targetTypes.size(); index++) {
        Column column = target.getKeyColumns().get(index);
        if (storedId.equals(sourceColumns.get(target.getStoredId(column)))
            && targetTypes.get(index).equals(sourceTypes.get(sourceIndex))) {
          keyIds.add(column.id());
        }
      }
    }
    return keyIds.size() == sourceTypes.size() && keyIds.size() == targetTypes.size()
        ? keyIds
        : List.of();
  }

  /** Adds the columns that only {@code later}, a copy between the same tables, has filled. */
  public TableCopy mergeWith(TableCopy later) {
    TableCopy merged = withSource(sourceId, UnaryOperator.identity());
    later.sourceColumns.forEach(
        (targetColumn, sourceColumn) -> {
          if (!merged.sourceColumns.containsValue(sourceColumn)) {
            merged.sourceColumns.putIfAbsent(targetColumn, sourceColumn);
          }
        });
    later.convertedColumns.forEach(
        (column, id) ->
            merged.addConvertedColumn(column, id, later.castTypes.getOrDefault(column, List.of())));
    later.literals.forEach(merged.literals::putIfAbsent);
    later.inputs.forEach(merged::addInputs);
    return merged;
  }

  /** Returns this copy after the table {@code tableId} has replaced its source. */
  public TableCopy withSource(ByteString tableId, UnaryOperator<String> toStoredId) {
    TableCopy moved = createEmpty(statement, assignsKeys, tableId, targetId);
    sourceColumns.forEach((column, id) -> moved.sourceColumns.put(column, toStoredId.apply(id)));
    convertedColumns.forEach(
        (column, id) -> moved.convertedColumns.put(column, toStoredId.apply(id)));
    moved.castTypes.putAll(castTypes);
    moved.literals.putAll(literals);
    inputs.forEach(
        (column, ids) -> ids.forEach(id -> moved.addInputs(column, Set.of(toStoredId.apply(id)))));
    return moved;
  }

  /** Adds the columns that {@code update}, an UPDATE of the target, fills from the source. */
  public TableCopy withUpdate(ParsedStatement update, Catalog catalog) {
    CatalogTable target = catalog.getTable(update.table());
    TokenStream tokens = new TokenStream(update.sql());
    tokens.skipUntil("SET");
    Map<List<String>, String> assignments = new LinkedHashMap<>();
    while (tokens.accept("SET") || tokens.accept(",")) {
      List<String> names =
          tokens.startsWith("(")
              ? tokens.readNameList()
              : List.of(Names.normalize(tokens.readName()));
      tokens.next();
      int startIndex = tokens.getIndex();
      tokens.skipUntil(",", "FROM", "WHERE", "RETURNING");
      assignments.put(names, tokens.getTextFrom(startIndex));
    }
    String tailSql = tokens.readRemainingText();
    TableCopy updated = withSource(sourceId, UnaryOperator.identity());
    assignments.forEach(
        (names, valueSql) -> {
          updated.addAssignment(catalog, target, names, true, "SELECT " + valueSql + " " + tailSql);
          for (TokenStream value = new TokenStream(valueSql); !value.isAtEnd(); value.next()) {
            if (value.startsWith("SELECT")) {
              int startIndex = value.getIndex();
              value.skipUntil(")");
              String querySql = value.getTextFrom(startIndex);
              boolean isWholeValue = startIndex == 1 && value.peek().end() == valueSql.length();
              updated.addAssignment(catalog, target, names, isWholeValue, querySql);
            }
          }
        });
    return updated;
  }

  /**
   * The results of {@code querySql} are the values of the columns {@code names}, or a part of
   * those.
   */
  private void addAssignment(
      Catalog catalog,
      CatalogTable target,
      List<String> names,
      boolean isWholeValue,
      String querySql) {
    CopyQuery query =
        CopyQueryParser.listQueries(querySql, 0, catalog).stream()
            .filter(candidate -> candidate.source().getId().equals(sourceId))
            .findFirst()
            .orElse(null);
    if (query == null) {
      return;
    }
    for (int index = 0; index < query.terms().size(); index++) {
      CopyTerm term = query.terms().get(index);
      List<String> types = new ArrayList<>();
      Column converted = term.findConvertedColumn(types);
      for (String name : names) {
        addInputs(target.getStoredId(target.resolveColumn(name)), term.listInputIds(catalog));
      }
      if (converted != null
          && isWholeValue
          && names.size() == query.terms().size()
          && query.matchesKeyOf(target)) {
        addConvertedColumn(
            target.getStoredId(target.resolveColumn(names.get(index))),
            query.source().getStoredId(converted),
            types);
      }
    }
  }

  /** Returns whether a term reads the source's column {@code storedId}. */
  public boolean readsColumn(String storedId) {
    return inputs.values().stream().anyMatch(ids -> ids.contains(storedId));
  }

  private void addInputs(String targetColumn, Set<String> sourceIds) {
    inputs.computeIfAbsent(targetColumn, unused -> new HashSet<>()).addAll(sourceIds);
  }

  private void addTerm(CatalogTable source, CatalogTable target, Column column, CopyTerm term) {
    String storedId = target.getStoredId(column);
    String literal = term.findLiteral();
    Column copied = term.findColumn();
    List<String> types = new ArrayList<>();
    Column converted = term.findConvertedColumn(types);
    if (literal != null) {
      literals.put(storedId, literal);
    } else if (copied != null
        && source.getKeyColumns().contains(copied) == target.getKeyColumns().contains(column)
        && (copied.id().equals(column.id())
            || !sourceColumns.containsValue(source.getStoredId(copied)))) {
      // Of several copies of one column, the one with its name continues it, or else the first.
      sourceColumns.values().remove(source.getStoredId(copied));
      sourceColumns.put(storedId, source.getStoredId(copied));
    } else if (converted != null) {
      addConvertedColumn(storedId, source.getStoredId(converted), types);
    }
  }

  private void addConvertedColumn(String targetColumn, String sourceColumn, List<String> types) {
    if (!convertedColumns.containsValue(sourceColumn)) {
      castTypes.putIfAbsent(targetColumn, types);
      convertedColumns.putIfAbsent(targetColumn, sourceColumn);
    }
  }

  private static TableCopy createEmpty(
      ParsedStatement statement, boolean assignsKeys, ByteString sourceId, ByteString targetId) {
    return new TableCopy(
        statement,
        assignsKeys,
        sourceId,
        targetId,
        new HashMap<>(),
        new HashMap<>(),
        new HashMap<>(),
        new HashMap<>(),
        new HashMap<>());
  }
}
