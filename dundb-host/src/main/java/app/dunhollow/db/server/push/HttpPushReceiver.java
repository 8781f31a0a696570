package app.dunhollow.db.server.push;

import app.dunhollow.db.error.InvalidRequestException;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Posts {@code {"tokens": [...]}} to one URL. It follows no redirect. */
public final class HttpPushReceiver implements PushReceiver {
  private static final long TIMEOUT_SECONDS = 10;

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpRequest.Builder template;

  /**
   * @throws InvalidRequestException unless {@code url} is an HTTP or HTTPS URL without a password,
   *     and {@code bearerToken} fits into a header
   */
  public HttpPushReceiver(String url, @Nullable String bearerToken) {
    try {
      URI uri = URI.create(url);
      if (uri.getUserInfo() != null) {
        throw new IllegalArgumentException("The HTTP client ignores user information");
      }
      template = HttpRequest.newBuilder(uri).header("Content-Type", "application/json");
      if (bearerToken != null) {
        template.header("Authorization", "Bearer " + bearerToken.strip());
      }
    } catch (IllegalArgumentException e) {
      // The exception's message may quote a secret.
      throw new InvalidRequestException(
          "Expected an http or https URL without user information in --push-url, and one line of"
              + " ASCII in DUNDB_PUSH_BEARER_TOKEN");
    }
  }

  @Override
  public CompletableFuture<Void> postTokens(List<String> tokens) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    tokens.forEach(body.putArray("tokens")::add);
    CompletableFuture<HttpResponse<Void>> response =
        client.sendAsync(
            template.copy().POST(HttpRequest.BodyPublishers.ofString(body.toString())).build(),
            HttpResponse.BodyHandlers.discarding());
    // A request's own timeout does not cover the response's body.
    return response
        .thenAccept(HttpPushReceiver::checkStatus)
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .whenComplete((result, failure) -> response.cancel(true));
  }

  private static void checkStatus(HttpResponse<Void> response) {
    if (response.statusCode() / 100 != 2) {
      throw new CompletionException(
          new IOException("The status is " + response.statusCode() + ", expected 2xx"));
    }
  }
}
