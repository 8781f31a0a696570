package app.dunhollow.db.cli.user;

import app.dunhollow.db.Role;
import app.dunhollow.db.cli.TerminalText;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb invite}. */
@Command(
    name = "invite",
    description = "Create an invitation, and print it as text and as a QR code.")
public final class InviteCommand extends DeviceCommand {
  @Mixin private final GroupOption group = new GroupOption();

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "admin, writer or reader. Default: writer.")
  private Role role = Role.WRITER;

  @Option(
      names = "--expires-in",
      paramLabel = "SECONDS",
      description = "How long it admits devices. Default: 7 days; 15 minutes with --link-device.")
  private @Nullable Integer expiresInSeconds;

  @Option(
      names = "--max-uses",
      paramLabel = "N",
      description = "How many devices it admits. Default: no limit; 1 with --link-device.")
  private @Nullable Integer maxUses;

  @Option(
      names = "--link-device",
      description = "Add a device to your own member, instead of a new member.")
  private boolean linkDevice;

  @Option(
      names = "--qr",
      negatable = true,
      description = "Draw the QR code on standard error. Default: only on a terminal.")
  private @Nullable Boolean drawQrCode;

  @Override
  void runCommand(DeviceSession session) throws IOException {
    String groupId = group.selectGroupId(session);
    JsonNode options =
        Json.MAPPER
            .createObjectNode()
            .put("role", role.name())
            .put("expires_in_seconds", expiresInSeconds)
            .put("max_uses", maxUses)
            .put("link_device", linkDevice);
    JsonNode result =
        session.sendRequest("POST", ApiClient.getGroupPath(groupId, "invitations"), options);
    String invitation = result.path("invitation").asText();
    if (Objects.requireNonNullElse(drawQrCode, TerminalText.isInteractive() && !isJson())) {
      TerminalQrCode.drawLines(invitation).forEach(getErr()::println);
    }
    printResult(result, invitation);
    awaitReplication(session, groupId);
  }
}
