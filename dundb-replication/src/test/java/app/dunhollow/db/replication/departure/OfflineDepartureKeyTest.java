package app.dunhollow.db.replication.departure;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class OfflineDepartureKeyTest {
  @Test
  void offlineWriteIsReadableAfterAllItsKeyHoldersLeave() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine author = group.addMember();
    // This departure makes the author's next write create a key.
    group.addMember().applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    List<TestMachine> host = List.of(group.hosts.get(0));
    group.partition(List.of(author, group.founder), host);
    group.partition(List.of(author), List.of(group.founder));
    TestMachine admin =
        group.startJoin(
            group.founder.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 0, false)));
    group.partition(List.of(author, group.hosts.get(0)), List.of(admin));
    group.waitUntilQuiet();
    author.writeRow("row");
    author.applyEdit(MembershipEditor::createLeave);
    group.founder.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();

    // The host receives the author's departure before the admin's admission.
    group.founder.powerOff();
    admin.powerOff();
    group.healAfterQuietPeriod();
    group.founder.start();
    admin.start();
    group.healAfterQuietPeriod();

    assertThat(admin.disk.getRows())
        .as("rows with last error %s", admin.getStatus().lastError())
        .contains("row");
  }
}
