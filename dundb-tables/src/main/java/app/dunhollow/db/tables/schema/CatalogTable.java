package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Operands;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One table history as the catalog resolves it, and its layout in SQLite. */
public final class CatalogTable {
  public static final int ID_LENGTH = 16;

  private final ByteString id;
  private final String name;
  private final Definition.Table definition;
  private final int generation;
  private final boolean dropped;
  private final List<Column> keyColumns;
  private final List<Column> valueColumns;
  private final List<TableConstraint> checks;
  private final ColumnHistory columnHistory;
  private final boolean hasCounters;
  private final boolean hasAttachments;
  private final List<Column> storedColumns;
  private final Map<String, GeneratedColumn> generatedColumns;

  /** The ids of the value columns that each CHECK over several of them reads. */
  private final List<Set<String>> connectedColumnIds = new ArrayList<>();

  /** The definition in this device's {@link SchemaOverride}, if that has the table. */
  private final Definition.@Nullable Table declared;

  /** The replicated columns that {@link #declared} has replaced, by id. */
  private final Map<String, Column> replacedColumns;

  private volatile @Nullable CatalogTable hiddenTable;
  private volatile @Nullable List<Column> droppedColumns;

  CatalogTable(ByteString id, Definition.Table definition, int generation) {
    this(id, definition.name(), definition, generation, false, ColumnHistory.EMPTY, null, Map.of());
  }

  private CatalogTable(
      ByteString id,
      String name,
      Definition.Table definition,
      int generation,
      boolean dropped,
      ColumnHistory columnHistory,
      Definition.@Nullable Table declared,
      Map<String, Column> replacedColumns) {
    this.declared = declared;
    this.replacedColumns = replacedColumns;
    this.id = id;
    this.name = name;
    this.definition = definition;
    this.generation = generation;
    this.dropped = dropped;
    keyColumns = definition.listKeyColumns();
    checks = definition.listConstraints(TableConstraint.Kind.CHECK);
    valueColumns = new ArrayList<>(definition.columns());
    valueColumns.removeIf(
        column -> column.isGenerated() || definition.keyIds().contains(column.id()));
    this.columnHistory = columnHistory;
    hasCounters = valueColumns.stream().anyMatch(Column::isCounter);
    hasAttachments = valueColumns.stream().anyMatch(Column::isAttachment);
    storedColumns = new ArrayList<>();
    for (Column column : valueColumns) {
      storedColumns.add(column.withId(columnHistory.getStoredId(column.id())));
    }

    generatedColumns = GeneratedColumn.expandColumns(definition);
    for (TableConstraint check : checks) {
      List<String> readIds = new ArrayList<>(check.columnIds());
      readIds.retainAll(Operands.listNames(check.body()));
      connectColumns(readIds);
    }
    for (Column column : definition.columns()) {
      if (column.isGenerated() && !column.checks().isEmpty()) {
        connectColumns(List.of(column.id()));
      }
    }
  }

  private void connectColumns(List<String> columnIds) {
    Set<String> connected = GeneratedColumn.addInputs(definition, columnIds);
    connected.removeAll(generatedColumns.keySet());
    definition.keyIds().forEach(connected::remove);
    connectedColumnIds.add(connected);
  }

  /**
   * Returns the genesis of a table's history. It contains no author, time or other column, so
   * devices that create the table concurrently start the same history.
   */
  public static ByteString deriveGenesis(GroupId groupId, Definition.Table table, int generation) {
    BinaryWriter identity = new BinaryWriter();
    identity.writeText(Names.normalize(table.name()));
    identity.writeNumber(generation);
    List<String> keyTypes = table.listKeyTypes();
    for (int index = 0; index < keyTypes.size(); index++) {
      identity.writeText(table.keyIds().get(index));
      identity.writeText(keyTypes.get(index));
    }
    return Hashes.computeHash("dundb/table/1", groupId.bytes(), identity.toByteString())
        .substring(0, ID_LENGTH);
  }

