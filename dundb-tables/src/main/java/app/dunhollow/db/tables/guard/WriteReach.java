package app.dunhollow.db.tables.guard;

import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.ForeignKey;
import app.dunhollow.db.tables.schema.Relation;
import app.dunhollow.db.tables.sql.ParsedStatement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The tables and triggers that a write can reach through foreign key actions and triggers. */
public final class WriteReach {
  private final Catalog catalog;
  private final Set<CatalogTable> reachedTables = new HashSet<>();
  private final Set<CatalogTable> evaluatedTables = new HashSet<>();
  private final Set<CatalogTable> defaultedTables = new HashSet<>();
  private final Deque<CatalogTable> pendingTables = new ArrayDeque<>();
  private final List<Definition.Trigger> triggers = new ArrayList<>();
  private final Set<String> writingTriggerNames = new HashSet<>();

  /** OR REPLACE puts the default into a NOT NULL column, also in the statements of triggers. */
  private boolean replacesNulls;

  public WriteReach(Catalog catalog, ParsedStatement write) {
    this.catalog = catalog;
    List<Relation> relations = Relation.listRelations(catalog);
    addWrite(catalog.getTable(write.table()), write);
    while (!pendingTables.isEmpty()) {
      CatalogTable table = pendingTables.pop();
      for (Relation relation : relations) {
        if (relation.parent() == table
            && (relation.foreignKey().onDelete().writesChildren()
                || relation.foreignKey().onUpdate().writesChildren())) {
          addTable(relation.child(), ParsedStatement.Kind.UPDATE);
          if (relation.foreignKey().onDelete() == ForeignKey.Action.SET_DEFAULT
              || relation.foreignKey().onUpdate() == ForeignKey.Action.SET_DEFAULT) {
            defaultedTables.add(relation.child());
          }
        }
      }
      for (Definition.Trigger trigger : catalog.getTriggers()) {
        if (catalog.findTable(trigger.table()) == table) {
          addTrigger(trigger);
        }
      }
    }
  }

  public int countWritingTriggers() {
    return writingTriggerNames.size();
  }

  /** Returns the tables whose defaults and constraints the write can evaluate. */
  Set<CatalogTable> getEvaluatedTables() {
    return evaluatedTables;
  }

  boolean evaluatesDefaults(CatalogTable table) {
    return replacesNulls || defaultedTables.contains(table);
  }

  List<Definition.Trigger> getTriggers() {
    return triggers;
  }

  private void addTrigger(Definition.Trigger trigger) {
    triggers.add(trigger);
    for (String sql : trigger.statements()) {
      ParsedStatement statement = ParsedStatement.parse(sql);
      CatalogTable target = statement.isQuery() ? null : catalog.findTable(statement.table());
      if (target != null) {
        writingTriggerNames.add(trigger.name());
        addWrite(target, statement);
      }
    }
  }

  private void addWrite(CatalogTable table, ParsedStatement write) {
    addTable(table, write.kind());
    replacesNulls |= write.overridesConflicts();
    if (write.kind() == ParsedStatement.Kind.INSERT) {
      defaultedTables.add(table);
    }
  }

  private void addTable(CatalogTable table, ParsedStatement.Kind kind) {
    if (kind != ParsedStatement.Kind.DELETE) {
      evaluatedTables.add(table);
    }
    if (reachedTables.add(table)) {
      pendingTables.add(table);
    }
  }
}
