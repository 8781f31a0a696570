package app.dunhollow.db.cli.user;

import app.dunhollow.db.error.InvalidRequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code dundb push-token}. */
@Command(
    name = "push-token",
    description = "Set or delete the token by which the hosts wake this device.")
public final class PushTokenCommand extends DeviceCommand {
  @Parameters(arity = "0..1", paramLabel = "TOKEN", description = "Opaque; at most 1,024 bytes.")
  private @Nullable String token;

  @Option(names = "--delete", description = "Stop the pushes to this device.")
  private boolean delete;

  @Override
  void runCommand(DeviceSession session) throws IOException {
    if (delete == (token != null)) {
      throw new InvalidRequestException("Expected either TOKEN or --delete");
    }
    session.sendRequest(
        delete ? "DELETE" : "PUT", "/v1/push-token", token == null ? null : Map.of("token", token));
    Duration timeout = getReplicationTimeout();
    if (session.getEmbeddedDevice() != null && !session.getEmbeddedDevice().syncOnce(timeout)) {
      getErr()
          .println(
              "Saved on this device, but not yet at its hosts. Run `dundb node` or `dundb sync` to deliver it.");
    }
    printResult(
        Json.MAPPER.createObjectNode(),
        delete ? "Deleted the push token." : "Saved the push token.");
  }
}
