package app.dunhollow.db.rig.sqlbench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.Device;
import app.dunhollow.db.DeviceBuilder;
import app.dunhollow.db.Group;
import app.dunhollow.db.Row;
import app.dunhollow.db.SqlStatement;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A group behind the Java API. */
class JavaTarget implements SqlTarget {
  private final Device device;
  private final Group group;

  /** Opens the device in {@code directory}, and founds its group unless it exists. */
  JavaTarget(Path directory) {
    this(Device.builder(directory));
  }

  /** A founder that listens also builds snapshots in the background. */
  JavaTarget(DeviceBuilder builder) {
    device = builder.open();
    List<Group> groups = device.getGroups();
    group = groups.isEmpty() ? device.createGroup("Benchmark", SqlWorkload.SCHEMA) : groups.get(0);
  }

  final Device getDevice() {
    return device;
  }

  final Group getGroup() {
    return group;
  }

  @Override
  public void writeRows(String sql, List<Object[]> parameterRows) {
    List<SqlStatement> statements = new ArrayList<>(parameterRows.size());
    for (Object[] row : parameterRows) {
      statements.add(SqlStatement.of(sql, row));
    }
    group.executeBatch(null, statements);
  }

  @Override
  public List<Object> queryValues(String sql, Object... parameters) {
    List<Object> values = new ArrayList<>();
    for (Row row : group.query(sql, parameters).rows()) {
      row.getValues().forEach(value -> values.add(requireNonNull(value)));
    }
    return values;
  }

  @Override
  public void close() {
    device.close();
  }
}
