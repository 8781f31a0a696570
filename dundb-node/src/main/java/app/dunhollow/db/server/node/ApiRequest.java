package app.dunhollow.db.server.node;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.json.JsonObject;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An authenticated request to one device.
 *
 * @param path the segments that matched {@code route}
 * @param executor the pool of {@code route}
 * @param streamExecutor encodes the later chunks of a result
 * @param finished completes when the response has been sent or the client has disconnected
 */
record ApiRequest(
    Device device,
    Router.Route route,
    List<String> path,
    Map<String, List<String>> queryParameters,
    HttpHeaders headers,
    InputStream body,
    Executor executor,
    Executor streamExecutor,
    CompletableFuture<Void> finished) {
  static final String GROUP_PATH = "/v1/groups/{group_id}";

  private static final long DEFAULT_WAIT_TIMEOUT_MILLIS = 30_000;

  Group getGroup() {
    return device.getGroup(getPathParameter("group_id"));
  }

  String getPathParameter(String name) {
    return path.get(route.segments().indexOf("{" + name + "}"));
  }

  @Nullable String getQueryParameter(String name) {
    List<String> values = queryParameters.get(name);
    return values == null ? null : values.get(0);
  }

  long getWaitTimeoutMillis() {
    String timeout = getQueryParameter("timeout_ms");
    return timeout == null ? DEFAULT_WAIT_TIMEOUT_MILLIS : parseUnsigned("timeout_ms", timeout);
  }

  JsonObject parseBody(String... allowedFields) {
    return JsonObject.parse(body, allowedFields);
  }

  /** Runs {@code cleanup} on {@link #executor} once {@link #finished} completes. */
  void runWhenFinished(Runnable cleanup) {
    finished
        .thenRunAsync(cleanup, executor)
        .exceptionally(
            failure -> {
              LoggerFactory.getLogger(ApiRequest.class)
                  .warn("Cleanup of {} failed", route, failure);
              return null;
            });
  }

  static long parseUnsigned(String name, String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new InvalidRequestException(
          "Parameter " + name + " is invalid, expected an integer of at least 0");
    }
    return Long.parseLong(text);
  }
}
