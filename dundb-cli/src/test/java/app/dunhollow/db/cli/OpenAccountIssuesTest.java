package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of accounts; see docs/known-issues.md. */
class OpenAccountIssuesTest extends AccountFleet {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(15);

  @Test
  @ExpectedToFail("A removal that a group refuses is dropped, and leaves only a last_error")
  void accountIsNotSyncedWhileItsRemovedDeviceIsAnotherMemberOfAGroup() {
    Group club = openDevice("friend").createGroup("Club", SCHEMA);
    Device phone = openDevice("phone");
    Device tablet = openDevice("tablet");
    joinGroup(phone, club, Role.WRITER);
    joinGroup(tablet, club, Role.WRITER);
    phone.getAccount().create();
    tablet.getAccount().link(phone.getAccount().createLinkCode());
    awaitSynced(tablet);
    String tabletId = tablet.getId();
    tablet.close();
    awaitSynced(phone);

    phone.getAccount().removeDevice(tabletId);
    AccountStatus status = phone.getAccount().awaitSynced(SYNC_TIMEOUT);

    assertThat(status.synced() && listDeviceIds(club).contains(tabletId))
        .as("synced, while the group lists the removed device: %s", status)
        .isFalse();
  }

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
