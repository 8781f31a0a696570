package app.dunhollow.db.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.rig.cluster.DeviceClient;
import app.dunhollow.db.rig.cluster.LocalCluster;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that have no secret of the fleet, which has zones. */
@Timeout(180)
class GroupAuthorizationTest {
  private static final List<String> SCHEMA = List.of("CREATE TABLE items (id INTEGER PRIMARY KEY)");

  @TempDir Path directory;
  private LocalCluster cluster;
  private LocalCluster.Fleet fleet;

  @BeforeEach
  void startFleet() throws IOException {
    cluster = TestClusters.createCluster(directory);
    cluster.setZoneCount(3);
    fleet = cluster.initFleet(3, List.of());
    cluster.startHosts(fleet, index -> List.of());
  }

  @AfterEach
  void stopFleet() {
    cluster.close();
  }

  @Test
  void changeOfTheFleetAcceptsOnlyTheAuthorizationOfItsGroup() {
    LocalCluster.Node node = cluster.startNode("founder", List.of());
    DeviceClient founder = node.getClient();
    String groupId = founder.createGroup("hosted", SCHEMA);
    String otherGroupId = founder.createGroup("other", SCHEMA);
    Map<String, String> body = Map.of("credential", runAuthorize(groupId).output());

    assertThat(founder.send("PUT", "/v1/groups/" + otherGroupId + "/fleet", body).getErrorCode())
        .isEqualTo("INVALID_REQUEST");
    founder.send("PUT", "/v1/groups/" + groupId + "/fleet", body).requireSuccess();

    assertHostsServeGroup(node, groupId);
    runAuthorize(groupId, "0").assertFailure(ExitCode.INVALID_INPUT, "quotaBytes=0");
  }

  @Test
  void nodeAsksTheBackendForEachNewGroup() throws IOException {
    ObjectMapper json = new ObjectMapper();
    AtomicInteger status = new AtomicInteger();
    HttpServer backend =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    backend.createContext(
        "/",
        exchange -> {
          String groupId = json.readTree(exchange.getRequestBody()).get("group_id").asText();
          String authorization = runAuthorize(groupId, "1000000").output();
          exchange.sendResponseHeaders(status.get(), 0);
          exchange
              .getResponseBody()
              .write(
                  json.writeValueAsString(Map.of("authorization", authorization)).getBytes(UTF_8));
          exchange.close();
        });
    backend.start();
    try {
      LocalCluster.Node node =
          cluster.startNode(
              "founder",
              List.of(
                  "--fleet=" + fleet.directory().resolve("fleet.json"),
                  "--fleet-authorizer=http://127.0.0.1:" + backend.getAddress().getPort()));
      DeviceClient founder = node.getClient();
      Map.of(403, "PERMISSION_DENIED", 503, "BUSY", 404, "INVALID_REQUEST")
          .forEach(
              (failure, code) -> {
                status.set(failure);
                assertThat(founder.send("POST", "/v1/groups", Map.of("name", "a")).getErrorCode())
                    .isEqualTo(code);
              });
      assertThat(founder.send("GET", "/v1/groups", null).body().get("groups")).isEmpty();

      status.set(200);
      assertHostsServeGroup(node, founder.createGroup("hosted", SCHEMA));
    } finally {
      backend.stop(0);
    }
  }

  private CommandResult runAuthorize(String... parameters) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of("fleet", "authorize", "--credential", fleet.getClientFile(), "--"),
                Stream.of(parameters))
            .toArray(String[]::new));
  }

  private void assertHostsServeGroup(LocalCluster.Node node, String groupId) {
    DeviceClient founder = node.getClient();
    founder.execute(groupId, "INSERT INTO items VALUES (7)").requireSuccess();
    String invitation = founder.createInvitation(groupId);
    founder.awaitStatus(groupId, "replicated", TestClusters.TIMEOUT);
    node.process().kill();

    DeviceClient joiner = cluster.startNode("joiner", List.of()).getClient();
    joiner.joinGroup(invitation);
    joiner.awaitStatus(groupId, "writable", TestClusters.TIMEOUT);
    assertThat(joiner.queryRows(groupId, "SELECT id FROM items")).hasToString("[[7]]");
  }
}
