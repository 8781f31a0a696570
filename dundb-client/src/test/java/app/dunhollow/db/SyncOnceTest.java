package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.INSERT_CHORE;
import static app.dunhollow.db.TestDevices.SELECT_TITLES;
import static app.dunhollow.db.TestDevices.TIMEOUT;
import static app.dunhollow.db.TestDevices.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class SyncOnceTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);

  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void waitsNeedAnAnswerThatThePeerSentAfterTheCall() {
    Group founder = devices.foundGroup();
    Group member = devices.joinGroup("member", founder.createInvitation(InvitationOptions.DEFAULT));
    Device device = devices.getDevice("member");
    assertThat(device.syncOnce(TIMEOUT)).isTrue();

    // During a transaction, the founder keeps its connection but answers nothing.
    founder.runTransaction(
        transaction -> {
          Instant pausedAt = Instant.now();
          transaction.execute(INSERT_CHORE, "dishes");
          assertThat(device.syncOnce(SHORT_TIMEOUT)).isFalse();
          assertThat(member.awaitCaughtUp(SHORT_TIMEOUT).caughtUp()).isFalse();
          assertThat(member.getStatus().lastSyncedAt()).isBeforeOrEqualTo(pausedAt);
        });

    assertThat(device.syncOnce(TIMEOUT)).isTrue();
    assertThat(queryColumn(member, SELECT_TITLES)).containsExactly("dishes");
    assertThat(member.getStatus().caughtUp()).isTrue();
  }

  @Test
  void deviceWithAnUnreadableGroupIsNotSynced() throws IOException {
    String groupId = devices.foundGroup().getId();
    devices.getDevice("founder").close();
    try (var files =
        Files.newDirectoryStream(devices.getDirectory("founder").resolve("groups"), "*.db")) {
      Files.writeString(files.iterator().next(), "damaged");
    }

    Device device = devices.openDevice("founder");

    assertThat(device.getUnreadableGroupIds()).containsExactly(groupId);
    assertThat(device.syncOnce(TIMEOUT)).isFalse();
  }

  @Test
  void commitWithoutChangesWaitsForEarlierWrites() {
    Group founder = devices.foundGroup();
    String insert = "INSERT OR IGNORE INTO chores (id, title) VALUES ('1', 'dishes')";
    founder.execute(insert);

    Commit retry = founder.execute(insert);

    assertThat(retry.whenReplicated()).failsWithin(SHORT_TIMEOUT);
    devices.joinGroup("member", founder.createInvitation());
    assertThat(retry.whenReplicated()).succeedsWithin(TIMEOUT);
  }
}
