package app.dunhollow.db.tables.merge;

import java.util.Set;

/** What one commit of the store made visible. */
public record TableChanges(
    Set<String> tableNames, boolean schemaChanged, boolean conflictsChanged) {
  public boolean isEmpty() {
    return tableNames.isEmpty() && !schemaChanged && !conflictsChanged;
  }
}
