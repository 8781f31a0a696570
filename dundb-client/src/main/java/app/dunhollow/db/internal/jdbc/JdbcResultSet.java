package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.Cursor;
import app.dunhollow.db.Row;
import java.math.BigDecimal;
import java.sql.Date;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.sql.Time;
import java.sql.Timestamp;
import java.util.Calendar;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A forward-only, read-only JDBC result set. */
final class JdbcResultSet extends JdbcObject<ResultSet> {
  private final @Nullable Statement statement;
  private final BufferedCursor cursor;
  private final Map<Integer, Boolean> integerColumns = new HashMap<>();
  private final List<String> columns;
  private final int maxRowCount;

  /** Read in advance, because the metadata derives the column types from it. */
  private final @Nullable Row firstRow;

  private @Nullable Row row;
  private int rowNumber;
  private int fetchSize;
  private boolean lastValueWasNull;

  /** A {@code maxRowCount} of 0 means no limit. */
  JdbcResultSet(@Nullable Statement statement, Cursor cursor, int maxRowCount) {
    super(ResultSet.class);
    this.statement = statement;
    this.cursor = new BufferedCursor(cursor);
    this.maxRowCount = maxRowCount;
    columns = cursor.getColumns();
    try {
      firstRow = cursor.readRow();
    } catch (RuntimeException e) {
      cursor.close();
      throw e;
    }
  }

  public boolean next() {
    if (rowNumber == 0) {
      row = firstRow;
    } else if (row != null) {
      row = rowNumber == maxRowCount ? null : cursor.readRow();
    }
    rowNumber++;
    return row != null;
  }

  public int getRow() {
    return row == null ? 0 : rowNumber;
  }

  public boolean wasNull() {
    return lastValueWasNull;
  }

  public int findColumn(String label) throws SQLException {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).equalsIgnoreCase(label)) {
        return index + 1;
      }
    }
    throw new SQLException("Unknown column " + label + ", expected one of " + columns);
  }

  public ResultSetMetaData getMetaData() {
    return new JdbcResultSetMetaData(
            columns,
            row == null ? firstRow : row,
            index -> integerColumns.computeIfAbsent(index, cursor::hasOnlyIntegers))
        .getProxy();
  }

  public @Nullable Statement getStatement() {
    return statement;
  }

  public int getFetchSize() {
    return fetchSize;
  }

  public void setFetchSize(int fetchSize) {
    this.fetchSize = fetchSize;
  }

  public int getType() {
    return ResultSet.TYPE_FORWARD_ONLY;
  }

  public int getConcurrency() {
    return ResultSet.CONCUR_READ_ONLY;
  }

  public @Nullable SQLWarning getWarnings() {
    return null;
  }

  public void clearWarnings() {}

  public @Nullable Object getObject(int index) throws SQLException {
    if (row == null) {
      throw new SQLException("The result set is not on a row");
    }
    Object value = row.getValue(JdbcResultSetMetaData.toListIndex(index, columns));
    lastValueWasNull = value == null;
    return value;
  }

  public @Nullable Object getObject(String label) throws SQLException {
    return getObject(findColumn(label));
  }

  public <T> @Nullable T getObject(int index, Class<T> type) throws SQLException {
    return JdbcValues.convertValue(getObject(index), type, null);
  }

  public <T> @Nullable T getObject(String label, Class<T> type) throws SQLException {
    return getObject(findColumn(label), type);
  }

  public boolean getBoolean(int index) throws SQLException {
    return getPrimitive(index, Boolean.class, false);
  }

  public boolean getBoolean(String label) throws SQLException {
    return getBoolean(findColumn(label));
  }

  public byte getByte(int index) throws SQLException {
    return getPrimitive(index, Byte.class, (byte) 0);
  }

  public byte getByte(String label) throws SQLException {
    return getByte(findColumn(label));
  }

  public short getShort(int index) throws SQLException {
    return getPrimitive(index, Short.class, (short) 0);
  }

  public short getShort(String label) throws SQLException {
    return getShort(findColumn(label));
  }

  public int getInt(int index) throws SQLException {
    return getPrimitive(index, Integer.class, 0);
  }

  public int getInt(String label) throws SQLException {
    return getInt(findColumn(label));
  }

  public long getLong(int index) throws SQLException {
    return getPrimitive(index, Long.class, 0L);
  }

  public long getLong(String label) throws SQLException {
    return getLong(findColumn(label));
  }

  public float getFloat(int index) throws SQLException {
    return getPrimitive(index, Float.class, 0f);
  }

  public float getFloat(String label) throws SQLException {
    return getFloat(findColumn(label));
  }

  public double getDouble(int index) throws SQLException {
    return getPrimitive(index, Double.class, 0d);
  }

  public double getDouble(String label) throws SQLException {
    return getDouble(findColumn(label));
  }

  public @Nullable String getString(int index) throws SQLException {
    return getObject(index, String.class);
  }

  public @Nullable String getString(String label) throws SQLException {
    return getString(findColumn(label));
  }

  public byte @Nullable [] getBytes(int index) throws SQLException {
    return getObject(index, byte[].class);
  }

  public byte @Nullable [] getBytes(String label) throws SQLException {
    return getBytes(findColumn(label));
  }

  public @Nullable BigDecimal getBigDecimal(int index) throws SQLException {
    return getObject(index, BigDecimal.class);
  }

  public @Nullable BigDecimal getBigDecimal(String label) throws SQLException {
    return getBigDecimal(findColumn(label));
  }

  public @Nullable Date getDate(int index) throws SQLException {
    return getObject(index, Date.class);
  }

  public @Nullable Date getDate(String label) throws SQLException {
    return getDate(findColumn(label));
  }

  public @Nullable Time getTime(int index) throws SQLException {
    return getObject(index, Time.class);
  }

  public @Nullable Time getTime(String label) throws SQLException {
    return getTime(findColumn(label));
  }

  public @Nullable Timestamp getTimestamp(int index) throws SQLException {
    return getObject(index, Timestamp.class);
  }

  public @Nullable Timestamp getTimestamp(String label) throws SQLException {
    return getTimestamp(findColumn(label));
  }

  public @Nullable Date getDate(int index, @Nullable Calendar calendar) throws SQLException {
    return JdbcValues.convertValue(getObject(index), Date.class, calendar);
  }

  public @Nullable Date getDate(String label, @Nullable Calendar calendar) throws SQLException {
    return getDate(findColumn(label), calendar);
  }

  public @Nullable Time getTime(int index, @Nullable Calendar calendar) throws SQLException {
    return JdbcValues.convertValue(getObject(index), Time.class, calendar);
  }

  public @Nullable Time getTime(String label, @Nullable Calendar calendar) throws SQLException {
    return getTime(findColumn(label), calendar);
  }

  public @Nullable Timestamp getTimestamp(int index, @Nullable Calendar calendar)
      throws SQLException {
    return JdbcValues.convertValue(getObject(index), Timestamp.class, calendar);
  }

  public @Nullable Timestamp getTimestamp(String label, @Nullable Calendar calendar)
      throws SQLException {
    return getTimestamp(findColumn(label), calendar);
  }

  @Override
  void releaseResources() {
    cursor.close();
  }

  private <T> T getPrimitive(int index, Class<T> type, T valueForNull) throws SQLException {
    T value = getObject(index, type);
    return value == null ? valueForNull : value;
  }
}
