package app.dunhollow.db.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.FleetFiles;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls every operation, and checks both its effect and its description in the OpenAPI file. */
class OpenApiTest extends ApiFixture {
  private final Router router = Router.createForApi();
  private final Set<String> calledOperations = new TreeSet<>();
  private OpenApiDocument document;

  @BeforeEach
  void loadDocument() throws IOException {
    document = new OpenApiDocument();
  }

  @Test
  void everyOperationWorksAsDocumented() throws Exception {
    JsonNode created =
        callOperation(
            "POST",
            "/v1/groups",
            Map.of("name", "Crew", "schema", List.of(NOTES_TABLE), "recoverable", true));
    group.forget(true);
    groupPath = "/v1/groups/" + created.path("group_id").asText();
    checkSqlOperations();
    checkStreamOperations();
    checkAttachmentOperations();
    String memberId = checkInvitationOperations();
    checkDeviceOperations();
    checkMemberOperations(memberId, created.path("recovery_key").asText());
    checkGroupOperations();
    checkAccountOperations();

    assertThat(calledOperations).containsExactlyElementsOf(document.getOperationNames());
    assertThat(router.getRoutes()).map(Router.Route::toString).hasSameElementsAs(calledOperations);
  }

  @Test
  void refusedWriteIsRetryableAndHasTheStatus() throws Exception {
    String invitation = group.createInvitation().text();
    founder.close();
    callOperation(
        "POST", SECOND + "/v1/joins", Map.of("invitation", "Join us: " + invitation + "."));

    Reply reply =
        sendRequest(
            "POST",
            SECOND + groupPath + "/execute",
            toTransaction("INSERT INTO notes VALUES ('a', 1)"));

    reply.assertError(503, "NOT_YET_SYNCED", "not yet synced");
    document.checkError(reply.body());
    assertThat(reply.headers().firstValue("Retry-After")).hasValue("1");
    assertThat(reply.body().path("retryable").asBoolean()).isTrue();
    assertThat(reply.body().at("/status/state").asText()).isEqualTo("CONNECTING");
    sendRequest("POST", SECOND + groupPath + "/query", Map.of("sql", "SELECT * FROM notes"))
        .assertError(503, "NOT_YET_SYNCED", "not yet synced");
  }

  private void checkSqlOperations() throws Exception {
    Object schema = Map.of("schema", List.of("CREATE TABLE tags (id TEXT PRIMARY KEY NOT NULL)"));
    assertThat(callOperation("PUT", groupPath + "/schema", schema).hasNonNull("commit_id"))
        .isTrue();
    assertThat(callOperation("PUT", groupPath + "/schema", schema).hasNonNull("commit_id"))
        .isFalse();
    assertThat(getList("tables")).hasToString("[\"notes\",\"tags\"]");
    assertThat(getList("schema")).hasSize(2);
    callOperation("POST", groupPath + "/seed", toTransaction("INSERT INTO notes VALUES ('a', 1)"));
    Object update =
        Map.of(
            "statements",
            List.of(Map.of("sql", "UPDATE notes SET body = body + 1 RETURNING body")),
            "idempotency_key",
            "k");
    assertThat(callOperation("POST", groupPath + "/execute", update).at("/results/0/rows"))
        .hasToString("[[2]]");
    assertThat(callOperation("POST", groupPath + "/execute", update).path("duplicate").asBoolean())
        .isTrue();
    assertThat(queryNotes(groupPath)).isEqualTo("[[\"a\",2]]");
    JsonNode change =
        callOperation(
            "POST",
            groupPath + "/last-change",
            Map.of("table", "notes", "primary_key", List.of("a")));
    assertThat(change.at("/last_change/device_id").asText()).isEqualTo(founder.getId());
    Object migration =
        Map.of(
            "name",
            "labels",
            "statements",
            List.of(
                Map.of("sql", "ALTER TABLE tags ADD label TEXT"),
                Map.of("sql", "UPDATE tags SET label = id || ?", "params", List.of("!"))));
    assertThat(callOperation("POST", groupPath + "/migrations", migration))
        .hasToString("{\"applied\":true}");
    assertThat(callOperation("POST", groupPath + "/migrations", migration))
        .hasToString("{\"applied\":false}");
    assertThat(getList("migrations")).hasToString("[\"labels\"]");
    assertThat(getList("conflicts")).isEmpty();
    callOperation("DELETE", groupPath + "/conflicts/1", null);
  }

