package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.InvitationOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The key restores a group once the command that has added it to the device has ended. */
class AccountCommandsTest extends AccountFleet {
  @Test
  void keyRestoresAJoinedGroup() {
    Group club = openDevice("friend").createGroup("Club", SCHEMA);
    writeNote(club, "first");

    checkRestoreAfterCommand("join", club.createInvitation(InvitationOptions.DEFAULT).text());
  }

  @Test
  void keyRestoresAnImportedGroup() throws IOException {
    Path dump =
        Files.writeString(
            directory.resolve("dump.sql"), SCHEMA.get(0) + "; INSERT INTO notes VALUES ('first');");

    checkRestoreAfterCommand("import", dump.toString());
  }

  private void checkRestoreAfterCommand(String command, String argument) {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    awaitSynced(phone);
    phone.close();

    String groupId =
        CommandResult.runCommand(
                command,
                "-d",
                directory.resolve("phone").toString(),
                "--fleet",
                fleet.getClientFile(),
                "--replication-timeout=60",
                argument)
            .requireSuccess();

    Device restored = restoreDevice("restored", key);
    assertThat(listGroupIds(restored)).containsExactly(groupId);
    assertThat(readNotes(restored.getGroups().get(0))).containsExactly("first");
  }
}
