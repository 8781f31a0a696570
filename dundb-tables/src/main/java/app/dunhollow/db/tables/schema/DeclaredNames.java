package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Reverts, on one device, the migrations that its app version does not know. A declared name means
 * the table or column that has it now, or else the one that had it last.
 */
final class DeclaredNames {
  private final SchemaObjects objects;

  /** In this order, they turn the declared names into the replicated ones. */
  private final List<Renaming> renamings = new ArrayList<>();

  private DeclaredNames(SchemaObjects objects) {
    this.objects = objects;
  }

  /** Gives {@code objects} the names of {@code override}; returns the renamings that undo that. */
  static List<Renaming> restoreNames(SchemaObjects objects, SchemaOverride override) {
    DeclaredNames names = new DeclaredNames(objects);
    for (Definition definition : override.definitions().values()) {
      if (definition instanceof Definition.Table declared) {
        names.restoreTable(declared, override);
        CatalogTable table = objects.findTable(declared.name());
        if (table != null) {
          declared
              .columns()
              .forEach(
                  column -> names.restoreColumn(objects.getTable(table.getId()), declared, column));
        }
      }
    }
    return names.renamings;
  }

  private void restoreTable(Definition.Table declared, SchemaOverride override) {
    for (SchemaObjects.FormerName former : objects.getFormerNames()) {
      CatalogTable table = objects.getTable(former.tableId());
      if (former.name().equals(Names.normalize(declared.name()))
          && !table.isHidden()
          && !override.definitions().containsKey(Names.normalize(table.getName()))
          && table.getDefinition().listKeyTypes().equals(declared.listKeyTypes())
          && objects.findTable(declared.name()) == null) {
        objects.renameTable(table, declared.name());
        renamings.add(0, Renaming.forTable(declared.name(), table.getName()));
        return;
      }
    }
  }

  /** A column that has reused the name with another affinity is not the declared one. */
  private void restoreColumn(CatalogTable table, Definition.Table declared, Column column) {
    Column owner = table.getDefinition().findColumn(column.id());
    if (owner != null && owner.storesLike(column)) {
      return;
    }
    for (ColumnHistory.FormerColumn former : table.getColumnHistory().formerColumns()) {
      if (!former.column().id().equals(column.id())
          || (owner != null && !former.column().storesLike(column))) {
        continue;
      }
      Column present = table.findStoredColumn(former.storedId());
      if (present != null && declared.findColumn(present.id()) != null) {
        return;
      }
      if (owner != null) {
        renameColumn(table.getId(), owner, owner.name() + "$1");
      }
      if (present != null) {
        renameColumn(table.getId(), present, column.name());
      } else {
        CatalogTable current = objects.getTable(table.getId());
        objects.putTable(
            current.withMigration(
                current.getDefinition().withColumn(former.column()),
                Map.of(column.id(), former.storedId())));
      }
      return;
    }
  }

  private void renameColumn(ByteString tableId, Column column, String name) {
    CatalogTable table = objects.getTable(tableId);
    String newId = Names.normalize(objects.renameColumn(table, column, name));
    renamings.add(
        0, Renaming.forColumns(table.getName(), Map.of(newId, column.name()), objects::findTable));
  }
}