  private void checkStreamOperations() throws Exception {
    openOperation("GET", groupPath + "/events", null, "text/event-stream").close();
    openOperation("POST", groupPath + "/live-query", Map.of("sql", "SELECT 1"), "text/event-stream")
        .close();
    byte[] file =
        openOperation("GET", groupPath + "/export", null, "application/vnd.sqlite3").readAllBytes();
    JsonNode copy =
        JSON.readTree(openOperation("POST", "/v1/imports?name=Copy", file, "application/json"));
    assertThat(queryNotes("/v1/groups/" + copy.path("group_id").asText())).isEqualTo("[[\"a\",2]]");
    callOperation(
        "DELETE",
        "/v1/groups/" + copy.path("group_id").asText() + "?discard_unreplicated=true",
        null);
    assertThat(callOperation("GET", "/v1/groups", null).findValuesAsText("name"))
        .containsExactly("Crew");
  }

  private void checkAttachmentOperations() throws Exception {
    String path = groupPath + "/attachments";
    JsonNode added = JSON.readTree(openOperation("POST", path, "photo", "application/json"));
    document.checkSuccess(recordOperation("POST", path), null, 201, added);
    String itemPath = path + "/" + added.path("attachment").asText();
    assertThat(openOperation("GET", itemPath, null, "application/octet-stream"))
        .hasContent("photo");
    assertThat(callOperation("GET", itemPath + "/status", null))
        .hasToString("{\"size\":5,\"local_bytes\":5,\"unsent_bytes\":5,\"replicated\":false}");
    callOperation("POST", itemPath + "/prefetch", null);
    assertThat(callOperation("GET", path, null).path("unreplicated_count").asInt()).isEqualTo(1);
  }

  private String checkInvitationOperations() throws Exception {
    JsonNode issued =
        callOperation(
            "POST",
            groupPath + "/invitations",
            Map.of("role", "reader", "max_uses", 2, "expires_in_seconds", 600));
    callOperation("POST", SECOND + "/v1/joins", Map.of("invitation", issued.path("invitation")));
    JsonNode status = callOperation("GET", SECOND + groupPath + "/status?wait=writable", null);
    assertThat(status.path("state").asText()).isEqualTo("READ_ONLY");
    JsonNode peers = callOperation("GET", SECOND + groupPath + "/peers", null).path("peers");
    assertThat(peers)
        .containsExactly(
            JSON.createObjectNode()
                .put("machine_id", founder.getId())
                .put("member_id", getList("members").at("/0/member_id").asText())
                .put("host", false)
                .put("active", true));
    sendRequest("POST", SECOND + groupPath + "/execute", toTransaction("DELETE FROM notes"))
        .assertError(403, "PERMISSION_DENIED", "");
    callOperation(
        "DELETE", groupPath + "/invitations/" + issued.path("invitation_id").asText(), null);
    assertThat(getList("invitations").toString())
        .contains("\"max_uses\":2", "\"use_count\":1", "\"revoked\":true");
    return status.path("member_id").asText();
  }

  private void checkDeviceOperations() throws Exception {
    assertThat(callOperation("GET", SECOND + "/v1/device", null).path("device_id").asText())
        .isEqualTo(second.getId());
    callOperation("PUT", SECOND + "/v1/device/mode", Map.of("background", true));
    callOperation("POST", SECOND + "/v1/device/network-change", null);
    callOperation("PUT", SECOND + "/v1/push-token", Map.of("token", "opaque"));
    callOperation("DELETE", SECOND + "/v1/push-token", null);
    assertThat(
            callOperation("POST", SECOND + "/v1/device/sync", Map.of("timeout_ms", 30_000))
                .path("synced")
                .asBoolean())
        .isTrue();
    assertThat(callOperation("POST", "/v1/qr-code", Map.of("text", "x")).path("rows"))
        .hasSize(21 + 2 * 4);
  }

  private void checkMemberOperations(String memberId, String recoveryKey) throws Exception {
    callOperation("POST", groupPath + "/devices/" + second.getId() + "/confirmation", null);
    callOperation("PATCH", groupPath + "/members/" + memberId, Map.of("role", "writer"));
    assertThat(getList("members").findValuesAsText("role"))
        .containsExactlyInAnyOrder("admin", "writer");
    callOperation("POST", groupPath + "/recovery", Map.of("recovery_key", recoveryKey));
    Map<String, String> firstKey = Map.of("recovery_key", recoveryKey);
    assertThat(callOperation("POST", groupPath + "/recovery-key", firstKey).path("active").asText())
        .isEqualTo("true");
    assertThat(
            callOperation("POST", groupPath + "/recovery-key/check", firstKey)
                .path("active")
                .asText())
        .isEqualTo("false");
    callOperation("DELETE", groupPath + "/members/" + memberId, null);
    try (Device third = Device.builder(directory.resolve("2")).open()) {
      JsonNode issued =
          callOperation("POST", groupPath + "/invitations", Map.of("link_device", true));
      third.joinGroup(issued.path("invitation").asText()).awaitWritable(Duration.ofSeconds(30));
      assertThat(getList("members").at("/0/device_ids")).hasSize(2);
      callOperation("DELETE", groupPath + "/devices/" + third.getId(), null);
    }
    assertThat(getList("members").findValues("device_ids"))
        .hasToString("[[\"" + founder.getId() + "\"]]");
  }