  /**
   * Returns a table of this device alone. Its id changes with its definition, except the foreign
   * keys, and has a length that no commit or snapshot can name. See journal/local-tables.md.
   */
  public static CatalogTable createLocalTable(Definition.Table definition) {
    String sql =
        new Definition.Table(
                definition.name(),
                definition.columns(),
                definition.keyIds(),
                List.of(),
                definition.constraints())
            .toSql();
    ByteString localId = Hashes.computeHash("dundb/local-table/1", ByteString.copyFromUtf8(sql));
    return new CatalogTable(localId, definition, 0).withOverride(definition);
  }

  public static boolean isLocalId(ByteString tableId) {
    return tableId.size() != ID_LENGTH;
  }

  public boolean isLocal() {
    return isLocalId(id);
  }

  /** Returns the genesis. */
  public ByteString getId() {
    return id;
  }

  /** Returns the name in SQLite: suffixed after a name collision, internal while hidden. */
  public String getName() {
    return name;
  }

  public Definition.Table getDefinition() {
    return definition;
  }

  public int getGeneration() {
    return generation;
  }

  public boolean isDropped() {
    return dropped;
  }

  /** Returns whether the table was dropped and has no concurrently written rows. */
  public boolean isHidden() {
    return name.startsWith(Names.INTERNAL_PREFIX);
  }

  public List<Column> getKeyColumns() {
    return keyColumns;
  }

  public List<Column> getValueColumns() {
    return valueColumns;
  }

  /** Returns the value columns, each with its stored id in place of its id. */
  public List<Column> getStoredColumns() {
    return storedColumns;
  }

  /**
   * Like {@link #getStoredColumns}, for the last definition of each column that this table has
   * lost.
   */
  public List<Column> getDroppedColumns() {
    List<Column> columns = droppedColumns;
    if (columns == null) {
      Set<String> storedIds = new HashSet<>(getAliases().storedIds().keySet());
      definition.columns().forEach(column -> storedIds.add(getStoredId(column)));
      columns = new ArrayList<>();
      for (ColumnHistory.FormerColumn former : columnHistory.formerColumns()) {
        if (storedIds.add(former.storedId())) {
          columns.add(former.column().withId(former.storedId()));
        }
      }
      droppedColumns = columns;
    }
    return columns;
  }

  public boolean hasAttachments() {
    return hasAttachments;
  }

  public boolean hasCounters() {
    return hasCounters;
  }

  public ColumnHistory getColumnHistory() {
    return columnHistory;
  }

  public ColumnAliases getAliases() {
    return columnHistory.aliases();
  }

  /** Returns the id of {@code column} in row states. */
  public String getStoredId(Column column) {
    return columnHistory.getStoredId(column.id());
  }

  public @Nullable Column findStoredColumn(String storedId) {
    for (Column column : definition.columns()) {
      if (getStoredId(column).equals(storedId)) {
        return column;
      }
    }
    return null;
  }

  /** Returns the stored id of each of {@code columns}: a new one if this table lacks its name. */
  public List<String> assignStoredIds(List<Column> columns) {
    return assignStoredIds(columns, column -> definition.findColumn(column.id()));
  }

  /**
   * Returns for each of {@code columns} the stored id of its {@code findSource}, or else one that
   * this table never had. Devices that run the same migrations assign the same ids.
   */
  public List<String> assignStoredIds(
      List<Column> columns, Function<Column, @Nullable Column> findSource) {
    Set<String> usedIds = new HashSet<>(getAliases().storedIds().keySet());
    definition.columns().forEach(column -> usedIds.add(getStoredId(column)));
    columnHistory.formerColumns().forEach(former -> usedIds.add(former.storedId()));
    List<String> storedIds = new ArrayList<>();
    for (Column column : columns) {
      Column source = findSource.apply(column);
      String storedId =
          source != null
              ? getStoredId(source)
              : ColumnHistory.createUnusedName(column.id(), usedIds::contains);
      usedIds.add(storedId);
      storedIds.add(storedId);
    }
    return storedIds;
  }

