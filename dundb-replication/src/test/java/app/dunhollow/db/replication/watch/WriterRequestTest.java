package app.dunhollow.db.replication.watch;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Role;
import org.junit.jupiter.api.Test;

/** A writer without a session stands for a dormant one. */
class WriterRequestTest {
  private final TestGroup group = new TestGroup(3, 50);
  private final TestMachine upstream = group.hosts.get(0);

  @Test
  void hostRequestsTheWritersWhileAJoinerWaitsForASnapshot() {
    TestMachine writer = group.addMember();
    group.addMember(group.founder, Role.READER);
    group.founder.disk.buildsNoSnapshots = true;
    writer.disk.buildsNoSnapshots = true;
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    Invitation invitation = group.founder.createInvitation();
    group.scheduler.advanceTime(2_000);
    assertThat(upstream.requestedDevices).isEmpty();
    group.founder.powerOff();
    writer.powerOff();
    group.scheduler.advanceTime(120_000);

    TestMachine joiner = group.startJoin(invitation);
    group.scheduler.advanceTime(1_000);
    assertThat(joiner.isWritable()).isFalse();
    assertThat(upstream.requestedDevices)
        .containsExactlyInAnyOrder(group.founder.identity.getId(), writer.identity.getId());

    writer.disk.buildsNoSnapshots = false;
    writer.start();
    group.assertWithin(10_000, joiner::isWritable);
    group.waitUntilQuiet();
    assertThat(group.hosts).allMatch(host -> host.requestedDevices.isEmpty());
  }

  @Test
  void hostRequestsNobodyWhileItHasTheSnapshot() {
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    group.founder.powerOff();
    group.scheduler.advanceTime(120_000);

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(
        2_000,
        () -> {
          assertThat(group.hosts).allMatch(host -> host.requestedDevices.isEmpty());
          return joiner.isWritable();
        });
  }
}
