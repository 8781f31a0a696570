package app.dunhollow.db.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.server.node.http.HttpServer;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;

class HttpProtocolTest extends ApiFixture {
  private static final String LAST_REQUEST = formatHead("GET /v1/device", "Connection: close");

  @Test
  void everyRouteNeedsTheToken() throws IOException {
    for (Router.Route route : Router.createForApi().getRoutes()) {
      for (String header :
          List.of(
              "Accept: */*",
              "Authorization: Bearer",
              "Authorization: Bearer " + TOKEN + "x",
              "Authorization: " + TOKEN)) {
        String head =
            route.toString().replace("{group_id}", group.getId())
                + " HTTP/1.1\nConnection: close\n"
                + header
                + "\n\n";

        assertThat(readToEnd(sendRaw(head))).startsWith("HTTP/1.1 401").contains("UNAUTHENTICATED");
      }
    }
  }

  @Test
  @DisabledIfEnvironmentVariable(named = ApiToken.ENVIRONMENT_VARIABLE, matches = ".*")
  void generatedTokenIsKeptInAnOwnerOnlyFile() throws IOException {
    String secret = ApiToken.loadOrCreate(directory).getSecret();

    assertThat(ApiToken.loadOrCreate(directory).getSecret()).isEqualTo(secret).hasSize(43);
    assertThat(Files.getPosixFilePermissions(directory.resolve("api-token")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    String requests =
        formatHead("GET " + groupPath + "/status?wait=replicated&timeout_ms=50")
            + "POST /v1/groups HTTP/1.1\nContent-Length: 2\n\n{}"
            + formatHead("GET /v1/%zz")
            + formatHead("POST /v1/groups", "Transfer-Encoding: chunked")
            + "8\n{\"name\":\n4\n\"x\"}\n0\n\n"
            + LAST_REQUEST;

    assertThat(readToEnd(sendRaw(requests)))
        .containsSubsequence("1.1 200", "1.1 401", "1.1 400", "1.1 201", "1.1 200", "addresses");
  }

  @Test
  void malformedHttpClosesOnlyItsConnection() throws IOException {
    for (String request :
        List.of(
            "not http\n\n",
            formatHead("GET /" + "a".repeat(5_000)),
            formatHead("POST /v1/groups", "Content-Length: -1"))) {
      assertThat(readToEnd(sendRaw(request)))
          .startsWith("HTTP/1.1 400")
          .contains("INVALID_REQUEST");
    }
    assertThat(readToEnd(sendRaw(LAST_REQUEST))).startsWith("HTTP/1.1 200");
  }

  @Test
  void oversizedBodyIsRefusedBeforeItIsSent() throws IOException {
    String head =
        formatHead("POST /v1/groups", "Expect: 100-continue", "Content-Length: 99999999999");

    assertThat(readToEnd(sendRaw(head)))
        .startsWith("HTTP/1.1 413")
        .contains("99999999999", "limit " + HttpServer.MAX_BODY_BYTES);
  }

  @Test
  void oversizedChunkedBodyIsRefused() throws IOException {
    String chunks = ("100000\n" + " ".repeat(1 << 20) + "\n").repeat(21) + "0\n\n";
    String request = formatHead("POST /v1/groups", "Transfer-Encoding: chunked") + chunks;

    assertThat(readToEnd(sendRaw(request + LAST_REQUEST)))
        .containsSubsequence("1.1 413", "1.1 200");
  }

  @Test
  void longPollsOutnumberTheWorkerThreads() throws Exception {
    List<Socket> polls = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      polls.add(
          sendRaw(
              formatHead(
                  "GET " + groupPath + "/status?wait=replicated&timeout_ms=600000",
                  "Connection: close")));
    }
    assertThat(sendRequest("GET", groupPath + "/status", null).body().path("replicated"))
        .hasToString("false");

    second.joinGroup(group.createInvitation().text());

    for (Socket poll : polls) {
      assertThat(readToEnd(poll)).contains("\"replicated\":true");
    }
  }
}
