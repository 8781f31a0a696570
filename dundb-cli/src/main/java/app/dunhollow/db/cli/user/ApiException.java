package app.dunhollow.db.cli.user;

import app.dunhollow.db.ScriptStatement;
import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.cli.ExitCode;
import app.dunhollow.db.error.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;

/** An error response of the HTTP API. */
final class ApiException extends CommandException {
  private static final long serialVersionUID = 1L;

  private final transient JsonNode body;

  ApiException(JsonNode body) {
    this(body, "");
  }

  private ApiException(JsonNode body, String prefix) {
    super(
        findExitCode(body.path("code").asText()),
        prefix + body.path("code").asText() + ": " + body.path("message").asText());
    this.body = body;
  }

  /** Adds the line of the failed one of the request's {@code statements}, if that is known. */
  ApiException withLineNumber(List<ScriptStatement> statements) {
    int index = body.path("statement_index").asInt(statements.size() == 1 ? 0 : -1);
    return index < 0
        ? this
        : new ApiException(body, "line " + statements.get(index).lineNumber() + ": ");
  }

  boolean hasCode(ErrorCode expected) {
    return expected.name().equals(body.path("code").asText());
  }

  private static ExitCode findExitCode(String code) {
    return Arrays.stream(ErrorCode.values())
        .filter(known -> known.name().equals(code))
        .map(ExitCode::forErrorCode)
        .findFirst()
        .orElse(code.equals("UNAUTHENTICATED") ? ExitCode.PERMISSION_DENIED : ExitCode.FAILURE);
  }
}
