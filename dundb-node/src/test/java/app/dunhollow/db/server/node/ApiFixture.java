package app.dunhollow.db.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two real devices behind one {@link ApiServer}, under the prefixes "" and {@link #SECOND}. */
@Timeout(120)
abstract class ApiFixture {
  static final ObjectMapper JSON = new ObjectMapper();
  static final String TOKEN = "test-token";
  static final String SECOND = "/devices/1";
  static final String NOTES_TABLE = "CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL, body BLOB)";

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Reply(int statusCode, HttpHeaders headers, JsonNode body) {
    void assertError(int expectedStatusCode, String expectedCode, String expectedMessagePart) {
      assertThat(statusCode).as("status of %s", body).isEqualTo(expectedStatusCode);
      assertThat(body.path("code").asText()).isEqualTo(expectedCode);
      assertThat(body.path("message").asText()).contains(expectedMessagePart);
    }
  }

  @TempDir Path directory;
  Device founder;
  Device second;
  ApiServer server;
  Group group;
  String groupPath;

  @BeforeEach
  void startServer() {
    founder = Device.builder(directory.resolve("0")).listen("127.0.0.1:0").open();
    second = Device.builder(directory.resolve("1")).open();
    server = createServer();
    group = founder.createGroup("test", List.of(NOTES_TABLE));
    groupPath = "/v1/groups/" + group.getId();
  }

  ApiServer createServer() {
    return new ApiServer(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        new ApiToken(TOKEN),
        Map.of("", founder, SECOND, second));
  }

  @AfterEach
  void stopServer() {
    server.close();
    second.close();
    founder.close();
  }

  /** Sends {@code body}: bytes and strings as they are, and other objects as JSON. */
  HttpResponse<InputStream> openStream(String method, String path, @Nullable Object body)
      throws Exception {
    byte[] bytes =
        body instanceof byte[] raw
            ? raw
            : body instanceof String text ? text.getBytes(UTF_8) : JSON.writeValueAsBytes(body);
    return HTTP.send(
        HttpRequest.newBuilder(URI.create(server.getLocalUrl() + path))
            .header("Authorization", "Bearer " + TOKEN)
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(bytes))
            .build(),
        HttpResponse.BodyHandlers.ofInputStream());
  }

  Reply sendRequest(String method, String path, @Nullable Object body) throws Exception {
    HttpResponse<InputStream> response = openStream(method, path, body);
    return new Reply(
        response.statusCode(), response.headers(), JSON.readTree(response.body().readAllBytes()));
  }

  /** Opens a connection and writes {@code text}, with CRLF for each line break. */
  Socket sendRaw(String text) throws IOException {
    Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), URI.create(server.getLocalUrl()).getPort());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(text.replace("\n", "\r\n").getBytes(UTF_8));
    return socket;
  }

  static String formatHead(String methodAndPath, String... headers) {
    return methodAndPath
        + " HTTP/1.1\nAuthorization: Bearer "
        + TOKEN
        + "\n"
        + Arrays.stream(headers).map(header -> header + "\n").collect(Collectors.joining())
        + "\n";
  }

  static String readToEnd(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  static Map<String, Object> toTransaction(String... statements) {
    return Map.of("statements", Arrays.stream(statements).map(sql -> Map.of("sql", sql)).toList());
  }
}
