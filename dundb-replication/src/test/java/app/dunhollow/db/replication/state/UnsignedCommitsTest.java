package app.dunhollow.db.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.LocalCommit;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Local commits that are signed during the fsync of their rows. */
class UnsignedCommitsTest {
  private final TestGroup group = new TestGroup(3, 50);
  private final TestMachine member = group.addMember();

  @Test
  void crashAfterTheAcknowledgementLosesNoCommit() {
    group.network.isolateMachine(member.transport);
    List.of("a", "b", "c").forEach(this::stageRow);
    member.replica.flush();
    int commitCount = member.disk.commitCount;
    Collections.nCopies(9, "d").forEach(this::stageRow);
    Supplier<LocalCommit> last = stageRow("e");
    member.replica.flush();
    member.replica.flush();
    assertThat(member.disk.commitCount).isEqualTo(commitCount + 1);
    ByteString key = RecordType.LOG.createKey(last.get().position());
    assertThat(member.disk.get(key)).isNull();

    member.restartWith(member.disk.copy());
    group.network.healAllLinks();
    group.waitUntilQuiet();

    assertThat(new RecordStore(member.disk).getMessage(key, LogRecord.parser()).getHash())
        .isEqualTo(last.get().hash());
    assertThat(new EntryLog(new RecordStore(member.disk)).getEnd())
        .isEqualTo(last.get().position());
    assertThat(group.founder.disk.getRows()).containsOnly("catalog", "a", "b", "c", "d", "e");
  }

  @Test
  void everyItemOfABatchThatExceedsTheLogCacheIsReadable() {
    group.network.isolateMachine(member.transport);
    Supplier<LocalCommit> first = stageRow("first");
    for (int index = 0; index < 60; index++) {
      stageRow(index + ".".repeat(1_900));
    }
    member.replica.flush();
    TestDisk disk = member.disk.copy();
    Machine machine =
        new Machine(
            member.identity,
            group.environment,
            member.transport.startProcess(member.identity, group.environment));

    EntryLog log = new ReplicaState(machine, group.groupId, disk, disk).getLog();

    assertThat(log.readItems(first.get().position(), 1).get(0).getHash())
        .isEqualTo(first.get().hash());
  }

  @Test
  void laterEntryFollowsAStagedCommit() {
    Supplier<LocalCommit> small = stageRow("small");
    Supplier<LocalCommit> large = stageRow("large".repeat(1_000));
    Supplier<LocalCommit> last = stageRow("last");
    LocalCommit departure =
        member.replica.appendControl(
            new MembershipEditor(member.replica.getMembership(), member.identity.getId())
                .createLeave());

    assertThat(List.of(small.get(), large.get(), last.get(), departure))
        .extracting(LocalCommit::position)
        .isSorted();
  }

  @Test
  void closureInTheSameFlushFollowsAStagedCommit() {
    TestGroup hostlessGroup = new TestGroup(0, 50);
    TestMachine founder = hostlessGroup.founder;
    founder.createInvitation(new InvitationOptions(Role.WRITER, 60_000, 0, false));
    founder.replica.flush();
    ByteString oldKeyId = founder.replica.getKeyRing().getEncryptionKeyId();
    founder.clockErrorMillis = 120_000;

    Supplier<LocalCommit> commit = founder.replica.stageCommit(ByteString.copyFromUtf8("row"));
    founder.replica.flush();

    assertThat(founder.replica.getKeyRing().getEncryptionKeyId()).isNotEqualTo(oldKeyId);
    assertThat(new EntryLog(new RecordStore(founder.disk)).readControlItems())
        .as("the closure and the rotation after the commit")
        .filteredOn(item -> item.getPosition() > commit.get().position())
        .hasSize(2);
  }

  @Test
  void failedFlushDiscardsTheCommit() {
    stageRow("refused");
    member.disk.full = true;
    assertThatThrownBy(member.replica::flush).isInstanceOf(StorageException.class);
    member.disk.full = false;
    stageRow("stored");
    member.replica.flush();
    group.waitUntilQuiet();

    assertThat(group.founder.disk.getRows()).containsOnly("catalog", "stored");
  }

  private Supplier<LocalCommit> stageRow(String row) {
    member.disk.applyCommit(member.identity.getId(), ByteString.copyFromUtf8(row), false);
    return member.replica.stageCommit(ByteString.copyFromUtf8(row));
  }
}
