package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.IndexTerms;
import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.List;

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
    return keys;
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
