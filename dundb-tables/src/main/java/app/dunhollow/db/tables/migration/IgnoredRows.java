package app.dunhollow.db.tables.migration;

import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.GeneratedColumn;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.schema.TableConstraint;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.IndexTerms;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which results an INSERT with OR IGNORE or DO NOTHING skips. The target of its rule keeps
 * the constraints for that: NOT NULL and CHECK, and a UNIQUE whose values then determine the
 * derived key. {@link UniqueLookup} finds the conflicts with other rows.
 */
final class IgnoredRows {

  private IgnoredRows() {}

  /**
   * Returns the collation by column id of the first unique key of {@code table} that has no
   * condition and only columns of {@code listedIds}; empty if there is none, or no key is derived.
   */
  static Map<String, String> findUniqueColumns(
      Catalog catalog, CatalogTable table, Set<String> listedIds) {
    if (listedIds.containsAll(table.getDefinition().keyIds())) {
      return Map.of();
    }
    for (UniqueKey key : UniqueKey.listKeys(catalog, table)) {
      Map<String, String> collations = new LinkedHashMap<>();
      for (String expression : key.terms().expressions()) {
        TokenStream tokens = new TokenStream(expression);
        String columnId = Names.normalize(tokens.next().value());
        if (listedIds.contains(columnId)) {
          String collation =
              tokens.accept("COLLATE")
                  ? tokens.readName()
                  : table.resolveColumn(columnId).collation();
          if (tokens.isAtEnd()) {
            collations.put(columnId, collation);
          }
        }
      }
      if (collations.size() == key.terms().expressions().size()
          && key.terms().condition().equals("1")) {
        return collations;
      }
    }
    return Map.of();
  }

  /**
   * Returns NOT NULL of {@code listedIds} and each CHECK of {@code table}, except those that read
   * an omitted key, whose value derives from the result.
   */
  static List<TableConstraint> listChecks(Definition.Table table, Set<String> listedIds) {
    List<TableConstraint> checks =
        new ArrayList<>(table.listConstraints(TableConstraint.Kind.CHECK));
    for (Column column : table.columns()) {
      List<String> bodies = new ArrayList<>(column.checks());
      if (column.notNull()
          && !table.keyIds().contains(column.id())
          && (listedIds.contains(column.id()) || column.isGenerated())) {
        bodies.add("(" + Names.quote(column.name()) + " NOTNULL)");
      }
      bodies.forEach(
          body ->
              checks.add(
                  new TableConstraint(
                      TableConstraint.Kind.CHECK, List.of(column.id()), body, "abort")));
    }
    checks.removeIf(
        check ->
            GeneratedColumn.addInputs(table, check.columnIds()).stream()
                .anyMatch(id -> table.keyIds().contains(id) && !listedIds.contains(id)));
    return checks;
  }

  /**
   * Returns {@code target} with UNIQUE over the columns of {@code collations}, and {@code checks}.
   */
  static Definition.Table addConstraints(
      Definition.Table target, Map<String, String> collations, List<TableConstraint> checks) {
    List<TableConstraint> constraints = new ArrayList<>(checks);
    if (!collations.isEmpty()) {
      constraints.add(
          new TableConstraint(
              TableConstraint.Kind.UNIQUE,
              List.copyOf(collations.keySet()),
              "("
                  + Names.joinSql(
                      collations.entrySet(),
                      ", ",
                      entry ->
                          Names.quote(entry.getKey())
                              + " COLLATE "
                              + (entry.getValue().isEmpty() ? "BINARY" : entry.getValue()))
                  + ")",
              "abort"));
    }
    return (Definition.Table)
        SchemaStatement.parseDefinition(
            new Definition.Table(
                    target.name(), target.columns(), target.keyIds(), List.of(), constraints)
                .toSql());
  }

  /** Returns the expressions that a result for the rule's {@code target} must not violate. */
  static List<String> listConditions(Definition.Table target) {
    List<String> conditions = new ArrayList<>();
    listChecks(target, Set.copyOf(target.keyIds())).forEach(check -> conditions.add(check.body()));
    return conditions;
  }

  /**
   * Returns the values that are equal for all duplicates of {@code row}, or null if it has NULL in
   * the UNIQUE constraint, and so no duplicate.
   *
   * @param collations for each of {@code columnIds}, that by which DISTINCT compares its values
   */
  static @Nullable List<@Nullable Object> findIdentity(
      Definition.Table target,
      List<String> columnIds,
      List<@Nullable Object> row,
      List<String> collations) {
    List<@Nullable Object> identity = new ArrayList<>();
    List<TableConstraint> keys = target.listConstraints(TableConstraint.Kind.UNIQUE);
    if (keys.isEmpty()) {
      row.forEach(value -> identity.add(normalizeValue(value, collations.get(identity.size()))));
      return identity;
    }
    for (String term : IndexTerms.parse(keys.get(0).body()).expressions()) {
      TokenStream tokens = new TokenStream(term);
      int index = columnIds.indexOf(Names.normalize(tokens.next().value()));
      if (index < 0 || row.get(index) == null) {
        return null;
      }
      identity.add(
          normalizeValue(row.get(index), tokens.accept("COLLATE") ? tokens.readName() : ""));
    }
    return identity;
  }

  /** Returns the same value for all that SQLite considers equal under {@code collation}. */
  private static @Nullable Object normalizeValue(@Nullable Object value, String collation) {
    if (value instanceof Double number && number == number.longValue()) {
      return number.longValue();
    }
    if (!(value instanceof String text)) {
      return value;
    }
    String name = Names.normalize(collation);
    int length = text.length();
    while (name.contains("rtrim") && length > 0 && text.charAt(length - 1) == ' ') {
      length--;
    }
    return name.contains("nocase") ? Names.normalize(text) : text.substring(0, length);
  }
}