  private void checkGroupOperations() throws Exception {
    try (ServerSocket host = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FleetDirectory fleet = new FleetDirectory(directory.resolve("fleet"));
      fleet.createFleet(
          List.of(Address.parse("127.0.0.1:" + host.getLocalPort())),
          List.of(),
          1 << 20,
          new SecureRandom());
      callOperation(
          "PUT",
          groupPath + "/fleet",
          Map.of("credential", FleetFiles.readCredential(fleet.getCredentialFile()).encode()));
      host.setSoTimeout(30_000);
      host.accept().close();
    }
    callOperation("POST", groupPath + "/key-rotation", null);
    callOperation("PUT", groupPath + "/feature-level", Map.of("level", 2));
    callOperation("PUT", groupPath + "/retention", Map.of("retention_seconds", 60));
    callOperation("POST", groupPath + "/purge", null);
    assertThat(callOperation("GET", groupPath + "/storage", null).path("retention_seconds").asInt())
        .isEqualTo(60);
    callOperation("POST", groupPath + "/deletion", null);
    assertThat(
            sendRequest("POST", groupPath + "/execute", toTransaction("DELETE FROM notes"))
                .statusCode())
        .isIn(403, 404);

    Group joined =
        second.joinGroup(founder.createGroup("Other", List.of()).createInvitation().text());
    joined.awaitWritable(Duration.ofSeconds(30));
    callOperation("POST", SECOND + "/v1/groups/" + joined.getId() + "/leave", null);
    assertThat(joined.getStatus().state()).isEqualTo(GroupState.REMOVED);
  }

  private void checkAccountOperations() throws Exception {
    String key = callOperation("POST", "/v1/account", null).path("account_key").asText();
    Object code = callOperation("POST", "/v1/account/link-codes", null);
    callOperation("POST", SECOND + "/v1/account/link", code);
    assertThat(
            callOperation("GET", SECOND + "/v1/account?wait=synced&timeout_ms=5000", null)
                .path("state")
                .asText())
        .isEqualTo("ACTIVE");
    assertThat(
            callOperation("DELETE", "/v1/account/devices/" + second.getId(), null)
                .path("removed_device_ids"))
        .hasToString("[\"" + second.getId() + "\"]");
    Object newKey = callOperation("PUT", "/v1/account/key", Map.of("account_key", key));
    sendRequest("PUT", "/v1/account/key", Map.of("account_key", key))
        .assertError(403, "PERMISSION_DENIED", "not the present key");
    callOperation("DELETE", SECOND + "/v1/account", null);
    assertThat(callOperation("POST", SECOND + "/v1/account/restore", newKey).path("state").asText())
        .isIn("JOINING", "ACTIVE");
  }

  private String queryNotes(String path) throws Exception {
    return callOperation("POST", path + "/query", Map.of("sql", "SELECT * FROM notes"))
        .path("rows")
        .toString();
  }

  private JsonNode getList(String resource) throws Exception {
    return callOperation("GET", groupPath + "/" + resource, null).path(resource);
  }

  private JsonNode callOperation(String method, String path, @Nullable Object body)
      throws Exception {
    Reply reply = sendRequest(method, path, body);
    document.checkSuccess(
        recordOperation(method, path),
        body == null ? null : JSON.valueToTree(body),
        reply.statusCode(),
        reply.body());
    return reply.body();
  }

  private InputStream openOperation(
      String method, String path, @Nullable Object body, String expectedType) throws Exception {
    recordOperation(method, path);
    var response = openStream(method, path, body);
    assertThat(response.statusCode()).isBetween(200, 201);
    assertThat(response.headers().firstValue("Content-Type")).hasValue(expectedType);
    return response.body();
  }

  private String recordOperation(String method, String path) {
    String name =
        router
            .getRoute(
                method, Router.splitPath(URI.create(path.replace(SECOND + "/v1", "/v1")).getPath()))
            .toString();
    calledOperations.add(name);
    return name;
  }
}
