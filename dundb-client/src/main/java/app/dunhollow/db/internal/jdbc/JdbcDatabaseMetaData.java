package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.tables.schema.Affinity;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.ForeignKey;
import app.dunhollow.db.tables.sql.Names;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.Types;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Describes a group as a SQLite database, so that libraries choose that dialect. */
final class JdbcDatabaseMetaData extends JdbcObject<DatabaseMetaData> {
  private static final Pattern TYPE_SIZE =
      Pattern.compile("\\s*\\(\\s*(\\d{1,9})\\s*(?:,\\s*(\\d{1,9})\\s*)?\\)");

  private final JdbcConnection connection;
  private final GroupEngine engine;

  JdbcDatabaseMetaData(JdbcConnection connection, GroupEngine engine) {
    super(DatabaseMetaData.class);
    this.connection = connection;
    this.engine = engine;
  }

  public Connection getConnection() {
    return connection.getProxy();
  }

  public String getURL() {
    return "jdbc:dundb:sqlite:" + engine.getGroupId();
  }

  public String getDatabaseProductVersion() {
    return String.valueOf(queryValue("SELECT sqlite_version()"));
  }

  public int getDatabaseMajorVersion() {
    return Integer.parseInt(getDatabaseProductVersion().split("\\.", -1)[0]);
  }

  public int getDatabaseMinorVersion() {
    return Integer.parseInt(getDatabaseProductVersion().split("\\.", -1)[1]);
  }

  public boolean supportsResultSetType(int type) {
    return type == ResultSet.TYPE_FORWARD_ONLY;
  }

  public boolean supportsResultSetConcurrency(int type, int concurrency) {
    return supportsResultSetType(type) && concurrency == ResultSet.CONCUR_READ_ONLY;
  }

  public boolean supportsResultSetHoldability(int holdability) {
    return holdability == connection.getHoldability();
  }

  public boolean supportsTransactionIsolationLevel(int level) {
    return level == Connection.TRANSACTION_SERIALIZABLE;
  }

  public ResultSet getTableTypes() {
    MetadataRows rows = new MetadataRows("TABLE_TYPE");
    rows.addRow("TABLE");
    rows.addRow("VIEW");
    return rows.toResultSet();
  }

  public ResultSet getTypeInfo() {
    MetadataRows rows =
        new MetadataRows(
            "TYPE_NAME DATA_TYPE PRECISION LITERAL_PREFIX LITERAL_SUFFIX CREATE_PARAMS NULLABLE"
                + " CASE_SENSITIVE SEARCHABLE UNSIGNED_ATTRIBUTE FIXED_PREC_SCALE AUTO_INCREMENT"
                + " LOCAL_TYPE_NAME MINIMUM_SCALE MAXIMUM_SCALE SQL_DATA_TYPE SQL_DATETIME_SUB"
                + " NUM_PREC_RADIX");
    for (Affinity type :
        List.of(Affinity.INTEGER, Affinity.BLOB, Affinity.NUMERIC, Affinity.REAL, Affinity.TEXT)) {
      rows.addRow(
          type.name(),
          toSqlType(type),
          0,
          null,
          null,
          null,
          DatabaseMetaData.typeNullable,
          type == Affinity.TEXT ? 1 : 0,
          DatabaseMetaData.typeSearchable,
          0,
          0,
          type == Affinity.INTEGER ? 1 : 0,
          null,
          0,
          0,
          null,
          null,
          10);
    }
    return rows.toResultSet();
  }

  public ResultSet getTables(
      String catalog,
      String schemaPattern,
      @Nullable String tablePattern,
      String @Nullable [] types) {
    Map<String, Set<String>> namesByType = new TreeMap<>();
    for (CatalogTable table : getCatalog().getVisibleTables()) {
      namesByType.computeIfAbsent("TABLE", type -> new TreeSet<>()).add(table.getName());
    }
    for (Definition definition : getCatalog().getIndexesAndViews()) {
      if (definition.kind() == Definition.Kind.VIEW) {
        namesByType.computeIfAbsent("VIEW", type -> new TreeSet<>()).add(definition.name());
      }
    }
    if (types != null) {
      namesByType.keySet().retainAll(Arrays.asList(types));
    }
    MetadataRows rows =
        new MetadataRows(
            "TABLE_CAT TABLE_SCHEM TABLE_NAME TABLE_TYPE REMARKS TYPE_CAT TYPE_SCHEM TYPE_NAME"
                + " SELF_REFERENCING_COL_NAME REF_GENERATION");
    namesByType.forEach(
        (type, names) ->
            names.stream()
                .filter(name -> matchesPattern(name, tablePattern))
                .forEach(name -> rows.addRow(null, null, name, type)));
    return rows.toResultSet();
  }

