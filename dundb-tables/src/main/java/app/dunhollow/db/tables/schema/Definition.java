package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A validated table, index, view, trigger or search index. */
public sealed interface Definition {
  /** The kinds of schema object; each name is its SQL keyword. */
  enum Kind {
    TABLE,
    INDEX,
    VIEW,
    TRIGGER
  }

  Kind kind();

  String name();

  /** Returns the lower-case name of the table that this object belongs to, or null. */
  default @Nullable String table() {
    return null;
  }

  /** Returns a CREATE statement that parses to an equal definition. */
  String toSql();

  /** Returns the statement that creates this index or view in a group's file. */
  default String toStorageSql() {
    return toSql();
  }

  /** Returns whether this definition needs payload format 4 and snapshot version 2. */
  default boolean isExtended() {
    return ExtendedSyntax.isUsedBy(this);
  }

  /** A table; {@code keyIds} are the ids of its primary key's columns. */
  record Table(
      String name,
      List<Column> columns,
      List<String> keyIds,
      List<ForeignKey> foreignKeys,
      List<TableConstraint> constraints)
      implements Definition {
    @Override
    public Kind kind() {
      return Kind.TABLE;
    }

    @Override
    public String toSql() {
      return "CREATE TABLE "
          + Names.quote(name)
          + " ("
          + Names.joinSql(columns, ", ", Column::toSql)
          + toPrimaryKeySql()
          + Names.joinSql(foreignKeys, "", foreignKey -> ", " + foreignKey.toSql())
          + Names.joinSql(constraints, "", constraint -> ", " + constraint.toSql())
          + ")";
    }

    String toPrimaryKeySql() {
      return hasHiddenKey() ? "" : ", PRIMARY KEY (" + Names.quoteAll(keyIds) + ")";
    }

    /** Returns whether the key is {@link Column#HIDDEN_KEY}, which is not among the columns. */
    public boolean hasHiddenKey() {
      return keyIds.contains(Column.HIDDEN_KEY.id());
    }

    public List<TableConstraint> listConstraints(TableConstraint.Kind constraintKind) {
      List<TableConstraint> selected = new ArrayList<>(constraints);
      selected.removeIf(constraint -> constraint.kind() != constraintKind);
      return selected;
    }

    /**
     * Returns the smallest definition of the same history. Without a declared key, it has one
     * column.
     */
    public Table toMinimalTable() {
      return new Table(
          name,
          hasHiddenKey() ? listOrdinaryColumns().subList(0, 1) : listKeyColumns(),
          keyIds,
          List.of(),
          List.of());
    }

    public Table withName(String newName) {
      return new Table(newName, columns, keyIds, foreignKeys, constraints);
    }

    /** Puts the columns that {@code other} has first, in its order. */
    Table withOrderOf(Table other) {
      Set<Column> ordered = new LinkedHashSet<>();
      other.columns.stream()
          .map(column -> findColumn(column.id()))
          .filter(Objects::nonNull)
          .forEach(ordered::add);
      ordered.addAll(columns);
      return new Table(name, new ArrayList<>(ordered), keyIds, foreignKeys, constraints);
    }

    public Table withKey(List<String> newKeyIds) {
      return new Table(name, columns, newKeyIds, foreignKeys, constraints);
    }

    /**
     * Gives each TEXT column of the key the type that it has in {@code other}, if that is NUMERIC.
     */
    public Table withNumericKeyOf(Table other) {
      Table table = this;
      for (Column otherColumn : other.listKeyColumns()) {
        Column column = findColumn(otherColumn.id());
        if (column != null
            && keyIds.contains(column.id())
            && column.affinity() == Affinity.TEXT
            && otherColumn.affinity() == Affinity.NUMERIC) {
          table = table.withColumn(column.withTypeOf(otherColumn));
        }
      }
      return table;
    }

    /** Appends {@code column}, or replaces the column with its id. */
    public Table withColumn(Column column) {
      List<Column> allColumns = new ArrayList<>(columns);
      allColumns.replaceAll(present -> present.id().equals(column.id()) ? column : present);
      if (findColumn(column.id()) == null) {
        allColumns.add(column);
      }
      return new Table(name, allColumns, keyIds, foreignKeys, constraints);
    }

    /** Removes the columns with {@code ids}, and the constraints that name one of them. */
    public Table withoutColumns(Set<String> ids) {
      List<Column> keptColumns = new ArrayList<>(columns);
      keptColumns.removeIf(column -> ids.contains(column.id()));
      List<ForeignKey> keptKeys = new ArrayList<>(foreignKeys);
      keptKeys.removeIf(key -> !Collections.disjoint(ids, key.columns()));
      List<TableConstraint> keptConstraints = new ArrayList<>(constraints);
      keptConstraints.removeIf(constraint -> !Collections.disjoint(ids, constraint.columnIds()));
      return new Table(name, keptColumns, keyIds, keptKeys, keptConstraints);
    }

    /** Returns the affinity of each key column, or ANY if it has no type. */
    public List<String> listKeyTypes() {
      List<String> types = new ArrayList<>();
      for (Column column : listKeyColumns()) {
        types.add(column.type().isEmpty() ? "ANY" : column.affinity().name());
      }
      return types;
    }

    public @Nullable Column findColumn(String id) {
      for (Column column : columns) {
        if (column.id().equals(id)) {
          return column;
        }
      }
      return null;
    }

    /** Returns the union of the columns and constraints, where those of this table win. */
    Table mergeWith(Table later) {
      Map<String, Column> allColumns = new LinkedHashMap<>();
      columns.forEach(column -> allColumns.put(column.id(), column));
      for (Column column : later.columns) {
        if (allColumns.size() < Limits.MAX_MERGED_COLUMNS) {
          allColumns.putIfAbsent(column.id(), column);
        }
      }
      List<ForeignKey> allKeys = new ArrayList<>(foreignKeys);
      for (ForeignKey foreignKey : later.foreignKeys) {
        if (allKeys.stream()
            .noneMatch(existing -> existing.columns().equals(foreignKey.columns()))) {
          allKeys.add(foreignKey);
        }
      }
      Set<TableConstraint> allConstraints = new LinkedHashSet<>(constraints);
      allConstraints.addAll(later.constraints);
      allConstraints.removeIf(
          constraint -> !allColumns.keySet().containsAll(constraint.columnIds()));
      return new Table(
          name,
          new ArrayList<>(allColumns.values()),
          keyIds,
          allKeys,
          new ArrayList<>(allConstraints));
    }

    /** Returns parts that each fit the limits of a statement, if possible, and merge to this. */
    public List<Table> splitIntoParts() {
      List<Table> parts = new ArrayList<>();
      addParts(columns, parts);
      return parts;
    }

    private void addParts(List<Column> selected, List<Table> parts) {
      Set<String> ids = new HashSet<>(keyIds);
      selected.forEach(column -> ids.add(column.id()));
      List<ForeignKey> partKeys = new ArrayList<>(foreignKeys);
      partKeys.removeIf(foreignKey -> !ids.contains(foreignKey.columns().get(0)));
      partKeys.forEach(foreignKey -> ids.addAll(foreignKey.columns()));
      List<TableConstraint> partConstraints = new ArrayList<>(constraints);
      partConstraints.removeIf(constraint -> !ids.contains(constraint.columnIds().get(0)));
      partConstraints.forEach(constraint -> ids.addAll(constraint.columnIds()));
      ids.addAll(GeneratedColumn.addInputs(this, ids));
      List<Column> partColumns = new ArrayList<>(columns);
      partColumns.removeIf(column -> !ids.contains(column.id()));
      Table part = new Table(name, partColumns, keyIds, partKeys, partConstraints);
      if (selected.size() == 1
          || (partColumns.size() <= Limits.MAX_COLUMNS
              && part.toSql().length() <= Limits.MAX_DEFINITION_CHARACTERS)) {
        parts.add(part);
      } else {
        addParts(selected.subList(0, selected.size() / 2), parts);
        addParts(selected.subList(selected.size() / 2, selected.size()), parts);
      }
    }

    /** Returns the columns that are not generated. */
    public List<Column> listOrdinaryColumns() {
      List<Column> ordinaryColumns = new ArrayList<>(columns);
      ordinaryColumns.removeIf(Column::isGenerated);
      return ordinaryColumns;
    }

    public List<Column> listKeyColumns() {
      List<Column> keyColumns = new ArrayList<>();
      keyIds.forEach(
          id ->
              keyColumns.add(hasHiddenKey() ? Column.HIDDEN_KEY : requireNonNull(findColumn(id))));
      return keyColumns;
    }
  }

