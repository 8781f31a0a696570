package app.dunhollow.db.cli.user;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.SyncError;
import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.cli.ExitCode;
import app.dunhollow.db.cli.TerminalText;
import app.dunhollow.db.error.DunDbException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What {@code dundb join} shows of a group's status.
 *
 * @param totalBytes 0 while it is unknown
 */
record JoinProgress(
    String groupId, GroupState state, long receivedBytes, long totalBytes, @Nullable String error) {
  /**
   * A join that has begun. An embedded device is called directly, so no HTTP or JSON code loads.
   */
  record Source(DeviceSession session, String groupId) {
    JoinProgress awaitWritable(Duration timeout) throws IOException {
      Device device = session.getEmbeddedDevice();
      return device == null
          ? fromJson(session.awaitStatus(groupId, "writable", timeout))
          : fromStatus(device.getGroup(groupId).awaitWritable(timeout));
    }

    JsonNode readStatus() throws IOException {
      return session.awaitStatus(groupId, "writable", Duration.ZERO);
    }
  }

  static Source startJoin(DeviceSession session, String invitation) throws IOException {
    Device device = session.getEmbeddedDevice();
    if (device == null) {
      JsonNode status = session.sendRequest("POST", "/v1/joins", Map.of("invitation", invitation));
      return new Source(session, status.path("group_id").asText());
    }
    try {
      Group group = device.joinGroup(invitation);
      return new Source(session, group.getId());
    } catch (DunDbException e) {
      throw new CommandException(
          ExitCode.forErrorCode(e.getCode()), e.getCode() + ": " + e.getMessage());
    }
  }

  private static JoinProgress fromJson(JsonNode status) {
    return new JoinProgress(
        status.path("group_id").asText(),
        GroupState.valueOf(status.path("state").asText()),
        status.path("bytes_received").asLong(),
        status.path("bytes_total").asLong(),
        status.hasNonNull("last_error") ? StatusCommand.formatError(status) : null);
  }

  private static JoinProgress fromStatus(GroupStatus status) {
    SyncError error = status.lastError();
    return new JoinProgress(
        status.groupId(),
        status.state(),
        status.bytesReceived(),
        status.bytesTotal() == null ? 0 : status.bytesTotal(),
        error == null ? null : TerminalText.escapeControls(error.code() + ": " + error.message()));
  }
}
