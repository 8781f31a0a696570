package app.dunhollow.db.internal.jdbc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.TestDevices;
import app.dunhollow.db.internal.engine.EngineLease;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.sql.SQLTransactionRollbackException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class JdbcConnectionTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  /** A call that bypasses the proxy is one that passed its check just before the close. */
  @Test
  void enablingAutoCommitReportsARollbackByAConcurrentClose() throws Exception {
    Field leases = GroupDataSource.class.getDeclaredField("acquireLease");
    leases.setAccessible(true);
    JdbcConnection connection =
        new JdbcConnection(
            (EngineLease) ((Supplier<?>) leases.get(devices.foundGroup().getDataSource())).get());
    connection.setAutoCommit(false);
    connection.createStatement().execute("INSERT INTO chores (title) VALUES ('Cook')");
    connection.close();

    assertThatThrownBy(() -> connection.setAutoCommit(true))
        .isInstanceOf(SQLTransactionRollbackException.class);
  }
}
