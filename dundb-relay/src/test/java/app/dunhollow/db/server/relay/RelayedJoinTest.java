package app.dunhollow.db.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Devices with real sockets and disks that reach each other only through a relay. */
class RelayedJoinTest extends NetworkFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void writerThatTheInvitationDoesNotNameAdmits(@TempDir Path directory) throws Exception {
    try (Device writer = Device.builder(directory.resolve("writer")).open();
        Device joiner = Device.builder(directory.resolve("joiner")).open()) {
      String invitation;
      try (Device founder =
          Device.builder(directory.resolve("founder")).relay(relay.getAddress().uri()).open()) {
        Group founded =
            founder.createGroup("Home", List.of("CREATE TABLE chores (title TEXT PRIMARY KEY)"));
        founded.execute("INSERT INTO chores VALUES ('Sweep')");
        invitation = founded.createInvitation().text();
        writer.joinGroup(invitation).awaitWritable(TIMEOUT);
      }

      Group joined = joiner.joinGroup(invitation);
      joined.awaitWritable(TIMEOUT);

      joined.execute("INSERT INTO chores VALUES ('Cook')");
      assertThat(joined.query("SELECT title FROM chores").rows()).hasSize(2);
    }
  }
}
