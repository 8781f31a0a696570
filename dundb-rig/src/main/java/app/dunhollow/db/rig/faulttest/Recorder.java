package app.dunhollow.db.rig.faulttest;

import app.dunhollow.db.rig.checker.Call;
import app.dunhollow.db.rig.checker.Event;
import app.dunhollow.db.rig.checker.Event.ReadKind;
import app.dunhollow.db.rig.checker.HistoryFile;
import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.DeviceClient.Response;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.faulttest.TestGroup.IssuedInvitation;
import app.dunhollow.db.rig.faulttest.Transactions.Row;
import app.dunhollow.db.rig.faulttest.Transactions.Transaction;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Sends the fault test's requests, and appends each with its outcome to the history. Thread-safe.
 */
final class Recorder {
  private record Exchange(Call call, JsonNode body) {}

  private final HistoryFile history;
  private final long originNanos = System.nanoTime();

  Recorder(HistoryFile history) {
    this.history = history;
  }

  long getTimeMicros() {
    return (System.nanoTime() - originNanos) / 1_000;
  }

  void recordEvent(Event event) {
    history.appendEvent(event);
  }

  TestGroup foundGroup(EmulatedDevice founder, String name) {
    List<String> schema =
        Transactions.INITIAL_TABLES.stream()
            .map(table -> Transactions.getCreateSql(table, ""))
            .toList();
    Exchange exchange =
        sendRequest(
            founder,
            name,
            client -> client.send("POST", "/v1/groups", Map.of("name", name, "schema", schema)));
    recordEvent(new Event.Found(exchange.call()));
    if (!exchange.call().hasSucceeded()) {
      throw new IllegalStateException("Cannot found " + name + ": " + exchange.call().error());
    }
    return new TestGroup(name, exchange.body().path("group_id").asText(), founder);
  }

  Optional<IssuedInvitation> createInvitation(TestGroup group) {
    String path = ApiClient.getGroupPath(group.id, "invitations");
    Exchange exchange =
        sendRequest(group.founder, group.name, client -> client.send("POST", path, Map.of()));
    recordEvent(new Event.Invite(exchange.call()));
    return Optional.ofNullable(exchange.body().path("invitation").textValue())
        .map(text -> new IssuedInvitation(text, exchange.call().startMicros()));
  }

  Call joinGroup(EmulatedDevice device, TestGroup group, IssuedInvitation invitation) {
    Call call =
        sendRequest(
                device,
                group.name,
                client -> client.send("POST", "/v1/joins", Map.of("invitation", invitation.text())))
            .call();
    recordEvent(new Event.Join(call, group.founder.getName(), invitation.requestedMicros()));
    return call;
  }

  /** Returns whether the transaction was acknowledged, in which case its rows are read back. */
  boolean runTransaction(EmulatedDevice device, TestGroup group, Transaction transaction) {
    if (!transaction.requiredSchema.isEmpty()) {
      String path = ApiClient.getGroupPath(group.id, "schema");
      Call call =
          sendRequest(
                  device,
                  group.name,
                  client -> client.send("PUT", path, Map.of("schema", transaction.requiredSchema)))
              .call();
      recordEvent(new Event.Write(call, Map.of()));
      if (!call.hasSucceeded()) {
        return false;
      }
    }
    Call call =
        sendRequest(device, group.name, client -> client.execute(group.id, transaction.statements))
            .call();
    recordEvent(new Event.Write(call, transaction.cells));
    if (call.hasSucceeded()) {
      transaction.rows.forEach(row -> readRow(device, group, row));
    }
    return call.hasSucceeded();
  }

  /** Reads every table. A table that the device does not know counts as empty. */
  Event.Read readGroup(EmulatedDevice device, TestGroup group, ReadKind kind) {
    Map<String, String> cells = new TreeMap<>();
    Call call = sendRequest(device, group.name, client -> readTables(client, group, cells)).call();
    Event.Read read = new Event.Read(call, kind, cells);
    recordEvent(read);
    return read;
  }