  public ResultSet getColumns(
      String catalog,
      String schemaPattern,
      @Nullable String tablePattern,
      @Nullable String columnPattern) {
    MetadataRows rows =
        new MetadataRows(
            "TABLE_CAT TABLE_SCHEM TABLE_NAME COLUMN_NAME DATA_TYPE TYPE_NAME COLUMN_SIZE"
                + " BUFFER_LENGTH DECIMAL_DIGITS NUM_PREC_RADIX NULLABLE REMARKS COLUMN_DEF"
                + " SQL_DATA_TYPE SQL_DATETIME_SUB CHAR_OCTET_LENGTH ORDINAL_POSITION IS_NULLABLE"
                + " SCOPE_CATALOG SCOPE_SCHEMA SCOPE_TABLE SOURCE_DATA_TYPE IS_AUTOINCREMENT"
                + " IS_GENERATEDCOLUMN");
    for (DeclaredSchema.TableColumn column : DeclaredSchema.listColumns(connection)) {
      if (matchesPattern(column.table(), tablePattern)
          && matchesPattern(column.name(), columnPattern)) {
        addColumn(rows, column);
      }
    }
    return rows.toResultSet();
  }

  public ResultSet getPrimaryKeys(String catalog, String schema, String tableName) {
    MetadataRows rows =
        new MetadataRows("TABLE_CAT TABLE_SCHEM TABLE_NAME COLUMN_NAME KEY_SEQ PK_NAME");
    DeclaredSchema.listColumns(connection).stream()
        .filter(column -> column.keyPosition() > 0 && matchesName(column.table(), tableName))
        .sorted(Comparator.comparing(DeclaredSchema.TableColumn::name))
        .forEach(
            column -> rows.addRow(null, null, column.table(), column.name(), column.keyPosition()));
    return rows.toResultSet();
  }

  public ResultSet getBestRowIdentifier(
      String catalog, String schema, String tableName, int scope, boolean nullable) {
    MetadataRows rows =
        new MetadataRows(
            "SCOPE COLUMN_NAME DATA_TYPE TYPE_NAME COLUMN_SIZE BUFFER_LENGTH DECIMAL_DIGITS PSEUDO_COLUMN");
    for (DeclaredSchema.TableColumn column : DeclaredSchema.listColumns(connection)) {
      if (column.keyPosition() > 0 && matchesName(column.table(), tableName)) {
        rows.addRow(
            DatabaseMetaData.bestRowSession,
            column.name(),
            toSqlType(column.affinity()),
            column.type(),
            null,
            null,
            null,
            DatabaseMetaData.bestRowNotPseudo);
      }
    }
    return rows.toResultSet();
  }

  public ResultSet getIndexInfo(
      String catalog, String schema, String tableName, boolean onlyUnique, boolean approximate) {
    MetadataRows rows =
        new MetadataRows(
            "TABLE_CAT TABLE_SCHEM TABLE_NAME NON_UNIQUE INDEX_QUALIFIER INDEX_NAME TYPE"
                + " ORDINAL_POSITION COLUMN_NAME ASC_OR_DESC CARDINALITY PAGES FILTER_CONDITION");
    Catalog definitions = getCatalog();
    CatalogTable table = definitions.findTable(tableName);
    if (table != null) {
      DeclaredSchema.listIndexes(definitions, table).stream()
          .filter(index -> index.unique() || !onlyUnique)
          .sorted(
              Comparator.comparing(DeclaredSchema.Index::unique)
                  .reversed()
                  .thenComparing(DeclaredSchema.Index::name))
          .forEach(index -> addIndex(rows, table, index));
    }
    return rows.toResultSet();
  }

  public ResultSet getImportedKeys(String catalog, String schema, String table) {
    return getCrossReference(catalog, schema, null, catalog, schema, table);
  }

  public ResultSet getExportedKeys(String catalog, String schema, String table) {
    return getCrossReference(catalog, schema, table, catalog, schema, null);
  }

