package app.dunhollow.db.replication.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log that changes between a dial and its answer. */
class OutdatedOpeningTest {
  @Test
  void readerWithoutASnapshotContinuesIfTheMemberGotOneWhileItDialed() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine reader = group.addMember(group.founder, Role.READER);
    // Without a cursor, the opening has the whole frontier, so the reader does not ask for it.
    reader.powerOff();
    TestMachine member = group.addMember();
    TestDisk backup = member.disk.copy();
    reader.start();
    DeletedValuesTest.backUpAndInviteAgain(group, member);
    group.partition(List.of(group.founder), List.of(reader));
    member.transport.setDirectlyReachable(false);
    group.getLink(reader, member).cut();
    member.restartWith(backup);
    group.assertWithin(3_000, () -> member.getStatus().caughtUp());

    group.network.healLinks(reader.transport, member.transport);

    DeletedValuesTest.assertSyncWithoutSecrets(group, member);
    assertThat(member.getStatus().caughtUp()).isTrue();
  }
}