  /** Returns -1 if the query fails. */
  long probeCommitCount(EmulatedDevice device, TestGroup group) {
    Exchange exchange =
        sendRequest(
            device,
            group.name,
            client -> client.query(group.id, "SELECT count(*) FROM " + Transactions.COMMITS_TABLE));
    long commitCount = exchange.body().at("/rows/0/0").asLong(-1);
    recordEvent(new Event.Probe(exchange.call(), commitCount));
    return commitCount;
  }

  JsonNode readStatus(EmulatedDevice device, TestGroup group) {
    String path = ApiClient.getGroupPath(group.id, "status");
    Exchange exchange = sendRequest(device, group.name, client -> client.send("GET", path, null));
    recordEvent(new Event.Status(exchange.call(), exchange.body().path("replicated").asBoolean()));
    return exchange.body();
  }

  /** The request fails while a machine of the group is capped at an earlier feature level. */
  void trySetRetention(TestGroup group, int seconds) {
    String path = ApiClient.getGroupPath(group.id, "retention");
    sendRequest(
        group.founder,
        group.name,
        client -> client.send("PUT", path, Map.of("retention_seconds", seconds)));
  }

  /** Returns whether the founder and its hosts have erased commits of {@code group}. */
  boolean hasErasedCommits(TestGroup group) {
    String path = ApiClient.getGroupPath(group.id, "storage");
    return sendRequest(group.founder, group.name, client -> client.send("GET", path, null))
        .body()
        .hasNonNull("erased_before");
  }

  Call removeMember(TestGroup group, EmulatedDevice member, String memberId) {
    String path = ApiClient.getGroupPath(group.id, "members/" + memberId);
    Call call =
        sendRequest(group.founder, group.name, client -> client.send("DELETE", path, null)).call();
    recordEvent(new Event.Removal(call, member.getName()));
    return call;
  }

  private void readRow(EmulatedDevice device, TestGroup group, Row row) {
    String sql = "SELECT value FROM " + row.table() + " WHERE id = ?";
    Exchange exchange =
        sendRequest(device, group.name, client -> client.query(group.id, sql, row.id()));
    String value =
        Transactions.abbreviateValue(exchange.body().at("/rows/0/0").asText(Event.ABSENT));
    recordEvent(
        new Event.Read(exchange.call(), ReadKind.POINT, Map.of(row.getCellName("value"), value)));
  }

  private static Response readTables(
      DeviceClient client, TestGroup group, Map<String, String> cells) {
    for (String table : group.tables) {
      Response response = client.query(group.id, "SELECT id, * FROM " + table);
      if (!response.isSuccess() && !response.getErrorCode().equals("INVALID_SQL")) {
        return response;
      }
      JsonNode columns = response.body().path("columns");
      for (JsonNode values : response.body().path("rows")) {
        Row row = new Row(table, values.path(0).asText());
        for (int index = 1; index < columns.size(); index++) {
          String column = columns.path(index).asText();
          if (values.hasNonNull(index) && !column.equals("id")) {
            cells.put(
                row.getCellName(column), Transactions.abbreviateValue(values.path(index).asText()));
          }
        }
      }
    }
    return new Response(200, TextNode.valueOf(""));
  }

  private Exchange sendRequest(
      EmulatedDevice device, String groupName, Function<DeviceClient, Response> request) {
    long startMicros = getTimeMicros();
    Response response;
    try {
      response = request.apply(device.client());
    } catch (UncheckedIOException e) {
      response = new Response(Call.NO_RESPONSE, TextNode.valueOf(String.valueOf(e.getCause())));
    }
    String error = response.isSuccess() ? "" : response.body().toString();
    return new Exchange(
        new Call(
            device.getName(),
            groupName,
            startMicros,
            getTimeMicros(),
            response.statusCode(),
            error),
        response.body());
  }
}
