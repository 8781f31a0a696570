package app.dunhollow.db.internal.jdbc;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.RowIdLifetime;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The results of the methods of {@link DatabaseMetaData} that do not depend on the group. */
final class Capabilities {
  private static final Set<String> TRUE_METHODS =
      Set.of(
          """
      allTablesAreSelectable isCatalogAtStart nullPlusNonNullIsNull nullsAreSortedLow
      storesMixedCaseIdentifiers storesMixedCaseQuotedIdentifiers usesLocalFiles
      generatedKeyAlwaysReturned supportsAlterTableWithAddColumn
      supportsAlterTableWithDropColumn supportsANSI92EntryLevelSQL
      supportsBatchUpdates supportsColumnAliasing supportsCoreSQLGrammar
      supportsCorrelatedSubqueries supportsDataDefinitionAndDataManipulationTransactions
      supportsExpressionsInOrderBy supportsFullOuterJoins supportsGetGeneratedKeys
      supportsGroupBy supportsGroupByBeyondSelect supportsGroupByUnrelated
      supportsLikeEscapeClause supportsLimitedOuterJoins supportsMinimumSQLGrammar
      supportsMultipleTransactions supportsNonNullableColumns supportsOpenCursorsAcrossCommit
      supportsOpenCursorsAcrossRollback supportsOpenStatementsAcrossCommit
      supportsOpenStatementsAcrossRollback supportsOrderByUnrelated supportsOuterJoins
      supportsSavepoints supportsSubqueriesInComparisons supportsSubqueriesInExists
      supportsSubqueriesInIns supportsTableCorrelationNames supportsTransactions supportsUnion
      supportsUnionAll
      """
              .trim()
              .split("\\s+", -1));

  private Capabilities() {}

  /** Returns null if {@code method} has no constant result. */
  static @Nullable Object findResult(Method method) {
    String name = method.getName();
    if (method.getReturnType() == boolean.class) {
      return TRUE_METHODS.contains(name);
    }
    return switch (name) {
      case "getDriverName" -> "DunDB";
      case "getDriverVersion" -> "0.1";
      case "getDriverMajorVersion" -> 0;
      case "getDriverMinorVersion", "getJDBCMinorVersion" -> 1;
      case "getJDBCMajorVersion" -> 4;
      case "getDatabaseProductName" -> "SQLite";
      case "getIdentifierQuoteString" -> "\"";
      case "getSearchStringEscape" -> "\\";
      case "getCatalogSeparator" -> ".";
      case "getCatalogTerm" -> "catalog";
      case "getSchemaTerm" -> "schema";
      case "getProcedureTerm" -> "procedure";
      case "getSQLKeywords" ->
          "ABORT,ANALYZE,ATTACH,AUTOINCREMENT,CONFLICT,DATABASE,DETACH,EXCLUSIVE,EXPLAIN,FAIL,"
              + "GLOB,IGNORE,INDEX,INDEXED,INSTEAD,ISNULL,LIMIT,NOTHING,NOTNULL,OFFSET,PLAN,"
              + "PRAGMA,QUERY,RAISE,REGEXP,REINDEX,RENAME,REPLACE,RETURNING,TEMP,VACUUM,VIRTUAL";
      case "getUserName",
          "getExtraNameCharacters",
          "getNumericFunctions",
          "getStringFunctions",
          "getSystemFunctions",
          "getTimeDateFunctions" ->
          "";
      case "getDefaultTransactionIsolation" -> Connection.TRANSACTION_SERIALIZABLE;
      case "getResultSetHoldability" -> ResultSet.HOLD_CURSORS_OVER_COMMIT;
      case "getSQLStateType" -> DatabaseMetaData.sqlStateSQL;
      case "getRowIdLifetime" -> RowIdLifetime.ROWID_UNSUPPORTED;
      // For a limit, JDBC defines 0 as unknown.
      case "getMaxLogicalLobSize" -> 0L;
      default -> name.startsWith("getMax") ? (Object) 0 : findEmptyResult(name);
    };
  }

