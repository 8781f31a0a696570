package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.Role;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.tables.storage.WalRecovery;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After the salvage of its log, a device delivers its writes and reports that. */
class RepairedStatusTest extends VirtualGroupFixture {
  @Test
  void writerIsReplicatedAfterTheLossOfAPartOfAnUnsentCommit() throws Exception {
    founder.stop();
    writer.execute("INSERT INTO files VALUES ('large', randomblob(200000))");
    writer.execute("INSERT INTO items (id, amount) VALUES ('unsent', '1')");
    writer.stop();
    zeroPage(
        writer.file,
        writer.queryFile(
            "SELECT pageno FROM dbstat WHERE name = '_dundb_store' AND pagetype = 'overflow' ORDER BY path LIMIT 1 OFFSET 2"));
    restartWithSalvage();
    founder.start();
    scheduler.advanceTime(120_000);

    assertAllDevicesHave("rent=amount-10", "unsent=1");
    assertThat(founder.queryColumn("SELECT id FROM files")).containsExactly("large");
    assertReplicated();
  }

  @Test
  void demotedMemberIsReplicatedAfterARepair() throws Exception {
    founder.engine.getMembership().changeRole(writer.engine.getStatus().memberId(), Role.READER);
    scheduler.advanceTime(30_000);
    writer.stop();
    restartWithSalvage();
    scheduler.advanceTime(120_000);

    assertReplicated();
  }

  @Test
  void deviceThatLeftOfflineDeliversItsWritesAfterARepair() throws Exception {
    leaveOffline();

    assertDeliveredAfterSalvage();
  }

  @Test
  void deviceThatLeftOfflineIsReplicatedAfterTheLossOfAnotherMembersCommit() throws Exception {
    founder.execute("INSERT INTO files (id) VALUES ('foreign')");
    RecordStore store = new RecordStore(writer.database);
    store.deleteRecord(RecordType.LOG.createKey(new EntryLog(store).getEnd()));
    leaveOffline();
    store.commit();

    assertDeliveredAfterSalvage();
  }

  @Test
  void pendingJoinContinuesAfterARepair() throws Exception {
    Invitation invitation =
        Invitation.parse(
            founder.engine.getMembership().createInvitation(InvitationOptions.DEFAULT).text());
    TestDevice joiner = new TestDevice();
    joiner.openEngine(0).joinGroup(invitation);
    joiner.stop();
    Files.createFile(WalRecovery.getLossMarker(joiner.file));

    joiner.start();
    scheduler.advanceTime(60_000);

    assertAllDevicesHave("rent=amount-10");
  }

  @Test
  void deviceThatLeftOfflineDeliversTheRowsOfADestroyedCommit() throws Exception {
    leaveOfflineWithADestroyedCommit();

    assertThat(founder.queryColumn(SELECT_ITEMS)).contains("first=1", "unsent=1");
    assertThat(founder.engine.getMembership().getMembers()).hasSize(1);
    assertThat(writer.engine.getStatus().state()).isEqualTo(GroupState.REMOVED);
    assertThat(writer.engine.getStatus().unreplicatedCommitCount()).isZero();
  }

  @Test
  void newJoinDeliversTheRowsOfADepartedDevicesDestroyedCommit() throws Exception {
    leaveOfflineWithADestroyedCommit();

    writer.engine.joinGroup(
        Invitation.parse(
            founder.engine.getMembership().createInvitation(InvitationOptions.DEFAULT).text()));
    scheduler.advanceTime(120_000);

    assertThat(founder.queryColumn(SELECT_ITEMS)).contains("first=1", "unsent=1");
  }

  @Test
  @ExpectedToFail("The repair appends a writer's placeholder before the demotion arrives")
  void memberThatWasDemotedWhileStoppedIsReplicatedAfterARepair() throws Exception {
    String memberId = writer.engine.getStatus().memberId();
    writer.stop();
    founder.engine.getMembership().changeRole(memberId, Role.READER);
    restartWithSalvage();
    scheduler.advanceTime(120_000);

    assertReplicated();
  }

  private void leaveOfflineWithADestroyedCommit() throws IOException {
    network.isolateMachine(writer.transport);
    RecordStore store = new RecordStore(writer.database);
    store.deleteRecord(RecordType.LOG.createKey(new EntryLog(store).getEnd() + 1));
    writer.execute("INSERT INTO items (id, amount) VALUES ('first', '1')");
    leaveOffline();
    store.commit();
    writer.stop();
    network.healAllLinks();
    restartWithSalvage();
    founder.start();
    scheduler.advanceTime(120_000);
  }

  private void leaveOffline() {
    founder.stop();
    writer.execute("INSERT INTO items (id, amount) VALUES ('unsent', '1')");
    writer.engine.getMembership().editMembership(MembershipEditor::createLeave);
    scheduler.advanceTime(30_000);
  }

  private void assertDeliveredAfterSalvage() throws IOException {
    writer.stop();
    restartWithSalvage();
    founder.start();
    scheduler.advanceTime(120_000);
    assertThat(founder.queryColumn(SELECT_ITEMS)).containsExactly("rent=amount-10", "unsent=1");
    assertThat(writer.engine.getStatus().unreplicatedCommitCount()).isZero();
  }

  private void restartWithSalvage() throws IOException {
    Files.createFile(WalRecovery.getLossMarker(writer.file));
    writer.start();
  }

  private void assertReplicated() {
    assertThat(writer.engine.getStatus().unreplicatedCommitCount()).isZero();
    assertThat(writer.engine.getStatus().replicated()).isTrue();
  }
}
