package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.DeviceClient.Statement;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.server.node.ApiClient;
import app.dunhollow.db.server.node.ApiToken;
import app.dunhollow.db.server.node.http.HttpServer;
import app.dunhollow.db.server.node.json.JsonObject;
import app.dunhollow.db.tables.Limits;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives large and invalid input to one node process that has a 256 MiB heap. */
@Timeout(300)
class NodeProcessTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static LocalCluster.Node node;
  private static String listenAddress;
  private static String relayAddress;

  private final DeviceClient client = node.getClient();
  private final String groupId =
      client.createGroup(
          "test", List.of("CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL, body TEXT)"));

  @BeforeAll
  static void startNode() throws IOException {
    cluster = TestClusters.createCluster(directory);
    cluster.addJvmOptions(List.of("-XX:+ExitOnOutOfMemoryError"));
    relayAddress = cluster.startRelay("relay", List.of()).address();
    listenAddress = cluster.allocateAddress();
    node =
        cluster.startNode("node", List.of("--listen=" + listenAddress, "--relay=" + relayAddress));
  }

  @AfterEach
  void checkThatNodeStillServes() {
    client.execute(groupId, "INSERT INTO notes VALUES ('last', 'write')").requireSuccess();
  }

  @AfterAll
  static void checkThatSigtermStopsCleanly() {
    try (LocalCluster stopping = cluster) {
      assertThat(stopping.getProcesses()).map(ChildProcess::terminate).containsOnly(0);
    }
  }

  @Test
  void lockedDataDirectoryIsRefused() {
    CommandResult.runCommand("node", "--data-dir=" + node.dataDirectory(), "--http=127.0.0.1:0")
        .assertFailure(
            ExitCode.INVALID_INPUT, node.dataDirectory().toString(), "in use by another process");
  }

  @Test
  void portInUseIsRefused() {
    String dataDirectory = "--data-dir=" + directory.resolve("other");
    for (CommandResult result :
        List.of(
            CommandResult.runCommand("node", dataDirectory, "--http=" + listenAddress),
            CommandResult.runCommand(
                "node", dataDirectory, "--http=127.0.0.1:0", "--listen=" + listenAddress),
            CommandResult.runCommand("relay", "--listen=" + listenAddress))) {
      result.assertFailure(ExitCode.INVALID_INPUT, listenAddress, "in use");
      assertThat(result.errors()).hasLineCount(1);
    }
  }

  @Test
  void malformedFramesCloseOnlyTheirConnection() throws IOException {
    Random random = new Random(1);
    for (String address : List.of(listenAddress, relayAddress)) {
      for (int length = 1; length < 5_000; length *= 2) {
        byte[] frame = new byte[length];
        random.nextBytes(frame);
        try (Socket socket =
            new Socket(
                InetAddress.getLoopbackAddress(),
                Address.parse(address).getServerUri().getPort())) {
          socket.getOutputStream().write(frame);
        }
      }
    }

    try (Device device = Device.builder(directory.resolve("peer")).relay(relayAddress).open()) {
      assertThat(
              device
                  .joinGroup(client.createInvitation(groupId))
                  .awaitWritable(TestClusters.TIMEOUT)
                  .state())
          .isEqualTo(GroupState.WRITABLE);
      Group relayed = device.createGroup("relayed", List.of());
      try (Device joiner = Device.builder(directory.resolve("joiner")).open()) {
        assertThat(
                joiner
                    .joinGroup(relayed.createInvitation().text())
                    .awaitWritable(TestClusters.TIMEOUT)
                    .state())
            .isEqualTo(GroupState.WRITABLE);
      }
    }
  }

  @Test
  void acceptsTenThousandStatementsOfSixteenMebibytes() {
    String body = "x".repeat((16 << 20) / 10_000);

    client
        .execute(
            groupId,
            IntStream.range(0, 10_000)
                .mapToObj(
                    index -> Statement.of("INSERT INTO notes VALUES (?, ?)", "n" + index, body))
                .toList())
        .requireSuccess();

    assertThat(client.queryRows(groupId, "SELECT count(*) FROM notes WHERE body = ?", body))
        .hasToString("[[10000]]");
  }

  @Test
  void refusesConcurrentRequestsPastEachLimit() {
    List<List<Statement>> transactions =
        List.of(
            List.of(Statement.of("SELECT ?", "x".repeat(HttpServer.MAX_BODY_BYTES))),
            List.of(
                Statement.of("INSERT INTO notes VALUES ('a', ?)", "漢" + "x".repeat(19_000_000))),
            List.of(
                new Statement(
                    "SELECT ?", Collections.nCopies(JsonObject.MAX_TOKEN_COUNT, "abcdef"))),
            List.of(
                new Statement(
                    "SELECT ?",
                    Collections.nCopies(JsonObject.MAX_TOKEN_COUNT / 4, Map.of("a", "b")))));

    Tasks.runInParallel(
        transactions,
        statements ->
            assertThat(client.execute(groupId, statements).getErrorCode())
                .isEqualTo("LIMIT_EXCEEDED"));

    assertThat(client.queryRows(groupId, "SELECT * FROM notes")).isEmpty();
  }

  @Test
  void refusesStatementsPastEachSqlLimitInSeveralGroupsAtOnce() {
    String numbers = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %d) ";
    List<String> groupIds = new ArrayList<>(List.of(groupId));
    while (groupIds.size() < 3) {
      groupIds.add(
          client.createGroup("test", List.of("CREATE TABLE notes (id TEXT PRIMARY KEY, body)")));
    }
    Map<String, Integer> limitsBySql =
        Map.of(
            "SELECT 1" + " ".repeat(Limits.MAX_STATEMENT_CHARACTERS),
            Limits.MAX_STATEMENT_CHARACTERS,
            "SELECT 1" + ",1".repeat(Limits.MAX_STATEMENT_TOKENS),
            Limits.MAX_STATEMENT_TOKENS,
            "CREATE VIEW v AS SELECT 1" + " ".repeat(Limits.MAX_DEFINITION_CHARACTERS),
            Limits.MAX_DEFINITION_CHARACTERS,
            "INSERT INTO notes VALUES (hex(zeroblob(4096)), '')",
            Limits.MAX_KEY_BYTES,
            "INSERT INTO notes VALUES ('a', randomblob(9e8))",
            Limits.MAX_ROW_BYTES,
            numbers.formatted(8) + "INSERT INTO notes SELECT i, printf('漢%.*c', 5e6, 'x') FROM n",
            Limits.MAX_COMMIT_BYTES,
            numbers.formatted(200_000) + "INSERT INTO notes SELECT i, hex(zeroblob(120)) FROM n",
            Limits.MAX_COMMIT_ROWS,
            "SELECT 1" + ", zeroblob(1e7)".repeat(20),
            Limits.MAX_RESULT_ROW_BYTES,
            "SELECT 1" + ", randomblob(1e7)".repeat(1_000),
            Limits.MAX_STATEMENT_VALUE_BYTES,
            numbers.formatted(-1) + "SELECT printf('漢%.*c', 1e3, 'x') FROM n",
            Limits.MAX_RESULT_BYTES);

    limitsBySql.forEach(
        (sql, limit) ->
            Tasks.runInParallel(
                groupIds,
                id -> {
                  DeviceClient.Response response = client.execute(id, sql);
                  assertThat(response.getErrorCode()).isEqualTo("LIMIT_EXCEEDED");
                  assertThat(response.body().path("message").asText()).contains(limit.toString());
                }));
  }

  @Test
  void answersConcurrentQueriesOfLargeRows() {
    client
        .execute(groupId, "INSERT INTO notes VALUES ('a', printf('%.*c', 5e6, char(10)))")
        .requireSuccess();
    Statement query = Statement.of("SELECT body FROM notes");

    Tasks.runInParallel(
        IntStream.range(0, 60).boxed().toList(),
        index -> {
          boolean isQuery = index % 2 == 0;
          try (InputStream body =
              client
                  .openStream(
                      "POST",
                      ApiClient.getGroupPath(groupId, isQuery ? "query" : "execute"),
                      isQuery ? query : Map.of("statements", List.of(query)))
                  .body()) {
            byte[] prefix = body.readNBytes(200);
            assertThat(prefix.length + body.transferTo(OutputStream.nullOutputStream()))
                .as("length of the body %s", new String(prefix, StandardCharsets.UTF_8))
                .isBetween(10_000_000L, 10_000_200L);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Test
  void streamsAMillionRowsThatExceedTheHeap() throws IOException {
    String sql =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000000) SELECT i, ? FROM n";
    long rowCount = 0;

    try (JsonParser parser =
        new JsonFactory()
            .createParser(
                client
                    .openStream(
                        "POST",
                        ApiClient.getGroupPath(groupId, "query"),
                        Statement.of(sql, "x".repeat(300)))
                    .body())) {
      while (parser.nextToken() != null) {
        if (parser.currentToken().isNumeric() && parser.getLongValue() == rowCount + 1) {
          rowCount++;
        }
      }
    }

    assertThat(rowCount).isEqualTo(1_000_000);
  }

  @Test
  void userCommandsReachTheRunningNode() throws IOException {
    new ApiToken(cluster.getApiToken()).writeFile(node.dataDirectory());

    CommandResult.runCommand(
            "sql",
            "--data-dir=" + node.dataDirectory(),
            "--group=" + groupId,
            "INSERT INTO notes VALUES ('a', 'b')")
        .requireSuccess();

    assertThat(client.queryRows(groupId, "SELECT * FROM notes")).hasToString("[[\"a\",\"b\"]]");
  }
}
