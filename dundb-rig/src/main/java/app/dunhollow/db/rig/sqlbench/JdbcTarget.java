package app.dunhollow.db.rig.sqlbench;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** A group behind its JDBC data source, with a new connection for each call. */
final class JdbcTarget extends JavaTarget {
  JdbcTarget(Path directory) {
    super(directory);
  }

  static void executeBatch(PreparedStatement statement, List<Object[]> parameterRows)
      throws SQLException {
    for (Object[] parameters : parameterRows) {
      bindParameters(statement, parameters);
      statement.addBatch();
    }
    statement.executeBatch();
  }

  static List<Object> readValues(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    bindParameters(statement, parameters);
    List<Object> values = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery()) {
      int columnCount = rows.getMetaData().getColumnCount();
      while (rows.next()) {
        for (int index = 1; index <= columnCount; index++) {
          Object value = rows.getObject(index);
          values.add(value instanceof Integer number ? Long.valueOf(number) : value);
        }
      }
    }
    return values;
  }

  @Override
  public void writeRows(String sql, List<Object[]> parameterRows) {
    try (Connection connection = getGroup().getDataSource().getConnection()) {
      executeBatch(connection.prepareStatement(sql), parameterRows);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public List<Object> queryValues(String sql, Object... parameters) {
    try (Connection connection = getGroup().getDataSource().getConnection()) {
      return readValues(connection.prepareStatement(sql), parameters);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void bindParameters(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }
}
