package app.dunhollow.db.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonRequestTest extends ApiFixture {
  @Test
  void valuesMakeTheRoundTripUnchanged() throws Exception {
    List<String> values =
        List.of(
            "9223372036854775807",
            "-9223372036854775808",
            "9007199254740993",
            "1.0",
            "0.1",
            "4.9E-324",
            "9e999",
            "-9e999",
            "null",
            "\"\"",
            "\"é 漢 👩‍👧 \\u0000 \\uFEFF \\r\\n \\\"\"",
            "{\"base64\":\"AP+A\"}",
            "{\"base64\":\"\"}");
    for (String value : values) {
      String insert =
          "{\"statements\":[{\"sql\":\"REPLACE INTO notes VALUES ('a', ?)\",\"params\":["
              + value
              + "]}]}";
      assertThat(sendRequest("POST", groupPath + "/execute", insert).statusCode())
          .as(value)
          .isEqualTo(200);

      Reply reply =
          sendRequest("POST", groupPath + "/query", Map.of("sql", "SELECT body FROM notes"));

      assertThat(reply.body().at("/rows/0/0")).isEqualTo(JSON.readTree(value));
    }
  }

  @Test
  void acceptsByteOrderMarkCrlfAndBooleans() throws Exception {
    Reply reply =
        sendRequest(
            "POST",
            groupPath + "/query",
            "\uFEFF{\r\n\"sql\": \"select ?, ?\",\r\n\"params\": [true, false]}\r\n");

    assertThat(reply.body().path("rows")).hasToString("[[1,0]]");
  }

  @Test
  void invalidBodyNamesTheCauseAndChangesNothing() throws Exception {
    Map<String, String> expectedMessages = new LinkedHashMap<>();
    expectedMessages.put("{\"sql\": secret}", "Malformed JSON at line 1");
    expectedMessages.put("{\"sql\": \"SELECT 1\", \"sql\": \"SELECT 2\"}", "duplicate field");
    expectedMessages.put("{\"sql\": \"SELECT 1\"}]} {\"a\": [1", "Malformed JSON");
    expectedMessages.put("{}", "statements[1].sql is missing");
    expectedMessages.put("\"secret\"", "statements[1] is invalid, expected an object");
    expectedMessages.put(
        "{\"sql\": \"SELECT 1\", \"parms\": []}", "Unknown field statements[1].parms");
    for (String value : List.of("[]", "9223372036854775808", "{\"base64\": \"secret!\"}", "{}")) {
      expectedMessages.put(
          "{\"sql\": \"SELECT ?\", \"params\": [" + value + "]}", "statements[1].params[0]");
    }
    expectedMessages.put("{\"sql\": \"SELECT ?\", \"params\": [\"\\ud800\"]}", "surrogate");

    for (Map.Entry<String, String> entry : expectedMessages.entrySet()) {
      String body =
          "{\"statements\": [{\"sql\": \"INSERT INTO notes VALUES ('a', 1)\"}, "
              + entry.getKey()
              + "]}";

      Reply reply = sendRequest("POST", groupPath + "/execute", body);

      reply.assertError(400, "INVALID_REQUEST", entry.getValue());
      assertThat(reply.body().toString()).doesNotContain("secret");
    }
    sendRequest("POST", groupPath + "/query", "{\"sql\": \"SELECT '\\ud800'\"}")
        .assertError(400, "INVALID_SQL", "surrogate");
    sendRequest("POST", "/v1/groups", "[]")
        .assertError(400, "INVALID_REQUEST", "not a JSON object");
    sendRequest("POST", "/v1/groups", "{\"name\":\"é\"}".getBytes(StandardCharsets.ISO_8859_1))
        .assertError(400, "INVALID_REQUEST", "UTF-8");
    sendRequest("POST", groupPath + "/invitations", Map.of("role", "owner"))
        .assertError(400, "INVALID_REQUEST", "admin, writer, reader");
    assertThat(group.query("SELECT * FROM notes").rows()).isEmpty();
  }

  @Test
  void failuresHaveTheirStatusCodes() throws Exception {
    String insert = "INSERT INTO notes VALUES ('a', 1)";
    String path = groupPath + "/execute";
    sendRequest("POST", path, toTransaction(insert, insert))
        .assertError(409, "CONSTRAINT_VIOLATION", "notes");
    sendRequest("POST", path, toTransaction(insert, "DELETE FROM absent"))
        .assertError(400, "INVALID_SQL", "absent");
    sendRequest("POST", path, toTransaction("CREATE TABLE measured (a REAL PRIMARY KEY)"))
        .assertError(400, "UNSUPPORTED_SCHEMA", "measured");
    sendRequest("POST", path, "{\"statements\":" + "[".repeat(200))
        .assertError(413, "LIMIT_EXCEEDED", "depth");
    sendRequest("POST", "/v1/joins", Map.of("invitation", "x"))
        .assertError(400, "INVALID_INVITATION", "nvitation");
    sendRequest("GET", "/v1/groups/absent/status", null).assertError(404, "NOT_FOUND", "roup");
    sendRequest("GET", "/devices/2/v1/groups", null).assertError(404, "NOT_FOUND", "device index");
    sendRequest("GET", path, null).assertError(404, "NOT_FOUND", "POST");
    sendRequest("GET", groupPath + "/status?wait=soon", null)
        .assertError(400, "INVALID_REQUEST", "caught_up");
    assertThat(group.query("SELECT * FROM notes").rows()).isEmpty();
  }
}