  /** Covers the kinds of object that no group has. */
  private static @Nullable ResultSet findEmptyResult(String methodName) {
    String columns =
        switch (methodName) {
          case "getCatalogs" -> "TABLE_CAT";
          case "getSchemas" -> "TABLE_SCHEM TABLE_CATALOG";
          case "getProcedures" ->
              "PROCEDURE_CAT PROCEDURE_SCHEM PROCEDURE_NAME RESERVED1 RESERVED2 RESERVED3 REMARKS PROCEDURE_TYPE SPECIFIC_NAME";
          case "getProcedureColumns" ->
              "PROCEDURE_CAT PROCEDURE_SCHEM PROCEDURE_NAME COLUMN_NAME COLUMN_TYPE DATA_TYPE TYPE_NAME PRECISION LENGTH SCALE RADIX NULLABLE REMARKS COLUMN_DEF SQL_DATA_TYPE SQL_DATETIME_SUB CHAR_OCTET_LENGTH ORDINAL_POSITION IS_NULLABLE SPECIFIC_NAME";
          case "getFunctions" ->
              "FUNCTION_CAT FUNCTION_SCHEM FUNCTION_NAME REMARKS FUNCTION_TYPE SPECIFIC_NAME";
          case "getFunctionColumns" ->
              "FUNCTION_CAT FUNCTION_SCHEM FUNCTION_NAME COLUMN_NAME COLUMN_TYPE DATA_TYPE TYPE_NAME PRECISION LENGTH SCALE RADIX NULLABLE REMARKS CHAR_OCTET_LENGTH ORDINAL_POSITION IS_NULLABLE SPECIFIC_NAME";
          case "getPseudoColumns" ->
              "TABLE_CAT TABLE_SCHEM TABLE_NAME COLUMN_NAME DATA_TYPE COLUMN_SIZE DECIMAL_DIGITS NUM_PREC_RADIX COLUMN_USAGE REMARKS CHAR_OCTET_LENGTH IS_NULLABLE";
          case "getAttributes" ->
              "TYPE_CAT TYPE_SCHEM TYPE_NAME ATTR_NAME DATA_TYPE ATTR_TYPE_NAME ATTR_SIZE DECIMAL_DIGITS NUM_PREC_RADIX NULLABLE REMARKS ATTR_DEF SQL_DATA_TYPE SQL_DATETIME_SUB CHAR_OCTET_LENGTH ORDINAL_POSITION IS_NULLABLE SCOPE_CATALOG SCOPE_SCHEMA SCOPE_TABLE SOURCE_DATA_TYPE";
          case "getUDTs" -> "TYPE_CAT TYPE_SCHEM TYPE_NAME CLASS_NAME DATA_TYPE REMARKS BASE_TYPE";
          case "getSuperTables" -> "TABLE_CAT TABLE_SCHEM TABLE_NAME SUPERTABLE_NAME";
          case "getSuperTypes" ->
              "TYPE_CAT TYPE_SCHEM TYPE_NAME SUPERTYPE_CAT SUPERTYPE_SCHEM SUPERTYPE_NAME";
          case "getTablePrivileges" ->
              "TABLE_CAT TABLE_SCHEM TABLE_NAME GRANTOR GRANTEE PRIVILEGE IS_GRANTABLE";
          case "getColumnPrivileges" ->
              "TABLE_CAT TABLE_SCHEM TABLE_NAME COLUMN_NAME GRANTOR GRANTEE PRIVILEGE IS_GRANTABLE";
          case "getVersionColumns" ->
              "SCOPE COLUMN_NAME DATA_TYPE TYPE_NAME COLUMN_SIZE BUFFER_LENGTH DECIMAL_DIGITS PSEUDO_COLUMN";
          case "getClientInfoProperties" -> "NAME MAX_LEN DEFAULT_VALUE DESCRIPTION";
          default -> null;
        };
    return columns == null ? null : new MetadataRows(columns).toResultSet();
  }
}
