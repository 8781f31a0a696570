package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.IndexTerms;
import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * A UNIQUE constraint or a unique index. It restricts local writes only.
 *
 * @param index its index, whose name is internal for a constraint
 * @param conflictPolicy abort, ignore or replace, for a statement without a policy
 */
public record UniqueKey(
    CatalogTable table, Definition.Index index, IndexTerms terms, String conflictPolicy) {
  /** Returns the unique keys of {@code table} that its primary key does not imply. */
  public static List<UniqueKey> listKeys(Catalog catalog, CatalogTable table) {
    List<UniqueKey> keys = listConstraintKeys(table);
    for (Definition definition : catalog.getIndexesAndViews()) {
      if (definition instanceof Definition.Index index
          && index.unique()
          && index.table().equals(Names.normalize(table.getName()))) {
        IndexTerms terms = IndexTerms.parse(index.body());
        if (!table.getDefinition().keyIds().stream()
            .map(Names::quote)
            .allMatch(terms.expressions()::contains)) {
          keys.add(new UniqueKey(table, index, terms, "abort"));
        }
      }
    }
    List<String> signatures = new ArrayList<>();
    keys.forEach(key -> signatures.add(key.terms.signature()));
    keys.replaceAll(
        key ->
            Collections.frequency(signatures, key.terms.signature()) > 1
                ? key.withConditionInSignature()
                : key);
    return keys;
  }

  /** A conflict target selects among keys with equal terms by repeating the condition. */
  private UniqueKey withConditionInSignature() {
    return terms.condition().equals("1")
        ? this
        : new UniqueKey(
            table,
            index,
            new IndexTerms(terms.expressions(), terms.getConditionSignature(), terms.condition()),
            conflictPolicy);
  }

  /**
   * Like {@link #listKeys}, but a key exempts the rows that have the default in all of its columns
   * that this device's app version does not know.
   */
  public static List<UniqueKey> listEnforcedKeys(Catalog catalog, CatalogTable table) {
    List<UniqueKey> keys = listKeys(catalog, table);
    keys.replaceAll(
        key ->
            catalog.getOverride().definitions().containsKey(Names.normalize(key.index().name()))
                ? key
                : key.exemptUnknownDefaults());
    return keys;
  }

  private UniqueKey exemptUnknownDefaults() {
    Set<String> names = Generator.listNames(index.body());
    List<Column> unknown = new ArrayList<>(table.getDefinition().columns());
    unknown.removeIf(column -> table.isKnownColumn(column) || !names.contains(column.id()));
    if (unknown.isEmpty()) {
      return this;
    }
    String condition =
        String.format(
            "(%s) AND NOT (%s)",
            terms.condition(),
            Names.joinSql(
                unknown, " AND ", column -> "(0" + column.toDefaultExemptionSql(true) + ")"));
    return new UniqueKey(
        table,
        index,
        new IndexTerms(terms.expressions(), terms.signature(), condition),
        conflictPolicy);
  }

  /** Returns the keys that the definition of {@code table} itself declares. */
  public static List<UniqueKey> listConstraintKeys(CatalogTable table) {
    List<UniqueKey> keys = new ArrayList<>();
    for (TableConstraint constraint :
        table.getDefinition().listConstraints(TableConstraint.Kind.UNIQUE)) {
      if (!constraint.columnIds().stream().allMatch(table::isIndexable)) {
        // The column's definition has lost to a concurrent one.
        continue;
      }
      String name =
          Names.INTERNAL_PREFIX + "unique_" + Catalog.formatId(table.getId()) + "_" + keys.size();
      Definition.Index index =
          new Definition.Index(name, Names.normalize(table.getName()), constraint.body(), true);
      keys.add(
          new UniqueKey(
              table, index, IndexTerms.parse(constraint.body()), constraint.conflictPolicy()));
    }
    return keys;
  }

  public String describeViolation() {
    return "UNIQUE constraint failed: "
        + Names.joinSql(
            terms.expressions(), ", ", term -> table.getName() + "." + term.replace("`", ""));
  }

  /** Returns a query for the primary keys of all rows that violate this key. */
  public String toDuplicatesSql() {
    return String.format(
        "SELECT %1$s FROM %2$s WHERE %3$s IN (SELECT number FROM (SELECT %3$s AS number, count(*) OVER (PARTITION BY %4$s) AS size FROM %2$s WHERE (%5$s) AND %6$s) WHERE size > 1) ORDER BY %1$s",
        Names.quoteAll(table.getDefinition().keyIds()),
        Names.quote(table.getName()),
        table.getRowNumberColumn(),
        String.join(", ", terms.expressions()),
        terms.condition(),
        Names.joinSql(terms.expressions(), " AND ", term -> "(" + term + ") NOTNULL"));
  }
}
