package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DeviceRemovalCommandTest {
  @TempDir Path directory;

  @Test
  void commandsReportAPendingAndACompletedRemoval() {
    try (Device phone = Device.builder(directory.resolve("phone")).listen("127.0.0.1:0").open()) {
      Group group = phone.createGroup("Home", List.of());
      InvitationOptions admin = InvitationOptions.DEFAULT.withRole(Role.ADMIN);
      runOn("admin", "join", group.createInvitation(admin).text()).requireSuccess();
      runOn("tablet", "join", group.createInvitation(InvitationOptions.LINK_DEVICE).text())
          .requireSuccess();

      assertThat(runOn("tablet", "members", "--remove-device=" + phone.getId()).errors())
          .contains(phone.getId() + " stays a member until");

      group.removeMember(group.getMembers().get(1).id());
      assertThat(runOn("admin", "sync").errors()).contains("whose state is REMOVED");
    }
  }

  private CommandResult runOn(String device, String... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Arrays.stream(arguments), Stream.of("--data-dir=" + directory.resolve(device)))
            .toArray(String[]::new));
  }
}
