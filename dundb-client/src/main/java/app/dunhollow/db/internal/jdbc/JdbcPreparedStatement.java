package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Parameters;
import app.dunhollow.db.tables.sql.TimeValues;
import app.dunhollow.db.tables.sql.TokenStream;
import java.math.BigDecimal;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A JDBC prepared statement. The tables module caches the compiled form by SQL text. */
final class JdbcPreparedStatement extends JdbcStatement<PreparedStatement> {
  private static final int MAX_PARAMETER_COUNT = 250_000;
  private static final Object UNSET = new Object();

  private final String sql;
  private final boolean returnsOnlyKeys;
  private final List<@Nullable Object> parameters = new ArrayList<>();

  JdbcPreparedStatement(JdbcConnection connection, String sql, List<String> keyColumns) {
    super(PreparedStatement.class, connection, keyColumns.size());
    if (keyColumns.isEmpty()) {
      returnsOnlyKeys = false;
      this.sql = sql;
    } else {
      TokenStream tokens = new TokenStream(sql);
      returnsOnlyKeys = !tokens.containsKeyword("RETURNING");
      this.sql =
          tokens.readRemainingText()
              + (returnsOnlyKeys ? " RETURNING " : ", ")
              + Names.quoteAll(keyColumns);
    }
  }

  @Override
  boolean returnsRows(SqlStatement statement) {
    return !returnsOnlyKeys && super.returnsRows(statement);
  }

  public boolean execute() throws SQLException {
    return runStatement(bindParameters());
  }

  public ResultSet executeQuery() throws SQLException {
    return runQuery(bindParameters());
  }

  public int executeUpdate() throws SQLException {
    return runUpdate(bindParameters());
  }

  public void addBatch() throws SQLException {
    addToBatch(bindParameters());
  }

  public void clearParameters() {
    parameters.clear();
  }

  public void setObject(int index, @Nullable Object value) throws SQLException {
    if (index < 1 || index > MAX_PARAMETER_COUNT) {
      throw new SQLException(
          "Parameter index is " + index + ", expected 1.." + MAX_PARAMETER_COUNT);
    }
    while (parameters.size() < index) {
      parameters.add(UNSET);
    }
    // The caller may modify an array or a date before a batch runs.
    if (value instanceof byte[] bytes) {
      parameters.set(index - 1, bytes.clone());
    } else {
      parameters.set(
          index - 1, value instanceof java.util.Date ? Parameters.toValue(value) : value);
    }
  }

  public void setObject(int index, @Nullable Object value, int sqlType) throws SQLException {
    setObject(index, JdbcValues.applySqlType(value, sqlType));
  }

  public void setNull(int index, int sqlType) throws SQLException {
    setObject(index, null);
  }

  public void setNull(int index, int sqlType, String typeName) throws SQLException {
    setObject(index, null);
  }

  public void setBoolean(int index, boolean value) throws SQLException {
    setObject(index, value);
  }

  public void setByte(int index, byte value) throws SQLException {
    setObject(index, value);
  }

  public void setShort(int index, short value) throws SQLException {
    setObject(index, value);
  }

  public void setInt(int index, int value) throws SQLException {
    setObject(index, value);
  }

  public void setLong(int index, long value) throws SQLException {
    setObject(index, value);
  }

  public void setFloat(int index, float value) throws SQLException {
    setObject(index, value);
  }

  public void setDouble(int index, double value) throws SQLException {
    setObject(index, value);
  }

  public void setString(int index, @Nullable String value) throws SQLException {
    setObject(index, value);
  }

  public void setBytes(int index, byte @Nullable [] value) throws SQLException {
    setObject(index, value);
  }

  public void setBigDecimal(int index, @Nullable BigDecimal value) throws SQLException {
    setObject(index, value);
  }

  public void setDate(int index, @Nullable Date value) throws SQLException {
    setObject(index, value);
  }

  public void setTime(int index, @Nullable Time value) throws SQLException {
    setObject(index, value);
  }

  public void setTimestamp(int index, @Nullable Timestamp value) throws SQLException {
    setObject(index, value);
  }

  public void setDate(int index, @Nullable Date value, @Nullable Calendar calendar)
      throws SQLException {
    setObject(
        index, value == null ? null : TimeValues.encodeDate(value, JdbcValues.getZone(calendar)));
  }

  public void setTime(int index, @Nullable Time value, @Nullable Calendar calendar)
      throws SQLException {
    setObject(
        index, value == null ? null : TimeValues.encodeTime(value, JdbcValues.getZone(calendar)));
  }

  /** A timestamp is stored as an instant, so {@code calendar} has no effect. */
  public void setTimestamp(int index, @Nullable Timestamp value, @Nullable Calendar calendar)
      throws SQLException {
    setObject(index, value);
  }

  private SqlStatement bindParameters() throws SQLException {
    int unsetIndex = parameters.indexOf(UNSET);
    if (unsetIndex >= 0) {
      throw new SQLException("Parameter " + (unsetIndex + 1) + " has no value");
    }
    return new SqlStatement(sql, parameters);
  }
}
