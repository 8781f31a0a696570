package app.dunhollow.db.cli.user;

import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.cli.ExitCode;
import app.dunhollow.db.error.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;

/** An error response of the HTTP API. */
final class ApiException extends CommandException {
  private static final long serialVersionUID = 1L;

  private final String code;

  ApiException(JsonNode body) {
    super(
        findExitCode(body.path("code").asText()),
        body.path("code").asText() + ": " + body.path("message").asText());
    code = body.path("code").asText();
  }

  boolean hasCode(ErrorCode expected) {
    return expected.name().equals(code);
  }

  private static ExitCode findExitCode(String code) {
    return Arrays.stream(ErrorCode.values())
        .filter(known -> known.name().equals(code))
        .map(ExitCode::forErrorCode)
        .findFirst()
        .orElse(code.equals("UNAUTHENTICATED") ? ExitCode.PERMISSION_DENIED : ExitCode.FAILURE);
  }
}
