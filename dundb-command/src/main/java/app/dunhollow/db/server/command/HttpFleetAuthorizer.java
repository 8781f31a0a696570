package app.dunhollow.db.server.command;

import app.dunhollow.db.FleetAuthorizer;
import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.PermissionDeniedException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Asks the operator's backend for each group's authorization; see docs/membership.md. */
final class HttpFleetAuthorizer implements FleetAuthorizer {
  private static final long TIMEOUT_SECONDS = 10;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpRequest.Builder template;

  HttpFleetAuthorizer(URI url, @Nullable String bearerToken) {
    try {
      template = HttpRequest.newBuilder(url).header("Content-Type", "application/json");
      if (bearerToken != null) {
        template.header("Authorization", "Bearer " + bearerToken.strip());
      }
    } catch (IllegalArgumentException e) {
      // The exception's message may quote the token.
      throw new InvalidRequestException(
          "Expected an http or https URL in --fleet-authorizer, and one line of ASCII in"
              + " DUNDB_AUTHORIZER_TOKEN");
    }
  }

  @Override
  public String authorizeGroup(String groupId) {
    HttpResponse<String> response =
        sendRequest(JSON.createObjectNode().put("group_id", groupId).toString());
    int status = response.statusCode();
    String message = "The fleet's authorizer answered with the status " + status;
    if (status == 401 || status == 403) {
      throw new PermissionDeniedException(message);
    } else if (status == 429 || status >= 500) {
      throw new BusyException(message);
    } else if (status / 100 != 2) {
      throw new InvalidRequestException(message);
    }
    try {
      JsonNode authorization = JSON.readTree(response.body()).path("authorization");
      if (!authorization.isTextual()) {
        throw new InvalidRequestException(message + ", but without the text field authorization");
      }
      return authorization.asText();
    } catch (JsonProcessingException e) {
      throw new InvalidRequestException(message + ", but with malformed JSON", e);
    }
  }

  private HttpResponse<String> sendRequest(String body) {
    CompletableFuture<HttpResponse<String>> response =
        client.sendAsync(
            template.copy().POST(HttpRequest.BodyPublishers.ofString(body)).build(),
            HttpResponse.BodyHandlers.ofString());
    try {
      // A request's own timeout does not cover the response's body.
      return response.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw new BusyException("The fleet's authorizer is unreachable: " + e.getCause());
    } catch (TimeoutException e) {
      throw new BusyException("The fleet's authorizer did not answer in " + TIMEOUT_SECONDS + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BusyException("The request to the fleet's authorizer was interrupted");
    } finally {
      response.cancel(true);
    }
  }
}