  /** Returns whether an app version that declares {@code other} can write this table's keys. */
  public boolean hasKeyOf(Definition.Table other) {
    return definition.listKeyTypes().equals(other.listKeyTypes())
        && (definition.keyIds().equals(other.keyIds())
            || (other.hasHiddenKey() && other.keyIds().contains(getStoredId(keyColumns.get(0)))));
  }

  public boolean canDropColumn(Column column) {
    return !definition.keyIds().contains(column.id())
        && (column.isGenerated() || definition.listOrdinaryColumns().size() > 1);
  }

  /** Returns the ids of the key and value columns, which together determine a row. */
  public List<String> listWritableIds() {
    List<String> ids = new ArrayList<>(definition.keyIds());
    valueColumns.forEach(column -> ids.add(column.id()));
    return ids;
  }

  public Collection<GeneratedColumn> getGeneratedColumns() {
    return generatedColumns.values();
  }

  /** Returns whether a merge can compute the column {@code columnId} for an index. */
  public boolean isIndexable(String columnId) {
    GeneratedColumn column = generatedColumns.get(columnId);
    return column == null || column.isIndexable();
  }

  /** Throws unless all columns in the {@code body} of an index are {@link #isIndexable}. */
  public void checkIndexable(String body) {
    for (GeneratedColumn column : generatedColumns.values()) {
      if (Generator.listNames(body).contains(column.getId())) {
        column.checkIndexable();
      }
    }
  }

  /** Returns the error message for an invalid value in the key column {@code column}. */
  public String describeKeyRule(Column column) {
    return String.format(
        "PRIMARY KEY column %s.%s needs a value of type %s; keys are not assigned automatically, except for an INTEGER PRIMARY KEY or by DEFAULT (uuid())",
        name,
        column.name(),
        column.hasExactKeyType() ? column.affinity() : "INTEGER, TEXT or BLOB");
  }

  public boolean acceptsKey(List<? extends @Nullable Object> key) {
    boolean accepted = key.size() == keyColumns.size();
    for (int index = 0; accepted && index < key.size(); index++) {
      accepted = keyColumns.get(index).acceptsKey(key.get(index));
    }
    return accepted;
  }

  /**
   * Returns whether SQLite stores the rows in arrival order, beside an index of their keys. A
   * single integer key orders the table itself.
   */
  public boolean hasLocalRowid() {
    return keyColumns.size() > 1 || keyColumns.get(0).affinity() != Affinity.INTEGER;
  }

  /**
   * Returns whether an INSERT can omit the key, which is then SQLite's rowid. {@link
   * InsertRewriter} keeps SQLite from assigning it in sequence.
   */
  public boolean hasAssignedKey() {
    Column key = keyColumns.get(0);
    return keyColumns.size() == 1
        && Names.normalize(key.type()).equals("integer")
        && key.defaultSql().isEmpty();
  }

  /** Returns whether the key is an INTEGER PRIMARY KEY, whose constant default has no effect. */
  public boolean assignsOmittedKey() {
    Column key = keyColumns.get(0);
    return hasAssignedKey()
        || (!hasLocalRowid()
            && Names.normalize(key.type()).equals("integer")
            && key.constantDefault());
  }

  /**
   * Adds to the changed {@code columnIds} all value columns that CHECK constraints connect them
   * with.
   */
  public void addConnectedColumns(List<String> columnIds) {
    for (int index = 0; !connectedColumnIds.isEmpty() && index < columnIds.size(); index++) {
      for (Set<String> checkedIds : connectedColumnIds) {
        if (checkedIds.contains(columnIds.get(index))) {
          List<String> connected = new ArrayList<>(checkedIds);
          connected.removeAll(columnIds);
          columnIds.addAll(connected);
        }
      }
    }
  }

