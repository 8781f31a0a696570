package app.dunhollow.db.server.node;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Sends blocking requests to an {@link ApiServer}. Thread-safe. */
public final class ApiClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

  private final String baseUrl;
  private final String apiToken;
  private final Duration requestTimeout;

  /** {@code baseUrl} is the part of each URL that precedes {@code /v1}. */
  public ApiClient(String baseUrl, String apiToken) {
    this(baseUrl, apiToken, REQUEST_TIMEOUT);
  }

  /**
   * {@code requestTimeout} limits the wait for a response, in addition to the server's own wait.
   */
  public ApiClient(String baseUrl, String apiToken, Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
    this.baseUrl = baseUrl;
    this.apiToken = apiToken;
  }

  public static String getGroupPath(String groupId, String resource) {
    return "/v1/groups/" + groupId + "/" + resource;
  }

  /**
   * Returns the path of a status request that waits up to {@code timeout} for {@code condition}.
   */
  public static String getWaitPath(String groupId, String condition, Duration timeout) {
    return getGroupPath(groupId, "status?wait=" + condition + "&timeout_ms=" + timeout.toMillis());
  }

  public String getBaseUrl() {
    return baseUrl;
  }

  /**
   * Sends a request, and throws {@link UncheckedIOException} if no response arrives.
   *
   * @param path starts with {@code /v1}
   * @param body becomes JSON, unless it is a {@link HttpRequest.BodyPublisher}
   * @param serverWait how long the request asks the server to wait, which extends the timeout
   */
  public <T> HttpResponse<T> exchangeRequest(
      String method,
      String path,
      @Nullable Object body,
      Duration serverWait,
      HttpResponse.BodyHandler<T> bodyHandler) {
    try {
      HttpRequest.BodyPublisher publisher =
          body == null
              ? HttpRequest.BodyPublishers.noBody()
              : body instanceof HttpRequest.BodyPublisher bytes
                  ? bytes
                  : HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body));
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(baseUrl + path))
              .header("Authorization", "Bearer " + apiToken)
              .header(
                  "Content-Type",
                  body instanceof HttpRequest.BodyPublisher
                      ? "application/octet-stream"
                      : "application/json")
              .method(method, publisher)
              .timeout(serverWait.plus(requestTimeout))
              .build();
      return HTTP.send(request, bodyHandler);
    } catch (IOException e) {
      throw new UncheckedIOException("No response to " + method + " " + baseUrl + path, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted during " + method + " " + baseUrl + path, e);
    }
  }
}