  public ResultSet getCrossReference(
      String parentCatalog,
      String parentSchema,
      @Nullable String parentTable,
      String catalog,
      String schema,
      @Nullable String table) {
    MetadataRows rows =
        new MetadataRows(
            "PKTABLE_CAT PKTABLE_SCHEM PKTABLE_NAME PKCOLUMN_NAME FKTABLE_CAT FKTABLE_SCHEM"
                + " FKTABLE_NAME FKCOLUMN_NAME KEY_SEQ UPDATE_RULE DELETE_RULE FK_NAME PK_NAME"
                + " DEFERRABILITY");
    DeclaredSchema.listReferences(getCatalog()).stream()
        .filter(
            reference ->
                matchesName(reference.parentTable(), parentTable)
                    && matchesName(reference.table(), table))
        .sorted(
            Comparator.comparing(DeclaredSchema.Reference::parentTable)
                .thenComparing(DeclaredSchema.Reference::table))
        .forEach(reference -> addReference(rows, reference));
    return rows.toResultSet();
  }

  @Override
  @Nullable Object findConstantResult(Method method) {
    return Capabilities.findResult(method);
  }

  private Catalog getCatalog() {
    return connection.getSchemaCatalog();
  }

  private boolean matchesPattern(String name, @Nullable String pattern) {
    return pattern == null
        || Objects.equals(queryValue("SELECT ? LIKE ? ESCAPE '\\'", name, pattern), 1L);
  }

  private @Nullable Object queryValue(String sql, Object... parameters) {
    return engine.getReader().runQuery(SqlStatement.of(sql, parameters)).rows().get(0).getValue(0);
  }

  private static boolean matchesName(String name, @Nullable String expectedName) {
    return expectedName == null || Names.normalize(name).equals(Names.normalize(expectedName));
  }

  private void addColumn(MetadataRows rows, DeclaredSchema.TableColumn column) {
    Matcher size = TYPE_SIZE.matcher(column.type());
    boolean hasSize = size.find();
    boolean isNullable = !column.notNull() && column.keyPosition() == 0;
    rows.addRow(
        null,
        null,
        column.table(),
        column.name(),
        column.type().isEmpty() ? Types.OTHER : toSqlType(column.affinity()),
        hasSize ? column.type().substring(0, size.start()) : column.type(),
        hasSize ? Long.valueOf(size.group(1)) : null,
        null,
        hasSize && size.group(2) != null ? Long.valueOf(size.group(2)) : null,
        10,
        isNullable ? DatabaseMetaData.columnNullable : DatabaseMetaData.columnNoNulls,
        null,
        connection.getMigrationTool().formatDefault(column.defaultSql()),
        null,
        null,
        null,
        column.index() + 1,
        isNullable ? "YES" : "NO",
        null,
        null,
        null,
        null,
        column.assigned() ? "YES" : "NO",
        column.generator() != null ? "YES" : "NO");
  }

  private void addIndex(MetadataRows rows, CatalogTable table, DeclaredSchema.Index index) {
    int position = 0;
    for (int columnIndex : index.columnIndexes()) {
      rows.addRow(
          null,
          null,
          table.getName(),
          index.unique() ? 0 : 1,
          null,
          index.name(),
          (int) DatabaseMetaData.tableIndexOther,
          ++position,
          columnIndex < 0 ? null : table.getDefinition().columns().get(columnIndex).name(),
          null,
          0,
          0,
          connection.getMigrationTool().formatIndexCondition(index.condition()));
    }
  }

  private static void addReference(MetadataRows rows, DeclaredSchema.Reference reference) {
    rows.addRow(
        null,
        null,
        reference.parentTable(),
        reference.parentColumn(),
        null,
        null,
        reference.table(),
        reference.column(),
        reference.columnIndex() + 1,
        toRule(reference.key().onUpdate()),
        toRule(reference.key().onDelete()),
        "fk_" + reference.table() + "_" + reference.keyIndex(),
        null,
        reference.key().deferred()
            ? DatabaseMetaData.importedKeyInitiallyDeferred
            : DatabaseMetaData.importedKeyNotDeferrable);
  }

  private static int toRule(ForeignKey.Action action) {
    return switch (action) {
      case NO_ACTION -> DatabaseMetaData.importedKeyNoAction;
      case RESTRICT -> DatabaseMetaData.importedKeyRestrict;
      case SET_NULL -> DatabaseMetaData.importedKeySetNull;
      case SET_DEFAULT -> DatabaseMetaData.importedKeySetDefault;
      case CASCADE -> DatabaseMetaData.importedKeyCascade;
    };
  }

  private static int toSqlType(Affinity affinity) {
    return switch (affinity) {
      case INTEGER -> Types.BIGINT;
      case REAL -> Types.DOUBLE;
      case NUMERIC -> Types.NUMERIC;
      case TEXT -> Types.VARCHAR;
      case BLOB -> Types.VARBINARY;
    };
  }
}
