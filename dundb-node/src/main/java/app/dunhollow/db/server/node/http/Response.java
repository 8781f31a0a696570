package app.dunhollow.db.server.node.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** A status, headers, and a body that is either complete or continued by a {@link BodyStream}. */
public final class Response {
  final HttpResponseStatus status;
  final HttpHeaders headers = new DefaultHttpHeaders();
  final byte[] content;
  @Nullable BodyStream stream;

  private Response(HttpResponseStatus status, byte[] content) {
    this.status = status;
    this.content = content;
    headers.set("Cache-Control", "no-store").set("X-Content-Type-Options", "nosniff");
  }

  public static Response of(HttpResponseStatus status, String contentType, byte[] content) {
    return new Response(status, content).setHeader("Content-Type", contentType);
  }

  public static Response ofNoContent() {
    return new Response(HttpResponseStatus.NO_CONTENT, new byte[0]);
  }

  /** Returns a successful response whose body is {@code firstChunk} and then {@code stream}. */
  public static Response ofStream(String contentType, byte[] firstChunk, BodyStream stream) {
    Response response = of(HttpResponseStatus.OK, contentType, firstChunk);
    response.stream = stream;
    return response;
  }

  /** Returns a response whose body is the {@code byteCount} bytes of {@code stream}. */
  public static Response ofStream(
      HttpResponseStatus status, String contentType, BodyStream stream, long byteCount) {
    Response response = of(status, contentType, new byte[0]);
    response.stream = stream;
    return response.setHeader("Content-Length", Long.toString(byteCount));
  }

  public Response setHeader(String name, String value) {
    headers.set(name, value);
    return this;
  }
}
