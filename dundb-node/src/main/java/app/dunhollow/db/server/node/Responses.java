package app.dunhollow.db.server.node;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.server.node.http.Response;
import app.dunhollow.db.server.node.json.JsonOutput;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The JSON responses of the HTTP API, errors included. */
final class Responses {
  private static final Logger LOG = LoggerFactory.getLogger(Responses.class);
  private static final String RETRY_AFTER_SECONDS = "1";

  record ErrorBody(
      String code,
      String message,
      boolean retryable,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable NamedStatus status,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer statementIndex) {}

  private Responses() {}

  static Response createJson(HttpResponseStatus status, Object body) {
    return Response.of(status, JsonOutput.CONTENT_TYPE, JsonOutput.toBytes(body));
  }

  static Response createOk(Object body) {
    return createJson(HttpResponseStatus.OK, body);
  }

  static Response createUnauthenticated() {
    String message =
        "Expected the header \"Authorization: Bearer TOKEN\", with the value of DUNDB_API_TOKEN or of the file api-token in the data directory";
    return createJson(
            HttpResponseStatus.UNAUTHORIZED,
            new ErrorBody("UNAUTHENTICATED", message, false, null, null))
        .setHeader("WWW-Authenticate", "Bearer");
  }

  static Response createError(Throwable failure, @Nullable NamedStatus groupStatus) {
    ErrorBody body = createErrorBody(failure, groupStatus);
    Response response =
        createJson(
            failure instanceof DunDbException known
                ? getHttpStatus(known.getCode())
                : HttpResponseStatus.INTERNAL_SERVER_ERROR,
            body);
    return body.retryable() ? response.setHeader("Retry-After", RETRY_AFTER_SECONDS) : response;
  }

  static ErrorBody createErrorBody(Throwable failure, @Nullable NamedStatus groupStatus) {
    if (failure instanceof DunDbException known) {
      return new ErrorBody(
          known.getCode().name(),
          known.getMessage(),
          known.isRetryable(),
          groupStatus,
          known.getStatementIndex());
    }
    LOG.error("An HTTP request failed", failure);
    return new ErrorBody(
        "INTERNAL_ERROR", "Internal error; the node's log has the cause", false, null, null);
  }

  private static HttpResponseStatus getHttpStatus(ErrorCode code) {
    return switch (code) {
      case ATTACHMENT_ERASED -> HttpResponseStatus.GONE;
      case NOT_YET_SYNCED, BUSY, ATTACHMENT_UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
      case INVALID_REQUEST, INVALID_SQL, UNSUPPORTED_SCHEMA, INVALID_INVITATION ->
          HttpResponseStatus.BAD_REQUEST;
      case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
      case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
      case CONSTRAINT_VIOLATION, FEATURE_LEVEL_TOO_LOW -> HttpResponseStatus.CONFLICT;
      case LIMIT_EXCEEDED -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case STORAGE_FULL -> HttpResponseStatus.INSUFFICIENT_STORAGE;
      default -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
    };
  }
}
