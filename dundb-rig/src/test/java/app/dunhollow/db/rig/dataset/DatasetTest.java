package app.dunhollow.db.rig.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatasetTest {
  private static final String SCHEMA_LINE =
      """
      {"type":"schema","tables":[{"name":"tasks","columns":[{"name":"title","type":"text"},\
      {"name":"done","type":"boolean"},{"name":"amount","type":"real"}]}]}
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0,3,2.2", "1,40,11", "500,40,1", "1000,60,2.2", "200,1,11"})
  void generatedStatementsLeaveTheSummarizedRows(
      int rowCount, int tableCount, double operationsPerRow) throws SQLException {
    Dataset dataset = new GeneratedDataset(1, rowCount, tableCount, operationsPerRow);

    DatasetSummary summary = DatasetSummary.compute(dataset);

    assertThat(summary.rowCount()).isEqualTo(rowCount);
    assertThat(listOperations(dataset)).hasSize((int) Math.round(rowCount * operationsPerRow));
    assertThat(replayInSqlite(dataset)).isEqualTo(summary.digest());
  }

  @Test
  void recentEditsSelectTheNewestRowsAndUniformEditsDoNot() {
    assertThat(countEditsOfNewestTenth(EditPattern.RECENT)).isBetween(880L, 960L);
    assertThat(countEditsOfNewestTenth(EditPattern.UNIFORM)).isBetween(60L, 140L);
  }

  private static long countEditsOfNewestTenth(EditPattern pattern) {
    Random random = new Random(1);
    return IntStream.range(0, 1_000)
        .filter(unused -> pattern.drawIndex(random, 3_000) >= 2_700)
        .count();
  }

  @Test
  void seedDeterminesTheHistory() {
    assertThat(listOperations(new GeneratedDataset(1, 50, 4, 3)))
        .isEqualTo(listOperations(new GeneratedDataset(1, 50, 4, 3)))
        .isNotEqualTo(listOperations(new GeneratedDataset(2, 50, 4, 3)));
  }

  @Test
  void readsJsonLines() throws IOException, SQLException {
    Dataset dataset =
        writeDataset(
            """
            {"type":"insert","table":"tasks","id":"a","values":{"title":"x","done":false,"amount":2}}
            {"type":"insert","table":"tasks","id":"b","values":{"title":"y","done":true,"amount":0.5}}
            {"type":"update","table":"tasks","id":"a","values":{"done":true}}
            {"type":"delete","table":"tasks","id":"b"}
            """);
    RowDigest expected = new RowDigest();
    expected.addRow("tasks", List.of("a", "x", 1, 2));

    assertThat(DatasetSummary.compute(dataset).digest()).isEqualTo(expected.toHex());
    assertThat(replayInSqlite(dataset)).isEqualTo(expected.toHex());
  }

  @Test
  void reportsTheNumberOfAMalformedLine() throws IOException {
    Dataset dataset = writeDataset("{\"type\":\"delete\",\"table\":\"other\",\"id\":\"a\"}");

    assertThatThrownBy(() -> listOperations(dataset))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("line 2: Unknown table \"other\"");
  }

  private Dataset writeDataset(String operationLines) throws IOException {
    return new JsonLinesDataset(
        Files.writeString(directory.resolve("dataset.jsonl"), SCHEMA_LINE + operationLines));
  }

  private static List<RowOperation> listOperations(Dataset dataset) {
    List<RowOperation> operations = new ArrayList<>();
    dataset.forEachCommit(operations::addAll);
    return operations;
  }

  private static String replayInSqlite(Dataset dataset) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite::memory:")) {
      for (String sql : dataset.getSchema()) {
        executeStatement(connection, sql, List.of());
      }
      for (RowOperation operation : listOperations(dataset)) {
        assertThat(executeStatement(connection, operation.getSql(), operation.getParams())).isOne();
      }
      RowDigest digest = new RowDigest();
      for (DatasetTable table : dataset.getTables()) {
        try (PreparedStatement query = connection.prepareStatement(table.getSelectSql());
            ResultSet rows = query.executeQuery()) {
          while (rows.next()) {
            List<Object> values = new ArrayList<>();
            for (int index = 0; index <= table.columns().size(); index++) {
              values.add(rows.getObject(index + 1));
            }
            digest.addRow(table.name(), values);
          }
        }
      }
      return digest.toHex();
    }
  }

  private static int executeStatement(Connection connection, String sql, List<?> params)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < params.size(); index++) {
        statement.setObject(index + 1, params.get(index));
      }
      return statement.executeUpdate();
    }
  }
}
