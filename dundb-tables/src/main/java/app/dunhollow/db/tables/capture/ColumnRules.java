package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.Relation;
import app.dunhollow.db.tables.schema.Renaming;
import app.dunhollow.db.tables.sql.Names;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the column of a RENAME COLUMN or a DROP COLUMN, and refuses the statement if it cannot
 * apply.
 */
record ColumnRules(Catalog catalog, CatalogTable table) {
  Column getRenamedColumn(String columnName, String name) {
    Column column = getColumn(columnName);
    if (!Names.normalize(name).equals(column.id())
        && table.getDefinition().findColumn(Names.normalize(name)) != null) {
      throw new InvalidSqlException("Duplicate column name: " + name);
    }
    return column;
  }

  Column getDroppedColumn(String columnName) {
    Column column = getColumn(columnName);
    String reason =
        table.canDropColumn(column) ? describeUse(column) : "it is a key column or the only column";
    if (reason != null) {
      throw new InvalidSqlException(
          "Column "
              + table.getName()
              + "."
              + column.name()
              + " cannot be dropped, because "
              + reason);
    }
    return column;
  }

  /** Names a definition that needs {@code column}, or returns null. */
  private @Nullable String describeUse(Column column) {
    Renaming renaming =
        Renaming.forColumns(
            table.getName(), Map.of(column.id(), Names.INTERNAL_PREFIX), catalog::findTable);
    for (Definition dependent : catalog.getIndexesAndViews()) {
      if (!renaming.renameReferences(dependent).equals(dependent)) {
        return Names.normalize(dependent.kind().name()) + " " + dependent.name() + " uses it";
      }
    }
    for (Relation relation : Relation.listRelations(catalog)) {
      if (relation.parent() == table && relation.parentColumns().contains(column.id())) {
        return "a foreign key of " + relation.child().getName() + " references it";
      }
    }
    for (Column other : table.getDefinition().columns()) {
      if (other.generator() != null && other.generator().inputIds().contains(column.id())) {
        return "generated column " + other.name() + " reads it";
      }
    }
    return table.getDefinition().constraints().stream()
            .anyMatch(constraint -> constraint.columnIds().contains(column.id()))
        ? "a UNIQUE or CHECK constraint uses it"
        : null;
  }

  private Column getColumn(String name) {
    Column column = table.getDefinition().findColumn(Names.normalize(name));
    if (column == null) {
      throw new InvalidSqlException("no such column: " + table.getName() + "." + name);
    }
    return column;
  }
}
