package app.dunhollow.db.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.InvalidRequestException;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The headers by which a browser lets a page of another origin call the API. */
class CorsPolicyTest extends ApiFixture {
  private static final String ALLOW_ORIGIN = "Access-Control-Allow-Origin";
  private static final String ORIGIN = "https://app.example.org";

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @Override
  ApiServer createServer() {
    return new ApiServer(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()),
        new ApiToken(TOKEN),
        Map.of("", founder),
        new CorsPolicy(
            List.of("HTTPS://App.example.org:443/", "http://[::1]:5173", "capacitor://localhost")));
  }

  @ParameterizedTest
  @ValueSource(strings = {ORIGIN, "http://[::1]:5173", "capacitor://localhost"})
  void preflightOfAListedOriginNeedsNoToken(String origin) throws Exception {
    HttpResponse<?> response = sendFromOrigin(origin, "OPTIONS", "/v1/groups", "none");

    assertThat(response.statusCode()).isEqualTo(204);
    assertThat(response.headers().allValues(ALLOW_ORIGIN)).containsExactly(origin);
    assertThat(response.headers().firstValue("Access-Control-Allow-Headers").orElseThrow())
        .contains("Authorization", "Content-Type");
  }

  @Test
  void listedOriginCanReadResultsStreamsAndErrorsButStillNeedsTheToken() throws Exception {
    List<HttpResponse<?>> responses =
        List.of(
            sendFromOrigin(ORIGIN, "GET", "/v1/groups", TOKEN),
            sendFromOrigin(ORIGIN, "GET", groupPath + "/events", TOKEN),
            sendFromOrigin(ORIGIN, "GET", "/v1/unknown", TOKEN),
            sendFromOrigin(ORIGIN, "GET", "/v1/groups", "wrong"));

    assertThat(responses).map(HttpResponse::statusCode).containsExactly(200, 200, 404, 401);
    assertThat(responses)
        .map(response -> response.headers().allValues(ALLOW_ORIGIN))
        .containsOnly(List.of(ORIGIN));
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://app.example.org", ORIGIN + ":8443", ORIGIN + ".example", "null"})
  void otherOriginGetsNoPermission(String origin) throws Exception {
    // A response that was shared between requests would keep this one's header.
    sendFromOrigin(ORIGIN, "GET", "/", TOKEN);

    assertThat(sendFromOrigin(origin, "OPTIONS", "/v1/groups", "none").statusCode()).isEqualTo(401);
    for (String path : List.of("/", "/v1/groups")) {
      assertThat(sendFromOrigin(origin, "GET", path, TOKEN).headers().firstValue(ALLOW_ORIGIN))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "null", "", "example.org", "https://*.example.org", ORIGIN + "/app"})
  void invalidOriginIsRefused(String origin) {
    assertThatThrownBy(() -> new CorsPolicy(List.of(origin)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("--cors-origin");
  }

  private HttpResponse<?> sendFromOrigin(String origin, String method, String path, String token)
      throws Exception {
    HttpResponse<InputStream> response =
        client.send(
            HttpRequest.newBuilder(URI.create(server.getLocalUrl() + path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header("Origin", origin)
                .header("Access-Control-Request-Method", "POST")
                .header("Authorization", "Bearer " + token)
                .build(),
            HttpResponse.BodyHandlers.ofInputStream());
    response.body().close();
    return response;
  }
}
