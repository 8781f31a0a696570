package app.dunhollow.db.replication.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForkedControlChainTest {
  /** A false assumption costs a restart of the transfer, and so a round trip. */
  @Test
  void senderWithBothBranchesDoesNotAssumeThatAPeerAheadOnOneHoldsTheOther() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine sender = group.addMember();
    TestMachine receiver = group.addMember();
    group.founder.createInvitation();
    group.waitUntilQuiet();
    TestDisk backup = group.founder.disk.copy();
    receiver.powerOff();
    group.founder.createInvitation();
    group.waitUntilQuiet();
    // The second branch reaches the sender, and its continuation only the receiver.
    group.network.isolateMachine(sender.transport);
    group.founder.restartWith(backup);
    group.founder.createInvitation();
    receiver.start();
    group.waitUntilQuiet();
    group.founder.powerOff();
    TestDisk secondBranch = receiver.disk.copy();
    group.healAfterQuietPeriod();
    group.network.isolateMachine(sender.transport);
    receiver.restartWith(secondBranch);
    group.founder.start();
    group.founder.createInvitation();
    group.waitUntilQuiet();
    group.founder.powerOff();
    int invitationCount = receiver.replica.getMembership().getInvitations().size();
    List<ByteString> heldHashes =
        new RecordStore(receiver.disk)
            .readMessages(RecordType.CONTROL, 0, Long.MAX_VALUE, LogRecord.parser()).stream()
                .map(LogRecord::getHash)
                .toList();
    List<Batch> batches = new ArrayList<>();
    receiver.onMessage = message -> batches.add(parseBatch(message));

    group.healAfterQuietPeriod();

    assertThat(receiver.replica.getMembership().getInvitations()).hasSize(invitationCount + 1);
    assertThat(batches)
        .isNotEmpty()
        .flatMap(Batch::getAssumedList)
        .allMatch(tip -> heldHashes.contains(tip.getHash()));
  }

  private static Batch parseBatch(ByteString bytes) {
    ByteString message =
        OpeningMessage.isGroupStream(bytes) ? OpeningMessage.parse(bytes).message() : bytes;
    return RefusedInputException.parseInput(SyncMessage.parser(), message).getBatch();
  }
}
