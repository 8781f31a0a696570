package app.dunhollow.db.tables.schema;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.Limits;
import java.util.function.UnaryOperator;

/** A parsed CREATE, ALTER TABLE or DROP. The same parser validates definitions from peers. */
public sealed interface SchemaStatement {

  /** Any CREATE statement; {@code local} if it starts with CREATE LOCAL. */
  record Create(Definition definition, boolean ifNotExists, boolean local)
      implements SchemaStatement {}

  /** Any ALTER TABLE statement. */
  sealed interface Alteration extends SchemaStatement {
    String table();
  }

  /** ADD COLUMN; {@code addColumn} maps the table's present definition to its new one, once. */
  record AddColumn(String table, UnaryOperator<Definition.Table> addColumn) implements Alteration {}

  /** ALTER TABLE with RENAME TO. */
  record RenameTable(String table, String newName) implements Alteration {}

  /** ALTER TABLE with RENAME COLUMN. */
  record RenameColumn(String table, String column, String newName) implements Alteration {}

  /** ALTER TABLE with DROP COLUMN. */
  record DropColumn(String table, String column) implements Alteration {}

  /** REINDEX or ANALYZE, which change no result, and are skipped. */
  record Maintenance() implements SchemaStatement {}

  /** Any DROP statement. */
  record Drop(Definition.Kind kind, String name, boolean ifExists) implements SchemaStatement {}

  /** Parses {@code sql}, which must be a CREATE statement. */
  static Definition parseDefinition(String sql) {
    return toDefinition(parse(sql));
  }

  /** Like {@link #parseDefinition}, for a table that many statements may have added columns to. */
  static Definition parseMergedDefinition(String sql) {
    return toDefinition(new SchemaParser(sql, Limits.MAX_MERGED_COLUMNS).parseStatement());
  }

  private static Definition toDefinition(SchemaStatement statement) {
    Create create = toCreate(statement);
    if (create.local()) {
      throw new InvalidSqlException("A replicated definition cannot be LOCAL");
    }
    return create.definition();
  }

  static Create toCreate(SchemaStatement statement) {
    if (statement instanceof Create create) {
      return create;
    }
    throw new InvalidSqlException("A schema consists of CREATE statements");
  }

  static SchemaStatement parse(String sql) {
    Limits.checkLimit(
        "Schema statement length in characters", sql.length(), Limits.MAX_DEFINITION_CHARACTERS);
    return new SchemaParser(sql, Limits.MAX_COLUMNS).parseStatement();
  }
}
