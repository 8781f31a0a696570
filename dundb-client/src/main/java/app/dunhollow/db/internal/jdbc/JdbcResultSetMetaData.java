package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.Row;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a result. In SQLite a value has a type, so types are those of one sample row. An
 * integer that a fraction may follow has the type OTHER.
 */
final class JdbcResultSetMetaData extends JdbcObject<ResultSetMetaData> {
  private enum ValueType {
    BIGINT(Types.BIGINT, Long.class),
    DOUBLE(Types.DOUBLE, Double.class),
    VARCHAR(Types.VARCHAR, String.class),
    VARBINARY(Types.VARBINARY, byte[].class),
    OTHER(Types.OTHER, Object.class);

    final int sqlType;
    final Class<?> javaType;

    ValueType(int sqlType, Class<?> javaType) {
      this.sqlType = sqlType;
      this.javaType = javaType;
    }
  }

  private final List<String> columns;
  private final @Nullable Row sampleRow;
  private final IntPredicate hasOnlyIntegers;

  JdbcResultSetMetaData(
      List<String> columns, @Nullable Row sampleRow, IntPredicate hasOnlyIntegers) {
    super(ResultSetMetaData.class);
    this.columns = columns;
    this.sampleRow = sampleRow;
    this.hasOnlyIntegers = hasOnlyIntegers;
  }

  /** Converts a JDBC column {@code index}, which counts from 1. */
  static int toListIndex(int index, List<String> columns) throws SQLException {
    if (index < 1 || index > columns.size()) {
      throw new SQLException("Column index is " + index + ", expected 1.." + columns.size());
    }
    return index - 1;
  }

  public int getColumnCount() {
    return columns.size();
  }

  public String getColumnName(int index) throws SQLException {
    return columns.get(toListIndex(index, columns));
  }

  public String getColumnLabel(int index) throws SQLException {
    return getColumnName(index);
  }

  public int getColumnType(int index) throws SQLException {
    return getValueType(index).sqlType;
  }

  public String getColumnTypeName(int index) throws SQLException {
    return getValueType(index).name();
  }

  public String getColumnClassName(int index) throws SQLException {
    return getValueType(index).javaType.getName();
  }

  public int isNullable(int index) {
    return ResultSetMetaData.columnNullableUnknown;
  }

  public boolean isAutoIncrement(int index) {
    return false;
  }

  public boolean isCaseSensitive(int index) {
    return true;
  }

  public boolean isSearchable(int index) {
    return true;
  }

  public boolean isCurrency(int index) {
    return false;
  }

  public boolean isSigned(int index) throws SQLException {
    return sampleRow != null && sampleRow.getValue(toListIndex(index, columns)) instanceof Number;
  }

  public boolean isReadOnly(int index) {
    return true;
  }

  public boolean isWritable(int index) {
    return false;
  }

  public boolean isDefinitelyWritable(int index) {
    return false;
  }

  /** SQLite limits the length of no column. */
  public int getColumnDisplaySize(int index) {
    return Integer.MAX_VALUE;
  }

  public int getPrecision(int index) {
    return 0;
  }

  public int getScale(int index) {
    return 0;
  }

  public String getTableName(int index) {
    return "";
  }

  public String getSchemaName(int index) {
    return "";
  }

  public String getCatalogName(int index) {
    return "";
  }

  private ValueType getValueType(int index) throws SQLException {
    int listIndex = toListIndex(index, columns);
    for (ValueType type : ValueType.values()) {
      if (sampleRow != null && type.javaType.isInstance(sampleRow.getValue(listIndex))) {
        return type == ValueType.BIGINT && !hasOnlyIntegers.test(listIndex)
            ? ValueType.OTHER
            : type;
      }
    }
    return ValueType.OTHER;
  }
}
