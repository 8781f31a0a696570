package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of accounts; see docs/known-issues.md. */
class OpenAccountIssuesTest extends AccountFleet {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(15);

  @Test
  @ExpectedToFail("The join of a group that the operator has deleted waits for a donor forever")
  void restoreEndsAlthoughTheOperatorHasDeletedAGroup() {
    Device phone = openDevice("phone");
    String key = phone.getAccount().create();
    Group home = phone.createGroup("Home", SCHEMA);
    String homeId = home.getId();
    writeNote(home, "first");
    awaitSynced(phone);
    phone.close();
    CommandResult.runCommand("fleet", "group", "delete", "--dir=" + fleet.directory(), "--", homeId)
        .requireSuccess();

    Device restored = openDevice("restored");
    restored.getAccount().restore(key);

    assertThat(restored.getAccount().awaitSynced(SYNC_TIMEOUT).pendingGroupIds()).isEmpty();
  }
}
