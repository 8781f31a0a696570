package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A foreign key with its tables. {@code parent} is null unless it has the referenced columns. */
public record Relation(
    CatalogTable child,
    ForeignKey foreignKey,
    @Nullable CatalogTable parent,
    List<String> parentColumns) {
  public static List<Relation> listRelations(Catalog catalog) {
    List<Relation> relations = new ArrayList<>();
    for (CatalogTable child : catalog.getVisibleTables()) {
      for (ForeignKey foreignKey : child.getDefinition().foreignKeys()) {
        CatalogTable parent = catalog.findTable(foreignKey.parentTable());
        List<String> columns =
            parent != null && foreignKey.parentColumns().isEmpty()
                ? parent.getDefinition().keyIds()
                : foreignKey.parentColumns();
        boolean matches =
            parent != null
                && (child.isLocal() || !parent.isLocal())
                && columns.size() == foreignKey.columns().size()
                && hasColumns(parent, columns);
        if (hasColumns(child, foreignKey.columns())) {
          relations.add(new Relation(child, foreignKey, matches ? parent : null, columns));
        }
      }
    }
    return relations;
  }

  /** Returns false if the app declares the child table without this foreign key. */
  public boolean restrictsChild() {
    return !child.isDeclared() || child.declaresForeignKey(foreignKey);
  }

  /** Returns false if the app declares the parent table, but not this foreign key. */
  public boolean restrictsParent() {
    return parent == null || !parent.isDeclared() || child.declaresForeignKey(foreignKey);
  }

  /**
   * Returns a query for the keys of the rows of {@code child} that reference a parent, which exists
   * or is missing.
   */
  public String toChildSql(boolean parentExists) {
    List<String> columns = foreignKey.columns();
    String sql =
        "SELECT "
            + Names.quoteAll(child.getDefinition().keyIds())
            + " FROM "
            + Names.quote(child.getName())
            + " AS child WHERE "
            + Names.joinSql(columns, " AND ", column -> Names.quote(column) + " NOT NULL");
    return parent == null
        ? sql + " AND " + (parentExists ? 0 : 1)
        : sql
            + (parentExists ? " AND" : " AND NOT")
            + " EXISTS (SELECT 1 FROM "
            + Names.quote(parent.getName())
            + " AS parent WHERE "
            + joinPairs(
                " AND ",
                (childColumn, parentColumn) -> "parent." + parentColumn + " = child." + childColumn)
            + ")";
  }

  /**
   * Returns a condition for the children of the key whose values {@code toValueSql} gives by index.
   */
  public String toChildCondition(IntFunction<String> toValueSql) {
    List<String> conditions = new ArrayList<>();
    for (int index = 0; index < foreignKey.columns().size(); index++) {
      // The plus removes the parent's affinity, and the range selects only text, so that an index
      // on an untyped column stays usable.
      String format =
          mayReferenceIntegerByText(index)
              ? "(%1$s = +%2$s COLLATE %3$s OR (unlikely(%1$s >= '') AND typeof(%2$s) IN ('integer', 'real') AND %1$s = CAST(%2$s AS NUMERIC)))"
              : "%1$s = %2$s COLLATE %3$s";
      conditions.add(
          String.format(
              format,
              Names.quote(foreignKey.columns().get(index)),
              toValueSql.apply(index),
              parent == null ? "BINARY" : getCollation(parentColumns.get(index))));
    }
    return String.join(" AND ", conditions);
  }

  /** Returns the condition under which an update of the parent changes the referenced key. */
  public String toChangedSql() {
    return "("
        + Names.joinSql(
            parentColumns,
            " OR ",
            id ->
                String.format(
                    "NEW.%1$s IS NOT OLD.%1$s COLLATE %2$s", Names.quote(id), getCollation(id)))
        + ")";
  }

  /** Joins the SQL that {@code toSql} gives for each quoted child column and its parent column. */
  public String joinPairs(String separator, BinaryOperator<String> toSql) {
    List<String> parts = new ArrayList<>();
    for (int index = 0; index < parentColumns.size(); index++) {
      parts.add(
          toSql.apply(
              Names.quote(foreignKey.columns().get(index)), Names.quote(parentColumns.get(index))));
    }
    return String.join(separator, parts);
  }

  /** A reference is compared with the affinity of its parent, so the text '1' references key 1. */
  private boolean mayReferenceIntegerByText(int index) {
    Affinity childAffinity = getAffinity(child, foreignKey.columns().get(index));
    return parent != null
        && List.of(Affinity.INTEGER, Affinity.NUMERIC)
            .contains(getAffinity(parent, parentColumns.get(index)))
        && (childAffinity == Affinity.TEXT || childAffinity == Affinity.BLOB);
  }

  private String getCollation(String parentColumnId) {
    String collation =
        requireNonNull(requireNonNull(parent).getDefinition().findColumn(parentColumnId))
            .collation();
    return collation.isEmpty() ? "BINARY" : collation;
  }

  private static Affinity getAffinity(CatalogTable table, String columnId) {
    return requireNonNull(table.getDefinition().findColumn(columnId)).affinity();
  }

  private static boolean hasColumns(CatalogTable table, List<String> ids) {
    return ids.stream()
        .map(table.getDefinition()::findColumn)
        .allMatch(column -> column != null && !column.isGenerated());
  }
}