  /** An index on the table with the lower-case name {@code table}. */
  record Index(String name, String table, String body, boolean unique) implements Definition {
    @Override
    public Kind kind() {
      return Kind.INDEX;
    }

    @Override
    public String toSql() {
      return (unique ? "CREATE UNIQUE INDEX " : "CREATE INDEX ")
          + Names.quote(name)
          + " ON "
          + Names.quote(table)
          + " "
          + body;
    }

    /** A merge can add duplicates, so no index is unique in SQLite. */
    @Override
    public String toStorageSql() {
      return new Index(name, table, body, false).toSql();
    }
  }

  /** A view; {@code body} is the text after its name. */
  record View(String name, String body) implements Definition {
    @Override
    public Kind kind() {
      return Kind.VIEW;
    }

    @Override
    public String toSql() {
      return "CREATE VIEW " + Names.quote(name) + " " + body;
    }
  }

  /**
   * A trigger on the table with the lower-case name {@code table}.
   *
   * @param columnIds the columns after UPDATE OF
   * @param condition the WHEN expression, or 1
   */
  record Trigger(
      String name,
      String table,
      boolean before,
      ParsedStatement.Kind event,
      List<String> columnIds,
      String condition,
      List<String> statements)
      implements Definition {
    @Override
    public Kind kind() {
      return Kind.TRIGGER;
    }

    @Override
    public String toSql() {
      return "CREATE TRIGGER "
          + Names.quote(name)
          + (before ? " BEFORE " : " AFTER ")
          + event
          + (columnIds.isEmpty() ? "" : " OF " + Names.quoteAll(columnIds))
          + " ON "
          + Names.quote(table)
          + (condition.equals("1") ? "" : " WHEN " + condition)
          + " BEGIN "
          + String.join("; ", statements)
          + "; END";
    }
  }

