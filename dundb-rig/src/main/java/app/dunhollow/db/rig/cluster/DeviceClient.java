package app.dunhollow.db.rig.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client of one device's HTTP API. Methods that return a {@link Response} return error
 * responses too; the others throw {@link IllegalStateException} for them. All throw {@link
 * UncheckedIOException} if no response arrives. Thread-safe.
 */
public final class DeviceClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

  /** One SQL statement with the values of its placeholders. */
  public record Statement(String sql, List<?> params) {
    public static Statement of(String sql, Object... params) {
      return new Statement(sql, Arrays.asList(params));
    }
  }

  /** An HTTP status code and the JSON body, which is a missing node if the body is empty. */
  public record Response(int statusCode, JsonNode body) {
    public boolean isSuccess() {
      return statusCode / 100 == 2;
    }

    /** Returns the {@code code} of an error, or an empty string. */
    public String getErrorCode() {
      return body.path("code").asText();
    }

    /** Returns the body, or throws if this is an error. */
    public JsonNode requireSuccess() {
      if (!isSuccess()) {
        throw new IllegalStateException("Request failed with HTTP " + statusCode + ": " + body);
      }
      return body;
    }
  }

  private final String baseUrl;
  private final String apiToken;

  public DeviceClient(String baseUrl, String apiToken) {
    this.baseUrl = baseUrl;
    this.apiToken = apiToken;
  }

  /** Returns the URL that precedes {@code /v1}. */
  public String getBaseUrl() {
    return baseUrl;
  }

  /** Founds a group and returns its id. */
  public String createGroup(String name, List<String> schema) {
    return send("POST", "/v1/groups", Map.of("name", name, "schema", schema))
        .requireSuccess()
        .path("group_id")
        .asText();
  }

  /** Creates an invitation with the default role, expiry and use limit. */
  public String createInvitation(String groupId) {
    return send("POST", getGroupPath(groupId, "invitations"), Map.of())
        .requireSuccess()
        .path("invitation")
        .asText();
  }

  /** Redeems {@code invitation} and returns the status. */
  public JsonNode joinGroup(String invitation) {
    return send("POST", "/v1/joins", Map.of("invitation", invitation)).requireSuccess();
  }

  /** Erases the group from this device, unreplicated writes included. */
  public void forgetGroup(String groupId) {
    send("DELETE", "/v1/groups/" + groupId + "?discard_unreplicated=true", null).requireSuccess();
  }

  public JsonNode getStatus(String groupId) {
    return send("GET", getGroupPath(groupId, "status"), null).requireSuccess();
  }

  /**
   * Returns the status when {@code condition} holds, the join is rejected, or {@code timeout} ends.
   *
   * @param condition {@code writable}, {@code replicated} or {@code caught_up}
   */
  public JsonNode awaitStatus(String groupId, String condition, Duration timeout) {
    String resource = "status?wait=" + condition + "&timeout_ms=" + timeout.toMillis();
    return sendWithTimeout(
            "GET", getGroupPath(groupId, resource), null, timeout.plus(REQUEST_TIMEOUT))
        .requireSuccess();
  }

  /** Runs {@code statements} as one transaction. A success is the acknowledgement. */
  public Response execute(String groupId, List<Statement> statements) {
    return send("POST", getGroupPath(groupId, "execute"), Map.of("statements", statements));
  }

  public Response execute(String groupId, String sql, Object... params) {
    return execute(groupId, List.of(Statement.of(sql, params)));
  }

  public Response query(String groupId, String sql, Object... params) {
    return send("POST", getGroupPath(groupId, "query"), Statement.of(sql, params));
  }

  /** Returns the result of a query as an array of arrays. */
  public JsonNode queryRows(String groupId, String sql, Object... params) {
    return query(groupId, sql, params).requireSuccess().path("rows");
  }

  /** Sends any request; {@code path} starts with {@code /v1}, and {@code body} becomes JSON. */
  public Response send(String method, String path, @Nullable Object body) {
    return sendWithTimeout(method, path, body, REQUEST_TIMEOUT);
  }

  /** Like {@link #send}, but returns at the response's headers. The caller closes the body. */
  public HttpResponse<InputStream> openStream(String method, String path, @Nullable Object body) {
    return exchangeRequest(
        method, path, body, REQUEST_TIMEOUT, HttpResponse.BodyHandlers.ofInputStream());
  }

  public static String getGroupPath(String groupId, String resource) {
    return "/v1/groups/" + groupId + "/" + resource;
  }

  private Response sendWithTimeout(
      String method, String path, @Nullable Object body, Duration timeout) {
    HttpResponse<byte[]> response =
        exchangeRequest(method, path, body, timeout, HttpResponse.BodyHandlers.ofByteArray());
    try {
      return new Response(response.statusCode(), JSON.readTree(response.body()));
    } catch (IOException e) {
      throw new UncheckedIOException("Response to " + method + " " + path + " is not JSON", e);
    }
  }

  private <T> HttpResponse<T> exchangeRequest(
      String method,
      String path,
      @Nullable Object body,
      Duration timeout,
      HttpResponse.BodyHandler<T> bodyHandler) {
    try {
      HttpRequest.BodyPublisher publisher =
          body == null
              ? HttpRequest.BodyPublishers.noBody()
              : HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body));
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(baseUrl + path))
              .header("Authorization", "Bearer " + apiToken)
              .header("Content-Type", "application/json")
              .method(method, publisher)
              .timeout(timeout)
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
