package app.dunhollow.db.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Cursor;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StreamingTest extends ApiFixture {
  private static final String NUMBERS =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000000) ";

  @Test
  void failureAfterTheFirstChunkCannotPassForACompleteResult() throws Exception {
    String sql = NUMBERS + "SELECT CASE WHEN i < 50000 THEN i ELSE json('{' || i) END FROM n";

    String response = readToEnd(sendSql("query", sql));

    assertThat(response)
        .startsWith("HTTP/1.1 200")
        .contains("[49999]],\"error\":{\"code\":\"INVALID_SQL\"")
        .doesNotEndWith("0\r\n\r\n");
    assertThatThrownBy(() -> sendRequest("POST", groupPath + "/query", Map.of("sql", sql)))
        .isInstanceOf(IOException.class);
  }

  @Test
  void stalledReadersBlockNeitherQueriesNorWrites() throws Exception {
    List<Socket> readers = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      Socket reader = sendSql("query", NUMBERS + "SELECT zeroblob(10000) FROM n");
      assertThat(reader.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
      readers.add(reader);
    }

    group.execute("INSERT INTO notes VALUES ('a', 1)");

    assertThat(readToEnd(sendSql("query", "SELECT id FROM notes"))).endsWith("[[\"a\"]]}");
    for (Socket reader : readers) {
      reader.close();
    }
  }

  @Test
  void eventsReportStatusTablesAndMembers() throws IOException {
    try (Socket socket = sendRaw(formatHead("GET " + groupPath + "/events"))) {
      BufferedReader events =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(readEvent(events, "status").path("state").asText()).isEqualTo("WRITABLE");

      group.execute("INSERT INTO notes VALUES ('a', 1)");
      assertThat(readEvent(events, "tables"))
          .hasToString("{\"tables\":[\"notes\"],\"primary_keys\":{\"notes\":[[\"a\"]]}}");

      group.createInvitation();
      assertThat(readEvent(events, "members").at("/members/0/role").asText()).isEqualTo("admin");
    }
  }

  @Test
  void liveQueryKeepsLineBreaksInsideTheEvent() throws IOException {
    try (Socket socket = sendSql("live-query", "SELECT body FROM notes")) {
      BufferedReader events =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(readEvent(events, "result").path("rows")).hasToString("[]");

      String text = "x\n\nevent: result\ndata: {}";
      group.execute("INSERT INTO notes VALUES ('a', ?)", text);

      assertThat(readEvent(events, "result").at("/rows/0/0").asText()).isEqualTo(text);
    }
  }

  @Test
  void liveQueryReportsAFailure() throws IOException {
    try (Socket socket = sendSql("live-query", "SELECT json(body) FROM notes")) {
      BufferedReader events =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      readEvent(events, "result");

      group.execute("INSERT INTO notes VALUES ('a', '{')");

      assertThat(readEvent(events, "error").path("code").asText()).isEqualTo("INVALID_SQL");
    }
  }

  @Test
  void valuesLargerThanAChunkArriveUnchanged() throws Exception {
    String text = "\"🐈\0é".repeat(60_000);
    byte[] blob = new byte[100_001];
    new Random(1).nextBytes(blob);
    group.execute("INSERT INTO notes VALUES ('a', ?), ('b', ?)", text, blob);

    JsonNode rows =
        sendRequest(
                "POST",
                groupPath + "/query",
                Map.of("sql", "SELECT body, '', NULL, 1 FROM notes ORDER BY id"))
            .body()
            .path("rows");

    assertThat(rows.get(0)).isEqualTo(JSON.valueToTree(Arrays.asList(text, "", null, 1)));
    assertThat(rows.at("/1/0/base64").binaryValue()).isEqualTo(blob);
  }

  @Test
  void slowClientGetsOnlyTheLatestEventOfEachName() {
    EventStream events = new EventStream(Runnable::run);
    events.offerEvent("status", () -> 1);
    events.offerEvent("members", () -> 2);
    events.offerEvent("status", () -> 3);

    assertThat(events.readChunk().join()).asString(UTF_8).isEqualTo("event: status\ndata: 3\n\n");
    assertThat(events.readChunk().join()).asString(UTF_8).isEqualTo("event: members\ndata: 2\n\n");
  }

  @Test
  void eventStreamsEndWhenTheirGroupIsForgotten() throws Exception {
    Socket events = sendRaw(formatHead("GET " + groupPath + "/events", "Connection: close"));
    List<Socket> sockets = List.of(events, sendSql("live-query", "SELECT body FROM notes"));
    for (Socket socket : sockets) {
      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
      socket.setSoTimeout(10_000);
    }

    group.forget(true);

    for (Socket socket : sockets) {
      assertThat(readToEnd(socket)).endsWith("0\r\n\r\n");
    }
  }

  @Test
  void cursorDoesNotReportItsEndAfterAFailure() {
    try (Cursor cursor =
        group.openCursor(NUMBERS + "SELECT iif(i = 2, json('{' || i), i) FROM n")) {
      assertThat(cursor.readRow()).isNotNull();
      assertThatThrownBy(cursor::readRow).hasMessageContaining("malformed JSON");
      assertThatThrownBy(cursor::readRow).hasMessageContaining("run the query again");
    }
  }

  @Test
  void exportOverHttp10HasALengthThatRevealsATruncation() throws IOException {
    String head = formatHead("GET " + groupPath + "/export").replace("HTTP/1.1", "HTTP/1.0");
    try (Socket socket = sendRaw(head)) {
      String[] parts =
          new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1)
              .split("\r\n\r\n", 2);
      assertThat(parts[0].lines())
          .anyMatch(("Content-Length: " + parts[1].length())::equalsIgnoreCase);
    }
  }

  private Socket sendSql(String resource, String sql) throws IOException {
    String body = JSON.writeValueAsString(Map.of("sql", sql));
    return sendRaw(
        formatHead(
                "POST " + groupPath + "/" + resource,
                "Connection: close",
                "Content-Length: " + body.length())
            + body);
  }

  private static JsonNode readEvent(BufferedReader events, String name) throws IOException {
    String line;
    do {
      line = requireNonNull(events.readLine());
    } while (!line.equals("event: " + name));
    return JSON.readTree(events.readLine().substring("data: ".length()));
  }
}
