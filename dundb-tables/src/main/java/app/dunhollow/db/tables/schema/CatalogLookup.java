package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.DecimalPlaceholders;
import app.dunhollow.db.tables.sql.Names;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes the tables and views of {@code catalog} to {@link DecimalPlaceholders}. */
public record CatalogLookup(Catalog catalog) implements DecimalPlaceholders.SchemaLookup {
  @Override
  public Map<String, Boolean> getTextAffinities(String tableName) {
    Map<String, Boolean> affinities = new LinkedHashMap<>();
    if (catalog.findDefinition(tableName) instanceof Definition.Table table) {
      for (Column column : table.columns()) {
        affinities.put(Names.normalize(column.name()), column.affinity() == Affinity.TEXT);
      }
    }
    return affinities;
  }

  @Override
  public @Nullable String findViewBody(String viewName) {
    return catalog.findDefinition(viewName) instanceof Definition.View view ? view.body() : null;
  }
}