  /**
   * An FTS5 table whose content is the table with the lower-case name {@code table}.
   *
   * @param rowidColumn the lower-case value of content_rowid
   * @param arguments the columns and the other options
   */
  record SearchIndex(
      String name, String table, String rowidColumn, List<String> columnIds, String arguments)
      implements Definition {
    /** SQLite stores the index in tables with its name and these suffixes. */
    private static final List<String> SHADOW_SUFFIXES =
        List.of("_data", "_idx", "_content", "_docsize", "_config");

    @Override
    public Kind kind() {
      return Kind.TABLE;
    }

    @Override
    public String toSql() {
      return toCreateSql(
          arguments
              + ", content="
              + Names.quoteText(table)
              + ", content_rowid="
              + Names.quoteText(rowidColumn));
    }

    @Override
    public String toStorageSql() {
      // With secure-delete, SQLite 3.51 loses rows of an index with detail=none.
      return toCreateSql(arguments.replace(", detail='none'", ", detail='column'"));
    }

    /** Returns the lower-case names of the tables in which SQLite stores this index. */
    public List<String> listShadowNames() {
      List<String> names = new ArrayList<>(SHADOW_SUFFIXES);
      names.replaceAll(suffix -> Names.normalize(name) + suffix);
      return names;
    }

    private String toCreateSql(String allArguments) {
      return "CREATE VIRTUAL TABLE " + Names.quote(name) + " USING fts5(" + allArguments + ")";
    }
  }
}
