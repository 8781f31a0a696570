package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ReaderErasureTest {
  @Test
  void demotedWriterShowsItsOwnWritesThroughoutARebuildAndSuspectsNoClone() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine removed = group.addMember();
    TestMachine reader = group.addMember();
    reader.writeRow("own");
    group.waitUntilQuiet();
    group.founder.changeRole(reader, Role.READER);
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    group.founder.removeDevice(removed);
    removed.writeRow("late");
    group.assertWithin(30_000, () -> reader.disk.getRows().contains("late"));

    group.network.healAllLinks();

    assertThat(group.scheduler.runUntil(() -> !reader.disk.getRows().contains("own"), 30_000))
        .isFalse();
    assertThat(reader.disk.getRows()).containsExactly("catalog", "own");
    group.founder.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();
    assertThat(
            new Deletions(group.founder.replica.getMembership())
                .createReceipt(reader.identity.getId()))
        .isNull();
  }

  @Test
  void readerKeepsACommitThatOnlyOneOfTwoClonesRefuses() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine removed = group.addMember();
    TestMachine reader = group.addMember();
    group.founder.changeRole(reader, Role.READER);
    group.waitUntilQuiet();
    TestMachine clone = group.startClone(group.founder);
    group.network.isolateMachine(clone.transport);
    clone.removeDevice(removed);
    removed.writeRow("late");
    group.waitUntilQuiet();
    removed.powerOff();

    group.network.healLinks(clone.transport, reader.transport);
    group.waitUntilQuiet();

    int commitCount = reader.disk.commitCount;
    assertThat(group.scheduler.runUntil(() -> !reader.disk.getRows().contains("late"), 10_000))
        .isFalse();
    assertThat(reader.disk.commitCount).isEqualTo(commitCount);
  }

  @Test
  void readerKeepsAcceptedRowsThatItsNextUpstreamLacks() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine removed = group.addMember();
    TestMachine writer = group.addMember();
    TestMachine nextUpstream = group.addMember();
    TestMachine reader = group.addMember(group.founder, Role.READER);
    nextUpstream.powerOff();
    group.network.isolateMachine(group.founder.transport);
    group.founder.removeDevice(removed);
    // The writer's commit must not name the late one, or the reader would deliver that.
    writer.powerOff();
    removed.writeRow("late");
    group.waitUntilQuiet();
    removed.powerOff();
    group.waitUntilQuiet();
    writer.start();
    writer.writeRow("accepted");
    group.waitUntilQuiet();
    assertThat(reader.disk.getRows()).contains("late", "accepted");
    writer.powerOff();

    group.network.healAllLinks();
    group.assertWithin(
        30_000,
        () ->
            new RecordStore(reader.disk)
                .getMessage(RecordType.GATE.createKey(), GateRecord.parser())
                .getRebuilding());
    group.founder.powerOff();
    nextUpstream.start();

    assertThat(group.scheduler.runUntil(() -> !reader.disk.getRows().contains("accepted"), 60_000))
        .isFalse();
    assertThat(reader.disk.getRows())
        .containsExactly("accepted", "catalog")
        .isEqualTo(nextUpstream.disk.getRows());
  }

  @Test
  void readerErasesNoCommitThatOnlyItHasConfirmed() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine removed = group.addMember();
    TestMachine writer = group.addMember();
    TestMachine reader =
        group.startJoin(
            group.founder.createInvitation(new InvitationOptions(Role.READER, 60_000, 0, false)));
    group.waitUntilQuiet();
    group.network.isolateMachine(group.founder.transport);
    group.founder.removeDevice(removed);
    removed.writeRow("late");
    group.waitUntilQuiet();
    Set<String> storedRows = new HashSet<>();
    BooleanSupplier lostRow =
        () -> {
          storedRows.addAll(reader.disk.getRows());
          storedRows.remove("late");
          storedRows.removeAll(group.founder.disk.getRows());
          return !reader.disk.getRows().containsAll(storedRows);
        };

    // The reader must reach the writer, and confirm its rows, before the founder's report arrives.
    group.network.setDelayMillis(group.founder.transport, reader.transport, 80);
    group.network.healLinks(group.founder.transport, reader.transport);
    for (int index = 0; index < 100; index++) {
      writer.writeRow("row" + index);
      assertThat(group.scheduler.runUntil(lostRow, 30)).isFalse();
    }
    writer.powerOff();
    removed.powerOff();
    group.waitUntilQuiet();

    assertThat(reader.disk.getRows()).contains("row90").isEqualTo(group.founder.disk.getRows());
  }
}
