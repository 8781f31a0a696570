package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks the test vectors of docs/format-tables.md and docs/format-snapshot.md. A change of these
 * bytes needs a new version.
 */
class FormatTest {
  private static final GroupId GROUP_ID = new GroupId(ByteString.fromHex("11".repeat(32)));
  private static final MachineId AUTHOR = new MachineId(ByteString.fromHex("22".repeat(32)));

  @TempDir private Path directory;

  @Test
  void payloadAndMetadataMatchTheDocument() throws IOException {
    try (GroupDatabase database = openDatabase()) {
      runStatement(
          database, "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER, s TEXT)", "schema payload");
      runStatement(database, "INSERT INTO t VALUES ('a', 5, 'x')", "insert payload");
      runStatement(database, "UPDATE t SET n = -1", "update payload");
    }
    try (SqlConnection connection = openConnection()) {
      assertMatchesVector(
          (ByteString) connection.queryValue("SELECT state FROM _dundb_visible"), "row metadata");
    }
  }

  @Test
  void documentedSnapshotInstallsTheRow() throws IOException {
    try (GroupDatabase database = openDatabase()) {
      SnapshotInstaller installer =
          database.beginSnapshot(readVector("format-snapshot.md", "header chunk"), BigInteger.ZERO);
      installer.installChunk(1, readVector("format-snapshot.md", "row chunk"));
      assertThat(installer.finish()).isTrue();
      database.commit(new TreeMap<>(Bytes.ORDER));
    }
    try (SqlConnection connection = openConnection()) {
      assertThat(connection.queryRows("SELECT id, n, s FROM t"))
          .containsExactly(List.of("a", -1L, "x"));
    }
  }

  @Test
  void unknownFileVersionIsRefused() {
    try (SqlConnection connection = openConnection()) {
      connection.execute("PRAGMA user_version = 99");
      connection.commit();
    }
    assertThatThrownBy(this::openDatabase)
        .isInstanceOf(StorageException.class)
        .hasMessageContaining("format version 99");
  }

  private static void runStatement(GroupDatabase database, String sql, String vectorName)
      throws IOException {
    LocalTransaction transaction = database.beginTransaction();
    transaction.execute(ParsedStatement.parse(sql), List.of());
    assertMatchesVector(transaction.finish().payload(), vectorName);
    transaction.release();
    database.commit(new TreeMap<>(Bytes.ORDER));
  }

  private static void assertMatchesVector(ByteString actual, String name) throws IOException {
    assertThat(actual.toByteArray())
        .as("%s", name)
        .inHexadecimal()
        .isEqualTo(readVector("format-tables.md", name).toByteArray());
  }

  private static ByteString readVector(String fileName, String vectorName) throws IOException {
    String document = Files.readString(Path.of("../docs", fileName));
    int start = document.indexOf("# " + vectorName);
    return ByteString.fromHex(
        document.substring(start, document.indexOf("```", start)).replaceAll("#.*|\\s", ""));
  }

  private GroupDatabase openDatabase() {
    return new GroupDatabase(
        directory.resolve("group.db"), GROUP_ID, AUTHOR, createEnvironment(), changes -> {});
  }

  private SqlConnection openConnection() {
    return new SqlConnection(directory.resolve("group.db"), false, createEnvironment());
  }

  private static Environment createEnvironment() {
    return new Environment(new TestClock(), new Random(1), new VirtualScheduler());
  }
}
