package app.dunhollow.db.tables.schema;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.List;

/**
 * The definition of a column.
 *
 * @param id the lower-case name, which identifies the column on every device
 * @param collation empty for the default
 * @param defaultSql empty if there is no default
 * @param constantDefault the default is a literal, so it can stand in for a missing value
 * @param checks parenthesized expressions over this column alone
 */
public record Column(
    String name,
    String id,
    String type,
    Affinity affinity,
    String collation,
    String defaultSql,
    boolean constantDefault,
    boolean notNull,
    List<String> checks) {
  /** Returns the definition without constraints, which apply to local writes only. */
  public String toStorageSql() {
    return Names.quote(name)
        + (type.isEmpty() ? "" : " " + type)
        + (collation.isEmpty() ? "" : " COLLATE " + collation)
        + (defaultSql.isEmpty() ? "" : " DEFAULT " + defaultSql);
  }

  public String toSql() {
    return toStorageSql()
        + (notNull ? " NOT NULL" : "")
        + Names.joinSql(checks, "", check -> " CHECK " + check);
  }

  Column withCheck(String check) {
    List<String> allChecks = new ArrayList<>(checks);
    allChecks.add(check);
    return new Column(
        name, id, type, affinity, collation, defaultSql, constantDefault, notNull, allChecks);
  }

  /** Expresses the rules of a STRICT table as a constraint. */
  Column toStrict() {
    if (Names.normalize(type).equals("any")) {
      return new Column(
          name, id, "", Affinity.BLOB, collation, defaultSql, constantDefault, notNull, checks);
    }
    if (!List.of("int", "integer", "real", "text", "blob").contains(Names.normalize(type))) {
      throw new InvalidSqlException(
          "Column " + name + " of a STRICT table needs the type INTEGER, REAL, TEXT, BLOB or ANY");
    }
    return withCheck(
        "(typeof("
            + Names.quote(name)
            + ") IN ('"
            + Names.normalize(affinity.name())
            + "', 'null'))");
  }
}