  /**
   * Returns the column with the lower-case {@code columnName}, or an assigned key by a name of the
   * rowid.
   */
  public Column resolveColumn(String columnName) {
    Column column = definition.findColumn(columnName);
    if (column != null) {
      return column;
    }
    if (hasAssignedKey() && Names.ROWID_NAMES.contains(columnName)) {
      return keyColumns.get(0);
    }
    throw new InvalidSqlException("no such column: " + name + "." + columnName);
  }

  /** Returns whether a CHECK reads {@code column}. */
  public boolean isChecked(Column column) {
    return !column.checks().isEmpty()
        || checks.stream().anyMatch(check -> check.columnIds().contains(column.id()));
  }

  /** Returns the quoted name of the integer column that identifies a row on this device. */
  public String getRowNumberColumn() {
    return hasLocalRowid() ? "_rowid_" : Names.quote(keyColumns.get(0).id());
  }

  public CatalogTable withName(String newName) {
    return newName.equals(name)
        ? this
        : new CatalogTable(
            id, newName, definition, generation, dropped, columnHistory, declared, replacedColumns);
  }

  /** Returns this dropped table under its internal name, as the same instance in each catalog. */
  CatalogTable toHidden() {
    CatalogTable table = hiddenTable;
    if (table == null) {
      table = withName(Catalog.getHiddenName(id));
      hiddenTable = table;
    }
    return table;
  }

  /** Returns the name that this table gets if {@code usedName} belongs to another. */
  String addSuffix(String usedName) {
    // The separator is not an underscore, which would turn "sqlite" into a reserved prefix.
    return usedName + "$" + Catalog.formatId(id.substring(0, Integer.BYTES));
  }

  CatalogTable withColumnHistory(ColumnHistory history) {
    return new CatalogTable(
        id, name, definition, generation, dropped, history, declared, replacedColumns);
  }

  CatalogTable toDropped() {
    return new CatalogTable(
        id, name, definition, generation, true, columnHistory, declared, replacedColumns);
  }

  /** {@code newDefinition} must have the same columns. */
  CatalogTable withDefinition(Definition.Table newDefinition) {
    return new CatalogTable(
        id, name, newDefinition, generation, dropped, columnHistory, declared, replacedColumns);
  }

  /** {@code newIds} has the stored ids of the new and renamed columns of {@code newDefinition}. */
  CatalogTable withMigration(Definition.Table newDefinition, Map<String, String> newIds) {
    Set<Column> newColumns = new HashSet<>(newDefinition.columns());
    List<Column> changedColumns = new ArrayList<>(definition.columns());
    changedColumns.removeIf(
        column ->
            newColumns.contains(column)
                && newIds
                    .getOrDefault(column.id(), getStoredId(column))
                    .equals(getStoredId(column)));
    return new CatalogTable(
        id,
        name,
        newDefinition,
        generation,
        dropped,
        columnHistory.withChange(changedColumns, newIds),
        declared,
        replacedColumns);
  }

  /** Returns this replicated table as an app version that declares {@code override} sees it. */
  CatalogTable withOverride(Definition.Table override) {
    Map<String, Column> replaced = new HashMap<>();
    List<Column> columns = new ArrayList<>();
    for (Column column : definition.columns()) {
      Column replacement = override.findColumn(column.id());
      // A plain integer in place of a counter would lose increments.
      if (replacement != null
          && replacement.storesLike(column)
          && (replacement.isCounter() || !column.isCounter())) {
        replaced.put(column.id(), column);
        columns.add(replacement);
      } else {
        columns.add(column);
      }
    }
    List<ForeignKey> unknownKeys = new ArrayList<>(definition.foreignKeys());
    unknownKeys.removeIf(
        key -> key.columns().stream().allMatch(columnId -> override.findColumn(columnId) != null));
    Definition.Table merged =
        new Definition.Table(
                definition.name(), columns, definition.keyIds(), unknownKeys, List.of())
            .mergeWith(override);
    List<String> storedIds = assignStoredIds(merged.columns());
    Map<String, String> newIds = new HashMap<>();
    merged.columns().forEach(column -> newIds.put(column.id(), storedIds.get(newIds.size())));
    return new CatalogTable(
        id,
        name,
        merged,
        generation,
        dropped,
        columnHistory.withChange(List.of(), newIds),
        override,
        replaced);
  }

