package app.dunhollow.db.rig.cluster;

import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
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

  private final ApiClient api;

  public DeviceClient(String baseUrl, String apiToken) {
    api = new ApiClient(baseUrl, apiToken);
  }

  /** Returns the URL that precedes {@code /v1}. */
  public String getBaseUrl() {
    return api.getBaseUrl();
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
    return send("POST", ApiClient.getGroupPath(groupId, "invitations"), Map.of())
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
    return send("GET", ApiClient.getGroupPath(groupId, "status"), null).requireSuccess();
  }

  /**
   * Returns the status when {@code condition} holds, the join is rejected, or {@code timeout} ends.
   *
   * @param condition {@code writable}, {@code replicated} or {@code caught_up}
   */
  public JsonNode awaitStatus(String groupId, String condition, Duration timeout) {
    return exchangeJson("GET", ApiClient.getWaitPath(groupId, condition, timeout), null, timeout)
        .requireSuccess();
  }

  /** Runs {@code statements} as one transaction. A success is the acknowledgement. */
  public Response execute(String groupId, List<Statement> statements) {
    return send(
        "POST", ApiClient.getGroupPath(groupId, "execute"), Map.of("statements", statements));
  }

  public Response execute(String groupId, String sql, Object... params) {
    return execute(groupId, List.of(Statement.of(sql, params)));
  }

  public Response query(String groupId, String sql, Object... params) {
    return send("POST", ApiClient.getGroupPath(groupId, "query"), Statement.of(sql, params));
  }

  /** Returns the result of a query as an array of arrays. */
  public JsonNode queryRows(String groupId, String sql, Object... params) {
    return query(groupId, sql, params).requireSuccess().path("rows");
  }

  /** Sends any request; {@code path} starts with {@code /v1}, and {@code body} becomes JSON. */
  public Response send(String method, String path, @Nullable Object body) {
    return exchangeJson(method, path, body, Duration.ZERO);
  }

  /** Like {@link #send}, but returns at the response's headers. The caller closes the body. */
  public HttpResponse<InputStream> openStream(String method, String path, @Nullable Object body) {
    return api.exchangeRequest(
        method, path, body, Duration.ZERO, HttpResponse.BodyHandlers.ofInputStream());
  }

  private Response exchangeJson(
      String method, String path, @Nullable Object body, Duration serverWait) {
    HttpResponse<byte[]> response =
        api.exchangeRequest(
            method, path, body, serverWait, HttpResponse.BodyHandlers.ofByteArray());
    try {
      return new Response(response.statusCode(), JSON.readTree(response.body()));
    } catch (IOException e) {
      throw new UncheckedIOException("Response to " + method + " " + path + " is not JSON", e);
    }
  }
}
