package app.dunhollow.db.replication.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.state.CheckpointStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Without hosts, an erasure needs the devices of the most senior admin. */
class HostlessCompactionTest extends CompactionFixture {
  private static final InvitationOptions LINK = new InvitationOptions(Role.ADMIN, 600_000, 0, true);

  @Test
  void purgeOfADemotedAdminKeepsTheOnlyCopyOfAnotherWritersCommit() {
    TestMachine junior = writeOnlyCopyOnDemotedAdmin();

    junior.replica.purge();
    junior.replica.flush();
    group.scheduler.advanceTime(RETENTION_MILLIS / 2);
    group.network.healAllLinks();

    group.assertWithin(60_000, () -> founder.disk.getRows().contains("only copy"));
  }

  @Test
  void demotedAdminForwardsAnotherWritersCommitAfterTheRetentionPeriod() {
    writeOnlyCopyOnDemotedAdmin();

    group.scheduler.advanceTime(4 * RETENTION_MILLIS);
    group.network.healAllLinks();

    group.assertWithin(600_000, () -> founder.disk.getRows().contains("only copy"));
  }

  @Test
  void keepsTheCommitsThatASecondDeviceOfTheSeniorAdminLacks() {
    startGroup(0);
    TestMachine laptop = linkDevice(founder);
    TestMachine holder = group.addMember();
    group.waitUntilQuiet();
    group.partition(List.of(laptop), List.of(founder, member, holder));
    laptop.changeRole(holder, Role.READER);
    laptop.removeDevice(founder);
    writeOnlyCopy(holder);

    group.scheduler.advanceTime(4 * RETENTION_MILLIS);
    group.network.healAllLinks();

    group.assertWithin(600_000, () -> laptop.disk.getRows().contains("only copy"));
  }

  @Test
  void promotedHolderDeliversItsCheckpointToASeniorDeviceThatItDidNotKnow() {
    startGroup(0);
    TestMachine holder = group.addMember();
    TestMachine tablet = linkDevice(founder);
    TestMachine laptop = group.startDevice();
    List<TestMachine> holders = List.of(founder, member, holder);
    group.partition(List.of(tablet, laptop), holders);
    laptop.replica.join(tablet.createInvitation(LINK));
    group.assertWithin(60_000, laptop::isWritable);
    group.network.isolateMachine(laptop.transport);
    laptop.changeRole(holder, Role.READER);
    laptop.removeDevice(founder);
    writeOnlyCopy(holder);
    group.scheduler.advanceTime(RETENTION_MILLIS);
    holders.forEach(each -> group.network.healLinks(each.transport, tablet.transport));
    group.scheduler.advanceTime(RETENTION_MILLIS);
    List.of(founder, tablet).forEach(TestMachine::powerOff);
    group.network.healAllLinks();
    group.scheduler.advanceTime(60_000);
    assertThat(laptop.disk.getRows()).doesNotContain("only copy");
    assertThat(hasErased(holder)).isTrue();

    laptop.changeRole(holder, Role.WRITER);

    group.assertWithin(60_000, () -> laptop.disk.getRows().contains("only copy"));
  }

  @Test
  void erasesWithoutHostsOnceEachDeviceOfTheSeniorAdminHasTheCheckpointOrIsRemoved() {
    startGroup(0);
    TestMachine laptop = linkDevice(founder);
    TestMachine tablet = linkDevice(founder);
    laptop.powerOff();
    tablet.powerOff();
    founder.replica.purge();
    founder.replica.flush();
    group.scheduler.advanceTime(60_000);
    laptop.start();
    group.scheduler.advanceTime(60_000);
    assertThat(List.of(founder, member, laptop)).noneMatch(CompactionFixture::hasErased);

    founder.removeDevice(tablet);

    group.assertWithin(
        10_000,
        () -> Stream.of(founder, member, laptop).allMatch(machine -> countCommits(machine) == 0));
  }

  @Test
  void restoredDeviceOfTheSeniorAdminCertifiesForItsLostOriginal() {
    startGroup(0);
    TestMachine laptop = linkDevice(founder);
    laptop.powerOff();
    group.startRestored(laptop, laptop.disk);
    group.waitUntilQuiet();
    assertThat(founder.replica.getMembership().getMembers().get(0).devices()).hasSize(3);

    purge();
  }

  @Test
  void erasesWithoutHostsOnlyOnceTheMostSeniorAdminHasTheCheckpoint() {
    startGroup(0);
    List<TestMachine> writers = new ArrayList<>(List.of(member));
    for (int count = 0; count < CheckpointStore.MAX_CERTIFIER_COUNT + 2; count++) {
      writers.add(group.addMember());
    }
    group.waitUntilQuiet();
    founder.powerOff();
    member.writeRow("later");
    group.scheduler.advanceTime(2 * RETENTION_MILLIS);
    assertThat(writers).allMatch(writer -> countCommits(writer) > 0);

    founder.start();

    group.assertWithin(
        60_000, () -> writers.stream().allMatch(writer -> countCommits(writer) == 0));
  }

  @Test
  void purgeOfAJuniorAdminEndsOnceTheMostSeniorOneHasCertifiedIt() {
    startGroup(0);
    TestMachine junior = group.addMember(founder, Role.ADMIN);
    group.partition(List.of(founder), List.of(member, junior));
    junior.replica.purge();
    junior.replica.flush();
    group.scheduler.advanceTime(60_000);
    assertThat(List.of(member, junior)).noneMatch(CompactionFixture::hasErased);

    group.network.healAllLinks();

    group.assertWithin(
        60_000,
        () -> Stream.of(founder, member, junior).allMatch(machine -> countCommits(machine) == 0));
  }

  @Test
  void purgeDoesNotWaitForTheSnapshotOfAVanishedBuilder() {
    startGroup(0);
    TestMachine verifier = group.addMember();
    // A builder needs a peer.
    TestMachine reader = group.addMember(founder, Role.READER);
    group.partition(List.of(member, reader), List.of(founder, verifier));
    group.assertWithin(RETENTION_MILLIS, () -> hasProposalOf(member, member));
    reader.powerOff();
    group.network.healAllLinks();
    group.assertWithin(60_000, () -> hasProposalOf(founder, member));
    member.powerOff();

    founder.replica.purge();
    founder.replica.flush();

    group.assertWithin(5_000, () -> countCommits(founder) == 0);
  }

  private TestMachine writeOnlyCopyOnDemotedAdmin() {
    startGroup(0);
    TestMachine junior = group.addMember(founder, Role.ADMIN);
    // It confirms the time, without which no retention period ends.
    TestMachine reader = group.addMember(founder, Role.READER);
    group.waitUntilQuiet();
    group.partition(List.of(founder), List.of(member, junior, reader));
    founder.changeRole(junior, Role.READER);
    member.writeRow("only copy");
    group.assertWithin(30_000, () -> member.getStatus().replicated());
    member.powerOff();
    return junior;
  }

  private TestMachine linkDevice(TestMachine present) {
    TestMachine linked = group.startJoin(present.createInvitation(LINK));
    group.waitUntilQuiet();
    assertThat(linked.isWritable()).isTrue();
    return linked;
  }

  /** Its author is lost afterwards. */
  private void writeOnlyCopy(TestMachine holder) {
    member.writeRow("only copy");
    group.assertWithin(30_000, () -> holder.disk.getRows().contains("only copy"));
    member.powerOff();
  }

  private static boolean hasProposalOf(TestMachine machine, TestMachine builder) {
    return machine.replica.getCheckpoints().getPendingList().stream()
        .anyMatch(pending -> pending.getBuilder().equals(builder.identity.getId().bytes()));
  }
}
