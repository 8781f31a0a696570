package app.dunhollow.db.tables.schema;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.guard.SearchPatterns;
import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a column.
 *
 * @param id the lower-case name; see {@link ColumnHistory} for the id in row states
 * @param collation empty for the default
 * @param defaultSql empty if there is no default
 * @param constantDefault the default is a literal, so it can stand in for a missing value
 * @param checks parenthesized expressions over this column alone
 * @param generator null for an ordinary column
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
    List<String> checks,
    @Nullable Generator generator) {
  /** Starts the name of the CHECK constraint that implements NOT NULL in SQLite. */
  public static final String NOT_NULL_FAILURE = "NOT NULL constraint failed: ";

  /** The key of a table that declares none. It is SQLite's rowid, which SELECT * omits. */
  public static final Column HIDDEN_KEY =
      new Column(
          "_rowid_", "_rowid_", "INTEGER", Affinity.INTEGER, "", "", true, false, List.of(), null);

  private static final String COUNTER_TYPE = "INTEGER COUNTER";
  private static final Set<String> COMMON_TYPES = Set.of("", "integer", "real", "text", "blob");
  private static final Set<String> COMMON_DEFAULTS = Set.of("", "0", "1", "''", "(uuid())");

  /**
   * Returns the definition for SQLite, whose constraints hold trivially during a merge.
   *
   * @param acceptsDefault whether they also hold for the default, so that an INSERT can omit it
   */
  public String toStorageSql(boolean acceptsDefault) {
    String isExempt =
        Names.MODE_FUNCTION
            + "("
            + Names.quoteText(id)
            + ") = 0"
            + toDefaultExemptionSql(acceptsDefault);
    String notNullCheck =
        " CONSTRAINT "
            + Names.quote(NOT_NULL_FAILURE + name)
            + " CHECK ("
            + Names.quote(name)
            + " NOTNULL OR "
            + isExempt
            + ")";
    // A merge must not even evaluate an application's expression, which could raise an error.
    String checkPrefix =
        " CONSTRAINT " + Names.quote(name) + " CHECK (CASE WHEN " + isExempt + " THEN 1 ELSE ";
    return toUnconstrainedSql(toDefaultSql())
        + (notNull ? notNullCheck : "")
        + Names.joinSql(checks, "", check -> checkPrefix + check + " END)");
  }

  /** Returns the OR clause that exempts the default from the constraints, or an empty string. */
  public String toDefaultExemptionSql(boolean acceptsDefault) {
    if (acceptsDefault && isGenerated()) {
      return " OR 1";
    }
    return acceptsDefault && constantDefault
        ? " OR " + Names.quote(name) + " IS (" + toDefaultSql() + ")"
        : "";
  }

  /** Returns the expression of the value that an INSERT which omits this column stores. */
  public String toDefaultSql() {
    if (defaultSql.isEmpty()) {
      return "NULL";
    }
    return constantDefault ? defaultSql : SearchPatterns.addSizeChecks(defaultSql);
  }

  /**
   * Returns a result of a SELECT with the stored {@code valueSql} that compares like this column.
   */
  public String toResultSql(String valueSql) {
    // A scalar subquery has the value of its first row, and the affinity of its last SELECT.
    return String.format(
        "(SELECT %s UNION ALL SELECT CAST(NULL AS %s))%s AS %s",
        valueSql, affinity, collation.isEmpty() ? "" : " COLLATE " + collation, Names.quote(id));
  }

  private String toUnconstrainedSql(String defaultText) {
    return Names.quote(name)
        + (type.isEmpty() ? "" : " " + type)
        + (collation.isEmpty() ? "" : " COLLATE " + collation)
        + (defaultSql.isEmpty() ? "" : " DEFAULT " + defaultText)
        + (generator == null ? "" : generator.toSql());
  }

  public String toSql() {
    return toUnconstrainedSql(defaultSql)
        + (notNull ? " NOT NULL" : "")
        + Names.joinSql(checks, "", check -> " CHECK " + check);
  }

  /** Returns whether this is a common definition that SQLite need not be asked to validate. */
  public boolean isKnownToCompile() {
    return checks.isEmpty()
        && !isGenerated()
        && COMMON_TYPES.contains(Names.normalize(type))
        && COMMON_DEFAULTS.contains(defaultSql);
  }

  /** Returns whether a change of this column replicates as an increment. */
  public boolean isCounter() {
    return type.equalsIgnoreCase(COUNTER_TYPE);
  }

  /** Returns whether this column holds only NULL and references to attachments. */
  public boolean isAttachment() {
    return type.equalsIgnoreCase("TEXT ATTACHMENT");
  }

  /** Returns whether this key column can hold {@code value}. */
  public boolean acceptsKey(@Nullable Object value) {
    return type.isEmpty()
        ? value != null && !(value instanceof Double)
        : affinity.acceptsKey(value);
  }

  /** Returns whether all values of this key column have the type that its affinity names. */
  public boolean hasExactKeyType() {
    return !type.isEmpty() && affinity != Affinity.NUMERIC;
  }

  public Column withCheck(String check) {
    List<String> allChecks = new ArrayList<>(checks);
    allChecks.add(check);
    return new Column(
        name,
        id,
        type,
        affinity,
        collation,
        defaultSql,
        constantDefault,
        notNull,
        allChecks,
        generator);
  }

  Column withTypeOf(Column other) {
    return new Column(
        name,
        id,
        other.type,
        other.affinity,
        collation,
        defaultSql,
        constantDefault,
        notNull,
        checks,
        generator);
  }

  Column withoutChecks() {
    return new Column(
        name,
        id,
        type,
        affinity,
        collation,
        defaultSql,
        constantDefault,
        notNull,
        List.of(),
        generator);
  }

  public Column withNotNull(boolean newNotNull) {
    return new Column(
        name,
        id,
        type,
        affinity,
        collation,
        defaultSql,
        constantDefault,
        newNotNull,
        checks,
        generator);
  }

  public Column withoutConstraints() {
    return new Column(
        name,
        id,
        type,
        affinity,
        collation,
        defaultSql,
        constantDefault,
        false,
        List.of(),
        generator);
  }

  public Column withGenerator(Generator newGenerator) {
    return new Column(
        name,
        id,
        type,
        affinity,
        collation,
        defaultSql,
        constantDefault,
        notNull,
        checks,
        newGenerator);
  }

  public boolean isGenerated() {
    return generator != null;
  }

  /** Returns whether this definition can replace {@code other} without a change of the rows. */
  public boolean storesLike(Column other) {
    return affinity == other.affinity && isGenerated() == other.isGenerated();
  }

  /** Returns this column as {@code newName}, with {@code rewrite} applied to its expressions. */
  Column withName(String newName, UnaryOperator<String> rewrite) {
    List<String> newChecks = new ArrayList<>(checks);
    newChecks.replaceAll(rewrite);
    return new Column(
        newName,
        Names.normalize(newName),
        type,
        affinity,
        collation,
        defaultSql,
        constantDefault,
        notNull,
        newChecks,
        generator == null ? null : generator.withExpression(rewrite));
  }

  Column withId(String newId) {
    return new Column(
        name,
        newId,
        type,
        affinity,
        collation,
        defaultSql,
        constantDefault,
        notNull,
        checks,
        generator);
  }

  /** Returns this integer column as a counter. */
  public Column toCounter() {
    return new Column(
        name,
        id,
        COUNTER_TYPE,
        affinity,
        collation,
        defaultSql,
        constantDefault,
        notNull,
        checks,
        null);
  }

  public Column withConstantDefault(String literal) {
    return new Column(name, id, type, affinity, collation, literal, true, notNull, checks, null);
  }

  /** Returns the default if it is a constant, and otherwise an empty text. */
  public String getConstantDefaultSql() {
    return constantDefault ? defaultSql : "";
  }

  /** Turns a constant default, which an INTEGER PRIMARY KEY ignores, into an expression. */
  Column toKeyWithoutRowid() {
    if (!Names.normalize(type).equals("integer") || defaultSql.isEmpty() || !constantDefault) {
      return this;
    }
    String expression = "(coalesce(" + defaultSql + ", NULL))";
    return new Column(
        name, id, type, affinity, collation, expression, false, notNull, checks, generator);
  }

  /** Expresses the rules of a STRICT table as a constraint. */
  Column toStrict() {
    if (Names.normalize(type).equals("any")) {
      return new Column(
          name,
          id,
          "",
          Affinity.BLOB,
          collation,
          defaultSql,
          constantDefault,
          notNull,
          checks,
          generator);
    }
    if (!List.of("int", "integer", "real", "text", "blob").contains(Names.normalize(type))) {
      throw new InvalidSqlException(
          "Column " + name + " of a STRICT table needs the type INTEGER, REAL, TEXT, BLOB or ANY");
    }
    return isGenerated()
        ? this
        : withCheck(
            "(typeof("
                + Names.quote(name)
                + ") IN ('"
                + Names.normalize(affinity.name())
                + "', 'null'))");
  }
}
