package app.dunhollow.db.server.node.http;

import io.netty.handler.codec.http.HttpRequest;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The application behind an {@link HttpServer}. Called on network threads, so it never blocks. */
public interface RequestHandler {
  /**
   * Returns the response that answers or refuses a request before its body is buffered, or null.
   */
  @Nullable Response authenticateRequest(HttpRequest head);

  /** Returns whether the handler reads the body while it arrives, and limits its size itself. */
  default boolean streamsBody(HttpRequest head) {
    return false;
  }

  /**
   * Starts to serve a request, which is complete unless {@link #streamsBody} holds.
   *
   * @param finished completes when the response has been sent or the client has disconnected
   */
  CompletableFuture<Response> handleRequest(
      HttpRequest head, InputStream body, CompletableFuture<Void> finished);

  /** Adds the headers that depend on {@code head} to any response, just before it is sent. */
  default void addHeaders(HttpRequest head, Response response) {}

  /** Returns the response to a request that the server or the application failed to serve. */
  Response createErrorResponse(Throwable failure);
}