  /** Returns whether this device's app version declares the table. */
  boolean isDeclared() {
    return declared != null;
  }

  /** Returns false if this device's app version declares the table without {@code column}. */
  public boolean isKnownColumn(Column column) {
    return declared == null || declared.findColumn(column.id()) != null;
  }

  boolean declaresForeignKey(ForeignKey foreignKey) {
    return declared != null && declared.foreignKeys().contains(foreignKey);
  }

  /** Returns the constant that a row without a value for {@code column} shows; empty for NULL. */
  public String getAbsentValueSql(Column column) {
    return columnHistory
        .absentValues()
        .literals()
        .getOrDefault(getStoredId(column), getReplicatedColumn(column).getConstantDefaultSql());
  }

  /** Returns the group's definition of {@code column}. */
  public Column getReplicatedColumn(Column column) {
    return replacedColumns.getOrDefault(column.id(), column);
  }

  /**
   * Returns the shared CHECKs and aliases, and for each column all that its content in SQLite
   * depends on.
   */
  public List<String> describeColumns() {
    List<String> descriptions = new ArrayList<>();
    descriptions.add(toChecksSql() + "; " + new TreeMap<>(getAliases().storedIds()));
    for (Column column : definition.columns()) {
      descriptions.add(
          toColumnSql(column) + "; " + getAbsentValueSql(column) + "; " + getStoredId(column));
    }
    return descriptions;
  }

  /** Returns the SQLite definition of {@code column}. An app can omit one that it does not know. */
  public String toColumnSql(Column column) {
    GeneratedColumn generated = generatedColumns.get(column.id());
    return (generated == null ? column : generated.toStorageColumn())
        .toStorageSql(acceptsDefault(column));
  }

  /**
   * Returns whether SQLite's records have a field for {@code column}, as for an invalid STORED one.
   */
  public boolean hasRecordField(Column column) {
    GeneratedColumn generated = generatedColumns.get(column.id());
    return generated == null || requireNonNull(generated.toStorageColumn().generator()).stored();
  }

  /** Returns whether the default of {@code column} is exempt from its constraints. */
  public boolean acceptsDefault(Column column) {
    return declared != null && !declared.columns().contains(column);
  }

  public String toStorageSql() {
    return "CREATE TABLE "
        + Names.quote(name)
        + " ("
        + Names.joinSql(definition.columns(), ", ", this::toColumnSql)
        + definition.toPrimaryKeySql()
        + toChecksSql()
        + (hasLocalRowid() || hasAssignedKey() ? ")" : ") WITHOUT ROWID");
  }

  /** Returns a statement that compiles if and only if this table can be created. */
  public String toProbeSql() {
    return withName(Names.INTERNAL_PREFIX + "probe").toStorageSql();
  }

  /** Returns this table with NULL in place of each expression over its columns. */
  public CatalogTable withoutExpressions() {
    List<Column> columns = new ArrayList<>(definition.columns());
    columns.replaceAll(column -> column.withName(column.name(), expression -> "(NULL)"));
    return withDefinition(
        new Definition.Table(
            definition.name(), columns, definition.keyIds(), List.of(), List.of()));
  }

  private String toChecksSql() {
    return Names.joinSql(checks, "", check -> ", " + check.toStorageSql());
  }
}
