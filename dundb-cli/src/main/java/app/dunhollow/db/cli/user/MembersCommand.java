package app.dunhollow.db.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.Role;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb members}. */
@Command(
    name = "members",
    description = "List the members of a group, after changing or removing some.")
public final class MembersCommand extends DeviceCommand {
  @Mixin private final GroupOption group = new GroupOption();

  @Option(
      names = "--set-role",
      paramLabel = "MEMBER_ID=ROLE",
      description = "Make a member an admin, writer or reader.")
  private Map<String, Role> rolesByMemberId = new LinkedHashMap<>();

  @Option(
      names = "--remove",
      paramLabel = "MEMBER_ID",
      description = "Remove a member with all of its devices.")
  private List<String> removedMemberIds = new ArrayList<>();

  @Option(names = "--remove-device", paramLabel = "DEVICE_ID", description = "Remove one device.")
  private List<String> removedDeviceIds = new ArrayList<>();

  @Option(
      names = "--confirm-device",
      paramLabel = "DEVICE_ID",
      description = "Confirm a device that waits for an admin.")
  private List<String> confirmedDeviceIds = new ArrayList<>();

  @Option(
      names = "--require-feature-level",
      paramLabel = "N",
      description =
          "Raise the group's feature level now. Devices of an older release must then upgrade.")
  private @Nullable Integer requiredLevel;

  @Override
  void runCommand(DeviceSession session) throws IOException {
    String groupId = group.selectGroupId(session);
    String path = ApiClient.getGroupPath(groupId, "members");
    for (Map.Entry<String, Role> change : rolesByMemberId.entrySet()) {
      session.sendRequest(
          "PATCH",
          path + "/" + URLEncoder.encode(change.getKey(), UTF_8),
          Map.of("role", change.getValue()));
    }
    for (String memberId : removedMemberIds) {
      session.sendRequest("DELETE", path + "/" + URLEncoder.encode(memberId, UTF_8), null);
    }
    String devicesPath = ApiClient.getGroupPath(groupId, "devices") + "/";
    for (String deviceId : confirmedDeviceIds) {
      session.sendRequest(
          "POST", devicesPath + URLEncoder.encode(deviceId, UTF_8) + "/confirmation", null);
    }
    for (String deviceId : removedDeviceIds) {
      session.sendRequest("DELETE", devicesPath + URLEncoder.encode(deviceId, UTF_8), null);
    }
    if (requiredLevel != null) {
      session.sendRequest(
          "PUT", ApiClient.getGroupPath(groupId, "feature-level"), Map.of("level", requiredLevel));
    }
    if (requiredLevel != null
        || !rolesByMemberId.isEmpty()
        || !removedMemberIds.isEmpty()
        || !removedDeviceIds.isEmpty()
        || !confirmedDeviceIds.isEmpty()) {
      awaitReplication(session, groupId);
    }
    JsonNode result = session.sendRequest("GET", path, null);
    printMembers(result);
    reportPendingRemovals(result);
  }

  private void reportPendingRemovals(JsonNode result) {
    for (JsonNode deviceIds : result.findValues("device_ids")) {
      for (JsonNode deviceId : deviceIds) {
        if (removedDeviceIds.contains(deviceId.asText())) {
          getErr()
              .println(
                  "Device "
                      + deviceId.asText()
                      + " stays a member until a majority of the hosts, or else another admin, has stored its removal.");
        }
      }
    }
  }

  private void printMembers(JsonNode result) {
    if (isJson()) {
      getOut().println(result);
      return;
    }
    TablePrinter table = new TablePrinter(getOut(), List.of("member_id", "role", "device_id"));
    for (JsonNode member : result.path("members")) {
      for (JsonNode deviceId : member.path("device_ids")) {
        table.addRow(
            List.of(
                member.path("member_id").asText(),
                member.path("role").asText(),
                deviceId.asText()));
      }
    }
    table.flushRows();
    for (JsonNode member : result.path("members")) {
      for (JsonNode deviceId : member.path("unconfirmed_device_ids")) {
        getErr()
            .println(
                "Device "
                    + deviceId.asText()
                    + " of member "
                    + member.path("member_id").asText()
                    + " waits for --confirm-device.");
      }
    }
  }
}
