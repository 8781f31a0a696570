package app.dunhollow.db.cli.user;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects one group of a device. */
final class GroupOption {
  @Option(
      names = {"-g", "--group"},
      paramLabel = "GROUP",
      description = "The id or name of the group. Needed only if the device has several.")
  private @Nullable String selector;

  /** Returns the status of the selected groups, which are all groups without the option. */
  List<JsonNode> selectGroups(DeviceSession session) throws IOException {
    List<JsonNode> groups = session.listGroups();
    if (selector == null) {
      return groups;
    }
    for (String field : List.of("group_id", "name")) {
      List<JsonNode> matches =
          groups.stream()
              .filter(group -> Objects.equals(group.path(field).textValue(), selector))
              .toList();
      if (!matches.isEmpty()) {
        return matches;
      }
    }
    // The name of an unreadable group is unknown.
    session.checkReadable(groups);
    throw new NotFoundException(
        "No group has the id or name \"" + selector + "\"; `dundb status` lists them");
  }

  String selectGroupId(DeviceSession session) throws IOException {
    List<JsonNode> groups = selectGroups(session);
    if (groups.isEmpty()) {
      throw new NotFoundException("This device has no group; start with create, import or join");
    }
    if (groups.size() > 1) {
      throw new InvalidRequestException(
          groups.size() + " groups match; pass --group=ID with an id from `dundb status`");
    }
    return groups.get(0).path("group_id").asText();
  }
}
