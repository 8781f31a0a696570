package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import java.util.List;

/**
 * A foreign key, with lower-case names.
 *
 * @param parentColumns empty for the parent's primary key
 * @param deferred checked at the end of the transaction instead of the statement
 */
public record ForeignKey(
    List<String> columns,
    String parentTable,
    List<String> parentColumns,
    Action onDelete,
    Action onUpdate,
    boolean deferred) {
  /** What happens to the children when their parent's key is deleted or changed. */
  public enum Action {
    NO_ACTION,
    RESTRICT,
    SET_NULL,
    SET_DEFAULT,
    CASCADE;

    public boolean writesChildren() {
      return this != NO_ACTION && this != RESTRICT;
    }

    String toSql() {
      return name().replace('_', ' ');
    }
  }

  ForeignKey withNames(
      List<String> newColumns, String newParentTable, List<String> newParentColumns) {
    return new ForeignKey(
        newColumns, newParentTable, newParentColumns, onDelete, onUpdate, deferred);
  }

  String toSql() {
    return "FOREIGN KEY ("
        + Names.quoteAll(columns)
        + ") REFERENCES "
        + Names.quote(parentTable)
        + (parentColumns.isEmpty() ? "" : " (" + Names.quoteAll(parentColumns) + ")")
        + (onDelete == Action.NO_ACTION ? "" : " ON DELETE " + onDelete.toSql())
        + (onUpdate == Action.NO_ACTION ? "" : " ON UPDATE " + onUpdate.toSql())
        + (deferred ? " DEFERRABLE INITIALLY DEFERRED" : "");
  }
}
