package app.dunhollow.db.tables.migration;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.TableConstraint;
import app.dunhollow.db.tables.schema.UniqueKey;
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
 * the constraints for that: NOT NULL, and a UNIQUE whose values then determine the derived key.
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

  /** Returns {@code target} with UNIQUE over the columns of {@code collations}, and NOT NULL. */
  static Definition.Table addConstraints(
      Definition.Table target, Map<String, String> collations, Set<String> notNullIds) {
    List<Column> columns = new ArrayList<>(target.columns());
    columns.replaceAll(
        column ->
            new Column(
                column.name(),
                column.id(),
                column.type(),
                column.affinity(),
                collations.getOrDefault(column.id(), column.collation()),
                column.defaultSql(),
                column.constantDefault(),
                notNullIds.contains(column.id()),
                column.checks(),
                column.generator()));
    List<TableConstraint> constraints = new ArrayList<>();
    if (!collations.isEmpty()) {
      constraints.add(
          new TableConstraint(
              TableConstraint.Kind.UNIQUE,
              List.copyOf(collations.keySet()),
              "(" + Names.quoteAll(collations.keySet()) + ")",
              "abort"));
    }
    return new Definition.Table(target.name(), columns, target.keyIds(), List.of(), constraints);
  }

  /** Returns whether {@code row}, with a value for each of {@code columnIds}, violates NOT NULL. */
  static boolean violatesNotNull(
      Definition.Table target, List<String> columnIds, List<@Nullable Object> row) {
    for (int index = 0; index < row.size(); index++) {
      String columnId = columnIds.get(index);
      if (row.get(index) == null
          && !target.keyIds().contains(columnId)
          && requireNonNull(target.findColumn(columnId)).notNull()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the values that are equal for all duplicates of {@code row}, or null if it has NULL in
   * the UNIQUE constraint, and so no duplicate.
   */
  static @Nullable List<@Nullable Object> findIdentity(
      Definition.Table target, List<String> columnIds, List<@Nullable Object> row) {
    if (target.constraints().isEmpty()) {
      return row;
    }
    List<String> uniqueIds = target.constraints().get(0).columnIds();
    List<@Nullable Object> identity = new ArrayList<>();
    for (int index = 0; index < row.size(); index++) {
      if (uniqueIds.contains(columnIds.get(index))) {
        Object value = row.get(index);
        if (value == null) {
          return null;
        }
        boolean ignoresCase =
            Names.normalize(requireNonNull(target.findColumn(columnIds.get(index))).collation())
                .contains("nocase");
        identity.add(ignoresCase && value instanceof String text ? Names.normalize(text) : value);
      }
    }
    return identity;
  }
}
